"""The state that one case takes over from the last published result: generator outputs and device settings.

A result stores its initial state as a table, so that the case can be verified and replayed without its predecessor.
"""

from collections.abc import Mapping
from pathlib import Path

import numpy as np
import pyarrow as pa

from tdopf.formats.forecast.names import resolve_rows
from tdopf.formats.forecast.rules import round_settings
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import INITIAL_STATE_FILE, decode_table
from tdopf.formats.tables.arrow_arrays import convert_to_numpy
from tdopf.formats.tables.reader import Column, ColumnKind, parse_table
from tdopf.model.element_index import DEVICE_SECTION, GridIndex
from tdopf.model.forecast import FeederOverrides, Forecast, apply_ramp_limits, override_values
from tdopf.model.grid import GridSettings

_COLUMNS = (
    Column("feeder"),
    Column("element", required=True),
    Column("bus", ColumnKind.INTEGER),
    Column("p_mw", ColumnKind.NUMBER),
    Column("setting", ColumnKind.NUMBER),
)


def needs_initial_state(settings: GridSettings) -> bool:
    return settings.optimize_discrete_controls or settings.generator_ramp_mw is not None


def encode_initial_state(settings: GridSettings, previous_files: Mapping[str, bytes]) -> bytes:
    """Extract what ``settings`` carry over from the previous result's generators.parquet and devices.parquet."""
    parts = [pa.schema({column.name: column.kind.value for column in _COLUMNS}).empty_table()]
    if settings.generator_ramp_mw is not None:
        generators = decode_table(previous_files["generators.parquet"])
        names = pa.array([f"gen.{number}" for number in generators["gen"].to_pylist()], pa.string())
        parts.append(generators.select(["bus", "p_mw"]).append_column("element", names))
    if settings.optimize_discrete_controls:
        parts.append(decode_table(previous_files["devices.parquet"]))
    return encode_table(pa.concat_tables(parts, promote_options="default"))


def read_initial_state(path: Path) -> bytes:
    """Return the CSV or Parquet table at ``path`` as a result stores it."""
    return encode_table(parse_table(path.read_bytes(), str(path), _COLUMNS).data)


def apply_initial_state(forecast: Forecast, index: GridIndex, initial_state: bytes) -> Forecast:
    """Add ramp limits and present device settings to ``forecast``; a setting in the forecast takes precedence.

    The state may be of another model version. A row is skipped if its element no longer exists, its generator is on
    another bus, or its setting is not a whole position of the device.
    """
    table = parse_table(initial_state, INITIAL_STATE_FILE, _COLUMNS).data
    own_row = resolve_rows(table, index).own_row

    def gather_column(name: str, targets: np.ndarray) -> np.ndarray:
        return np.append(convert_to_numpy(table[name], float), np.nan)[own_row[targets]]

    network, feeders, settings = forecast.transmission, forecast.feeders, index.header.settings
    if settings.generator_ramp_mw is not None:
        bus_numbers = network.buses.number[network.generators.bus_index]
        targets = index.transmission_start + len(network.buses.number) + np.arange(len(bus_numbers))
        previous_mw = np.where(gather_column("bus", targets) == bus_numbers, gather_column("p_mw", targets), np.nan)
        network = apply_ramp_limits(network, previous_mw, settings.generator_ramp_mw)
    if settings.optimize_discrete_controls:
        previous = round_settings(gather_column("setting", index.list_targets(DEVICE_SECTION)), index.device_range)
        parts = np.split(previous, np.cumsum(np.diff(index.sections)[:, DEVICE_SECTION]))[:-1]
        feeders = tuple(
            FeederOverrides(overrides.columns | {"setting": override_values(part, overrides.columns.get("setting"))})
            for overrides, part in zip(feeders, parts, strict=True)
        )
    return Forecast(network, feeders)
