"""The gradient of a flow or a voltage after an outage, by the variables of the intact network's state.

With ``adjoint`` from the Jacobian of the solved outage, with its own reactive limits and slack, the gradient is that of

    value after + adjoint . (each bus's outflow before - its outflow after + the changes of its sources)

with the difference of the two states held constant. The lost element's terms are the largest. Those of any other
branch are in proportion to the change of its state, so most of them are negligible.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.solver.contingency.block_lu import build_lane_factors, solve_sparse_columns
from tdopf.solver.contingency.cases import CaseBuilder, Cases
from tdopf.solver.contingency.collapse_point import CollapsePoint
from tdopf.solver.contingency.island import Island
from tdopf.solver.transmission.formulation import Formulation

VOLTAGE_PER_POWER = 0.05  # The ratio of a dispatch's usual changes, which makes the terms of a correction comparable.
_SETPOINT_TOLERANCE_PU = 1e-5  # A bus that is farther from its setpoint is at a reactive limit.
_LARGEST_RESERVE_SHARE = 100.0  # The shares of the slack have no derivative where the reserves vanish.


class Gradients(NamedTuple):
    """Per pair and per unit, without the gradient of the monitored value in the intact network."""

    by_lost_branch: ComplexArray  # [pair, end, (P, Q)], by the power into it.
    by_branch: ComplexArray  # [pair, branch, (angle difference, from voltage, to voltage)]
    by_voltage: ComplexArray  # [pair, bus]
    by_source: ComplexArray  # [pair, source, (P, Q)]
    branch: IntegerArray  # The network's row of each index on those axes.
    bus: IntegerArray
    source: IntegerArray


class _SolvedCase(NamedTuple):
    """By the rows, terminals and sources of its island. A lost bus keeps its voltage, and has no branch."""

    voltage_pu: FloatArray
    is_live: BoolArray
    is_holding: BoolArray
    is_closed: BoolArray
    own_power: ComplexArray
    transfer: ComplexArray
    weight: FloatArray
    lost_output: FloatArray  # [source, (P, Q)]: the part of a change before the outage that does not persist after it.


def compute_gradients(
    builder: CaseBuilder,
    island: Island,
    cases: Cases,
    case: int,
    phasor: ComplexArray,
    terminals: IntegerArray,
    buses: IntegerArray,
) -> Gradients:
    """Return those of ``terminals``, and then of ``buses``, in the ``case`` whose solution is ``phasor``."""
    graph, solved = island.graph, _describe_solution(builder, island, cases, case, phasor)
    local = graph.local_terminal[terminals]
    after = _differentiate_power(island, solved.own_power, solved.transfer, solved.voltage_pu)
    adjoint = _solve_adjoints(island, solved, local, after[local], graph.row_of_bus[buses])
    return _apply_adjoints(island, cases, case, solved, adjoint, local)


def compute_margin_gradients(
    builder: CaseBuilder, island: Island, cases: Cases, case: int, point: CollapsePoint, required_fraction: float
) -> tuple[int, float, Gradients] | None:
    """Return a bus, its *margin* at ``required_fraction``, and that margin's gradients; or None if J is singular.

    The margin is the further load, in per unit and to first order, that the bus could take without a collapse. The bus
    is the one with the smallest margin, or the one whose reactive limit causes the collapse.
    """
    graph, fraction, lost_pu = island.graph, point.fraction, point.lost_pu[island.graph.bus]
    solved = _describe_solution(builder, island, cases, case, point.voltage_pu, (1 - fraction) * lost_pu.real.sum())
    solved = solved._replace(is_holding=point.holds_voltage[graph.bus])
    direction = point.direction[graph.bus] * np.column_stack([solved.is_live, solved.voltage_pu])
    adjoint = _solve_columns(island, solved, sparse.csc_array(np.append(direction, [0.0, 0.0])[:, None]))[0]
    if point.limited_bus is None:
        row = int(np.hypot(*adjoint.T).argmax())
        scale = np.hypot(*adjoint[row]) * np.sign(adjoint.ravel() @ lost_pu.view(float))
    else:
        row = int(graph.row_of_bus[point.limited_bus])
        scale = adjoint[row, 1] * np.sign(point.excess_pu)
    if not (scale and np.isfinite(adjoint).all()):
        return None
    adjoint /= scale
    margin_pu = (fraction - required_fraction) * (adjoint.ravel() @ lost_pu.view(float)) - abs(point.excess_pu)
    # The injections that replace a part of the lost elements change with them.
    is_stopped = np.isin(island.source_rows, _list_stopped_sources(cases, case))
    solved.lost_output[is_stopped] *= required_fraction
    gradients = _apply_adjoints(island, cases, case, solved, adjoint[None].astype(complex), np.empty(0, np.int64))
    gradients = gradients._replace(by_lost_branch=required_fraction * gradients.by_lost_branch)
    return int(graph.bus[row]), float(margin_pu), gradients


def list_gradient_terms(
    model: Formulation, gradients: Gradients, threshold: FloatArray, term_limit: int
) -> tuple[IntegerArray, IntegerArray, ComplexArray]:
    """Return (pair, variable, coefficient) of each pair's largest terms, of which each is a branch, bus or source.

    The variables are the master's. ``model`` may lack the converters.
    """
    by_branch, by_voltage, by_source = gradients.by_branch, gradients.by_voltage, gradients.by_source
    by_difference = abs(by_branch[..., 0]) + abs(by_branch[..., 1] - by_branch[..., 2]) / 2
    by_mean = abs(by_branch[..., 1] + by_branch[..., 2])
    size = np.hstack(
        [
            by_difference / abs(model.mutual_admittance[2 * gradients.branch]) + VOLTAGE_PER_POWER * by_mean,
            VOLTAGE_PER_POWER * abs(by_voltage),
            abs(by_source).sum(axis=2),
        ]
    )
    if term_limit < size.shape[1]:
        threshold = np.maximum(threshold, np.partition(size, -term_limit - 1, axis=1)[:, -term_limit - 1])
    parts = np.split(size > threshold[:, None], np.cumsum([len(gradients.branch), len(gradients.bus)]), axis=1)
    (branch_pair, branch), (bus_pair, bus), (source_pair, source) = map(np.nonzero, parts)
    ends = model.terminal_bus.reshape(-1, 2)[gradients.branch[branch]].astype(np.int64)
    by_output, generator = by_source[source_pair, source], gradients.source[source]
    by_output[:, 0] += np.append(model.q_per_p, 0.0).take(generator, mode="clip") * by_output[:, 1]
    variables = [
        2 * ends[:, [0, 1, 0, 1]] + [0, 0, 1, 1],
        2 * gradients.bus[bus] + 1,
        2 * len(model.load) + 3 * generator[:, None] + [0, 1],
    ]
    values = [by_branch[branch_pair, branch][:, [0, 0, 1, 2]] * [1, -1, 1, 1], by_voltage[bus_pair, bus], by_output]
    pair = np.concatenate([branch_pair.repeat(4), bus_pair, source_pair.repeat(2)])
    return pair, np.concatenate(variables, axis=None), np.concatenate(values, axis=None)


def _list_stopped_sources(cases: Cases, case: int) -> IntegerArray:
    changes = cases.get_changes(case)
    return cases.change_source[changes][~cases.change_is_running[changes]]


def _apply_adjoints(
    island: Island, cases: Cases, case: int, solved: _SolvedCase, adjoint: ComplexArray, local: IntegerArray
) -> Gradients:
    """``local`` has the island's terminals whose powers are the first pairs."""
    graph, base_voltage_pu = island.graph, np.abs(island.network.base_voltage)
    before = _differentiate_power(island, island.own_power, island.transfer, base_voltage_pu)
    after = _differentiate_power(island, solved.own_power, solved.transfer, solved.voltage_pu)
    change = solved.is_closed[:, None] * before - after
    by_terminal = adjoint[:, graph.near_row, :1] * change.real + adjoint[:, graph.near_row, 1:] * change.imag
    by_terminal[np.arange(len(local)), local] -= change[local]
    from_ends = np.flatnonzero(graph.terminal & 1 == 0)
    to_ends = graph.local_terminal[graph.terminal[from_ends] + 1]
    shunt_change = 2 * island.shunt * (base_voltage_pu - solved.voltage_pu)
    return Gradients(
        by_lost_branch=adjoint[:, graph.row_of_bus[cases.port_bus[case]]] * (cases.open_terminal[case, :, None] >= 0),
        by_branch=by_terminal[:, from_ends] + by_terminal[:, to_ends][..., [0, 2, 1]] * [-1, 1, 1],
        by_voltage=adjoint[..., 0] * shunt_change.real + adjoint[..., 1] * shunt_change.imag,
        by_source=-adjoint[:, island.sources.site_row[island.sources.site]] * solved.lost_output,
        branch=graph.terminal[from_ends] >> 1,
        bus=graph.bus,
        source=island.source_rows,
    )


def _describe_solution(
    builder: CaseBuilder, island: Island, cases: Cases, case: int, phasor: ComplexArray, injected_pu: float = 0.0
) -> _SolvedCase:
    """``injected_pu`` is the total active power that replaces a part of the lost elements."""
    graph, network, sources, changes = island.graph, island.network, island.sources, cases.get_changes(case)
    near, is_live = graph.near_row, phasor[graph.bus] != 0
    voltage = np.where(is_live, phasor[graph.bus], network.base_voltage)
    voltage_pu, is_closed = np.abs(voltage), is_live[near] & (graph.terminal >> 1 != cases.outage[case])
    transfer = is_closed * (network.mutual_admittance * voltage[graph.far_row]).conj() * voltage[near]
    own_power = is_closed * network.own_admittance.conj() * voltage_pu[near] ** 2

    is_running, weight = np.ones(len(sources.p), bool), sources.weight[cases.direction[case]].copy()
    changed = np.searchsorted(island.source_rows, cases.change_source[changes])
    is_running[changed], weight[changed] = cases.change_is_running[changes], cases.change_weight_mw[changes]
    has_range = sources.q_limits[:, 1] > sources.q_limits[:, 0]
    has_range[sources.curve_source] = True
    is_holding = np.bincount(sources.site_row[sources.site], has_range & is_running, len(voltage)) > 0
    is_holding &= abs(voltage_pu - abs(network.base_voltage)) < _SETPOINT_TOLERANCE_PU

    # Every sharing generator uses this part of its reserve, which falls as its output moves toward that limit.
    demand = (own_power + transfer).real.sum() + (island.shunt * voltage_pu**2 + network.load).real[is_live].sum()
    share = (demand - injected_pu - sources.p[is_running].sum()) * island.base_mva / (weight.sum() or np.inf)
    share = np.clip(share * (1 - 2 * cases.direction[case]), -_LARGEST_RESERVE_SHARE, _LARGEST_RESERVE_SHARE)
    is_sharing = builder.sources.is_generator[island.source_rows] & (weight > 0)
    lost_output = np.column_stack([np.where(is_running, share * is_sharing, 1.0), has_range | ~is_running])
    return _SolvedCase(voltage_pu, is_live, is_holding, is_closed, own_power, transfer, weight, lost_output)


def _solve_adjoints(
    island: Island, solved: _SolvedCase, terminals: IntegerArray, derivatives: ComplexArray, rows: IntegerArray
) -> ComplexArray:
    """Return [pair, row, (P, Q)]: the change of each terminal's power, then of each row's voltage, per injection."""
    graph, voltage_pu, flow_count = island.graph, solved.voltage_pu, 2 * len(terminals)
    near, far = 2 * graph.near_row[terminals], 2 * graph.far_row[terminals]
    unknown = np.column_stack([near, near + 1, far, far + 1])
    gradient = derivatives[:, [0, 1, 0, 2]] * [1, 1, -1, 1] * np.where(unknown & 1, voltage_pu[unknown >> 1], 1.0)
    values = np.append(np.hstack([gradient.real, gradient.imag]), voltage_pu[rows])
    starts = np.append(4 * np.arange(flow_count), 4 * flow_count + np.arange(len(rows) + 1))
    shape = 2 * len(voltage_pu) + 2, flow_count + len(rows)
    columns = sparse.csc_array((values, np.append(unknown.repeat(2, axis=0), 2 * rows + 1), starts), shape)
    solution = _solve_columns(island, solved, columns)
    return np.vstack([solution[0:flow_count:2] + 1j * solution[1:flow_count:2], solution[flow_count:]])


def _solve_columns(island: Island, solved: _SolvedCase, columns: sparse.csc_array) -> FloatArray:
    """Return [column, row, (P, Q)]: the change per injection of the quantities whose gradients are ``columns``."""
    powers, rows = (solved.own_power, solved.transfer, island.shunt * solved.voltage_pu**2), len(solved.is_live)
    factors = island.factor_jacobian(*powers, solved.is_holding, solved.weight, solved.is_live)
    transposed = build_lane_factors(island.graph.pattern, factors, np.float64, is_transposed=True)
    solution = solve_sparse_columns(transposed, columns, np.arange(rows)).transpose(2, 0, 1)[: columns.shape[1]]
    return solution * np.column_stack([solved.is_live, solved.is_live & ~solved.is_holding])


def _differentiate_power(
    island: Island, own_power: ComplexArray, transfer: ComplexArray, voltage_pu: FloatArray
) -> ComplexArray:
    """Return [terminal, (angle difference, near voltage, far voltage)]."""
    near, far = voltage_pu[island.graph.near_row], voltage_pu[island.graph.far_row]
    return np.column_stack([1j * transfer, (2 * own_power + transfer) / near, transfer / far])
