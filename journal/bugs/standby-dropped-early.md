# A former standby was dropped before its successor had any warm start

**Found by** reading, in an independent test of the coordinators, and reproduced on the planner.

**Cause.** A former holder was kept only if it had the newest warm start. Directly after a publication only the primary has that, so a
change of placement left one copy, whose loss meant a cold start.

**Fix.** A former holder is also kept while its warm start is newer than that of either new holder.

**Test.** `test_former_standby_keeps_an_older_warm_start_until_the_new_standby_has_one`.
