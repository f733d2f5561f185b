# A batch that had missed its deadline was running again

**Found by** an independent test that recorded clients' requests under partitions.

**Symptom.** Just after a partition healed, a gateway reported a `missed_deadline` batch as `running`, and accepted a study.

**Cause.** The status was computed from the host's lower bound of cluster time at each request, and nothing committed it.

**Fix.** The batch's record gets `is_expired` before the status or a refusal is reported, and admissions and publications compare that
record. A lower bound that never falls would not be enough by itself, because another host's bound can be lower.

**A mistake.** At first the flag took precedence over the counts, so repeating a finished batch's upload after its deadline changed it to
`missed_deadline`. An independent test of this fix found that. A complete batch's status now depends only on its studies.

**Cost.** One etcd write for each batch that is incomplete at its deadline.

**Test.** `test_missed_deadline_of_a_batch_holds_for_a_host_without_clock_bounds` in `tests/cluster/catalog/test_study_queue.py`, and
`test_finished_batch_stays_finished_after_an_upload_past_its_deadline` in `tests/service/test_batches.py`.
