"""The bus voltages in an initial state: the origins of their limits of change, and those of head measurements."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from tdopf.formats.result.files import decode_table
from tdopf.formats.tables.arrow_arrays import convert_to_numpy
from tdopf.model.arrays import FloatArray
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast
from tdopf.model.grid import GridSettings
from tdopf.model.name_hashing import NOT_FOUND
from tdopf.model.packed_arrays import PackedArrays, pack_slices
from tdopf.model.result_tables import BOUNDARIES, BUSES
from tdopf.model.transmission import find_bus_indices
from tdopf.model.voltage_changes import apply_voltage_change_limits


@dataclass(frozen=True, slots=True)
class VoltageOrigins:
    voltage_pu: FloatArray  # Per bus; NaN if unknown.
    interval_count: FloatArray  # Per bus: how long ago it had that voltage.
    feeder_voltage_pu: PackedArrays

    def apply_to_forecast(self, forecast: Forecast, settings: GridSettings) -> Forecast:
        if "measured_p_mw" in (feeders := forecast.feeders).columns:
            columns = feeders.initial_columns | {"bus_voltage_pu": self.feeder_voltage_pu}
            forecast = replace(forecast, feeders=replace(feeders, initial_columns=columns))
        return apply_voltage_change_limits(forecast, settings, self.voltage_pu, self.interval_count)


def list_voltage_rows(settings: GridSettings, previous_files: Mapping[str, bytes]) -> list[pa.Table]:
    """Return the rows of the feeders' buses, or of all if their changes are limited."""
    file_name = (BOUNDARIES if settings.max_voltage_change_pu is None else BUSES).file_name
    if file_name not in previous_files or not len(buses := decode_table(previous_files[file_name])):
        return []
    buses = buses.take(np.sort(np.unique(buses["bus"].to_numpy(), return_index=True)[1]))
    columns = {
        "element": pc.binary_join_element_wise("bus", buses["bus"].cast(pa.string()), "."),
        "vm_pu": buses["vm_pu"],
    }
    return [pa.table(columns | ({"identity": buses["id"]} if "id" in buses.column_names else {}))]


def resolve_voltage_origins(table: pa.Table, index: GridIndex, own_row: np.ndarray) -> VoltageOrigins:
    """A bus whose number the import assigned is found by its identity, because another import can renumber it."""
    header, buses = index.header, index.header.transmission.buses
    rows = own_row[index.transmission_start :][: len(buses.number)].copy()
    if buses.is_assigned is not None and (names := (header.model_names or {}).get("bus")):
        identities = pc.if_else(table["vm_pu"].is_valid(), table["identity"].cast(pa.string()), None).combine_chunks()
        if identities.null_count < len(identities):
            by_identity = pc.index_in(pa.array(names.identifiers), identities).fill_null(NOT_FOUND).to_numpy()
            rows[buses.is_assigned] = by_identity[buses.is_assigned]
    voltage_pu, count = (
        np.append(convert_to_numpy(table[name], float), np.nan)[rows] for name in ("vm_pu", "interval_count")
    )
    starts = find_bus_indices(buses, header.feeder_bus_numbers).astype(np.int64)
    return VoltageOrigins(voltage_pu, np.nan_to_num(count, nan=1.0), pack_slices(voltage_pu, starts, starts + 1))
