"""The release check of one feeder."""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.model.circuit import GROUND, Circuit, compute_base_ratios
from tdopf.model.conditions import get_device_names
from tdopf.model.emergency_limits import ExceededLimit
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.ratings import describe_rating, scale_ratings
from tdopf.model.result import Columns, Tables, build_feeder_solution
from tdopf.model.solution import FeederSolution
from tdopf.verification.emergency_limits import ExcessRecorder
from tdopf.verification.findings import (
    RELATIVE_TOLERANCE,
    SETTING_TOLERANCE,
    TOLERANCE_PU,
    Elements,
    Findings,
    Violation,
)
from tdopf.verification.loads import compute_port_voltages
from tdopf.verification.power_flow import PowerFlow, solve_power_flow
from tdopf.verification.secondary_costs import compute_control_cost, compute_operation_cost
from tdopf.verification.sparse import SparsePattern

_MIN_CHECKED_LOADING = 0.99  # A current below this fraction of its limit neither violates it nor binds.
_SMALLEST_DER_BASE_KVA = 1e-3  # Gives a DER with all limits at zero a tolerance above rounding error.


@dataclass(frozen=True, slots=True)
class FeederTotals:
    """What the transmission check needs from a feeder, recomputed from its published rows."""

    bus_voltage_pu: float  # The transmission voltage at which the feeder was checked.
    draw_range_mw: tuple[float, float]  # See PowerFlow.draw_range_mva.
    draw_range_mvar: tuple[float, float]
    der_cost: float  # $/h
    der_secondary_cost: float
    device_operation_cost: float
    max_voltage_error_pu: float
    max_limit_violation_pu: float


@dataclass(frozen=True, slots=True)
class FeederCheck:
    feeder: str
    violations: tuple[Violation, ...]
    totals: FeederTotals | None  # None if violations in the rows prevent evaluating the equations.
    excesses: tuple[ExceededLimit, ...] = ()  # Over the normal limits, where the policy admits that.


@np.errstate(all="ignore")
def verify_feeder(
    feeder: Feeder,
    conditions: FeederConditions,
    tables: Tables,
    bus_voltage_pu: float,
    base_mva: float,
    pattern: SparsePattern | None = None,
    recorder: ExcessRecorder | None = None,
) -> tuple[FeederCheck, Columns]:
    """Check the feeder's published ``tables``; return the outcome and the binding limits.

    ``pattern`` is ``analyze_jacobian(feeder.circuit)``, if the caller has kept it. With ``recorder``, the feeder may
    exceed its normal limits.
    """
    circuit, findings = feeder.circuit, Findings(feeder.name)
    expected = {
        "ders": Elements(circuit.ders.name),
        "devices": Elements(get_device_names(circuit)),
        "nodes": Elements(circuit.nodes.name, "node."),
    }
    tables = {name: findings.align_rows(name, tables[name], elements) for name, elements in expected.items()}
    if not findings.violations:
        _check_devices(findings, circuit, conditions, expected["devices"], tables["devices"]["setting"])
    totals = None
    if not findings.violations and not conditions.in_service:
        totals = _check_outage(findings, conditions, expected, tables, bus_voltage_pu)
    elif not findings.violations:
        solution = build_feeder_solution(tables)
        source_voltage_pu = bus_voltage_pu * feeder.source_ratio
        flow = solve_power_flow(circuit, conditions.load_kw, conditions.load_kvar, solution, source_voltage_pu, pattern)
        _check_equations(findings, circuit, flow, base_mva)
        _check_voltage_limits(findings, circuit, conditions, solution.voltage_pu, recorder)
        _check_currents(findings, circuit, conditions, flow, recorder)
        _check_ders(findings, circuit, conditions, solution)
        low, high = flow.draw_range_mva
        der_mw = solution.der_p_kw / 1e3
        totals = FeederTotals(
            bus_voltage_pu=float(bus_voltage_pu),
            draw_range_mw=(low.real, high.real),
            draw_range_mvar=(low.imag, high.imag),
            der_cost=float(der_mw @ (conditions.der_cost_per_mwh + conditions.der_cost_per_mw2h * der_mw)),
            der_secondary_cost=compute_control_cost(conditions.der_secondary_costs, der_mw, solution.der_q_kvar / 1e3),
            device_operation_cost=compute_operation_cost(circuit, conditions, solution.device_setting),
            max_voltage_error_pu=float(flow.voltage_error_pu.max()),
            max_limit_violation_pu=findings.max_limit_violation_pu,
        )
    excesses = tuple(recorder.rows) if recorder else ()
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
        draw_range_mw=(0.0, 0.0),
        draw_range_mvar=(0.0, 0.0),
        der_cost=0.0,
        der_secondary_cost=0.0,
        device_operation_cost=0.0,
        max_voltage_error_pu=0.0,
        max_limit_violation_pu=0.0,
    )


def _check_devices(
    findings: Findings, circuit: Circuit, conditions: FeederConditions, devices: Elements, setting: FloatArray
) -> None:
    lowest, highest = conditions.device_setting_min, conditions.device_setting_max
    findings.check_errors(devices, "move_limit", setting - np.clip(setting, lowest, highest), SETTING_TOLERANCE, "")
    # A fixed device stays at its present setting, whole or not. The bounds of any other device are whole positions.
    step = np.array([regulator.tap_step for regulator in circuit.regulators] + [1.0] * len(circuit.capacitors))
    first = np.array([regulator.tap_min for regulator in circuit.regulators] + [0.0] * len(circuit.capacitors))
    error = np.where(lowest < highest, setting - first - np.round((setting - first) / step) * step, 0.0)
    findings.check_errors(devices, "whole_position", error, SETTING_TOLERANCE, "")


def _check_equations(findings: Findings, circuit: Circuit, flow: PowerFlow, base_mva: float) -> None:
    nodes = Elements(circuit.nodes.name, "node.")
    findings.check_errors(nodes, "power_flow_voltage", flow.voltage_error_pu, TOLERANCE_PU, "pu")
    # Voltages between nodes are exact even where rounding leaves the voltages to ground undetermined.
    limits = circuit.voltage_limits
    joins_nodes = limits.port[:, 1] != GROUND
    if len(port := limits.port[joins_nodes]):
        error = np.abs(compute_port_voltages(port, flow.correction_pu)) / limits.nominal_pu[joins_nodes]
        findings.check_errors(Elements(nodes.keys, "node.", port), "power_flow_voltage", error, TOLERANCE_PU, "pu")
    findings.check_errors(nodes, "p_balance", flow.mismatch_mva.real, TOLERANCE_PU * base_mva, "MW")
    findings.check_errors(nodes, "q_balance", flow.mismatch_mva.imag, TOLERANCE_PU * base_mva, "Mvar")


def _check_voltage_limits(
    findings: Findings,
    circuit: Circuit,
    conditions: FeederConditions,
    voltage_pu: ComplexArray,
    recorder: ExcessRecorder | None,
) -> None:
    limits = circuit.voltage_limits
    magnitude = np.abs(compute_port_voltages(limits.port, voltage_pu)) / limits.nominal_pu
    lower, upper = compute_voltage_bounds(conditions)
    ports = Elements(circuit.nodes.name, "node.", limits.port)
    bounds = recorder.record_voltages(ports, magnitude, lower, upper) if recorder else (lower, upper)
    findings.check_bounds(ports, "voltage", magnitude, bounds, "pu")


def _check_currents(
    findings: Findings, circuit: Circuit, conditions: FeederConditions, flow: PowerFlow, recorder: ExcessRecorder | None
) -> None:
    """Check the conductor ends that are near their limit; an element is reported once, by its most loaded end."""
    derated = circuit if conditions.rating_scale is None else scale_ratings(circuit, conditions.rating_scale)
    lines, rated = derated.lines, derated.elements.rated
    line_max = np.repeat(
        [lines.current_max_pu, lines.current_max_pu * compute_base_ratios(circuit)], np.diff(lines.offset), axis=1
    ).ravel()
    loading = np.concatenate(
        (np.abs(flow.terminal_current_pu[: len(line_max)]) / line_max, np.abs(flow.rated_current_amps) / rated.max_amps)
    )
    loading /= conditions.ampacity_scale
    terminal = np.flatnonzero(~(loading < _MIN_CHECKED_LOADING))
    if not len(terminal):
        return
    terminal = terminal[np.argsort(-loading[terminal], kind="stable")]
    line_count = len(lines.name)
    line = np.tile(np.repeat(np.arange(line_count), np.diff(lines.offset)), 2)
    owner, first = np.unique(np.append(line, line_count + rated.element_index)[terminal], return_index=True)
    terminal = terminal[first]
    rating_index = np.append(line, line_count + np.arange(len(rated.max_amps)))[terminal]
    line_max_amps = line_max * 1e3 / circuit.nodes.base_kv[np.append(lines.from_node, lines.to_node)]
    limit_a = np.append(line_max_amps, rated.max_amps)[terminal] * conditions.ampacity_scale
    elements = Elements(np.concatenate((lines.name, circuit.elements.name)), key_index=owner)
    current_a = loading[terminal] * limit_a
    findings.check_bounds(
        elements,
        "current",
        current_a,
        (None, recorder.record_currents(elements, current_a, limit_a) if recorder else limit_a),
        "A",
        base=limit_a,
        tolerance=RELATIVE_TOLERANCE,
        describe_bound=lambda index: describe_rating(circuit, rating_index[index], conditions.rating_scale),
    )


def _check_ders(findings: Findings, circuit: Circuit, conditions: FeederConditions, solution: FeederSolution) -> None:
    """Check DER limits relative to the DER's size: its kVA rating, or a generator's largest finite limit."""
    ders, p, q = circuit.ders, solution.der_p_kw, solution.der_q_kvar
    sizes = np.abs((ders.nominal_kw, conditions.der_p_max_kw, ders.q_min_kvar, ders.q_max_kvar))
    largest_limit = sizes.max(axis=0, where=np.isfinite(sizes), initial=0.0)
    base = np.maximum(np.where(np.isfinite(ders.rating_kva), ders.rating_kva, largest_limit), _SMALLEST_DER_BASE_KVA)
    names = Elements(ders.name)
    for quantity, value, bounds, unit in (
        ("p", p, (conditions.der_p_min_kw, conditions.der_p_max_kw), "kW"),
        ("q", q, (conditions.der_q_min_kvar, conditions.der_q_max_kvar), "kvar"),
        ("apparent_power", np.hypot(p, q), (None, ders.rating_kva), "kVA"),
    ):
        findings.check_bounds(
            names, quantity, value, bounds, unit, base=base, tolerance=RELATIVE_TOLERANCE, list_binding=False
        )
