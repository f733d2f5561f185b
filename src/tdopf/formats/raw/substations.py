"""The check that the switches of each substation agree with the bus-branch records, which define the network."""

from collections import defaultdict

from scipy.cluster.hierarchy import DisjointSet

from tdopf.formats.raw.branches import SWITCH_STATUSES
from tdopf.formats.raw.context import Context
from tdopf.formats.raw.records import Record
from tdopf.formats.raw.transformers import CLOSED_WINDINGS

# The type code, the bus, all the buses of a branch, and the identifier.
TerminalKey = tuple[str, int, frozenset[int], str]

_TYPE_CODES = {
    "load": "L",
    "fixed shunt": "F",
    "generator": "M",
    "switched shunt": "S",
    "induction machine": "I",
    "branch": "B",
    "switching device": "B",
    "transformer": "2",
    "two-terminal DC": "D",
    "VSC DC": "V",
    "FACTS device": "A",
}
_OTHER_BUS_COUNTS = {"B": 1, "2": 1, "3": 2}


def check_substations(context: Context) -> None:
    """Refuse a bus whose equipment in service is not all joined by closed switches."""
    if context.file.sections["substation"]:
        open_terminals = {
            key for kind in _TYPE_CODES for keys in context.convert_section(kind, _list_open_terminals) for key in keys
        }
        context.convert_section("substation", lambda record, _: _check_substation(record, context, open_terminals))


def _list_open_terminals(record: Record, _: Context) -> list[TerminalKey]:
    code = _TYPE_CODES[record.layout.kind]
    if code in "DVA":
        ends, bus_field = record.children or [record], {"D": "IP", "V": "IBUS", "A": "I"}[code]
        is_open = record.parse_integer("MODE" if code == "A" else "MDC") == 0
        buses = [abs(end.parse_integer(bus_field)) for end in ends if is_open]
        return [(code, bus, frozenset([bus]), record.get_text("NAME").strip()) for bus in buses]
    buses = [bus for name in "IJK" if record.get_text(name) and (bus := abs(record.parse_integer(name)))]
    status = record.parse_code("STATUS", CLOSED_WINDINGS)
    code, closed_ends = ("3", CLOSED_WINDINGS[status]) if len(buses) == 3 else (code, CLOSED_WINDINGS[min(status, 1)])
    identifier = (record.get_text("ID") or record.get_text("CKT") or "1").strip()
    return [(code, bus, frozenset(buses), identifier) for index, bus in enumerate(buses) if index not in closed_ends]


def _parse_terminal_key(terminal: Record) -> TerminalKey:
    code, bus = terminal.get_text("TYPE").strip().upper(), terminal.parse_integer("I")
    other_buses = [terminal.parse_integer(f"KEY{index + 1}") for index in range(_OTHER_BUS_COUNTS.get(code, 0))]
    return code, bus, frozenset([bus, *other_buses]), terminal.get_text(f"KEY{len(other_buses) + 1}").strip() or "1"


def _check_substation(record: Record, context: Context, open_terminals: set[TerminalKey]) -> None:
    children = defaultdict(list)
    for child in record.children:
        children[child.layout.kind].append(child)
    nodes = DisjointSet(node.parse_integer("NI") for node in children["substation node"] if node.parse_flag("STATUS"))
    for switch in children["substation switch"]:
        ends = [switch.parse_integer("NI"), switch.parse_integer("NJ")]
        if switch.parse_code("STATUS", SWITCH_STATUSES) and all(node in nodes for node in ends):
            nodes.merge(*ends)
    first_nodes: dict[int, int] = {}  # By bus.
    for terminal in children["substation terminal"]:
        if _parse_terminal_key(terminal) in open_terminals or not context.find_bus(terminal, "I").in_service:
            continue
        bus, node = terminal.parse_integer("I"), terminal.parse_integer("NI")
        if node not in nodes:
            raise terminal.create_field_error(
                "NI", "the equipment is in service, but no node in service has this number"
            )
        if not nodes.connected(node, first_nodes.setdefault(bus, node)):
            raise terminal.create_error(
                f"open switches separate nodes {first_nodes[bus]} and {node} of bus {bus}, which both have equipment "
                "in service; give each section its own bus, or set the status of the disconnected equipment to 0"
            )
