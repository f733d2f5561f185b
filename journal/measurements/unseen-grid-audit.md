# A grid and a day that were kept out of development

The solver was tuned on the IEEE and EPRI feeders, on four transmission cases and on RTS-GMLC's series. This check used other
public data, and was made from the user documentation, without reading the solver. None of its files is in this repository.

## Data

| Repository and commit | Models | Copies in the main grid |
|---|---|---|
| GRIDAPPSD/Powergrid-Models `eaa0c3d` | IEEE 9500; two variants of IEEE 123 with PV; three of IEEE 13 (CDPSM, assets, OCHRE). [An importer check](independent-model-check.md) had read some of them, with wide limits | 2; 16; 22 |
| GRIDAPPSD/CIMHub `5ba4c63` | SMART-DS p9udt12866, with 928 PV systems; the GMDM test circuit | 2; 3 |
| dpinney/omf `959ccf0` | Iowa 240; NRECA 1824; IEEE neutral-to-earth voltage case (NEV) | 16; 4; 0 |
| NREL/PyDSS `c58d1fb` | Two small circuits with PV | 14 |
| csiro-energy-systems/RepresentativeLVNetworks `b715e88` | 23 Australian low-voltage networks | 23 |
| Team-Nando/Tutorial-DERHostingCapacity-2-TimeSeries_LV `a73bfeb` | An Australian low-voltage circuit; half-hourly PV profiles | 6 |
| PauloRadatz/opendss-python-examples `30c35d2` | An 8-bus circuit | 6 |
| Zecao/ThesisFiles `a3cfd4b` | Feeders of the Brazilian utility Cemig, exported from its GIS; hourly load curves | 6 |

Two edits were needed for the engine itself: a deprecated property name in SMART-DS, and the paths in the Cemig entry files.

| Grid | Transmission | Feeders | Nodes | Limits |
|---|---|---|---:|---|
| Main | PGLib case793_goc | 120 of 43 models on 44 buses, up to 13 on one | 125,831 | As found |
| Strict | The same | 46 of those, whose models can meet their limits | 27,758 | No emergency limits |
| Cemig | The same | 29 Cemig feeders with no added DERs; 27 exceed their emergency limits at the median | 498,512 | As found |
| Edge | PGLib case1803_snem | 121, from another seed, with two of NEV and partly other Cemig feeders | 125,593 | As found |

"As found" is the models' own ratings and 0.95-1.05 pu, with emergency limits of 0.90-1.10 pu and 125%. Taps and capacitors
are optimized. A model without PV gets it at a third of its loads, at most 25, sized at 0.6-2 times the load; one without storage gets
two units. The edge grid's network alone is reported infeasible at 05:00, for a reactive surplus, so its night depends on the feeders.

The transmission load follows the mean of the Cemig curves, from 42% to 97% of the case's. Each feeder has the mean of six random
curves and one random PV day, both with autocorrelated noise. A line of 330-470 MW is out from 10:00 to 14:00, and a generator
of 530-900 MW from 18:30 to 21:30.

## Method

Each forecast went through the Python client to a local cluster of two to six workers, on a machine that other jobs
overloaded, so iterations are the comparable figure. Every feeder of the first result and of one result every two hours was
replayed: a new process compiles the original model in DSS C-API 0.14.5 and runs the exported script. The comparison imports nothing
of `tdopf`. It computes each rating from the engine's properties, and looks for misstated and for unlisted violations. It
does not check the coil currents of delta windings, or look for unlisted violations between two nodes. The transmission balance is recomputed from the case file.

## Results

| Grid | Commit | Published | Warm iterations: p50, p99, maximum | Failed warm starts | Slowest |
|---|---|---|---|---:|---:|
| Main | bbb8819 | 288 of 288 | 23, 62, 80 | 0 | 3.1 s |
| Main | 6dd7fda | 288 of 288 | 19, 49, 64 | 1 | 4.6 s |
| Main | 206ccab | 288 of 288 | 18, 62, 80 | 0 | 2.3 s |
| Strict | 6dd7fda | 288 of 288 | 11, 24, 53 | 0 | 1.2 s |
| Cemig, 16:30-19:30 | 61f5c48 | 36 of 36 | 20, 68, 76 | 0 | 12.7 s |
| Edge | 8e3f4fd | 287 of 288 | 22, 201, 869 | 5 | 18.3 s |
| Edge, 00:00-07:00 | 206ccab | 83 of 84 | 22, 221, 247 | 4 | 9.9 s |

The iteration figures omit the failed warm starts; the one of the main grid took 272 iterations in all. The targets were 25, 60 and 100.
The times omit the unpublished intervals. The solver faults below were known before 206ccab, so its rows are no longer on unseen data.

| Largest difference in 1,560 replays of the main grid, at 6dd7fda | |
|---|---|
| Node voltage, as a phasor | 5.6e-8 pu |
| Draw of a feeder | 0.005 kVA |
| Output of 50,856 DER setpoints, all on the original devices | 1.3e-6 kVA |
| Value of 59,209 listed violations | 3e-7; none was missing |
| Transmission balance | 1.7e-6 MVA |

The other grids agree within 1.1e-7 pu, except for the two nodes of fault 2.

## Importer faults

1. **A wrong number.** A wye load on a back-fed open conductor was listed at 0.533 pu where the engine has 0.462. Its nominal voltage was 0, and
   the nearest permitted value was √3/2. Fixed in a03e6a7.
2. **A wrong refusal.** A three-phase line code on a single-phase span leaves a conductor that only capacitance holds. The import omits the
   stray capacitance of the open switch beside it, which moves that voltage by 8e-4 pu. Since 61f5c48 such a conductor is not compared if it has no
   load, DER or limit; its published voltage keeps that error. Keeping the stray capacitance was tried. It left 2e-6 pu, still above the
   tolerance, and added an element for each open switch.
3. **Six of 54 Cemig feeders were refused** for a few wye loads that list a phase which their service drop lacks. That phase draws
   nothing in the engine. Since 8e3f4fd it has no port, and five of the six import.

Still refused, although the engine solves them:

| Model | Cause |
|---|---|
| Cemig SLN04 | A load behind an unsupplied conductor differs from the engine by 4e-6 pu |
| UAF ACEP; Iowa 240 with microgrids | A DER in wye behind a delta winding, as documented |
| Team-Nando/OE1-Ideal | Three single-phase sources, as documented |

## Solver faults

1. **A cycle** of two iterates at the barrier 4e-7 ended one warm start of the main grid after 225 iterations, at 6dd7fda. It did not recur after f993af3.
2. **A false `infeasible`** lost one interval of the edge grid, whose neighbours published. In the diagnosis, a NEV feeder reached 2.4 pu; it has
   single-phase DERs of up to 4 MVA on a four-wire network. The same forecast converges from other starts. Since 76b5768 a feeder
   with priced limits is never the cause, and that interval publishes.
3. **The edge grid's night is slow.** Cold starts at 02:30 and 03:30 took 1,018 and 833 iterations, and ended with the devices held, at about 25% above the cost of the
   warm-started day. With negative prices, a failed second start repeats the first run: 396 + 77 + 396 iterations.
4. **Open: that night still loses an interval.** At 206ccab, 03:10 ended as `did not converge` after 1,276 iterations and 63 s, although the
   diagnosis found it feasible with fractional taps and its neighbours published.

## A second check, after the solver changed

Two further grids were built by the same method, again without reading the solver. Their networks had been solved before only in the PGLib
benchmarks, without feeders.

| Repository and commit | Models |
|---|---|
| Team-Nando/MV-LV-Networks `8429f8a` | Two urban and two rural Australian feeders with their low-voltage networks, of 22,000-41,000 nodes; half-hourly residential and commercial loads |
| NREL/disco `d95fa67` | SMART-DS p12udt1277, p1rdt12732 and p7udt173 with their PV deployments; p1udt5257 with and without its substation; two variants of a 20 MW district |
| hasalaid/DEROpenDSSTestFeeder `c69a97a` | A variant of IEEE 34 with eight PV plants and a battery |
| pnnl/i2x `4c55387` | A radial feeder with fuses and reclosers |
| tshort/OpenDSS `5005c66`, NREL/ditto `9a5cb71`, PauloRadatz/HostingCapacity_OpenDSS `50f5b40` | Civanlar's system, a variant of IEEE 13 with storage, IEEE 4 and a three-bus circuit |

| Grid | Transmission | Feeders | Nodes | Line and generator out |
|---|---|---|---:|---|
| RTE | PGLib case1951_rte | 90 of 14 models, with the urban ones | 100,340 | About 1,100 MW; 1,380 MW |
| SDET | PGLib case4661_sdet | 110 of 15 models, with the rural ones and i2x | 123,141 | About 800 MW; 1,090 MW |

The Australian models are the commands of their repository's builder, with each load at the day's peak. The rural regulators are fixed at the engine's taps, and
those at 0 are replaced by switches (fault 3). The i2x fuses use `State`, so that the replay's engine survives (fault 2). The load follows a July and a January day
of the Australian curves, scaled to 60-97% for the transmission network. The PV profiles are further draws from the first check's.

| Grid | Commit | Published | Warm iterations: p50, p99, maximum | Failed warm starts | Slowest |
|---|---|---|---|---:|---:|
| RTE | 391d02f | 288 of 288 | 14, 77, 214 | 1 | 21 s |
| RTE | 046f82f | 288 of 288 | 13, 60, 125 | 0 | 12 s |
| RTE | bbc27ac | 288 of 288 | 13, 70, 143 | 0 | 14 s |
| SDET, 00:00-19:10 | a55d747 with the fixes of faults 2 and 3 | 220 of 230 | 14, 52, 66 | 2 | 166 s |
| SDET, 00:00-20:00 | 046f82f | 229 of 240 | 14, 73, 106 | 0 | 8.2 s |
| SDET, 20:00-24:00 | d3556d2 | 31 of 48 | 17, 66, 68 | 0 | 4.7 s |
| Main | cfdee04 | 288 of 288 | 15, 47, 63 | 1, of 442 iterations in all | 10 s |
| Main | ef8c9c2 | 288 of 288 | 12, 29, 74 | 0 | 2.7 s |

Only the first row of each new grid is on unseen data. The clusters had three or four workers, and the deadline was 300 s. The iteration figures also omit an interval whose second start won.

At 046f82f, 2,270 replays agree within 1.6e-6 pu and 0.005 kVA of draw, and their 970,484 listed violations within 4e-6; none was missing. The largest
voltage difference is in the IEEE 34 variant, whose DERs the script replaces by generators because it has an `InvControl`. All other setpoints are on the original devices.

**SDET is infeasible in the evening.** Bus 2402 has three feeders and one line of 62 MVA. The engine solved those feeders at 0.9-1.1 pu, with every DER at its full
active and reactive power at once, capacitors closed and taps lowest. The least flow still exceeds the rating at 18:20-19:05 and 20:40-22:00, which confirms those 27 verdicts.
A verdict took 10-55 s.

### Faults

1. **Switched capacitors above about 15 kV were never optimized**, only reported as held. The engine's 1e-12 S of an open conductor exceeded
   an absolute per-unit tolerance. Fixed in ef8c9c2.
2. **A fuse with `Action` crashed the import**, because the engine writes six states into an array of three. Since cef0a01 it gets `State` instead.
3. **A series winding at `Tap=0` was imported, and then did not converge.** The engine substitutes 1e-4, which gives about 2e9 pu within one bus. At
   a tap of -0.125 both rural feeders take 12 iterations, and an ordinary regulator converges at `XHL=1e-9`. Since 984764b the import refuses it by name. **Open:** such
   regulators are not modelled, so both rural feeders are refused as found.
4. **A false `infeasible`** lost SDET's 19:10, and other reasons named a healthy branch, 315 degrees beyond its angle limit. The diagnosis had rotated the angle of a 294 MW generator behind a 10 MVA
   line by a whole turn. Since d3556d2 it searches again from that point's dispatch.
5. **Open: a feasible interval within about 1% of that line's rating is slow.** SDET's 18:15 took 1,417 iterations at a55d747 and 106 at 046f82f. A cold start
   of 19:10 took 1,139 at d3556d2 and 309 at bbc27ac.
6. **RTE's first cold start took 709 iterations** at 3da7b18, which lacked step rejection and the voltage radii, and 138 at 046f82f, which restored them.
