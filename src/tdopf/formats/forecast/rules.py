"""The value columns of a forecast, and the rules that their cells must satisfy."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from tdopf.formats.forecast.names import ResolvedRows
from tdopf.formats.tables.problems import ProblemList
from tdopf.formats.tables.reader import ColumnKind
from tdopf.formats.tables.threads import map_slices
from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray
from tdopf.model.branch_ratings import compute_end_limits, find_rated_branches
from tdopf.model.capability import compute_active_power_range
from tdopf.model.element_index import DER_SECTION, DEVICE_SECTION, LIMITS_SECTION, WHOLE_CLASS, ElementClass, GridIndex
from tdopf.model.feeder_limits import describe_empty_band
from tdopf.model.forecast import override_values, split_status_column
from tdopf.model.name_hashing import NOT_FOUND
from tdopf.model.transmission import Buses, Generators, TransmissionNetwork, compute_consumer_load, find_negative_losses

_DERS = (ElementClass.PVSYSTEM, ElementClass.GENERATOR, ElementClass.STORAGE)
_LOADS = (ElementClass.LOAD, ElementClass.BUS)
_SOURCES = (*_DERS, ElementClass.GEN)
_BATTERIES = (ElementClass.STORAGE, ElementClass.GEN)
_DEVICES = (ElementClass.TRANSFORMER, ElementClass.CAPACITOR)
_SWITCHED_CLASSES = (ElementClass.GEN, ElementClass.BRANCH, ElementClass.DCLINE, ElementClass.SHUNT)
_VOLTAGES = (ElementClass.LIMITS, ElementClass.BUS)
_BRANCH_CLASSES = ("line", "transformer", "autotrans", "reactor", "capacitor")
_MAX_MAGNITUDE = 1e9
_POSITION_TOLERANCE = 0.1  # In steps; accepts a tap ratio that was rounded to three decimals.
_STORED_ENERGY_TOLERANCE = 0.05  # Of kWhRated. A reading further outside its range suggests a wrong unit or element.
_LISTED_READING_COUNT = 8
_SIGNATURE_FACTOR = 0x5851F42D4C957F2D  # Odd, so that the overflow of a signature loses no column.


@dataclass(frozen=True, slots=True)
class ValueColumn:
    group: str  # An element takes all columns of one group from one row.
    classes: tuple[ElementClass, ...]
    non_negative_classes: tuple[ElementClass, ...] = tuple(ElementClass)
    kind: ColumnKind = ColumnKind.NUMBER
    feeder_classes: tuple[str, ...] = ()  # The classes of a feeder's limit rows that take it.

    def describe_classes(self) -> str:
        return ", ".join(dict.fromkeys([*(item.name.lower() for item in self.classes), *self.feeder_classes]))


VALUE_COLUMNS = {
    "scale": ValueColumn("power", (*_LOADS, *_SOURCES, ElementClass.SHUNT), kind=ColumnKind.RATIO),
    "p_mw": ValueColumn("power", (*_LOADS, *_SOURCES, ElementClass.DCLINE), non_negative_classes=_DERS),
    "q_mvar": ValueColumn("power", (*_LOADS, ElementClass.SHUNT), non_negative_classes=()),
    "p_min_mw": ValueColumn("p_min_mw", (ElementClass.GEN,), non_negative_classes=()),
    "measured_p_mw": ValueColumn("measured_p_mw", (*_SOURCES, ElementClass.LIMITS), non_negative_classes=()),
    "measured_voltage_pu": ValueColumn("measured_voltage_pu", (ElementClass.BUS,), kind=ColumnKind.RATIO),
    "max_voltage_change_pu": ValueColumn("max_voltage_change_pu", (ElementClass.BUS,), kind=ColumnKind.RATIO),
    "in_service": ValueColumn(
        "in_service",
        (*_SWITCHED_CLASSES, *_DERS, ElementClass.LIMITS),
        kind=ColumnKind.BOOLEAN,
        feeder_classes=("line", "capacitor"),
    ),
    "cost_per_mwh": ValueColumn("offer", _SOURCES, non_negative_classes=()),
    "cost_per_mw2h": ValueColumn("offer", _SOURCES),
    "charge_cost_per_mwh": ValueColumn("charge_cost_per_mwh", _BATTERIES, non_negative_classes=()),
    "discharge_cost_per_mwh": ValueColumn("discharge_cost_per_mwh", _BATTERIES, non_negative_classes=()),
    "stored_kwh": ValueColumn("stored_kwh", (*_BATTERIES, ElementClass.GENERATOR), non_negative_classes=()),
    "min_stored_kwh": ValueColumn("min_stored_kwh", _BATTERIES),
    "setting": ValueColumn("setting", (*_DEVICES, ElementClass.BRANCH), non_negative_classes=(), kind=ColumnKind.RATIO),
    "shift_deg": ValueColumn("shift_deg", (ElementClass.BRANCH,), non_negative_classes=()),
    "hold": ValueColumn("hold", _DEVICES, kind=ColumnKind.BOOLEAN),
    "voltage_min_pu": ValueColumn("voltage_min_pu", _VOLTAGES, kind=ColumnKind.RATIO, feeder_classes=("bus",)),
    "voltage_max_pu": ValueColumn("voltage_max_pu", _VOLTAGES, kind=ColumnKind.RATIO, feeder_classes=("bus",)),
    "voltage_margin_pu": ValueColumn("voltage_margin_pu", (ElementClass.LIMITS,), kind=ColumnKind.RATIO),
    "rating_scale": ValueColumn(
        "rating", (ElementClass.BRANCH,), kind=ColumnKind.RATIO, feeder_classes=_BRANCH_CLASSES
    ),
    "rating_mva": ValueColumn("rating", (ElementClass.BRANCH,)),
    "ampacity_scale": ValueColumn("ampacity_scale", (ElementClass.LIMITS,), kind=ColumnKind.RATIO),
    "requirement_mw": ValueColumn("requirement_mw", (ElementClass.RESERVE,)),
    "reserve_max_mw": ValueColumn("reserve_max_mw", (ElementClass.GEN,)),
    "reserve_cost_per_mwh": ValueColumn("reserve_cost_per_mwh", (ElementClass.GEN,), non_negative_classes=()),
    "flow_min_mw": ValueColumn("flow_min_mw", (ElementClass.INTERFACE,), non_negative_classes=()),
    "flow_max_mw": ValueColumn("flow_max_mw", (ElementClass.INTERFACE,), non_negative_classes=()),
}


def check_cells(
    names: list[str],
    cells: FloatArray,
    rows: ResolvedRows,
    representatives: list[int],
    index: GridIndex,
    problems: ProblemList,
) -> None:
    """Check each row by itself. ``cells`` is [row, column] for the columns ``names``, with NaN for an empty cell."""

    def apply_rules(selection: slice | list[int]) -> Iterator[tuple[BoolArray, str]]:
        return _apply_rules(dict(zip(names, cells[selection].T, strict=True)), rows.target[selection], index)

    def describe_problem(row: int, template: str) -> str:
        return f"{rows.describe_row(row)}: " + template.format(**dict(zip(names, cells[row], strict=True)))

    if any(is_invalid.any() for is_invalid, _ in apply_rules(representatives)):
        for is_invalid, template in apply_rules(slice(None)):
            problems.add_where(is_invalid & (rows.target != NOT_FOUND), describe_problem, template)


def clear_reactive_fillers(
    q_mvar: FloatArray, rows: ResolvedRows, representatives: list[int], index: GridIndex
) -> None:
    """Empty each source's ``q_mvar`` of 0, which would otherwise select its row for the active power too."""

    def find_fillers(selection: slice | list[int]) -> BoolArray:
        return (q_mvar[selection] == 0) & np.isin(index.target_kind[rows.target[selection]] % WHOLE_CLASS, _SOURCES)

    if find_fillers(representatives).any():
        q_mvar[find_fillers(slice(None))] = np.nan


def find_representative_rows(cells: FloatArray, target: IndexArray, target_kind: np.ndarray) -> list[int]:
    """Return at least one row for each combination of the properties that ``_apply_rules`` may depend on.

    Those are the kind of target, and whether each cell is empty, negative, zero, positive or too large.
    """

    def search_slice(rows: slice) -> list[int]:
        return [rows.start + row for row in _find_distinct_signatures(cells[rows], target[rows], target_kind)]

    return [row for rows in map_slices(search_slice, len(target)) for row in rows]


@compile_cached(nogil=True)
def _find_distinct_signatures(cells: FloatArray, target: IndexArray, target_kind: np.ndarray) -> list[int]:
    representatives, previous = [], -1
    signatures = {previous}
    for row in range(len(target)):
        if target[row] == NOT_FOUND:
            continue
        signature = int(np.int64(target_kind[target[row]]))
        for column in range(cells.shape[1]):
            value = cells[row, column]
            code = (value <= 0) + 2 * (value >= 0) + 4 * (abs(value) > _MAX_MAGNITUDE)
            signature = signature * _SIGNATURE_FACTOR + code
        if signature != previous and signature not in signatures:
            signatures.add(signature)
            representatives.append(row)
        previous = signature
    return representatives


def _apply_rules(cells: dict[str, FloatArray], target: IndexArray, index: GridIndex) -> Iterator[tuple[BoolArray, str]]:
    """Yield, per rule, the rows that break it and a message template whose fields are column names."""
    kind = index.target_kind[target]
    is_class, class_bit = kind >= WHOLE_CLASS, np.uint16(1) << kind % WHOLE_CLASS
    is_given = dict.fromkeys(VALUE_COLUMNS, np.zeros(len(target), bool))
    is_given.update((name, ~np.isnan(values)) for name, values in cells.items())

    def has_class(classes: tuple[ElementClass, ...]) -> BoolArray:
        return class_bit & sum(1 << item for item in classes) != 0

    if "q_mvar" in cells:  # Reactive power is a control of a source, so a zero there only fills the cell.
        is_given["q_mvar"] &= (cells["q_mvar"] != 0) | ~has_class(_SOURCES)
    for name, values in cells.items():
        column, cell = VALUE_COLUMNS[name], f"{name} is {{{name}:g}}"
        yield (
            is_given[name] & ~has_class(column.classes),
            f"{cell}, but it applies only to: {column.describe_classes()}",
        )
        yield np.abs(values) > _MAX_MAGNITUDE, f"{cell}; expected a magnitude of at most {_MAX_MAGNITUDE:g}"
        yield (values < 0) & has_class(column.non_negative_classes), f"{cell}; it must not be negative"
        if column.group == "rating":
            yield values == 0, f"{cell}; expected a value above 0; in_service takes a branch out"

    is_absolute = is_given["p_mw"] | is_given["q_mvar"]
    yield is_absolute & is_given["scale"], "give either scale, or p_mw and q_mvar, not both"
    yield is_given["rating_scale"] & is_given["rating_mva"], "give either rating_scale or rating_mva, not both"
    yield is_absolute & is_class, "p_mw and q_mvar need a named element; use scale for a class"
    for name in ("measured_p_mw", "p_min_mw"):
        yield is_given[name] & is_class, f"{name} needs a named generator"
    yield is_given["measured_voltage_pu"] & is_class, "measured_voltage_pu needs a named bus"
    for name in ("setting", "shift_deg"):
        yield is_given[name] & is_class & has_class((ElementClass.BRANCH,)), f"{name} needs a named branch"
    yield is_given["cost_per_mw2h"] & ~is_given["cost_per_mwh"], "cost_per_mw2h needs cost_per_mwh"
    has_value = np.logical_or.reduce([is_absolute, *(is_given[name] for name in cells)])
    yield ~has_value, f"the row has no value; expected one of {', '.join(VALUE_COLUMNS)}"


def check_limit_cell(name: str, value: float, class_name: str) -> Iterator[str]:
    """Check one value of a row for a feeder's bus or branch."""
    column = VALUE_COLUMNS[name]
    if class_name not in column.feeder_classes:
        yield f"{name} is {value:g}, but it applies only to: {column.describe_classes()}"
    elif not 0 <= value <= _MAX_MAGNITUDE or (value == 0 and column.group == "rating"):
        yield f"{name} is {value:g}; expected a value above 0 and at most {_MAX_MAGNITUDE:g}"


def round_settings(setting: FloatArray, device_range: FloatArray) -> FloatArray:
    """Return the whole position that each ``setting`` denotes, or NaN if it denotes none within the range."""
    lowest, highest, step = device_range.T
    position = np.round((np.clip(setting, lowest, highest) - lowest) / step)
    whole = lowest + position * step
    return np.where(np.abs(setting - whole) <= _POSITION_TOLERANCE * step, whole, np.nan)


def check_feeder_values(
    values: dict[str, FloatArray],
    selected_rows: dict[str, IndexArray],
    rows: ResolvedRows,
    index: GridIndex,
    problems: ProblemList,
) -> list[str]:
    """Check ``values``, which are per target of the feeders, against each element's own range, and return the warnings.

    It rounds ``setting`` and clamps ``stored_kwh`` in place.
    """
    feeder_names, warnings = index.header.feeder_names, []

    def describe_cell(name: str, target: int) -> str:
        feeder = feeder_names[np.searchsorted(index.sections[:, 0], target, "right") - 1]
        return (
            f"{rows.describe_row(selected_rows[name][target])}: {name} is {values[name][target]:g} in feeder {feeder}"
        )

    if "stored_kwh" in values:
        ders = index.list_targets(DER_SECTION)
        warnings = clamp_stored_energy(
            values["stored_kwh"], ders, index.capacity_kwh, lambda k: describe_cell("stored_kwh", ders[k]), problems
        )
    if "setting" in values:
        devices = index.list_targets(DEVICE_SECTION)
        whole = round_settings(values["setting"][devices], index.device_range)
        template = "{}; expected {:g} to {:g} in steps of {:g}"
        problems.add_where(
            np.isnan(whole) & ~np.isnan(values["setting"][devices]),
            lambda k: template.format(describe_cell("setting", int(devices[k])), *index.device_range[k]),
        )
        values["setting"][devices] = whole
    limits = {name: column[index.sections[:, LIMITS_SECTION]] for name, column in values.items()}
    lowest = override_values(index.voltage_limits_pu[:, 0], limits.get("voltage_min_pu"))
    highest = override_values(index.voltage_limits_pu[:, 1], limits.get("voltage_max_pu"))
    margin = override_values(index.voltage_margin_pu, limits.get("voltage_margin_pu"))
    bands = np.column_stack([lowest, highest, margin])
    is_changed = (bands[:, :2] != index.voltage_limits_pu).any(axis=1)
    problems.add_where(
        (is_changed | (margin > index.voltage_margin_pu)) & (lowest + 2 * margin >= highest),
        lambda k: f"feeder {feeder_names[k]}: {describe_empty_band(*bands[k])}",
    )
    return warnings


def clear_class_values(
    values: dict[str, FloatArray], selected_rows: dict[str, IndexArray], rows: ResolvedRows, index: GridIndex
) -> None:
    """Empty the ``values`` that ``bus.*`` gives an internal bus, and the power that ``gen.*`` gives a fixed injection.

    The first two arguments are per target of the transmission network.
    """
    network = index.header.transmission
    for flags, first_position, groups in (
        (network.buses.is_internal, 0, ("power", "voltage_min_pu", "voltage_max_pu")),
        (network.generators.is_scheduled, len(network.buses.number), ("power",)),
    ):
        if flags is None:
            continue
        positions = first_position + np.flatnonzero(flags)
        for name, column in values.items():
            if (group := VALUE_COLUMNS[name].group) in groups:
                is_named = rows.target[selected_rows[group][positions]] == index.transmission_start + positions
                column[positions[~is_named]] = np.nan


def check_rating_scales(
    rating_scale: FloatArray, selected_row: IndexArray, rows: ResolvedRows, index: GridIndex, problems: ProblemList
) -> None:
    """Check that each named branch has a rating. The first two arguments are per target of the transmission network."""
    branches = index.list_branch_targets()
    positions = branches - index.transmission_start
    branch_rows = selected_row[positions]
    is_named = ~np.isnan(rating_scale[positions]) & (rows.target[branch_rows] == branches)
    problems.add_where(
        is_named & ~find_rated_branches(index.header.transmission.branches),
        lambda k: f"{rows.describe_row(int(branch_rows[k]))}: the branch has no rating to scale; give rating_mva",
    )


def clamp_stored_energy(
    stored_kwh: FloatArray,
    units: np.ndarray,
    capacity_kwh: FloatArray,
    describe_unit: Callable[[int], str],
    problems: ProblemList,
) -> list[str]:
    """Clamp the entries ``units`` of ``stored_kwh`` to each unit's range; return the warnings."""
    clamped_kwh = np.clip(stored_kwh[units], 0.0, capacity_kwh)
    excess_kwh = stored_kwh[units] - clamped_kwh

    def describe_reading(k: int) -> str:
        side = f"above its {capacity_kwh[k]:g} kWh" if excess_kwh[k] > 0 else "below 0 kWh"
        return f"{describe_unit(k)}, {side}"

    problems.add_where(
        np.abs(excess_kwh) > _STORED_ENERGY_TOLERANCE * capacity_kwh,
        lambda k: (
            describe_reading(k)
            + (f" by more than {_STORED_ENERGY_TOLERANCE:.0%} of kWhRated" if capacity_kwh[k] else "; it has no tank")
        ),
    )
    clamped = np.flatnonzero(np.abs(excess_kwh) > 0).tolist()
    warnings = [f"{describe_reading(k)}; it is clamped to that" for k in clamped[:_LISTED_READING_COUNT]]
    if len(clamped) > _LISTED_READING_COUNT:
        warnings.append(f"stored_kwh is clamped for {len(clamped) - _LISTED_READING_COUNT} more storage units")
    stored_kwh[units] = clamped_kwh
    return warnings


def check_bus_voltage_limits(buses: Buses, problems: ProblemList) -> None:
    lowest, highest = buses.voltage_min_pu, buses.voltage_max_pu
    problems.add_where(
        buses.in_service & ((lowest > highest) | (highest <= 0)),
        lambda k: f"bus.{buses.number[k]}: {describe_empty_band(float(lowest[k]), float(highest[k]), 0.0)}",
    )


def check_generator_capability(generators: Generators, problems: ProblemList) -> None:
    """Check that each generator still has an operating point in the range of active power that a forecast leaves it."""
    lowest, highest = compute_active_power_range(generators)
    problems.add_where(
        generators.in_service & (generators.p_min_mw <= generators.p_max_mw) & ~(lowest <= highest),
        lambda k: (
            f"gen.{k + 1}: no output from {generators.p_min_mw[k]:g} to {generators.p_max_mw[k]:g} MW meets its "
            "reactive limits, capability curve and power factor"
        ),
    )


def check_restored_elements(
    own: TransmissionNetwork, network: TransmissionNetwork, in_service: FloatArray, problems: ProblemList
) -> None:
    """Check the elements that a forecast returns to service; the case reader accepts any data in an unused row."""
    buses, generators, branches = network.buses, network.generators, network.branches
    impedance = np.hypot(branches.resistance_pu, branches.reactance_pu)
    is_valid_branch = np.isfinite([impedance, branches.charging_pu, branches.tap_ratio, branches.shift_deg]).all(axis=0)
    is_valid_branch &= (impedance > 0) & (branches.tap_ratio > 0) & (compute_end_limits(branches) > 0).all(axis=1)
    is_valid_branch &= (branches.angle_min_deg <= branches.angle_max_deg) & (branches.from_index != branches.to_index)
    is_valid_generator = (generators.p_min_mw <= generators.p_max_mw) & (generators.q_min_mvar <= generators.q_max_mvar)
    is_valid_generator &= (generators.p_min_mw < np.inf) & (generators.q_min_mvar < np.inf)
    is_valid_generator &= (generators.p_max_mw > -np.inf) & (generators.q_max_mvar > -np.inf)
    if generators.capability_curve is not None:
        is_valid_generator &= np.isfinite(generators.capability_curve).all(axis=1)
    is_valid_bus = (buses.voltage_min_pu <= buses.voltage_max_pu) & (buses.voltage_max_pu > 0)
    template = "{} cannot return to service: its {} in the transmission case are invalid"
    generator_values, branch_values = split_status_column(own, in_service)
    for class_name, elements, is_returned in (  # An element behind its open breaker can be in service in the model.
        ("gen", generators, ~own.generators.in_service | (generator_values > 0)),
        ("branch", branches, ~own.branches.in_service | (branch_values > 0)),
    ):
        if elements.is_locked_out is not None:
            for row in np.flatnonzero(elements.in_service & elements.is_locked_out & is_returned):
                problems.add(
                    f"{class_name}.{row + 1} cannot return to service: the transmission model does not determine its "
                    "connection, admittance, limits or cost in service; connect it in the model, and run grid add"
                )
    problems.add_where(
        branches.in_service & ~own.branches.in_service & ~is_valid_branch,
        lambda k: template.format(f"branch.{k + 1}", "buses, impedance, ratio or limits"),
    )
    problems.add_where(
        generators.in_service & ~own.generators.in_service & ~is_valid_generator,
        lambda k: template.format(f"gen.{k + 1}", "P or Q limits"),
    )
    problems.add_where(
        buses.in_service & ~own.buses.in_service & ~is_valid_bus,
        lambda k: template.format(f"bus.{buses.number[k]}", "voltage limits"),
    )
    if (lines := network.dc_lines) is not None and own.dc_lines is not None:
        is_valid_line = (lines.p_min_mw <= lines.p_max_mw) & (lines.q_min_mvar <= lines.q_max_mvar).all(axis=1)
        is_valid_line &= np.isfinite([lines.loss_mw, lines.loss_per_mw]).all(axis=0) & (lines.loss_per_mw < 1)
        is_valid_line &= (lines.from_index != lines.to_index) & ~find_negative_losses(lines)
        problems.add_where(
            lines.in_service & ~own.dc_lines.in_service & ~is_valid_line,
            lambda k: template.format(f"dcline.{k + 1}", "buses, losses or limits"),
        )


def check_energised_elements(
    own: TransmissionNetwork, network: TransmissionNetwork, in_service: FloatArray | None, problems: ProblemList
) -> list[str]:
    """Raise ``InputError`` for what the resolved islands of ``network`` cannot honour; return the warnings.

    ``in_service`` is the forecast's column, per target of the transmission network.
    """
    buses, was_dead, warnings = network.buses, ~own.buses.in_service, []
    problems.add_where(
        was_dead & ~buses.in_service & (compute_consumer_load(buses) != 0) & (compute_consumer_load(own.buses) == 0),
        lambda k: (
            f"bus.{buses.number[k]} is out of service, so its load of {buses.load_mw[k]:g} MW and "
            f"{buses.load_mvar[k]:g} Mvar cannot be served; return a branch to service, or remove the load"
        ),
    )
    if in_service is not None:
        _, branch_values = split_status_column(own, in_service)
        is_dead = (branch_values > 0) & ~own.branches.in_service & ~network.branches.in_service
        warnings = [f"branch.{row + 1} is returned to service, but has no supply" for row in np.flatnonzero(is_dead)]
        # Such a model stored the links of a dead island as out of service, whatever their status.
        for name, links, is_unstated in (
            ("branch", own.branches, np.isnan(branch_values)),
            ("dcline", own.dc_lines, True),
        ):
            if own.statuses is None and links is not None:
                ends = np.array([links.from_index, links.to_index])
                for row in np.flatnonzero(
                    is_unstated & was_dead[ends].all(axis=0) & buses.in_service[ends].any(axis=0)
                ):
                    problems.add(
                        f"{name}.{row + 1} is in an island that the forecast energises, but an earlier release stored "
                        "this model without its status; run grid add again, or give each branch's in_service"
                    )
    problems.raise_if_any()
    return warnings
