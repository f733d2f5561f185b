# A result that waited for its plan was lost to an ordinary fault

**Found by** an independent test of the [one deadline](../decisions/one-deadline.md), which had introduced it.

**Symptom.** A forecast had a stored result after 5 of its 20 s, and missed its deadline because its leader was paused at 17.5 s. A worker that was killed during such a wait left its feeders cold.

**Cause.** A slow plan was awaited until the cutoff. Only the leader's memory refers to an incumbent, and its warm starts are copied only after publication.

**Fix.** A plan is awaited for 40% of the time that is left when it begins.

**Open.** A long solve with the plan's terms, or with N-1 passes, still holds its incumbent until the cutoff. Closing that needs the incumbent in the case's record, for a successor to publish.

**Test.** `test_case_is_secured_while_its_plan_is_late` in `tests/local/test_deadline.py`.
