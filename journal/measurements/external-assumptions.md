# Assumptions about etcd, OpenDSS, MATPOWER, Parquet and fsync

**Problem.** Our tests share our beliefs about other software. A reader who wrote none of the code compared those beliefs
with each dependency's documentation, source and behaviour. "By reading" means that no experiment was run.

## Mismatches

| Assumption | Fact | Change |
|---|---|---|
| The ignored `Set` options and `Reset` do not affect a snapshot | `%Normal` rewrites line ratings, so **ampacity limits were silently wrong**. `NumAllocIterations` changes allocated loads; `Hour`, `Sec` and `Time` switch timed capacitors; `PriceSignal` dispatches generators; `Reset` closes blown fuses. The import check and the replay run the screened script, so neither could notice | Forwarded. Eight cases compare the screened with the original script in the engine; all failed before |
| Parquet's `total_byte_size` bounds memory | It excludes dictionary, run-length and prefix expansion, and no decoder checks it. A 305-byte file decoded to 3 GB (5 GB peak, 19 s) | Sizes come from the page headers and dictionaries. That file is refused in 5 ms |
| PyArrow reads any text column as a dictionary | Not `DELTA_LENGTH_BYTE_ARRAY`: such a `feeder` column was refused | Read as plain text |
| `summary.json`, written last, marks a complete result | Nothing was fsynced, so the order meant nothing after a power loss | Files and directory are fsynced, then the summary is renamed |
| A bucket directory or marks file that exists at start-up is durable | Not if the last process was killed before the directory's fsync (by reading) | fsync at start-up |
| A torn etcd log record fails to parse | Unwritten sectors inside an entry's data parse well. etcd drops the record by its CRC, so recovery overstated that member's log | The CRC is checked for records with an all-zero sector. A real etcd 3.4 log, torn in entry 6, now ends at 5 instead of 6 |
| Every transient etcd error has a retryable gRPC code | "too many requests" is code 8, and later versions move a learner's refusal from code 14 to 9. Both ended a request without failover (by reading) | Retried on another member |
| `tdopf verify` checks every table | `limits.parquet` could be altered or absent | Its rows are recomputed and compared |

The ramp-limit test built its result from a network without the ramp limits, which the new comparison reported as a
missing row. It now applies the initial state as the coordinator does; its assertions are unchanged.

## Bounding a Parquet upload

| Option | Outcome |
|---|---|
| A subprocess with a memory limit | Not built: it adds a transfer of the decoded table to every submission. It alone would survive a crash in PyArrow |
| Fixed-size batches with a running total | Not built: one batch of long values is unbounded |
| Page headers, and dictionary decoding of every column that has a dictionary | 1.5M distinct names took 0.51-1.19 CPU-s instead of 0.06-0.20, because plain pages are hashed |
| **The same, but an overflowed dictionary is bounded by its longest entry** | Chosen. Prefix-encoded text is read in batches sized by its largest page |

CPU milliseconds of `parse_table`, four alternating runs on a loaded machine, the first of them cold:

| Table | Before | After |
|---|---|---|
| Full-scale forecast, 1.5M rows | 107, 42, 36, 36 | 41, 38, 31, 32 |
| 1.5M distinct names | 453, 123, 70, 62 | 129, 98, 79, 82 |

60,349 randomly mutated files were each read or refused with an `InputError`. The limit applies to one table's decoded
size: later copies and concurrent uploads multiply it.

## The abort at exit

Arrow's maintainers trace such a crash to a pool thread that releases a Python-owned buffer during finalization
(apache/arrow issue 36389; 34314 and 39162 report the symptom). Every threaded read here takes an Arrow-owned copy, which removes that
mechanism. It still did not reproduce: 108 exits each with and without the copy, competing for one core, had status 0.

## Assumptions that hold

- **etcd** (by reading): transactions are strictly serializable; a timed-out write may still apply, and every change to a
  grid record is a compare-and-swap; leases give no mutual exclusion, and a leader's changes are fenced; watches may lag,
  and serve only scheduling; the log's frame layout; the error texts that membership changes match.
- **fsync** (by reading): blobs, marks and configuration use write, fsync, rename and a directory fsync.
- **MATPOWER** (by reading): columns, units, signs, status, cost order, a ratio of 0. A single zero angle limit is a limit,
  as the current format says; the 2010 source treated it as none. MATPOWER fixes a dispatchable load's power factor and
  we do not, which the manual states.
- **nodes.parquet**: DuckDB 2.0.1 and Polars 2.2.0 return the same rows as PyArrow from 200 stitched parts, with and
  without a filter. Tables that they write are read correctly.
- **Loads**: total power matches the engine within 1e-7 for models 1-8, four connections, three statuses and seven voltages.
  Below `vlowpu`, and only there, the engine applies `LoadMult` to the Q of models 6 and 7. At first we did not: the import
  refused a model in that state as written, but a solve could move a load there unnoticed. No second nominal Q was needed, only
  a factor in that region's formula, stored in a spare column of the load's parameters whose zero means no change.
- **Sandbox**: each property of each class was given five values (paths outside the tree, `yes`, `save`), on an element
  whose name is a path. Of 5,935 scripts 1,147 were refused, and inotify saw no access outside from the rest. The engine
  crashed in six classes, whose remaining scripts did not run; the process pool reports a crash as that feeder's error.

## Left as it is

- `tdopf solve` and the packing step of `grid add` follow a model's references anywhere on the user's machine, so a
  stranger's model can add a local file to the bundle that goes to the user's own cluster.

## Sources

- etcd: `api_guarantees.md` (3.5), `wal/decoder.go`, and `rpctypes/error.go` (one version, and excerpts of a later one).
- DSS C-API: `ParserDel.pas`, excerpts of `Load.pas`, and the installed engine's help text for its options.
- MATPOWER: `caseformat.m`, `makeAang.m` and `makeAvl.m` of 2010, and a quotation of the current angle rule.
- Parquet: excerpts of `PageHeader` in `parquet.thrift`, and of the Arrow issues above.
- Linux: excerpts of `fsync(2)`.
