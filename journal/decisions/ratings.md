# Ratings of transformers, regulators and reactors

**Problem.** Only lines had current limits. A 500 kVA transformer with a battery and PV behind it was verified and
published at 1,450 kVA. Fixed in 1200039; the model format that carries the ratings is e5669d3.

## What is limited

| Option | Verdict |
|---|---|
| Apparent power per transformer | Not built. It hides one overloaded phase, is quartic in the voltages, and disagrees with the engine's overload report |
| The current into each node of the element, as for lines among the admittance elements | Wrong. The second half of a centre tap has its phase conductor at ground, and an `AutoTrans` has two conductors on one node |
| **One row of the engine's primitive matrix per rated conductor** | Chosen. Winding 1's loading equals the engine's `pctNorm` within 1e-5 on all eight public feeders |
| The coil currents of delta windings too | At first not built, which was wrong: see [delta coils](#delta-coils) |

A reactor that is given in ohms has a default rating of 4.6 A, from the default `kvar` and `kV`. Honouring it would make
every such feeder infeasible, so a reactor is limited only if the model states `normamps` or `kvar`. Whether a value was
stated comes from the engine's record of each object's edits.

At their own loads, four public feeders overload a transformer: IEEE 13 (107%), IEEE 37 (123%), ckt5 (10 transformers, up
to 145%) and SMART-DS (2, up to 105%). The testbed's `ampacity_scale` rose for IEEE 37 and ckt5.

## A regulated winding

The solver represents an optimized regulator as a fixed transformer behind an ideal ratio, so winding 2's current is the
transformer's divided by a variable. Bounding the ratio by its range would cost up to 2.5% of the rating at four tap moves. A
limit that depends on the ratio would need new kernel terms. Instead one branch of zero impedance (`Meter`) sits between
the bus and the stages. Its current is the real one, in either direction of feeding, and the stage's projector separates
the windings of an open-delta bank. The kernels did not change.

## Delta coils

A tertiary rated for 229 A was published with 768 A circulating in it. The guess had been that the primitive matrix does not
hold that current. It does: the matrix has one unknown per pair of windings, which its off-diagonal entries determine
(e0d5955). The engine's `WdgCurrents` was no alternative: it has seven digits, and gave 195,068 A at an open terminal.

A regulated delta's circulating current bypasses the meter. Omitting it gave 230.7 A against 229.2 A, which the release
check refused. Holding such a tap, or bounding its ratio, would cost optimality. One extra conductor now takes that current
through the stage (`DeltaLoop`), again without a kernel change.

## Cost

A primary current has a term in the parent bus's voltage, which would make each service transformer's cluster carry that
bus. Least squares rewrites the term in the cluster's own voltages and currents; only a grounded wye opposite a delta
remains. The bound that decides on monitoring is loose for unbalanced transformers, so it is now followed by the exact
current.

CPU time on a shared machine, three alternating runs, the same grid with and without the new ratings, 40 feeders:

| Grid | Rated currents | Monitored clusters | One linearization, µs | Building a feeder, ms | Exchanges of a cold solve |
|---|---|---|---|---|---|
| Generated, seed 911 | 4,281 | 422 of 38,608 | 182-206 | 14.3-15.5 | 41 |
| without | 0 | 368 | 198-205 | 11.8-13.1 | 31 |
| Real day | 10,737 | 59 of 28,681 | 143-209 | 16.6-20.7 | 74 |
| without | 0 | 50 | 142-192 | 15.2-20.5 | 56 |

The time of a linearization is within the noise. The solves differ because some of the new limits are near their bounds.

Over 12 consecutive forecasts of four further generated grids (seeds 7311 to 7314, 40 feeders, secondary costs on), the cold
solves took 15 to 20 iterations with the ratings and 16 to 20 without; the warm medians were 9 to 10 and 9.
