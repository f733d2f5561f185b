# Units and capability curves became constraints of the solve

**Found by** independent tests of CGMES forecasts, in five bugs with one cause: a [unit below its minimum](unit-below-its-minimum.md), a
[false `infeasible` after a derating or an outage](remaining-machine-keeps-its-share.md), [reserve counted twice](screening-counts-reserve-twice.md),
a [curve that overrode a ramp limit](nonconvex-curve-breaks-ramp.md), and [unused power past a corner](forecast-leaves-capability-curve.md).

**Cause.** The solver knew only a box and two lines per generator. A unit's range was divided among its machines, and lines were fitted to each
curve, before the dispatch was known. Every such choice excludes some feasible dispatch. Three repairs of the choice each caused new bugs.
A sixth was in the order of the steps: minima were moved to other machines before their terminals' limits applied, so a valid forecast was refused.

**Fix.** The division and the fitting are deleted from the solve.

- A unit has two inequalities on its machines' sum. The Newton system eliminates them as transfers between pairs of machines, so the machines
  can be at different buses. A unit whose range needs every machine at a bound is fixed beforehand.
- A curve has an inequality for each edge. Edges that meet at a reflex corner share one, whose line each iterate selects.
- The release check interpolates the curve and adds up the unit. N-1 screening gives a lost machine's output to its unit's reserve.
- Only a MATPOWER export still divides and fits, around the published setpoints.

**Rejected without a trial.** A convex polygon inside a non-convex curve: if a curve has no Q below 5% of its output, every convex part that
contains 0 MW has no Q at all. The Sherman-Morrison formula for a unit: it cancels when the unit's limit binds.

**Failed attempts.** Selecting the edge was not enough: after a change of edge, the row kept a slack of zero, and the next step returned across
the corner. One of 200 random networks took 164 iterations cold and 495 warm. Moving the rows' auxiliary kinks away from the convex corners did not
help (166 and 499). Resetting that slack did: at most 37 and 25 in 300 networks.

Also, one machine's `p_mw` of 150 MW raised a unit of 200 MW to 250 MW. Now only stated powers that add up to more than the unit raise it.

| Check | Result |
|---|---|
| 124 networks without units or polygons, and two forecasts of the full-scale grid | Bit-identical before and after |
| 2,200 random networks with units and convex curves, against Ipopt | 1,773 agree to 1e-6, 414 are solved by neither, 11 are cheaper or solved only here. One is 5e-5 dearer and one is called infeasible by 0.0004 MW; Ipopt's prices are negative in both |
| 600 with jagged curves, against Ipopt on every convex part | 472 agree, 120 are solved by neither, 3 are cheaper, 4 are up to 0.3% dearer, and one is a false `infeasible` |
| 3,192 chained intervals of random CGMES units with ramps, outages and deratings | No violation of a sum, ramp or curve, no wrong reserve or export, and no false verdict |
| Full scale with 1,848 curves and 502 units of neighbouring buses, one run | 21.9 s cold and 6.4 s warm, against 20.4 and 5.4 s without them |

**Cost.** Building the inequalities takes about 0.25 s per 1,000 curves. Hundreds of jagged curves took up to 111 iterations, against 21 to 33 with convex ones.
With 616 units that each join three unrelated buses, fill-in made the full-scale solve take 90 to 116 s on a loaded machine.

The search is local, so a failed case is [solved over the parts of its curves](reflex-corner-false-verdict.md).

**Tests.** `tests/solver/transmission/test_units_and_polygons.py`, the variants with units and polygons in `tests/support/transmission_networks.py`,
and `tests/formats/powsybl/test_cgmes_{unit_minimum,unit_reserve,remaining_machine,curve_fitting}.py`.

## Later leads that needed no change

- A machine's `scale` of 0.2 gives it the same maximum whether or not another machine of its unit has a `p_mw`.
- `ratedS` does not limit Q, which has its own limits in the model. A CGMES converter without a curve or limit has no data that bounds Q, and gets a warning.
- Of 495 results with curves of zero width, every MATPOWER export reads back and contains its setpoints. An unsolved export can be refused, but no command writes one from CGMES.
- By reading: an N-1 island with only an equivalent of fixed P and free Q is screened like one whose generators are at their limits, as a shortage or as `not_converged`.
