"""The computation and application of a Newton step."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.context import (
    get_marginal,
    get_scalars,
)
from tdopf.solver.feeder.kernels.inequalities import (
    combine_control_changes,
    combine_limit_changes,
    evaluate_inequalities,
    recover_inequalities,
)
from tdopf.solver.feeder.kernels.layout import (
    CURRENT,
    DUAL_STEP,
    INEQUALITIES_PER_CONTROL,
    MULTIPLIER,
    SLACK_STEP,
    VOLTAGE,
    Record,
    RecordArray,
    compute_dot,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.loads import PRESENT, PREVIOUS, SIDE_STEP
from tdopf.solver.feeder.kernels.offer_kinks import center_kinks, compute_side_steps
from tdopf.solver.feeder.kernels.soft_pairs import center_soft_pairs, step_crossing_pairs
from tdopf.solver.feeder.kernels.steps import (
    Weights,
    add_scaled,
    combine_columns,
    set_boundary,
    write_combination,
)
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline
from tdopf.solver.linalg.complementarity import center_pairs, step_pairs
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import copy_bytes, get_complex, select_larger


@compile_in_place
def evaluate_limits(arrays: PackedArrays) -> int:
    """Write ``Linearization.values``, and return their count."""
    evaluate_inequalities(arrays)
    return len(unpack_arrays(arrays)[3].values)


@compile_in_place
def set_voltage(arrays: PackedArrays, voltage: float) -> None:
    """Also make the iterate satisfy the branch equations, which the KKT system eliminates."""
    get_scalars(arrays).voltage = voltage
    set_boundary(arrays, voltage, get_marginal(get_scalars(arrays)))


@compile_inline
def _get_weights(scalars: Record) -> Weights:
    return 1.0, scalars.barrier_step, scalars.voltage_step, scalars.marginal_p_step, scalars.marginal_q_step


@compile_inline
def predict_response(row: FloatArray, barrier: float, voltage: float, marginal: complex) -> float:
    """Return a row of ``get_response`` after the Newton step with these changes of its parameters."""
    return row[-1] + combine_columns(row, 0, (1.0, barrier, voltage, marginal.real, marginal.imag))


@compile_inline
def predict_step_response(row: FloatArray, scalars: Record) -> float:
    """Return a row of ``get_response`` after the step just computed."""
    return row[-1] + combine_columns(row, 0, _get_weights(scalars))


@compile_in_place
def compute_step(
    arrays: PackedArrays, barrier: float, voltage: float, marginal_step: complex, overshoot: float
) -> tuple[float, float]:
    """Compute the Newton step to a new barrier and boundary; return what ``recover_inequalities`` does."""
    scalars = get_scalars(arrays)
    scalars.barrier_step, scalars.voltage_step = barrier - scalars.barrier, voltage - scalars.voltage
    scalars.marginal_p_step, scalars.marginal_q_step = marginal_step.real, marginal_step.imag
    combine_control_changes(arrays, _get_weights(scalars))
    combine_limit_changes(arrays, _get_weights(scalars))
    damping = (scalars.damping_per_dual, scalars.damping_offset)
    return recover_inequalities(arrays, barrier, scalars.softness, damping, overshoot)


@compile_inline
def _clip_controls(controls: RecordArray, values: FloatArray) -> None:
    """Undo an overshoot of the controls' own limits, so that the next linearization is about a feasible setting."""
    for index in range(len(controls)):
        values[index] = min(max(values[index], controls[index].lower), controls[index].upper)
    for index in range(len(controls) - 1):
        squared_loading = (values[index] ** 2 + values[index + 1] ** 2) * controls[index].inverse_rating_squared
        if squared_loading > 1:
            values[index] /= np.sqrt(squared_loading)
            values[index + 1] /= np.sqrt(squared_loading)


@compile_in_place
def take_step(arrays: PackedArrays, barrier: float, length: float) -> None:
    """Take the fraction ``length`` of the step just computed."""
    _, problem, iterate, linearization, work = unpack_arrays(arrays)
    scalars, options, weights = get_scalars(arrays), problem.options[0], _get_weights(get_scalars(arrays))
    start = 2 * len(problem.phasor)  # The source has no branch. The voltages are left to set_boundary.
    step = work.slot_step
    write_combination(step[start:], linearization.currents[start:], weights)
    add_scaled(iterate.point[CURRENT, start:], length, step[start:])
    write_combination(step, linearization.multipliers, weights)
    compute_side_steps(arrays, scalars.barrier, scalars.barrier_step, length)
    add_scaled(iterate.control, length, work.control_step)
    _clip_controls(problem.controls, iterate.control)
    add_scaled(iterate.point[MULTIPLIER], length, step)
    if barrier:
        step_crossing_pairs(arrays, length, barrier)
        step_pairs(iterate.slack, iterate.dual, work.steps[SLACK_STEP], work.steps[DUAL_STEP], length, length, barrier)
    copy_bytes(iterate.load_edges[PREVIOUS], iterate.load_edges[PRESENT], iterate.load_edges[PRESENT].nbytes)
    scalars.marginal_p += length * scalars.marginal_p_step
    scalars.marginal_q += length * scalars.marginal_q_step
    voltages, largest_rise = iterate.point[VOLTAGE], 0.0
    for slot in range(len(voltages)):
        step[slot] = voltages[slot]
    set_voltage(arrays, scalars.voltage + length * scalars.voltage_step)
    for slot in range(0, len(voltages), 2):  # Every node counts, because a load near its edge need not be near a limit.
        voltage = get_complex(voltages, slot)
        largest_rise = select_larger(largest_rise, abs(compute_dot(voltage, voltage - get_complex(step, slot))))
    scalars.edge_width = min(max(largest_rise, options.edge_width_range_pu[0]), options.edge_width_range_pu[1])
    scalars.lifts_jumps, scalars.barrier = barrier <= options.jump_selection_barrier < scalars.barrier, barrier


@compile_inline
def _project_controls(arrays: PackedArrays) -> None:
    """Move the controls into new bounds. One that was at a bound follows it, as PV follows its available power."""
    _, problem, iterate, _, _ = unpack_arrays(arrays)
    for index, control in enumerate(problem.controls):
        value = min(max(iterate.control[index], control.lower), control.upper)
        for inequality, bound in enumerate((control.lower, control.upper), INEQUALITIES_PER_CONTROL * index):
            if iterate.dual[inequality] > iterate.slack[inequality] and np.isfinite(bound):
                value = bound
        iterate.control[index] = value


@compile_in_place
def recenter_iterate(arrays: PackedArrays, barrier: float) -> None:
    """Adapt the controls to their bounds, and move the slacks and duals to the central path at ``barrier``."""
    _, problem, iterate, linearization, _ = unpack_arrays(arrays)
    scalars = get_scalars(arrays)
    scalars.barrier, scalars.regularization, scalars.regularization_floor = barrier, 0.0, 0.0
    _project_controls(arrays)
    for port in range(iterate.load_edges.shape[1]):
        iterate.load_edges[PREVIOUS, port, SIDE_STEP] = iterate.load_edges[PRESENT, port, SIDE_STEP] = 0.0
    set_voltage(arrays, scalars.voltage)
    evaluate_inequalities(arrays)
    slack, dual, values = iterate.slack, iterate.dual, linearization.values
    for index in range(len(slack)):
        slack[index] = select_larger(values[index], 0.0)
    center_pairs(slack, dual, barrier, problem.options[0].active_dual_per_slack)
    center_soft_pairs(arrays, barrier)
    center_kinks(arrays, barrier)
