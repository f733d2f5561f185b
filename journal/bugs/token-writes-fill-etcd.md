# Each change of a named token stayed in etcd's memory at the size of all tokens

**Found by** an independent test of the stated limits: beside 20,000 tokens, 50 creations grew every member by 290 MiB.

**Cause.** One record held all tokens, and Raft keeps 10,000 entries in memory whatever their size.

**Fix.** From directory version 6 the record is stored in 256 hash buckets, and a transaction writes those that change. One generation still covers all of them, so
[the protocol](../decisions/named-tokens.md) is unchanged. The first change after the last host's upgrade splits an earlier record. A key for each token was not built: a table of
20,000 tokens is created atomically, and a transaction has at most 4,096 operations.

The log of changes, which is written in the same transaction, keeps the first 64 KiB of a request's names and counts the rest.

The first version still read every bucket after each change. The members' heaps then exceeded the test's limit of 50 MiB in one of two runs, so an index of the buckets' digests now selects the reads.
etcd's revisions could not: they repeat after a loss.

**Cost.** A change writes 7 KB of index.

**Tests.** `test_change_of_one_token_writes_a_small_part_of_the_record_once_every_host_is_upgraded` and the last of `tests/service/test_named_token_faults.py`.
