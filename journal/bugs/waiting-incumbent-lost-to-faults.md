# A result that waited for its plan was lost to an ordinary fault

**Found by** an independent test of the [one deadline](../decisions/one-deadline.md), which had introduced it.

**Symptom.** A forecast had a stored result after 5 of its 20 s, and missed its deadline because its leader was paused at 17.5 s. A worker that was killed during such a wait left its feeders cold.

**Cause.** A slow plan was awaited until the cutoff. Only the leader's memory refers to an incumbent, and its warm starts are copied only after publication.

**Fix.** A plan is awaited for 40% of the time that is left when it begins.

A long solve with the plan's terms, or with N-1 passes, still held its incumbent until the cutoff. So each better verified incumbent is now stored with its manifest and warm state, and named in the grid's record.
A successor solves the case again, so that a whole result stays the same under any fault. It commits the recorded one at its cutoff, or in place of a worse incomplete one.

**Cost.** Three small blobs and one transaction per verified incumbent, beside the solve. A case that ends within a quarter of its time has none. The grid's record has the new optional field `incumbent`.

**Open.** An incumbent's warm starts have one copy until its publication, so a worker that is lost before that leaves its feeders older ones.

**Test.** `test_case_is_secured_while_its_plan_is_late` in `tests/local/test_deadline.py`, and `test_successor_publishes_the_recorded_incumbent_only_at_its_cutoff`.
