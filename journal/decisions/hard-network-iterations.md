# Iterations on networks that the solver was not tuned on

## Problem

On `case13659_pegase` with 200 feeders (seed 20001, as found, reserves and interfaces, no N-1 rows), the cold run of 16:45 took 397 iterations,
against 24 on `case10192_epigrids` and `case19402_goc`. Warm runs took about 60 against 13-19. A trace of each step's blocking row, largest residuals and inertia showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| Steps were rejected for their own overshoot | In a third of the iterations, the slack of a generator's bound or of a reserve row had a residual of 0.1-6 pu after the full step, while the balances had 0.01-0.1. The repeated round had a length of 0.3 | Acceptance ignores the master's slacks |
| Raised duals stopped nothing | At `μ` = 4·10⁻⁷, `z/s` is a thousandth of the network's curvature. Three more factorizations left lengths of 0.13, and a row that was violated already was never raised | From `μ` = 10⁻³ and 500 buses, one solve with trial forces measures each row's stiffness, and its dual grows until the step stops at 0.9 of the slack. This applies to any length below 1 |
| False cycles | The same slack residuals counted as a cycle. Each restoration cost 15 iterations, twice per run | Only a feeder's mismatch or violation counts |
| A false shortage | A load has 544 Mvar per MW, so the barrier's price of Q at `μ` = 10 looked like 39,000 $/MWh. The run continued at a cost weight of 0.01, with 5,000 more variables and a further restart | A mostly reactive load counts per Mvar |
| The final proximal term ignored the cost weight | At a weight of 0.01, its 0.1 was 25 times a DER's secondary curvature. 230 iterations gained 0.4 $/h each or less | It is multiplied by the cost weight |

What remains is the problem's own nonconvexity. 4,092 generators sit behind their own transformers, and congested pockets have negative prices, which pay for the losses of
circulating reactive power. The KKT matrix then has 30-100 excess negative eigenvalues, nearly all at such generators. Each must travel to a bound, and does so only once the barrier no longer holds it.

## Each change

`case13659_pegase` with 40 feeders (seed 20003), from 16:45 and 12:00. Counts are chaotic: a single warm run varies between 25 and 100.

| Variant, cumulative | Cold | Warm, mean | Rounds beyond iterations |
|---|---|---|---|
| b46a3660, 16:45 only | 72 | 49 of 2 | 9-23 |
| Acceptance | 75, 94 | 52 of 4 | 2-10 |
| Cycles and the proximal term | 61, 120 | 49 of 6 | |
| Stiffness | 51, 64 | 40 of 6 | |
| For any length below 1, and the shortage | 41, 119 | 32 of 8 | 3 |

On 18 PGLib networks of 1,000-3,100 buses without feeders, under five kinds of offers (seed 20011, 180 solves each):

| Variant | Cold: mean, largest | Warm |
|---|---|---|
| Before | 24.0, 254 | 18.8, 106 |
| Acceptance and stiffness | 22.5, 122 | 18.1, 110 |
| For any length below 1 | 21.5, 74 | 17.4, 71 |

Raising violated rows too lowered the means of two seeds from 21.9 and 17.9 to 21.4 and 17.2.

## What did not work

| Attempt | Outcome |
|---|---|
| The stiffness rule at every barrier | Small cases failed their first run: a violated row's dual grew until it looked like infeasibility |
| The stiffness rule below 500 buses | No fewer iterations on twelve small networks. In each of three versions, two to eight tests of small cases near infeasibility or with kinks took longer or ended in another minimum |
| A Laplacian of only the concave branches, or a margin of 1.1 or 2 | No consistent gain. A margin of 2 ended 0.3% dearer |
| Keeping the corrector unless it halves the length | Cold: 226-313 |
| A constant proximal term of 0.004 or 0.04 times the median price | Cold: 162, and over 700 |
| Barrier weights that differ by 10%, to break the symmetry of identical generators | Lower minima by 0.01%, but no fewer iterations |
| Twice the overshoot, 2.5 times the voltage radius, seven directions, a barrier ratio of 0.25 | Within the noise |
| Holding the barrier by `Δs·Δz` also with priced limits | Within the noise |
| No late proximal term | Warm: 95-130 |
| Controlling that term by the balances alone | PGLib: 21.9 and 17.6, against 21.4 and 17.2 |
