"""Assembles the solved cases into states of the whole network, and hands them to a consumer in batches."""

from collections import Counter

import numpy as np

from tdopf.lanes import LANE_COUNT
from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import OutageStates, StateConsumer
from tdopf.solver.contingency.cases import Cases
from tdopf.solver.contingency.graph import IslandGraph, NetworkGraph
from tdopf.solver.contingency.lane_solver import FinishedLanes
from tdopf.solver.linalg.compilation import compile_in_place, keep_loop_rolled

BATCH_SIZE = LANE_COUNT


class StateAssembler:
    def __init__(self, point: OperatingPoint, graph: NetworkGraph, cases: Cases, consume_states: StateConsumer) -> None:
        self._graph, self._cases, self._consume_states = graph, cases, consume_states
        self._base_pu = point.compute_phasors()
        self._outages = list[int]()
        self._batch: ComplexArray = np.empty((BATCH_SIZE, len(self._base_pu)), complex)
        self._missing_count = Counter(cases.outage.tolist())  # Of each outage's cases.
        self._partial_states: dict[int, ComplexArray] = {}  # Of outages that affect several islands.

    def add_lanes(self, graph: IslandGraph, finished: FinishedLanes) -> None:
        start = 0
        while start < len(finished.lanes):
            first = len(self._outages)
            lanes = finished.lanes[start : start + BATCH_SIZE - first]
            _copy_lanes(finished.voltage, lanes, graph.bus, graph.other_buses, self._base_pu, self._batch[first:])
            for slot, case in enumerate(finished.cases[start : start + len(lanes)].tolist(), first):
                self._complete_case(case, slot)
            start += len(lanes)
            if len(self._outages) == BATCH_SIZE:
                self.flush_batch()

    def add_lost_island(self, case: int) -> None:
        self._batch[len(self._outages)] = self._base_pu
        self._complete_case(case, len(self._outages))
        if len(self._outages) == BATCH_SIZE:
            self.flush_batch()

    def flush_batch(self) -> None:
        if self._outages:
            self._consume_states(OutageStates(np.array(self._outages), self._batch[: len(self._outages)]))
            self._outages.clear()

    def _complete_case(self, case: int, slot: int) -> None:
        cases, graph, state = self._cases, self._graph, self._batch[slot]
        outage, (start, stop) = int(cases.outage[case]), cases.lost_range[case]
        if cases.is_inverted[case]:
            state[(graph.island == cases.island[case]) & ((graph.rank < start) | (graph.rank >= stop))] = 0
        elif start < stop:
            state[graph.bus_of_rank[start:stop]] = 0
        if (earlier := self._partial_states.pop(outage, None)) is not None:
            np.copyto(state, earlier, where=graph.island != cases.island[case])
        self._missing_count[outage] -= 1
        if self._missing_count[outage]:
            self._partial_states[outage] = state.copy()
            return
        if slot != len(self._outages):
            self._batch[len(self._outages)] = state
        self._outages.append(outage)


@compile_in_place
def _copy_lanes(
    voltage: FloatArray,
    lanes: IntegerArray,
    bus_of_row: IntegerArray,
    other_buses: IntegerArray,
    base: ComplexArray,
    states: ComplexArray,
) -> None:
    """``voltage`` is larger than the states that it fills, so it is the one that is read in order."""
    for row, bus in enumerate(bus_of_row):
        for slot, lane in enumerate(lanes):
            keep_loop_rolled()
            states[slot, np.uint64(bus)] = complex(voltage[row, 0, np.uint64(lane)], voltage[row, 1, np.uint64(lane)])
    for slot in range(len(lanes)):
        for bus in other_buses:
            states[slot, bus] = base[bus]
