"""The reactive limits of the lanes, and their convergence test.

Every controlled site holds a voltage in the Jacobian. One at a reactive limit gets the change of that voltage at which
its predicted Q meets the limit, from a dense complementarity problem in dQ/dV.
"""

from typing import Any, NamedTuple

import numpy as np

from tdopf.lanes import LANE_COUNT, compare_greater, load_lanes, store_lanes
from tdopf.solver.contingency.dense_lu import append_border, solve_dense_system
from tdopf.solver.contingency.lane_state import (
    CONVERGED,
    FAILED,
    RUNNING,
    STARTING,
    IntactSensitivities,
    LaneCases,
    LaneControls,
    LaneState,
    LaneVectors,
    get_limit_lane,
    get_limits,
)
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled

_STEP_LIMIT = 40
_SWITCHING_ROUND_LIMIT = 3  # Per step.
_RETURN_COUNT_MAX = 100  # Within int8.
_SIGNIFICANT_DERIVATIVE = 1e-4  # Relative to a site's own dQ/dV. Smaller ones do not predict which sites reach a limit.
NEVER_RETURNS = -1  # The ``return_count`` of a site that is lost or has no range.


class LaneSettings(NamedTuple):
    """See ``ContingencyOptions``."""

    mismatch_tolerance_pu: float
    coarse_mismatch_tolerance_pu: float
    coarse_step_limit: int
    divergence_mismatch_pu: float
    switching_mismatch_pu: float
    reactive_tolerance_pu: float
    setpoint_tolerance_pu: float
    max_return_count: int


@compile_inline
def limit_site(state: LaneState, lane: int, site: Any, side: Any) -> None:
    controls = state.controls
    controls.side[lane, site], controls.limited[lane, controls.limited_count[lane]] = side, site
    controls.limited_count[lane] += 1
    state.vectors.limited_bits[site] |= 1 << lane
    state.vectors.setpoint[site, lane] = 0.0


@compile_inline
def _get_active_limit(cases: LaneCases, controls: LaneControls, lane: int, site: Any) -> float:
    lowest, highest = get_limits(cases, lane, site)
    if controls.return_count[lane, site] == NEVER_RETURNS:
        return (lowest + highest) / 2
    return highest if controls.side[lane, site] > 0 else lowest


@compile_inline
def _get_derivative(controls: LaneControls, lane: int, site: Any, moved_site: Any) -> Any:
    value = controls.intact.demand_by_setpoint[moved_site, site]
    for port in range(4):
        value += controls.demand_by_port[lane, port, site] * controls.port_by_setpoint[lane, port, moved_site]
    return value


@compile_inline
def _count_significant_panels(intact: IntactSensitivities, site: Any) -> Any:
    if intact.significant_count[site] < 0:
        matrix, panel_count, count = intact.demand_by_setpoint, intact.significant_panels.shape[1], 0
        threshold = _SIGNIFICANT_DERIVATIVE * abs(matrix[site, site])
        for panel in range(panel_count):
            derivatives, intact.significant_panels[site, count] = load_lanes(matrix, site * panel_count + panel), panel
            count += (compare_greater(derivatives, threshold) | compare_greater(-threshold, derivatives)) != 0
        intact.significant_count[site] = count
    return intact.significant_count[site]


@compile_subroutine
def _move_setpoints(controls: LaneControls, vectors: LaneVectors, lane: int, sites: Any) -> None:
    """Add ``limited_step`` to the setpoints of ``sites``, and predict the change of Q."""
    intact, change, panel_count = controls.intact, controls.demand_change, len(controls.demand_change) // LANE_COUNT
    first = second = third = fourth = np.float32(0)
    for index, site in enumerate(sites):
        step, by_setpoint = controls.limited_step[index], controls.port_by_setpoint
        vectors.setpoint_step[site, lane] += step
        vectors.is_moved[site] = True
        first, second = first + by_setpoint[lane, 0, site] * step, second + by_setpoint[lane, 1, site] * step
        third, fourth = third + by_setpoint[lane, 2, site] * step, fourth + by_setpoint[lane, 3, site] * step
        for entry in range(_count_significant_panels(intact, site)):
            keep_loop_rolled()
            panel = intact.significant_panels[site, entry]
            derivatives = load_lanes(intact.demand_by_setpoint, site * panel_count + panel)
            store_lanes(change, panel, load_lanes(change, panel) + step * derivatives)
    for panel in range(panel_count):
        total, index = load_lanes(change, panel), 4 * lane * panel_count + panel
        for port, port_step in enumerate((first, second, third, fourth)):
            total = total + port_step * load_lanes(controls.demand_by_port, index + port * panel_count)
        store_lanes(change, panel, total)


@compile_subroutine
def _switch_modes(state: LaneState, settings: LaneSettings, lane: int, is_solved: bool) -> bool:
    """Release each site that has crossed its setpoint, and limit each beyond a limit. Return whether any was."""
    vectors, cases, controls = state
    kept_count = released_count = 0
    for index in range(controls.limited_count[lane]):
        site = controls.limited[lane, index]
        setpoint, return_count = (
            vectors.setpoint[site, lane] + vectors.setpoint_step[site, lane],
            controls.return_count[lane, site],
        )
        may_return = return_count != NEVER_RETURNS and (is_solved or return_count < settings.max_return_count)
        if may_return and controls.side[lane, site] * setpoint > settings.setpoint_tolerance_pu:
            controls.released[released_count], controls.limited_step[released_count] = site, -setpoint
            controls.return_count[lane, site] = min(return_count + 1, _RETURN_COUNT_MAX)
            controls.factored_count[lane] = min(controls.factored_count[lane], kept_count)
            released_count += 1
        else:
            controls.limited[lane, kept_count] = site
            kept_count += 1
    controls.limited_count[lane] = kept_count
    if released_count:
        _move_setpoints(controls, vectors, lane, controls.released[:released_count])
    panel_count, tolerance = len(controls.demand) // LANE_COUNT, settings.reactive_tolerance_pu
    for panel in range(panel_count):
        demand = load_lanes(controls.demand, panel) + load_lanes(controls.demand_change, panel)
        lowest = 2 * get_limit_lane(cases, lane, panel) * panel_count + panel
        below = compare_greater(load_lanes(cases.limits, lowest), demand + tolerance)
        above = compare_greater(demand - tolerance, load_lanes(cases.limits, lowest + panel_count))
        for offset in range(LANE_COUNT if below | above else 0):
            keep_loop_rolled()
            if ((below | above) >> offset) & 1 and controls.side[lane, panel * LANE_COUNT + offset] == 0:
                limit_site(state, lane, panel * LANE_COUNT + offset, 2 * ((above >> offset) & 1) - 1)
    for site in controls.released[:released_count]:
        controls.side[lane, site] = 0
        vectors.limited_bits[site] &= ~(1 << lane)
    return released_count > 0 or controls.limited_count[lane] > kept_count


@compile_inline
def _move_to_limits(state: LaneState, lane: int) -> None:
    """Change the setpoints of the limited sites so that their predicted Q is at the limit."""
    vectors, cases, controls = state
    limited, factors = controls.limited[lane, : controls.limited_count[lane]], controls.factors
    for new in range(controls.factored_count[lane], len(limited)):
        for old in range(new):
            keep_loop_rolled()
            factors.column[old] = _get_derivative(controls, lane, limited[old], limited[new])
            factors.row[old] = _get_derivative(controls, lane, limited[new], limited[old])
        append_border(factors, lane, new, _get_derivative(controls, lane, limited[new], limited[new]))
    controls.factored_count[lane] = len(limited)
    for index, site in enumerate(limited):
        error = _get_active_limit(cases, controls, lane, site) - controls.demand[site]
        controls.limited_step[index] = error - controls.demand_change[site]
    solve_dense_system(factors, lane, len(limited), controls.limited_step)
    _move_setpoints(controls, vectors, lane, limited)
    for site in limited:  # The prediction omits small derivatives, but the solution does not.
        controls.demand_change[site] = _get_active_limit(cases, controls, lane, site) - controls.demand[site]


@compile_in_place
def plan_setpoints(state: LaneState, settings: LaneSettings, lane: int, may_switch: bool) -> bool:
    """Update the lane's ``setpoint_step``. Return false if its limited sites exceed the capacity."""
    controls = state.controls
    for round_index in range(_SWITCHING_ROUND_LIMIT):
        is_changed = may_switch and _switch_modes(state, settings, lane, False)
        if controls.limited_count[lane] > controls.factors.inverse_pivots.shape[1]:
            return False
        if controls.limited_count[lane] == 0 or (round_index > 0 and not is_changed):
            break
        _move_to_limits(state, lane)
    return True


@compile_inline
def _is_stable(cases: LaneCases, controls: LaneControls, lane: int) -> bool:
    """Return whether dQ/dV of the limited sites has positive pivots, and an energised site holds its voltage.

    After a negative pivot there is usually another solution. Without a site within its limits, the tolerances can be
    all that prevents a collapse.
    """
    for index in range(controls.limited_count[lane]):
        if not controls.factors.inverse_pivots[lane, index] > 0:
            return False
    for site in range(controls.side.shape[1]):
        is_holding = controls.side[lane, site] == 0 and controls.return_count[lane, site] != NEVER_RETURNS
        lowest, highest = get_limits(cases, lane, site)
        if is_holding and lowest <= controls.demand[site] <= highest:
            return True
    return False


@compile_in_place
def update_controls(state: LaneState, settings: LaneSettings) -> None:
    """Set the status of each lane after a step, and the setpoint steps of those that continue."""
    vectors, cases, controls = state
    for lane in range(LANE_COUNT):
        if cases.status[lane] != RUNNING and cases.status[lane] != STARTING:
            continue
        cases.iteration_count[lane] += 1
        for site in range(len(vectors.demand)):
            controls.demand[site] = vectors.demand[site, lane]
        for panel in range(len(controls.demand) // LANE_COUNT):
            store_lanes(controls.demand_change, panel, 0.0)
        mismatch = error = 1.0 * vectors.mismatch[lane]
        for site in controls.limited[lane, : controls.limited_count[lane]]:
            error = max(error, abs(controls.demand[site] - _get_active_limit(cases, controls, lane, site)))
        is_coarse = cases.is_coarse[lane] and cases.iteration_count[lane] <= settings.coarse_step_limit
        tolerance_pu = settings.coarse_mismatch_tolerance_pu if is_coarse else settings.mismatch_tolerance_pu
        if not mismatch < settings.divergence_mismatch_pu:
            cases.status[lane] = FAILED
        elif error < tolerance_pu and not _switch_modes(state, settings, lane, True):
            cases.status[lane] = CONVERGED if _is_stable(cases, controls, lane) else FAILED
        elif cases.iteration_count[lane] >= _STEP_LIMIT:
            cases.status[lane] = FAILED
        else:
            is_planned = plan_setpoints(state, settings, lane, mismatch < settings.switching_mismatch_pu)
            cases.status[lane] = RUNNING if is_planned else FAILED
