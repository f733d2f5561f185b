"""Turns an outage into a power flow case, and its solution into violations."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import compute_end_limits
from tdopf.model.branch_shunts import remove_branch_shunts
from tdopf.model.contingency import (
    OperatingPoint,
    Outage,
    OutageResult,
    get_outage,
    get_outage_index,
)
from tdopf.model.converter_limits import compute_lowest_voltages, compute_reactive_ranges, list_voltage_dependent_limits
from tdopf.model.islands import label_islands
from tdopf.model.minimal import build_minimal_network
from tdopf.model.screening import (
    FlowTable,
    OutageStates,
    OutageTable,
    ScreeningFindings,
    ScreeningQuery,
    ShortageTable,
    StateConsumer,
    VoltageTable,
    merge_findings,
)
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import compute_consumer_load
from tdopf.solver.contingency.factors import compute_outage_factors
from tdopf.solver.contingency.power_flow import PowerFlowCase, PowerFlowSolution, PowerFlowSolver
from tdopf.solver.contingency.report import list_outage_results
from tdopf.solver.contingency.sources import UnitReserves, list_sources
from tdopf.solver.contingency.topology import AffectedIsland, Topology
from tdopf.solver.options import DEFAULT_CONTINGENCY_OPTIONS, ContingencyOptions
from tdopf.solver.transmission.formulation import build_formulation


class OutageScreener:
    def __init__(self, point: OperatingPoint, options: ContingencyOptions = DEFAULT_CONTINGENCY_OPTIONS) -> None:
        self._network, self._options = replace(point.network, dc_lines=None), options
        self._sources, self._point = list_sources(point), point
        self._voltage_dependent_sources = list_voltage_dependent_limits(point.network).source
        self._topology = Topology(self._network, self._sources)
        self._reserves = UnitReserves(self._network.generators, self._sources, label_islands(self._network))
        model = build_formulation(self._network)
        self._model = model._replace(generator_bus=model.generator_bus[:0])
        self._base_voltage_pu = point.solution.voltage_pu
        x = np.column_stack([np.radians(point.solution.angle_deg), self._base_voltage_pu]).ravel()
        self._base_phasor = self._base_voltage_pu * np.exp(1j * x[0::2])
        self._solver = PowerFlowSolver(self._model, x, options)

    def screen_outages(self, query: ScreeningQuery, consume_states: StateConsumer | None = None) -> ScreeningFindings:
        """An outage's findings and state do not depend on the others. Each converged state is consumed once."""
        parts = [self._screen_outage(query, index, consume_states) for index in query.outages.tolist()]
        return merge_findings(query, parts)

    def screen_outage(self, outage: Outage) -> OutageResult:
        options, indices = self._options, np.array([get_outage_index(self._network, outage)])
        query = ScreeningQuery(indices, options.reported_overload, options.reported_voltage_excess_pu)
        return list_outage_results(self._point, self.screen_outages(query), options)[0]

    def compute_factors(self, terminal_pairs: IntegerArray, bus_pairs: IntegerArray) -> tuple[ComplexArray, FloatArray]:
        """Return [pair, end, (P, Q)] for the pairs (outage index, terminal) and (outage index, bus index), per unit.

        The outage changes the terminal's power, or the bus's voltage, by about the sum of these factors times the P and
        Q that flowed into each end of the lost branch. A lost generator's output is end 0. The factors are those of the
        power flow's Jacobian at the operating point, with every source that has a reactive range holding its voltage.
        """
        return compute_outage_factors(
            self._model, self._base_phasor, self._sources, self._topology, self._network, terminal_pairs, bus_pairs
        )

    def _screen_outage(self, query: ScreeningQuery, index: int, consume: StateConsumer | None) -> ScreeningFindings:
        outage, phasor = get_outage(self._network, index), self._base_phasor.copy()
        islands = self._topology.list_affected_islands(outage)
        is_lost = np.any([island.is_lost for island in islands], axis=0)
        is_stopped = np.any([island.is_stopped for island in islands], axis=0)
        is_load = self._sources.is_generator & (self._sources.p_mw < 0)
        lost_generation_mw = float(self._sources.p_mw[is_stopped & self._sources.is_generator & ~is_load].sum())
        load_mw = compute_consumer_load(self._network.buses).real
        lost_generation_mw += float((load_mw - self._network.buses.load_mw)[is_lost].clip(min=0).sum())  # Imports.
        lost_load_mw = float(load_mw[is_lost].sum() - self._sources.p_mw[is_stopped & is_load].sum())
        lost_load_mw += sum(power.real for bus, power in self._list_branch_loads(outage) if not is_lost[bus])
        losses = (int(is_lost.sum()), lost_load_mw, lost_generation_mw)
        shortages, is_converged, is_solved = list[tuple[float, float, float]](), True, np.zeros(len(phasor), bool)
        for island in islands:
            if not island.is_energised.any():
                continue
            reserves_mw = self._reserves.compute_reserves(island.is_running, island.is_stopped)
            if (solution := self._solve_island(outage, island, reserves_mw)) is None:
                shortages, is_converged, is_solved = [], False, is_solved & False
                break
            phasor[island.is_energised], is_solved = (
                solution.voltage_pu[island.is_energised],
                is_solved | island.is_energised,
            )
            slack_mw = solution.slack_pu * self._network.base_mva
            shortages += self._find_reserve_shortage(slack_mw, island.is_running, reserves_mw)
        phasor[is_lost] = 0
        if consume and is_converged:
            consume(OutageStates(np.array([index]), phasor[None]))
        model, buses, voltage = self._model, self._network.buses, np.abs(phasor)
        terminal = np.arange(len(model.terminal_bus))
        near, far = phasor[model.terminal_bus], phasor[model.terminal_bus[terminal ^ 1]]
        power = near * (model.self_admittance * near.conj() + model.mutual_admittance * far.conj())
        limit = compute_end_limits(self._network.branches, voltage).ravel()
        flows = FlowTable(np.full(len(terminal), index), terminal, power * self._network.base_mva, limit)
        is_closed = (
            (near != 0)
            & (far != 0)
            & (terminal >> 1 != index)
            & self._network.branches.in_service.repeat(2)
            & is_converged
        )
        excess = flows.excess
        worst = terminal[::2] + (excess[1::2] > excess[::2])
        worst = worst[
            is_closed[worst]
            & is_solved[model.terminal_bus[worst]]
            & (excess[worst] > min(query.listed_overload, query.candidate_overload))
        ]
        lines = self._point.network.dc_lines
        is_running = (self._sources.in_service & ~is_stopped)[~self._sources.is_generator]
        lowest = compute_lowest_voltages(buses, lines and replace(lines, in_service=is_running.reshape(2, -1)[0]))
        is_upper = voltage - buses.voltage_max_pu > lowest - voltage
        limit = np.where(is_upper, buses.voltage_max_pu, lowest)
        voltages = VoltageTable(np.full(len(voltage), index), np.arange(len(voltage)), voltage, limit, is_upper)
        threshold = min(query.listed_voltage_excess_pu, query.candidate_voltage_excess_pu)
        terminals, watched = (
            pairs[pairs[:, 0] == index, 1] for pairs in (query.watched_terminals, query.watched_buses)
        )
        return ScreeningFindings(
            OutageTable(*(np.array([value]) for value in (index, is_converged, *losses))),
            flows.select_rows(worst),
            voltages.select_rows(is_solved & (voltages.excess > threshold)),
            ShortageTable(np.full(len(shortages), index), *np.reshape(shortages, (-1, 3)).T),
            flows.select_rows(terminals[is_closed[terminals]]),
            voltages.select_rows(watched[(voltage[watched] > 0) & is_converged]),
        )

    def _list_branch_loads(self, outage: Outage) -> list[tuple[int, complex]]:
        """Return the bus index and the MVA of each load that the switches of ``outage`` disconnect."""
        branches, row = self._network.branches, outage.row
        if outage.is_generator or branches.bus_load_mva is None:
            return []
        ends = int(branches.from_index[row]), int(branches.to_index[row])
        return list(zip(ends, branches.bus_load_mva[row].tolist(), strict=True))

    def _solve_island(
        self, outage: Outage, island: AffectedIsland, reserves_mw: FloatArray
    ) -> PowerFlowSolution | None:
        lost_load_mw = self._network.buses.load_mw[island.is_lost].sum()
        lost_load_mw += sum(power.real for bus, power in self._list_branch_loads(outage) if island.is_energised[bus])
        has_surplus = self._sources.p_mw[island.is_stopped].sum() < lost_load_mw
        reserve_mw = reserves_mw[int(has_surplus)] * island.is_running
        if not reserve_mw.any():  # Only loads and condensers remain, so any slack is reported as a shortage.
            reserve_mw = (island.is_running & ~self._sources.is_fixed).astype(float)
        return self._solver.solve_case(self._build_case(outage, island.is_energised, island.is_running, reserve_mw))

    def _build_case(
        self, outage: Outage, is_energised: BoolArray, is_running: BoolArray, reserve_mw: FloatArray
    ) -> PowerFlowCase:
        sources, model = self._sources, self._model

        def sum_by_bus(values: FloatArray) -> FloatArray:
            return np.bincount(sources.bus[is_running], values[is_running], len(model.load)) / self._network.base_mva

        def compute_limits(voltage_pu: FloatArray) -> FloatArray:
            limits_mvar = np.array([sources.q_min_mvar, sources.q_max_mvar])
            rows = self._voltage_dependent_sources
            limits_mvar[:, rows] = compute_reactive_ranges(self._point.network, voltage_pu)[:, rows]
            return np.array([sum_by_bus(limit_mvar) for limit_mvar in limits_mvar])

        model = model._replace(load=model.load - sum_by_bus(sources.p_mw))
        for bus, power_mva in self._list_branch_loads(outage):
            model.load[bus] -= power_mva / self._network.base_mva
        if not outage.is_generator:
            admittances = np.array([model.self_admittance, model.mutual_admittance])
            admittances[:, 2 * outage.row : 2 * outage.row + 2] = 0
            model = model._replace(self_admittance=admittances[0], mutual_admittance=admittances[1])
            if (buses := remove_branch_shunts(self._network, np.array([outage.row])).buses) is not self._network.buses:
                model = model._replace(shunt=build_formulation(replace(self._network, buses=buses)).shunt)
        weight = sum_by_bus(reserve_mw)
        limits = compute_limits(self._base_voltage_pu)
        case = PowerFlowCase(model, is_energised, int(weight.argmax()), weight / weight.sum(), *limits)
        return replace(case, compute_limits=compute_limits) if len(self._voltage_dependent_sources) else case

    def _find_reserve_shortage(
        self, slack_mw: float, is_running: BoolArray, reserves_mw: FloatArray
    ) -> list[tuple[float, float, float]]:
        """Return a violation if the running sources together cannot change their output by ``slack_mw``."""
        sources, sign = self._sources, 1 if slack_mw > 0 else -1
        reserve_mw = float(reserves_mw[int(sign < 0), is_running].sum())
        severity = (abs(slack_mw) - reserve_mw) / self._options.reported_shortage_mw
        if severity <= 1:
            return []
        base_mw = float(sources.p_mw[is_running].sum())
        value, bound = base_mw + float(slack_mw), base_mw + sign * reserve_mw
        return [(value, bound, base_mw)]


def load_screening_kernels() -> None:
    """Compile or load the kernels, which would otherwise block a worker during its first screening."""
    network = build_minimal_network()
    flat, idle = np.ones(len(network.buses.number)), np.zeros(len(network.generators.bus_index))
    solution = TransmissionSolution(flat, 0 * flat, 0 * flat, idle, idle, idle[:0], idle[:0])
    OutageScreener(OperatingPoint(network, solution)).screen_outage(Outage(False, 0))
