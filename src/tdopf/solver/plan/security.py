"""The intervals' screenings as that of the joined network, so that the master's passes give each its own N-1 rows."""

from collections.abc import Sequence
from dataclasses import fields, replace
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.control_costs import ControlCosts
from tdopf.model.screening import ScreeningFindings, ScreeningQuery, create_empty_findings
from tdopf.model.security_task import SecurityTask
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.solver.contingency.screening import OutageScreener
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.joined_network import append_generators, join_networks


class HorizonScreening:
    """A ``SecurityTask``. As in a single case, the feeders' DERs are part of the load after an outage."""

    def __init__(self, model: HorizonModel, tasks: Sequence[SecurityTask], *, is_brief: bool = False) -> None:
        """If ``is_brief``, only one advisory interval of each topology is screened for every outage."""
        self._model, self._tasks, self.policy = model, tasks, tasks[0].policy
        self._is_complete = _mark_complete_intervals(model.horizon.networks, is_brief)
        island = model.islands[0]
        self._bus_count, self._branch_count = len(island.buses.number), len(island.branches.from_index)
        outages = [self._join_outages(interval, task.outages) for interval, task in enumerate(tasks)]
        self.outages: IntegerArray = np.sort(np.concatenate(outages))
        self._points: list[OperatingPoint] = []  # Of each interval, at the last ``create_point``.

    def create_point(self, solution: TransmissionSolution) -> OperatingPoint:
        model, count = self._model, self._model.interval_count
        power_mva = (solution.generator_p_mw + 1j * solution.generator_q_mvar).reshape(count, -1)
        own_mva, draw_mva = model.sum_own_outputs(power_mva), model.compute_feeder_draws(power_mva)
        self._points = [
            task.create_point(_select_interval(solution, interval, own_mva, draw_mva))
            for interval, task in enumerate(self._tasks)
        ]
        added_count = len(model.added_feeder)
        zeros, index, empty = np.zeros(added_count), np.zeros(added_count, np.int32), np.empty(0)
        offers = np.zeros((added_count, 3)), index[:0], empty, empty
        idle = Generators(index, zeros > 0, zeros, zeros, zeros, zeros, *offers)
        costs = ControlCosts(*np.zeros((4, added_count, 2)))
        network = join_networks([append_generators(each.network, idle, costs) for each in self._points])
        output_mva = np.pad(own_mva, ((0, 0), (0, added_count))).ravel()
        solution = replace(
            solution, generator_p_mw=output_mva.real.copy(), generator_q_mvar=output_mva.imag.copy(), shed_mva=None
        )
        return OperatingPoint(replace(network, secondary_costs=None), solution)

    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, *, may_be_final: bool) -> ScreeningFindings:
        """``point`` must be the last that was created. No release check examines a plan, so no screening is final.

        Only some intervals are screened for every outage. The others get those that have a row or a finding anywhere.
        """
        if len(query.gradient_pairs):  # They are by the joined network's variables. Such a query has no other part.
            return OutageScreener(point).screen_outages(query)
        watched = np.append(query.watched_terminals[:, 0], query.watched_buses[:, 0])
        relevant, parts = self._split_outages(watched)[1], []
        for interval in np.argsort(~self._is_complete, kind="stable").tolist():
            own = self._select_query(interval, query)
            own = own if self._is_complete[interval] else own.select_outages(np.intersect1d(own.outages, relevant))
            findings = create_empty_findings()
            if len(own.outages):
                findings = self._tasks[interval].screen_outages(self._points[interval], own, may_be_final=False)
            relevant = np.concatenate([relevant, findings.flows.outage, findings.voltages.outage])
            parts.append(self._join_findings(interval, findings))
        tables = {}
        for name in (column.name for column in fields(ScreeningFindings)):
            table = type(getattr(parts[0], name)).concatenate_rows([getattr(part, name) for part in parts])
            tables[name] = table.select_rows(np.argsort(table.outage, kind="stable"))
        return ScreeningFindings(**tables)

    def _join_outages(self, interval: int, outages: IntegerArray) -> IntegerArray:
        generator_start = (self._model.interval_count - 1) * self._branch_count + interval * self._model.generator_count
        return outages + np.where(outages < self._branch_count, interval * self._branch_count, generator_start)

    def _split_outages(self, outages: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
        """Return the interval of each of the joined network's ``outages``, and its index there."""
        generators = outages - self._model.interval_count * self._branch_count
        interval, row = np.divmod(generators, self._model.generator_count)
        by_branch = np.divmod(outages, max(self._branch_count, 1))
        return tuple(np.where(generators < 0, by_branch, [interval, self._branch_count + row]))

    def _select_query(self, interval: int, query: ScreeningQuery) -> ScreeningQuery:
        def select_pairs(pairs: IntegerArray, element_count: int) -> IntegerArray:
            owner, outages = self._split_outages(pairs[:, 0])
            return np.column_stack([outages, pairs[:, 1] - interval * element_count])[owner == interval]

        owner, outages = self._split_outages(query.outages)
        return replace(
            query,
            outages=outages[owner == interval],
            watched_terminals=select_pairs(query.watched_terminals, 2 * self._branch_count),
            watched_buses=select_pairs(query.watched_buses, self._bus_count),
        )

    def _join_findings(self, interval: int, findings: ScreeningFindings) -> ScreeningFindings:
        starts = {"terminal": 2 * self._branch_count * interval, "bus": self._bus_count * interval}

        def join_table(table: Any) -> Any:
            columns = {name: getattr(table, name) + start for name, start in starts.items() if hasattr(table, name)}
            return replace(table, outage=self._join_outages(interval, table.outage), **columns)

        return ScreeningFindings(*(join_table(getattr(findings, column.name)) for column in fields(findings)))


def _mark_complete_intervals(networks: Sequence[TransmissionNetwork], is_brief: bool) -> BoolArray:
    """Mark the first advisory interval, and the last interval before each change of the elements in service."""
    statuses = np.array([np.append(each.branches.in_service, each.generators.in_service) for each in networks])
    is_complete: BoolArray = np.append(np.diff(statuses, axis=0).any(axis=1), True)
    is_complete[1 + is_complete[1:].argmax()] = not is_brief
    is_complete[1] = True
    return is_complete


def _select_interval(
    solution: TransmissionSolution, interval: int, own_mva: ComplexArray, draw_mva: ComplexArray
) -> TransmissionSolution:
    """``own_mva`` is [interval, generator], and ``draw_mva`` is [interval, feeder]."""

    def select_part(values: np.ndarray | None) -> Any:
        return None if values is None else np.split(values, len(own_mva))[interval]

    return TransmissionSolution(
        voltage_pu=select_part(solution.voltage_pu),
        angle_deg=select_part(solution.angle_deg),
        price_per_mwh=select_part(solution.price_per_mwh),
        generator_p_mw=own_mva[interval].real.copy(),
        generator_q_mvar=own_mva[interval].imag.copy(),
        boundary_p_mw=draw_mva[interval].real.copy(),
        boundary_q_mvar=draw_mva[interval].imag.copy(),
        dc_line_power=select_part(solution.dc_line_power),
        shed_mva=select_part(solution.shed_mva),
    )
