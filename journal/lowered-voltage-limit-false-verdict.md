# Lowering a converter bus's voltage limit made a case `infeasible`

**Found by** an independent test of the [fix of `IMAX`](vsc-exceeds-imax.md), before any release.

**Symptom.** With `voltage_min_pu` lowered from 0.95 to 0.8, a converter lost its range of Q although its bus ran at 1.02 pu. Compensators did too.

**Cause.** The current limit is evaluated at the voltage limit, not at the solved voltage.

**Fix.** Such a failed case is solved again with the model's voltage limits and ranges at those buses. A result that needs the wider ranges is checked
and exported with both. So lowering a limit loses no case that the model's limits admit.

A second independent test found a case that needs the lower voltage at one device and the wider range at another. If both solves fail, a relaxation
with the low limits and the wide ranges now selects the buses to restore, and a last solve uses those.

**Not built.** A constraint between Q and the solved voltage would be exact. It needs a new kind of row in the condensed Newton system, and its own prices.

**Cost.** Up to three more solves after a failure. A case that the narrow ranges admit keeps them, and can cost more or be degraded.

**Open.** A case stays `infeasible` if one device needs both a voltage below the model's limit and more Q than it has at the forecast's limit.
A third independent test found another: with a voltage-dependent load, the relaxation prefers a low voltage because it is cheaper, and so restores no bus.
`tests/formats/raw/test_two_compensators.py` has both expected failures. The constraint that was not built would fix them, and replace the further solves.

**Test.** `tests/formats/raw/test_converter_relaxed_voltage.py`.
