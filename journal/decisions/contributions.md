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
