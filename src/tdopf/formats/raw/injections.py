"""Buses, and the equipment that is connected to one bus."""

import math

from tdopf.formats.bus_branch.bus_numbers import FIRST_ASSIGNED_NUMBER
from tdopf.formats.bus_branch.elements import Bus, Generator, Interval
from tdopf.formats.raw.context import Context
from tdopf.formats.raw.records import Record

_SWING_BUS, _ISOLATED_BUS = 3, 4
_POWER_FACTOR_LIMIT, _FIXED_POWER_FACTOR = 2, 3  # Values of WMOD.


def add_bus(record: Record, context: Context, default_limits_pu: Interval) -> None:
    number, bus_type = abs(record.parse_integer("I")), record.parse_code("IDE", (1, 2, _SWING_BUS, _ISOLATED_BUS))
    if not 0 < number < FIRST_ASSIGNED_NUMBER:
        raise record.create_field_error("I", f"expected a number from 1 to {FIRST_ASSIGNED_NUMBER - 1}")
    if number in context.buses:
        raise record.create_error(f"line {context.buses[number].line_number} has the same bus number")
    lowest, highest = (record.parse_positive(name, allows_zero=True) for name in ("NVLO", "NVHI"))
    context.buses[number] = Bus(
        f"B{number}",
        record.get_text("NAME"),
        base_kv=record.parse_positive("BASKV", allows_zero=True),
        voltage_limits_pu=(lowest or default_limits_pu[0], highest or default_limits_pu[1]),
        number=number,
        in_service=bus_type != _ISOLATED_BUS,
        is_reference=bus_type == _SWING_BUS,
        line_number=record.line_number,
    )
    context.bus_records[context.buses[number]] = record


def add_load(record: Record, context: Context) -> None:
    bus = context.find_bus(record, "I")
    if not record.parse_flag("STATUS"):
        return
    for name in ("IP", "IQ", "YP", "YQ"):
        if record.parse_number(name):
            problem = "constant-current and constant-admittance parts are not supported; convert them to PL and QL"
            context.refuse_unless_isolated(bus, record.create_field_error(name, problem))
    bus.load_mva += record.parse_complex("PL", "QL")
    if context.file.version >= 34 and record.parse_flag("DGENF"):
        bus.load_mva -= record.parse_complex("DGENP", "DGENQ")


def add_fixed_shunt(record: Record, context: Context) -> None:
    _add_shunt(record, context, record.parse_complex("GL", "BL"))


def add_switched_shunt(record: Record, context: Context) -> None:
    _add_shunt(record, context, 1j * record.parse_number("BINIT"))


def _add_shunt(record: Record, context: Context, shunt_mva: complex) -> None:
    bus = context.find_bus(record, "I")
    if record.parse_flag("STATUS"):
        bus.shunt_mva += shunt_mva
    elif shunt_mva:
        bus.has_open_shunt = True


def check_induction_machine(record: Record, context: Context) -> None:
    bus = context.find_bus(record, "I")
    if record.parse_flag("STATUS"):
        error = record.create_error("induction machines in service are not supported; convert it to a load")
        context.refuse_unless_isolated(bus, error)


def convert_generator(record: Record, context: Context) -> Generator:
    bus, padded_id = context.find_bus(record, "I"), record.get_text("ID")
    generator = Generator(
        f"{bus.id}-G{padded_id}",  # Stored results match their generators by this spelling.
        f"{bus.id}-G{record.get_identifier('ID')}" if padded_id.startswith(" ") else "",
        bus,
        record.parse_flag("STATUS"),
        p_limits_mw=(record.parse_number("PB"), record.parse_number("PT")),
        q_limits_mvar=(record.parse_number("QB"), record.parse_number("QT")),
        line_number=record.line_number,
    )
    if (mode := record.parse_code("WMOD", range(4))) in (_POWER_FACTOR_LIMIT, _FIXED_POWER_FACTOR):
        _apply_power_factor(record, generator, mode)
    return generator


def _apply_power_factor(record: Record, generator: Generator, mode: int) -> None:
    """Replace QB and QT by the reactive power that WPF gives at the dispatched active power."""
    power_factor = record.parse_number("WPF")
    if not 0 < abs(power_factor) <= 1:
        raise record.create_field_error("WPF", "expected a nonzero power factor from -1 to 1")
    q_per_p = math.sqrt(1 - power_factor**2) / power_factor
    generator.q_limits_mvar = (-math.inf, math.inf) if q_per_p else (0.0, 0.0)  # A forecast may exceed PT.
    if q_per_p and mode == _FIXED_POWER_FACTOR:
        generator.q_per_p = q_per_p
    elif q_per_p:
        # The region |Q| <= q_per_p * |P| is convex only for one sign of P, so a generating unit does not consume.
        end_mw = -1.0 if generator.p_limits_mw[1] < 0 else 1.0
        generator.capability_curve = (0.0, end_mw, 0.0, 0.0, -abs(q_per_p), abs(q_per_p))


def convert_facts_device(record: Record, context: Context) -> Generator | None:
    """Return a shunt device as a generator, whose only limit on Q is that of its current."""
    bus, in_service = context.find_bus(record, "I"), record.parse_integer("MODE") != 0
    if record.parse_integer("J"):
        if in_service:
            raise record.create_error("series devices in service are not supported")
        return None
    name, limit_mvar = record.get_text("NAME"), record.parse_positive("SHMX", allows_zero=True)
    return Generator(
        f"FactsDevice-{name}",
        name,
        bus,
        in_service,
        p_limits_mw=(0.0, 0.0),
        q_limits_mvar=(-math.inf, math.inf),
        nominal_q_mvar=(-limit_mvar, limit_mvar),
        q_voltage_exponent=1.0,
        requires_cost=False,
        line_number=record.line_number,
    )
