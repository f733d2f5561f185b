"""Conversion of a RAW or CGMES model to the matrices of a MATPOWER case. It runs in a child process."""

import io
import logging
from typing import Any

import numpy as np

from tdopf.formats.powsybl import injections
from tdopf.formats.powsybl.branches import (
    SMALLEST_REACTANCE_PU,
    convert_switching_device,
    list_two_ports,
    read_permanent_limits,
)
from tdopf.formats.powsybl.buses import BASE_MVA, BusTable
from tdopf.formats.powsybl.raw_records import RawSupplement, read_supplement
from tdopf.formats.powsybl.types import ConversionTask, ConvertedCase, ElementName, ModelFormat
from tdopf.model.errors import InputError

_QUOTED_LENGTH = 300


def convert_model(task: ConversionTask) -> ConvertedCase:
    logging.getLogger("powsybl").setLevel(logging.ERROR)  # Its import warns about an extra that is not used here.
    import pypowsybl

    text = task.data.decode("utf-8-sig", errors="replace") if task.model_format is ModelFormat.RAW else None
    try:
        if text is None:
            network = pypowsybl.network.load_from_binary_buffer(io.BytesIO(task.data))
        else:
            parameters = {"psse.import.ignore-node-breaker-topology": "true"}  # Keeps the file's bus numbers.
            network = pypowsybl.network.load_from_string("case.raw", text, parameters)
    except pypowsybl.PyPowsyblError as error:
        expected = "a zip archive of CGMES files" if text is None else "PSS/E RAW version 32, 33 or 35"
        raise InputError(f"pypowsybl cannot read it as {expected}: {str(error)[:_QUOTED_LENGTH]}") from error
    return convert_network(network, task, RawSupplement() if text is None else read_supplement(text))


def convert_network(network: Any, task: ConversionTask, supplement: RawSupplement) -> ConvertedCase:
    """Convert a pypowsybl ``network``, which this modifies."""
    from pypowsybl.network import replace_3_windings_transformers_with_3_2_windings_transformers

    _refuse_unsupported_elements(network)
    level_ids = set(network.get_voltage_levels().index)
    replace_3_windings_transformers_with_3_2_windings_transformers(network)
    buses = BusTable(network, task, set(network.get_voltage_levels().index) - level_ids, supplement)
    return _build_case(network, buses, supplement, sorts_rows=task.model_format is ModelFormat.CGMES)


def _refuse_unsupported_elements(network: Any) -> None:
    tables = {
        "voltage angle limits": network.get_voltage_angle_limits(),
        "connected grounds": network.get_grounds().query("connected"),
        "converters of a detailed DC network": network.get_voltage_source_converters(),
    }
    if problems := [f"{name} are not supported: {table.index[0]}" for name, table in tables.items() if len(table)]:
        raise InputError(*problems)


def _build_case(network: Any, buses: BusTable, supplement: RawSupplement, *, sorts_rows: bool) -> ConvertedCase:
    """``sorts_rows`` orders the elements by identifier, for a format that has no order of its own."""

    def order_rows(rows: Any) -> list[injections.Row]:
        return sorted(rows, key=lambda row: row[0].Index) if sorts_rows else list(rows)

    injections.add_fixed_injections(network, buses)
    two_ports, limits = list(list_two_ports(network, buses)), read_permanent_limits(network)
    generators = order_rows(injections.list_generators(network, buses))
    tables = {
        "gen": generators + order_rows(injections.list_compensators(network, buses)),
        "branch": order_rows((two_port.element, two_port.convert_to_row(limits)) for two_port in two_ports)
        + [(device, convert_switching_device(device, buses)) for device in supplement.switching_devices],
        "dcline": order_rows(injections.list_dc_lines(network, buses)),
    }
    ordered_buses = sorted(buses.buses.values(), key=lambda bus: bus.number)
    fields = {"baseMVA": np.full((1, 1), BASE_MVA), "bus": np.array([bus.build_row() for bus in ordered_buses], float)}
    names = [ElementName(f"bus.{bus.number}", *map(str.strip, alias)) for bus in ordered_buses for alias in bus.aliases]
    for field, rows in tables.items():
        fields[field] = np.array([values for _, values in rows], float) if rows else np.empty((0, 0))
        names += [
            ElementName(f"{field}.{index + 1}", element.Index.strip(), element.name.strip())
            for index, (element, _) in enumerate(rows)
        ]
    warnings = []
    if shorted := [two_port.element.Index for two_port in two_ports if two_port.has_zero_impedance]:
        warnings.append(
            f"{len(shorted)} branch(es) of zero impedance get a reactance of {SMALLEST_REACTANCE_PU:g} pu; "
            f"the first is {shorted[0]}"
        )
    return ConvertedCase(fields, names, len(generators), warnings)
