# Partial screenings within one run

**Problem.** On `case13659_pegase`, a warm secured solve took 94-443 iterations and 5-10 complete screenings, and could fail. Each correction restarted the run at a barrier of its largest error, up to 0.4.
A complete screening costs as much as 18 iterations there.

**Decision.** Above 500 buses, a run screens only the 100-450 outages near a limit. It does so late, at `μ` = 10⁻⁵, and changes nothing if the rows hold. A correction continues at a barrier whose own gap
is that of the rows' errors, and at least at 3·10⁻⁴. A network whose corrections fail carries a proximal term and its exact rows to the next eleven solves.

The figures are of `real_day --secure --look-ahead 0 --local`, seed 20001, from 16:45, with 24 feeders unless stated, and one run each. To save time, a "complete" screening had only the 170-560 outages
that three real ones had found near a limit. Iteration counts are chaotic.

## What the errors are

On `case13659_pegase`, six outages near a collapse cause over 90% of the rows' priced errors. With inexact rows those are 5-20% of the cost after one forecast's change, and on `case19402_goc` 0.3-1.3%.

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
| Ending the pricing run when its prices settle | They settle 3-8 iterations before its end, but hundreds of reactive prices are null above `μ` = 10⁻⁷ |

Lowering an exceeded row's limit in the middle of a run had doubled excesses that were about to be priced. That looked like a persistent error of exact rows, and raised the proximal term. It now needs a late iterate.
