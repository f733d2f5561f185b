"""Turns the findings of a screening into each outage's named violations."""

from collections import defaultdict

import numpy as np

from tdopf.model.branch_ratings import compute_end_limits, select_most_loaded_ends
from tdopf.model.contingency import OperatingPoint, OutageResult, OutageStatus, OutageViolation, get_outage
from tdopf.model.screening import ScreeningFindings
from tdopf.solver.options import DEFAULT_CONTINGENCY_OPTIONS, ContingencyOptions
from tdopf.solver.transmission.formulation import build_formulation


def list_outage_results(
    point: OperatingPoint, findings: ScreeningFindings, options: ContingencyOptions = DEFAULT_CONTINGENCY_OPTIONS
) -> list[OutageResult]:
    """Return a result for each outage of ``findings``. Pairs below the thresholds of ``options`` are omitted."""
    outage, number, kind, *columns, severity = map(
        np.concatenate, zip(*_list_columns(point, findings, options), strict=True)
    )
    order = np.flatnonzero(severity > 1)
    order = order[np.lexsort((-severity[order], outage[order]))]
    start, stop = (np.searchsorted(outage[order], findings.outages.outage, side) for side in ("left", "right"))
    order = order[np.arange(len(order)) - np.searchsorted(outage[order], outage[order]) < options.max_listed_violations]
    violations = defaultdict(list)
    rows = zip(*(column[order].tolist() for column in (outage, number, kind, *columns, severity)), strict=True)
    for index, row_number, row_kind, value, bound, base_value, row_severity in rows:
        element, limit, unit = _KINDS[row_kind]
        violation = OutageViolation(element.format(row_number), limit, value, bound, unit, base_value, row_severity)
        violations[index].append(violation)
    table, results = findings.outages, []
    losses = table.lost_bus_count, table.lost_load_mw, table.lost_generation_mw
    rows = zip(*(column.tolist() for column in (table.outage, table.is_converged, *losses, stop - start)), strict=True)
    for index, is_converged, bus_count, load_mw, generation_mw, count in rows:
        status = OutageStatus.ISLANDING if bus_count else OutageStatus.SOLVED
        name, status = get_outage(point.network, index).name, status if is_converged else OutageStatus.NOT_CONVERGED
        results.append(OutageResult(name, status, bus_count, load_mw, generation_mw, count, tuple(violations[index])))
    return results


_KINDS = (
    ("branch.{}", "apparent_power_max", "MVA"),
    ("bus.{}", "voltage_min", "pu"),
    ("bus.{}", "voltage_max", "pu"),
    ("gen.*", "p_min", "MW"),
    ("gen.*", "p_max", "MW"),
)


def _list_columns(
    point: OperatingPoint, findings: ScreeningFindings, options: ContingencyOptions
) -> list[tuple[np.ndarray, ...]]:
    """Return each table as (outage, element's number, index into ``_KINDS``, value, bound, base value, severity)."""
    flows, voltages, shortages = findings.flows, findings.voltages, findings.shortages
    shortage_mw = shortages.required_mw - shortages.limit_mw
    return [
        (
            *(flows.outage, flows.element + 1, 0 * flows.outage, np.abs(flows.power_mva), flows.limit_mva),
            *(_compute_base_flows(point)[flows.element], flows.excess / options.reported_overload),
        ),
        (
            *(voltages.outage, point.network.buses.number[voltages.bus], 1 + voltages.is_upper),
            *(voltages.voltage_pu, voltages.limit_pu, point.solution.voltage_pu[voltages.bus]),
            voltages.excess / options.reported_voltage_excess_pu,
        ),
        (
            *(shortages.outage, 0 * shortages.outage, 3 + (shortage_mw > 0), shortages.required_mw),
            *(shortages.limit_mw, shortages.base_mw, np.abs(shortage_mw) / options.reported_shortage_mw),
        ),
    ]


def _compute_base_flows(point: OperatingPoint) -> np.ndarray:
    """Return the MVA at each branch's end with the higher loading."""
    model, voltage_pu = build_formulation(point.network), point.solution.voltage_pu
    near = point.compute_phasors()[model.terminal_bus].reshape(-1, 2)
    current = model.self_admittance * near.conj().ravel() + model.mutual_admittance * near[:, ::-1].conj().ravel()
    flow_mva = np.abs(near * current.reshape(-1, 2)) * point.network.base_mva
    return select_most_loaded_ends(flow_mva, compute_end_limits(point.network.branches, voltage_pu))[0]
