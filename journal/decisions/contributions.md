# Operators' contributions

## The problem

A distribution operator knows its batteries' energy and its switches, but could state them only by replacing the region's forecast. In a trial, one such row was published
as the whole forecast, and the objective fell from 2,083 to 535 $/h.

## Where the rows are merged

| Option | For | Against |
|---|---|---|
| Overlay the parsed forecasts on the leader | No table is rewritten | `verify`, `solve`, replays and exports each need a second file and the rule, and so does every new column |
| Merge the tables on the leader, when the case starts | The latest possible cut-off | The region's table is parsed once to validate it and again merged, and the case's table changes after its acknowledgement |
| **Merge the tables in the gateway, at submission** | The case has one ordinary table, which the leader parses once | Rows that follow the forecast wait for a correction |

Only the last was built. The rule is the one by which an advisory interval inherits rows, and uses the same code. Replacing all of the region's rows for a feeder would have been
cheaper, but one battery's energy would then erase that feeder's load forecast.

An operator cannot trigger a correction, because 2,400 of them would keep superseding the region's case. Nor can it add an advisory interval.

## Validation

Parsing against the whole grid costs in proportion to the grid, and its messages can name other feeders. A contribution is parsed against an index of only the token's feeders
on a one-bus network, which takes 6-7 ms, in parser processes of their own.

## Storage

The rows are blobs: every load and PV system of 2,400 feeders is 19 MB an interval, too much for etcd. One key for each feeder lists at most 12 times. A key for each time would let
one operator fill etcd.

## Rows that parse, but fail the case

Solving again as an automatic correction would get a new deadline, but `submit --wait` would report a failure and `latest` would turn stale. The leader instead gives the pending case
a table without the suspects. Bisection would find any culprit, but takes 12 solves; the feeders in the verdict are tried twice, and then all rows go.

A solve can also fail by taking too long. Giving up at half of the deadline would lose an interval that is merely hard, so that applies only while the previous forecast was fast.

## Measurements

`python -m benchmarks.operators` on the generated full-scale grid, seed 6143, with one 32-core AMD EPYC machine. Each run has four forecasts with contributions and four without,
and 2,400 operators that long-poll throughout. Times are seconds: the median, and the worst in parentheses.

| Rows of each operator | Submission without | With | Publication without | With | Setpoints after the publication | All contributions at once |
|---|---|---|---|---|---|---|
| All, 1.3 million in total | 0.17 (1.39) | 0.77 (1.83) | 2.06 (3.37) | 2.74 (3.77) | 0.76 (1.21) | 13.4 (14.9) |
| The same, again | 0.18 (0.81) | 0.66 (0.78) | 2.22 (2.81) | 2.72 (2.95) | 0.70 (1.11) | 15.2 (16.4) |
| 10 | 0.17 (0.57) | 0.53 (0.58) | 2.19 (2.43) | 2.53 (2.67) | 0.63 (1.04) | 13.1 (14.7) |

Creating the 2,400 tokens took 0.09-0.13 s, and revoking one 1.6 s.

The readers meet their 2 s. The forecast is 0.3-0.7 s slower, or 15-33%, all of it in the submission. Even ten rows each cost 0.36 s, because the region's whole table is decoded,
matched and encoded again; that is the price of the chosen design, and what an overlay on the leader would save. Each gateway follows the contributions and keeps their rows in memory,
so that the submission fetches none. That change's own gain was not measured.

## Device positions that earlier rows have left

Rows state a tap of 1.1 together with a wider voltage limit. The next interval has neither, the tap cannot return within `max_tap_moves`, and so that interval and all later ones are `infeasible`.
Wider limits alone let a tap drift there over several intervals.

| Option | Outcome |
|---|---|
| Refuse a `setting` beside wider limits | Misses the drift |
| Start again from the position before the rows | Misses the drift too, and states a position that the device does not have |
| Keep the wider limits until the tap has returned | Publishes voltages that nobody has permitted for that interval |
| Solve again without the move limits of a failing feeder whose rows the last result merged | Built in bea2f382, and reverted. Operators contribute in every interval, so the limit was never hard: after harmless rows, the region's own table was published with a move of nine steps at `max_tap_moves = 1` |
| The same, only after rows with a `setting`, a `hold` or limits | Not built. An operator that reports its positions would still lose the limit |
| Let contributions only narrow limits | Not built. It prevents the whole kind, but an operator could no longer state a real rating or voltage band |

Once the position is published, every result of the next interval exceeds either the voltage limit or the move limit, and nothing may be exceeded unless the grid permits it.
So such a position must not be published.

| Option | Outcome |
|---|---|
| Check the result, and solve again without the rows | Not built. An operator with wider limits would lose its rows, true outages included, in every other interval, each time for a second solve |
| Hold a device whose position the region's limits do not permit | Not built. It also blocks the move towards them, which the case may need |
| Lower `max_moves` by the distance to a permitted position | Not built, for the same reason |
| **Before the solve, find a permitted position, and bound the device's distance from it** | Built. The wider limits stay usable, and only a stated position that is too far is excluded |

The leader solves the feeder alone under the region's rows, first with its devices held, which ends the check in the usual case. The bus has its last voltage, because the network
may be unable to give it every one within its limits. Those limits apply only if nothing is feasible at that voltage, or if the operator has only stated a position, since the case itself then shows a voltage.
The position is a column of the initial state, so that replays and `tdopf verify` have the same bounds. It is not part of the state that the case's record fixes at its start, so an exclusion drops it.

On two generated grids (seeds 8101 and 8102, six feeders of 1,000-2,500 nodes, all with a band of 0.8-1.2 pu for nine intervals), the check took 0.36-0.68 s on three shared cores, about 80 ms for each feeder.
On the second, a tap followed the wider limits from 1.006 to 0.925 and stopped there, and the next intervals without the rows were published.

**Still open.** Contributed loads and switch states can move a tap as far (`test_contributed_loads_do_not_fail_a_later_interval`). Checking every contributor on the leader would take three minutes at full scale,
so it needs the workers. It would also bound a device by the region's forecast where the operator's is probably the true one. The check also ends after a tenth of the deadline, or about 110 such feeders at 90 s.
Excluding the unchecked ones would drop true ratings in every interval, so the result warns instead. A [bus voltage](../bugs/wider-limit-strands-bus-voltage.md) is not checked either.
[Four further ways](../bugs/return-check-misses-holds-and-emergency-limits.md) to strand a tap are.

## Checks of limit rows

A check of a switch state needs the feeder's circuit and a no-load solution, about 9 ms. Each check now has a key, a digest of all that it depends on besides the feeder. Equal keys in several intervals are
one check, and a contribution's rows carry the keys that they passed. The merged table repeats only checks with new keys, which arise beside the region's rows for the same feeder.
A cache alone would not do: another gateway has validated the contribution, and an operator can send a new state for each of 96 offsets.

A timeout on the whole merge was not built, because a slow storage node would then exclude valid rows. Only the remaining checks have one.

Parsing inherited limit rows took 12-16 µs for each row and interval, and takes 8 µs with a cache of parsed rows (600 feeders, two rows each, 96 offsets). Since that is still linear in the intervals,
their total is bounded at 500,000. Sharing the rows between intervals would remove that limit, but changes the encoding of a forecast.

## One transaction for each table

A commit marker would allow any number of feeders, but every reader, also one of the earlier release, would have to resolve it. One transaction holds 4,000 feeders, and a larger table is refused.
