# A transmission limit that needs a DER with `%PminNoVars` was `infeasible`

**Found by** an independent test of the solver. 09ab128 has the same verdicts.

**Symptom.** A branch's rating holds with the Q of such a storage unit, or with such a PV system curtailed below its threshold. The case is `infeasible`, and names no DER.

**Cause.** Those DERs [prevent a verdict](verdict-ignores-unsearched-choices.md) only if a feeder's limits take part in it.

**Failed attempt.** The 20 feeders with the largest effect on the violation were examined, and the verdict was withheld if a change of their draws could remove it and
they had such a DER. Both inputs then ended as `did not converge`, naming the DER. But so did a true deficit of 2 MW beside a storage unit of 600 kVA, since
the master knows only a feeder's size. Further feeders were not covered, and describing one that is out of service raised an exception.

**Fix.** Every diagnosis now searches a box that encloses all that such a DER can deliver: a PV system down to 0 kW, and storage with its whole rating as Q. A verdict then
holds for the real device, wherever the violated limit is, so the rule that withheld some verdicts is deleted. If the box has a feasible point and no run finds one, the
case ends as `did not converge`, naming the DERs that are outside a run's bounds. The deficit of 2 MW keeps its verdict.

**Cost.** A stated deficit assumes that box, so it can be less than what the solver needs shed. A case that is feasible only in the box takes the remaining stages before it fails.

**Tests.** `test_branch_limit_that_a_der_could_meet_is_no_verdict` in `tests/solver/test_verdict_causes.py`, whose two cases were expected failures, and the next test.
