# An island with only a generator and an import made the case infeasible

**Found by** an independent review of the fixes for transmission models.

**Symptom.** Isolating a border plant with a scheduled import of 50 MW gave `infeasible` for the whole grid.

**Cause.** The shutdown rule counted an exchange as load.

**Fix.** An exchange is a fixed injection: an export can absorb a generator's output, and an import cannot.

**Test.** `test_island_with_only_an_exchange_runs_only_for_an_export` in `tests/local/test_islands.py`.
