"""The state that one case takes over from the last published result: the setpoints that it moves from.

A result stores its initial state as a table, so that the case can be verified and replayed without its predecessor.
"""

from collections.abc import Mapping
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa

from tdopf.formats.forecast.names import resolve_rows
from tdopf.formats.forecast.rules import round_settings
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import INITIAL_STATE_FILE, decode_table
from tdopf.formats.tables.arrow_arrays import convert_to_numpy
from tdopf.formats.tables.reader import Column, ColumnKind, parse_table
from tdopf.model.element_index import DER_SECTION, DEVICE_SECTION, GridIndex
from tdopf.model.forecast import FeederOverrides, Forecast, apply_ramp_limits, override_values
from tdopf.model.grid import GridSettings
from tdopf.model.secondary_costs import add_generator_costs

_COLUMNS = (
    Column("feeder"),
    Column("element", required=True),
    Column("bus", ColumnKind.INTEGER),
    Column("p_mw", ColumnKind.NUMBER),
    Column("q_mvar", ColumnKind.NUMBER),
    Column("p_kw", ColumnKind.NUMBER),
    Column("q_kvar", ColumnKind.NUMBER),
    Column("setting", ColumnKind.NUMBER),
)


def needs_initial_state(settings: GridSettings) -> bool:
    has_ramps = settings.generator_ramp_mw is not None
    return settings.optimize_discrete_controls or has_ramps or settings.secondary_cost_scale > 0


def encode_initial_state(settings: GridSettings, previous_files: Mapping[str, bytes]) -> bytes:
    """Extract what ``settings`` carry over from the previous result's generators, ders and devices tables."""
    parts = [pa.schema({column.name: column.kind.value for column in _COLUMNS}).empty_table()]
    if settings.generator_ramp_mw is not None or settings.secondary_cost_scale:
        generators = decode_table(previous_files["generators.parquet"])
        names = pa.array([f"gen.{number}" for number in generators["gen"].to_pylist()], pa.string())
        parts.append(generators.select(["bus", "p_mw", "q_mvar"]).append_column("element", names))
    if settings.secondary_cost_scale:
        parts.append(decode_table(previous_files["ders.parquet"]))
    if settings.optimize_discrete_controls:
        parts.append(decode_table(previous_files["devices.parquet"]))
    return encode_table(pa.concat_tables(parts, promote_options="default"))


def read_initial_state(path: Path) -> bytes:
    """Return the CSV or Parquet table at ``path`` as a result stores it."""
    return encode_table(parse_table(path.read_bytes(), str(path), _COLUMNS).data)


def apply_initial_state(forecast: Forecast, index: GridIndex, initial_state: bytes) -> Forecast:
    """Add ramp limits, the origins of movement costs and present device settings to ``forecast``.

    A setting in the forecast takes precedence. The state may be of another model version. A row is skipped if its
    element no longer exists, its generator is on another bus, or its setting is not a whole position of the device.
    """
    table = parse_table(initial_state, INITIAL_STATE_FILE, _COLUMNS).data
    own_row = resolve_rows(table, index).own_row

    def gather_column(name: str, targets: np.ndarray) -> np.ndarray:
        return np.append(convert_to_numpy(table[name], float), np.nan)[own_row[targets]]

    def split_by_feeder(values: np.ndarray, section: int) -> list[np.ndarray]:
        ends = np.cumsum(np.diff(index.sections)[:, section]).tolist()
        return [values[start:end] for start, end in pairwise([0, *ends])]

    network, settings = forecast.transmission, index.header.settings
    bus_numbers = network.buses.number[network.generators.bus_index]
    targets = index.transmission_start + len(network.buses.number) + np.arange(len(bus_numbers))
    previous_mva = np.column_stack([gather_column(name, targets) for name in ("p_mw", "q_mvar")])
    previous_mva[gather_column("bus", targets) != bus_numbers] = np.nan
    network = add_generator_costs(network, settings.secondary_cost_scale, previous_mva)
    if settings.generator_ramp_mw is not None:
        network = apply_ramp_limits(network, previous_mva[:, 0], settings.generator_ramp_mw)

    feeder_columns = [overrides.columns.copy() for overrides in forecast.feeders]
    if settings.secondary_cost_scale:
        targets = index.list_targets(DER_SECTION)
        previous_mva = np.column_stack([gather_column(name, targets) for name in ("p_kw", "q_kvar")]) / 1e3
        for columns, part in zip(feeder_columns, split_by_feeder(previous_mva, DER_SECTION), strict=True):
            columns["previous_mva"] = part
    if settings.optimize_discrete_controls:
        previous = round_settings(gather_column("setting", index.list_targets(DEVICE_SECTION)), index.device_range)
        for columns, part in zip(feeder_columns, split_by_feeder(previous, DEVICE_SECTION), strict=True):
            columns["setting"] = override_values(part, columns.get("setting"))
    return Forecast(network, tuple(map(FeederOverrides, feeder_columns)))
