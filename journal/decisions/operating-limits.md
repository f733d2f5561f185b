# Limits that differ between elements and intervals

**Problem.** One voltage band applied to a whole feeder, and a forecast could neither derate a branch nor take a DER or a
feeder out of service. None of this may cost anything when it is unused.

## Naming a feeder's buses and branches in a forecast

| Option | Verdict |
|---|---|
| Add them to `GridIndex`, like loads | Rejected on paper. A full-scale grid has about five million, three times the present targets. Every value column is dense over the targets, and every gateway, coordinator and parser process holds the index |
| A separate table of their hashes | Rejected on paper: about 40 MB in each of those processes, and models of format version 1 have none |
| **Set such rows apart, and check them against the named feeders' blobs at submission** | Chosen. No index grows, and stored models work unchanged. A forecast that names branches in every feeder makes the gateway read every model |

The aliases of generators and branches follow the same rule: they are listed only after a name has missed the index.

## In the solver

- A derating recompiles that feeder's network, as a held tap does, instead of adding a scale per limit to the kernels.
- The voltage bounds are one column for all ports unless they differ, so the ordinary loop reads no further array.
- A feeder out of service is replaced by a one-node feeder without load or limits, which answers the master's protocol
  like any other. A special reply would have had to follow every change of that protocol; dropping the feeder from the case
  would have changed placement, the result's layout and the master's warm start.

## Precedence of voltage levels

If `feeders.csv` took precedence, a table of levels would have no effect on generated grids, which state a band for every feeder.
If levels could only tighten the band, the 115 kV source could not have a wider one. So a level overrides the band, and
`grid check` says when its proposal must replace a feeder's levels. The margin defaults to 0, because any other value makes some
feasible cases fail.

## Islands without load at 12b0ed2e

| After the outages | Effect |
|---|---|
| An AC island has no load, and none of its generators or DC converters can absorb the others' output | It is idle: its generators are shut down and its DC lines stop, with a warning. Shunt conductance counts as such a consumer from 1 MW, at any voltage within its limits, and so does an export at a boundary point |
| An idle island has such a shunt or an exchange, or its DC lines lead to load | It stays energised if it has a power flow within all its limits, so the converters keep supplying reactive power. If necessary, only its generators that cannot run at 0 MW are shut down |
| An island stays energised although it is idle, or has no load beyond its DC lines either, as with two storage units | If it has no power flow within its ramp limits, its generators may also drop to 0 MW and ramp from there, with a warning |
