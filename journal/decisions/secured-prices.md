# Prices without the proximal term

**Problem.** The passes need a proximal term, whose derivative enters the multipliers. It made [prices wrong](../bugs/secured-prices-wrong-or-null.md).

## Small networks

One price of each of 160-164 random networks of 4-8 buses in which an outage binds, and of 46 stressed PGLib cases, against cold solves with more and less load. A price is *smooth* if both differences agree within 4%.

| Variant | The six-bus case | Wrong smooth prices: random; stressed |
|---|---|---|
| Before | Wrong | 1; 1 |
| A failed step keeps the rows and adds cuts, and a descent ends only at a small force | Wrong | 3; 1 |
| Power flows to 10⁻⁹ pu | Wrong | 1; not run |
| Every term of the gradients | Right | 0; 2 |
| **Every term, and the cuts** | Right | 0; 0 |

I first blamed a missing cut, and then noise. The trace showed an error of first order in the step, with one binding row, so the gradient itself was wrong.
Every term made `case179_goc`'s factorizations dense, so the threshold now grows with the square of the size, to 0.001 at 500 buses.
One price beside a kink is still outside its two differences.

On unseen seeds, all 117 prices of networks without series capacitors are within 2%, and 108 of 110 with them. The other two are 5% and 9% off: one ends with a failed pass,
and the other's descents do not settle. `test_price_is_right_where_the_descents_do_not_settle` is an expected failure.

## Large networks

Finite differences are noise at a gap of 1%. So the reference is a solve with 30 further passes and a tenth of the term, which is itself inexact. Errors are relative, at the median and the 90th percentile of the buses.

| Network | With the term | The same rows without it | Iterations; further ones |
|---|---|---|---|
| `793_goc` | 3.9%; 21% | 1.1%; 11% | 67; 16 |
| `1354_pegase` | 3.2%; 7.5% | 0.6%; 2.3% | 43; 19 |
| `2000_goc` | 0.9%; 2.3% | 0.5%; 3.6% | 69; 20 |
| `2312_goc` | 7.4%; 27% | 1.3%; 4.5% | 56; 18 |
| `2736sp_k` | 1.1%; 5.4% | 1.1%; 5.7% | 47; 15 |
| `2869_pegase` | 0.8%; 18% | 0.9%; 7.7% | 52; 28 |
| `3022_goc` | 14%; 152% | 10%; 68% | 81; 50 |
| `3120sp_k` | 2.8%; 14% | 2.4%; 12% | 84; 19 |

**Decision.** A solve whose term has a derivative above 1% of the median price makes that run, and publishes its prices with the damped dispatch. Its own dispatch has left the range of its rows, so it cannot be published.
At the usual tolerances, the run stalled along flat directions on 3 of 13 networks, so it ends at looser ones. Ending at 30 times the final barrier made two prices of `3120sp_k` null, so it does that only after 30 iterations.
The feeders keep that run's state for their own prices.

**Cost.** 8-33 iterations and no screening, in nearly every cold solve of a large network and in a warm one with two or more corrections. `pricing_iteration_limit = 0` omits the run.
The remaining error is that of the rows, and on large networks it is not within 2%. A result that its deadline cuts short keeps the term.

**Not adopted.** A proximal term in every last descent of a large run had removed unpriced overloads in one trial, and was not measured again. It would need this run in most warm intervals too, and [the causes](../bugs/stale-row-excuses-overloads.md) are now fixed otherwise.

## The end of the pricing run

It had ended at three times the final barrier, because a larger one makes the test of uniqueness call prices null: 20-400 reactive prices of `case19402_goc` at 10⁻⁶.
On `case13659_pegase` it then took 30-60 iterations, and failed in three of six morning forecasts, which left prices with median errors of 5-160%, relative to at least 1 $/MWh.

**Decision.** The damped optimum decides which prices are unique. The run ends when a whole step at a barrier of 3·10⁻⁵ times the cost weight has changed nine tenths of the prices by under 3%. From its 21st iteration on, those tolerances grow by a fifth each time.

| Against the same run at the former tolerances, or after 58 iterations | Iterations | Median; 90th percentile of the buses' errors | Without the run |
|---|---|---|---|
| `case13659_pegase`, six evening forecasts | 23-42 instead of 36-58 | 0.3-2.5%; 1.5-19% | 21-161%; 48-670% |
| Four morning forecasts | 23-41 instead of 58 | 0.3-1.1%; 1.0-3.3% | 5-6%; 11-34% |
| `case19402_goc`, cold | 18 instead of 22 | 0.0%; 0.1% | 5%; 19% |

Two runs at the former tolerances that differ only in their first barrier or step rules end 0.1-2.0% and 1-11% apart on `case13659_pegase`. These figures precede [the rule for blocked steps](hard-network-iterations.md), with which the run takes 10-27 iterations there.

A weak proximal term in that run, a hundredth of the usual one, saved no iterations and moved the prices by 2-5%. A term on only the tenth of the generators nearest to the exact rows' terms did not shorten it either, and needed more corrections.
**The prices' own error, which is that of the rows, was not measured again.**
