"""Transformers, at their present ratios and angles.

Each winding is an ideal transformer at its bus, and the impedance lies between the windings. The magnetizing
admittance is at the bus of winding 1. CW, CZ and CM give the units of the ratios, impedances and admittance.
"""

import math
from typing import NamedTuple

from tdopf.formats.bus_branch.elements import BASE_MVA, INTERNAL_VOLTAGE_LIMITS_PU, Branch, Bus
from tdopf.formats.raw.branches import parse_ratings
from tdopf.formats.raw.context import Context
from tdopf.formats.raw.records import Record

# By the status of a three-winding transformer: the indices of its windings in service.
CLOSED_WINDINGS = {0: (), 1: (0, 1, 2), 2: (0, 2), 3: (0, 1), 4: (1, 2)}
_WATTS_PER_MW = 1e6


class Transformer(NamedTuple):
    branches: list[Branch]
    star_point: Bus | None = None


def convert_transformer(record: Record, context: Context) -> Transformer:
    convert_windings = _convert_three_windings if record.parse_integer("K") else _convert_two_windings
    transformer = convert_windings(record, context)
    transformer.branches[0].end_shunts_pu = (_compute_magnetizing_admittance(record, context), 0j)
    for branch, winding in zip(transformer.branches, record.children[1:], strict=False):
        branch.can_close = winding.parse_integer("TAB") == 0
        if branch.in_service and not branch.can_close:
            raise winding.create_field_error("TAB", "impedance correction tables are not supported")
    return transformer


def _convert_two_windings(record: Record, context: Context) -> Transformer:
    """Move the ideal transformer of winding 2 across the impedance, which scales that by the square of its ratio."""
    (first, second), (_, first_winding, second_winding) = context.find_ends(record, "I", "J"), record.children
    second_ratio = _compute_ratio(record, second_winding, second)
    branch = Branch(
        f"T-{first.number}-{second.number}-{record.get_identifier('CKT')}",
        record.get_text("NAME"),
        (first, second),
        record.parse_flag("STATUS"),
        impedance_pu=_compute_impedance(record, "1-2", context) * second_ratio**2,
        ratings=parse_ratings(first_winding, context.file.has_transformer_currents),
        tap_ratio=_compute_ratio(record, first_winding, first) / second_ratio,
        shift_deg=first_winding.parse_number("ANG"),
        is_transformer=True,
        line_number=record.line_number,
    )
    return Transformer([branch])


def _convert_three_windings(record: Record, context: Context) -> Transformer:
    ends = context.find_ends(record, "I", "J", "K")
    identifier = f"T-{'-'.join(str(bus.number) for bus in ends)}-{record.get_identifier('CKT')}"
    name = (record.get_text("NAME") or identifier).strip()
    star_point = Bus(
        f"{identifier}-Star-Bus", f"{name}-Star-Bus", ends[0].base_kv, INTERNAL_VOLTAGE_LIMITS_PU, is_internal=True
    )
    impedances = [_compute_impedance(record, pair, context) for pair in ("2-3", "3-1", "1-2")]
    closed_windings = CLOSED_WINDINGS[record.parse_code("STATUS", CLOSED_WINDINGS)]
    branches = [
        Branch(
            f"{identifier}-Leg{index + 1}",
            f"{name}-Leg{index + 1}",
            (bus, star_point),
            index in closed_windings,
            impedance_pu=sum(impedances) / 2 - impedances[index],
            ratings=parse_ratings(winding, context.file.has_transformer_currents, has_star_point=True),
            tap_ratio=_compute_ratio(record, winding, bus),
            shift_deg=winding.parse_number("ANG"),
            is_transformer=True,
            line_number=winding.line_number,
        )
        for index, (bus, winding) in enumerate(zip(ends, record.children[1:], strict=True))
    ]
    return Transformer(branches, star_point)


def _convert_kilovolts(winding: Record, name: str, bus: Bus) -> float:
    """Return the voltage in field ``name`` per unit of the base voltage of ``bus``."""
    if not bus.base_kv:
        raise winding.create_field_error(name, f"a value in kV needs the BASKV of bus {bus.number}, which is 0")
    return winding.parse_positive(name) / bus.base_kv


def _compute_nominal_ratio(winding: Record, bus: Bus) -> float:
    return _convert_kilovolts(winding, "NOMV", bus) if winding.parse_number("NOMV") else 1.0


def _compute_ratio(record: Record, winding: Record, bus: Bus) -> float:
    """WINDV is per unit of the bus's base voltage (CW = 1), in kV (2), or per unit of NOMV (3)."""
    unit, is_stated = record.parse_code("CW", (1, 2, 3)), bool(winding.get_text("WINDV"))
    if unit == 2 and is_stated:
        return _convert_kilovolts(winding, "WINDV", bus)
    ratio = winding.parse_positive("WINDV") if is_stated else 1.0
    return ratio * _compute_nominal_ratio(winding, bus) if unit == 3 else ratio


def _get_winding_base_mva(record: Record, pair: str, context: Context) -> float:
    return record.children[0].parse_positive(f"SBASE{pair}", allows_zero=True) or context.file.base_mva


def _compute_impedance(record: Record, pair: str, context: Context) -> complex:
    """R and X are on the system's base (CZ = 1), on the windings' base (2), or the load loss in W and |Z| (3)."""
    unit, line = record.parse_code("CZ", (1, 2, 3)), record.children[0]
    impedance = line.parse_complex(f"R{pair}", f"X{pair}")
    if unit == 1:
        return impedance * context.impedance_scale
    base_mva = _get_winding_base_mva(record, pair, context)
    if unit == 3:
        resistance = impedance.real / _WATTS_PER_MW / base_mva
        impedance = complex(resistance, _compute_imaginary_part(line, f"X{pair}", impedance.imag, resistance))
    return impedance * BASE_MVA / base_mva


def _compute_magnetizing_admittance(record: Record, context: Context) -> complex:
    """MAG1 and MAG2 are G and B on the system's base (CM = 1), or no-load loss in W and exciting current (2)."""
    values = record.parse_complex("MAG1", "MAG2")
    if record.parse_code("CM", (1, 2)) == 1 or not values:
        return values / context.impedance_scale
    base_mva = _get_winding_base_mva(record, "1-2", context)
    conductance = values.real / _WATTS_PER_MW / base_mva
    susceptance = -_compute_imaginary_part(record, "MAG2", abs(values.imag), conductance) if values.imag else 0.0
    nominal_ratio = _compute_nominal_ratio(record.children[1], context.find_bus(record, "I"))
    return complex(conductance, susceptance) * base_mva / BASE_MVA / nominal_ratio**2


def _compute_imaginary_part(record: Record, name: str, magnitude: float, real_part: float) -> float:
    if abs(magnitude) < abs(real_part):
        raise record.create_field_error(name, f"expected a magnitude of at least {real_part:g} pu, which is the loss")
    return math.copysign(math.sqrt(magnitude**2 - real_part**2), magnitude)
