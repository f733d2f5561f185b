# Preventive N-1 rows in the master

**Problem.** A dispatch had to respect its limits after any one outage, within the time of an ordinary interval. A copy of the network per outage is out of
reach above a hundred buses, and rows from distribution factors had ended 0.06-0.8% above a monolithic SCOPF.

**Decision.** Priced rows with AC factors and offsets, in further vertices of the block LDLᵀ. Small networks get exact gradients and cuts. Large ones get them only where a row
stays wrong, and a proximal term. [Another entry](solver-rules.md#security-rows) has the rules. Timings on the shared machine were meaningless, so this entry counts iterations.

## The border

A row's multiplier and its excess are unknowns of one vertex, so the pivoting handles two binding rows of a positive excess. Each generator that a row depends on has a
proxy vertex. Without it, the rows of one generator's outage would be a clique. The first proxy left the generator's compliance in its bus's block and subtracted it
again, which cancelled at a compliance of 10¹⁰. The balances now act on the proxy's step.

## The rows' gradients

Cost with penalties in $/h. The reference starts from the result, so it is local: on `24_ieee_rts__api` it gave 858,827 from the first column's result.

| Case | Factors of the intact Jacobian | Exact gradients | With cuts | Reference from the last |
|---|---|---|---|---|
| `24_ieee_rts__api` | 865,162 | Alternates, 875,019 and 914,605 | 840,394 | +0.000% |
| `39_epri` | 504,241 | | 499,323 | +0.012% |
| `39_epri__api` | 8,078,422 | 8,071,798 | 8,065,282 | +0.000% |
| `30_as__api` | 483,168 | 468,834 | 468,832 | −0.000% |
| `14_ieee__api` | 83,207 | 83,207 | 83,126 | +0.047% |
| `5_pjm__api` | 2,612,568 | Alternates, 2,466,131 and 2,617,471 | 2,466,131 | **+0.184%** |

- **The first guess, that loose rows caused the gap, was wrong.** With tight rows it was still up to 6%, and prices were off by 7-160%. The intact Jacobian ignores generators
  that end at a reactive limit, and the slack's shares. With exact rows, prices are within 1.3% of finite differences, except in `5_pjm__api` (79%), whose passes run out.
- **Exact gradients alone alternate** across the kink at which a generator reaches its limit. Keeping the earlier row as a cut only if its value was wrong still alternated,
  because at the kink both rows are right. The test is now the difference of the gradients.
- **A distant cut can form a false kink.** Lowering a cut that was above the AC value left a 12-bus case 3% above its optimum, so such a cut is dropped. One that was below it
  held `5_pjm` 0.7% above, so a small solve drops all binding cuts once. That costs about half as many iterations again, and twice as many when warm.
- **Exact rows for the dearest outages of a large network** were no gain: `10192_epigrids` took 42 warm iterations instead of 23, at the same cost. Without any, `2000_goc`
  alternated through every pass, in 250 iterations. Ten or a hundred times as many correction terms changed nothing.

## The passes

47 small cases, each cold and then warm with 1% less load. Each line changes one thing.

| Variant | Iterations, cold; warm | Cases with a failed run or an unpriced excess |
|---|---|---|
| A new row starts violated; an overload costs 200 | 51.8; 23.0 | 2 |
| Without cuts | 58.5; 33.1 | 7 |
| A ten times larger barrier | 51.9; 24.6 | 1 |
| **The excess starts above the violation** | 48.5; 21.4 | 0 |
| That, and an overload costs 50 | 42.6; 23.2 | 0 |
| That, and an overload costs 20 | 39.9; 21.7 | 0 |

On the as-found day with 200 feeders on `10192_epigrids` (seed 4501, from 17:00), a gap of 0.03% took a median of 50 warm iterations and up to eight screenings, and the cost did not fall from pass to pass.
A tolerance that grows with the work, offsets that every screening corrects, and a price of 60 together gave 19-44 iterations with a median of 26, and two screenings in five of eight intervals.

## Large networks

The first check on unseen networks failed: `3022_goc` had an unpriced excess in 8 of 12 intervals, `4917_goc` in 12, and `10000_goc` in 2 of 4. Passes jumped between voltage profiles, at which
a row was wrong by up to 0.17 pu, and forgot rows that the next pass violated. On `3022_goc`, spare rows alone still ended at 3.9% when cold. With the proximal term it ended at 0.2%, and with
the backoff too at 0.5% in 118 iterations instead of 140. `4917_goc` then had none above 0.3% in four intervals, and `2312_goc` took 29 warm iterations instead of 78. `10000_goc` was not repeated.

A second set, after those changes: `benchmarks.security intervals --count 10 --seed 4521`.

| Network | Iterations: cold; warm median/maximum (plain) | Screenings when warm | Largest unpriced excess | Outages without a power flow (plain) |
|---|---|---|---|---|
| `2742_goc` | 37; 15/31 (7/8) | 3/7 | 0.09% | 0 (0) |
| `2853_sdet` | 74; 35/48 (12/13) | 4/6 | 0.43% | 15.5 (507) |
| `3120sp_k` | 60; 20/37 (7/8) | 3/4 | 0.08% | 0 (1) |
| `4601_goc` | 43; 17/28 (9/10) | 4/4 | 0.05% | 0 (0) |
| `5658_epigrids` | 41; 18/29 (9/11) | 3/4 | 0.44% | 3.0 (5.7) |

## The reactive reserve

It costs up to 0.7% on small cases, so it applies only after a screening has more outages without a power flow than the plain optimum. A collapse also hides its outage's excesses, which made a solution of
`179_goc` with 213 collapses look cheap, so the choice of the best solution counts them first. With the reserve alone, that network ended with 29 against 27 and an unpriced excess of 8%. A proximal term toward the
last dispatch without further collapses gave 26 and none, at first weights of 0.03 and 0.3 $/h per MW²; at 3 it gave 27, and 70% more cost with penalties.

## Descents

With a fixed count of undamped passes, a variant of `case30` cycled at 7,226 $/h, and with 0.01 MW more load reached 2,188. Inexact rows alone gave 2,218, but left a variant of `case9` at 19,486 instead of 11,559.
Small solves now try both, and damp a pass that raises the true cost. The first case ends at 2,170, and `5_pjm__api` 0.010% above its reference. On 35 random stressed cases of 5-39 buses,
the mean cost fell by 0.07%, and the iterations rose from 46 to 102.

## Open

[A later entry](fewer-security-passes.md) has the causes of the first and the last of these.

- In 5 of those 35 cases the dearest bus's price differed from a central difference by over 2%, and in 3 the costs of neighbouring loads differed by over 0.1%, at most 2.7%. That one descends a curved valley by 0.01%
  per pass. Twice as many passes changed neither count. In `5_pjm__api` the prices differ from Ipopt's by up to 40%. The rows lack the curvature of the power flow after the outage; a quasi-Newton term was not tried.
- Once the collapses rank before the cost, a solve that finds a dispatch without a collapse can cost three times as much as its neighbour that does not.
- A single further collapse gets only the reserve: `2736sp_k` had one more than the plain optimum in 2 of 12 intervals, and `9241_pegase` in 2 of 4.
