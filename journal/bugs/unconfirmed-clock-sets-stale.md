# A leader dated its results by a clock that no majority had confirmed

**Found by** an independent test of request histories.

**Symptom.** A host rebooted with its clock 2 h behind, and reached every port but the other supervisors'. Each result that it published was `stale`.

**Cause.** Only gateways had their time confirmed.

**Fix.** While its host's time is unconfirmed, a coordinator needs the same confirmation before it campaigns, and a study coordinator before it claims.

That alone made a forecast miss its deadline if the other coordinators were paused. So a supervisor also reads each host's wall clock from one of its
storage nodes, which a leader must reach anyway, and uses that reading if the host's supervisor does not answer.

**Cost.** One more request to each storage host in each comparison.

**Tests.** `tests/cluster/coordinator/test_unconfirmed_clock.py`, and `test_host_with_a_wrong_clock_that_reaches_no_other_supervisor_learns_the_time` in
`tests/cluster/runtime/test_outdated_clock.py`.
