# An island without load lost all its ramp limits

**Found by** an independent test of the clients.

**Symptom.** One unit had to fall from 115 MW to a DC line's 100 MW, beyond its ramp limit. Its cheaper neighbour, at 0 MW with a limit
of 2 MW, was then dispatched far above that, without a warning.

**Cause.** The [exemption](idle-island-keeps-ramp.md) gave every generator of the island its whole range, although losing the load only lowers an output.

**Fix.** Each range is extended only to what the generator can reach from 0 MW, and the result names those generators.

**Cost.** An island that needs more than that is `infeasible`. Two isolated storage units at 80 MW with a limit of 10 MW now exchange
10 MW instead of 80 MW.

**Test.** `test_generator_at_zero_keeps_its_ramp_limit_in_an_island_that_cannot_balance` in `tests/local/test_islands.py`.
