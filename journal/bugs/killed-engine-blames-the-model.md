# A killed import subprocess made `grid add` refuse a valid model

**Found by** an independent test of the operator's tools.

**Symptom.** One SIGKILL, as from the OOM killer, gave exit status 2 and "the OpenDSS engine process crashed on this model". A reimport would have waited an hour.

**Cause.** The process pool took every exit of a fresh process for a fault of its task.

**Fix.** After SIGKILL, SIGTERM, SIGINT or SIGHUP, which no model raises, the task is repeated. A second such signal is a `ChildProcessError`: 503 from a gateway, and exit status 1 locally.
The readers of RAW and CGMES files use the same pool.

**Cost.** A model that really exhausts a small machine's memory is tried twice, and is reported as a lack of memory.

**Tests.** `test_task_of_a_killed_fresh_process_is_repeated` and the next, in `tests/formats/opendss/test_process_pool.py`.
