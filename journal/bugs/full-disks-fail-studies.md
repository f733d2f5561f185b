# Full disks failed a batch's pending studies

**Found by** an independent test of the storage nodes. Within a minute, studies with a day of deadline left failed with "the solve was
interrupted 10 times".

**Cause.** A study was solved, could not store its result, and returned to the queue. Each repetition counted toward the limit of starts.
Only a lack of answers from the storage nodes prevented a start.

**Fix.** A study that has been started before starts again only if a majority of some storage group has space.

**Cost.** One storage query for each repeated start.

**Test.** `test_interrupted_study_is_not_started_again_while_the_disks_are_full`.
