"""Turns outages into power flow cases: one for each AC island that an outage affects."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray, expand_counts
from tdopf.model.contingency import OperatingPoint, get_outage
from tdopf.model.screening import OutageTable
from tdopf.model.transmission import compute_consumer_load
from tdopf.solver.contingency.graph import analyze_network
from tdopf.solver.contingency.sources import UnitReserves, list_sources
from tdopf.solver.contingency.topology import Topology


@dataclass(frozen=True, slots=True)
class Cases:
    """A case's lost buses are those with a rank in ``lost_range``, or the rest of its island if ``is_inverted``."""

    outage: IntegerArray
    island: IntegerArray
    lost_range: IntegerArray  # [case, (start, stop)]
    is_inverted: BoolArray
    # Its two *ports* are the ends of the open branch, or twice the bus of a source that stops.
    port_bus: IntegerArray  # [case, port]
    open_terminal: IntegerArray  # [case, port]; -1 without an open branch, and at a lost bus.
    lost_shunt_mva: ComplexArray  # [case, port]: consumed at 1 pu. It ends with ``open_terminal``.
    lost_load_mva: ComplexArray
    direction: IntegerArray  # The row of ``CaseBuilder.reserve_mw`` by which the sources share the slack.
    change_start: IntegerArray  # Each case's first index into the sources that stop or have another weight.
    change_source: IntegerArray
    change_is_running: BoolArray
    change_weight_mw: FloatArray
    reserve_mw: FloatArray  # [case, (upward, downward)], of all running sources.
    base_mw: FloatArray  # Their output before the outage.

    @property
    def is_energised(self) -> BoolArray:
        return ~self.is_inverted | (self.lost_range[:, 1] > self.lost_range[:, 0])

    def get_changes(self, case: int) -> slice:
        return slice(self.change_start[case], self.change_start[case + 1])


@dataclass(frozen=True, slots=True)
class _Separation:
    """What each case disconnects."""

    outage: IntegerArray
    island: IntegerArray
    lost_range: IntegerArray
    is_inverted: BoolArray
    is_searched: BoolArray  # It comes from ``Topology``.
    stopped_case: IntegerArray  # With ``stopped_source``, distinct pairs in ascending order.
    stopped_source: IntegerArray


class CaseBuilder:
    """Most outages stop no converter, and leave a generator in the larger part. Their cases need no graph search."""

    def __init__(self, point: OperatingPoint) -> None:
        self._network = network = replace(point.network, dc_lines=None)
        self.sources = sources = list_sources(point)
        self.graph = analyze_network(network, sources)
        self.source_island = self.graph.island[sources.bus]
        self._topology = Topology(network, sources, self.graph.island)
        self._reserves = UnitReserves(network.generators, sources, self.graph.island)
        self.reserve_mw = self._reserves.compute_intact_reserves() * sources.in_service

    def list_cases(self, outages: IntegerArray) -> tuple[OutageTable, Cases]:
        """Return the losses of the ascending ``outages``, all marked as converged, and their cases."""
        network, sources, separation = self._network, self.sources, self._separate_outages(outages)
        count, stopped_case, stopped = len(separation.outage), separation.stopped_case, separation.stopped_source
        lost_case, lost_bus = self._list_lost_buses(separation)
        port_bus, open_terminal, lost_shunt_mva, lost_load_mva = self._list_ports(separation)

        def sum_lost(values: FloatArray) -> FloatArray:
            return np.bincount(lost_case, values[lost_bus], count).astype(float)

        def sum_stopped(values: FloatArray) -> FloatArray:
            return np.bincount(stopped_case, values[stopped], count).astype(float)

        def sum_running(values: FloatArray) -> FloatArray:
            totals = np.bincount(self.source_island, values * sources.in_service, len(self.graph.root))
            return totals[separation.island] - sum_stopped(values)

        def sum_by_outage(values: FloatArray) -> FloatArray:
            return np.bincount(np.searchsorted(outages, separation.outage), values, len(outages)).astype(float)

        load_mw, consumer_mw = network.buses.load_mw, compute_consumer_load(network.buses).real
        generator_mw, branch_load_mw = sources.p_mw * sources.is_generator, lost_load_mva.real.sum(axis=1)
        table = OutageTable(
            outages,
            np.ones(len(outages), bool),
            sum_by_outage(sum_lost(np.ones(len(load_mw)))).astype(np.int64),
            sum_by_outage(sum_lost(consumer_mw) - sum_stopped(generator_mw.clip(max=0)) + branch_load_mw),
            sum_by_outage(sum_stopped(generator_mw.clip(min=0)) + sum_lost((consumer_mw - load_mw).clip(min=0))),
        )
        direction = (sum_stopped(sources.p_mw) < sum_lost(load_mw) + branch_load_mw).astype(np.int64)
        reserve_mw = np.column_stack([sum_running(values) for values in self.reserve_mw])
        start, source, is_running, weight_mw = self._list_changes(separation, direction, reserve_mw)
        return table, Cases(
            outage=separation.outage,
            island=separation.island,
            lost_range=separation.lost_range,
            is_inverted=separation.is_inverted,
            port_bus=port_bus,
            open_terminal=open_terminal,
            lost_shunt_mva=lost_shunt_mva,
            lost_load_mva=lost_load_mva,
            direction=direction,
            change_start=start,
            change_source=source,
            change_is_running=is_running,
            change_weight_mw=weight_mw,
            reserve_mw=reserve_mw,
            base_mw=sum_running(sources.p_mw),
        )

    def find_energised_buses(self, cases: Cases, case: int) -> BoolArray:
        rank, (start, stop) = self.graph.rank, cases.lost_range[case]
        return (self.graph.island == cases.island[case]) & (
            ((start <= rank) & (rank < stop)) == cases.is_inverted[case]
        )

    def _separate_outages(self, outages: IntegerArray) -> _Separation:
        sources, graph, branches = self.sources, self.graph, self._network.branches
        island = graph.island[np.append(branches.from_index, self._network.generators.bus_index)[outages]]
        is_branch, lost_range = outages < len(branches.from_index), np.zeros((len(outages), 2), np.int64)
        lost_range[is_branch] = graph.bridge_range[outages[is_branch]]
        case, source = self._list_stopped_sources(outages, lost_range)
        is_supplier = sources.in_service & sources.is_generator & (sources.reserve_mw[0] > 0)
        supplier_count = np.bincount(self.source_island, is_supplier, len(graph.root))[island]
        is_searched = np.bincount(case, is_supplier[source], len(outages)) == supplier_count
        is_searched |= 2 * (lost_range[:, 1] - lost_range[:, 0]) == graph.island_size[island]
        is_searched[case[~sources.is_generator[source] | (self.source_island[source] != island[case])]] = True

        kept, is_kept_pair = np.flatnonzero(~is_searched), ~is_searched[case]
        columns: list[tuple[np.ndarray, ...]] = [
            (outages[kept], island[kept], lost_range[kept], is_searched[kept], is_searched[kept])
        ]
        pairs, count = [(np.searchsorted(kept, case[is_kept_pair]), source[is_kept_pair])], len(kept)
        for index in np.flatnonzero(is_searched).tolist():
            for each in self._topology.list_affected_islands(get_outage(self._network, int(outages[index]))):
                is_split = each.is_lost.any() and each.is_energised.any()
                row = outages[index], each.label, lost_range[index] * is_split, each.is_lost[graph.root[each.label]]
                columns.append(tuple(np.array([value]) for value in (*row, True)))
                pairs.append((np.full(each.is_stopped.sum(), count), np.flatnonzero(each.is_stopped)))
                count += 1
        return _Separation(*map(np.concatenate, (*zip(*columns, strict=True), *zip(*pairs, strict=True))))

    def _list_stopped_sources(
        self, outages: IntegerArray, lost_range: IntegerArray
    ) -> tuple[IntegerArray, IntegerArray]:
        """Return the pairs (index into ``outages``, source) that stop directly, or with their bus."""
        sources, generators = self.sources, self._network.generators
        rows = np.flatnonzero(sources.in_service)
        rows = rows[np.argsort(self.graph.rank[sources.bus[rows]], kind="stable")]
        start, stop = np.searchsorted(self.graph.rank[sources.bus[rows]], lost_range.T)
        case, offset = expand_counts(stop - start)
        keys, running = [case * len(sources.bus) + rows[start[case] + offset]], np.flatnonzero(generators.in_service)
        causes: list[np.ndarray] = [len(self._network.branches.from_index) + running]
        for cause in causes if generators.branch_index is None else [*causes, generators.branch_index[running]]:
            is_screened = np.isin(cause, outages)
            keys.append(np.searchsorted(outages, cause[is_screened]) * len(sources.bus) + running[is_screened])
        return np.divmod(np.unique(np.concatenate(keys)), len(sources.bus))

    def _list_lost_buses(self, separation: _Separation) -> tuple[IntegerArray, IntegerArray]:
        graph, (start, stop), is_inverted = self.graph, separation.lost_range.T, separation.is_inverted
        size = np.where(is_inverted, graph.island_size[separation.island] - (stop - start), stop - start)
        case, offset = expand_counts(size)
        rank = np.where(is_inverted, graph.rank[graph.root[separation.island]], start)[case] + offset
        return case, graph.bus_of_rank[rank + (is_inverted[case] & (rank >= start[case])) * (stop - start)[case]]

    def _list_ports(self, separation: _Separation) -> tuple[IntegerArray, IntegerArray, ComplexArray, ComplexArray]:
        branches, graph, count = self._network.branches, self.graph, len(separation.outage)
        port_bus = np.repeat(graph.root[separation.island], 2).reshape(-1, 2)
        stopping, first = np.unique(separation.stopped_case, return_index=True)
        port_bus[stopping] = self.sources.bus[separation.stopped_source[first], None]
        cases = np.flatnonzero(separation.outage < len(branches.from_index))
        cases = cases[graph.island[branches.from_index[separation.outage[cases]]] == separation.island[cases]]
        rows, open_terminal = separation.outage[cases], np.full((count, 2), -1)
        port_bus[cases] = np.column_stack([branches.from_index[rows], branches.to_index[rows]])
        open_terminal[cases] = 2 * rows[:, None] + np.arange(2)
        rank, lost_range = graph.rank[port_bus], separation.lost_range
        open_terminal[
            ((lost_range[:, :1] <= rank) & (rank < lost_range[:, 1:])) != separation.is_inverted[:, None]
        ] = -1
        shunt_mva, load_mva = (
            np.zeros((count, 2), complex) if values is None else np.append(values, 0j)[open_terminal]
            for values in (branches.bus_shunt_mva, branches.bus_load_mva)
        )
        return port_bus, open_terminal, shunt_mva.conj(), load_mva

    def _list_changes(
        self, separation: _Separation, direction: IntegerArray, total_mw: FloatArray
    ) -> tuple[IntegerArray, IntegerArray, BoolArray, FloatArray]:
        """Return the fields ``change_*`` of ``Cases``. Correct ``total_mw`` where the other reserves change."""
        sources, case, source = self.sources, separation.stopped_case, separation.stopped_source
        columns = [(case, source, np.zeros(len(case), bool), np.zeros(len(case)))]
        for index in np.union1d(case[self._reserves.is_in_unit[source]], np.flatnonzero(separation.is_searched)):
            is_stopped = np.zeros(len(sources.bus), bool)
            is_stopped[source[case == index]] = True
            is_running = sources.in_service & ~is_stopped & (self.source_island == separation.island[index])
            reserve_mw = self._reserves.compute_reserves(is_running, is_stopped) * is_running
            total_mw[index], weight_mw = reserve_mw.sum(axis=1), reserve_mw[direction[index]]
            if not weight_mw.any():  # Only loads and condensers remain, so any slack is reported as a shortage.
                weight_mw = (is_running & ~sources.is_fixed).astype(float)
            rows = np.flatnonzero(is_running & (weight_mw != self.reserve_mw[direction[index]]))
            columns.append((np.full(len(rows), index), rows, is_running[rows], weight_mw[rows]))
        case, source, is_running, weight_mw = map(np.concatenate, zip(*columns, strict=True))
        order = np.argsort(case, kind="stable")
        start = np.searchsorted(case[order], np.arange(len(direction) + 1))
        return start, source[order], is_running[order], weight_mw[order]
