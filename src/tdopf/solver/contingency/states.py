"""Completes the solved cases to states of the whole network, and hands them to a consumer."""

from collections import Counter

import numpy as np

from tdopf.lanes import LANE_COUNT
from tdopf.model.arrays import ComplexArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import OutageStates, StateConsumer
from tdopf.solver.contingency.cases import Cases
from tdopf.solver.contingency.graph import IslandGraph, NetworkGraph
from tdopf.solver.contingency.lane_solver import FinishedLanes


class StateAssembler:
    """An outage with one case is consumed in its lane, without a copy. The others are merged first."""

    def __init__(self, point: OperatingPoint, graph: NetworkGraph, cases: Cases, consume_states: StateConsumer) -> None:
        self._graph, self._cases, self._consume_states = graph, cases, consume_states
        self._base_pu = point.compute_phasors()
        self._missing_count = Counter(cases.outage.tolist())  # Of each outage's cases.
        self._is_single = np.bincount(cases.outage)[cases.outage] == 1
        self._partial_states: dict[int, ComplexArray] = {}
        self._merged_states: dict[int, ComplexArray] = {}

    def add_lanes(self, graph: IslandGraph, finished: FinishedLanes) -> None:
        cases, voltage, row_count = self._cases, finished.voltage, len(graph.bus)
        voltage[row_count:] = self._base_pu[graph.bus_order[row_count:]].view(float).reshape(-1, 2, 1)
        for lane, case in zip(finished.lanes.tolist(), finished.cases.tolist(), strict=True):
            voltage[graph.row_of_bus[self._list_lost_buses(case)], :, lane] = 0.0
        is_single = self._is_single[finished.cases]
        single, others = (
            OutageStates(cases.outage[finished.cases[mask]], finished.lanes[mask], graph.bus_order, voltage)
            for mask in (is_single, ~is_single)
        )
        for case, state in zip(finished.cases[~is_single].tolist(), others.voltage_pu, strict=True):
            self._merge_case(case, state)
        if is_single.any():
            self._consume_states(single)

    def add_lost_island(self, case: int) -> None:
        state = self._base_pu.copy()
        state[self._list_lost_buses(case)] = 0
        self._merge_case(case, state)

    def flush_batch(self) -> None:
        if states := self._merged_states:
            self._consume_states(OutageStates.from_phasors(np.array(list(states)), np.array(list(states.values()))))
            states.clear()

    def _list_lost_buses(self, case: int) -> IntegerArray:
        cases, graph, (start, stop) = self._cases, self._graph, self._cases.lost_range[case]
        if cases.is_inverted[case]:
            return np.flatnonzero((graph.island == cases.island[case]) & ((graph.rank < start) | (graph.rank >= stop)))
        return graph.bus_of_rank[start:stop]

    def _merge_case(self, case: int, state: ComplexArray) -> None:
        outage = int(self._cases.outage[case])
        if (earlier := self._partial_states.pop(outage, None)) is not None:
            np.copyto(state, earlier, where=self._graph.island != self._cases.island[case])
        self._missing_count[outage] -= 1
        (self._partial_states if self._missing_count[outage] else self._merged_states)[outage] = state
        if len(self._merged_states) == LANE_COUNT:
            self.flush_batch()
