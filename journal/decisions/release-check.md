# How the release check measures a feeder's error

## Problem

The check must reject a voltage that is 2e-6 pu wrong at any node, and accept a solver whose voltages are good to 1e-8.
A result has only voltages and setpoints: no branch currents and no load powers. Admittances span 0.05 pu (a service
drop) to 2e8 pu (ckt5), so one error of 2e-6 pu is a mismatch of anything from 1e-7 to 400 MVA.

## Options

| Option | Outcome |
|---|---|
| Power mismatch against 1e-6 x baseMVA | Blind below 50 pu, and rejects 1e-8 pu of noise above 1e4 pu. Kept as a second check, with stiff currents corrected. |
| Mismatch over the node's own admittance | Not built. It finds one wrong node, but not both ends of a switch or a whole secondary shifted together. |
| One Newton step with SciPy's SuperLU | 3.2 ms (best; median 4.3) per 1,740-node feeder for the complex admittance matrix alone, without the loads' non-analytic terms. |
| **One Newton step with our own 2x2-block LU** | 0.96 ms (median 1.46), ordering and analysis included. Chosen. |

Times are for 16 generated feeders on a machine with a load average near 20. Reverse breadth-first order leaves 4,600
off-diagonal entries in L. Workers now keep that analysis per feeder (interval-cost.md). Fused multiply-add and LLVM-level inlining changed nothing measurable.
The whole feeder check takes 2.1 ms (median 2.6) against a goal of 1 ms. The arithmetic needs under 0.1 ms; the rest is
linked lists over 15,000 entries and NumPy call overhead. A bus-block recursion should be faster, but it is the solver's own
method, and a different method is worth more here than 40 ms per worker.

The step `d` is the error, to second order. Currents are `Y v + Y d` and never `Y (v + d)`: the noise that `v` puts through a switch
cancels, because `d` is stored with its own precision.

## Evidence

At the OpenDSS engine's solutions of the eight public and nine fixture feeders, the measured error is 3e-10 to 6e-8 pu
and the draw differs by at most 2e-6 MVA (both ckt5). A planted 2e-6 pu, at up to 300 nodes per feeder, is measured as at
least 1.89e-6. The lowest values are in floating delta buses. There a second right-hand side, machine epsilon times each
transformer's admittance, gives the part of the common mode that is undetermined (about 1e-7), which is subtracted.

## Loads on an edge

Their power is anywhere between two values and is not published. Choosing it to minimize the voltage error was rejected on
paper: near a stiff source, 1e-8 pu of noise would move it across its whole range, and the draw with it. It is fitted to the
local current balance, after merging nodes joined by stiff lines. At a stiff source's own bus nothing determines it, so the
draw becomes a range.

## Mistakes

- The first LU left each pivot in its work row. Every correct solution passed, and planted errors measured as low as
  1e-11. Only the planted-error experiment showed it; the solver is now also tested against a dense one.
- Two tests began to fail at 2.7e-7 pu. The engine confirmed the error (2.5e-7): the Ipopt oracle had a load on its smoothed `vminpu` edge.
  The first guess, `vmaxpu`, was wrong. The test grid now moves that edge, and the assertions are unchanged.

## The checks by name at 12b0ed2e

| `limit` | Requirement | Tolerance |
|---|---|---|
| `power_flow_voltage` | Each feeder voltage equals the exact power flow at the published setpoints, device settings and bus voltage. | 1e-6 pu |
| `load_jump` | Where the power flow is violated, this names a load within 1e-4 pu of a [jump of its model](../../docs/reference/grids.md#exporting-a-result-to-opendss) as the likely cause. | |
| `floating_neutral` | The voltage of each [floating neutral](../../docs/reference/grids.md#opendss-models) is stable. | 1e-3 of its loads' and DERs' admittance |
| `voltage_stability` | No feeder is on the lower branch of its PV curve. There, a pivot of its Jacobian has a negative determinant, and either a load is below 0.85 pu of its rating, or 1% more voltage at the source lowers that of a load or DER or raises it by over 2%. | 1e-3 of the feeder's loads' and DERs' admittance |
| `p_balance`, `q_balance` | Power balances at every transmission bus and feeder node. | 1e-6 × `baseMVA` |
| `boundary_p`, `boundary_q` | The draw of that exact power flow equals the value in `boundaries.parquet`. | 1e-6 × `baseMVA` |
| `boundary_voltage` | The feeder was checked at the published voltage of its bus. | 1e-12 pu |
| voltage, generator, DC line and branch limits | As in the table above. A branch exceeds its rating only at a price, up to its emergency rating, and with a row in `violations.parquet`. | 1e-6 pu or rad |
| `shedding_not_permitted` | Load is shed only under [`[shortage]`](../../docs/reference/shortages.md). The balances and a feeder's power flow have the served load. | exact |
| `shed_p_min`, `shed_p_max`, `shed_fraction` | A shed amount is the stated fraction, from 0 to 1, of its consumers' load. | 1e-6 × `baseMVA` |
| `power_factor`, `losses` | A dispatchable or partly shed load keeps its power factor, and a DC line loses what its model says. | 1e-6 × `baseMVA` |
| `out_of_service` | A feeder that is out of service has no voltage, DER output or device move. | exact |
| `current_max` | Both ends of every line conductor, switches included, and every [rated](../../docs/reference/grids.md#ratings) terminal of a transformer or reactor, and each coil of a delta winding. | 1e-5 relative |
| `p_*`, `q_*`, `apparent_power_max` of a DER | Available power, stored energy, kvar limits and the kVA circle. | 1e-5 of its kVA; for a generator, of its largest limit |
| `move_limit`, `whole_position` | A fixed device has not moved. Any other is on a whole position within its move limit. | 1e-9 |
| `out_of_service`, `reference_angle` | These values are zero. | 1e-6 pu or rad |
| `bus_number`, `bus_voltage` | Generator and boundary rows agree with `buses.parquet`. | exact; 1e-6 pu |
| `operating_point`, and `missing_row` of an outage | With `[security]`, [every selected outage](../../docs/reference/security.md#the-release-check) was screened at the published setpoints. | exact |
| `objective`, `secondary_cost` | Each equals the cost of the published setpoints. | 1e-6 relative |
| `kkt_residual`, `max_kkt_residual` | The solver reports an optimum. | 1e-6, 1e-4 |
| `missing_row`, `unknown_row`, `duplicate_row`, `non_finite_value` | Every element has exactly one row of finite values; only a price may be null. | |

Every load must draw the power that its model gives at its published voltage. In a section
with no path to ground, the part of a voltage to ground that rounding leaves undetermined is not counted as error;
voltages between nodes there have the full tolerance.
