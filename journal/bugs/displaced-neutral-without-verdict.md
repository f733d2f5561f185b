# A feeder with a displaced neutral got no verdict

**Found by** a rerun of IEEE's neutral-to-earth voltage feeder.

**Symptom.** Between 68% and 72% of its load, with limits of 0.9 and 1.1 pu, 15 of 40 cases ended as `did not converge`.

**Cause.** One leg is below its limits and the other above. The diagnosis never rejects a step, and its full steps cycled with a boundary mismatch of 0.03 pu.

| Change to the diagnosis | Failures of 20 |
|---|---|
| A feeder takes at most 0, 1, 2 or 16 steps of its own instead of 5 | 1, 2, 0 and 4 |
| Smaller voltage radii | 4 |
| A run's rejection of steps | 0 |

**Fix.** If every stage has failed and no diagnosis has an outcome, a last search rejects steps as a run does. It comes last, so it cannot cost a result. All 40 cases have their verdict.

**Cost.** A case that fails anyway takes one more diagnosis.

**Test.** `test_feeder_with_a_displaced_neutral_is_the_cause` in `tests/solver/test_verdicts.py`. It needs `IEEETestCases/NEVTestCase` of dss-extensions/electricdss-tst in the public data's
`feeders/ieee`. `test_search_with_backtracking_gives_the_reason_if_the_others_fail` needs no public data.
