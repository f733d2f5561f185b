# One declaration of each result table

**Problem.** A table was spelled out wherever it was used: its schema, its file name, the digest, the comparison, the
renumbering, the client's type, the gateway and the screening. `devices` was named in 12 source files, and `dc_lines`, the only
optional one, had its own condition in the decoder, the digest, the comparison and two readers. Shedding, reserves, a plan and a
security report would each have repeated that.

**Decision.** `model/result_tables.py` declares each table: columns with units and descriptions, key, presence, origin and
comparison thresholds. The origin says who encodes the rows and whether the digest covers them. One route returns any table's rows
with its columns' descriptions, so the client, the CLI and the page have no code for a particular table.

| Question | Option | Outcome |
|---|---|---|
| When does a result have `shedding.parquet`? | Only if it sheds load | Rejected: every reader would need the summary or the manifest to know which files to fetch |
| | Whenever its grid has `[shortage]` | Chosen. Presence is a function of the header, as for DC lines. Other grids' results keep their files, so an earlier gateway serves them during an upgrade |
| How does a new table enter the digest? | Always, empty if absent | Rejected: it changes the digest of every stored result |
| | Only if present, in declaration order | Chosen |
| Where are branch overloads listed? | A table of their own | Rejected: `violations.parquet` has the columns, and the CLI, the page and the case records already count its rows |
| Is a result that only sheds load `degraded`? | No, `unserved_mw` suffices | Rejected: a program that watches `degraded` would take setpoints that need load shedding for ordinary ones |
| | Yes, with an empty `violations.parquet` | Chosen. The flag still implies the file |
| Does the declaration hold the producer and the check? | Yes | Rejected: `model` would import the verifier, and the client would load NumPy |

A wrong guess: the comparison's order of tables seemed free, so it took the digest's. That put buses before generators, and a test
that reads the first entry failed. The declaration has a `comparison_rank` for it.

## Cost

A generated grid of 100 feeders and 161,049 nodes; CPU time, the best of 15, in three runs that alternate with 7f6e97a7 on a busy machine.

| | 7f6e97a7 | With the declarations |
|---|---|---|
| Encode and verify all feeders | 189, 194, 178 ms | 192, 192, 193 ms |
| Assemble | 6.9, 6.9, 6.6 ms | 6.9, 7.5, 7.6 ms |

The right column includes the DERs' new column for stored energy. The digest and the other compared tables have the same bytes. On three hosts
with two of them upgraded, the gateway of 7f6e97a7 served the new coordinator's result: its files, a feeder, a comparison, the prices and all exports.
Each release's `tdopf verify` passed the other's result.
