# The replay of a case that never started had no initial state

**Found by** an independent test of the coordinators.

**Symptom.** The replay of a superseded forecast moved a generator by 114 MW against a ramp limit of 5 MW, and took 68 kWh from a
battery with 30 kWh, because it also lost the grid's interval.

**Cause.** A case gets its initial state when it starts, and `None` meant both "has none yet" and "needs none".

**Fix.** `CaseRecord.is_initial_state_fixed` tells the two apart. The replay of a case without a fixed state takes that of its
batch, or else derives one from `latest` as a study does, and the reply says so. A refusal was rejected, since a forecast that
missed its deadline in the queue is one that an operator wants to replay. The request for such a case's initial state no longer claims that it needs none.

**Cost.** An independent test of this fix showed that a coordinator of the previous release ignores the new field, and publishes the wrong replay.
Such a replay is therefore refused until every host is upgraded.

**Tests.** `tests/service/test_replays.py`, and `test_replay_of_a_study_that_never_started_takes_its_batchs_initial_state` in
`tests/cluster/catalog/test_study_queue.py`.
