"""States a case for Newton's method, which decides the cases that the lanes do not solve."""

from collections.abc import Generator
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.converter_limits import compute_reactive_ranges, list_voltage_dependent_limits
from tdopf.solver.contingency.cases import CaseBuilder, Cases
from tdopf.solver.contingency.collapse_point import CollapsePoint, CollapseSearch
from tdopf.solver.contingency.island import Island
from tdopf.solver.contingency.mode_search import search_modes
from tdopf.solver.contingency.power_flow import PowerFlowSolution, PowerFlowSolver, StepRules
from tdopf.solver.contingency.voltage_controls import PowerFlowCase
from tdopf.solver.options import ContingencyOptions
from tdopf.solver.transmission.formulation import Formulation

# With more buses that control a voltage, a search doubles the time of a collapse, and solves one in several hundred.
_SEARCHED_BUS_LIMIT = 20
_WIDTH_PER_TOLERANCE = 10  # The accuracy of a collapse's fraction, per pu of the reactive tolerance.


class FallbackSolver:
    def __init__(
        self, point: OperatingPoint, model: Formulation, builder: CaseBuilder, options: ContingencyOptions
    ) -> None:
        self._point, self._builder, self._model = point, builder, model._replace(generator_bus=model.generator_bus[:0])
        self._voltage_dependent_sources = list_voltage_dependent_limits(point.network).source
        x = np.column_stack([np.radians(point.solution.angle_deg), point.solution.voltage_pu]).ravel()
        self._solver = PowerFlowSolver(x, options)

    def solve_case(self, island: Island, cases: Cases, index: int) -> PowerFlowSolution | None:
        case, solver, step_limit = (
            self._build_case(island, cases, index),
            self._solver,
            self._solver.options.iteration_limit,
        )
        for rules in (StepRules(step_limit), StepRules(step_limit, is_stabilized=True)):
            controls = solver.create_controls(case)
            if solution := solver.solve_case(case, controls, rules):
                return solution
        return search_modes(solver, case, controls) if len(controls.buses) <= _SEARCHED_BUS_LIMIT else None

    def search_collapse(
        self, island: Island, cases: Cases, index: int, required_fraction: float
    ) -> Generator[None, None, CollapsePoint | None]:
        case, solution, sources = self._build_case(island, cases, index), self._point.solution, self._builder.sources
        converter_mvar = () if solution.dc_line_power is None else solution.dc_line_power[:, 2:].T
        q_mvar = np.concatenate([solution.generator_q_mvar, *converter_mvar]) * self._find_running_sources(cases, index)
        q_pu = np.bincount(sources.bus, q_mvar, len(case.q_min)) / self._point.network.base_mva
        lost_pu = (self._solver.compute_balance(case, self._solver.initial_x) - 1j * q_pu) * case.is_energised
        smallest_width = _WIDTH_PER_TOLERANCE * self._solver.options.reactive_tolerance_pu
        return CollapseSearch(self._solver, case, lost_pu).search_collapse(required_fraction, smallest_width)

    def _find_running_sources(self, cases: Cases, index: int) -> BoolArray:
        is_running = self._builder.sources.in_service & (self._builder.source_island == cases.island[index])
        changes = cases.get_changes(index)
        is_running[cases.change_source[changes]] = cases.change_is_running[changes]
        return is_running

    def _build_case(self, island: Island, cases: Cases, index: int) -> PowerFlowCase:
        builder, sources, model, base_mva = (
            self._builder,
            self._builder.sources,
            self._model,
            self._point.network.base_mva,
        )
        is_running = self._find_running_sources(cases, index)
        weight_mw, changes = builder.reserve_mw[cases.direction[index]].copy(), cases.get_changes(index)
        weight_mw[cases.change_source[changes]] = cases.change_weight_mw[changes]

        def sum_by_bus(values: FloatArray) -> FloatArray:
            return np.bincount(sources.bus[is_running], values[is_running], len(model.load)) / base_mva

        def compute_limits(voltage_pu: FloatArray) -> FloatArray:
            limits_mvar = np.array([sources.q_min_mvar, sources.q_max_mvar])
            rows = self._voltage_dependent_sources
            limits_mvar[:, rows] = compute_reactive_ranges(self._point.network, voltage_pu)[:, rows]
            return np.array([sum_by_bus(limit_mvar) for limit_mvar in limits_mvar])

        load, shunt = model.load - sum_by_bus(sources.p_mw), model.shunt.copy()
        load[cases.port_bus[index]] -= cases.lost_load_mva[index] / base_mva
        shunt[cases.port_bus[index]] -= cases.lost_shunt_mva[index] / base_mva
        admittances = np.array([model.self_admittance, model.mutual_admittance])
        admittances[:, 2 * cases.outage[index] : 2 * cases.outage[index] + 2] = 0
        model = model._replace(load=load, shunt=shunt, self_admittance=admittances[0], mutual_admittance=admittances[1])
        weight, limits = sum_by_bus(weight_mw), compute_limits(self._point.solution.voltage_pu)
        is_energised = builder.find_energised_buses(cases, index)
        outage = int(cases.outage[index])
        case = PowerFlowCase(island, outage, model, is_energised, int(weight.argmax()), weight / weight.sum(), *limits)
        return replace(case, compute_limits=compute_limits) if len(self._voltage_dependent_sources) else case
