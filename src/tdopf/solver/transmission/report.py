"""An iterate in the user's terms: the solution's fields and the violated constraints."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import FloatArray
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.converters import compute_dc_line_power
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem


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


def describe_violations(point: MasterPoint, count: int = 5, tolerance: float = 1e-6) -> list[str]:
    """Describe the ``count`` largest violations above ``tolerance`` (per unit or radians) of each kind of constraint.

    Voltage and generator bounds are never soft, so their conflicts appear as violated balances.
    """
    network, model = point.problem.network, point.problem.formulation
    balance = (point.balance + point.softness.balance * point.iterate.y).ravel()
    angle_excess = -point.inequality[model.angle_start : model.flow_start]
    flow_excess = (np.sqrt(1 - point.inequality[model.flow_start :]) - 1) / np.sqrt(model.flow_weight)

    def describe_balance(row: int) -> str:
        kind, unit = (("active", "MW"), ("reactive", "Mvar"))[row % 2]
        return (
            f"bus.{network.buses.number[row // 2]}: {kind} power balance has a "
            f"{'deficit' if balance[row] > 0 else 'surplus'} of {abs(balance[row]) * network.base_mva:.4g} {unit}"
            f"{_describe_voltage_limit(point, row // 2)}"
        )

    def describe_angle(row: int) -> str:
        branch, end = divmod(int(model.angle_terminal[row]), 2)
        limit_deg = (network.branches.angle_max_deg, network.branches.angle_min_deg)[end][branch]
        return (
            f"{_describe_branch(network, branch)}: angle difference is {np.degrees(angle_excess[row]):.4g} degrees "
            f"{('above the maximum', 'below the minimum')[end]} of {limit_deg:g} degrees"
        )

    def describe_flow(row: int) -> str:
        branch, end = divmod(int(model.flow_terminal[row]), 2)
        return (
            f"{_describe_branch(network, branch)}: flow at the {('from', 'to')[end]} end is "
            f"{flow_excess[row] * network.base_mva:.4g} MVA above the rating of "
            f"{network.branches.rating_mva[branch]:g} MVA"
        )

    groups = ((np.abs(balance), describe_balance), (angle_excess, describe_angle), (flow_excess, describe_flow))
    return [
        describe_row(row)
        for amounts, describe_row in groups
        for row in np.argsort(-amounts)[:count]
        if amounts[row] > max(tolerance, amounts.max() / 10)
    ]


def _describe_branch(network: TransmissionNetwork, branch: int) -> str:
    numbers, branches = network.buses.number, network.branches
    return f"branch.{branch + 1} (bus {numbers[branches.from_index[branch]]} to {numbers[branches.to_index[branch]]})"


def _describe_voltage_limit(point: MasterPoint, bus: int) -> str:
    buses = point.problem.network.buses
    for name, limit in (("minimum", buses.voltage_min_pu[bus]), ("maximum", buses.voltage_max_pu[bus])):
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
