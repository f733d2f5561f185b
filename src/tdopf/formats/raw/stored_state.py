"""The status of generators at a bus of type 1, which PSS/E ignores, and which other programs count as injections."""

import cmath
import math
from collections import defaultdict

from tdopf.formats.bus_branch.elements import BASE_MVA, Branch, Bus, Elements
from tdopf.formats.raw.context import Context

_LOAD_BUS = 1
_BALANCE_TOLERANCE = 0.1  # Of the generators' stored output.


def resolve_load_bus_generators(elements: Elements, context: Context) -> None:
    """Keep such generators in service only if the stored state balances with their output."""
    groups = defaultdict(list)
    for generator, record in zip(elements.generators, context.file.sections["generator"], strict=False):
        if generator.in_service and context.bus_records[generator.bus].parse_integer("IDE") == _LOAD_BUS:
            groups[generator.bus].append((generator, record))
    try:
        demands_mva = _compute_stored_demands(elements, context) if groups else {}
    except ArithmeticError:
        demands_mva = dict.fromkeys(groups, complex(math.nan, math.nan))
    for bus, group in groups.items():
        output, demand = sum(record.parse_complex("PG", "QG") for _, record in group), demands_mva[bus]
        output, demand = (output.real, demand.real) if output.real else (output.imag, demand.imag)
        if output and abs(demand - output) <= _BALANCE_TOLERANCE * abs(output):
            continue
        for generator, record in group:
            if not output or abs(demand) <= _BALANCE_TOLERANCE * abs(output):
                generator.in_service = False
                context.add_warning(record, "it is out of service, because its bus has IDE = 1 and it supplies nothing")
            else:
                problem = (
                    "its bus has IDE = 1, and the stored state does not show whether it runs; set IDE to 2, or its "
                    "status to 0"
                )
                context.problems.append(record.format_problem(problem))


def _compute_stored_demands(elements: Elements, context: Context) -> dict[Bus, complex]:
    """Return the MVA that generators must supply at each bus at the stored voltages."""
    voltages = {
        bus: cmath.rect(record.parse_number("VM"), math.radians(record.parse_number("VA")))
        for bus, record in context.bus_records.items()
    }
    branches = [
        branch
        for branch in elements.branches
        if branch.in_service and branch.impedance_pu and all(bus.in_service for bus in branch.ends)
    ]
    legs = defaultdict(list)
    for branch in branches:
        if branch.ends[1].is_internal:
            legs[branch.ends[1]].append((1 / branch.impedance_pu, voltages[branch.ends[0]] / _get_ratio(branch)))
    for star_point, pairs in legs.items():
        total_admittance = sum(admittance for admittance, _ in pairs) or 1
        voltages[star_point] = sum(admittance * voltage for admittance, voltage in pairs) / total_admittance
    demands = {bus: bus.load_mva + bus.shunt_mva.conjugate() * abs(voltage) ** 2 for bus, voltage in voltages.items()}
    for branch in branches:
        inner = voltages[branch.ends[0]] / _get_ratio(branch), voltages[branch.ends[1]]
        for end, bus in enumerate(branch.ends):
            current = (inner[end] - inner[1 - end]) / branch.impedance_pu + 0.5j * branch.charging_pu * inner[end]
            shunt_power = branch.end_shunts_pu[end].conjugate() * abs(voltages[bus]) ** 2
            demands[bus] += BASE_MVA * (inner[end] * current.conjugate() + shunt_power)
    for line in elements.dc_lines:
        demands[line.ends[0]] += line.in_service * line.taken_mw
        demands[line.ends[1]] -= line.in_service * line.delivered_mw
    return demands


def _get_ratio(branch: Branch) -> complex:
    return cmath.rect(branch.tap_ratio, math.radians(branch.shift_deg))
