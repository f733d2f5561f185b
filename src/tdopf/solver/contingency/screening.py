"""Turns an outage into a power flow case, and its solution into violations."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import compute_end_limits, select_most_loaded_ends
from tdopf.model.branch_shunts import remove_branch_shunts
from tdopf.model.contingency import OperatingPoint, Outage, OutageResult, OutageStatus, OutageViolation
from tdopf.model.converter_limits import compute_lowest_voltages, compute_reactive_ranges, list_voltage_dependent_limits
from tdopf.model.islands import label_islands
from tdopf.model.minimal import build_minimal_network
from tdopf.model.transmission import compute_consumer_load
from tdopf.solver.contingency.jacobian import compute_branch_flows
from tdopf.solver.contingency.power_flow import PowerFlowCase, PowerFlowSolution, PowerFlowSolver
from tdopf.solver.contingency.sources import UnitReserves, list_sources
from tdopf.solver.contingency.topology import AffectedIsland, Topology
from tdopf.solver.linalg.tasks import TaskRunner
from tdopf.solver.options import DEFAULT_CONTINGENCY_OPTIONS, ContingencyOptions
from tdopf.solver.transmission.equations import evaluate_balance
from tdopf.solver.transmission.formulation import build_formulation
from tdopf.solver.transmission_only import solve_transmission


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
        mutual = np.empty(len(model.terminal_bus), complex)
        evaluate_balance(TaskRunner(), self._model, x, mutual, np.empty_like(model.load))
        flow_mva = compute_branch_flows(self._model, x, mutual) * self._network.base_mva
        limits_mva = compute_end_limits(self._network.branches, self._base_voltage_pu)
        self._base_flow_mva = select_most_loaded_ends(flow_mva, limits_mva)[0]
        self._solver = PowerFlowSolver(self._model, x, options)

    def screen_outage(self, outage: Outage) -> OutageResult:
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
        violation_count, violations = 0, list[OutageViolation]()
        for island in islands:
            if not island.is_energised.any():
                continue
            reserves_mw = self._reserves.compute_reserves(island.is_running, island.is_stopped)
            if (solution := self._solve_island(outage, island, reserves_mw)) is None:
                return OutageResult(outage.name, OutageStatus.NOT_CONVERGED, *losses, 0, ())
            count, listed = self._find_violations(solution, island.is_energised, island.is_running, reserves_mw)
            violation_count, violations = violation_count + count, violations + listed
        violations.sort(key=lambda violation: -violation.severity)
        del violations[self._options.max_listed_violations :]
        status = OutageStatus.ISLANDING if is_lost.any() else OutageStatus.SOLVED
        return OutageResult(outage.name, status, *losses, violation_count, tuple(violations))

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

    def _find_violations(
        self, solution: PowerFlowSolution, is_energised: BoolArray, is_running: BoolArray, reserves_mw: FloatArray
    ) -> tuple[int, list[OutageViolation]]:
        """Return the count of violations, and the most severe of each limit."""
        options, buses, branches = self._options, self._network.buses, self._network.branches
        total_count, violations = 0, []

        def add_violations(
            prefix: str, numbers: IntegerArray, limit: str, unit: str, severity: FloatArray, *columns: FloatArray
        ) -> None:
            nonlocal total_count
            rows = np.flatnonzero(severity > 1)
            total_count += len(rows)
            for row in rows[np.argsort(-severity[rows], kind="stable")[: options.max_listed_violations]]:
                value, bound, base_value, row_severity = (float(column[row]) for column in (*columns, severity))
                element = f"{prefix}.{numbers[row]}"
                violations.append(OutageViolation(element, limit, value, bound, unit, base_value, row_severity))

        flow_mva = solution.branch_flow_pu * (self._network.base_mva * is_energised[branches.from_index, None])
        flow_mva, rating_mva = select_most_loaded_ends(flow_mva, compute_end_limits(branches, solution.voltage_pu))
        severity = (flow_mva / rating_mva - 1) / options.reported_overload
        columns = (flow_mva, rating_mva, self._base_flow_mva)
        add_violations("branch", np.arange(1, len(flow_mva) + 1), "apparent_power_max", "MVA", severity, *columns)
        voltage, lines = solution.voltage_pu, self._point.network.dc_lines
        lines = lines and replace(lines, in_service=is_running[~self._sources.is_generator].reshape(2, -1)[0])
        lowest_pu = compute_lowest_voltages(buses, lines)
        for limit, sign, bound in (("voltage_min", -1, lowest_pu), ("voltage_max", 1, buses.voltage_max_pu)):
            severity = np.where(is_energised, sign * (voltage - bound), 0) / options.reported_voltage_excess_pu
            add_violations("bus", buses.number, limit, "pu", severity, voltage, bound, self._base_voltage_pu)
        shortage = self._find_reserve_shortage(solution.slack_pu * self._network.base_mva, is_running, reserves_mw)
        return total_count + len(shortage), [*violations, *shortage]

    def _find_reserve_shortage(
        self, slack_mw: float, is_running: BoolArray, reserves_mw: FloatArray
    ) -> list[OutageViolation]:
        """Return a violation if the running sources together cannot change their output by ``slack_mw``."""
        sources, (limit, sign) = self._sources, ("p_max", 1) if slack_mw > 0 else ("p_min", -1)
        reserve_mw = float(reserves_mw[int(sign < 0), is_running].sum())
        severity = (abs(slack_mw) - reserve_mw) / self._options.reported_shortage_mw
        if severity <= 1:
            return []
        base_mw = float(sources.p_mw[is_running].sum())
        value, bound = base_mw + float(slack_mw), base_mw + sign * reserve_mw
        return [OutageViolation("gen.*", limit, value, bound, "MW", base_mw, float(severity))]


def load_screening_kernels() -> None:
    """Compile or load the kernels, which would otherwise block a worker during its first screening."""
    network = build_minimal_network()
    OutageScreener(OperatingPoint(network, solve_transmission(network).solution)).screen_outage(Outage(False, 0))
