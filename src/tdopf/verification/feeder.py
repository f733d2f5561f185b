"""The release check of one feeder."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import GROUND, Circuit
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.result import Columns, Tables, build_feeder_solution, list_feeder_keys
from tdopf.verification.emergency_limits import ExcessRecorder
from tdopf.verification.feeder_limits import check_currents, check_ders, check_voltage_limits
from tdopf.verification.findings import (
    SETTING_TOLERANCE,
    TOLERANCE_PU,
    Elements,
    Findings,
    Violation,
    name_rows,
)
from tdopf.verification.floating_neutrals import check_neutrals
from tdopf.verification.idle_feeder import IdleComparison, compare_with_idle_feeder
from tdopf.verification.loads import compute_port_voltages
from tdopf.verification.power_flow import PowerFlow, solve_power_flow
from tdopf.verification.secondary_costs import compute_control_cost, compute_operation_cost
from tdopf.verification.sparse import SparsePattern
from tdopf.verification.voltage_stability import check_voltage_stability


@dataclass(frozen=True, slots=True)
class FeederTotals:
    """What the transmission check needs from a feeder, recomputed from its published rows."""

    bus_voltage_pu: float  # The transmission voltage at which the feeder was checked.
    draw_mw: float
    draw_mvar: float
    der_cost: float  # $/h
    der_secondary_cost: float
    device_operation_cost: float
    max_voltage_error_pu: float
    max_limit_violation_pu: float
    shed_fraction: float = 0.0
    shed_mw: float = 0.0  # The nominal power that its consuming loads shed.
    shed_mvar: float = 0.0
    # It exceeds an emergency limit, although it would meet them all when idle at a bus voltage of 1 pu.
    has_avoidable_emergency: bool = False
    added_undervoltage_pu: float = 0.0  # See ``IdleComparison``.
    is_due_to_bus_voltage: bool = False  # At ``bus_voltage_pu``, it does not clearly meet them even without load.
    in_service: bool = True


@dataclass(frozen=True, slots=True)
class FeederCheck:
    feeder: str
    violations: tuple[Violation, ...]
    totals: FeederTotals | None  # None if violations in the rows prevent evaluating the equations.
    excesses: Columns | None = None  # The exceeded normal limits, if any, in EXCESS_SCHEMA.


@np.errstate(all="ignore")
def verify_feeder(
    feeder: Feeder,
    conditions: FeederConditions,
    tables: Tables,
    bus_voltage_pu: float,
    base_mva: float,
    pattern: SparsePattern | None = None,
    recorder: ExcessRecorder | None = None,
    shed_fraction: float = 0.0,
) -> tuple[FeederCheck, Columns]:
    """Check the feeder's published ``tables``; return the outcome and the binding limits.

    ``pattern`` is ``analyze_jacobian(feeder.circuit)``, if the caller has kept it. With ``recorder``, the feeder may
    exceed its normal limits. ``verify_grid`` checks that the grid permits a ``shed_fraction``.
    """
    circuit, findings = feeder.circuit, Findings(feeder.name)
    expected = name_rows(list_feeder_keys(circuit))
    lowest, highest = float(conditions.is_islanded), float(conditions.in_service or conditions.is_islanded)
    if not lowest <= shed_fraction <= highest:
        detail = f"value {shed_fraction:.9g}, limits {lowest:g} and {highest:g}"
        findings.add_violation("loads", "shed_fraction", detail=detail)
    tables = {name: findings.align_rows(name, tables[name], elements) for name, elements in expected.items()}
    # The devices of a feeder that is out of service stay at their present settings, whole or not.
    if not findings.violations and conditions.in_service and len(conditions.device_setting):
        _check_devices(findings, circuit, conditions, expected["devices"], tables["devices"]["setting"])
    totals = None
    if not findings.violations and not conditions.in_service:
        totals = _check_outage(findings, conditions, expected, tables, bus_voltage_pu)
    elif not findings.violations:
        solution = build_feeder_solution(tables)
        source_voltage_pu = bus_voltage_pu * feeder.source_ratio
        served = conditions.shed_load(shed_fraction)
        flow = solve_power_flow(circuit, served.load_kw, served.load_kvar, solution, source_voltage_pu, pattern)
        _check_equations(findings, circuit, flow, base_mva)
        check_neutrals(findings, circuit, flow.neutral_admittance_pu, flow.port_mva)
        if not findings.violations:  # An inexact power flow or an unstable neutral can also cause a negative pivot.
            check_voltage_stability(findings, circuit, flow.unstable_port)
        check_voltage_limits(findings, circuit, conditions, solution.voltage_pu, recorder)
        check_currents(findings, circuit, conditions, flow, recorder)
        check_ders(findings, circuit, conditions, solution)
        idle = IdleComparison()
        if recorder and recorder.largest_emergency_excesses and not findings.violations:
            idle = compare_with_idle_feeder(feeder, conditions, solution, recorder, pattern)
        is_due_to_bus_voltage = False
        if recorder and idle.meets_limits:
            unloaded = (feeder, conditions.shed_load(1.0), solution, recorder, pattern, bus_voltage_pu)
            is_due_to_bus_voltage = not compare_with_idle_feeder(*unloaded).meets_limits
        der_mw = solution.der_p_kw / 1e3
        der_cost = der_mw @ (conditions.der_cost_per_mwh + conditions.der_cost_per_mw2h * der_mw)
        if (premium := conditions.der_discharge_premium_per_mwh) is not None:
            der_cost += premium @ der_mw.clip(0)
        totals = FeederTotals(
            bus_voltage_pu=float(bus_voltage_pu),
            draw_mw=flow.draw_mva.real,
            draw_mvar=flow.draw_mva.imag,
            der_cost=float(der_cost),
            der_secondary_cost=compute_control_cost(conditions.der_secondary_costs, der_mw, solution.der_q_kvar / 1e3),
            device_operation_cost=compute_operation_cost(circuit, conditions, solution.device_setting),
            max_voltage_error_pu=float(flow.voltage_error_pu.max()),
            max_limit_violation_pu=findings.max_limit_violation_pu,
            has_avoidable_emergency=idle.meets_limits,
            added_undervoltage_pu=idle.added_undervoltage_pu,
            is_due_to_bus_voltage=is_due_to_bus_voltage,
        )
    if totals and shed_fraction:
        shed_kw, shed_kvar = (
            shed_fraction * np.array([conditions.load_kw, conditions.load_kvar]) @ (conditions.load_kw > 0)
        )
        totals = replace(
            totals, shed_fraction=float(shed_fraction), shed_mw=float(shed_kw) / 1e3, shed_mvar=float(shed_kvar) / 1e3
        )
    excesses = recorder.get_excesses() if recorder else None
    return FeederCheck(feeder.name, tuple(findings.violations), totals, excesses), findings.get_binding_limits()


def _check_outage(
    findings: Findings,
    conditions: FeederConditions,
    elements: dict[str, Elements],
    tables: Tables,
    bus_voltage_pu: float,
) -> FeederTotals:
    """A feeder that is out of service has no voltage, no DER output, no device move and no draw."""
    for table, column, expected, unit in (
        ("nodes", "vm_pu", 0.0, "pu"),
        ("ders", "p_kw", 0.0, "kW"),
        ("ders", "q_kvar", 0.0, "kvar"),
        ("devices", "setting", conditions.device_setting, ""),
    ):
        findings.check_errors(elements[table], "out_of_service", tables[table][column] - expected, 0.0, unit)
    return FeederTotals(
        bus_voltage_pu=float(bus_voltage_pu),
        draw_mw=0.0,
        draw_mvar=0.0,
        der_cost=0.0,
        der_secondary_cost=0.0,
        device_operation_cost=0.0,
        max_voltage_error_pu=0.0,
        max_limit_violation_pu=0.0,
        in_service=False,
    )


def _check_devices(
    findings: Findings, circuit: Circuit, conditions: FeederConditions, devices: Elements, setting: FloatArray
) -> None:
    lowest, highest = conditions.device_setting_min, conditions.device_setting_max
    has_moved = setting != conditions.device_setting  # A device can stay at its present setting, whole or not.
    if not np.count_nonzero(has_moved):
        return
    excess = np.where(has_moved, setting - setting.clip(lowest, highest), 0.0)
    findings.check_errors(devices, "move_limit", excess, SETTING_TOLERANCE, "")
    step = np.array([regulator.tap_step for regulator in circuit.regulators] + [1.0] * len(circuit.capacitors))
    first = np.array([regulator.tap_min for regulator in circuit.regulators] + [0.0] * len(circuit.capacitors))
    error = np.where(has_moved & (lowest < highest), setting - first - np.round((setting - first) / step) * step, 0.0)
    findings.check_errors(devices, "whole_position", error, SETTING_TOLERANCE, "")


def _check_equations(findings: Findings, circuit: Circuit, flow: PowerFlow, base_mva: float) -> None:
    nodes = Elements(circuit.nodes.name, "node.")
    findings.check_errors(nodes, "power_flow_voltage", flow.voltage_error_pu, TOLERANCE_PU, "pu")
    # Voltages between nodes are exact even where rounding leaves the voltages to ground undetermined.
    limits = circuit.voltage_limits
    joins_nodes = limits.port[:, 1] != GROUND
    if len(port := limits.port.compress(joins_nodes, axis=0)):
        error = np.abs(compute_port_voltages(port, flow.correction_pu)) / limits.nominal_pu[joins_nodes]
        findings.check_errors(Elements(nodes.keys, "node.", port), "power_flow_voltage", error, TOLERANCE_PU, "pu")
    findings.check_errors(nodes, "p_balance", flow.mismatch_mva.real, TOLERANCE_PU * base_mva, "MW")
    findings.check_errors(nodes, "q_balance", flow.mismatch_mva.imag, TOLERANCE_PU * base_mva, "Mvar")
    if findings.violations and flow.is_near_jump.any():
        findings.violations.insert(0, _describe_load_jump(findings.feeder, circuit, flow))


def _describe_load_jump(feeder_name: str | None, circuit: Circuit, flow: PowerFlow) -> Violation:
    """Name the likely cause of violated equations: of the loads near a jump, the one with the largest mismatch."""
    loads = circuit.loads
    port = np.where(flow.is_near_jump, np.abs(flow.mismatch_mva[loads.port[:, 0]]), -1.0).argmax()
    name = loads.name[np.searchsorted(loads.offset, port, "right") - 1].decode()
    detail = "its voltage rests on a jump of its model; move its vminpu or vmaxpu, or ground a floating neutral"
    return Violation(feeder_name, name, "load_jump", None, detail=detail)
