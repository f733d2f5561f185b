# Partial screenings within one run

**Problem.** On `case13659_pegase`, a warm secured solve took 94-443 iterations and 5-10 complete screenings, and could fail. Each correction restarted the run at a barrier of its largest error, up to 0.4.
A complete screening costs as much as 18 iterations there.

**Decision.** Above 500 buses, a run screens only the 100-450 outages near a limit. It does so late, at `μ` = 10⁻⁵, and changes nothing if the rows hold. A correction continues at a barrier whose own gap
is that of the rows' errors, and at least at 3·10⁻⁴. The [pricing run](secured-prices.md) is undamped, so one partial screening of its end shows whether a network needs the proximal term. If so, the next eleven solves begin with it, and keep the exact rows and cuts.

The figures are of `real_day --secure --look-ahead 0 --local`, seed 20001, from 16:45, with 24 feeders unless stated, and one run each. To save time, a "complete" screening had only the 170-560 outages
that three real ones had found near a limit. Iteration counts are chaotic.

## What the errors are

On `case13659_pegase`, six outages near a collapse cause over 90% of the rows' priced errors. With inexact rows those are 5-20% of the cost after one forecast's change, and on `case19402_goc` 0.3-1.3%.

## Each change's gain

Warm iterations on `case13659_pegase`, without those of the pricing run:

| Variant | Iterations | Complete screenings |
|---|---|---|
| b46a3660 | 69-125 | 5-8 |
| Partial screenings, the barrier's rule, and a carried term with exact rows | 21-66 | 1-2 |
| More exact rows, by a tenth of the threshold: 1-1.5% cheaper | 24-69 | 1 |
| Carried cuts. Without them, every second or third forecast crossed one outage's kink again, and found an error of 5% | 17-25 from the third forecast on | 1-2 |

With a shortage, a damped run starts at 10⁻³ instead of 0.1, which saved about four iterations. With real complete screenings, two of three warm forecasts had a second one, for a pair outside the partial ones.
With flows within 20-25% of their ratings and the outages of earlier forecasts, one of fourteen had.

Whole solves, with the pricing run. The last column includes [the rule for blocked steps](hard-network-iterations.md), whose own gain was not separated.

| Network | b46a3660: cold; warm | These changes but the pricing run's end | With all |
|---|---|---|---|
| `case13659_pegase` | 214; 94-157 | 139; 56-127 | 242; 36-49 |
| With 200 feeders | 231; 443, and a failed run | 200; 59-106 | 105; 52-64 |
| `case19402_goc` | 96; 19-63 | 101; 15-53 | 106; 14-26 |
| `case10192_epigrids` | 63; 11-43 | 60; 12-41 | 56; 12-33 |

The cold figures of the middle column's first and third rows start from the plain optimum, as a forecast with a plan does. With all changes, such starts took 78 and 73 iterations without the pricing run.
On `case13659_pegase`, the costs with penalties of 16:50-17:10 were 5.33-5.47 million $/h, and are 5.30-5.33. On `case10192_epigrids` they differ by at most 0.3%, which is within the tolerated gap.

Eight PGLib networks of 793-4,917 buses without feeders, one cold and five warm solves with seed 20011, had 1-8 complete screenings per warm solve, and have one in 38 of 40. Their warm median fell from 11-92 iterations to 10-37.
Their mean costs with penalties differ by -0.7% to +0.03%, except on `793_goc`. That has four outages without a power flow instead of three, and so half the penalties; before the rule for blocked steps it had three.

## What stands in the way

- **The pricing run** is a third to a half of a damped forecast. No cheaper estimate of the undamped prices was found.
- **A cold solve** needs four complete screenings, since each large redispatch brings new pairs. With three, it took 29 more iterations.
- **Every twelfth solve** tries the abandoned outages again: 53 iterations instead of about 25 on `case19402_goc`.
- **Which outages are restored depends on the path.** After one pass that paid for a shortfall, `case19402_goc` abandoned two restorable outages in two of three cold solves, because a row is pessimistic where it was fitted.
  It now takes two such passes, which left 4, 4 and 2 outages without a power flow instead of 6, 6 and 4, for -6 to 22 more iterations. Waiting for a balanced iterate did not help.

## What failed

| Attempt | Outcome |
|---|---|
| New rows every two or three iterations, as in SQP | Worse. At a large barrier the iterate is farther from the optimum than the last forecast's was, so `case10192_epigrids` took 21-24 iterations instead of 14-16. At a small one, each correction blocked the next ten steps |
| Three other ways to set the slacks and multipliers after a correction | 21-45 iterations on `case19402_goc`, against 20-37. Within the noise |
| Small corrections of the offsets at `μ` = 10⁻⁵ | Up to 15 further iterations, for an error of 0.005 pu |
| Exact rows for every binding pair, with a tenth of the proximal term | 1.3% cheaper on `case13659_pegase`, in 111-198 iterations |
| Carried exact rows on every network | 0.5% dearer on `case10192_epigrids`: an exact gradient is flat on one side of a reactive limit |
| A carried proximal term on every network | `case19402_goc` took 53-76 iterations instead of 14-52, of which 18-28 were the [pricing run](secured-prices.md) |
| Choosing that term by how well inexact rows predict the solve's own step | A damped step is short, so the two networks overlapped: 0.4-3.1% and 0.5-1.1% of the cost |
| Restoring outages from iterates that were far from converged, at small barriers | 4-5 outages without a power flow instead of 2. They were abandoned too early |
| Choosing it after a correction that left errors of 2% | A cold solve of `case10192_epigrids` met that, and its warm ones then took 23-27 iterations instead of 14-16 |
| Keeping cuts that lie above their pair's value, or accepting rows that are too conservative | No gain |
| Rows for every flow within 25% of its rating | Twice the rows on `case19402_goc`, and the same iterations. Only the partial screenings reach that far now |

Lowering an exceeded row's limit in the middle of a run had doubled excesses that were about to be priced. That looked like a persistent error of exact rows, and raised the proximal term. It now needs a late iterate.
