# Switching by a forecast equals importing the model in that state

## Problem

A [switched circuit](live-feeder-state.md) took its voltage bases, limits and floating neutrals from two readings: the model's own circuit, and the one with every open line closed.
But they depend on the state. The all-closed circuit can be shorted, or grounded where no real state is. Solver, release check and export shared each mistake, so all of them agreed.

## Options

| Option | Outcome |
|---|---|
| Run the engine for each state | Not built: 0.1-0.8 s for a large feeder, and workers have no bundles |
| Store the limits of each open line's closure | Not built: opening a line changes the grounding too, and combinations remain |
| Find the floating modes from the stored admittances | Not built: a threshold cannot tell a magnetizing branch from `Rneut` |
| **Store the conductors and coils, and apply the import's rules to each state** | Chosen. `PhaseGeometry` and the floating modes moved to `model/`, where both use them |

A state's no-load voltages come from one sparse solve, with capacitances as conductances, so that ferroresonance cannot make an open phase look supplied.
Applied to the model's own state, these rules gave the import's limits in 741 of the 755 imports of the importer's tests. In the other 14, a load was behind an open conductor, and only
the loaded power flow shows whether it is back-fed. Such a load therefore keeps the import's verdict, and a row that would energise one is refused.

Voltage bases and the roles of dormant nodes need one sound circuit. The import closes only the lines that give each load, DER and transformer one path, prefers those with
more conductors, and opens the earthing switches behind them. The all-closed circuit now supplies only admittances.

A model before version 6 lacks the coils. It keeps the earlier rules, so that its cases replay, until the cluster has imported it again.

## Checks

The references are an import of the edited model, and the engine on that model's own file.

| Sweep | States | Refused, with an open phase or a short circuit in the engine | Largest difference from the import; the engine; in the export |
|---|---|---|---|
| `benchmarks.switch_states --first-seed 101 --seeds 8`, on 14 public feeders | 112 | 1 | 1e-10; 3e-7; 3e-7 pu |
| The test's random feeders, seeds 1000-1299 | 300 | 22 | Each below 1e-6 pu |

Limits, bases and floating neutrals were equal in all. The first sweep found one false refusal in this work: IEEE 34 has loads that are rated line to line, but end at ground. Its eight states were repeated after that fix.

## Cost

On the 14 public feeders, the model's own nodes, branches, loads, limits and settings are the same bytes as in b9ffad89.

| | b9ffad89 | Now |
|---|---|---|
| Stored model | | 0-7% larger |
| Deriving a state, without compiling it | 1-8 ms | 3-28 ms |
| Checking its rows | Up to 5 ms | 3-31 ms, and 54 ms for one row of J1 |
| Import, with nothing behind an open line | 0.03-0.79 s | 0.02-0.68 s |
