"""Reader of forecast tables: from CSV or Parquet bytes to validated overrides per feeder."""

import hashlib
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import compress
from pathlib import Path

import numpy as np
import pyarrow as pa

from tdopf.formats.forecast.battery_rules import (
    BATTERY_COLUMNS,
    check_feeder_batteries,
    check_transmission_batteries,
    override_batteries,
)
from tdopf.formats.forecast.capability_curves import limit_to_capability_curves
from tdopf.formats.forecast.group_rules import check_interface_limits, check_reserve_offers
from tdopf.formats.forecast.intervals import (
    OFFSET_COLUMN,
    describe_ignored_values,
    iterate_advisory_tables,
    read_offsets,
    select_binding_rows,
)
from tdopf.formats.forecast.joined_buses import merge_joined_rows
from tdopf.formats.forecast.limit_rows import (
    check_limit_rows,
    extract_limit_rows,
    list_limit_checks,
    raise_row_problems,
)
from tdopf.formats.forecast.live_state import apply_live_state, apply_measured_voltages, check_dc_losses
from tdopf.formats.forecast.names import (
    ResolvedRows,
    check_names,
    load_resolution_kernels,
    resolve_rows,
)
from tdopf.formats.forecast.rules import (
    VALUE_COLUMNS,
    check_bus_voltage_limits,
    check_cells,
    check_energised_elements,
    check_feeder_values,
    check_generator_capability,
    check_rating_scales,
    check_restored_elements,
    clear_class_values,
    clear_reactive_fillers,
    find_representative_rows,
)
from tdopf.formats.forecast.terminal_limits import (
    apply_generator_limits,
    apply_shared_limits,
    check_load_limits,
    compute_load_scale,
)
from tdopf.formats.forecast.versions import (
    LENIENT_TABLE_VERSION,
    PLAIN_NUMBER_TABLE_VERSION,
    SYNONYM_TABLE_VERSION,
    TABLE_VERSION,
    UPGRADE_CONDITION,
    VERSION_1_VALUE_COLUMNS,
    VERSION_4_VALUE_COLUMNS,
)
from tdopf.formats.tables.arrow_arrays import convert_to_numpy
from tdopf.formats.tables.problems import MAX_PROBLEMS_PER_RULE, ProblemList
from tdopf.formats.tables.reader import Column, ColumnKind, Table, parse_table, read_file
from tdopf.formats.tables.threads import THREAD_COUNT, map_slices
from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import FloatArray, IndexArray, IntegerArray
from tdopf.model.branch_loads import describe_disconnected_sources, remove_branch_loads, scale_branch_loads
from tdopf.model.branch_shunts import remove_branch_shunts
from tdopf.model.converter_limits import check_converter_schedules
from tdopf.model.element_index import (
    DER_SECTION,
    DEVICE_SECTION,
    LIMITS_SECTION,
    LOAD_SECTION,
    ElementClass,
    GridIndex,
    index_grid,
    select_class_columns,
)
from tdopf.model.errors import InputError
from tdopf.model.forecast import (
    Forecast,
    OverrideTable,
    apply_transmission_overrides,
    disconnect_islanded_feeders,
    list_connected_buses,
    override_values,
    split_status_column,
)
from tdopf.model.grid import Grid, GridHeader
from tdopf.model.islands import (
    resolve_islands,
    shut_down_surplus_islands,
    shut_down_unloaded_islands,
)
from tdopf.model.name_hashing import NOT_FOUND, build_name_table, hash_names
from tdopf.model.packed_arrays import PackedArrays, concatenate_packed, load_packing_kernels, pack_slices
from tdopf.model.ramps import apply_ramp_limits
from tdopf.model.reserves import record_reserve_capacity
from tdopf.model.secondary_costs import add_generator_costs
from tdopf.model.terminal_currents import apply_terminal_currents
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.unbalanced_islands import apply_shutdowns, select_shutdowns
from tdopf.model.unit_limits import apply_unit_limits

_LISTED_NAME_COUNT = 8
_INTERVAL_THREAD_COUNT = 3
_NAME_COLUMNS = (Column("feeder"), Column("element", required=True))
_VALUE_COLUMNS_BY_VERSION = {
    # Version 1 read the point of 1.250 as a decimal mark in every column, as later versions do for a ratio.
    1: [
        Column(name, ColumnKind.BOOLEAN if VALUE_COLUMNS[name].kind is ColumnKind.BOOLEAN else ColumnKind.RATIO)
        for name in VERSION_1_VALUE_COLUMNS
    ],
    **{
        version: [
            Column(name, column.kind)
            for name, column in VALUE_COLUMNS.items()
            if version > SYNONYM_TABLE_VERSION or name not in VERSION_4_VALUE_COLUMNS
        ]
        for version in range(LENIENT_TABLE_VERSION, TABLE_VERSION + 1)
    },
}
# The first and last section of a feeder's targets that each column of FeederOverrides lists.
_FEEDER_SECTIONS = {
    **dict.fromkeys(("scale", "p_mw"), (LOAD_SECTION, DER_SECTION)),
    "q_mvar": (LOAD_SECTION, LOAD_SECTION),
    **dict.fromkeys(("cost_per_mwh", "cost_per_mw2h", "stored_kwh", *BATTERY_COLUMNS), (DER_SECTION, DER_SECTION)),
    **dict.fromkeys(("setting", "hold"), (DEVICE_SECTION, DEVICE_SECTION)),
    **dict.fromkeys(
        ("voltage_min_pu", "voltage_max_pu", "voltage_margin_pu", "ampacity_scale"), (LIMITS_SECTION, LIMITS_SECTION)
    ),
    **dict.fromkeys(("in_service", "measured_p_mw"), (DER_SECTION, LIMITS_SECTION)),
}


def read_forecast(path: Path, grid: Grid) -> Forecast:
    """Read the forecast at ``path`` for a grid that is in memory."""
    forecast, _ = read_forecast_with_digest(path, grid)
    assert forecast is not None
    return forecast


def read_forecast_with_digest(path: Path | None, grid: Grid) -> tuple[Forecast | None, str]:
    """Like ``read_forecast``, with the ``forecast_digest`` of the same bytes: a pipe can be read only once."""
    if path is None:
        return None, compute_forecast_digest(b"")
    data = read_file(path)
    forecast = parse_forecast(data, index_grid(grid), str(path))
    named = [(grid.feeders[index], checks.values()) for index, checks in list_limit_checks(forecast).items()]
    raise_row_problems(str(path), [text for pair in named for text in check_limit_rows(*pair, grid.header.settings)])
    return forecast, compute_forecast_digest(data)


def compute_forecast_digest(data: bytes) -> str:
    """Return a result's ``forecast_digest``. A case without a forecast has empty ``data``."""
    return hashlib.sha256(data).hexdigest()


def parse_forecast_table(data: bytes, source: str, table_version: int = TABLE_VERSION) -> Table:
    """Return the typed cells of CSV or Parquet ``data``, without resolving its names."""
    pa.set_cpu_count(THREAD_COUNT)  # Arrow's default follows OMP_NUM_THREADS, which is 1 in a solver process.
    is_lenient = table_version <= LENIENT_TABLE_VERSION
    columns, ignores_synonyms = _VALUE_COLUMNS_BY_VERSION[table_version], table_version <= SYNONYM_TABLE_VERSION
    is_plain = table_version <= PLAIN_NUMBER_TABLE_VERSION
    offset = Column(OFFSET_COLUMN, ColumnKind.NUMBER, unit_seconds=None if is_plain else 60)
    return parse_table(
        data,
        source,
        [*_NAME_COLUMNS, *columns, *([] if ignores_synonyms else [offset])],
        is_lenient=is_lenient,
        ignores_synonyms=ignores_synonyms,
        reads_plain_numbers=is_plain,
    )


def _refuse_version_5_cells(data: bytes, table: Table) -> None:
    """Raise ``InputError`` unless version 4 reads ``data`` as ``table`` and accepts its values."""
    with suppress(InputError):
        is_equal = parse_forecast_table(data, table.source, PLAIN_NUMBER_TABLE_VERSION).data.equals(table.data)
        if is_equal and not (convert_to_numpy(table.data["reserve_cost_per_mwh"], float) < 0).any():
            return
    raise InputError(
        f"{table.source}: a table can have thousands separators in whole numbers, durations or a negative "
        f"reserve_cost_per_mwh {UPGRADE_CONDITION}"
    )


def parse_forecast(
    data: bytes,
    index: GridIndex,
    source: str = "forecast",
    table_version: int = TABLE_VERSION,
    stored_version: int = TABLE_VERSION,
) -> Forecast:
    """Validate and resolve CSV or Parquet ``data``; raise ``InputError`` with every problem.

    The caller must still pass each of ``list_limit_checks`` to ``check_limit_rows``. During an upgrade, a table
    is checked by the newest rules but solved by those of ``stored_version``, so it must not need later ones.
    """
    table = parse_forecast_table(data, source, table_version)
    if stored_version <= PLAIN_NUMBER_TABLE_VERSION < table_version:
        _refuse_version_5_cells(data, table)
    warnings = list(table.warnings)
    if (offsets := read_offsets(table.data, source)) is None:
        return _resolve_interval(table.data, index, source, warnings, table_version, stored_version)
    if stored_version <= SYNONYM_TABLE_VERSION:
        raise InputError(f"{source}: a row can have {OFFSET_COLUMN} {UPGRADE_CONDITION}")
    warnings += describe_ignored_values(table.data, offsets, source)
    return _resolve_horizon(table.data, offsets, index, source, warnings, table_version)


class _IslandError(InputError):
    """The rows are valid, but their outages leave a network that cannot be solved."""


def _resolve_horizon(
    table: pa.Table, offsets: FloatArray, index: GridIndex, source: str, warnings: list[str], table_version: int
) -> Forecast:
    """Return the binding interval with its advisory ones, which end before the first that raises ``_IslandError``."""

    def resolve_advisory_rows(rows: pa.Table) -> Forecast | InputError:
        try:
            interval = _resolve_interval(rows, index, source, [], table_version)
            shutdowns = select_shutdowns(interval, index.header)
            return apply_shutdowns(interval, index.header, shutdowns)
        except InputError as error:
            return type(error)(*error.problems)  # Its traceback would keep the interval's arrays.

    resolutions: dict[float, Future[Forecast | InputError]] = {}
    with ThreadPoolExecutor(_INTERVAL_THREAD_COUNT) as executor:
        binding_rows = select_binding_rows(table, offsets)
        binding = executor.submit(_resolve_interval, binding_rows, index, source, warnings, table_version)
        for offset, rows in iterate_advisory_tables(table, offsets, index):
            resolutions[offset] = executor.submit(resolve_advisory_rows, rows)
            wait(list(resolutions.values())[:-_INTERVAL_THREAD_COUNT])  # Each table may have a million rows.
    forecast, advisory, truncations = binding.result(), list[Forecast](), list[str]()
    problems: dict[str, str] = {}  # An inherited row has the same problem in every later interval.
    for offset, resolution in resolutions.items():
        if isinstance(outcome := resolution.result(), Forecast):
            advisory += [] if truncations else [replace(outcome, offset_minutes=offset, warnings=())]
        elif isinstance(outcome, _IslandError):
            reason = outcome.problems[0].removeprefix(f"{source}: ")
            truncations.append(f"{source}: the intervals from {OFFSET_COLUMN} {offset:g} are ignored: {reason}")
        elif len(problems) < MAX_PROBLEMS_PER_RULE:
            for text in outcome.problems:
                problems.setdefault(text, f"{source}: {OFFSET_COLUMN} {offset:g}: {text.removeprefix(f'{source}: ')}")
    if problems:
        raise InputError(*problems.values())
    return replace(forecast, advisory=tuple(advisory), warnings=(*forecast.warnings, *truncations[:1]))


def _resolve_interval(
    table: pa.Table,
    index: GridIndex,
    source: str,
    warnings: list[str],
    table_version: int,
    stored_version: int = TABLE_VERSION,
) -> Forecast:
    header, is_lenient = index.header, table_version <= LENIENT_TABLE_VERSION
    values, feeders = _resolve_values(table, index, source, warnings, is_lenient)
    if stored_version <= SYNONYM_TABLE_VERSION:
        _refuse_version_4_values(header.transmission, values, feeders, source)
    own = replace(header.transmission, statuses=None) if is_lenient else header.transmission
    if table_version <= PLAIN_NUMBER_TABLE_VERSION and own.buses.has_open_shunt is not None:
        own = replace(own, buses=replace(own.buses, has_open_shunt=None))  # Such a table left them open.
    network = _override_network(header, own, values, source, warnings)
    if table_version > PLAIN_NUMBER_TABLE_VERSION:
        check_dc_losses(network, ProblemList(source))
    feeder_buses = list_connected_buses(header, feeders)
    if "in_service" in values:
        try:
            network = resolve_islands(network, source, feeder_buses, sheds_load=header.settings.shortage is not None)
        except InputError as error:
            raise _IslandError(*error.problems) from None
    if not is_lenient:
        warnings += check_energised_elements(own, network, values.get("in_service"), ProblemList(source))
    network, current_warnings = apply_terminal_currents(network, compute_load_scale(len(network.buses.number), values))
    warnings += current_warnings
    is_available = network.generators.in_service
    if "in_service" in values or not is_lenient:
        shut_down_islands = shut_down_surplus_islands if is_lenient else shut_down_unloaded_islands
        network, island_warnings = shut_down_islands(network, source, feeder_buses)
        warnings += [*island_warnings, *_describe_feeder_outages(header.feeder_names, feeders)]
    if "in_service" in values and header.settings.shortage is not None:
        feeders = disconnect_islanded_feeders(header, network.buses, feeders)
    warnings += check_converter_schedules(network)
    network = add_generator_costs(record_reserve_capacity(network), header.settings.secondary_cost_scale)
    is_shut_down = is_available & ~network.generators.in_service
    forecast = Forecast(
        network, feeders, warnings=tuple(warnings), requires_ramp_origins=not is_lenient, is_shut_down=is_shut_down
    )
    forecast = apply_measured_voltages(forecast, header, values, ProblemList(source))
    if "measured_p_mw" not in values:
        return forecast
    measured_mw = values["measured_p_mw"][index.list_generator_targets() - index.transmission_start]
    if np.isnan(measured_mw).all():
        return forecast
    return apply_ramp_limits(replace(forecast, measured_mw=measured_mw), header, measured_mw)


def _refuse_version_4_values(
    network: TransmissionNetwork, values: dict[str, FloatArray], feeders: OverrideTable, source: str
) -> None:
    new_columns = dict.fromkeys(
        (ElementClass.BUS, ElementClass.GEN, ElementClass.BRANCH), (*VERSION_4_VALUE_COLUMNS, "setting")
    )
    problems = ProblemList(source)
    for kind in (*new_columns, ElementClass.DCLINE, ElementClass.SHUNT):
        for name, own_values in select_class_columns(network, values, kind).items():
            if name in new_columns.get(kind, values) and not np.isnan(own_values).all():
                problems.add(f"a {kind.name.lower()} row can have {name} {UPGRADE_CONDITION}")
    for name in (*VERSION_4_VALUE_COLUMNS, "measured_p_mw"):
        if name in feeders.columns:
            problems.add(f"a feeder's row can have {name} {UPGRADE_CONDITION}")
    if any(not np.isnan(row.in_service) for rows in feeders.limit_rows.values() for row in rows):
        problems.add(f"a line or capacitor row can have in_service {UPGRADE_CONDITION}")
    problems.raise_if_any()


def _describe_feeder_outages(names: tuple[str, ...], feeders: OverrideTable) -> list[str]:
    names = tuple(compress(names, ~feeders.get_service_flags()))
    listed = ", ".join(names[:_LISTED_NAME_COUNT] + ("...",) * (len(names) > _LISTED_NAME_COUNT))
    return [f"{len(names)} feeders are out of service, and their load is not served: {listed}"] if names else []


def _resolve_values(
    table: pa.Table, index: GridIndex, source: str, warnings: list[str], is_lenient: bool
) -> tuple[dict[str, FloatArray], OverrideTable]:
    """Return each column's value per target of the transmission network, and the feeders' overrides."""
    problems = ProblemList(source)
    names = [name for name in VALUE_COLUMNS if name in table.column_names and table[name].null_count < len(table)]
    with ThreadPoolExecutor(1) as executor:
        resolution = executor.submit(resolve_rows, table, index)
        cells, rows = _convert_cells(table.select(names)), resolution.result()
    rows, limit_rows = extract_limit_rows(names, cells, rows, index, problems)
    rows = merge_joined_rows(names, cells, rows, index, problems)
    representatives = find_representative_rows(cells, rows.target, index.target_kind)
    check_names(rows, index, problems)
    check_cells(names, cells, rows, representatives, index, problems)
    problems.raise_if_any()
    if "q_mvar" in names and not is_lenient:
        clear_reactive_fillers(cells[:, names.index("q_mvar")], rows, representatives, index)

    feeder_rows = [row for row in representatives if rows.target[row] < index.transmission_start]
    feeder_columns = [name for k, name in enumerate(names) if not np.isnan(cells[feeder_rows, k]).all()]
    targets = range(len(index.target_kind))
    gather_values = partial(_gather_values, names, cells, rows, index)
    feeder_values, selected_rows = gather_values(feeder_columns, targets[: index.transmission_start])
    warnings += [
        f"{source}: {text}" for text in check_feeder_values(feeder_values, selected_rows, rows, index, problems)
    ]
    check_feeder_batteries(feeder_values, selected_rows, rows, index, problems)
    values, selected_rows = gather_values(names, targets[index.transmission_start :])
    if not is_lenient:
        clear_class_values(values, selected_rows, rows, index)
    if "rating_scale" in values:
        check_rating_scales(values["rating_scale"], selected_rows["rating"], rows, index, problems)
    check_reserve_offers(values, selected_rows, rows, index, problems)
    warnings += [
        f"{source}: {text}" for text in check_transmission_batteries(values, selected_rows, rows, index, problems)
    ]
    problems.raise_if_any()
    columns = {
        name: _pack_column(name, feeder_values[name], index) for name in _FEEDER_SECTIONS if name in feeder_values
    }
    return values, OverrideTable(len(index.sections), columns, limit_rows)


def _override_network(
    header: GridHeader, own: TransmissionNetwork, values: dict[str, FloatArray], source: str, warnings: list[str]
) -> TransmissionNetwork:
    problems = ProblemList(source)
    network = apply_shared_limits(apply_live_state(header, apply_transmission_overrides(own, values), values, problems))
    network = override_batteries(scale_branch_loads(own, network, values), values)
    check_load_limits(network.buses, values, problems)
    generators, limit_warnings = apply_generator_limits(network.generators, problems)
    generators, curve_warnings = limit_to_capability_curves(own.generators, generators, problems)
    generators, unit_warnings = apply_unit_limits(generators)
    network = replace(network, generators=generators)
    warnings += [*limit_warnings, *curve_warnings, *unit_warnings]
    check_generator_capability(network.generators, problems)
    check_interface_limits(network.interfaces, problems)
    if "voltage_min_pu" in values or "voltage_max_pu" in values:
        check_bus_voltage_limits(network.buses, problems)
    if "in_service" in values:
        check_restored_elements(own, network, values["in_service"], problems)
        _, branch_values = split_status_column(own, values["in_service"])
        outage_rows = np.flatnonzero(branch_values == 0)
        network, load_warnings = remove_branch_loads(remove_branch_shunts(network, outage_rows), outage_rows, values)
        warnings += [*load_warnings, *describe_disconnected_sources(own, outage_rows)]
    problems.raise_if_any()
    return network


@compile_cached(nogil=True)
def _copy_cells(values: FloatArray, validity: np.ndarray, offset: int, cells: FloatArray, column: int) -> None:
    for row in range(len(cells)):
        position = offset + row
        is_valid = len(validity) == 0 or validity[position >> 3] >> (position & 7) & 1 == 1
        cells[row, column] = values[position] if is_valid else np.nan


@compile_cached(nogil=True)
def _gather_cells(
    cells: FloatArray,
    columns: IntegerArray,
    copied_columns: IntegerArray,
    candidates: tuple[IndexArray, IndexArray, IndexArray],
    first_target: int,
    selected_row: IndexArray,
    values: FloatArray,
    part: slice,
) -> None:
    """For ``part`` of the targets, select the most specific row with a value in ``columns``, and copy its cells."""
    own_row, wildcard_row, class_target = candidates
    for k in range(part.start, part.stop):
        selected = NOT_FOUND
        for level in range(4):
            target = first_target + k if level < 2 else class_target[first_target + k]
            row = own_row[target] if level % 2 == 0 else wildcard_row[target] if len(wildcard_row) else NOT_FOUND
            if row != NOT_FOUND:
                for position in range(len(columns)):
                    selected = selected if np.isnan(cells[row, columns[position]]) else row
                if selected != NOT_FOUND:
                    break
        selected_row[k] = selected
        for position in range(len(copied_columns)):
            values[position, k] = np.nan if selected == NOT_FOUND else cells[selected, copied_columns[position]]


def _convert_cells(table: pa.Table) -> FloatArray:
    """Return [row, column], with NaN for null. Gathering a row in any order then costs one cache miss."""
    cells = np.empty(table.shape)

    def convert_slice(rows: slice) -> None:
        for column_index, column in enumerate(table[rows].columns):
            start = rows.start
            for chunk in filter(len, column.cast(pa.float64()).chunks):
                validity, values = (memoryview(buffer or b"").toreadonly() for buffer in chunk.buffers())
                arrays = np.frombuffer(values, float, chunk.offset + len(chunk)), np.frombuffer(validity, np.uint8)
                _copy_cells(*arrays, chunk.offset, cells[start : start + len(chunk)], column_index)
                start += len(chunk)

    map_slices(convert_slice, len(cells))
    return cells


def _gather_values(
    names: list[str], cells: FloatArray, rows: ResolvedRows, index: GridIndex, used_names: list[str], targets: range
) -> tuple[dict[str, FloatArray], dict[str, IndexArray]]:
    """Return, for each of ``targets``, its value in each column of ``used_names`` and its row in each column group."""
    values: dict[str, FloatArray] = {}
    selected_rows, candidates = {}, (rows.own_row, rows.wildcard_row, index.class_target)
    for group in dict.fromkeys(VALUE_COLUMNS[name].group for name in used_names):
        columns = np.flatnonzero([VALUE_COLUMNS[name].group == group for name in names])
        copied = columns[[names[column] in used_names for column in columns]]
        selected_rows[group], gathered = np.empty(len(targets), np.int32), np.empty((len(copied), len(targets)))
        arguments = cells, columns, copied, candidates, targets.start, selected_rows[group], gathered
        map_slices(partial(_gather_cells, *arguments), len(targets))
        values.update(zip([names[column] for column in copied], gathered, strict=True))
    if "cost_per_mwh" in values:  # An offer without a quadratic term is linear.
        zeros = np.where(np.isnan(values["cost_per_mwh"]), np.nan, 0.0)
        values["cost_per_mw2h"] = override_values(zeros, values.get("cost_per_mw2h"))
    return values, selected_rows


def _pack_column(name: str, values: FloatArray, index: GridIndex) -> PackedArrays:
    first, last = _FEEDER_SECTIONS[name]
    starts, ends = index.sections[:, first], index.sections[:, last + 1]
    parts = map_slices(lambda part: pack_slices(values, starts[part], ends[part]), len(starts), (ends - starts).sum())
    return concatenate_packed(parts)


def load_forecast_kernels() -> None:
    """Compile every kernel of the forecast reader, or load it from the cache. Starts no threads."""
    hashes = hash_names(np.empty(0, "S1"))
    build_name_table(hashes).find_entries(hashes)
    load_resolution_kernels()
    load_packing_kernels()
    cells, columns = _convert_cells(pa.table({"scale": [1.0]})), np.zeros(1, np.int64)
    rows = np.zeros(1, np.int32)
    _gather_cells(cells, columns, columns, (rows, rows, rows), 0, rows, cells, slice(0, 1))
    find_representative_rows(cells, np.zeros(1, np.int32), np.zeros(1, np.uint8))
