# Parallel exports into one directory lost files

**Found by** an independent test of the commands. Four processes each exported one feeder over an earlier result; in 4 of 120
rounds one failed, and its file was missing.

**Cause.** Each read the directory's index, deleted the earlier files and rewrote the index without a lock.

**Fix.** An export holds a lock on the index until its files are written. Exports of one kind into one directory write one at a time.

**Test.** `tests/filesystem/test_export_directory.py`.
