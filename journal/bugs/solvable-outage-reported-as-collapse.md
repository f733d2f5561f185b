# Outages with an ordinary power flow were `not_converged`

**Found by** an independent test of N-1 security, with its own power flow.

**Symptom.** Four outages of a five-bus network had "no power flow", which hid an overload of 39%. With series capacitors, 853 of 4,858 outages of random networks had that status, and a solution within 0.1 pu of the intact state.

| Cause | Fix |
|---|---|
| A capacitor that cancels its line's reactance gives their common bus a pivot block of zeros, and neither factorization pivots | A Jacobian has a relative error of 10⁻⁴ in each branch with a negative reactance. The equations stay exact. That alone left 223 of 9,879 |
| Once no bus holds its voltage, a Newton step raises the voltages where Q is lacking, and the modes cycle | A second, stabilized iteration damps the Jacobian until it has the determinant's sign of the first modes |
| The test for the lower branch compared the solution with the operating point in the same modes. An optimum can be unstable in those | The sign of the first modes is accepted too. `case2000_goc__sad` has 20 such outages instead of 31 |
| Beside a capacitor, more Q can lower a voltage, so switching moves away from the solution | Up to 20 controlled buses, a linear model ranks every combination of the modes of five, and the best four are solved |

**Tests.** `tests/solver/test_outage_statuses.py` compares each status with MINPACK's solutions for every combination of modes. `benchmarks.security statuses` is its sweep.
On unseen seeds, 0 of 16,885 outages without capacitors disagree (6 before), and 3 of 14,638 with them. A last sweep had 1 of 12,471.

**Open.** In those three, a capacitor cancels all the reactance between two generators' buses. `test_outage_is_solved_beside_generators_that_no_reactance_separates` is an expected failure.

**Cost.** An outage without a power flow takes 1.3 to 2 times as long: the 99 fallbacks of `case10480_goc` 15 s instead of 11, and the 1,053 of `case2853_sdet` 9.2 s instead of 4.7. [The decision](../decisions/outages-without-a-power-flow.md) has the rejected methods.
