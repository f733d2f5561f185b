"""What a screening shows about the master's rows, and which rows follow it, as pure functions."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import get_current_limits
from tdopf.model.screening import FlowTable, ScreeningFindings, VoltageTable
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.options import SecurityOptions
from tdopf.solver.transmission.outage_rows import (
    VOLTAGE_MIRROR_PU,
    compute_pair_keys,
    decode_voltage_monitors,
    encode_voltage_monitors,
)

PRICED_SHARE = 0.99  # An element is priced if its rows' prices add up to this part of the price of its excess.
BINDING_SHARE = 1e-4  # A row binds if it has this part.


class RowState(NamedTuple):
    """The master's rows at the screened point, in per unit. ``outage_rows.py`` defines the terms."""

    outage: IntegerArray
    monitor: IntegerArray
    value: ComplexArray
    limit: FloatArray
    price_share: FloatArray  # The multiplier over the price of the excess.
    is_cut: BoolArray
    is_exact: BoolArray

    @property
    def excess(self) -> FloatArray:
        return abs(self.value) - self.limit


class Pairs(NamedTuple):
    """Pairs of an outage and a monitor, by element and then by falling relative excess."""

    outage: IntegerArray
    monitor: IntegerArray
    value: ComplexArray
    limit: FloatArray
    scale: FloatArray  # The unit of a relative excess: the limit of a flow, and 1 for a voltage.
    has_row: BoolArray
    is_exact: BoolArray  # Its row has the exact gradient.
    error: FloatArray  # Of the largest excess of its rows; 0 without one.
    price_share: FloatArray  # Of all of its rows.

    @property
    def excess(self) -> FloatArray:
        return abs(self.value) - self.limit

    def select_pairs(self, indices: IntegerArray | BoolArray) -> "Pairs":
        return Pairs._make(column[indices] for column in self)

    def find_rows(self, state: RowState) -> tuple[IntegerArray, IntegerArray]:
        """Return the rows of ``state`` that have a pair here, and the index of that pair."""
        keys, row_keys = compute_pair_keys(self.outage, self.monitor), compute_pair_keys(state.outage, state.monitor)
        rows, order = np.flatnonzero(np.isin(row_keys, keys)), np.argsort(keys)
        return rows, order[np.searchsorted(keys, row_keys[rows], sorter=order)]

    def label_elements(self) -> tuple[IntegerArray, IntegerArray]:
        """Return the first pair of each element, and each pair's index among the elements."""
        return np.unique(self.monitor >> 1, return_index=True, return_inverse=True)[1:]


class Assessment(NamedTuple):
    unpriced_excess: float  # The largest, as a part of its rating or in pu of voltage.
    # In $/h: by how much the cost with the true penalties exceeds the bound that the rows' multipliers give.
    gap: float
    largest_error_pu: float  # The largest change of an element's excess that correcting its rows can cause.
    hidden_penalty: float  # In $/h: the true penalties less those of the rows.


def collect_pairs(network: TransmissionNetwork, findings: ScreeningFindings, state: RowState) -> Pairs:
    """Return the candidates of ``findings``, and the pair of each row that still has a value after its outage."""
    terminal_count = 2 * len(network.branches.from_index)
    flows = FlowTable.concatenate_rows([findings.watched_flows, findings.flows])
    watched, buses = findings.watched_voltages, network.buses  # It has the nearer limit, and a row may have the other.
    other_limit_pu = np.where(watched.is_upper, buses.voltage_min_pu[watched.bus], buses.voltage_max_pu[watched.bus])
    other_side = replace(watched, limit_pu=other_limit_pu, is_upper=~watched.is_upper)
    voltages = VoltageTable.concatenate_rows([watched, findings.voltages, other_side])
    voltage = np.array([voltages.voltage_pu, voltages.limit_pu])
    voltage = np.where(voltages.is_upper, voltage, VOLTAGE_MIRROR_PU - voltage)
    outage = np.append(flows.outage, voltages.outage)
    monitor = np.append(flows.terminal, encode_voltage_monitors(terminal_count, voltages.bus, voltages.is_upper))
    value = np.append(flows.power_mva / network.base_mva, voltage[0])
    limit = np.append(flows.limit_mva / network.base_mva, voltage[1])
    count, distinct = len(outage), np.unique(compute_pair_keys(outage, monitor), return_index=True)[1]
    scale = np.where(monitor < terminal_count, limit, 1.0)
    (has_row, is_exact), (error, share) = np.zeros((2, count), np.bool_), np.zeros((2, count))
    pairs = Pairs(outage, monitor, value, limit, scale, has_row, is_exact, error, share)
    pairs = pairs.select_pairs(distinct[np.isfinite(limit[distinct])])
    rows, indices = pairs.find_rows(state)
    np.add.at(pairs.price_share, indices, state.price_share[rows])
    pairs.has_row[indices], pairs.is_exact[indices] = True, state.is_exact[rows]
    modelled = np.full(len(pairs.limit), -np.inf)
    np.maximum.at(modelled, indices, state.excess[rows])
    pairs.error[indices] = abs(pairs.excess - modelled)[indices]
    return pairs.select_pairs(np.lexsort((-pairs.excess, pairs.monitor >> 1)))


def assess_pairs(pairs: Pairs, state: RowState, excess_price: FloatArray, error_weight: float) -> Assessment:
    """``excess_price`` is that of each pair's element."""
    rows, indices = pairs.find_rows(state)
    void_gap = np.inf if (np.delete(state.price_share, rows) >= BINDING_SHARE).any() else 0.0  # Its limit is gone.
    if not len(pairs.outage):
        return Assessment(0.0, void_gap, 0.0, 0.0)
    (first, owner), excess = pairs.label_elements(), pairs.excess
    is_priced = np.bincount(owner, pairs.price_share) >= PRICED_SHARE
    is_binding = pairs.price_share >= BINDING_SHARE
    allowed = np.maximum.reduceat(np.where(is_binding & is_priced[owner], excess, 0.0), first).clip(0.0)

    share, modelled, is_cut = state.price_share[rows], state.excess[rows], state.is_cut[rows]
    change, modelled_worst = share * (excess[indices] - modelled), np.zeros(len(first))
    change[is_cut] = change[is_cut].clip(max=0.0)  # A cut stays as it is, unless it is too high.
    np.maximum.at(modelled_worst, owner[indices], modelled)
    gaps = (excess[first].clip(0.0) - modelled_worst - np.bincount(owner[indices], change, len(first))).clip(0.0)
    # An error also shows that the gradient has changed, which only an exact row can follow.
    gaps += error_weight * np.bincount(owner, pairs.price_share * pairs.error * pairs.is_exact)
    unpriced = (excess - allowed[owner]) / pairs.scale
    hidden_penalty = (excess[first].clip(0.0) - modelled_worst) @ excess_price[first]
    return Assessment(*map(float, (unpriced.max(), gaps @ excess_price[first] + void_gap, gaps.max(), hidden_penalty)))


def select_row_pairs(pairs: Pairs, terminal_count: int, options: SecurityOptions) -> Pairs:
    """Return the pairs that are rows from now on: those that bind, the worst, and the nearest other rows."""
    (first, owner), is_flow = pairs.label_elements(), pairs.monitor < terminal_count
    distance = (pairs.excess[first].clip(0.0)[owner] - pairs.excess) / pairs.scale
    distance /= np.where(is_flow, options.candidate_flow_distance, options.candidate_voltage_distance_pu)
    is_binding, rank = pairs.price_share >= BINDING_SHARE, np.arange(len(owner)) - first[owner]
    is_candidate = (rank < options.new_row_count) & (distance < 1)
    is_selected = is_binding | is_candidate
    # A row is often far from its limit only because a pass has overshot, and the next one would return to it.
    spare = np.flatnonzero(pairs.has_row & ~is_selected)
    is_selected[spare[np.argsort(distance[spare])[: int(options.spare_row_ratio * is_selected.sum()) + 1]]] = True
    order = np.lexsort((rank, ~is_binding & (rank > 0), ~is_selected, owner))
    return pairs.select_pairs(order[is_selected[order] & (rank < options.element_row_limit)])


def choose_exact_pairs(
    pairs: Pairs, excess_price: FloatArray, tolerated_gap: float, count_limit: int, options: SecurityOptions
) -> BoolArray:
    """Mark the pairs that are exact already, and those whose errors prevent the end of the passes."""
    severity = pairs.price_share * pairs.error * excess_price / (options.significant_error_share * tolerated_gap)
    is_violated = (pairs.excess > 0) & (pairs.price_share < PRICED_SHARE)
    severity = np.maximum(severity, is_violated * pairs.error / (pairs.scale * options.unpriced_tolerance))
    severity[pairs.is_exact] += 1
    is_exact = np.zeros(len(severity), np.bool_)
    is_exact[np.argsort(-severity, kind="stable")[:count_limit]] = True
    return is_exact & (severity >= 1)


def compute_backoff(pairs: Pairs, options: SecurityOptions) -> FloatArray:
    """Return by how much to lower the limit of each pair that is exceeded although it has a row and no price."""
    owner = pairs.label_elements()[1]
    is_unpriced = (np.bincount(owner, pairs.price_share) < PRICED_SHARE)[owner] & pairs.has_row
    return (
        options.backoff_gain * pairs.excess * (is_unpriced & (pairs.excess > options.unpriced_tolerance * pairs.scale))
    )


def compute_limit_slopes(network: TransmissionNetwork, pairs: Pairs) -> FloatArray:
    """Return the derivative of each limit by its terminal's voltage, which only a limit of the current has."""
    currents, slopes = get_current_limits(network.branches).ravel(), np.zeros(len(pairs.limit))
    rows = np.flatnonzero(pairs.monitor < len(currents))
    rows = rows[pairs.limit[rows] < network.branches.rating_mva[pairs.monitor[rows] >> 1] / network.base_mva]
    slopes[rows] = np.nan_to_num(currents[pairs.monitor[rows]] / network.base_mva, posinf=0.0)
    return slopes


def split_pairs(terminal_count: int, pairs: Pairs | RowState) -> tuple[IntegerArray, IntegerArray]:
    """Return [pair, (outage, terminal)] of the flows, and [pair, (outage, bus)] of the voltages."""
    is_flow = pairs.monitor < terminal_count
    bus = decode_voltage_monitors(terminal_count, pairs.monitor[~is_flow])[0]
    return np.column_stack([pairs.outage, pairs.monitor])[is_flow], np.column_stack([pairs.outage[~is_flow], bus])
