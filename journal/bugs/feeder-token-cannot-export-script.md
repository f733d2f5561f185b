# A feeder token could not export its script

**Found by** an independent test of the clients.

**Symptom.** `export opendss --feeder` gave 403.

**Cause.** It first read the result's summary.

**Fix.** It takes the case and its staleness from the feeder's setpoints.

**Test.** `test_stale_result_is_marked_for_a_case_a_link_and_a_feeder_token`.
