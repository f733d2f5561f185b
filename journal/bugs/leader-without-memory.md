# A leader that could not start a thread failed every forecast

**Found by** an independent test of the coordinators. Under `RLIMIT_AS`, six of six forecasts ended as `internal error`, and the leader kept its grid.
A study coordinator under the same limit held a study until its deadline, and a `MemoryError` became a failed screening.

**Cause.** A catch-all gave a case its final status for any exception, and nothing watched the solver's thread.

**Fix.**

| Event in a case | Effect |
|---|---|
| `MemoryError`, `OSError`, a failed thread start, or a computation that uses no CPU time for 15 s | The case stays pending and the process exits, so its supervisor replaces it |
| Any other unexpected exception, or the exit of two parsers | The coordinator gives the case up. It fails when one process sees that twice, or at its third start |
| A lack of resources in a screening, on the leader or a worker | It is tried again. An exit would repeat for as long as that result is `latest` |

A parser launcher that has exited raises `ChildProcessError`, not an error that blames the table.

**Cost.** A case that reveals a defect is solved up to three times before it fails.

**Tests.** `tests/cluster/coordinator/test_coordinator_faults.py` and `test_screening_runner.py`.
