# An outage without a power flow got no redispatch

**Found by** an independent test of N-1 security.

**Symptom.** Two lines supplied 200 MW, and either one's loss had no power flow. The result was the unsecured dispatch, `unresolved` and without a penalty, although 1.6% more cost secures it.
Whether a solve avoided a collapse was chance, so neighbouring cases differed threefold in cost, and warm results had more collapses than their plain optima.

**Cause.** Only a solved outage gave the master rows.

**Fix.** Such an outage gets [a priced margin](../decisions/outages-without-a-power-flow.md#restoring-one).

**Tests.** `tests/solver/test_outage_restoration.py`; `test_warm_results_have_no_more_collapses_than_their_plain_optima`, which was an expected failure.

**Open.** The search is local, so a warm and a cold solve can restore different outages, and a replay can then differ from its original: by 7.5% on `case57_ieee` at 95% load.
`test_warm_and_cold_solves_restore_the_same_outages` is an expected failure. Four attempts per outage instead of two, and dropping rows that the screening refutes, reduced those differences and did not end them.

**Cost.** The decision has the costs, the shed load and the iterations.
