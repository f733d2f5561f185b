"""The gradient of a flow or a voltage after an outage, by the variables of the intact network's state.

With ``adjoint`` from the Jacobian of the solved outage, with its own reactive limits and slack, the gradient is that of

    value after + adjoint . (each bus's outflow before - its outflow after + the changes of its sources)

with the difference of the two states held constant. The lost element's terms are the largest. Those of any other
branch are in proportion to the change of its state, so most of them are negligible.
"""

from typing import Any, NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.solver.contingency.block_lu import get_lane_factors, solve_sparse_columns, transpose_factors
from tdopf.solver.contingency.cases import CaseBuilder, Cases
from tdopf.solver.contingency.collapse_point import CollapsePoint
from tdopf.solver.contingency.island import Island, IslandNetwork
from tdopf.solver.contingency.jacobian import JacobianState
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, keep_loop_rolled
from tdopf.solver.transmission.equations import scale_complex
from tdopf.solver.transmission.formulation import Formulation

VOLTAGE_PER_POWER = 0.05  # The ratio of a dispatch's usual changes, which makes the terms of a correction comparable.
_SETPOINT_TOLERANCE_PU = 1e-5  # A bus that is farther from its setpoint is at a reactive limit.
_LARGEST_RESERVE_SHARE = 100.0  # The shares of the slack have no derivative where the reserves vanish.


class _Changes(NamedTuple):
    """The derivatives of the balances before an outage, less those after it. A lost element has none."""

    by_branch: ComplexArray  # [branch, end, (angle difference, from voltage, to voltage)]
    by_voltage: ComplexArray  # Per row, of its shunt.
    lost_output: FloatArray  # [source, (P, Q)]: the part of a change before the outage that does not persist after it.


class Gradients(NamedTuple):
    """Per pair and per unit, without the gradient of the monitored value in the intact network.

    Its terms other than those of the lost branch are ``adjoint`` times ``changes``.
    """

    by_lost_branch: ComplexArray  # [pair, end, (P, Q)], by the power into it.
    adjoint: ComplexArray  # [pair, row, (P, Q)]
    monitored_terminal: IntegerArray  # Per pair: the network's index, or -1.
    changes: _Changes
    island: Island


class _SolvedCase(NamedTuple):
    """By the rows, branches and sources of its island. A lost bus keeps its voltage, and has no branch."""

    state: JacobianState
    voltage_pu: FloatArray
    weight: FloatArray
    changes: _Changes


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
    adjoint = _solve_adjoints(island, solved, graph.local_terminal[terminals], graph.row_of_bus[buses])
    return _create_gradients(island, cases, case, solved, adjoint, np.append(terminals, np.full(len(buses), -1)))


def compute_margin_gradients(
    builder: CaseBuilder, island: Island, cases: Cases, case: int, point: CollapsePoint, required_fraction: float
) -> tuple[int, float, Gradients] | None:
    """Return a bus, its *margin* at ``required_fraction``, and that margin's gradients; or None if J is singular.

    The margin is the further load, in per unit and to first order, that the bus could take without a collapse. The bus
    is the one with the smallest margin, or the one whose reactive limit causes the collapse.
    """
    graph, fraction, lost_pu = island.graph, point.fraction, point.lost_pu[island.graph.bus]
    solved = _describe_solution(builder, island, cases, case, point.voltage_pu, (1 - fraction) * lost_pu.real.sum())
    solved = solved._replace(state=solved.state._replace(is_holding=point.holds_voltage[graph.bus]))
    direction = point.direction[graph.bus] * np.column_stack([solved.state.is_live, solved.voltage_pu])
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
    solved.changes.lost_output[is_stopped] *= required_fraction
    gradients = _create_gradients(island, cases, case, solved, adjoint[None].astype(complex), np.array([-1]))
    gradients = gradients._replace(by_lost_branch=required_fraction * gradients.by_lost_branch)
    return int(graph.bus[row]), float(margin_pu), gradients


def list_gradient_terms(
    model: Formulation, gradients: Gradients, threshold: FloatArray, term_limit: int
) -> tuple[IntegerArray, IntegerArray, ComplexArray]:
    """Return (pair, variable, coefficient) of each pair's largest terms, of which each is a branch, bus or source.

    The variables are the master's. ``model`` may lack the converters.
    """
    island, graph = gradients.island, gradients.island.graph
    row_count, branch_count, source_row = (
        len(graph.bus),
        len(graph.branch),
        island.sources.site_row[island.sources.site],
    )
    element_count, parts = branch_count + row_count + len(source_row), []
    terms = _Terms(np.empty(element_count, np.int64), np.empty(element_count), np.empty((element_count, 3), complex))
    elements = _Elements(graph.branch, graph.branch_rows, island.series_impedance, source_row)
    for index, (adjoint, terminal) in enumerate(zip(gradients.adjoint, gradients.monitored_terminal, strict=True)):
        size = terms.size[: _fill_terms(elements, gradients.changes, adjoint, terminal, threshold[index], terms)]
        smallest_size = np.partition(size, -term_limit - 1)[-term_limit - 1] if term_limit < len(size) else -np.inf
        kept = np.flatnonzero(size > smallest_size)
        parts.append((np.full(len(kept), index), terms.element[kept], terms.coefficients[kept]))
    pair, element, coefficients = map(np.concatenate, zip(*parts, strict=True))
    is_branch, is_source = element < branch_count, element >= branch_count + row_count
    is_bus = ~(is_branch | is_source)
    ends = graph.bus[graph.branch_rows[element[is_branch]]].astype(np.int64)
    by_output, generator = (
        coefficients[is_source, :2],
        island.source_rows[element[is_source] - branch_count - row_count],
    )
    by_output[:, 0] += np.append(model.q_per_p, 0.0).take(generator, mode="clip") * by_output[:, 1]
    variables = [
        2 * ends[:, [0, 1, 0, 1]] + [0, 0, 1, 1],
        2 * graph.bus[element[is_bus] - branch_count] + 1,
        2 * len(model.load) + 3 * generator[:, None] + [0, 1],
    ]
    values = [coefficients[is_branch][:, [0, 0, 1, 2]] * [1, -1, 1, 1], coefficients[is_bus, 0], by_output]
    pair = np.concatenate([pair[is_branch].repeat(4), pair[is_bus], pair[is_source].repeat(2)])
    return pair, np.concatenate(variables, axis=None), np.concatenate(values, axis=None)


class _Elements(NamedTuple):
    branch: IntegerArray
    branch_rows: IntegerArray
    series_impedance: FloatArray
    source_row: IntegerArray


class _Terms(NamedTuple):
    element: IntegerArray  # An index into the island's branches, then its rows, then its sources.
    size: FloatArray
    coefficients: ComplexArray  # [term, 3], of which a bus has one and a source has two.


@compile_inline
def _compute_magnitude(value: complex) -> Any:
    return np.sqrt(value.real**2 + value.imag**2)


@compile_inline
def _apply_adjoint(adjoint: ComplexArray, row: Any, change: complex) -> complex:
    by_p, by_q = adjoint[row, 0], adjoint[row, 1]
    return complex(by_p.real * change.real + by_q.real * change.imag, by_p.imag * change.real + by_q.imag * change.imag)


@compile_inline
def _add_term(terms: _Terms, count: int, element: int, size: float, coefficients: Any) -> int:
    terms.element[count], terms.size[count] = element, size
    terms.coefficients[count, 0], terms.coefficients[count, 1], terms.coefficients[count, 2] = coefficients
    return count + 1


@compile_in_place
def _fill_terms(
    elements: _Elements, changes: _Changes, adjoint: ComplexArray, terminal: int, threshold: float, terms: _Terms
) -> int:
    """Write one pair's terms with a size above ``threshold`` into ``terms``, and return their count."""
    count, branch_count, row_count = 0, len(elements.branch), len(adjoint)
    for branch in range(branch_count):
        by_angle = by_from = by_to = 0j
        for end in range(2):
            row, change = elements.branch_rows[branch, end], changes.by_branch[branch, end]
            by_angle += _apply_adjoint(adjoint, row, change[0])
            by_from += _apply_adjoint(adjoint, row, change[1])
            by_to += _apply_adjoint(adjoint, row, change[2])
            if 2 * elements.branch[branch] + end == terminal:
                by_angle, by_from, by_to = by_angle - change[0], by_from - change[1], by_to - change[2]
        by_difference = _compute_magnitude(by_angle) + _compute_magnitude(by_from - by_to) / 2
        size = by_difference * elements.series_impedance[branch] + VOLTAGE_PER_POWER * _compute_magnitude(
            by_from + by_to
        )
        if size > threshold:
            count = _add_term(terms, count, branch, size, (by_angle, by_from, by_to))
    for row in range(row_count):
        by_voltage = _apply_adjoint(adjoint, row, changes.by_voltage[row])
        size = VOLTAGE_PER_POWER * _compute_magnitude(by_voltage)
        if size > threshold:
            count = _add_term(terms, count, branch_count + row, size, (by_voltage, 0j, 0j))
    for source, row in enumerate(elements.source_row):
        by_p, by_q = (
            -adjoint[row, 0] * changes.lost_output[source, 0],
            -adjoint[row, 1] * changes.lost_output[source, 1],
        )
        size = _compute_magnitude(by_p) + _compute_magnitude(by_q)
        if size > threshold:
            count = _add_term(terms, count, branch_count + row_count + source, size, (by_p, by_q, 0j))
    return count


def _list_stopped_sources(cases: Cases, case: int) -> IntegerArray:
    changes = cases.get_changes(case)
    return cases.change_source[changes][~cases.change_is_running[changes]]


def _create_gradients(
    island: Island, cases: Cases, case: int, solved: _SolvedCase, adjoint: ComplexArray, terminals: IntegerArray
) -> Gradients:
    ports, is_open = island.graph.row_of_bus[cases.port_bus[case]], cases.open_terminal[case, :, None] >= 0
    return Gradients(adjoint[:, ports] * is_open, np.ascontiguousarray(adjoint), terminals, solved.changes, island)


def _describe_solution(
    builder: CaseBuilder, island: Island, cases: Cases, case: int, phasor: ComplexArray, injected_pu: float = 0.0
) -> _SolvedCase:
    """``injected_pu`` is the total active power that replaces a part of the lost elements."""
    graph, network, sources, changes = island.graph, island.network, island.sources, cases.get_changes(case)
    is_live = phasor[graph.bus] != 0
    voltage = np.where(is_live, phasor[graph.bus], network.base_voltage)
    voltage_pu, base_voltage_pu = np.abs(voltage), np.abs(network.base_voltage)

    is_running, weight = np.ones(len(sources.p), bool), sources.weight[cases.direction[case]].copy()
    changed = np.searchsorted(island.source_rows, cases.change_source[changes])
    is_running[changed], weight[changed] = cases.change_is_running[changes], cases.change_weight_mw[changes]
    has_range = sources.q_limits[:, 1] > sources.q_limits[:, 0]
    has_range[sources.curve_source] = True
    is_holding = np.bincount(sources.site_row[sources.site], has_range & is_running, len(voltage)) > 0
    is_holding &= abs(voltage_pu - base_voltage_pu) < _SETPOINT_TOLERANCE_PU
    state = JacobianState(voltage, island.shunt * voltage_pu**2, is_live, is_holding, int(cases.outage[case]))
    by_branch, magnitudes = np.empty((len(graph.branch), 2, 3), complex), (base_voltage_pu, voltage_pu)
    loss = _fill_branch_changes(network, graph.branch, graph.branch_terminals, state, magnitudes, by_branch)

    # Every sharing generator uses this part of its reserve, which falls as its output moves toward that limit.
    demand = loss + (state.shunt_power + network.load).real[is_live].sum()
    share = (demand - injected_pu - sources.p[is_running].sum()) * island.base_mva / (weight.sum() or np.inf)
    share = np.clip(share * (1 - 2 * cases.direction[case]), -_LARGEST_RESERVE_SHARE, _LARGEST_RESERVE_SHARE)
    is_sharing = builder.sources.is_generator[island.source_rows] & (weight > 0)
    lost_output = np.column_stack([np.where(is_running, share * is_sharing, 1.0), has_range | ~is_running])
    by_voltage = 2 * island.shunt * (base_voltage_pu - voltage_pu)
    return _SolvedCase(state, voltage_pu, weight, _Changes(by_branch, by_voltage, lost_output))


@compile_in_place
def _fill_branch_changes(
    network: IslandNetwork,
    branches: IntegerArray,
    terminals: IntegerArray,
    state: JacobianState,
    magnitudes: tuple[FloatArray, FloatArray],
    changes: ComplexArray,
) -> float:
    """Fill ``_Changes.by_branch``, and return the branches' losses. ``magnitudes`` are those before and after."""
    loss = 0.0
    for index, branch in enumerate(branches):
        for end in range(2):
            keep_loop_rolled()
            terminal = np.uint64(terminals[index, end])
            rows = network.far_row[np.uint64(terminals[index, 1 - end])], network.far_row[terminal]
            by_angle = by_near = by_far = 0j
            if branch != state.outage and state.is_live[rows[0]]:
                before = _differentiate_power(network, terminal, rows, network.base_voltage, magnitudes[0])
                after = _differentiate_power(network, terminal, rows, state.voltage, magnitudes[1])
                by_angle, by_near, by_far = before[1] - after[1], before[2] - after[2], before[3] - after[3]
                loss += after[0].real
            changes[index, end, 0] = -by_angle if end else by_angle
            changes[index, end, 1 + end], changes[index, end, 2 - end] = by_near, by_far
    return loss


@compile_inline
def _differentiate_power(
    network: IslandNetwork, terminal: Any, rows: Any, voltage: ComplexArray, voltage_pu: FloatArray
) -> tuple[complex, complex, complex, complex]:
    """Return the power into ``terminal``, and its derivatives by (angle difference, near voltage, far voltage)."""
    near, far = rows
    transfer = voltage[near] * (network.mutual_admittance[terminal] * voltage[far]).conjugate()
    own_power = scale_complex(voltage_pu[near] ** 2, network.own_admittance[terminal].conjugate())
    by_near = scale_complex(1 / voltage_pu[near], own_power + own_power + transfer)
    by_angle, by_far = complex(-transfer.imag, transfer.real), scale_complex(1 / voltage_pu[far], transfer)
    return own_power + transfer, by_angle, by_near, by_far


def _solve_adjoints(island: Island, solved: _SolvedCase, terminals: IntegerArray, rows: IntegerArray) -> ComplexArray:
    """Return [pair, row, (P, Q)]: the change of each terminal's power, then of each row's voltage, per injection."""
    graph, state, voltage_pu, flow_count = island.graph, solved.state, solved.voltage_pu, 2 * len(terminals)
    gradient, unknown = island.compute_flow_gradients(terminals, state.voltage)
    gradient *= (state.is_live[graph.near_row[terminals]] & (graph.terminal[terminals] >> 1 != state.outage))[:, None]
    values = np.append(np.hstack([gradient.real, gradient.imag]), voltage_pu[rows])
    starts = np.append(4 * np.arange(flow_count), 4 * flow_count + np.arange(len(rows) + 1))
    shape = 2 * len(voltage_pu) + 2, flow_count + len(rows)
    columns = sparse.csc_array((values, np.append(unknown.repeat(2, axis=0), 2 * rows + 1), starts), shape)
    solution = _solve_columns(island, solved, columns)
    return np.vstack([solution[0:flow_count:2] + 1j * solution[1:flow_count:2], solution[flow_count:]])


def _solve_columns(island: Island, solved: _SolvedCase, columns: sparse.csc_array) -> FloatArray:
    """Return [column, row, (P, Q)]: the change per injection of the quantities whose gradients are ``columns``."""
    state, rows = solved.state, np.arange(len(solved.voltage_pu))
    factors = get_lane_factors(island.graph.pattern, island.factor_jacobian(state, solved.weight))
    solution = solve_sparse_columns(transpose_factors(factors), columns, rows).transpose(2, 0, 1)[: columns.shape[1]]
    return np.multiply(solution, np.column_stack([state.is_live, state.is_live & ~state.is_holding]), order="C")
