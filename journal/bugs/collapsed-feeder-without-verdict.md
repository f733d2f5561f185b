# A feeder in voltage collapse got no verdict

**Found by** a reading of the docs.

**Symptom.** A constant-power load with `vminpu=0` beyond its feeder's capacity ended the case as `did not converge`.

**Cause.** Only limits are soft in the diagnosis, so its power flow diverged too.

**Fix.** In the diagnosis, such a load is an impedance below 0.71 pu, where a load of unity power factor behind a reactance collapses. This applies only if the feeder's
voltage minimum is higher, so the feasible set is unchanged and a certificate holds for the real loads.

| Impedance below | Verdicts of 20 |
|---|---|
| Never | 5 |
| 0.5 pu | 16 |
| 0.6 or 0.7 pu | 20 |

**Cost.** A voltage below 0.71 pu in such a reason is that of the changed loads.

**Test.** `test_collapsed_feeder_is_the_cause` in `tests/solver/test_verdicts.py`.

## Several loads along a line

An independent test of the solver found a collapse beside a deficit of 40 MW that still had no verdict. A changed load's current peaks at 0.71 pu,
and Newton's steps cycled across that kink or left for a spurious point. The same cycle lost a small deficit in a search without the feeders' limits.

**Fix.** The threshold is 0.85 pu in those searches, and in one last search after all others have failed. The first search keeps 0.71 pu, so that the voltages above it are the real ones.

## With emergency limits

Every voltage is then admissible at a price, so changed loads alter the feasible set. When the first fix was tried there, the reason wrongly said that the limits can hold.

**Fix.** The last search has a single limit, a minimum of 0.85 pu, so it maximizes the lowest voltages. Each feeder below it restores its loads with `vminpu <= vlowpu`,
and takes up to 50 Newton steps at a bus voltage that is 0.01 pu higher. It is the cause if they diverge.

**Check.** A separate fixed-point power flow, over the loads' sides of `vlowpu` and the range of source voltages, solved 27 random feeders at 22 loads each.
It found a power flow for no case with this verdict. It did find some at gross overloads, with loads below `vlowpu = 0.5`, where they are their nominal impedance.
So there is no verdict if the search's lowest voltage is below `vlowpu / 0.71`.

**Cost.** The verdict waits for every run, and for about 7 more iterations. Any other case without an outcome also takes one more search.

**Still open.** With emergency limits, a case ends as `did not converge` within about a tenth of the feeder's loadability limit, and with `vlowpu = 0.5` from about 1.3 times that limit on.
`tests/solver/test_known_verdicts.py` has the expected failure. In either mode the grid gets no result, because that would need load shedding.

**Tests.** The three tests of a collapse in `tests/solver/test_verdict_causes.py`.
