"""States a case for Newton's method, which decides the cases that the lanes do not solve."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.converter_limits import compute_reactive_ranges, list_voltage_dependent_limits
from tdopf.solver.contingency.cases import CaseBuilder, Cases
from tdopf.solver.contingency.power_flow import PowerFlowCase, PowerFlowSolution, PowerFlowSolver
from tdopf.solver.options import ContingencyOptions
from tdopf.solver.transmission.formulation import Formulation


class FallbackSolver:
    def __init__(
        self, point: OperatingPoint, model: Formulation, builder: CaseBuilder, options: ContingencyOptions
    ) -> None:
        self._point, self._builder, self._model = point, builder, model._replace(generator_bus=model.generator_bus[:0])
        self._voltage_dependent_sources = list_voltage_dependent_limits(point.network).source
        x = np.column_stack([np.radians(point.solution.angle_deg), point.solution.voltage_pu]).ravel()
        self._solver = PowerFlowSolver(self._model, x, options)

    def solve_case(self, cases: Cases, index: int) -> PowerFlowSolution | None:
        builder, sources, model, base_mva = (
            self._builder,
            self._builder.sources,
            self._model,
            self._point.network.base_mva,
        )
        is_running = sources.in_service & (builder.source_island == cases.island[index])
        weight_mw, changes = builder.reserve_mw[cases.direction[index]].copy(), cases.get_changes(index)
        is_running[cases.change_source[changes]] = cases.change_is_running[changes]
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
        case = PowerFlowCase(model, is_energised, int(weight.argmax()), weight / weight.sum(), *limits)
        return self._solver.solve_case(
            replace(case, compute_limits=compute_limits) if len(self._voltage_dependent_sources) else case
        )
