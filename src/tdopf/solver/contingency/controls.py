"""The reactive limits of the lanes, and their convergence test.

Every controlled site holds a voltage in the Jacobian. One at a reactive limit gets the change of that voltage at which
its predicted Q meets the limit, from a dense complementarity problem in dQ/dV.
"""

from typing import Any, NamedTuple

import numpy as np

from tdopf.solver.contingency.island import IslandNetwork, IslandSources
from tdopf.solver.contingency.lane_state import (
    CONVERGED,
    FAILED,
    IDLE,
    RUNNING,
    STARTING,
    LaneCases,
    LaneControls,
    LaneVectors,
    SingleArray,
)
from tdopf.solver.contingency.lanes import LANE_COUNT
from tdopf.solver.contingency.sweep import get_lane_voltage
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_kernel, compile_subroutine

_STEP_LIMIT = 40
_SWITCHING_ROUND_LIMIT = 3  # Per step.
_RELEASED = 2  # A temporary value of ``side``.
_RETURN_COUNT_MAX = 100  # Within int8.


class LaneSettings(NamedTuple):
    """See ``ContingencyOptions``."""

    mismatch_tolerance_pu: float
    divergence_mismatch_pu: float
    switching_mismatch_pu: float
    reactive_tolerance_pu: float
    setpoint_tolerance_pu: float
    max_return_count: int


def _compute_dot_product(left: SingleArray, right: SingleArray, count: int) -> Any:
    total = np.float32(0)
    for index in range(np.uint64(count)):
        total += left[index] * right[index]
    return total


_sum_products = compile_kernel(_compute_dot_product, _nrt=False, fastmath={"contract", "reassoc"})


@compile_subroutine
def add_scaled(target: SingleArray, factor: Any, source: SingleArray) -> None:
    for index in range(len(target)):
        target[index] += factor * source[index]


@compile_subroutine
def update_lane_limits(
    network: IslandNetwork,
    sources: IslandSources,
    vectors: LaneVectors,
    cases: LaneCases,
    limits: Any,
    lane: int,
    is_initial: bool,
) -> None:
    """Evaluate the limits that depend on the voltage, at the operating point if ``is_initial``."""
    for source in sources.curve_source:
        for side in range(2):
            limits[lane, side, sources.site[source]] = cases.constant_limits[lane, side, sources.site[source]]
    for curve, source in enumerate(sources.curve_source):
        site, side, values = sources.site[source], sources.curve_side[curve], sources.curve_values[curve]
        row = sources.site_row[site]
        magnitude = abs(network.base_voltage[row] if is_initial else get_lane_voltage(vectors.voltage, row, lane))
        limit = values[0] + magnitude * (values[1] + magnitude * values[2])
        if sources.curve_is_root[curve]:
            limit = (2 * side - 1) * np.sqrt(max(limit, 0.0))
        if cases.is_running[lane, source]:
            limits[lane, side, site] += min(max(limit, values[3]), values[4])
        vectors.injection[site, 2, lane] = (limits[lane, 0, site] + limits[lane, 1, site]) / 2


@compile_in_place
def update_limits(
    network: IslandNetwork, sources: IslandSources, vectors: LaneVectors, cases: LaneCases, limits: Any
) -> None:
    for lane in range(LANE_COUNT):
        if cases.status[lane] != IDLE:
            update_lane_limits(network, sources, vectors, cases, limits, lane, False)


@compile_inline
def _get_active_limit(controls: LaneControls, lane: int, site: Any) -> float:
    if controls.return_count[lane, site] < 0:
        return (controls.limits[lane, 0, site] + controls.limits[lane, 1, site]) / 2
    return controls.limits[lane, int(controls.side[lane, site] > 0), site]


@compile_inline
def _get_derivative(controls: LaneControls, lane: int, site: Any, moved_site: Any) -> Any:
    value = controls.demand_by_setpoint[moved_site, site]
    for port in range(4):
        value += controls.demand_by_port[lane, port, site] * controls.port_by_setpoint[lane, port, moved_site]
    return value


@compile_subroutine
def _move_setpoints(controls: LaneControls, lane: int, sites: Any) -> None:
    """Add ``limited_step`` to the setpoints of ``sites``, and predict the change of Q."""
    for index, site in enumerate(sites):
        controls.setpoint[site] += controls.limited_step[index]
        add_scaled(controls.demand_change, controls.limited_step[index], controls.demand_by_setpoint[site])
    for port in range(4):
        total = np.float32(0)
        for index, site in enumerate(sites):
            total += controls.port_by_setpoint[lane, port, site] * controls.limited_step[index]
        add_scaled(controls.demand_change, total, controls.demand_by_port[lane, port])


@compile_subroutine
def _switch_modes(controls: LaneControls, settings: LaneSettings, lane: int, is_solved: bool) -> bool:
    """Release each site that has crossed its setpoint, and limit each beyond a limit. Return whether any was."""
    limited, side, return_count = controls.limited[lane], controls.side[lane], controls.return_count[lane]
    count, is_changed = 0, False
    for index in range(controls.limited_count[lane]):
        site = limited[index]
        may_return = return_count[site] >= 0 and (is_solved or return_count[site] < settings.max_return_count)
        if may_return and side[site] * controls.setpoint[site] > settings.setpoint_tolerance_pu:
            side[site], is_changed, controls.limited_step[0] = _RELEASED, True, -controls.setpoint[site]
            return_count[site] = min(return_count[site] + 1, _RETURN_COUNT_MAX)
            controls.factored_count[lane] = min(controls.factored_count[lane], count)
            _move_setpoints(controls, lane, limited[index : index + 1])
            controls.setpoint[site] = 0.0
        else:
            limited[count] = site
            count += 1
    lowest, highest, tolerance = controls.limits[lane, 0], controls.limits[lane, 1], settings.reactive_tolerance_pu
    for site in range(len(side)):
        demand = controls.demand[site] + controls.demand_change[site]
        if side[site] == _RELEASED:
            side[site] = 0
        elif ((demand > highest[site] + tolerance) | (demand < lowest[site] - tolerance)) & (side[site] == 0):
            side[site], limited[count], is_changed = 1 if demand > highest[site] else -1, site, True
            count += 1
    controls.limited_count[lane] = count
    return is_changed


@compile_subroutine
def _move_to_limits(controls: LaneControls, lane: int) -> None:
    """Change the setpoints of the limited sites so that their predicted Q is at the limit."""
    limited, count, step = controls.limited[lane], controls.limited_count[lane], controls.limited_step
    lower, upper = controls.lower_rows[lane], controls.upper_columns[lane]
    for new in range(controls.factored_count[lane], count):
        for old in range(new):
            value = _get_derivative(controls, lane, limited[old], limited[new])
            upper[new, old] = value - _sum_products(lower[old], upper[new], old)
            value = _get_derivative(controls, lane, limited[new], limited[old])
            lower[new, old] = (value - _sum_products(lower[new], upper[old], old)) / upper[old, old]
        value = _get_derivative(controls, lane, limited[new], limited[new])
        upper[new, new] = value - _sum_products(lower[new], upper[new], new)
    controls.factored_count[lane] = count
    for index in range(count):
        site = limited[index]
        error = _get_active_limit(controls, lane, site) - controls.demand[site] - controls.demand_change[site]
        step[index] = error - _sum_products(lower[index], step, index)
    for index in range(count - 1, -1, -1):
        step[index] /= upper[index, index]
        add_scaled(step[:index], -step[index], upper[index])
    _move_setpoints(controls, lane, limited[:count])


@compile_subroutine
def plan_setpoints(controls: LaneControls, settings: LaneSettings, lane: int, may_switch: bool) -> bool:
    """Update ``controls.setpoint``. Return false if the limited sites exceed the capacity."""
    for round_index in range(_SWITCHING_ROUND_LIMIT + 1):
        is_changed = may_switch and _switch_modes(controls, settings, lane, False)
        if controls.limited_count[lane] > len(controls.lower_rows[lane]):
            return False
        if controls.limited_count[lane] == 0 or (round_index > 0 and not is_changed):
            break
        _move_to_limits(controls, lane)
        if round_index == _SWITCHING_ROUND_LIMIT - 1:
            break
    return True


@compile_inline
def _has_free_site(controls: LaneControls, lane: int) -> bool:
    """Return whether an energised site holds its voltage within its limits."""
    for site in range(len(controls.demand)):
        is_holding = controls.side[lane, site] == 0 and controls.return_count[lane, site] >= 0
        if is_holding and controls.limits[lane, 0, site] <= controls.demand[site] <= controls.limits[lane, 1, site]:
            return True
    return False


@compile_in_place
def update_controls(vectors: LaneVectors, cases: LaneCases, controls: LaneControls, settings: LaneSettings) -> None:
    """Set the status of each lane after a step, and the setpoint steps of those that continue."""
    site_state = vectors.site_state
    for lane in range(LANE_COUNT):
        if cases.status[lane] != RUNNING and cases.status[lane] != STARTING:
            continue
        cases.iteration_count[lane] += 1
        mismatch = error = 1.0 * vectors.mismatch[lane]
        for site in range(len(site_state)):
            controls.demand[site], controls.demand_change[site] = site_state[site, 0, lane], 0
            if controls.side[lane, site] == 0:
                controls.setpoint[site], error = 0.0, max(error, abs(site_state[site, 1, lane]))
            else:
                controls.setpoint[site] = site_state[site, 1, lane]
                error = max(error, abs(controls.demand[site] - _get_active_limit(controls, lane, site)))
        status = RUNNING
        if not mismatch < settings.divergence_mismatch_pu:
            status = FAILED
        elif error < settings.mismatch_tolerance_pu and not _switch_modes(controls, settings, lane, True):
            # Without a free site, the tolerances can be all that prevents a collapse. Newton's method decides.
            status = CONVERGED if _has_free_site(controls, lane) else FAILED
        elif cases.iteration_count[lane] >= _STEP_LIMIT or not plan_setpoints(
            controls, settings, lane, mismatch < settings.switching_mismatch_pu
        ):
            status = FAILED
        cases.status[lane] = status
        for site in range(len(site_state) if status == RUNNING else 0):
            vectors.setpoint_step[site, lane] = controls.setpoint[site] - site_state[site, 1, lane]
