# Generating grids that are feasible and still hard

## Problem

A benchmark of 300 forecasts means nothing if a failure could be the instance's fault. Limits are static, load runs from 0.6 to 1.15,
taps do not move, and up to 45 feeders share one bus voltage. Limits wide enough for all of that by guesswork would never bind.

## Options

| option | outcome |
|---|---|
| Draw instances and keep those that our solver solves | Not built: it filters out exactly the cases that the benchmark should find |
| Size limits from a linearized feeder model | Used only to scale line lengths; it misses load edges, loops and transformer connections |
| **Size limits from exact power flows of a witness dispatch** | Chosen. 22 engine solves per feeder; no optimizer takes part, so the instances are not shaped by ours |

The argument is in `docs/generator.md`.

## Measurements

All on a shared 32-core machine. Full scale, seed 1, 12 forecasts: 42 s with 20 processes; 4,208,368 nodes, 1,369,898 loads, 183,304 DERs.
Feeders take 592 core-seconds; the transmission network and 12 forecasts take 18, serially. One forecast of 1,521,420 rows takes 0.26-0.33
core-seconds and 4.0 MB as Parquet, 0.46 and 40 MB as CSV. Element names repeat between feeders and scales have four decimals, so a
utility's file with unique names and absolute values would be larger.

Smallest slack of the witness, recomputed from the files with the importer and the verifier's power flow, over forecasts that include both events:

| grids | forecasts each | feeder voltage, pu | feeder current | bus voltage, pu | branch flow |
|---|---|---|---|---|---|
| 20 of 12 buses, 6 feeders | 12 | 0.007 | 8.9% | 0.020 | 8.2% |
| 3 of 3,000 buses, 6 feeders | 24 | 0.013 | 13.8% | 0.0075 | 5.0% |
| 1 of 1,000 buses, 200 feeders | 12 | 0.0105 | 6.9% | 0.015 | 5.7% |

This was not repeated at full scale.

Off-diagonal factor entries per bus under a minimum-degree ordering:

| generated, 12,000 | 13659_pegase | 9241_pegase | 10000_goc | 10192_epigrids | 9591_goc | 10480_goc |
|---|---|---|---|---|---|---|
| 4.6 | 2.4 | 3.1 | 3.5 | 6.2 | 6.8 | 7.5 |

Given cases with 2,400 feeders:

| | 9241_pegase | 9591_goc | 10000_goc | 10192_epigrids | 10480_goc | 13659_pegase |
|---|---|---|---|---|---|---|
| range of total load | 8% | 8% | 15% | 30% | 8% | 8% |
| solved without the largest generator | yes | no | yes | yes | yes | yes |

These depend on our transmission solver: a range that it fails to solve is dropped, feasible or not. That once eased the
workload unnoticed. The objective of case13659_pegase (seed 301) moved by 3% between commits, although repeated runs of one
commit are identical to the bit. From `381a4ca`, the solve at 85% load no longer converged, cold or warm from the full load
(444 iterations), so the range fell from 15% to 8%. That load is feasible: the earlier loop solved it, and the present one does
in 20-31 iterations a step when the load falls by 1-2% at a time. The generator now takes such steps. At seed 301 all six
ranges again equal those of the baseline commit (8, 8, 15, 30, 8 and 15%), and the search takes 7-34 core-seconds instead of 1-32.

The optimum's voltages also differ between those commits, by up to 0.029 pu, and `source_ratio` follows them. That remains.

## What failed

- The first full-scale witness power flow diverged: nine buses collapsed before any compensator was placed. Damping Newton's step did not
  help. A voltage below 0.8 pu now ends the power flow and places compensators at the local minima.
- With one branch in five rated at the witness's flow, 215 of 17,114 branches bound at load level 0.9. That was judged more than a real
  network has, and the share was halved before any combined solve had been run.
- On given cases, a flat start did not converge in 200 iterations once the feeders' buses were narrowed to ±0.9% (three cases, at a load known
  to be feasible), nor with softened limits (four cases). From the case's optimum with recentred slacks it took 39-59.
- 0.95-1.05 pu cannot hold on every feeder with fixed taps over this load range. The median lower limit is 0.949 pu, the first
  percentile 0.896, the least 0.858; the ten lowest all have a line regulator and service transformers. Shorter feeders would meet the band but make the problem easier.
- Faster witness power flows, for the 5.9 s that sizing 12,000 buses takes. SuperLU's symmetric mode without supernodes gained
  nothing. Threads gave 3.9 s, but keeping each seed's grid meant rewinding the random generator after a collapse; not kept.

## The construction at 12b0ed2e

Limits are sized from a *witness*: a dispatch rule that every forecast allows. All transmission generators deliver the same fraction of
their capacity and hold 1.02 pu. A support generator follows its feeder's load. Every other DER delivers nothing, so sunlight does not matter.

1. **Devices.** The OpenDSS engine settles each feeder's taps and capacitors at mid load. The script states those settings, and centres each
   control's dead band on the voltage of the model as written, so an import leaves them there.
2. **Feeders.** The engine solves 16 corners: the lowest load at a source voltage 1% high, the highest load (step included) at one 1% low, and
   each phase's loads at either end of their noise. To first order, every voltage and current has its extremes there. Voltage limits widen from
   0.95-1.05 pu where these need it, and `normamps` and `NormHkVA` are at least 5% above them. Because taps do not move, half the feeders have a
   minimum below 0.95 pu, and 1% below 0.90.
3. **Transmission.** Power flows at three load levels, with and without the largest generator, give a range for each voltage, flow and reactive
   output. The range is widened by three times the RMS effect of six noise samples drawn at the bounds. Compensators are added until every feeder's
   bus stays within ±0.9%. Ratings and generator limits then cover the ranges.
4. **Coupling.** Each feeder's `source_ratio` maps the centre of its bus's range to the centre of its own ±1% window, so all feeders of a bus accept the same voltages.

This is a construction with margins, not a proof: step 2 is first-order and step 3's noise margin is statistical. The tests recompute the witness from the written files.

Limits still bind, because the optimum is far from the witness. One branch in ten is rated for little more than the witness's flow, as is the line
above a support generator, and three PV plants in ten sit behind a line rated below their output.

Feeders follow the whole day, but such a case may be feasible only near its own load. Forecasts therefore set each bus's own load so that its total is the case's
load times one factor. The factor is 1 at the highest level and falls by at most 30%: the widest of 2, 4, 8, 15 and 30% over which warm-started solves, in steps
of 1%, find a point inside the feeders' windows. Per-load noise, a few kW per feeder, is left to the case's own slack. `--generator-loss-at` is refused if no such point is found without that generator.
