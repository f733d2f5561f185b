# Importing OpenDSS models

**Problem.** The solver needs each feeder as arrays whose equations equal the engine's to well under 1e-6 pu, and
`grid add` must import 2,400 feeders in under 60 s.

## Decisions

- **Take admittances from the engine; rebuild only loads and DERs.** Every transformer connection, line geometry and
  open conductor then needs no code of ours. Lines are inverted back to a series impedance.
- **Use the engine's C interface** (`dss_python_backend`), not the `dss` wrapper. It reads a property of a whole class in
  one call, and imports in 0.15 s against 0.64 s.
- **One engine context per model.** Under the profiler it costs 8 ms to create and 15 ms to free. The alternative,
  `Clear`, keeps the base frequency of the previous model.
- **Sample device admittances from the engine.** Three taps (0.5, 1, 2) determine the polynomial in 1 / tap, including
  the constant terms that a formula would have to copy from the engine's source.
- **Check with the verifier's Newton step** from the engine's solution. The eight public feeders differ by 9e-11 to 9e-10
  pu; the 3e-10 floor is the engine's truncated radian constant.
- **Find neutrals by no-load voltage**, from the engine's `CalcVoltageBases` solve. Loaded voltages would be free, but a
  collapsed phase would then lose its limit silently.
- **Our own small process pool.** `ProcessPoolExecutor` fails every task when one process dies, cannot time out one
  task, and uses pickle. Here the child arms `SIGALRM`, which ends it even inside native code.

## What went wrong

- **A load's `Rneut` as a reactor.** The load's primitive matrix contains the neutral impedance, so the first version
  replaced it with a reactor in the engine before the reference solve. The import check passed, because it compared against
  the edited model. A replay of the unedited model differed by 2e-3 pu: the engine's converged power flow ignores the
  impedance. The import now follows the engine and warns. The replay test at random setpoints stays for this reason.
- **A fixed 1e-6 pu check refused correct models.** With a line of 1e-8, 1e-9, 1e-10 and 1e-12 km in the radial fixture, the
  engine's solution is off by 2e-7, 1e-6, 2e-5 and 1e-3 pu. The tolerance now grows with the largest line admittance.
- **The engine's convergence flag** is not the test: our check decides, and the flag only selects the message.
- **Refusing NUL bytes** to detect UTF-16 refused ckt5, two of whose files contain one.
- **Retrying a crashed task** (an earlier model can corrupt the heap: a load with `phases=9` aborts in `free`) also retried
  tasks that the pool had killed on purpose, and hung. A test covers closing the pool during a task.
- **Several power flows.** With PGLib's 14-bus case and the public feeders, ckt5's verified result replayed 2e-3 pu away.
  Model 4 loads draw more below `vminpu`, and 25 of them were at 0.949 pu in the result and 0.950 pu in the replay: both points
  satisfy the equations. The exported script now holds loads within 0.02 pu of a jump at their solved power for one solve and then
  restores them, and the replay agrees within 1e-6 pu. Widening the loads' bands would also agree, but would not test the model.
- **Fuzzing** 2,000 single-token mutations of the fixtures gave 930 imports, 1,057 refusals, 13 engine crashes (each an
  error for one model) and no Python exception. Ten of the crashes were loads with over three phases, now refused before the solve.

## Speed

All figures are from a 32-core machine shared with other jobs.

| change | before | after |
|---|---|---|
| Screening DER definitions by regular expression, and matching lower-case text without `IGNORECASE` | 13.5 ms per feeder | 5.5 ms |
| `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` raised (not kept) | 129-135 ms per 1,700 nodes | 134-141 ms |

In a profile of 157 ms per feeder, the engine's own commands take 50 ms and its context 23 ms, which is the floor of this design.

One run of `python -m benchmarks.grid_import` on a generated grid of 2,400 feeders and 4.2M nodes, at a load average of
48-62 and before the screening change above:

| phase | seconds | core-seconds |
|---|---:|---:|
| pack (59 MB) | 22.9 | 53 |
| unpack and validate | 2.8 | 3 |
| import (736 MB of blobs) | 42.3 | 436 |
| import again, unchanged | 9.2 | 77 |

The first three phases took 68 s, which misses the 60 s target; the run had about 7 of the 32 cores on average. The import took
181 ms per feeder against a goal of 150 ms. One process at a load average of 15 took 119 ms per 1,700 nodes, before the
power-flow check was added. No run on an idle machine has been made.

## The engine's rounding error

The import first allowed for the stiffest line alone, and refused a generated feeder with 29 switches of 1e-6 ohm (seed
203, `f1319`): it differed from the engine by 1.6e-6 pu against a limit of 1.06e-6. The engine's own voltages varied by
4e-7 pu between solves, and with switches of 1e-4 ohm the difference was 3e-10 pu, so the error is the engine's. The
allowance now sums over all lines, which widens it for such feeders. The release check is unchanged.

## Details of the import at 12b0ed2e

The import then computes its own power flow, and
refuses the model if any node differs from the engine's by more than 1e-6 pu plus the engine's rounding error, which is
taken as 1e-15 times the sum of the per-unit line admittances, up to 1e-3 pu. An unloaded conductor that only capacitance
couples to the others is not compared, nor is the voltage to ground that all nodes of an ungrounded section share.

- **The star point** of an ungrounded capacitor under a `CapControl` is omitted, unless anything but another such bank on the same phases connects to it.
- **An ungrounded wye capacitor** whose `states` are all 0 makes the engine's matrix singular if nothing else connects to its star point,
  so the import and the export open its terminal. A model that runs `Solve` in that state and then disables a control is refused, because the
  engine leaves that control's device at an arbitrary setting.

| In a model | Result |
|---|---|
| `Open` or `Close` without a terminal | Switches the engine's active terminal: at first 1, and the last one after a solution. Refused where a report such as `Export Powers`, a time series or `Set Terminal` can have changed that, unless both ends of a switch give the same network, and where a switching device has opened another terminal |
| `~`, `More` | Edit the engine's active element, which `Enable`, `Disable`, `Open`, `Close`, `?` and `BatchEdit` also change. After `like=X` that is `X`, not the copy. Refused after `Remove`, `Reconductor` and `Save` |

- **Validity.** Every run reads and screens all of the model's files. The key is a digest of the resulting commands and data
  files, the feeder's table rows, the grid's settings, the engine's version and the importer's source code. File times play no part.
- **Damage.** An entry whose checksum fails is imported again, so concurrent and interrupted commands are safe.
- **Size.** The least recently used entries beyond 2 GiB are deleted after every 1,000 feeders and at the end of an import.
- **Privacy.** The directory must belong to the user and have mode 700. Otherwise the command warns and runs without it.
