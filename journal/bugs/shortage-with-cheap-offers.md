# A shortage did not converge if the offers were near zero

**Found by** an independent fuzz test of the transmission side, in two forms.

**Congestion.** `case197_snem` has offers of 0.001 $/MWh. With one outage, `[shortage]` and 110% to 134% of its load, 4 of 13 cases did not converge, and the others took 116 to 898 iterations.

The cause was rounding. A binding rating at the price of lost load has a condensed curvature of up to `CURVATURE_MAX`, whose rounding error is about 1.
The network's own curvature is proportional to its prices, which were 1e-5 in the scaled problem. The inertia and the steps were noise.
In a shortage, the dual regularization of branch rows now grows as the median price falls below 10, by up to 1e4. The 13 cases take 17 to 24 iterations.

| Tried | Result |
|---|---|
| A larger final barrier, or a barrier that follows the primal residual | 4 to 6 failures of 13 |
| A smaller or an earlier proximal term | 5 failures, or 280 to 1,050 iterations |
| A permanent proximal term of the median price | 43 to 56 iterations |
| Costs 100 times larger | 18 to 25 iterations, but the weight suits every other shortage |
| Regularization from a median price of 0.1, or of 1 | With all offers raised to 1 $/MWh, 3 of 14 cases failed, or took up to 547 iterations |

With a threshold of 10, 98 random cases of three networks, with offers of at least 0 to 20 $/MWh and up to five outages, took at most 44 iterations.

**A stall at a solved point.** With offers of 0 and no secondary costs, a feeder's controls creep toward their analytic centre, slowed by the proximal term.
Its stationarity residual is then the barrier's gradient: 1.8e-9 at the final barrier, against a tolerance of 1e-9. A stalled run already lowered its final barrier
for the complementarity, and now does so for any dual residual within the central path's neighbourhood. The case takes 84 iterations.

**Test.** `tests/solver/test_cheap_offers.py`.
