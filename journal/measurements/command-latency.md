# The commands that users wait for

## Problem

`benchmarks.interfaces` at full scale gave 64 s for adding an unchanged grid, 53 s for exporting every feeder, 42 s for
`generate`, and about 22 s of import inside each of `grid check`, `solve` and `verify`.

The figures below are single runs on seed 201, on 32 cores that other jobs kept at a load average of 10-37. The earlier
figures had another load, so only the pairs within one row show a change's own gain.

## Changes

| Change | Without | With |
|---|---|---|
| Import cache: reading the grid | 13.4 s, 339 core-seconds | 5.3 s |
| Import cache: all of `grid check` | 33 s, 424 core-seconds | 20 s, 147 core-seconds |
| A gateway remembers its last bundle: `grid add` of an unchanged grid | 7.5 s to unpack and screen, after the upload | 8.1 s in all, against 31 s for the first |
| A gateway decodes a result's setpoint tables once | 6.3 ms in each request for one feeder | Once per result; exporting every feeder takes 33 s |

Three more changes were not timed by themselves: `verify` forks one process per core (2,400 feeders in 1.6 s; 11-15 s for the command),
the client compresses a bundle in four threads (packing takes 5-8 s), and `generate` encodes forecasts in threads.

## The cache's key

| Option | Outcome |
|---|---|
| Paths, sizes and times of the files | Not built. It misses an edit that keeps both, and a new file that changes how a reference resolves |
| **The digest of the screened commands** | Chosen. It already decides what `grid add` compiles, and a miss compiles exactly the hashed commands. A hit costs the screening, 33 core-seconds in all |

The digest lacked two inputs. The importer's code can change within one version number, as the fix of load models 6 and 7 did,
and a missing shape file decides whether a model is refused. Both are now included.

## What is left

- **Cached commands are mostly serial.** Decoding 730 MB of feeders takes 1.4-4 s, largely page faults, and forking 32 processes
  from that takes 1.5-3 s. With `glibc.malloc.hugetlb=1` the forks took 0.1 s instead of 1.5-1.8, but decoding took 2.2-2.7 s instead of
  1.3-1.4. The net 0.5 s does not justify restarting the interpreter to set it.
- **Export** is bound by one gateway's interpreter, 58% of it in formatting the script. Sixteen concurrent requests took
  10.2-11.8 ms per feeder and four took 10.6-11.4. Using every gateway would divide the time but slow `latest` on all of them; not built.
- **`generate`** is unchanged at 45 s and 500 core-seconds under load, with identical files. Nearly half of a feeder's 217 ms is
  the engine's own compilation and solves, and another way of solving the witness would change each seed's limits.
- **`cluster status`** took 9 s once. That did not recur: it takes 0.9-1.0 s, half of it imports, and 2.8 s with a node paused.
