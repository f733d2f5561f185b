"""Validation of elements, and their conversion to the arrays of a transmission network."""

import cmath
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from tdopf.formats.bus_branch.bus_numbers import assign_bus_numbers, compute_first_assigned_number
from tdopf.formats.bus_branch.elements import (
    BASE_MVA,
    Branch,
    Bus,
    DcLine,
    Element,
    Elements,
    Generator,
    Interval,
    LoadLimit,
)
from tdopf.model.arrays import BoolArray, IndexArray, omit_if_unlimited
from tdopf.model.capability import compute_active_power_range
from tdopf.model.errors import InputError
from tdopf.model.grid import ModelNames
from tdopf.model.transmission import (
    Branches,
    Buses,
    CostCurves,
    DcLines,
    GeneratingUnit,
    Generators,
    SharedLimits,
    Statuses,
    TransmissionNetwork,
)
from tdopf.model.unit_limits import apply_unit_limits, resolve_units

_SMALLEST_REACTANCE_PU = 1e-5  # Replaces a zero impedance.
_ZERO_IMPEDANCE_PU = 1e-7  # A winding of a star equivalent can cancel to a rounding error.


@dataclass(frozen=True, slots=True)
class ConversionTask:
    data: bytes
    bus_numbers: dict[str, int]  # By normalized identifier or name.
    default_voltage_limits_pu: Interval


@dataclass(frozen=True, slots=True)
class ElementName:
    element: str  # Such as gen.7.
    id: str
    name: str


@dataclass(frozen=True, slots=True)
class ConvertedModel:
    network: TransmissionNetwork  # Its costs are zero, and its islands are not resolved.
    names: list[ElementName]
    requires_cost: list[bool]  # Per generator.
    warnings: list[str]
    open_bay_elements: tuple[str, ...] = ()  # As in GridHeader.
    movable_position_elements: tuple[str, ...] = ()  # Likewise.
    is_transformer: BoolArray | None = None  # Likewise.

    def select_names(self, class_name: str) -> list[ElementName]:
        return [name for name in self.names if name.element.startswith(f"{class_name}.")]

    def collect_names(self) -> dict[str, ModelNames]:
        """Return ``GridHeader.model_names``. A bus of several parts has the names of the first."""
        first_names: dict[str, dict[str, ElementName]] = defaultdict(dict)
        for each in self.names:
            first_names[each.element.partition(".")[0]].setdefault(each.element, each)
        return {
            kind: ModelNames(tuple(row.name or row.id for row in rows.values()), tuple(row.id for row in rows.values()))
            for kind, rows in first_names.items()
        }


def convert_elements(elements: Elements, bus_numbers: dict[str, int]) -> ConvertedModel:
    """Convert ``elements``, which this modifies; raise ``InputError`` with every invalid element."""
    numbers = assign_bus_numbers(elements.buses, bus_numbers)
    tables: tuple[Sequence[Element], ...] = (list(numbers), elements.generators, elements.branches, elements.dc_lines)
    has_dc_line = any(line.in_service for line in elements.dc_lines)
    statuses = Statuses(*(_collect_field(rows, "in_service", bool) for rows in tables))
    for generator in elements.generators:
        generator.in_service &= generator.bus.in_service
    links: list[Branch | DcLine] = [*elements.branches, *elements.dc_lines]
    for link in links:
        link.in_service &= link.ends[0].in_service and link.ends[1].in_service
    if problems := list(_list_problems(elements)):
        raise InputError(*problems)

    bus_index = {bus: index for index, bus in enumerate(numbers)}
    network = TransmissionNetwork(
        BASE_MVA,
        _build_buses(numbers, compute_first_assigned_number(bus_numbers)),
        _build_generators(elements, bus_index),
        _build_branches(elements.branches, bus_index, elements.warnings),
        dc_lines=_build_dc_lines(elements.dc_lines, bus_index) if has_dc_line else None,
        statuses=statuses,
        shared_limits=_build_shared_limits(elements, bus_index),
    )
    apply_unit_limits(resolve_units(network.generators, {}))  # Only to validate: a forecast scales the ranges first.
    names = [
        ElementName(f"bus.{number}", identifier.strip(), name.strip())
        for bus, number in numbers.items()
        for identifier, name in bus.list_names()
    ]
    for class_name, rows in (
        ("gen", elements.generators),
        ("branch", elements.branches),
        ("dcline", elements.dc_lines),
    ):
        names += _list_row_names(class_name, rows)
    requires_cost = [item.requires_cost for item in elements.generators]
    is_transformer = _collect_field(elements.branches, "is_transformer", bool)
    return ConvertedModel(network, names, requires_cost, elements.warnings, is_transformer=is_transformer)


def _list_row_names(class_name: str, rows: Sequence[Element]) -> list[ElementName]:
    return [ElementName(f"{class_name}.{row}", item.id.strip(), item.name.strip()) for row, item in enumerate(rows, 1)]


def _list_problems(elements: Elements) -> Iterator[str]:
    """Check the elements in service. The others are checked when a forecast returns them to service."""
    for bus in elements.buses:
        yield from _check_finite(bus, {"load": bus.load_mva, "shunt": bus.shunt_mva, "base voltage": bus.base_kv})
        if bus.in_service:
            yield from _check_interval(bus, "voltage", bus.voltage_limits_pu, "pu")
    for generator in elements.generators:
        if generator.in_service:
            yield from _check_interval(generator, "active power", generator.p_limits_mw, "MW")
            yield from _check_interval(generator, "reactive power", generator.q_limits_mvar, "Mvar")
    for branch in elements.branches:
        yield from _check_finite(branch, {"shunt admittance": branch.charging_pu + sum(branch.end_shunts_pu)})
        if branch.in_service:
            yield from _check_finite(branch, {"impedance": branch.impedance_pu, "phase shift": branch.shift_deg})
            if not 0 < branch.tap_ratio < math.inf:
                yield branch.format_problem(f"its ratio is {branch.tap_ratio:g}; expected a positive number")
            if (rating_mva := min(rating.compute_nominal_mva() for rating in branch.ratings)) < 0:
                yield branch.format_problem(f"its rating is {rating_mva:g} MVA; expected at least 0")
    for line in elements.dc_lines:
        if line.in_service:
            yield from _check_finite(line, {"scheduled power": line.taken_mw, "delivered power": line.delivered_mw})
            for limits in line.q_limits_mvar:
                yield from _check_interval(line, "reactive power", limits, "Mvar")
            if line.ends[0] is line.ends[1]:
                yield line.format_problem("both ends are on the same bus")


def _check_finite(element: Element, values: dict[str, complex]) -> Iterator[str]:
    for quantity, value in values.items():
        if not cmath.isfinite(value):
            yield element.format_problem(f"its {quantity} is {value:g}; expected a finite number")


def _check_interval(element: Element, quantity: str, limits: Interval, unit: str) -> Iterator[str]:
    lowest, highest = limits
    if not highest - lowest >= 0:
        yield element.format_problem(f"its minimum {quantity} {lowest:g} {unit} exceeds its maximum {highest:g} {unit}")


def _collect_field(elements: Sequence[Element], field: str, dtype: type = float) -> np.ndarray:
    return np.array([getattr(element, field) for element in elements], dtype)


def _omit_if_all_false(flags: BoolArray) -> BoolArray | None:
    return flags if flags.any() else None


def _find_end_indices(links: Sequence[Branch | DcLine], end: int, bus_index: dict[Bus, int]) -> IndexArray:
    return np.array([bus_index[link.ends[end]] for link in links], np.int32)


def _build_buses(numbers: dict[Bus, int], first_assigned_number: int) -> Buses:
    buses = list(numbers)
    load, shunt = _collect_field(buses, "load_mva", complex), _collect_field(buses, "shunt_mva", complex)
    lowest, highest = _collect_field(buses, "voltage_limits_pu").reshape(-1, 2).T.copy()
    load_limits = np.array([_combine_load_limits(bus.load_limits) for bus in buses]).reshape(-1, 5)
    return Buses(
        number=np.array(list(numbers.values()), np.int64),
        in_service=_collect_field(buses, "in_service", bool),
        is_reference=_collect_field(buses, "is_reference", bool),
        load_mw=load.real.copy(),
        load_mvar=load.imag.copy(),
        shunt_mw=shunt.real.copy(),
        shunt_mvar=shunt.imag.copy(),
        base_kv=_collect_field(buses, "base_kv"),
        voltage_min_pu=lowest,
        voltage_max_pu=highest,
        is_internal=_omit_if_all_false(_collect_field(buses, "is_internal", bool)),
        is_assigned=_omit_if_all_false(np.array(list(numbers.values())) >= first_assigned_number),
        load_limits=omit_if_unlimited(load_limits[:, :3].copy()),
        load_current_limits=omit_if_unlimited(load_limits[:, 3:].copy()),
        shunt_voltage_max_pu=omit_if_unlimited(_collect_field(buses, "shunt_voltage_max_pu")),
        has_open_shunt=_omit_if_all_false(_collect_field(buses, "has_open_shunt", bool)),
    )


def _combine_load_limits(loads: list[LoadLimit]) -> tuple[float, ...]:
    """Return a row of ``Buses.load_limits``, then that of ``Buses.load_current_limits``."""
    if not loads:
        return (math.inf,) * 5

    def compute_scale(pairs: Iterable[tuple[float, complex]]) -> float:
        return min((limit / abs(power) for limit, power in pairs if power), default=math.inf)

    pairs = [(load.limit_mw, complex(load.power_mva.real)) for load in loads]
    return (
        sum(min(load.limit_mw, load.limit_mva) for load in loads),
        sum(load.limit_mva for load in loads),
        compute_scale([*pairs, *((load.limit_mva, load.power_mva) for load in loads)]),
        sum(load.max_mva_per_pu for load in loads),
        compute_scale((load.max_mva_per_pu, load.power_mva) for load in loads),
    )


def _build_shared_limits(elements: Elements, bus_index: dict[Bus, int]) -> SharedLimits | None:
    if not (shared := elements.shared_limits):
        return None
    loads = {key: item.limited for key, item in shared.items() if isinstance(item.limited, LoadLimit)}
    targets = {
        key: (index, _combine_load_limits([loads.get(load.id, load) for load in bus.load_limits]))
        for bus, index in bus_index.items()
        for key in (load.id for load in bus.load_limits if load.id in loads)
    }
    for index, generator in enumerate(elements.generators, len(bus_index)):
        if (item := shared.get(generator.id)) and isinstance(item.limited, Generator):
            own = item.limited
            targets[generator.id] = (
                index,
                (own.terminal_limit_mw, own.terminal_limit_mva, np.inf, own.max_mva_per_pu, np.inf),
            )
    element_index = {element: index for index, element in enumerate([*elements.generators, *elements.branches])}
    rows = [(element_index[element], *targets[key]) for key, item in shared.items() for element in item.returning]
    returning_index, limited_index, limits = zip(*rows, strict=True)
    indices, table = (np.array(returning_index, np.int32), np.array(limited_index, np.int32)), np.array(limits)
    return SharedLimits(*indices, table[:, :3].copy(), omit_if_unlimited(table[:, 3:].copy()))


def _list_units(items: list[Generator]) -> Iterator[GeneratingUnit]:
    rows_by_unit = defaultdict(list)
    for row, item in enumerate(items):
        if item.unit_id:
            rows_by_unit[item.unit_id].append(row)
    for rows in rows_by_unit.values():
        machines = [items[row] for row in rows]
        share, limits_mw = _collect_field(machines, "unit_share"), _collect_field(machines, "machine_limits_mw").T
        yield GeneratingUnit(np.array(rows, np.int32), *machines[0].unit_limits_mw, share, limits_mw)


def _build_generators(elements: Elements, bus_index: dict[Bus, int]) -> Generators:
    if not (items := elements.generators):
        raise InputError("the model has no generator")
    p_min, p_max = _collect_field(items, "p_limits_mw").T.copy()
    q_min, q_max = _collect_field(items, "q_limits_mvar").T.copy()
    curve, q_per_p = _collect_field(items, "capability_curve"), _collect_field(items, "q_per_p")
    curve_points = {row: item.curve_points for row, item in enumerate(items) if item.curve_points is not None}
    exponent = _collect_field(items, "q_voltage_exponent")
    branch_rows = {key: row for row, branch in enumerate(elements.branches) for key in branch.injection_ids}
    branch_index = np.array([branch_rows.get(item.id, -1) for item in items], np.int32)
    generators = Generators(
        bus_index=np.array([bus_index[item.bus] for item in items], np.int32),
        in_service=_collect_field(items, "in_service", bool),
        p_min_mw=p_min,
        p_max_mw=p_max,
        q_min_mvar=q_min,
        q_max_mvar=q_max,
        cost_polynomial=np.zeros((len(items), 3)),
        segment_generator=np.empty(0, np.int32),
        segment_slope=np.empty(0),
        segment_intercept=np.empty(0),
        capability_curve=curve if curve.any() else None,
        q_per_p=None if np.isnan(q_per_p).all() else q_per_p,
        is_scheduled=_omit_if_all_false(_collect_field(items, "is_scheduled", bool)),
        is_locked_out=_omit_if_all_false(~_collect_field(items, "can_close", bool)),
        terminal_limit_mw=omit_if_unlimited(_collect_field(items, "terminal_limit_mw")),
        terminal_limit_mva=omit_if_unlimited(_collect_field(items, "terminal_limit_mva")),
        max_mva_per_pu=omit_if_unlimited(_collect_field(items, "max_mva_per_pu")),
        units=tuple(_list_units(items)) or None,
        branch_index=branch_index if (branch_index >= 0).any() else None,
        unit_limits=tuple(elements.unit_limits) or None,
        curve_points=curve_points or None,
        nominal_q_mvar=_collect_field(items, "nominal_q_mvar") if exponent.any() else None,
        q_voltage_exponent=exponent if exponent.any() else None,
    )
    lowest, highest = compute_active_power_range(generators)
    if len(rows := np.flatnonzero(generators.in_service & ~(lowest <= highest))):
        problem = "no output within its limits is on or inside its capability curve"
        raise InputError(*(items[row].format_problem(problem) for row in rows))
    return generators


def _build_branches(items: list[Branch], bus_index: dict[Bus, int], warnings: list[str]) -> Branches:
    impedance = _collect_field(items, "impedance_pu", complex)
    if len(shorted := np.flatnonzero(np.abs(impedance) < _ZERO_IMPEDANCE_PU)):
        impedance[shorted] = 1j * _SMALLEST_REACTANCE_PU
        warnings.append(
            f"{len(shorted)} branch(es) of zero impedance get a reactance of {_SMALLEST_REACTANCE_PU:g} pu; "
            f"the first is {items[shorted[0]].id.strip()}"
        )
    end_shunts = _collect_field(items, "end_shunts_pu", complex)
    ratings = [rating for item in items for rating in item.ratings]
    rating_mva = np.array([rating.mva for rating in ratings]).reshape(-1, 3)
    currents = np.array([rating.mva_per_pu for rating in ratings]).reshape(-1, 3, 2)
    has_emergency_rating = any(len(set(item.ratings)) > 1 for item in items)
    bus_shunts = _collect_field(items, "bus_shunts_mva", complex)
    bus_loads = _collect_field(items, "bus_loads_mva", complex)
    return Branches(
        from_index=_find_end_indices(items, 0, bus_index),
        to_index=_find_end_indices(items, 1, bus_index),
        in_service=_collect_field(items, "in_service", bool),
        resistance_pu=impedance.real.copy(),
        reactance_pu=impedance.imag.copy(),
        charging_pu=_collect_field(items, "charging_pu"),
        tap_ratio=_collect_field(items, "tap_ratio"),
        shift_deg=_collect_field(items, "shift_deg"),
        rating_mva=rating_mva[:, 0].copy(),
        max_mva_per_pu=omit_if_unlimited(currents[:, 0].copy()),
        emergency_rating_mva=rating_mva[:, 1:].copy() if has_emergency_rating else None,
        emergency_mva_per_pu=omit_if_unlimited(currents[:, 1:].copy()) if has_emergency_rating else None,
        angle_min_deg=np.full(len(items), -np.inf),
        angle_max_deg=np.full(len(items), np.inf),
        end_shunt_pu=end_shunts if end_shunts.any() else None,
        bus_shunt_mva=bus_shunts if bus_shunts.any() else None,
        bus_load_mva=bus_loads if bus_loads.any() else None,
        max_rating_mva=omit_if_unlimited(_collect_field(items, "max_rating_mva")),
        is_locked_out=_omit_if_all_false(~_collect_field(items, "can_close", bool)),
    )


def _build_dc_lines(items: list[DcLine], bus_index: dict[Bus, int]) -> DcLines:
    q_limits, max_mva_per_pu = _collect_field(items, "q_limits_mvar"), _collect_field(items, "max_mva_per_pu")
    return DcLines(
        from_index=_find_end_indices(items, 0, bus_index),
        to_index=_find_end_indices(items, 1, bus_index),
        in_service=_collect_field(items, "in_service", bool),
        p_min_mw=_collect_field(items, "taken_mw"),
        p_max_mw=_collect_field(items, "taken_mw"),
        q_min_mvar=q_limits[:, :, 0].copy(),
        q_max_mvar=q_limits[:, :, 1].copy(),
        loss_mw=_collect_field(items, "taken_mw") - _collect_field(items, "delivered_mw"),
        loss_per_mw=np.zeros(len(items)),
        cost=CostCurves(np.zeros((len(items), 3)), np.empty(0, np.int32), np.empty(0), np.empty(0)),
        max_mva_per_pu=omit_if_unlimited(max_mva_per_pu),
    )
