# Scheduling the tests

**Problem.** `.ci/run` took 20-26 minutes on 32 cores. It ran its phases in sequence, installed with pip, and gave whole files to 12 workers in
the order of their test counts. At 7f6e97a7 the tests' durations sum to 11,560 s: 7,810 s in the cluster's directories and 3,750 s elsewhere.
The two partition campaigns take 448 and 425 s, and the next longest test 157 s.

Every figure here is one sample on 32 cores, of which other jobs used 8 to 14. **No whole run was timed on an idle machine.**

## Changes

| Change | Its own gain |
|---|---|
| uv installs the development tools, from the same hashes | About 100 s to 18 s, with bytecode |
| Lint and both installation checks run beside the installation and compilation | They leave the critical path. The first test starts after 102-107 s |
| The solver's, screening, result and forecast kernels compile at once | 70 s; in sequence on 8 cores, 128 s without the screening kernels |
| `scripts/test` unsets `PYTHONDONTWRITEBYTECODE` | Where it was set: a cluster's start, 9.3 to 8.1 core-seconds; a worker's collection, 19 to 8.7 |
| `.ci/run` collects the tests once during the compilation | The workers' start, 39 to 17 s |
| The unit of work is one test, or a file's tests that share a module's fixture | `test_tokens_after_loss.py` was one unit of 355 s; its longest test takes 70 s |
| Longest first, by `tests/durations.json` | With 24 workers, the sum over them falls from 960 to 480 s (computed) |
| A campaign adds its six grids three at a time | 22 s on 8 cores. No paired run; one by one, on a saturated machine, it took 200-250 s |

An xdist worker starts a test only once it has the next one, so its own longest-first order would give each campaign's worker another long unit.
`tests/support/scheduling.py` gives it the shortest one instead. A test without a record counts as 30 s, so that it starts early.

## What failed

| Whole run | Wall, s | CPU, core-seconds | Outcome |
|---|---|---|---|
| 32 workers, 8 of them at niceness 19 | 1,326 | 15,300 | The 8 got 0.6 cores in all, and two solver tests reached the timeout of 900 s. A status probe found a cluster not ready |
| 32 workers, each in its own session, 8 at niceness 10 | 1,071 | 14,900 | The rest ended after 830 s, but both campaigns reached the timeout. An import took 40 s instead of 5, and 60 grids missed deadlines |
| 24 workers, 6 at niceness 10 | 1,046 | 14,500 | Beside the other jobs and further tests, the machine was still saturated: both campaigns reached the timeout, and 60 grids missed deadlines |

On a machine that was nearly idle, with the time of all of `.ci/run`:

| Workers | Wall, s | CPU, core-seconds | The three-host campaign, s |
|---|---|---|---|
| 24, beside about six busy cores, at 8a5328c1 | 816 | 14,100 | 716 |
| **18, beside one or two, at e252dc25** | 579 | 10,900 | 346 |

**Wrong guess: cluster tests mostly wait.** They use about one core each, and a campaign four or five. With 24 workers the demand is about 31 cores.
Imports run at niceness 19 and studies at 5, so they suffer first on a saturated machine, and a campaign's fault lasts until both have made progress.

**Priority alone does not protect them.** With autogroups, Linux divides the CPU among sessions, and each supervisor has one. All workers shared a
single session, so each now starts its own.

## The critical path

The three-host campaign alone on 8 cores takes 383 s: 34 s to start, 216 s of faults, 54 s to read every case back, and 75 s to verify. The study
workload ends each minority's fault, after 14-52 s; the others need at most 14 s. With the 105 s before the tests, that is 8 minutes. The other tests
need 10,800 core-seconds.

## Counting cores

With 16 workers, the machine was full only while four campaigns ran, and half idle afterwards: 12,800 s of tests over 16 workers are 800 s. There are now 28 workers
on 32 cores, and a campaign counts as five of them. The [six campaigns](history-campaign.md) start first, and the other workers start as those end.

## Not done

| Option | Possible gain | Why not |
|---|---|---|
| Reuse the checkout's kernels in the installation checks | 280 core-seconds each, off the critical path | They are the only check of a cluster's first start, which compiles |
| Share more clusters | At most 200 starts of 8 core-seconds, 11% of the CPU time | Most of those tests damage their cluster, and shared state makes tests depend on their order |
| Fewer collections of Python's garbage while the fork server loads | 4.05 to 3.87 core-seconds a start | Too small |
| Reserve ten cores for the campaigns by affinity | Up to the 383 s of a campaign alone | Not tried. It is the next step if they are slow on an idle machine |
| Virtual time in the remaining tests that sleep | Not measured | A sleep uses no CPU, and none is on the critical path |
| Fewer processes for the import of a small grid | Up to 16% of the CPU time; each process takes 1.3 s to start | The pool does not know a feeder's cost beforehand |
