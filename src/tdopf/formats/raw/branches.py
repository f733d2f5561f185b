"""Lines and switching devices."""

import math

from tdopf.formats.bus_branch.elements import Branch, Rating
from tdopf.formats.raw.context import Context
from tdopf.formats.raw.records import Record

SWITCH_STATUSES = (0, 1, 2)  # Open, closed and stuck closed.


def parse_ratings(record: Record, is_current: bool, *, has_star_point: bool = False) -> list[Rating]:
    """Return the ratings A, B and C; 0 means the preceding one. A current is stated as its MVA at 1 pu."""
    ratings = [Rating()]
    for name in ("RATEA", "RATEB", "RATEC"):
        value = record.parse_number(name)
        rating = Rating(mva_per_pu=(value, math.inf if has_star_point else value)) if is_current else Rating(value)
        ratings.append(rating if value else ratings[-1])
    return ratings[1:]


def convert_line(record: Record, context: Context) -> Branch:
    """The data is per unit, so a line has no ratio even if the base voltages of its buses differ."""
    (first, second), circuit = context.find_ends(record, "I", "J"), record.get_identifier("CKT")
    scale = context.impedance_scale
    return Branch(
        f"L-{first.number}-{second.number}-{circuit}",
        record.get_text("NAME"),
        (first, second),
        record.parse_flag("STATUS"),
        impedance_pu=record.parse_complex("R", "X") * scale,
        ratings=parse_ratings(record, context.file.has_line_currents),
        charging_pu=record.parse_number("B") / scale,
        end_shunts_pu=(record.parse_complex("GI", "BI") / scale, record.parse_complex("GJ", "BJ") / scale),
        line_number=record.line_number,
    )


def convert_switching_device(record: Record, context: Context) -> Branch:
    first, second = context.find_ends(record, "I", "J")
    return Branch(
        f"Sw-{first.number}-{second.number}-{record.get_text('CKT').strip()}",
        record.get_text("NAME"),
        (first, second),
        record.parse_code("STATUS", SWITCH_STATUSES) != 0,
        impedance_pu=1j * record.parse_number("X") * context.impedance_scale,
        ratings=parse_ratings(record, context.file.has_line_currents),
        line_number=record.line_number,
    )
