# A marginal imbalance had a garbled reason and no violations

**Found by** an independent test of the solver.

**Symptom.** A surplus of 0.0002 MW on two buses behind a bus tie gave a reason of about 1,000 characters that repeated `without those imbalances`,
and an empty table of violations. In 09ab128 the reason was only `infeasible: `.

**Cause.** The total exceeded `feasibility_tolerance`, but neither bus did, so nothing was listed. The search for [independent causes](omitted-causes.md)
then removed no imbalance, found the same cause three times, and replaced the empty description between all characters of the reason.

**Fix.** If no violation exceeds the tolerance, the largest ones are listed. The search for independent causes stops when no imbalance is listed.
Both act after the verdict is known, so no published case changes.

**Test.** `test_surplus_below_the_tolerance_at_each_bus_is_listed_once` and `test_exclusive_angle_limits_are_described_once_and_without_an_imbalance`
in `tests/solver/test_verdicts.py`.
