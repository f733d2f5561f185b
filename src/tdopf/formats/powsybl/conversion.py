"""Conversion of a CGMES model to a transmission network. It runs in a child process."""

import logging
import os
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from operator import attrgetter
from typing import Any

from tdopf.formats.bus_branch.elements import Bus, Elements
from tdopf.formats.bus_branch.network import ConversionTask, ConvertedModel, convert_elements
from tdopf.formats.opendss.process_pool import MAX_PROCESS_MEMORY_BYTES
from tdopf.formats.powsybl import checks, injections
from tdopf.formats.powsybl.archive import Archive, flatten_archive, read_archive
from tdopf.formats.powsybl.branches import list_branches
from tdopf.formats.powsybl.buses import BusTable
from tdopf.formats.powsybl.generators import energise_self_supplied_buses, list_generators
from tdopf.formats.powsybl.limits import FlowLimits
from tdopf.formats.powsybl.operational_limits import apply_voltage_limits
from tdopf.model.errors import InputError

_QUOTED_LENGTH = 300
_IMPORT_PARAMETERS = {
    # With subnetworks, a model could not refer to the common data of another modelling authority.
    "iidm.import.cgmes.cgm-with-subnetworks": "false",
    # A line that is open at its boundary point still draws its charging current.
    "iidm.import.cgmes.disconnect-boundary-line-if-boundary-side-is-disconnected": "false",
    # An SvInjection is the mismatch of a stored solution, and no load.
    "iidm.import.cgmes.convert-sv-injections": "false",
}


def convert_model(task: ConversionTask) -> ConvertedModel:
    logging.getLogger("powsybl").setLevel(logging.ERROR)  # Its import warns about an extra that is not used here.
    # By default its heap is sized for the machine, and it aborts at the process's memory limit instead of collecting.
    os.environ.setdefault("GRAALVM_OPTIONS", f"-Xmx{MAX_PROCESS_MEMORY_BYTES // 2}")
    import pypowsybl

    archive = read_archive(task.data)
    checks.check_archive(archive)
    try:
        network = pypowsybl.network.load_from_binary_buffer(flatten_archive(task.data, archive), _IMPORT_PARAMETERS)
    except pypowsybl.PyPowsyblError as error:
        raise InputError(f"pypowsybl cannot read it as CGMES: {str(error)[:_QUOTED_LENGTH]}") from error
    checks.check_imported_equipment(archive, network)
    return convert_network(network, task, archive)


def convert_network(network: Any, task: ConversionTask, archive: Archive) -> ConvertedModel:
    """Convert a pypowsybl ``network`` and its ``archive``, which this modifies. Rows are sorted by identifier."""
    from pypowsybl.network import replace_3_windings_transformers_with_3_2_windings_transformers

    if switch_ids := sorted(archive.out_of_service_ids.intersection(network.get_switches().index)):
        network.update_switches(id=switch_ids, open=[True] * len(switch_ids))
    checks.check_supported_elements(network)
    level_ids = set(network.get_voltage_levels().index)
    replace_3_windings_transformers_with_3_2_windings_transformers(network)
    archive.out_of_service_ids |= {f"{item_id}-Leg{leg}" for item_id in archive.out_of_service_ids for leg in (1, 2, 3)}
    buses = BusTable(network, task, set(network.get_voltage_levels().index) - level_ids, archive)

    get_id = attrgetter("id")
    siemens = injections.read_shunts(network, buses, archive)
    branches = sorted(list_branches(network, buses, archive, siemens), key=get_id)
    apply_voltage_limits(archive, buses)
    fixed_mva = injections.add_fixed_injections(network, buses, archive, siemens)
    generators = sorted(list_generators(network, buses, archive), key=get_id)
    checks.check_steady_state(archive, {generator.id for generator in generators if not generator.is_scheduled})
    generators += sorted(injections.list_compensators(network, buses, archive), key=get_id)
    generators.sort(key=lambda generator: generator.id in archive.battery_ids)
    generators += sorted(injections.list_scheduled_sources(network, buses, archive), key=get_id)
    energise_self_supplied_buses(generators, network)
    dc_lines = sorted(injections.list_dc_lines(network, buses, archive), key=get_id)
    checks.check_dc_schedules(archive, dc_lines)
    elements = Elements(list(buses.buses.values()), generators, branches, dc_lines, archive.warnings)
    FlowLimits(archive, network, buses, elements, fixed_mva).apply_limits()
    injections.widen_compensator_ranges(elements)
    elements.warnings.extend(injections.describe_unlimited_converters(dc_lines))
    model, open_ids = convert_elements(elements, task.bus_numbers), buses.list_open_bay_ids()
    movable_ids = {
        *_list_movable_positions({item.id: (item.bus,) for item in generators}, buses),
        *_list_movable_positions({item.id: item.ends for item in branches}, buses),
    }
    return replace(
        model,
        open_bay_elements=tuple(name.element for name in model.names if name.id in open_ids),
        movable_position_elements=tuple(name.element for name in model.names if name.id in movable_ids),
    )


def _list_movable_positions(element_buses: dict[str, tuple[Bus, ...]], buses: BusTable) -> Iterator[str]:
    """Yield the elements whose position among those of their buses differs from that among those of their switchyards.

    No switching changes the latter, so each positional name that remains means one element in every switching state.
    """
    counts: Counter[tuple[str, frozenset[object]]] = Counter()
    for identifier, ends in element_buses.items():
        own, shared = ("bus", frozenset[object](ends)), ("switchyard", frozenset(map(buses.get_switchyard, ends)))
        counts.update((own, shared))
        if counts[own] != counts[shared]:
            yield identifier
