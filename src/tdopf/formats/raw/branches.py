"""Lines and switching devices."""

from tdopf.formats.bus_branch.elements import Branch
from tdopf.formats.raw.context import Context
from tdopf.formats.raw.records import Record

SWITCH_STATUSES = (0, 1, 2)  # Open, closed and stuck closed.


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
        rating_mva=record.parse_number("RATEA"),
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
        rating_mva=record.parse_number("RATEA"),
        line_number=record.line_number,
    )
