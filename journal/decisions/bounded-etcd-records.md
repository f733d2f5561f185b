# The size of etcd's records and transactions

**Problem.** etcd refuses a request above 8 MiB, and keeps 10,000 requests in memory. [Case records](../bugs/large-case-records.md) and [the named tokens](../bugs/token-writes-fill-etcd.md) had
grown with their input, so every write in the source was listed. The sizes are computed from the limits of the inputs, not measured.

| Record or transaction | Grew with | Bound |
|---|---|---|
| A case, and the grid's record with its `latest` | Emergency feeders | Ten names in the grid's record. A reason has 4,000 characters, a label 255, and a description of shedding a few names for each cause |
| A collection's rewrites; a restoration's cases and changes | The records' sizes | 1 MiB and 500 keys |
| A restoration's last transaction | The count of grids | It stays atomic. Above 6 MiB, which is over 1,000 ordinary grids, it is refused with the advice to use `--grid` |
| The named tokens | Their count | A bucket has 1/256 of at most 4 MiB, or one token with many feeders. Only a request that changes all tokens writes all buckets |
| An entry of the log of changes | The names in a request | 64 KiB |
| Contributions | Feeders | 12 times in a feeder's record of at most 8 KB, and 800 feeders in a transaction; 1,000 could exceed the limit |
| Progress | Iterations | 500, about 110 KB |
| The archive, the quarantine | History | Blobs, with one reference in etcd |
| A cluster token's retired digests | Rotations | **None:** 67 bytes for each. A dropped digest would let an old `tokens.json` count as an edit, and no host knows what the copies hold. Daily rotations take 240 KB in ten years |

Raising etcd's limit would only have moved the failure, and left the memory.
