"""A forecast resolved against a grid, and its effect on a feeder's conditions and on the transmission network."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import compress
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.batteries import OFFER_COLUMNS, complete_offers, limit_battery_reserve, narrow_to_stored_energy
from tdopf.model.branch_ratings import override_ratings
from tdopf.model.capability import extend_reactive_ranges
from tdopf.model.capacitor_states import hold_stated_capacitors
from tdopf.model.circuit import INTERVAL_HOURS, Ders, Loads
from tdopf.model.conditions import compute_device_bounds
from tdopf.model.converter_limits import check_converter_schedules
from tdopf.model.der_bounds import advance_stored_energy, compute_der_bounds
from tdopf.model.element_index import ElementClass, select_class_columns
from tdopf.model.feeder_limits import LimitRow, apply_limit_rows, replace_voltage_band
from tdopf.model.grid import DER_BOUND_FIELDS, Feeder, FeederConditions, GridHeader, GridSettings
from tdopf.model.islands import shut_down_unloaded_islands
from tdopf.model.packed_arrays import PackedArrays, pack_slices
from tdopf.model.reserves import record_reserve_capacity
from tdopf.model.secondary_costs import add_feeder_costs, add_generator_costs
from tdopf.model.terminal_currents import apply_terminal_currents
from tdopf.model.transmission import Buses, Generators, Statuses, TransmissionNetwork, find_bus_indices, get_statuses
from tdopf.model.unit_limits import apply_unit_limits, resolve_units

# Per DER: its kWh at the start of the last result, its setpoint in that result, and the hours since.
ENERGY_ORIGIN_COLUMNS = ("previous_kwh", "previous_kw", "elapsed_hours")


@dataclass(frozen=True, slots=True)
class FeederOverrides:
    """The values of each forecast column in use, per element in the model's order. NaN keeps the grid's own value.

    ``scale`` and ``p_mw`` list the loads, then the DERs. ``q_mvar`` lists the loads; the costs and the energies the
    DERs; ``setting``, ``hold`` and the initial state's ``max_moves`` and ``fallback_setting`` the devices.
    ``in_service`` and ``measured_p_mw`` list the DERs and devices, and
    last the feeder. Each limit has one value. ``previous_mva``, which is [DER, (P, Q)], and
    ``previous_floor_kwh`` and ``ENERGY_ORIGIN_COLUMNS`` come from the initial state.
    ``disconnect_islanded_feeders`` adds ``is_islanded``.
    ``bus_voltage_pu`` and ``shed_fraction`` are the values at which the head power was measured.
    """

    columns: dict[str, FloatArray] = field(default_factory=dict)
    limit_rows: tuple[LimitRow, ...] = ()  # In ascending order of precedence.
    interval_hours: float = INTERVAL_HOURS  # For how long a DER must sustain its setpoint.
    advisory: tuple["FeederOverrides", ...] = ()  # See ``join_advisory_overrides``.

    @property
    def in_service(self) -> bool:
        is_connected = "in_service" not in self.columns or bool(self.columns["in_service"][-1] != 0)
        return is_connected and "is_islanded" not in self.columns


@dataclass(frozen=True, slots=True)
class OverrideTable:
    """The overrides of many feeders by column, so that passing them on takes no Python object per feeder.

    Only the process that applies a feeder's overrides unpacks them. An empty array is a column that it does not use.
    """

    feeder_count: int
    columns: dict[str, PackedArrays] = field(default_factory=dict)
    limit_rows: dict[int, tuple[LimitRow, ...]] = field(default_factory=dict)  # By feeder index.
    initial_columns: dict[str, PackedArrays] = field(default_factory=dict)  # Apply where ``columns`` has no value.
    interval_hours: float = INTERVAL_HOURS
    advisory: tuple["OverrideTable", ...] = ()  # See ``join_advisory_overrides``.

    def __len__(self) -> int:
        return self.feeder_count

    def __iter__(self) -> Iterator[FeederOverrides]:
        return map(self.__getitem__, range(self.feeder_count))

    def __getitem__(self, index: int) -> FeederOverrides:
        index = range(self.feeder_count)[index]
        columns: dict[str, FloatArray] = {}
        for name, packed in (*self.columns.items(), *self.initial_columns.items()):
            if len(values := packed.unpack_array(index)):
                columns[name] = override_values(values, columns.get(name))
        if "previous_mva" in columns:
            columns["previous_mva"] = columns["previous_mva"].reshape(-1, 2)
        advisory = tuple(table[index] for table in self.advisory)
        return FeederOverrides(columns, self.limit_rows.get(index, ()), self.interval_hours, advisory)

    def select_feeders(self, indices: np.ndarray) -> "OverrideTable":
        columns, initial_columns = (
            {name: packed.select_arrays(indices) for name, packed in group.items()}
            for group in (self.columns, self.initial_columns)
        )
        limit_rows = {k: rows for k, index in enumerate(indices.tolist()) if (rows := self.limit_rows.get(index))}
        advisory = tuple(table.select_feeders(indices) for table in self.advisory)
        return OverrideTable(len(indices), columns, limit_rows, initial_columns, self.interval_hours, advisory)

    def get_service_flags(self) -> BoolArray:
        """Return whether each feeder is in service."""
        columns: dict[str, PackedArrays] = {
            name: packed for name, packed in self.columns.items() if name in ("in_service", "is_islanded")
        }
        if not columns:
            return np.ones(self.feeder_count, bool)
        return np.array([overrides.in_service for overrides in OverrideTable(self.feeder_count, columns)], bool)


def pack_overrides(feeders: Sequence[FeederOverrides]) -> OverrideTable:
    """Return the table of ``feeders``, which must all have the same ``interval_hours``."""
    columns = {}
    for name in dict.fromkeys(name for overrides in feeders for name in overrides.columns):
        arrays = [np.ravel(overrides.columns.get(name, ())) for overrides in feeders]
        offsets = np.cumsum([0, *map(len, arrays)])
        columns[name] = pack_slices(np.concatenate(arrays), offsets[:-1], offsets[1:])
    limit_rows = {index: overrides.limit_rows for index, overrides in enumerate(feeders) if overrides.limit_rows}
    (interval_hours,) = {overrides.interval_hours for overrides in feeders} or {INTERVAL_HOURS}
    return OverrideTable(len(feeders), columns, limit_rows, interval_hours=interval_hours)


@dataclass(frozen=True, slots=True)
class Forecast:
    transmission: TransmissionNetwork
    feeders: OverrideTable  # In the order of GridHeader.feeder_names.
    measured_mw: FloatArray | None = None  # Per generator; NaN without a measurement.
    generators_without_ramps: Generators | None = None  # Set once ramp limits narrow those of transmission.
    warnings: tuple[str, ...] = ()  # For the result's summary.
    requires_ramp_origins: bool = True  # Table versions 1 and 2 give a generator without a match no ramp limit.
    is_shut_down: BoolArray | None = None  # Per generator: it is out of service because its island was idle.
    advisory: tuple["Forecast", ...] = ()  # The later intervals, in order. They have no ramp limits.
    offset_minutes: float = 0.0  # From the start of the binding interval.
    measured_voltage_pu: FloatArray | None = None  # These two are per bus, and NaN without a value.
    max_voltage_change_pu: FloatArray | None = None


def join_advisory_overrides(forecast: Forecast) -> OverrideTable:
    """Return the feeders' overrides together with those of the advisory intervals, which a solve does not need."""
    return replace(forecast.feeders, advisory=tuple(interval.feeders for interval in forecast.advisory))


def create_empty_forecast(header: GridHeader) -> Forecast:
    """Return the forecast that keeps all of the grid's own values."""
    model = header.transmission.generators
    generators, limit_warnings = apply_unit_limits(extend_reactive_ranges(model, resolve_units(model, {})))
    network, current_warnings = apply_terminal_currents(replace(header.transmission, generators=generators))
    limit_warnings += current_warnings
    network, warnings = shut_down_unloaded_islands(network, header.name, header.feeder_bus_numbers)
    warnings += check_converter_schedules(network)
    network = add_generator_costs(record_reserve_capacity(network), header.settings.secondary_cost_scale)
    is_shut_down = header.transmission.generators.in_service & ~network.generators.in_service
    feeders = OverrideTable(len(header.feeder_names))
    return Forecast(network, feeders, warnings=(*limit_warnings, *warnings), is_shut_down=is_shut_down)


def apply_energy_limits(forecast: Forecast) -> Forecast:
    """Limit the transmission batteries to their stored energy. ``forecast`` must have its initial state, if any."""
    network, hours = forecast.transmission, forecast.feeders.interval_hours
    if network.batteries is None:
        return forecast
    batteries, unramped = replace(network.batteries, interval_hours=hours), forecast.generators_without_ramps
    network = replace(
        network, batteries=batteries, generators=narrow_to_stored_energy(network.generators, batteries, hours)
    )
    return replace(
        forecast,
        transmission=limit_battery_reserve(network, hours),
        generators_without_ramps=unramped and narrow_to_stored_energy(unramped, batteries, hours),
    )


def list_connected_buses(header: GridHeader, feeders: OverrideTable) -> list[int]:
    """Return the bus number of each feeder that is in service."""
    return list(compress(header.feeder_bus_numbers, feeders.get_service_flags().tolist()))


def disconnect_islanded_feeders(header: GridHeader, buses: Buses, feeders: OverrideTable) -> OverrideTable:
    """Take each feeder out of service whose bus is de-energised in ``buses``."""
    stated = replace(feeders, columns={name: each for name, each in feeders.columns.items() if name != "is_islanded"})
    is_islanded = stated.get_service_flags() & ~buses.in_service[find_bus_indices(buses, header.feeder_bus_numbers)]
    if not is_islanded.any():
        return feeders
    starts = np.zeros(len(feeders), np.int64)
    flags = pack_slices(np.ones(1), starts, starts + is_islanded)
    return replace(feeders, columns=feeders.columns | {"is_islanded": flags})


def override_values(own: np.ndarray | float, values: FloatArray | None, factor: float = 1.0) -> FloatArray:
    """Return ``factor * values`` where they are given, and ``own`` elsewhere."""
    if values is None:
        return np.asarray(own, float)
    return np.where(np.isnan(values), own, values if factor == 1 else factor * values)


def _slice_columns(columns: dict[str, FloatArray], start: int, count: int) -> dict[str, FloatArray]:
    return {name: values[start : start + count] for name, values in columns.items()}


def _override_power(own: FloatArray, columns: dict[str, FloatArray], name: str, factor: float = 1.0) -> FloatArray:
    scale = override_values(1.0, columns.get("scale"))
    return override_values(np.where(scale == 0, 0.0, own) * scale, columns.get(name), factor)  # own can be infinite.


def apply_overrides(feeder: Feeder, overrides: FeederOverrides, settings: GridSettings) -> FeederConditions:
    """Return the conditions of ``feeder``, which must have the forecast's switch states; see ``prepare_feeder``."""
    columns = overrides.columns.copy()
    previous_mva = columns.pop("previous_mva", None)
    if ENERGY_ORIGIN_COLUMNS[0] in columns:
        carried_kwh = advance_stored_energy(
            apply_previous_floors(feeder, columns), *map(columns.pop, ENERGY_ORIGIN_COLUMNS)
        )
        columns["stored_kwh"] = override_values(carried_kwh, columns.get("stored_kwh"))
    conditions = _override_conditions(feeder, columns, settings, overrides.interval_hours)
    conditions = _hold_slow_capacitors(feeder, conditions, overrides.interval_hours)
    if overrides.limit_rows:
        conditions = apply_limit_rows(feeder.circuit, conditions, overrides.limit_rows)
        conditions = hold_stated_capacitors(feeder.circuit, conditions, overrides.limit_rows)
    if not overrides.in_service:
        return replace(conditions, in_service=False, is_islanded="is_islanded" in columns)
    if "in_service" in columns or feeder.topology:
        is_out = find_stopped_ders(feeder, overrides)
        bounds: dict[str, Any] = {name: np.where(is_out, 0.0, getattr(conditions, name)) for name in DER_BOUND_FIELDS}
        conditions = replace(conditions, **bounds)
    return add_feeder_costs(feeder, conditions, settings.secondary_cost_scale, previous_mva)


def apply_previous_floors(feeder: Feeder, columns: dict[str, FloatArray]) -> Ders:
    """Return the feeder's DERs with the floors at which their last setpoints stop."""
    ders = feeder.circuit.ders
    return replace(ders, reserve_kwh=np.fmax(ders.reserve_kwh, columns.get("previous_floor_kwh", np.nan)))


def find_stopped_ders(feeder: Feeder, overrides: FeederOverrides) -> BoolArray:
    """Select the DERs that are out of service or de-energised. ``feeder`` must have the forecast's switch states."""
    is_stopped = np.full(len(feeder.circuit.ders.name), not overrides.in_service)
    if feeder.topology:
        is_stopped |= feeder.topology.is_parked_der
    if "in_service" in overrides.columns:
        is_stopped |= overrides.columns["in_service"][: len(is_stopped)] == 0
    return is_stopped


def _hold_slow_capacitors(feeder: Feeder, conditions: FeederConditions, interval_hours: float) -> FeederConditions:
    """Hold each capacitor whose DeadTime would not let it close in the interval after it opened."""
    is_slow = [capacitor.dead_time_seconds / 3600 > interval_hours for capacitor in feeder.circuit.capacitors]
    if not any(is_slow):
        return conditions
    is_held = [False] * len(feeder.circuit.regulators) + is_slow
    return replace(
        conditions,
        device_setting_min=np.where(is_held, conditions.device_setting, conditions.device_setting_min),
        device_setting_max=np.where(is_held, conditions.device_setting, conditions.device_setting_max),
    )


def _override_load_power(loads: Loads, own: FloatArray, columns: dict[str, FloatArray], name: str) -> FloatArray:
    """The column ``name`` is the demand of all phases, like the model's kW; ``own`` is that of the energised ones."""
    fraction = loads.get_energised_fraction()
    return np.where(loads.is_open, 0.0, fraction * _override_power(own / fraction, columns, name, 1e3))


def _override_conditions(
    feeder: Feeder, columns: dict[str, FloatArray], settings: GridSettings, interval_hours: float
) -> FeederConditions:
    own, circuit = feeder.conditions, feeder.circuit
    if not columns and interval_hours == INTERVAL_HOURS:
        return own
    ders, load_count = circuit.ders, len(own.load_kw)
    load_columns = _slice_columns(columns, 0, load_count)
    nominal_kw = _override_power(ders.nominal_kw, _slice_columns(columns, load_count, len(ders.name)), "p_mw", 1e3)
    stored_kwh = override_values(ders.stored_kwh, columns.get("stored_kwh"))
    min_stored_kwh = np.fmax(ders.reserve_kwh, columns["min_stored_kwh"]) if "min_stored_kwh" in columns else None
    cost_per_mwh, premium = override_values(own.der_cost_per_mwh, columns.get("cost_per_mwh")), None
    if not columns.keys().isdisjoint(OFFER_COLUMNS):
        offers = (columns.get(name, np.full(len(cost_per_mwh), np.nan)) for name in OFFER_COLUMNS)
        cost_per_mwh, discharge_cost = complete_offers(cost_per_mwh, *offers)
        premium = discharge_cost - cost_per_mwh
    conditions = replace(
        own,
        load_kw=_override_load_power(circuit.loads, own.load_kw, load_columns, "p_mw"),
        load_kvar=_override_load_power(circuit.loads, own.load_kvar, load_columns, "q_mvar"),
        **compute_der_bounds(ders, nominal_kw, stored_kwh, interval_hours, min_stored_kwh),
        der_min_stored_kwh=min_stored_kwh,
        der_discharge_premium_per_mwh=premium,
        der_cost_per_mwh=cost_per_mwh,
        der_cost_per_mw2h=override_values(own.der_cost_per_mw2h, columns.get("cost_per_mw2h")),
        voltage_margin_pu=override_values(own.voltage_margin_pu, columns.get("voltage_margin_pu")).item(),
        ampacity_scale=override_values(own.ampacity_scale, columns.get("ampacity_scale")).item() or np.inf,
    )
    if "voltage_min_pu" in columns or "voltage_max_pu" in columns:
        band = (override_values(np.nan, columns.get(name)).item() for name in ("voltage_min_pu", "voltage_max_pu"))
        conditions = replace_voltage_band(conditions, *band)
    if "setting" not in columns and "hold" not in columns:
        return conditions
    setting = override_values(own.device_setting, columns.get("setting"))
    is_optimized = (own.device_setting_min < own.device_setting_max) & (override_values(0, columns.get("hold")) == 0)
    lowest, highest = compute_device_bounds(circuit, setting, is_optimized, settings, columns.get("max_moves", np.nan))
    if "fallback_setting" in columns:
        fallback = override_values(setting, columns["fallback_setting"])
        near_lowest, near_highest = compute_device_bounds(circuit, fallback, is_optimized, settings)
        near_lowest, near_highest = np.maximum(lowest, near_lowest), np.minimum(highest, near_highest)
        is_limited = (lowest < highest) & (near_lowest <= near_highest)
        lowest, highest = np.where(is_limited, near_lowest, lowest), np.where(is_limited, near_highest, highest)
        setting = np.where(lowest < highest, setting, lowest)
    return replace(conditions, device_setting=setting, device_setting_min=lowest, device_setting_max=highest)


def apply_transmission_overrides(network: TransmissionNetwork, columns: dict[str, FloatArray]) -> TransmissionNetwork:
    """Apply ``columns``, which have the targets of ``GridIndex`` in its order. Islands are left to the caller."""
    if "in_service" in columns:
        network = _override_statuses(network, columns["in_service"])
    buses, branches = network.buses, network.branches
    bus_columns, generator_columns, branch_columns = (
        select_class_columns(network, columns, kind)
        for kind in (ElementClass.BUS, ElementClass.GEN, ElementClass.BRANCH)
    )
    generators = _override_generators(network.generators, generator_columns)
    buses = replace(
        buses,
        load_mw=_override_power(buses.load_mw, bus_columns, "p_mw"),
        load_mvar=_override_power(buses.load_mvar, bus_columns, "q_mvar"),
        voltage_min_pu=override_values(buses.voltage_min_pu, bus_columns.get("voltage_min_pu")),
        voltage_max_pu=override_values(buses.voltage_max_pu, bus_columns.get("voltage_max_pu")),
    )
    unstated = np.full(len(branches.from_index), np.nan)
    branches = override_ratings(
        branches, *(branch_columns.get(name, unstated) for name in ("rating_scale", "rating_mva"))
    )
    network = _override_groups(network, columns, generator_columns)
    return replace(network, buses=buses, generators=generators, branches=branches)


def _override_groups(
    network: TransmissionNetwork, columns: dict[str, FloatArray], generator_columns: dict[str, FloatArray]
) -> TransmissionNetwork:
    """Apply the ``columns`` of the reserve zones and of the interfaces."""
    if reserves := network.reserves:
        zone_columns = select_class_columns(network, columns, ElementClass.RESERVE)
        max_mw = override_values(reserves.max_mw, generator_columns.get("reserve_max_mw"))
        reserves = replace(
            reserves,
            requirement_mw=override_values(reserves.requirement_mw, zone_columns.get("requirement_mw")),
            cost_per_mwh=override_values(reserves.cost_per_mwh, generator_columns.get("reserve_cost_per_mwh")),
            max_mw=max_mw if reserves.ramp_mw is None else np.minimum(max_mw, reserves.ramp_mw),
        )
    if interfaces := network.interfaces:
        interface_columns = select_class_columns(network, columns, ElementClass.INTERFACE)
        interfaces = replace(
            interfaces,
            flow_min_mw=override_values(interfaces.flow_min_mw, interface_columns.get("flow_min_mw")),
            flow_max_mw=override_values(interfaces.flow_max_mw, interface_columns.get("flow_max_mw")),
        )
    return replace(network, reserves=reserves, interfaces=interfaces)


def split_status_column(network: TransmissionNetwork, in_service: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the generators' and the branches' part of the column ``in_service``."""
    return _select_statuses(network, in_service, ElementClass.GEN), _select_statuses(
        network, in_service, ElementClass.BRANCH
    )


def _select_statuses(network: TransmissionNetwork, in_service: FloatArray, element_class: ElementClass) -> FloatArray:
    return select_class_columns(network, {"in_service": in_service}, element_class)["in_service"]


def _override_statuses(network: TransmissionNetwork, in_service: FloatArray) -> TransmissionNetwork:
    """Put each element in service whose status and buses are. One that the column returns also returns its buses."""
    generators, branches, lines, own = network.generators, network.branches, network.dc_lines, get_statuses(network)
    generator_values, branch_values = split_status_column(network, in_service)
    bus_status = own.buses.copy()
    bus_status[generators.bus_index[generator_values > 0]] = True
    bus_status[branches.from_index[branch_values > 0]] = bus_status[branches.to_index[branch_values > 0]] = True
    line_status = own.dc_lines
    if lines is not None and line_status is not None:
        line_values = _select_statuses(network, in_service, ElementClass.DCLINE)
        bus_status[lines.from_index[line_values > 0]] = bus_status[lines.to_index[line_values > 0]] = True
        line_status = override_values(line_status, line_values) > 0
        lines = replace(lines, in_service=line_status & bus_status[lines.from_index] & bus_status[lines.to_index])
    generator_status = override_values(own.generators, generator_values) > 0
    if generators.branch_index is not None:
        generator_status &= ~np.isin(generators.branch_index, np.flatnonzero(branch_values == 0))
    branch_status = override_values(own.branches, branch_values) > 0
    is_closed = branch_status & bus_status[branches.from_index] & bus_status[branches.to_index]
    return replace(
        network,
        buses=replace(network.buses, in_service=bus_status),
        generators=replace(generators, in_service=generator_status & bus_status[generators.bus_index]),
        branches=replace(branches, in_service=is_closed),
        dc_lines=lines,
        statuses=Statuses(bus_status, generator_status, branch_status, line_status),
    )


def _override_generators(generators: Generators, columns: dict[str, FloatArray]) -> Generators:
    p_max_mw = _override_power(generators.p_max_mw, columns, "p_mw")
    p_min_mw = np.minimum(generators.p_min_mw, p_max_mw)
    if generators.is_scheduled is not None:
        p_min_mw = np.where(generators.is_scheduled, p_max_mw, p_min_mw)
    generators = resolve_units(replace(generators, p_min_mw=p_min_mw, p_max_mw=p_max_mw), columns)
    if "cost_per_mwh" not in columns:
        return generators
    # An offer replaces the whole cost curve except the polynomial's constant term.
    has_offer = ~np.isnan(columns["cost_per_mwh"])
    polynomial = generators.cost_polynomial.copy()
    polynomial[has_offer, 3:] = 0
    polynomial[has_offer, 1] = columns["cost_per_mwh"][has_offer]
    polynomial[has_offer, 2] = columns["cost_per_mw2h"][has_offer]
    is_kept = ~has_offer[generators.segment_generator]
    return replace(
        generators,
        cost_polynomial=polynomial,
        segment_generator=generators.segment_generator[is_kept],
        segment_slope=generators.segment_slope[is_kept],
        segment_intercept=generators.segment_intercept[is_kept],
    )
