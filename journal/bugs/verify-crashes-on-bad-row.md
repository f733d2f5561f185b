# `tdopf verify` ended in a traceback

**Found by** an independent review of the release check.

**Symptom.** A missing row, an initial state that is not Parquet, and an objective of 400 digits each gave a traceback. A degraded result without
its `violations.parquet` gave status 1 instead of 2.

**Cause.** The command formatted figures that are `None` after a violation in the rows, and the other inputs were used before they were validated.

**Fix.** It omits those figures, and reports the others as unreadable files. `tdopf solve` also removes an earlier `--violations` file that does not belong to the case.
At first it removed a pipe or a device of that name too, which an independent test of this fix found.

**Tests.** `test_unusable_summary_is_bad_input` and the last test in `tests/verification/test_stored_result.py`.
