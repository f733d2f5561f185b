# After a forecast that was cut short, every later one missed its deadline

**Found by** an independent test of the [direct solve](../decisions/direct-solve.md), which had introduced it.

**Symptom.** On a secured grid whose solve with the plan was slower than the deadline, seven forecasts in a row missed it. Without their advisory row all were published.

**Cause.** A case whose whole solve had no solution recorded the required solve's short duration, so the next one omitted its required solve. Its direct solve kept lowering its barrier, and so was not stopped.
A missed case leaves no state, so each later one had the same evidence.

**Fix.** Only a whole solve's solution is evidence, and none counts after a forecast that has failed, missed its deadline or been cut short. Only a halved barrier counts as progress. A direct solve that is still correcting its N-1 rows also yields in time for the required one, which omits that work.

**Test.** `test_solve_that_was_cut_short_is_no_evidence_for_a_direct_one`, `test_progressing_direct_solve_yields_only_while_it_corrects_n1_rows` and `test_forecast_after_a_failed_one_begins_with_its_required_solve`.

**Cost.** A secured solve that would have ended in the last 10-50% of its time gives an unsecured result instead.
