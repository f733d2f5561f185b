# A leader dated its results by a clock that no majority had confirmed

**Found by** an independent test of request histories.

**Symptom.** A host rebooted with its clock 2 h behind, and reached every port but the other supervisors'. Each result that it published was `stale`.

**Cause.** Only gateways had their time confirmed.

**Fix.** While its host's time is unconfirmed, a coordinator needs the same confirmation before it campaigns, and a study coordinator before it claims.

**Cost.** Such a host solves nothing, even if its clock is right.

**Test.** `tests/cluster/coordinator/test_unconfirmed_clock.py`.
