"""A request for N-1 screening and its findings, as arrays. docs/reference/security.md defines the power flows.

An *outage index* is a branch's row, or the count of branches plus a generator's row. A *terminal* is ``2 * branch`` at
the from bus, and ``2 * branch + 1`` at the to bus. The limits are those of the operating point's network; see
``apply_post_outage_limits``.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, fields, replace
from typing import Self

import numpy as np

from tdopf.lanes import allocate_lanes
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray

_SHARD_SIZE_MIN = 250_000  # Outages times buses: about 10 ms, or a few sweeps of the lanes in a large network.
_SHARD_SIZE_MAX = 20_000_000  # About a second.
# A shard lasts at least as long as its slowest outage. So a process gets two only at this multiple of the minimum.
_SECOND_SHARD_RATIO = 8
_OUTAGES_PER_MARGIN, _OUTAGES_PER_GRADIENT = 300, 30  # As many take the same time.


def _create_empty_indices() -> IntegerArray:
    return np.zeros(0, np.int64)


def _create_empty_pairs() -> IntegerArray:
    return np.zeros((0, 2), np.int64)


@dataclass(frozen=True, slots=True)
class ScreeningQuery:
    """It has three independent parts: the findings of ``outages``, margins, and gradients."""

    outages: IntegerArray = field(
        default_factory=_create_empty_indices
    )  # Distinct outage indices, of elements in service.
    # Every pair with a larger excess is listed. An excess is negative inside the limit.
    listed_overload: float = 0.01  # Relative to the rating.
    listed_voltage_excess_pu: float = 0.01
    # So are each branch's and each voltage limit's ``candidate_count`` worst pairs with an excess above these.
    candidate_overload: float = np.inf
    candidate_voltage_excess_pu: float = np.inf
    candidate_count: int = 0
    # [pair, (outage index, terminal or bus index)]: distinct pairs whose values are returned whatever their excess,
    # if the outage affects their island.
    watched_terminals: IntegerArray = field(default_factory=_create_empty_pairs)
    watched_buses: IntegerArray = field(default_factory=_create_empty_pairs)
    is_coarse: bool = False  # Outages without a watched pair may stop at ``coarse_mismatch_tolerance_pu``.
    # Distinct outage indices, whose margins against a collapse are measured at this fraction of each outage.
    margin_outages: IntegerArray = field(default_factory=_create_empty_indices)
    margin_fraction: float = 1.0
    # [pair, (outage index, *monitor*)]: distinct pairs whose exact gradients are returned. A monitor is a terminal, or
    # the count of terminals plus a bus index. A gradient has at most ``term_limit`` terms, above ``smallest_term``.
    gradient_pairs: IntegerArray = field(default_factory=_create_empty_pairs)
    smallest_term: float = 0.0
    term_limit: int = 0

    def select_outages(self, outages: IntegerArray) -> Self:
        """Return the query of the findings of ``outages``, without margins and gradients."""
        watched = self.watched_terminals, self.watched_buses
        terminals, buses = (pairs[np.isin(pairs[:, 0], outages)] for pairs in watched)
        query = replace(self, margin_outages=self.margin_outages[:0], gradient_pairs=self.gradient_pairs[:0])
        return replace(query, outages=outages, watched_terminals=terminals, watched_buses=buses)

    def estimate_size(self, bus_count: int) -> int:
        """Return the work, in units of one outage's findings at one bus."""
        count = len(self.outages) + _OUTAGES_PER_MARGIN * len(self.margin_outages)
        return bus_count * (count + _OUTAGES_PER_GRADIENT * len(np.unique(self.gradient_pairs[:, 0])))

    def list_shards(self, bus_count: int, process_count: int) -> list[Self]:
        """Return at least one shard. The slowest part comes first.

        The shards of a part are interleaved, because slow outages are often adjacent.
        """
        if self.estimate_size(bus_count) < 2 * _SHARD_SIZE_MIN:
            return [self]

        def divide_outages(outages: IntegerArray, weight: int, shard_limit: int = process_count) -> list[IntegerArray]:
            count = min(max(weight * len(outages) * bus_count // _SHARD_SIZE_MIN, 1), shard_limit, len(outages))
            return [outages[start::count] for start in range(count)]

        empty, pairs = self.select_outages(self.outages[:0]), self.gradient_pairs
        margin_shards = divide_outages(self.margin_outages, _OUTAGES_PER_MARGIN)
        gradient_shards = divide_outages(np.unique(pairs[:, 0]), _OUTAGES_PER_GRADIENT)
        size = len(self.outages) * bus_count
        shards_per_process = 2 if size >= 2 * process_count * _SECOND_SHARD_RATIO * _SHARD_SIZE_MIN else 1
        outage_shards = divide_outages(
            self.outages, 1, max(shards_per_process * process_count, size // _SHARD_SIZE_MAX)
        )
        return [
            *(replace(empty, margin_outages=outages) for outages in margin_shards),
            *(replace(empty, gradient_pairs=pairs[np.isin(pairs[:, 0], outages)]) for outages in gradient_shards),
            *map(self.select_outages, outage_shards),
        ]


@dataclass(frozen=True, slots=True)
class _Table:
    outage: IntegerArray

    def select_rows(self, rows: IntegerArray | BoolArray | slice) -> Self:
        return type(self)(*(getattr(self, column.name)[rows] for column in fields(self)))

    @classmethod
    def concatenate_rows(cls, tables: Sequence[Self]) -> Self:
        return cls(*(np.concatenate([getattr(table, column.name) for table in tables]) for column in fields(cls)))


@dataclass(frozen=True, slots=True)
class OutageTable(_Table):
    """One row per outage, in ascending order. One that has not converged has no rows in any other table."""

    is_converged: BoolArray
    lost_bus_count: IntegerArray
    lost_load_mw: FloatArray
    lost_generation_mw: FloatArray


@dataclass(frozen=True, slots=True)
class FlowTable(_Table):
    """Sorted by outage, then terminal. A branch that is open or de-energised has no row."""

    terminal: IntegerArray
    power_mva: ComplexArray  # Into the branch.
    limit_mva: FloatArray  # At the voltage after the outage.

    @property
    def excess(self) -> FloatArray:
        return np.abs(self.power_mva) / self.limit_mva - 1

    @property
    def element(self) -> IntegerArray:
        return self.terminal >> 1


@dataclass(frozen=True, slots=True)
class VoltageTable(_Table):
    """Sorted by outage, then bus. A bus that is de-energised has no row."""

    bus: IntegerArray
    voltage_pu: FloatArray
    limit_pu: FloatArray  # The limit with the larger excess.
    is_upper: BoolArray

    @property
    def excess(self) -> FloatArray:
        return np.where(self.is_upper, 1, -1) * (self.voltage_pu - self.limit_pu)

    @property
    def element(self) -> IntegerArray:
        return 2 * self.bus + self.is_upper


@dataclass(frozen=True, slots=True)
class ShortageTable(_Table):
    """One row per outage and island whose running sources cannot balance it, sorted by outage. Values are totals."""

    required_mw: FloatArray
    limit_mw: FloatArray  # Of Pmax if required_mw is above it, and otherwise of Pmin.
    base_mw: FloatArray


@dataclass(frozen=True, slots=True)
class MarginTable(_Table):
    """Per unit, and sorted by outage. An outage whose margin is large, or cannot be found, has no row."""

    bus: IntegerArray
    margin: FloatArray  # The further load that ``bus`` could take. It is negative beyond the collapse.
    factor: FloatArray  # [row, end of the lost branch, (P, Q)]: its derivatives by the power into that branch.


@dataclass(frozen=True, slots=True)
class MarginTermTable(_Table):
    """The largest other derivatives of the margins, by the master's variables. Sorted by outage."""

    variable: IntegerArray
    coefficient: FloatArray


@dataclass(frozen=True, slots=True)
class GradientTable(_Table):
    """Per unit, and sorted by monitor, then outage.

    A pair has no row without a power flow, in another island, or where the smaller part of a split island survives.
    """

    monitor: IntegerArray
    factor: ComplexArray  # As in ``MarginTable``.


@dataclass(frozen=True, slots=True)
class GradientTermTable(_Table):
    """The largest other derivatives of those pairs, by the master's variables. Sorted likewise."""

    monitor: IntegerArray
    variable: IntegerArray
    coefficient: ComplexArray


@dataclass(frozen=True, slots=True)
class ScreeningFindings:
    outages: OutageTable
    flows: FlowTable  # Of each branch, only the end with the higher loading.
    voltages: VoltageTable
    shortages: ShortageTable
    watched_flows: FlowTable
    watched_voltages: VoltageTable
    margins: MarginTable
    margin_terms: MarginTermTable
    gradients: GradientTable
    gradient_terms: GradientTermTable


@dataclass(frozen=True, slots=True)
class OutageStates:
    """Solved power flows, one per SIMD lane. The arrays are valid only during the call that receives them."""

    outage: IntegerArray
    lane: IntegerArray  # Of each outage. The other lanes have arbitrary values.
    bus: IntegerArray  # Every bus once, in an order that keeps neighbours close.
    # [entry of ``bus``, (real, imaginary), lane]: the phasor, which is 0 where de-energised. An island that the outage
    # does not affect keeps its own.
    voltage_lanes: FloatArray

    @classmethod
    def from_phasors(cls, outage: IntegerArray, voltage_pu: ComplexArray) -> Self:
        """``voltage_pu`` is [outage, bus], with at most ``LANE_COUNT`` outages."""
        count, bus_count = voltage_pu.shape
        voltage_lanes = allocate_lanes(np.float64, bus_count, 2)
        voltage_lanes[:, 0, :count], voltage_lanes[:, 1, :count] = voltage_pu.real.T, voltage_pu.imag.T
        return cls(outage, np.arange(count), np.arange(bus_count), voltage_lanes)

    @property
    def voltage_pu(self) -> ComplexArray:
        """[outage, bus], as a new array."""
        voltage_pu = np.empty((len(self.lane), len(self.bus)), complex)
        for phasors, lane in zip(voltage_pu, self.lane, strict=True):
            phasors[self.bus] = self.voltage_lanes[..., lane].copy().view(complex)[:, 0]
        return voltage_pu


StateConsumer = Callable[[OutageStates], None]


def create_empty_findings() -> ScreeningFindings:
    indices, floats, flags = np.zeros(0, np.int64), np.zeros(0), np.zeros(0, bool)
    flows, voltages = (
        FlowTable(indices, indices, np.zeros(0, complex), floats),
        VoltageTable(indices, indices, floats, floats, flags),
    )
    outages, shortages = (
        OutageTable(indices, flags, indices, floats, floats),
        ShortageTable(indices, floats, floats, floats),
    )
    margins = MarginTable(indices, indices, floats, np.zeros((0, 2, 2))), MarginTermTable(indices, indices, floats)
    gradients = GradientTable(indices, indices, np.zeros((0, 2, 2), complex))
    terms = GradientTermTable(indices, indices, indices, np.zeros(0, complex))
    return ScreeningFindings(outages, flows, voltages, shortages, flows, voltages, *margins, gradients, terms)


def merge_findings(query: ScreeningQuery, parts: Sequence[ScreeningFindings]) -> ScreeningFindings:
    """Return the findings of ``query`` from those of its shards. They do not depend on the shards or on their order."""
    outages = OutageTable.concatenate_rows([part.outages for part in parts])
    shortages = ShortageTable.concatenate_rows([part.shortages for part in parts])
    flows = FlowTable.concatenate_rows([part.flows for part in parts])
    voltages = VoltageTable.concatenate_rows([part.voltages for part in parts])
    flows, voltages = select_listed_rows(query, flows, voltages)
    margins = MarginTable.concatenate_rows([part.margins for part in parts])
    terms = MarginTermTable.concatenate_rows([part.margin_terms for part in parts])
    gradients = GradientTable.concatenate_rows([part.gradients for part in parts])
    gradient_terms = GradientTermTable.concatenate_rows([part.gradient_terms for part in parts])
    return ScreeningFindings(
        outages.select_rows(np.argsort(outages.outage)),
        _sort_flows(flows),
        _sort_voltages(voltages),
        shortages.select_rows(np.lexsort((shortages.base_mw, shortages.required_mw, shortages.outage))),
        _sort_flows(FlowTable.concatenate_rows([part.watched_flows for part in parts])),
        _sort_voltages(VoltageTable.concatenate_rows([part.watched_voltages for part in parts])),
        margins.select_rows(np.argsort(margins.outage)),
        terms.select_rows(np.argsort(terms.outage, kind="stable")),
        gradients.select_rows(np.lexsort((gradients.outage, gradients.monitor))),
        gradient_terms.select_rows(np.lexsort((gradient_terms.outage, gradient_terms.monitor))),
    )


def select_listed_rows(
    query: ScreeningQuery, flows: FlowTable, voltages: VoltageTable
) -> tuple[FlowTable, VoltageTable]:
    flow_thresholds = query.listed_overload, query.candidate_overload
    voltage_thresholds = query.listed_voltage_excess_pu, query.candidate_voltage_excess_pu
    return (
        flows.select_rows(_find_listed_rows(flows, *flow_thresholds, query.candidate_count)),
        voltages.select_rows(_find_listed_rows(voltages, *voltage_thresholds, query.candidate_count)),
    )


def _sort_flows(flows: FlowTable) -> FlowTable:
    return flows.select_rows(np.lexsort((flows.terminal, flows.outage)))


def _sort_voltages(voltages: VoltageTable) -> VoltageTable:
    return voltages.select_rows(np.lexsort((voltages.bus, voltages.outage)))


def _find_listed_rows(
    table: FlowTable | VoltageTable, listed_excess: float, candidate_excess: float, candidate_count: int
) -> BoolArray:
    excess, element = table.excess, table.element
    is_listed = excess > listed_excess
    if not is_listed.all():
        order = np.lexsort((table.outage, -excess, element))
        rank = np.arange(len(order)) - np.searchsorted(element[order], element[order])
        is_listed[order[(rank < candidate_count) & (excess[order] > candidate_excess)]] = True
    return is_listed
