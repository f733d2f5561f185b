"""The gradient of a flow or a voltage after an outage, by the variables of the intact network's state.

With ``adjoint`` from the Jacobian of the solved outage, with its own reactive limits and slack, the gradient is that of

    value after + adjoint . (each bus's outflow before - its outflow after + the changes of its sources)

with the difference of the two states held constant. The lost element's terms are the largest. Those of any other
branch are in proportion to the change of its state, so most of them are negligible.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.solver.contingency.block_lu import build_lane_factors, solve_sparse_columns
from tdopf.solver.contingency.cases import CaseBuilder, Cases
from tdopf.solver.contingency.island import Island

_SETPOINT_TOLERANCE_PU = 1e-5  # A bus that is farther from its setpoint is at a reactive limit.
_LARGEST_RESERVE_SHARE = 3.0  # The shares of the slack have no derivative where the reserves vanish.


class Gradients(NamedTuple):
    """Per pair and per unit, without the gradient of the monitored value in the intact network."""

    by_lost_branch: ComplexArray  # [pair, end, (P, Q)], by the power into it.
    by_branch: ComplexArray  # [pair, branch, (angle difference, from voltage, to voltage)]
    by_voltage: ComplexArray  # [pair, bus]
    by_source: ComplexArray  # [pair, source, (P, Q)]
    branch: IntegerArray  # The network's row of each index on those axes.
    bus: IntegerArray
    source: IntegerArray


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
    graph, network, sources, count = island.graph, island.network, island.sources, len(island.graph.bus)
    near, far, is_live = graph.near_row, graph.far_row, phasor[graph.bus] != 0
    voltage = np.where(is_live, phasor[graph.bus], network.base_voltage)
    is_closed = is_live[near] & (graph.terminal >> 1 != cases.outage[case])
    transfer = is_closed * (network.mutual_admittance * voltage[far]).conj() * voltage[near]
    own_power = is_closed * network.own_admittance.conj() * abs(voltage[near]) ** 2
    shunt_power = island.shunt * abs(voltage) ** 2

    is_running, weight, changes = (
        np.ones(len(sources.p), bool),
        sources.weight[cases.direction[case]].copy(),
        cases.get_changes(case),
    )
    changed = np.searchsorted(island.source_rows, cases.change_source[changes])
    is_running[changed], weight[changed] = cases.change_is_running[changes], cases.change_weight_mw[changes]
    has_range, source_row = sources.q_limits[:, 1] > sources.q_limits[:, 0], sources.site_row[sources.site]
    has_range[sources.curve_source] = True
    is_holding = np.bincount(source_row, has_range & is_running, count) > 0
    is_holding &= abs(abs(voltage) - abs(network.base_voltage)) < _SETPOINT_TOLERANCE_PU
    factors = island.factor_jacobian(own_power, transfer, shunt_power, is_holding, weight, is_live)

    local, rows = graph.local_terminal[terminals], graph.row_of_bus[buses]
    after = _differentiate_power(own_power, transfer, abs(voltage[near]), abs(voltage[far]))
    unknown = np.column_stack([2 * near[local], 2 * near[local] + 1, 2 * far[local], 2 * far[local] + 1])
    gradient = after[local][:, [0, 1, 0, 2]] * [1, 1, -1, 1] * np.where(unknown & 1, abs(voltage[unknown >> 1]), 1.0)
    values = np.append(np.hstack([gradient.real, gradient.imag]), abs(voltage[rows]))
    starts = np.append(4 * np.arange(2 * len(local)), 8 * len(local) + np.arange(len(rows) + 1))
    columns = sparse.csc_array(
        (values, np.append(unknown.repeat(2, axis=0), 2 * rows + 1), starts), (2 * count + 2, len(starts) - 1)
    )
    transposed = build_lane_factors(graph.pattern, factors, np.float64, is_transposed=True)
    solution = solve_sparse_columns(transposed, columns, np.arange(count)).transpose(2, 0, 1)[: len(starts) - 1]
    adjoint = np.vstack(
        [solution[0 : 2 * len(local) : 2] + 1j * solution[1 : 2 * len(local) : 2], solution[2 * len(local) :]]
    )
    adjoint *= np.column_stack([is_live, is_live & ~is_holding])

    magnitude = abs(network.base_voltage)
    change = (
        is_closed[:, None] * _differentiate_power(island.own_power, island.transfer, magnitude[near], magnitude[far])
        - after
    )
    by_terminal = adjoint[:, near, :1] * change.real + adjoint[:, near, 1:] * change.imag
    by_terminal[np.arange(len(local)), local] -= change[local]
    from_ends = np.flatnonzero(graph.terminal & 1 == 0)
    to_ends = graph.local_terminal[graph.terminal[from_ends] + 1]
    shunt_change = 2 * island.shunt * (magnitude - abs(voltage))

    demand = (own_power + transfer).real.sum() + (shunt_power + network.load).real[is_live].sum()
    share = (demand - sources.p[is_running].sum()) * island.base_mva / (weight.sum() or np.inf)
    share = np.clip(share * (1 - 2 * cases.direction[case]), -_LARGEST_RESERVE_SHARE, _LARGEST_RESERVE_SHARE)
    is_sharing = builder.sources.is_generator[island.source_rows] & (weight > 0)
    lost_output = np.column_stack([np.where(is_running, share * is_sharing, 1.0), has_range | ~is_running])
    ports = graph.row_of_bus[cases.port_bus[case]]
    return Gradients(
        by_lost_branch=adjoint[:, ports] * (cases.open_terminal[case, :, None] >= 0),
        by_branch=by_terminal[:, from_ends] + by_terminal[:, to_ends][..., [0, 2, 1]] * [-1, 1, 1],
        by_voltage=adjoint[..., 0] * shunt_change.real + adjoint[..., 1] * shunt_change.imag,
        by_source=-adjoint[:, source_row] * lost_output,
        branch=graph.terminal[from_ends] >> 1,
        bus=graph.bus,
        source=island.source_rows,
    )


def _differentiate_power(
    own_power: ComplexArray, transfer: ComplexArray, near: FloatArray, far: FloatArray
) -> ComplexArray:
    """Return [terminal, (angle difference, near voltage, far voltage)]."""
    return np.column_stack([1j * transfer, (2 * own_power + transfer) / near, transfer / far])
