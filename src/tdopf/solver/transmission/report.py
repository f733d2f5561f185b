"""An iterate in the user's terms: the solution's fields and the violated constraints."""

from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import FloatArray, encode_names
from tdopf.model.converter_limits import compute_lowest_voltages
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.transmission.converters import compute_dc_line_power
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem

_QUOTED_COUNT = 2  # Of each kind of constraint.
_BINDING_SLACK = 1e-3  # In radians, or as a part of the squared rating.


def build_solution(
    problem: MasterProblem, iterate: MasterIterate, boundary_p_mw: FloatArray, boundary_q_mvar: FloatArray
) -> TransmissionSolution:
    network = problem.network
    p_mw, q_mvar = iterate.generation[:, :2].T * network.base_mva
    count, lines = len(network.generators.bus_index), network.dc_lines
    return TransmissionSolution(
        voltage_pu=iterate.voltage.copy(),
        angle_deg=np.degrees(_subtract_reference_angles(network, iterate.angle)),
        price_per_mwh=iterate.y[:, 0] / (problem.cost_scale * network.base_mva),
        generator_p_mw=p_mw[:count].copy(),
        generator_q_mvar=(q_mvar + problem.formulation.q_per_p * p_mw)[:count],
        boundary_p_mw=boundary_p_mw,
        boundary_q_mvar=boundary_q_mvar,
        dc_line_power=None if lines is None else compute_dc_line_power(lines, p_mw[count:], q_mvar[count:]),
    )


class _Violation(NamedTuple):
    description: str
    element: str
    limit: str
    value: float
    bound: float
    unit: str


def list_violated_limits(point: MasterPoint, tolerance: float) -> ViolatedLimits:
    """Return the violations above ``tolerance`` (per unit or radians) that are near the largest of their kind.

    If none is above ``tolerance``, the largest ones are listed, since their sum is the cause.
    Voltage and generator bounds are never soft, so their conflicts appear as violated balances.
    """
    problem, model = point.problem, point.problem.formulation
    # The multipliers give the violations without the residuals that the next Newton step would remove.
    balance = point.softness.balance * point.iterate.y
    excess = np.maximum(point.softness.limits * point.iterate.z - point.iterate.s, 0.0)
    angle_count = model.flow_start - model.angle_start
    # The penalty is on the relative excess, which hides a small branch. This is the imbalance with the same price.
    scale = point.softness.balance * np.append(np.ones(angle_count), 2 * np.sqrt(model.flow_weight))
    slack, price = point.iterate.s[model.angle_start :], scale * point.iterate.z[model.angle_start :]
    # The barrier can hide the whole excess of a stiff limit, whose multiplier is still that of the imbalance.
    is_binding = (slack < _BINDING_SLACK) & (price > problem.options.significant_error_fraction * abs(balance).max())
    limit_amounts = np.where(is_binding, price, scale * excess[model.angle_start :] / point.softness.limits)
    angle_amounts, flow_amounts = np.split(limit_amounts, [angle_count])
    # The excess is that of the amount, so it is positive in every listed row. A binding limit's omits the slack.
    angle_excess, relative_excess = np.split(point.softness.limits * limit_amounts / scale, [angle_count])
    flow_excess = relative_excess / (np.sqrt(1 + relative_excess) + 1) / np.sqrt(model.flow_weight)
    if (largest_amount := max(abs(balance).max(), limit_amounts.max(initial=0.0))) <= tolerance:
        tolerance = problem.options.significant_error_fraction * largest_amount
    limit_penalty = excess[model.angle_start :] @ point.iterate.z[model.angle_start :]
    # Beside exceeded limits, an imbalance whose penalty is below the barrier parameter is due to the barrier.
    if (
        limit_penalty
        and (balance * point.iterate.y).sum() < np.median(point.iterate.s * point.iterate.z) < limit_penalty
    ):
        balance = np.zeros_like(balance)
    reasons, rows = [], []
    if abs(total := balance[:, 0].sum()) > 2 * abs(balance).max():
        kind, total_mw = "deficit" if total > 0 else "surplus", abs(total) * problem.network.base_mva
        reasons.append(f"the transmission network has an active power {kind} of {total_mw:.4g} MW in total")
    for values, amounts, create_row in (
        (balance.ravel(), abs(balance).ravel(), _create_balance_row),
        (angle_excess, angle_amounts, _create_angle_row),
        (flow_excess, flow_amounts, _create_flow_row),
    ):
        threshold = max(tolerance, problem.options.significant_error_fraction * amounts.max(initial=0.0))
        indices = np.argsort(-amounts, kind="stable")[: np.count_nonzero(amounts > threshold)]
        group = [create_row(point, index, values[index]) for index in indices.tolist()]
        reasons += [row.description for row in group[:_QUOTED_COUNT]]
        rows += group
    return ViolatedLimits(
        "; ".join(reasons),
        encode_names([row.element for row in rows]),
        encode_names([row.limit for row in rows]),
        np.array([row.value for row in rows]),
        np.array([row.bound for row in rows]),
        encode_names([row.unit for row in rows]),
    )


def _create_balance_row(point: MasterPoint, row: int, deficit_pu: float) -> _Violation:
    network, (bus, column) = point.problem.network, divmod(row, 2)
    kind, limit, unit = (("active", "p_balance", "MW"), ("reactive", "q_balance", "Mvar"))[column]
    element, deficit = f"bus.{network.buses.number[bus]}", deficit_pu * network.base_mva
    description = (
        f"{element}: {kind} power balance has a {'deficit' if deficit > 0 else 'surplus'} of {abs(deficit):.4g} {unit}"
    )
    return _Violation(description + _describe_voltage_limit(point, bus), element, limit, deficit, 0.0, unit)


def _create_angle_row(point: MasterPoint, row: int, excess_rad: float) -> _Violation:
    network, (branch, end) = point.problem.network, divmod(int(point.problem.formulation.angle_terminal[row]), 2)
    bound, excess = (
        (network.branches.angle_max_deg, network.branches.angle_min_deg)[end][branch],
        np.degrees(excess_rad),
    )
    description = (
        f"{_describe_branch(network, branch)}: angle difference is {excess:.4g} degrees "
        f"{('above the maximum', 'below the minimum')[end]} of {bound:g} degrees"
    )
    limit, value = (("angle_difference_max", bound + excess), ("angle_difference_min", bound - excess))[end]
    return _Violation(description, f"branch.{branch + 1}", limit, value, bound, "deg")


def _create_flow_row(point: MasterPoint, row: int, excess_pu: float) -> _Violation:
    network, (branch, end) = point.problem.network, divmod(int(point.problem.formulation.flow_terminal[row]), 2)
    bound, excess = network.branches.rating_mva[branch], excess_pu * network.base_mva
    description = (
        f"{_describe_branch(network, branch)}: flow at the {('from', 'to')[end]} end is "
        f"{excess:.4g} MVA above the rating of {bound:g} MVA"
    )
    return _Violation(description, f"branch.{branch + 1}", "apparent_power_max", bound + excess, bound, "MVA")


def _describe_branch(network: TransmissionNetwork, branch: int) -> str:
    numbers, branches = network.buses.number, network.branches
    return f"branch.{branch + 1} (bus {numbers[branches.from_index[branch]]} to {numbers[branches.to_index[branch]]})"


def _describe_voltage_limit(point: MasterPoint, bus: int) -> str:
    buses = point.problem.network.buses
    lowest_pu = compute_lowest_voltages(buses, point.problem.network.dc_lines)
    for name, limit in (("minimum", lowest_pu[bus]), ("maximum", buses.voltage_max_pu[bus])):
        if abs(point.iterate.voltage[bus] - limit) < 1e-4:
            return f", with the voltage at its {name} of {limit:g} pu"
    return ""


def _subtract_reference_angles(network: TransmissionNetwork, angle: FloatArray) -> FloatArray:
    """The equations depend on angle differences only, so the iterate's reference angles need not be zero."""
    branches, is_reference = network.branches, network.buses.is_reference
    ends = (branches.from_index[branches.in_service], branches.to_index[branches.in_service])
    graph = sparse.csr_array((np.ones(len(ends[0])), ends), (len(angle),) * 2)
    island_count, island = connected_components(graph, directed=False)
    reference_angle = np.zeros(island_count)
    reference_angle[island[is_reference]] = angle[is_reference]
    return angle - reference_angle[island]
