# A feeder's switches and head measurement in a forecast

## Problem

Opening one switch took an edited model, the whole grid directory and the admin token. The import kept only the energised circuit, so it had lost the open ties.

## Where a switched circuit comes from

| Option | Outcome |
|---|---|
| Run the engine again for each state | Not built: 0.4-1.2 s of CPU for a large public feeder, in the gateway and in every worker, and the controls would act again |
| Store a second, closed circuit | Not built: it doubles the model of every feeder with a disabled line, which six of the large public ones have |
| **Store what closing everything adds, and derive each state from arrays** | Chosen. Models grow by 1-5%. Their import takes 18-49% more CPU (M1, IEEE 8500, ckt5); those without an open element are unaffected |

Deriving and compiling a state takes 20-130 ms on the public feeders, and checking its rows 10-20 ms. A worker keeps two states of a feeder, and a gateway the last valid ones.

De-energised loads, DERs and devices are parked at the source with no power. Removing them would have needed index maps in the forecast, the tables, the initial state
and the plan, and a battery would have lost its energy with its row.

A load transfer often keeps every size that a warm start's signature compares, so the signature also has a checksum of the states.

## Checks

Ten random sets of states on each of 14 public feeders: one was refused for a lone phase, and the others were solved and replayed in the engine, within 3e-7 pu. The first export failed on four feeders, with errors
up to 60 pu. A monitor on a disabled element keeps its bus in the engine's matrix, which is then singular, so the export disables the meters too.

`benchmarks.live_state switching` on the generated grid (12,000 buses, 2,400 feeders, seed 6102), three workers on three cores of a busy machine, five forecasts of each kind:

| Forecast | Median | Range | Iterations |
|---|---|---|---|
| Plain | 9.5 s | 8.7-10.6 s | 9-13 |
| One line opened, in another feeder each time | 9.7 s | 8.3-10.6 s | 10-12 |
| Every head power measured | 13.4 s | 11.0-15.7 s | 9-14 |

An earlier run had 8.3 s and 8.8 s for the first two.

## The head measurement

Dividing the measurement by the nominal load ignores losses, DERs and the loads' dependence on the voltage: 30% of the head power is a factor of 0.25 on IEEE 34, and of 0.40 on SMART-DS.
The factor comes from the verifier's Newton step instead, in 4-10 steps and 2-24 ms, so `tdopf verify` and the export reproduce it without the solver. With the devices and the bus voltage held, the
published draw was within 1e-5 of the measurement in 32 of 33 cases on public feeders, and within 1e-3 in the other.

The benchmark first took its measurements from a result three intervals old. PV had tripled since in one feeder, the difference became load, and five feeders were infeasible.
A measurement must be as recent as the last setpoints, or come with the DERs' own.

## One element over a day

`benchmarks.live_state series` on 288 results of 12,000 buses and 2,400 small feeders: 0.8-1.1 s in 15 requests, on the same three cores. It needed no change.
