"""The release check of a whole result: transmission, boundaries and objective, given each feeder's own check."""

from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.grid import GridHeader
from tdopf.model.result import (
    Columns,
    Tables,
    build_transmission_solution,
    create_empty_columns,
    list_transmission_keys,
)
from tdopf.model.result_tables import BATTERIES, DC_LINES, INTERFACES, RESERVE_ZONES, RESERVES, SHEDDING
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork, find_bus_indices
from tdopf.verification.batteries import check_batteries
from tdopf.verification.feeder import FeederCheck, FeederTotals
from tdopf.verification.findings import (
    BOUNDARY_TOLERANCE_PU,
    KKT_TOLERANCE,
    MAX_KKT_TOLERANCE,
    OBJECTIVE_TOLERANCE,
    TOLERANCE_PU,
    Findings,
    Violation,
    name_rows,
)
from tdopf.verification.interfaces import check_interfaces
from tdopf.verification.outages.report import SecuritySummary
from tdopf.verification.reserves import check_reserves
from tdopf.verification.secondary_costs import compute_control_cost
from tdopf.verification.shortage import check_bus_shedding, compute_penalty_cost, verify_undervoltages
from tdopf.verification.transmission import check_transmission, compute_transmission_cost

_AVOIDABLE_EMERGENCY = "one is exceeded, but all hold with idle DERs and the present settings at a bus voltage of 1 pu"


@dataclass(frozen=True, slots=True)
class VerificationReport:
    """The figures are None if violations in the rows prevent evaluating the equations."""

    violations: tuple[Violation, ...]
    objective: float | None = None  # Recomputed from the published setpoints.
    max_boundary_mismatch_pu: float | None = None
    max_limit_violation_pu: float | None = None
    max_voltage_error_pu: float | None = None  # Of feeder nodes, against the exact power flow.
    warnings: tuple[str, ...] = ()
    secondary_cost: float | None = None  # Recomputed too, like the following.
    unserved_mw: float | None = None
    penalty_cost: float | None = None
    security: SecuritySummary | None = None
    reserve_shortfall_mw: float | None = None

    @property
    def passed(self) -> bool:
        return not self.violations

    def to_dict(self) -> dict[str, Any]:
        violations = [asdict(violation) | {"message": str(violation)} for violation in self.violations]
        return {"passed": self.passed, **asdict(self), "violations": violations, **self.describe_security()}

    def describe_security(self) -> dict[str, Any]:
        """Return the fields of summary.json."""
        security = self.security
        return {"security": security and security.status.value, "security_details": security and security.details}


@dataclass(frozen=True, slots=True)
class TransmissionCheck:
    """The part of the release check that needs nothing from the feeders."""

    violations: tuple[Violation, ...]
    solution: TransmissionSolution | None  # As published. None if violations in the rows prevent reading it.
    binding_limits: Columns
    max_limit_violation_pu: float
    overloads: Columns | None = None  # The priced branch overloads, if any, in EXCESS_SCHEMA.
    security: SecuritySummary | None = None  # None without [security].
    reserve_shortfall_mw: float = 0.0


@np.errstate(all="ignore")
def verify_transmission(header: GridHeader, network: TransmissionNetwork, tables: Tables) -> TransmissionCheck:
    """Check the published transmission ``tables``. ``network`` has the forecast applied."""
    findings = Findings(None)
    expected = name_rows(list_transmission_keys(replace(header, transmission=network)))
    for table in (DC_LINES, BATTERIES, RESERVES, RESERVE_ZONES, INTERFACES):
        if (table.name in expected) != (table.name in tables):
            findings.add_violation(table.file_name, "missing_row" if table.name in expected else "unknown_row")
            expected.pop(table.name, None)
    check_bus_shedding(findings, header, network, tables.get(SHEDDING.name) or create_empty_columns(SHEDDING.schema))
    # No check uses a price, which is null where the optimum does not determine it.
    price = tables["buses"]["price_per_mwh"]
    tables = tables | {"buses": tables["buses"] | {"price_per_mwh": np.where(np.isnan(price), 0.0, price)}}
    if rows := tables.get(INTERFACES.name):
        tables[INTERFACES.name] = rows | {name: np.nan_to_num(rows[name]) for name in ("flow_min_mw", "flow_max_mw")}
    tables |= {name: findings.align_rows(name, tables[name], elements) for name, elements in expected.items()}
    if findings.violations:
        return TransmissionCheck(tuple(findings.violations), None, findings.get_binding_limits(), 0.0)

    solution = build_transmission_solution(tables)
    feeder_bus = find_bus_indices(network.buses, header.feeder_bus_numbers)
    for name, bus in (("generators", network.generators.bus_index), ("boundaries", feeder_bus)):
        findings.check_errors(expected[name], "bus_number", tables[name]["bus"] - network.buses.number[bus], 0, "")
        voltage_error = tables[name]["vm_pu"] - solution.voltage_pu[bus]
        findings.check_errors(expected[name], "bus_voltage", voltage_error, TOLERANCE_PU, "pu")
    if (lines := network.dc_lines) is not None:
        for column, bus in (("from_bus", lines.from_index), ("to_bus", lines.to_index)):
            bus_error = (tables["dc_lines"][column] - network.buses.number[bus]).astype(float)
            findings.check_errors(expected["dc_lines"], "bus_number", bus_error, 0, "")
    overloads = check_transmission(findings, network, solution, feeder_bus, header.settings.shortage)
    if network.interfaces is not None:
        check_interfaces(findings, network, solution, tables[INTERFACES.name])
    if network.batteries is not None:
        check_batteries(findings, network, solution, tables[BATTERIES.name])
    shortfall_mw = 0.0
    if network.reserves is not None:
        bus_error = (tables[RESERVES.name]["bus"] - tables["generators"]["bus"]).astype(float)
        findings.check_errors(expected[RESERVES.name], "bus_number", bus_error, 0, "")
        shortfall_mw = check_reserves(findings, network, solution, tables[RESERVE_ZONES.name])
    limits, largest_pu = findings.get_binding_limits(), findings.max_limit_violation_pu
    return TransmissionCheck(
        tuple(findings.violations), solution, limits, largest_pu, overloads, reserve_shortfall_mw=shortfall_mw
    )


@np.errstate(all="ignore")
def verify_grid(
    header: GridHeader,
    network: TransmissionNetwork,
    transmission: TransmissionCheck,
    feeder_checks: Sequence[FeederCheck],
    *,
    objective: float,
    kkt_residual: float,
    max_kkt_residual: float | None = None,
    secondary_cost: float | None = None,
) -> VerificationReport:
    """Combine the checks of the parts with those of the boundaries and the summary.

    The keyword arguments are the summary's values; a result that predates ``secondary_cost`` or ``max_kkt_residual``
    has none.
    """
    if tuple(check.feeder for check in feeder_checks) != tuple(header.feeder_names):
        raise ValueError("feeder_checks must have one entry per feeder, in the order of header.feeder_names")
    feeder_violations = [violation for check in feeder_checks for violation in check.violations]
    totals = [check.totals for check in feeder_checks if check.totals is not None]
    if (solution := transmission.solution) is None or len(totals) < len(feeder_checks):
        return VerificationReport((*transmission.violations, *feeder_violations))

    findings, feeder_bus = Findings(None), find_bus_indices(network.buses, header.feeder_bus_numbers)
    max_mismatch_pu = _check_boundaries(findings, solution, feeder_bus, feeder_checks, network.base_mva)
    findings.violations += transmission.violations
    admits_nominal = (network.buses.voltage_min_pu[feeder_bus] <= 1) & (network.buses.voltage_max_pu[feeder_bus] >= 1)
    if header.settings.shortage and any(total.is_due_to_bus_voltage for total in totals):
        is_confined = ~_find_buses_that_reach_nominal(network, solution.voltage_pu)[feeder_bus]
        admits_nominal &= ~(is_confined & [total.is_due_to_bus_voltage for total in totals])
    feeder_violations += [
        Violation(check.feeder, "limits", "emergency_limit", None, detail=_AVOIDABLE_EMERGENCY)
        for check, total, is_admitted in zip(feeder_checks, totals, admits_nominal.tolist(), strict=True)
        if total.has_avoidable_emergency and is_admitted
    ]
    added_pu = np.array([total.added_undervoltage_pu for total in totals])
    feeder_violations += verify_undervoltages(header, network, solution, feeder_bus, added_pu)
    cost = compute_transmission_cost(network, solution) + sum(total.der_cost for total in totals)
    secondary = sum(sum_secondary_costs(network, solution, feeder_checks))
    for name, stated, recomputed in (("objective", objective, cost), ("secondary_cost", secondary_cost, secondary)):
        if stated is not None and not abs(stated - recomputed) <= OBJECTIVE_TOLERANCE * max(1.0, abs(recomputed)):
            detail = f"stated {stated:.12g}, recomputed {recomputed:.12g}"
            findings.add_violation("summary", name, abs(stated - recomputed), "$/h", detail)
    for name, residual, limit in (
        ("kkt_residual", kkt_residual, KKT_TOLERANCE),
        ("max_kkt_residual", max_kkt_residual, MAX_KKT_TOLERANCE),
    ):
        if residual is not None and not 0 <= residual <= limit:
            findings.add_violation("summary", name, residual - limit, detail=f"value {residual:.3g}, limit {limit:g}")
    policy, shedding_feeders = header.settings.shortage, list_shedding_feeders(feeder_checks)
    for name, own in shedding_feeders.items() if policy is None else ():
        findings.violations.append(Violation(name, "loads", "shedding_not_permitted", own.shed_mw, "MW"))
    unserved_mw = 0.0 if solution.shed_mva is None else float(solution.shed_mva.real.sum())
    unserved_mw += sum(own.shed_mw for own in shedding_feeders.values())
    security_cost = transmission.security.details["penalty_cost"] if transmission.security else 0.0
    shortfall_mw = transmission.reserve_shortfall_mw
    return VerificationReport(
        violations=(*feeder_violations, *findings.violations),
        objective=cost,
        secondary_cost=secondary,
        unserved_mw=unserved_mw,
        penalty_cost=compute_penalty_cost(policy, unserved_mw, transmission.overloads, shortfall_mw) + security_cost,
        security=transmission.security,
        reserve_shortfall_mw=shortfall_mw,
        max_boundary_mismatch_pu=max_mismatch_pu,
        max_limit_violation_pu=max([transmission.max_limit_violation_pu, *(t.max_limit_violation_pu for t in totals)]),
        max_voltage_error_pu=max((total.max_voltage_error_pu for total in totals), default=0.0),
    )


def list_shedding_feeders(feeder_checks: Sequence[FeederCheck]) -> dict[str, FeederTotals]:
    return {check.feeder: check.totals for check in feeder_checks if check.totals and check.totals.shed_fraction}


def collect_excesses(transmission: TransmissionCheck, feeder_checks: Sequence[FeederCheck]) -> dict[str, Columns]:
    """Return the rows of violations.parquet by feeder. The transmission network has the empty name."""
    excesses = {check.feeder: check.excesses for check in feeder_checks if check.excesses}
    return {"": transmission.overloads} | excesses if transmission.overloads else excesses


def sum_secondary_costs(
    network: TransmissionNetwork, solution: TransmissionSolution, feeder_checks: Sequence[FeederCheck]
) -> tuple[float, float]:
    """Return the secondary costs of the generators and DERs, and those of the device operations, in $/h."""
    totals = [check.totals for check in feeder_checks if check.totals is not None]
    generator_cost = compute_control_cost(network.secondary_costs, solution.generator_p_mw, solution.generator_q_mvar)
    der_cost = sum(total.der_secondary_cost for total in totals)
    return generator_cost + der_cost, float(sum(total.device_operation_cost for total in totals))


def _find_buses_that_reach_nominal(network: TransmissionNetwork, voltage_pu: FloatArray) -> BoolArray:
    """Return whether each bus would have 1 pu after a common shift of all voltages that the buses' limits permit."""
    buses = network.buses
    lowest = (buses.voltage_min_pu - voltage_pu)[buses.in_service].max()
    highest = (buses.voltage_max_pu - voltage_pu)[buses.in_service].min()
    return (lowest <= 1 - voltage_pu) & (1 - voltage_pu <= highest)


def _check_boundaries(
    findings: Findings,
    solution: TransmissionSolution,
    feeder_bus: IntegerArray,
    feeder_checks: Sequence[FeederCheck],
    base_mva: float,
) -> float:
    """Compare each feeder's own boundary values with the master's; return the largest mismatch in per unit."""
    totals = [check.totals for check in feeder_checks if check.totals is not None]
    own = np.array([(t.bus_voltage_pu, t.draw_mw, t.draw_mvar) for t in totals]).reshape(-1, 3).T
    largest_pu = 0.0
    # The feeder's check has already used the voltage tolerance, so it must have run at the published bus voltage.
    for limit, value, expected, base, tolerance, unit in (
        ("boundary_voltage", solution.voltage_pu[feeder_bus], own[0], 1.0, BOUNDARY_TOLERANCE_PU, "pu"),
        ("boundary_p", solution.boundary_p_mw, own[1], base_mva, TOLERANCE_PU, "MW"),
        ("boundary_q", solution.boundary_q_mvar, own[2], base_mva, TOLERANCE_PU, "Mvar"),
    ):
        mismatch = np.abs(value - expected)
        largest_pu = max(largest_pu, float(mismatch.max(initial=0.0)) / base)
        for index in np.flatnonzero(~(mismatch <= tolerance * base)).tolist():
            feeder_findings = Findings(feeder_checks[index].feeder)
            detail = f"transmission {value[index]:.9g}, feeder {expected[index]:.9g}"
            feeder_findings.add_violation("boundary", limit, float(mismatch[index]), unit, detail)
            findings.violations += feeder_findings.violations
    return largest_pu
