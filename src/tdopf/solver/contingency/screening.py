"""Screens outages: each one's cases run in SIMD lanes, and Newton's method decides those that do not converge there."""

from collections import Counter
from collections.abc import Generator, Iterator
from dataclasses import replace
from functools import cached_property

import numpy as np

from tdopf.lanes import allocate_lanes
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.minimal import build_minimal_network
from tdopf.model.screening import (
    GradientTable,
    GradientTermTable,
    MarginTable,
    MarginTermTable,
    ScreeningFindings,
    ScreeningQuery,
    ShortageTable,
    StateConsumer,
    create_empty_findings,
    merge_findings,
)
from tdopf.model.solution import TransmissionSolution
from tdopf.solver.contingency.cases import CaseBuilder, Cases
from tdopf.solver.contingency.factors import OutageFactors
from tdopf.solver.contingency.fallback import FallbackSolver
from tdopf.solver.contingency.findings import FindingsCollector
from tdopf.solver.contingency.gradients import (
    VOLTAGE_PER_POWER,
    compute_gradients,
    compute_margin_gradients,
    list_gradient_terms,
)
from tdopf.solver.contingency.island import Island
from tdopf.solver.contingency.lane_solver import FinishedLanes, LaneSolver
from tdopf.solver.contingency.states import StateAssembler
from tdopf.solver.options import ContingencyOptions, choose_contingency_options
from tdopf.solver.transmission.formulation import build_formulation

_SMALLEST_TERM, _MARGIN_TERM_LIMIT = 1e-3, 100  # Of the gradient of each margin.

_Steps = Generator[None, None, list[ScreeningFindings]]  # It yields after each step, and returns parts of the findings.


class OutageScreener:
    """Keeps the factorizations of one operating point. One thread at a time may use it."""

    def __init__(self, point: OperatingPoint, options: ContingencyOptions | None = None) -> None:
        self._point, self._builder = point, CaseBuilder(point)
        self._options = options or choose_contingency_options(len(point.network.buses.number))
        self._model = build_formulation(replace(point.network, dc_lines=None))
        self._islands: dict[int, Island] = {}
        self._lane_solvers: dict[int, LaneSolver] = {}
        self.work_counts = Counter[str]()  # Totals of "sweeps", "lane_steps" and "fallbacks".

    def screen_outages(self, query: ScreeningQuery, consume_states: StateConsumer | None = None) -> ScreeningFindings:
        """An outage's findings and state do not depend on the others. Each converged state is consumed once."""
        *_, findings = self.iterate_screening(query, consume_states)
        assert findings
        return findings

    def iterate_screening(
        self, query: ScreeningQuery, consume_states: StateConsumer | None = None
    ) -> Iterator[ScreeningFindings | None]:
        """Yield None after each step, at which another screening may run, and then the findings."""
        parts = [create_empty_findings()]
        if len(query.margin_outages):
            parts += yield from self._iterate_margins(query)
        if len(query.gradient_pairs):
            parts += yield from self._iterate_gradients(query)
        if len(query.outages):
            parts += yield from self._iterate_outages(query, consume_states)
        yield merge_findings(query, parts)

    def _iterate_outages(self, query: ScreeningQuery, consume_states: StateConsumer | None) -> _Steps:
        outages, cases = self._builder.list_cases(np.sort(query.outages))
        states = consume_states and StateAssembler(self._point, self._builder.graph, cases, consume_states)
        is_solved, slack_pu, parts = ~cases.is_energised, np.zeros(len(cases.outage)), []
        watched = np.append(query.watched_terminals[:, 0], query.watched_buses[:, 0])
        is_coarse = query.is_coarse & ~np.isin(cases.outage, watched)
        for label in np.unique(cases.island[~is_solved]).tolist():
            island = self._get_island(label)
            collector = FindingsCollector(self._point, island, cases, query)
            for finished in self._solve_cases(label, cases, is_coarse, is_solved):
                yield None
                if finished is None:
                    continue
                is_solved[finished.cases], slack_pu[finished.cases] = True, finished.slack_pu
                collector.add_lanes(finished)
                if states:
                    states.add_lanes(island.graph, finished)
            parts.append(collector.get_findings())
        if states:
            for case in np.flatnonzero(~cases.is_energised).tolist():
                states.add_lost_island(case)
            states.flush_batch()
        unsolved = np.unique(cases.outage[~is_solved])
        outages = replace(outages, is_converged=~np.isin(outages.outage, unsolved))
        if np.isin(cases.outage[is_solved & cases.is_energised], unsolved).any():
            # The findings in their other islands do not count, and must not displace other outages' candidates.
            parts = yield from self._iterate_outages(query.select_outages(outages.outage[outages.is_converged]), None)
            return [*parts[:-1], replace(parts[-1], outages=outages)]
        shortages = self._list_shortages(cases, slack_pu, is_solved)
        return [*parts, replace(create_empty_findings(), outages=outages, shortages=shortages)]

    def compute_factors(self, terminal_pairs: IntegerArray, bus_pairs: IntegerArray) -> tuple[ComplexArray, FloatArray]:
        """Return [pair, end, (P, Q)] for the pairs (outage index, terminal) and (outage index, bus index), per unit.

        The outage changes the terminal's power, or the bus's voltage, by about the sum of these factors times the P and
        Q that flowed into each end of the lost branch. A lost generator's output is end 0. The factors are those of the
        power flow's Jacobian at the operating point, with every running source that has a reactive range holding its
        voltage. They are 0 in another island, and where the smaller part of a split island survives.
        """
        cases = self._builder.list_cases(np.union1d(terminal_pairs[:, 0], bus_pairs[:, 0]))[1]
        flow_factors, voltage_factors = np.zeros((len(terminal_pairs), 4), complex), np.zeros((len(bus_pairs), 4))
        branch_count = len(self._point.network.branches.in_service)
        for label in np.unique(cases.island[~cases.is_inverted]).tolist():
            island, indices = self._get_island(label), np.flatnonzero((cases.island == label) & ~cases.is_inverted)
            factors = OutageFactors(island, cases, indices, branch_count)
            case = np.full(cases.outage.max() + 1, -1)
            case[cases.outage[indices]] = indices
            (outage, terminal), (bus_outage, bus) = terminal_pairs.T, bus_pairs.T
            rows = (case[outage] >= 0) & (island.graph.local_terminal[terminal] >= 0)
            flow_factors[rows] = factors.compute_flow_factors(case[outage[rows]], terminal[rows])
            rows = (case[bus_outage] >= 0) & (island.graph.row_of_bus[bus] >= 0)
            voltage_factors[rows] = factors.compute_voltage_factors(case[bus_outage[rows]], bus[rows])
        return flow_factors.reshape(-1, 2, 2), voltage_factors.reshape(-1, 2, 2)

    def _iterate_gradients(self, query: ScreeningQuery) -> _Steps:
        (outage, monitor), terminal_count, parts = query.gradient_pairs.T, len(self._model.terminal_bus), []
        outages, phasors, is_flow = np.unique(outage), dict[int, ComplexArray](), monitor < terminal_count
        yield from self._iterate_outages(
            ScreeningQuery(outages, np.inf, np.inf),
            lambda states: phasors.update(zip(states.outage.tolist(), states.voltage_pu, strict=True)),
        )
        graph, cases = self._builder.graph, self._builder.list_cases(outages)[1]
        label = np.append(graph.island[self._model.terminal_bus], graph.island)[monitor]
        for case in np.flatnonzero(~cases.is_inverted & np.isin(cases.outage, list(phasors))).tolist():
            is_own = (outage == cases.outage[case]) & (label == cases.island[case])
            if not is_own.any():
                continue
            island, phasor = self._get_island(int(cases.island[case])), phasors[int(cases.outage[case])]
            terminals, buses = monitor[is_own & is_flow], monitor[is_own & ~is_flow] - terminal_count
            gradients = compute_gradients(self._builder, island, cases, case, phasor, terminals, buses)
            monitors = np.append(terminals, terminal_count + buses)
            threshold = np.where(monitors < terminal_count, 1.0, VOLTAGE_PER_POWER) * query.smallest_term
            pair, variable, coefficient = list_gradient_terms(self._model, gradients, threshold, query.term_limit)
            table = GradientTable(outage[is_own], monitors, gradients.by_lost_branch)
            term_table = GradientTermTable(table.outage[pair], monitors[pair], variable, coefficient)
            parts.append(replace(create_empty_findings(), gradients=table, gradient_terms=term_table))
            yield None
        return parts

    def _iterate_margins(self, query: ScreeningQuery) -> _Steps:
        """An outage's margin is that of the island that it is in, unless only the smaller part of that survives."""
        network, cases, parts = self._point.network, self._builder.list_cases(np.sort(query.margin_outages))[1], []
        bus = np.append(network.branches.from_index, network.generators.bus_index)[cases.outage]
        for case in np.flatnonzero(~cases.is_inverted & (cases.island == self._builder.graph.island[bus])).tolist():
            island, fraction = self._get_island(int(cases.island[case])), query.margin_fraction
            point = yield from self._fallback.search_collapse(island, cases, case, fraction)
            if found := point and compute_margin_gradients(self._builder, island, cases, case, point, fraction):
                (margin_bus, margin_pu, gradients), outage = found, cases.outage[case : case + 1]
                terms = list_gradient_terms(self._model, gradients, np.array([_SMALLEST_TERM]), _MARGIN_TERM_LIMIT)
                margins = MarginTable(
                    outage, np.array([margin_bus]), np.array([margin_pu]), gradients.by_lost_branch.real
                )
                margin_terms = MarginTermTable(outage[terms[0]], terms[1], terms[2].real)
                parts.append(replace(create_empty_findings(), margins=margins, margin_terms=margin_terms))
            yield None
        return parts

    def _get_island(self, label: int) -> Island:
        if label not in self._islands:
            self._islands[label] = Island(self._point, self._model, self._builder, label)
        return self._islands[label]

    @cached_property
    def _fallback(self) -> FallbackSolver:
        return FallbackSolver(self._point, self._model, self._builder, self._options)

    def _solve_cases(
        self, label: int, cases: Cases, is_coarse: BoolArray, is_solved: BoolArray
    ) -> Iterator[FinishedLanes | None]:
        """Yield the island's solutions, which the caller marks in ``is_solved``, and None after each step."""
        island, is_member = self._get_island(label), cases.island == label
        if len(indices := np.flatnonzero(is_member & ~cases.is_inverted)):
            if label not in self._lane_solvers:
                self._lane_solvers[label] = LaneSolver(island, self._options, self.work_counts)
            yield from self._lane_solvers[label].solve_cases(cases, indices, is_coarse)
        for case in np.flatnonzero(is_member & ~is_solved).tolist():
            self.work_counts["fallbacks"] += 1
            if solution := self._fallback.solve_case(island, cases, case):
                voltage = allocate_lanes(np.float64, len(island.graph.bus_order), 2)
                voltage[..., 0] = solution.compute_phasors()[island.graph.bus_order].view(float).reshape(-1, 2)
                yield FinishedLanes(np.zeros(1, np.int64), np.array([case]), np.array([solution.slack_pu]), voltage)
            yield None

    def _list_shortages(self, cases: Cases, slack_pu: FloatArray, is_solved: BoolArray) -> ShortageTable:
        slack_mw = slack_pu * self._point.network.base_mva
        reserve_mw = np.where(slack_mw > 0, cases.reserve_mw[:, 0], -cases.reserve_mw[:, 1])
        table = ShortageTable(cases.outage, cases.base_mw + slack_mw, cases.base_mw + reserve_mw, cases.base_mw)
        return table.select_rows(
            is_solved & (np.abs(slack_mw) - np.abs(reserve_mw) > self._options.reported_shortage_mw)
        )


def load_screening_kernels() -> None:
    """Compile or load the kernels, which would otherwise block a worker during its first screening."""
    network = build_minimal_network()
    flat, idle = np.ones(len(network.buses.number)), np.zeros(len(network.generators.bus_index))
    point = OperatingPoint(network, TransmissionSolution(flat, 0 * flat, 0 * flat, idle, idle, idle[:0], idle[:0]))
    screener, pairs = OutageScreener(point), np.zeros((1, 2), np.int64)
    screener.screen_outages(ScreeningQuery(pairs[:, 0], gradient_pairs=pairs), lambda _: None)
    screener.compute_factors(pairs, pairs)
    screener._fallback.solve_case(screener._get_island(0), screener._builder.list_cases(pairs[0, :1])[1], 0)
