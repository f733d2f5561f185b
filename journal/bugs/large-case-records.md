# Large case records stopped restoration and garbage collection

**Found by** an independent test of backups, with 300 long-named feeders beyond an emergency limit.

**Symptom.** `backup` succeeded, and every `restore` failed with "request is too large". So did each collection in which over 8 MiB of records expired.

**Cause.** Each case record listed every emergency feeder, only so that the next publication could tell which were new. Both commands sized their transactions by count.

**Fix.** The record has no names. A publication compares its summary with the previous result's manifest, while it stores its own, and keeps ten new names and a count.
`batch_puts` sizes the transactions of both commands in bytes. Earlier records are restored as they are, and lose the names at their next rewrite.
[The other records and transactions](../decisions/bounded-etcd-records.md).

**Cost.** One read of a manifest for a result with emergency feeders, off the critical path unless it is slower than the write beside it. After 1 s without it, every name counts as new.
A leader of b9ffad89 that publishes after an upgraded one also reports every emergency feeder as new, once.

**At full size.** b9ffad89 published 410 results with 2,400 emergency feeders of 100 characters each, about 100 MB of records, and backed them up. On four cores, the upgraded cluster restored that backup of 986 MB, and its own, in 15 s each.
Sampled summaries were identical, and a collection expired the results. One backup beside that collection, on saturated cores, exceeded the 5 s for a page of records, so both commands now allow 60 s.

**Tests.** `tests/cluster/backup/test_large_records.py`.
