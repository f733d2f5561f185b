"""Binds the checked states to a published point, and compares stored security tables with them."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.contingency import OutageStatus
from tdopf.model.result import Columns, Tables
from tdopf.model.result_tables import SECURITY_LIMITS, SECURITY_OUTAGES, SECURITY_TABLES, SECURITY_VIOLATIONS
from tdopf.model.screening import OutageTable
from tdopf.model.security import SecurityPolicy, SecurityRows
from tdopf.model.transmission import TransmissionNetwork
from tdopf.verification.findings import Elements, Findings
from tdopf.verification.outages.equations import (
    ERROR_NAMES,
    ERROR_TOLERANCES_PU,
    FLOW,
    GENERATION_MIN,
    MARGIN,
    VOLTAGE_MIN,
)
from tdopf.verification.outages.report import (
    LIMIT_NAMES,
    LimitRows,
    SecurityReport,
    build_security_tables,
    encode_keys,
    get_excess_prices,
    name_elements,
    name_outages,
    select_binding_rows,
    select_violations,
)
from tdopf.verification.outages.states import OutageVerifier, StateFindings

_LISTED_COUNT = 10
# By the kind of limit: how far two power flows of one outage may differ, as a fraction of baseMVA or in pu.
_VALUE_TOLERANCES_PU = np.array([5e-3, 1e-3, 1e-3, 2e-2, 2e-2, 0.0])
_LOSS_TOLERANCE = 1e-6
_PRICE_EXCESS_FRACTION = 0.01


@dataclass(frozen=True, slots=True)
class CheckedScreening:
    verifier: OutageVerifier  # Of the published point.
    outages: IntegerArray  # The selected ones.
    screened: OutageTable  # As the solver states them.
    states: StateFindings


def check_coverage(findings: Findings, screening: CheckedScreening) -> None:
    """Require a state at the published point for each selected outage, unless the solver states that it has none."""
    verifier, screened, states = screening.verifier, screening.screened, screening.states
    if states.point_digests != (verifier.point_digest,):
        findings.add_violation("outages", "operating_point", detail="the states are not those of the published point")
    if not (verifier.intact_errors_pu <= ERROR_TOLERANCES_PU).all():
        findings.add_violation("outages", "operating_point", detail="the screened point is no power flow")
    for subject, actual, expected in (
        ("the screening", screened.outage, screening.outages),
        ("the checked states", states.outage, screened.outage[screened.is_converged]),
    ):
        names = Elements(name_outages(verifier.point.network, expected))
        findings.align_rows(subject, {"outage": name_outages(verifier.point.network, actual)}, names)


def describe_rejected_states(screening: CheckedScreening) -> Iterator[str]:
    states = screening.states
    if len(rejected := np.flatnonzero(~states.is_power_flow)):
        errors_pu = states.errors_pu[rejected[0]]
        name = name_outages(screening.verifier.point.network, states.outage[rejected[:1]])[0].decode()
        column = int((errors_pu <= ERROR_TOLERANCES_PU).argmin())
        yield (
            f"the release check rejected the power flow after {len(rejected)} outage(s), which count as not converged, "
            f"such as {name}: the error of {ERROR_NAMES[column]} is {errors_pu[column]:.3g} pu"
        )


def create_security_report(policy: SecurityPolicy, screening: CheckedScreening, rows: SecurityRows) -> SecurityReport:
    """``check_coverage`` must have passed, and the screening must have watched ``rows``."""
    (flow_outage, terminal), (voltage_outage, bus) = rows.terminal_pairs.T, rows.bus_pairs.T
    row_keys = (
        encode_keys(flow_outage, FLOW, terminal >> 1),
        encode_keys(voltage_outage, VOLTAGE_MIN + (rows.bus_price > 0), bus),
        encode_keys(rows.margin_pairs[:, 0], MARGIN, rows.margin_pairs[:, 1]),
    )
    keys, price = select_binding_rows(
        policy,
        np.concatenate(row_keys),
        np.concatenate([rows.terminal_price, np.abs(rows.bus_price), rows.margin_price]),
    )
    values, base_mva = LimitRows.from_states(screening.states), screening.verifier.point.network.base_mva
    binding = values.find_rows(keys)
    violations = select_violations(policy, base_mva, binding, price, values)
    return SecurityReport(
        screening.outages, *_list_outcomes(screening), violations, binding, price, rows.has_reactive_reserve
    )


def _list_outcomes(screening: CheckedScreening) -> tuple[BoolArray, FloatArray]:
    """Return ``is_solved`` and ``losses`` of a ``SecurityReport``."""
    outages, states = screening.outages, screening.states
    has_state, losses = np.isin(outages, states.outage), np.empty((len(outages), 3))
    losses[has_state], losses[~has_state] = states.losses, screening.verifier.compute_losses(outages[~has_state])
    return np.isin(outages, states.outage[states.is_power_flow]), losses


def read_security_report(
    findings: Findings,
    network: TransmissionNetwork,
    policy: SecurityPolicy,
    outages: IntegerArray,
    tables: Tables,
    has_reactive_reserve: bool,
) -> SecurityReport | None:
    """Return the report that ``tables`` state, or None if they are not the tables of any report on ``outages``."""
    for table in SECURITY_TABLES:
        if table.name not in tables:
            findings.add_violation(table.file_name, "missing_row", detail="the grid has [security]")
    if findings.violations:
        return None
    names = name_outages(network, outages)
    stated = findings.align_rows(SECURITY_OUTAGES.name, tables[SECURITY_OUTAGES.name], Elements(names))
    outage_by_name = dict(zip(names.tolist(), outages.tolist(), strict=True))
    violations, binding = (
        _read_limit_rows(findings, network, outage_by_name, table.name, tables[table.name])
        for table in (SECURITY_VIOLATIONS, SECURITY_LIMITS)
    )
    price = tables[SECURITY_LIMITS.name]["shadow_price"]
    if findings.violations:
        return None
    limits, group = np.unique(binding.limit, return_inverse=True)
    total_price = np.where(binding.kind == MARGIN, price, np.bincount(group, price, len(limits))[group])
    is_valid = (price > 0) & (total_price <= (1 + _PRICE_EXCESS_FRACTION) * get_excess_prices(policy, binding.kind))
    _report_rows(
        findings, network, binding.select_rows(~is_valid), "shadow_price", "not between 0 and the policy's price"
    )
    if findings.violations:
        return None
    losses = np.column_stack([stated[name] for name in ("lost_bus_count", "lost_load_mw", "lost_generation_mw")])
    is_solved = stated["status"] != OutageStatus.NOT_CONVERGED.encode()
    report = SecurityReport(outages, is_solved, losses, violations, binding, price, has_reactive_reserve)
    for name, columns in build_security_tables(network, policy, report).items():
        for column, values in columns.items():
            if not np.array_equal(values, tables[name][column], equal_nan=values.dtype.kind == "f"):
                findings.add_violation(f"{name}.parquet", column, detail="it does not follow from the other columns")
    return None if findings.violations else report


def _read_limit_rows(
    findings: Findings, network: TransmissionNetwork, outage_by_name: dict[bytes, int], table_name: str, stated: Columns
) -> LimitRows:
    branches = {b"branch.%d" % (row + 1): row for row in np.flatnonzero(network.branches.in_service).tolist()}
    buses = {b"bus.%d" % number: row for row, number in enumerate(network.buses.number.tolist())}
    indices_by_kind = (
        branches,
        buses,
        buses,
        {b"gen.*": 0},
        {b"gen.*": 0},
        buses if table_name == SECURITY_LIMITS.name else {},
    )
    kind_by_name = {name: kind for kind, name in enumerate(LIMIT_NAMES.tolist())}
    parts, seen = [], set()
    for outage, element, limit in zip(*(stated[name].tolist() for name in ("outage", "element", "limit")), strict=True):
        kind = kind_by_name.get(limit, -1)
        part = outage_by_name.get(outage, -1), kind, indices_by_kind[kind].get(element, -1)
        if (min(part) < 0 or (part in seen and element != b"gen.*")) and len(findings.violations) < _LISTED_COUNT:
            name = (b"%b after %b" % (element, outage)).decode(errors="replace")
            findings.add_violation(name, "unknown_row" if min(part) < 0 else "duplicate_row", detail=f"in {table_name}")
        while part in seen:  # Each island can lack generation.
            part = (*part[:2], part[2] + 1)
        parts.append(part)
        seen.add(part)
    keys = encode_keys(*np.array(parts, np.int64).reshape(-1, 3).T)
    return LimitRows(keys, stated["value"], stated["bound"], stated["base_value"])


def list_watched_pairs(report: SecurityReport) -> tuple[IntegerArray, IntegerArray]:
    """Return the ``watched_terminals`` and the ``watched_buses`` of a screening that confirms ``report``."""
    columns = [np.array([rows.outage, rows.kind, rows.index]) for rows in (report.violations, report.binding)]
    outage, kind, index = np.hstack(columns)
    terminals, buses = np.column_stack([outage, 2 * index]), np.column_stack([outage, index])
    return np.unique(terminals[kind == FLOW], axis=0), np.unique(
        buses[(kind != FLOW) & (kind < GENERATION_MIN)], axis=0
    )


def confirm_security_report(findings: Findings, report: SecurityReport, screening: CheckedScreening) -> None:
    """Compare a stored ``report`` with a new ``screening``. An outage that it calls not converged claims nothing."""
    network = screening.verifier.point.network
    is_solved, losses = _list_outcomes(screening)
    names = Elements(name_outages(network, report.outage))
    for index in np.flatnonzero(report.is_solved & ~is_solved)[:_LISTED_COUNT].tolist():
        findings.add_violation(names.get_name(index), "status", detail="its outage has no power flow")
    findings.check_errors(names, "outage_losses", np.abs(losses - report.losses).max(axis=1), _LOSS_TOLERANCE, "")
    solved, values = report.outage[report.is_solved], LimitRows.from_states(screening.states)
    values = _number_islands(values.select_rows(np.isin(values.outage, solved)))

    def compute_tolerances(rows: LimitRows) -> FloatArray:
        is_power = (rows.kind == FLOW) | (rows.kind >= GENERATION_MIN)
        return _VALUE_TOLERANCES_PU[rows.kind] * np.where(is_power, network.base_mva, 1.0)

    tolerance = np.minimum(compute_tolerances(values), values.threshold / 10)
    is_unlisted = (values.excess > values.threshold + tolerance) & ~np.isin(values.key, report.violations.key)
    _report_rows(findings, network, values.select_rows(is_unlisted), "unlisted_excess", "recomputed {}, bound {}")
    for stated in (_number_islands(report.violations), report.binding):
        expected, tolerance = values.find_rows(stated.key), compute_tolerances(stated)
        # A lack of generation cannot be watched, so it has no row once it falls below its threshold.
        is_equal = (
            np.isnan(expected.value) & (stated.kind >= GENERATION_MIN) & (stated.excess < stated.threshold + tolerance)
        )
        pairs = ((getattr(stated, name), getattr(expected, name)) for name in ("value", "bound", "base_value"))
        is_equal |= np.all([np.isclose(*pair, rtol=0, atol=tolerance, equal_nan=True) for pair in pairs], axis=0)
        _report_rows(findings, network, expected.select_rows(~is_equal), "outage_value", "recomputed {}, bound {}")


def _number_islands(rows: LimitRows) -> LimitRows:
    """A table does not name the island that lacks generation, so number those of each outage by their bounds."""
    group = np.where(rows.kind >= GENERATION_MIN, rows.key - rows.index, rows.key)
    order = np.lexsort((rows.bound, group))
    rows, group = rows.select_rows(order), group[order]
    position = np.arange(len(group)) - np.searchsorted(group, group)
    return LimitRows(group + position, rows.value, rows.bound, rows.base_value)


def _report_rows(findings: Findings, network: TransmissionNetwork, rows: LimitRows, limit: str, detail: str) -> None:
    """``detail`` is formatted with each row's value and bound."""
    rows = rows.select_rows(np.arange(min(len(rows.key), _LISTED_COUNT)))
    names = name_elements(network, rows), name_outages(network, rows.outage)
    for element, outage, value, bound in zip(*names, rows.value, rows.bound, strict=True):
        name = f"{element.decode()} after {outage.decode()}"
        findings.add_violation(name, limit, detail=detail.format(f"{value:.6g}", f"{bound:.6g}"))
