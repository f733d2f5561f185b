"""Conversion of a PSS/E RAW file to a transmission network."""

from functools import partial

from tdopf.formats.bus_branch.elements import Elements
from tdopf.formats.bus_branch.network import ConversionTask, ConvertedModel, convert_elements
from tdopf.formats.raw import injections
from tdopf.formats.raw.branches import convert_line, convert_switching_device
from tdopf.formats.raw.context import Context
from tdopf.formats.raw.dc_lines import convert_line_commutated_line, convert_voltage_source_line
from tdopf.formats.raw.sections import parse_sections
from tdopf.formats.raw.stored_state import resolve_load_bus_generators
from tdopf.formats.raw.substations import check_substations
from tdopf.formats.raw.transformers import convert_transformer
from tdopf.formats.text import decode_text
from tdopf.model.errors import InputError

_INJECTION_SECTIONS = ("load", "fixed shunt", "generator", "switched shunt")
_BRANCH_SECTIONS = ("branch", "switching device", "transformer")


def convert_raw_file(task: ConversionTask) -> ConvertedModel:
    """Raise ``InputError`` with the line of each record that is invalid or cannot be represented."""
    context = Context(parse_sections(decode_text(task.data)))
    context.convert_section("bus", partial(injections.add_bus, default_limits_pu=task.default_voltage_limits_pu))
    if context.problems:  # Every record at an invalid bus would be reported too.
        raise InputError(*context.problems)
    elements = _convert_equipment(context)
    if not context.problems:
        check_substations(context)
        _report_repeated_identifiers(context)
        resolve_load_bus_generators(elements, context)
    if context.problems:
        raise InputError(*context.problems)
    elements.warnings.extend(context.format_warnings())
    return convert_elements(elements, task.bus_numbers)


def _convert_equipment(context: Context) -> Elements:
    """The order of each list defines the row numbers that forecasts and results use."""
    context.convert_section("load", injections.add_load)
    context.convert_section("fixed shunt", injections.add_fixed_shunt)
    context.convert_section("switched shunt", injections.add_switched_shunt)
    context.convert_section("induction machine", injections.check_induction_machine)

    generators = context.convert_section("generator", injections.convert_generator)
    generators += filter(None, context.convert_section("FACTS device", injections.convert_facts_device))

    branches = context.convert_section("branch", convert_line)
    transformers = context.convert_section("transformer", convert_transformer)
    for transformer in sorted(transformers, key=lambda item: len(item.branches)):
        branches += transformer.branches
    branches += context.convert_section("switching device", convert_switching_device)
    star_points = sorted((item.star_point for item in transformers if item.star_point), key=lambda bus: bus.id)

    dc_lines = context.convert_section("two-terminal DC", convert_line_commutated_line)
    dc_lines += context.convert_section("VSC DC", convert_voltage_source_line)

    for generator in generators:
        generator.can_close &= generator.bus not in context.locked_out_buses
    for branch in branches:
        branch.can_close &= context.locked_out_buses.isdisjoint(branch.ends)
    return Elements([*context.buses.values(), *star_points], generators, branches, dc_lines, [])


def _report_repeated_identifiers(context: Context) -> None:
    """PSS/E writes no such records. Public solved files give parallel branches one identifier, and count both."""
    for kind in (*_INJECTION_SECTIONS, *_BRANCH_SECTIONS):
        line_numbers: dict[tuple[frozenset[str], str], int] = {}
        for record in context.file.sections[kind]:
            buses = frozenset(record.get_text(name).lstrip("-") for name in "IJK")
            key = buses, (record.get_text("ID") or record.get_text("CKT")).strip().upper()
            if (
                not record.parse_integer("STATUS")
                or line_numbers.setdefault(key, record.line_number) == record.line_number
            ):
                continue
            if kind in _BRANCH_SECTIONS:
                context.add_warning(record, f"an earlier {kind} has the same buses and identifier; both are imported")
            else:
                problem = f"line {line_numbers[key]} has the same bus and identifier; remove, rename or combine them"
                context.problems.append(record.format_problem(problem))
