# `infeasible` was claimed without a search of some choices

**Found by** a review of the known issues.

**Symptom and cause.** A certificate covers only what the search can move.

| Input | The verdict |
|---|---|
| Parallel tap changers, which are held, on a weak bus | A deficit at the bus. Held devices prevented a verdict only if no transmission row was listed |
| A PV system with `%PminNoVars=60` behind a line of 15 A | An overload, although the inverter can deliver 340 kW without Q |
| A wye load on a floating neutral | A voltage to that neutral, which can have [several power flows](floating-neutral-not-reproduced.md). No false verdict of this kind was confirmed |

**Fix.** Each ends as `did not converge`, and names the element:

- held devices, also if they resist a transmission violation that vanishes without the feeders' limits;
- a DER at the lowest P at which it has Q;
- a neutral that several ports share, if its voltages are the feeder's only violations.

**Cost.** A true verdict of these kinds is withheld too, and has no table of violations.

**Still open.** None of these cases is published. Storage with `%PminNoVars` has no Q; its false verdict is [fixed](storage-var-threshold-false-verdict.md), except [for a transmission limit](var-threshold-transmission-verdict.md).

**Tests.** The last three in `tests/solver/test_verdict_causes.py`.
