# A single machine's results expired early in another cluster

**Symptom.** A one-machine cluster's clock was 60 days behind, and was corrected. Its backup was restored elsewhere, and results of a grid
with a retention period of 30 days expired at once. So they did if the clock was never corrected, and when a second host was added.

**Cause.** The clock's *gaps*, which do not count towards a result's age, were only in that host's `clock-state`, and counted only while it
was the only host.

**Fix.** A snapshot of a one-machine cluster has the gaps and the clock's reading. A restoration adds the time since that reading as one more
gap, as a restart does, and writes them into each grid's record. So does the change that adds a second host.

| Option | Result |
|---|---|
| Every gap in the grid's record | Up to 1,000 ranges in a record that each forecast rewrites several times |
| Restart every result's period at the restoration | Simple, but any restart of the machine would prolong all results by a whole period |
| Rewrite each case's end | It rewrites the archive's pages, whose digests the backup shares |
| One gap with the total length, at the end of the last | Chosen. It never shortens a period, and prolongs one by at most the total of the gaps |

A snapshot of an earlier release has no gaps, so its results still age by its clock.

**Tests.** `test_result_of_a_slow_single_clock_stays_readable_in_another_cluster` and the test before it, in `tests/cluster/runtime/test_clock_faults.py`.
