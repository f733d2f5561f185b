"""An iterate in the user's terms: the solution's fields and the violated constraints."""

from collections.abc import Callable
from functools import partial

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import FloatArray, encode_names
from tdopf.model.converter_limits import compute_lowest_voltages
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.violations import ViolatedLimits
from tdopf.model.voltage_changes import find_change_limits
from tdopf.solver.transmission.constraints.family import SoftFamily, Violation
from tdopf.solver.transmission.constraints.reserves import ReserveAwards
from tdopf.solver.transmission.constraints.shedding import LoadShedding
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
    shedding = problem.constraints.get_family(LoadShedding)[0] if problem.shortage else None
    awards = problem.constraints.get_family(ReserveAwards)[0] if network.reserves else None
    return TransmissionSolution(
        voltage_pu=iterate.voltage.copy(),
        angle_deg=np.degrees(_subtract_reference_angles(network, iterate.angle)),
        price_per_mwh=iterate.y[:, 0] / (problem.cost_scale * network.base_mva),
        generator_p_mw=p_mw[:count].copy(),
        generator_q_mvar=(q_mvar + problem.formulation.q_per_p * p_mw)[:count],
        boundary_p_mw=boundary_p_mw,
        boundary_q_mvar=boundary_q_mvar,
        dc_line_power=None if lines is None else compute_dc_line_power(lines, p_mw[count:], q_mvar[count:]),
        shed_mva=shedding.compute_shed_load(network, iterate.x) if shedding is not None else None,
        reserve_mw=awards.compute_awards(network, iterate.x) if awards is not None else None,
    )


def list_violated_limits(point: MasterPoint, tolerance: float) -> ViolatedLimits:
    """Return the violations above ``tolerance`` (per unit or radians) that are near the largest of their kind.

    If none is above ``tolerance``, the largest ones are listed, since their sum is the cause.
    Voltage and generator bounds are never soft, so their conflicts appear as violated balances.
    """
    problem, iterate, softness = point.problem, point.iterate, point.softness
    # The multipliers give the violations without the residuals that the next Newton step would remove.
    balance, fraction = softness.balance * iterate.y, problem.options.significant_error_fraction
    excess = np.maximum(softness.limits * iterate.z - iterate.s, 0.0) * point.constraints.mark_soft_rows()
    groups: list[tuple[FloatArray, FloatArray, Callable[[int, float], Violation]]] = []
    for family, family_rows in point.constraints.list_families(SoftFamily):
        # The penalty is on the relative excess, which hides a small branch. This is the imbalance with the same price.
        scale = softness.balance * family.compute_row_scales()
        price = scale * iterate.z[family_rows]
        # The barrier can hide the whole excess of a stiff limit, whose multiplier is still that of the imbalance.
        is_binding = (iterate.s[family_rows] < _BINDING_SLACK) & (price > fraction * abs(balance).max())
        amounts = np.where(is_binding, price, scale * excess[family_rows] / softness.limits)
        # The excess is that of the amount, so it is positive in every listed row. A binding limit's omits the slack.
        create_violation = partial(family.describe_violation, problem.network, point.state)
        groups.append((softness.limits * amounts / scale, amounts, create_violation))
    largest_amount = max(abs(balance).max(), *(amounts.max(initial=0.0) for _, amounts, _ in groups))
    if largest_amount <= tolerance:
        tolerance = fraction * largest_amount
    # Beside exceeded limits, an imbalance whose penalty is below the barrier parameter is due to the barrier.
    limit_penalty = excess @ iterate.z
    if limit_penalty and (balance * iterate.y).sum() < np.median(iterate.s * iterate.z) < limit_penalty:
        balance = np.zeros_like(balance)
    balance, listed_balance = _complete_imbalances(balance, limit_penalty * softness.balance, fraction)
    groups.insert(0, (listed_balance.ravel(), abs(balance).ravel(), partial(_create_balance_row, point)))
    reasons, rows = [], []
    if abs(total := balance[:, 0].sum()) > 2 * abs(balance).max():
        kind, total_mw = "deficit" if total > 0 else "surplus", abs(total) * problem.network.base_mva
        reasons.append(f"the transmission network has an active power {kind} of {total_mw:.4g} MW in total")
    for values, amounts, create_row in groups:
        threshold = max(tolerance, fraction * amounts.max(initial=0.0))
        indices = np.argsort(-amounts, kind="stable")[: np.count_nonzero(amounts > threshold)]
        group = [create_row(index, values[index]) for index in indices.tolist()]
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


def _complete_imbalances(balance: FloatArray, limit_part: float, fraction: float) -> tuple[FloatArray, FloatArray]:
    """Return ``balance`` scaled so that all of it removes the whole penalty, and so that its listed rows alone do.

    The search spreads a shortage over every bus and limit that relieves it, in proportion to its multiplier. To first
    order, a correction must have the same sum of multipliers times amounts. ``limit_part`` is the limits' sum, in units
    of ``balance**2``. If it is over ``fraction`` of the imbalances', it can be of a cause that they do not relieve.
    """
    squares = np.square(balance)
    if not (total := squares.sum()):
        return balance, balance
    penalty = total + (limit_part if limit_part < fraction * total else 0.0)
    return balance * penalty / total, balance * penalty / squares[squares > fraction**2 * squares.max()].sum()


def _create_balance_row(point: MasterPoint, row: int, deficit_pu: float) -> Violation:
    network, (bus, column) = point.problem.network, divmod(row, 2)
    kind, limit, unit = (("active", "p_balance", "MW"), ("reactive", "q_balance", "Mvar"))[column]
    element, deficit = f"bus.{network.buses.number[bus]}", deficit_pu * network.base_mva
    description = (
        f"{element}: {kind} power balance has a {'deficit' if deficit > 0 else 'surplus'} of {abs(deficit):.4g} {unit}"
    )
    return Violation(description + _describe_voltage_limit(point, bus), element, limit, deficit, 0.0, unit)


def _describe_voltage_limit(point: MasterPoint, bus: int) -> str:
    buses = point.problem.network.buses
    lowest_pu = compute_lowest_voltages(buses, point.problem.network.dc_lines)
    limits_pu, is_change = (lowest_pu[bus], buses.voltage_max_pu[bus]), find_change_limits(buses)[:, bus]
    for name, limit, is_of_change in zip(("minimum", "maximum"), limits_pu, is_change, strict=True):
        if abs(point.iterate.voltage[bus] - limit) < 1e-4:
            return f", with the voltage at its {name} of {limit:g} pu" + " (max_voltage_change_pu)" * bool(is_of_change)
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
