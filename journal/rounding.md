# Rounding taps and capacitors

Whole positions must be published within twice the latency of a solve with fixed devices. Branch and bound over thousands
of devices cannot do that, so each feeder rounds its own devices once, at a barrier of 1e-4, one at a time from the source
outward, and the same solve continues. No other rounding rule has been measured.

Rounding at 1e-3, 5e-4 or 2e-4 made three regulators of the test feeder alternate by one position under a constant
forecast (at 1e-3, between costs 3e-5 apart). At 1e-4 they settle. Nothing rules that out in general, because the rounded
point is not compared with the present positions. The figures below were measured at 1e-3.

## Against enumeration

`tests/solver/test_discrete_controls.py` solves every allowed combination. Costs are in $/h above the best, of about 3,100.

| Devices that move | Feasible combinations | Rounded | Median combination | Present positions |
|---|---|---|---|---|
| Substation tap changer, full range | 12 | 0.0000 | 1.26 | 1.41 |
| Three single-phase regulators, 2 moves | 125 | -0.0001 | 0.46 | 0.46 |
| Wye and delta capacitors | 8 | 0.0000 | 0.16 | 0.15 |
| Two taps and two capacitors, 1 move | 54 | 0.0000 | 0.45 | 0.40 |
| Open-delta bank, 4 moves | 81 | 0.0000 | 0.31 | 0.24 |

Rounding is not always optimal. With all six devices of the `regulators` fixture, one move per interval and a constant
load, the positions settle after seven intervals at a saving of 2.93 $/h, but the fifth interval costs 0.14 $/h more than
staying would have. Rounding does not compare its result with the present positions.

## Latency

`python -m benchmarks.discrete`, alternating, with positions carried over, on a shared machine. Every result was verified.

| Grid | Forecasts | Iterations, fixed (p50, max) | Discrete | Latency ratio (p50, max) | Saving (p50) |
|---|---|---|---|---|---|
| 8 feeders | 8 | 9, 13 | 13, 17 | 1.54, 2.46 | 3.1 $/h of 7,600 |
| 200 feeders | 6 | 14, 20 | 17, 25 | 1.74, 2.18 | 251 $/h of 164,000 |
