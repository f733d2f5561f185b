"""The state that one case takes over from the last published result: the setpoints that it moves from.

A result stores its initial state as a table, so that the case can be verified and replayed without its predecessor.
"""

from collections.abc import Mapping
from dataclasses import replace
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
from tdopf.model.errors import InputError
from tdopf.model.forecast import FeederOverrides, Forecast, override_values
from tdopf.model.grid import GridSettings
from tdopf.model.ramps import apply_ramp_limits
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
    Column("interval_count", ColumnKind.NUMBER),  # How long a generator has to ramp from p_mw; 1 if empty.
)


def needs_initial_state(settings: GridSettings) -> bool:
    has_ramps = settings.generator_ramp_mw is not None
    return settings.optimize_discrete_controls or has_ramps or settings.secondary_cost_scale > 0


def encode_initial_state(settings: GridSettings, previous_files: Mapping[str, bytes]) -> bytes:
    """Extract what ``settings`` carry over from the previous result's generators, ders and devices tables."""
    parts = [pa.schema({column.name: column.kind.arrow_type for column in _COLUMNS}).empty_table()]
    if settings.generator_ramp_mw is not None or settings.secondary_cost_scale:
        generators = decode_table(previous_files["generators.parquet"])
        names = pa.array([f"gen.{number}" for number in generators["gen"].to_pylist()], pa.string())
        parts.append(generators.select(["bus", "p_mw", "q_mvar"]).append_column("element", names))
    if settings.secondary_cost_scale:
        parts.append(decode_table(previous_files["ders.parquet"]))
    if settings.optimize_discrete_controls:
        parts.append(decode_table(previous_files["devices.parquet"]).select(["feeder", "element", "setting"]))
    return encode_table(pa.concat_tables(parts, promote_options="default"))


def set_interval_count(initial_state: bytes, interval_count: float) -> bytes:
    """Return the output of ``encode_initial_state`` with ``interval_count`` in its generators' rows."""
    table = decode_table(initial_state)
    is_empty = np.isnan(convert_to_numpy(table["p_mw"], float))
    column = pa.array(np.full(len(table), interval_count), mask=is_empty)
    return encode_table(table.drop_columns("interval_count").append_column("interval_count", column))


def read_initial_state(path: Path) -> bytes:
    """Return the CSV or Parquet table at ``path`` as a result stores it."""
    table = parse_table(path.read_bytes(), str(path), _COLUMNS).data
    interval_count = convert_to_numpy(table["interval_count"], float)
    for row in np.flatnonzero((interval_count <= 0) | np.isinf(interval_count))[:1]:
        raise InputError(f"{path}: data row {row + 1}: interval_count is {interval_count[row]:g}; expected above 0")
    return encode_table(table)


def apply_initial_state(forecast: Forecast, index: GridIndex, initial_state: bytes) -> Forecast:
    """Add ramp limits, the origins of movement costs and present device settings to ``forecast``.

    A setting or a measured output in the forecast takes precedence. The state may be of another model version. A row
    is skipped if its element no longer exists, its generator is on another bus, or its setting is no whole position.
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
    targets = index.list_generator_targets()
    previous_mva = np.column_stack([gather_column(name, targets) for name in ("p_mw", "q_mvar")])
    previous_mva[gather_column("bus", targets) != bus_numbers] = np.nan
    forecast = replace(forecast, transmission=add_generator_costs(network, settings.secondary_cost_scale, previous_mva))
    origin_mw = np.where(np.isnan(override_values(np.nan, forecast.measured_mw)), previous_mva[:, 0], np.nan)
    interval_count = override_values(1.0, gather_column("interval_count", targets))
    forecast = apply_ramp_limits(forecast, index.header, origin_mw, interval_count)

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
    limit_rows = (overrides.limit_rows for overrides in forecast.feeders)
    return replace(forecast, feeders=tuple(map(FeederOverrides, feeder_columns, limit_rows)))
