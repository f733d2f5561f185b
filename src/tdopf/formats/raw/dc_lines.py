"""Two-terminal DC lines, at the operating point that their schedule defines. Units are kV, kA, ohms and MW."""

import math

from tdopf.formats.bus_branch.elements import Bus, DcLine, Interval
from tdopf.formats.raw.context import Context
from tdopf.formats.raw.records import Record

_BLOCKED, _POWER_CONTROL, _CURRENT_CONTROL = 0, 1, 2  # Values of MDC.
_CONTROLS_DC_VOLTAGE, _CONTROLS_POWER = 1, 2  # Values of TYPE.
_BRIDGE_GAIN = 3 * math.sqrt(2) / math.pi  # The no-load DC voltage of a six-pulse bridge over its AC line voltage.


def _solve_current(record: Record, name: str, power_mw: float, voltage_kv: float, resistance: float) -> float:
    """Return the root nearest to zero of ``power_mw = (voltage_kv + resistance * current) * current``."""
    if (discriminant := voltage_kv**2 + 4 * resistance * power_mw) < 0:
        raise record.create_field_error(name, f"the line cannot carry this power at {voltage_kv:g} kV")
    return 2 * power_mw / (voltage_kv + math.sqrt(discriminant))


def convert_line_commutated_line(record: Record, context: Context) -> DcLine:
    """VSCHD is the inverter's DC voltage plus RCOMP times the current. A negative SETVL is the inverter's power."""
    name, (rectifier, inverter) = record.get_text("NAME"), record.children
    mode = record.parse_code("MDC", (_BLOCKED, _POWER_CONTROL, _CURRENT_CONTROL))
    ends = (context.find_bus(rectifier, "IP"), context.find_bus(inverter, "IP"))
    line = DcLine(f"TwoTerminalDc-{name}", name, ends, mode != _BLOCKED, line_number=record.line_number)
    if mode == _BLOCKED or not (schedule := record.parse_number("SETVL")):
        return line
    scheduled_kv, compounding = record.parse_positive("VSCHD"), record.parse_number("RCOMP")
    resistance = record.parse_positive("RDC", allows_zero=True)
    if mode == _CURRENT_CONTROL:
        current = abs(schedule) / 1e3
    else:
        slope = (resistance if schedule > 0 else 0.0) - compounding
        current = _solve_current(record, "SETVL", abs(schedule), scheduled_kv, slope)
    if (inverter_kv := scheduled_kv - compounding * current) <= 0:
        raise record.create_field_error("RCOMP", f"the inverter's DC voltage would be {inverter_kv:g} kV")
    taken = _compute_bridge_power(rectifier, context, inverter_kv + resistance * current, current, loss_sign=1)
    delivered = _compute_bridge_power(inverter, context, inverter_kv, current, loss_sign=-1)
    line.taken_mw, line.delivered_mw = taken.real, delivered.real
    line.q_limits_mvar = ((-taken.imag, -taken.imag), (-delivered.imag, -delivered.imag))
    return line


def _compute_bridge_power(converter: Record, context: Context, dc_kv: float, current: float, loss_sign: int) -> complex:
    """Return the MW that a converter exchanges with its AC bus, and the Mvar that it consumes.

    With the firing or extinction angle a, the overlap u and the no-load voltage V0, the DC voltage without resistive
    losses is ``V0 cos(a) - drop = V0 cos(a + u) + drop``.
    """
    if converter.parse_number("XCAP"):
        raise converter.create_field_error("XCAP", "capacitor-commutated converters are not supported")
    bridge_count = converter.parse_positive("NB")
    lossless_kv = dc_kv + loss_sign * 2 * bridge_count * converter.parse_number("RC") * current
    drop_kv = 3 / math.pi * bridge_count * converter.parse_positive("XC", allows_zero=True) * current
    if lossless_kv <= 0:
        raise converter.create_field_error("RC", "the converter's losses exceed its power")
    angle = _compute_control_angle(converter, context, (lossless_kv + drop_kv) / bridge_count)
    end_angle = math.acos(math.cos(angle) * (lossless_kv - drop_kv) / (lossless_kv + drop_kv))
    q_per_p = math.tan(angle)
    if drop_kv:
        q_per_p = 2 * (end_angle - angle) + math.sin(2 * angle) - math.sin(2 * end_angle)
        q_per_p /= math.cos(2 * angle) - math.cos(2 * end_angle)
    return lossless_kv * current * complex(1, q_per_p)


def _compute_control_angle(converter: Record, context: Context, bridge_kv: float) -> float:
    """Return the angle a at which one bridge has ``V0 cos(a) = bridge_kv``, at the stored voltage of its AC bus.

    The tap changer moves the angle of the stored tap into the band from ANMN to ANMX, as far as TMX allows.
    """
    voltage_pu = abs(context.bus_records[context.find_bus(converter, "IP")].parse_number("VM")) or 1.0
    no_load_kv = _BRIDGE_GAIN * voltage_pu * converter.parse_positive("EBAS") * converter.parse_positive("TR")
    stored_angle, smallest_angle = (
        math.acos(min(bridge_kv * converter.parse_positive(tap) / no_load_kv, 1.0)) for tap in ("TAP", "TMX")
    )
    band = [math.radians(converter.parse_positive(name, allows_zero=True)) for name in ("ANMN", "ANMX")]
    if min(band) >= math.pi / 2:
        raise converter.create_field_error("ANMN", "expected an angle below 90 degrees")
    return max(min(stored_angle, max(band)), min(band), smallest_angle)


def convert_voltage_source_line(record: Record, context: Context) -> DcLine:
    """One converter's DCSET is the DC voltage. The other's is the power that it injects into its AC bus."""
    name, (first, second) = record.get_text("NAME"), record.children
    types = [converter.parse_code("TYPE", (0, _CONTROLS_DC_VOLTAGE, _CONTROLS_POWER)) for converter in record.children]
    ends = (context.find_bus(first, "IBUS"), context.find_bus(second, "IBUS"))
    in_service = record.parse_flag("MDC") and all(types)
    line = DcLine(f"VscDcTransmissionLine-{name}", name, ends, in_service, line_number=record.line_number)
    if not in_service:
        return line
    if types[0] == types[1]:
        raise second.create_field_error("TYPE", "expected one converter of TYPE 1 and one of TYPE 2")
    voltage_end, power_end = (first, second) if types[0] == _CONTROLS_DC_VOLTAGE else (second, first)
    injection_mw = _compute_injections(record, voltage_end, power_end)
    rectifier, inverter = sorted(record.children, key=injection_mw.__getitem__)
    line.ends = (context.find_bus(rectifier, "IBUS"), context.find_bus(inverter, "IBUS"))
    line.taken_mw, line.delivered_mw = -injection_mw[rectifier], injection_mw[inverter]
    line.max_mva_per_pu = (
        _convert_current_limit(rectifier, line.ends[0]),
        _convert_current_limit(inverter, line.ends[1]),
    )
    line.q_limits_mvar = (
        _compute_reactive_range(rectifier, line.ends[0], line.taken_mw),
        _compute_reactive_range(inverter, line.ends[1], line.delivered_mw),
    )
    return line


def _list_loss_segments(converter: Record) -> list[tuple[float, float]]:
    """Return the MW and the MW per kA of the lines whose maximum is the converter's loss at a signed current."""
    constant_kw, slope, minimum_kw = (
        converter.parse_positive(name, allows_zero=True) for name in ("ALOSS", "BLOSS", "MINLOSS")
    )
    return [(constant_kw / 1e3, slope), (constant_kw / 1e3, -slope), (minimum_kw / 1e3, 0.0)]


def _compute_injections(record: Record, voltage_end: Record, power_end: Record) -> dict[Record, float]:
    """Return the MW that each converter injects into its AC bus. The current is positive toward ``power_end``."""
    voltage_kv, scheduled_mw = voltage_end.parse_positive("DCSET"), power_end.parse_number("DCSET")
    resistance = record.parse_positive("RDC", allows_zero=True)
    current = max(
        _solve_current(power_end, "DCSET", scheduled_mw + loss_mw, voltage_kv - slope, -resistance)
        for loss_mw, slope in _list_loss_segments(power_end)
    )
    voltage_end_loss_mw = max(loss_mw + slope * current for loss_mw, slope in _list_loss_segments(voltage_end))
    return {power_end: scheduled_mw, voltage_end: -voltage_kv * current - voltage_end_loss_mw}


def _convert_current_limit(converter: Record, bus: Bus) -> float:
    """Return IMAX in MVA at 1 pu."""
    return math.sqrt(3) * bus.base_kv * converter.parse_positive("IMAX", allows_zero=True) / 1e3 or math.inf


def _compute_reactive_range(converter: Record, bus: Bus, power_mw: float) -> Interval:
    """Return MINQ and MAXQ within SMAX. A rating of 0 is no limit."""
    rating_mva = converter.parse_positive("SMAX", allows_zero=True) or math.inf
    highest_mva = min(rating_mva, _convert_current_limit(converter, bus) * bus.voltage_limits_pu[1])
    if abs(power_mw) > highest_mva:
        raise converter.create_error(f"{abs(power_mw):g} MW exceeds the {highest_mva:g} MVA that SMAX and IMAX allow")
    limit_mvar = math.sqrt(rating_mva**2 - power_mw**2)
    return max(converter.parse_number("MINQ"), -limit_mvar), min(converter.parse_number("MAXQ"), limit_mvar)
