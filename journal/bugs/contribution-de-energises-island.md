# One operator's mistaken rows de-energised a whole island

**Found by** an independent test of the changed island rule, as its regression (c331cff8).

**Symptom.** With a mistaken voltage limit or load in one feeder, all 29 MW of an island were shed, and the contribution stayed
`merged`.

**Cause.** `execute_case` handled the verdict by de-energising the island, so the coordinator never saw a failure for which to
exclude the rows.

**Fix.** Before an island is de-energised, the contributions that change its feeders are excluded and the case is solved again.

**Cost.** An island that is unbalanced by itself takes one more verdict if its feeders have contributions, and its unserved load
is that of the region's table.

**Test.** `test_island_is_de_energised_only_if_it_cannot_balance_without_contributions`.

**Its regression.** All changed feeders of the island were excluded, so an island that needs a neighbour's correct rows was de-energised, where b9ffad89 serves it (the test's case `needed neighbour`).
Letting the verdict name the cause failed: `[shortage]` has already de-energised the mistaken feeder, so the verdict names none. Now each changed feeder is solved alone, and those that fail only with their rows are excluded first.

**Limit.** A mistaken load that its feeder can carry is no evidence against that feeder, so its neighbours' rows are excluded with it, as in b9ffad89.
