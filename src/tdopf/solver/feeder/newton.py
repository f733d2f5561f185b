"""The stages of a Newton iteration that do not depend on cluster sizes, each as one compiled call."""

import numpy as np

from tdopf.solver.compilation import compile_in_place
from tdopf.solver.complementarity import step_pairs
from tdopf.solver.feeder.assembly import assemble_current_limits
from tdopf.solver.feeder.controls import assemble_ders
from tdopf.solver.feeder.inequalities import (
    CURRENT_LIMIT_SCALE,
    assemble_voltage_limits,
    condense_inequalities,
    evaluate_inequalities,
    recover_inequalities,
)
from tdopf.solver.feeder.layout import (
    CHANGE,
    DUAL_STEP,
    INEQUALITIES_PER_CONTROL,
    MULTIPLIER,
    SLACK_STEP,
    VALUE,
    PackedArrays,
    unpack_arrays,
)
from tdopf.solver.feeder.loads import PRESENT, PREVIOUS, assemble_loads
from tdopf.solver.feeder.primitives import select_larger
from tdopf.solver.feeder.steps import (
    Weights,
    add_scaled,
    combine_limited_entries,
    combine_remaining_entries,
    find_largest_magnitude,
)
from tdopf.solver.messages import PRICE_SCALE

Damping = tuple[float, float]  # See inequalities.py.


@compile_in_place
def evaluate_limits(arrays: PackedArrays) -> None:
    network, problem, iterate, _, work = unpack_arrays(arrays)
    evaluate_inequalities(network, problem, iterate, None, work)


@compile_in_place
def assemble_terms(
    arrays: PackedArrays,
    barrier: float,
    softness: float,
    damping_factors: Damping,
    regularization: float,
    edge_width: float,
    lifts_jumps: bool,
) -> tuple[Damping, float, float, float, float, float, float]:
    """Add the inequalities, loads and DERs to the passive network's KKT system.

    Return the damping, the results of ``condense_inequalities``, the loads' jump distance, the DERs' cost, and the
    dual residual of the loads and DERs.
    """
    network, problem, iterate, _, work = unpack_arrays(arrays)
    point, controls, terms, blocks, vectors = iterate.point, problem.controls, work.terms, work.blocks, work.vectors
    first_voltage = INEQUALITIES_PER_CONTROL * len(controls)
    first_current = first_voltage + 2 * len(network.voltage_ports)
    evaluate_inequalities(network, problem, iterate, None, work)
    # Neighbouring nodes have almost parallel limits. Undamped, those that a step has violated together would get
    # huge duals of opposite signs.
    excess, values = 0.0, terms[VALUE, first_voltage : len(iterate.slack)]
    for index in range(len(values)):
        excess = select_larger(excess, -values[index])
    damping = (damping_factors[0] * barrier, damping_factors[1] * excess)
    violation, gap, lagrangian = condense_inequalities(
        controls, problem.limit_weight, iterate.slack, iterate.dual, barrier, softness, terms, damping
    )
    scale = CURRENT_LIMIT_SCALE / problem.ampacity_scale**2
    assemble_current_limits(
        network.clusters, network.limit_matrices, iterate.monitored, first_current, scale, point, terms, blocks, vectors
    )
    assemble_voltage_limits(network.voltage_ports, problem.voltage_scale, first_voltage, point, terms, blocks, vectors)
    loads, shapes = problem.loads, problem.load_shapes
    jump_distance, kink_error = assemble_loads(
        network.load_ports, loads, shapes, point, iterate.load_edges, edge_width, lifts_jumps, blocks, vectors
    )
    ports, offset, couplings, pivots = network.der_ports, network.der_offset, work.couplings, work.pivots
    der_cost, der_error = assemble_ders(
        ports, offset, controls, point, iterate.control, regularization, terms, couplings, pivots, blocks, vectors
    )
    return damping, violation, gap, lagrangian, jump_distance, der_cost, der_error + kink_error


@compile_in_place
def compute_step(
    arrays: PackedArrays, weights: Weights, barrier: float, softness: float, damping: Damping, overshoot: float
) -> tuple[float, float]:
    """Combine the sensitivity columns into a step of the inequalities; return what ``recover_inequalities`` does."""
    network, problem, iterate, sensitivities, work = unpack_arrays(arrays)
    columns, control_columns = sensitivities
    combine_limited_entries(
        network.clusters, iterate.monitored, columns, control_columns, weights, work.point_step, work.control_step
    )
    evaluate_inequalities(network, problem, iterate, work.point_step, work)
    hard_count = INEQUALITIES_PER_CONTROL * len(problem.controls)
    return recover_inequalities(
        iterate.slack, iterate.dual, hard_count, barrier, softness, damping, overshoot, work.terms
    )


@compile_in_place
def take_step(arrays: PackedArrays, weights: Weights, barrier: float, length: float) -> float:
    """Take the fraction ``length`` of the step just computed; return the largest change of a limited voltage in pu."""
    network, problem, iterate, sensitivities, work = unpack_arrays(arrays)
    combine_remaining_entries(sensitivities.point, weights, work.point_step)
    add_scaled(iterate.point[:MULTIPLIER], length, work.point_step)
    add_scaled(iterate.control, length, work.control_step)
    # A step that releases a limit predicts a large negative dual, and balance multipliers to match. Those only
    # weight the next Hessian, so they may lag.
    radius = 0.3 * PRICE_SCALE + find_largest_magnitude(iterate.point[MULTIPLIER]) / 2
    largest = max(find_largest_magnitude(work.point_step[MULTIPLIER]), radius)
    add_scaled(iterate.point[MULTIPLIER], min(length, radius / largest), work.point_step[MULTIPLIER])
    if barrier:
        step_pairs(iterate.slack, iterate.dual, work.terms[SLACK_STEP], work.terms[DUAL_STEP], length, length, barrier)
    previous, present = iterate.load_edges[PREVIOUS], iterate.load_edges[PRESENT]
    for index in range(present.size):
        previous.flat[index] = present.flat[index]
    first = INEQUALITIES_PER_CONTROL * len(problem.controls)
    return length * find_largest_magnitude(work.terms[CHANGE, first : first + 2 * len(network.voltage_ports)])


@compile_in_place
def project_controls(arrays: PackedArrays) -> None:
    """Move the controls into new bounds. One that was at a bound follows it, as PV follows its available power."""
    _, problem, iterate, _, _ = unpack_arrays(arrays)
    for index, control in enumerate(problem.controls):
        value = min(max(iterate.control[index], control.lower), control.upper)
        for inequality, bound in enumerate((control.lower, control.upper), INEQUALITIES_PER_CONTROL * index):
            if iterate.dual[inequality] > iterate.slack[inequality] and np.isfinite(bound):
                value = bound
        iterate.control[index] = value
