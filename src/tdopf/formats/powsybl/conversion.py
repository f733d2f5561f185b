"""Conversion of a CGMES model to a transmission network. It runs in a child process."""

import logging
import os
from operator import attrgetter
from typing import Any

from tdopf.formats.bus_branch.elements import Elements
from tdopf.formats.bus_branch.network import ConversionTask, ConvertedModel, convert_elements
from tdopf.formats.opendss.process_pool import MAX_PROCESS_MEMORY_BYTES
from tdopf.formats.powsybl import checks, injections
from tdopf.formats.powsybl.archive import flatten_archive, read_archive
from tdopf.formats.powsybl.branches import list_branches
from tdopf.formats.powsybl.buses import BusTable
from tdopf.model.errors import InputError

_QUOTED_LENGTH = 300
# With subnetworks, a model could not refer to the common data of another modelling authority.
_IMPORT_PARAMETERS = {"iidm.import.cgmes.cgm-with-subnetworks": "false"}


def convert_model(task: ConversionTask) -> ConvertedModel:
    logging.getLogger("powsybl").setLevel(logging.ERROR)  # Its import warns about an extra that is not used here.
    # By default its heap is sized for the machine, and it aborts at the process's memory limit instead of collecting.
    os.environ.setdefault("GRAALVM_OPTIONS", f"-Xmx{MAX_PROCESS_MEMORY_BYTES // 2}")
    import pypowsybl

    archive = read_archive(task.data)
    checks.check_archive(archive)
    try:
        network = pypowsybl.network.load_from_binary_buffer(flatten_archive(task.data), _IMPORT_PARAMETERS)
    except pypowsybl.PyPowsyblError as error:
        raise InputError(f"pypowsybl cannot read it as CGMES: {str(error)[:_QUOTED_LENGTH]}") from error
    checks.check_imported_equipment(archive, network)
    model = convert_network(network, task, archive.out_of_service_ids)
    model.warnings.extend(archive.warnings)
    return model


def convert_network(
    network: Any, task: ConversionTask, out_of_service_ids: frozenset[str] = frozenset()
) -> ConvertedModel:
    """Convert a pypowsybl ``network``, which this modifies. CGMES has no order, so rows are sorted by identifier."""
    from pypowsybl.network import replace_3_windings_transformers_with_3_2_windings_transformers

    if switch_ids := sorted(out_of_service_ids.intersection(network.get_switches().index)):
        network.update_switches(id=switch_ids, open=[True] * len(switch_ids))
    checks.check_supported_elements(network)
    level_ids = set(network.get_voltage_levels().index)
    replace_3_windings_transformers_with_3_2_windings_transformers(network)
    out_of_service_ids |= {f"{identifier}-Leg{leg}" for identifier in out_of_service_ids for leg in (1, 2, 3)}
    star_level_ids = set(network.get_voltage_levels().index) - level_ids
    buses = BusTable(network, task.default_voltage_limits_pu, star_level_ids, out_of_service_ids)

    injections.add_fixed_injections(network, buses)
    get_id = attrgetter("id")
    generators = sorted(injections.list_generators(network, buses), key=get_id)
    generators += sorted(injections.list_compensators(network, buses), key=get_id)
    branches = sorted(list_branches(network, buses), key=get_id)
    dc_lines = sorted(injections.list_dc_lines(network, buses), key=get_id)
    return convert_elements(Elements(list(buses.buses.values()), generators, branches, dc_lines, []), task.bus_numbers)
