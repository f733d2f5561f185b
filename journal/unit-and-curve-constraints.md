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

**Tests.** `tests/solver/transmission/test_units_and_polygons.py`, the variants with units and polygons in `tests/support/transmission_networks.py`,
and `tests/formats/powsybl/test_cgmes_{unit_minimum,unit_reserve,remaining_machine,curve_fitting}.py`.
