"""A feeder's totals in every interval of the horizon. They are computed in the process that holds its model."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import compress

import numpy as np

from tdopf.model.advisory import add_energy_value
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.batteries import OFFER_COLUMNS
from tdopf.model.circuit import DerKind, Ders
from tdopf.model.conditions import compute_device_bounds
from tdopf.model.der_bounds import advance_stored_energy, find_energy_limited
from tdopf.model.forecast import FeederOverrides, apply_overrides, override_values
from tdopf.model.grid import Feeder, FeederConditions, GridSettings
from tdopf.model.plan import Batteries
from tdopf.model.secondary_costs import compute_der_sizes
from tdopf.results.look_ahead.duties import assign_duties, limit_curtailment
from tdopf.solver.feeder.duty import DutyFinder
from tdopf.solver.feeder.model.formulation import Formulation

BATTERY_GROUP = -1
_MAX_GROUP_COUNT = 8  # Per feeder. Each group is a variable of the plan in every interval.
# A battery that is this far below its capacity has no energy limit for _INSTANT_HOURS.
_FULL_FRACTION, _INSTANT_HOURS = 1 - 1e-6, 1e-12
_SAMPLED_POWERS_PU = (0.02, 0.1, 0.2, 0.4, 0.7, 1.0)  # Of an inverter with an efficiency curve.
_DEVICE_FIELDS = ("device_setting", "device_setting_min", "device_setting_max")


@dataclass(frozen=True, slots=True)
class ReducedFeeder:
    """The feeder's part of each field of ``FeederTotals``, ``DerGroups`` and ``Batteries`` that has the same name.

    The elements are on the last axis of each array.
    """

    has_regulator: bool
    in_service: BoolArray
    load_mva: ComplexArray
    q_range_mvar: FloatArray  # [(minimum, maximum), interval]
    der_group: IntegerArray  # Per DER: its group in this feeder, or BATTERY_GROUP.
    der_size_mva: FloatArray
    der_p_max_mw: FloatArray  # In the binding interval.
    groups: dict[str, FloatArray]
    battery_names: tuple[str, ...]
    batteries: dict[str, FloatArray]


def reduce_feeder(
    models: Sequence[tuple[Feeder, Formulation]],
    binding: FeederConditions,
    overrides: FeederOverrides,
    settings: GridSettings,
    bus_voltage_pu: float,
) -> ReducedFeeder:
    """``models`` has each interval's switch states. ``overrides`` gave ``binding``, and has its ``advisory`` ones."""
    feeder, settings = models[0][0], replace(settings, secondary_cost_scale=0.0)
    ders, interval_overrides = feeder.circuit.ders, (overrides, *overrides.advisory)
    intervals = [
        apply_overrides(switched, _remove_energy_limits(ders, each), settings)
        for (switched, _), each in zip(models, interval_overrides, strict=True)
    ]
    intervals[0] = replace(intervals[0], load_kw=binding.load_kw, load_kvar=binding.load_kvar)  # As measured.
    in_service, is_battery = np.array([each.in_service for each in intervals]), find_energy_limited(ders)

    def stack_field(name: str, factor: float | FloatArray = 1.0) -> FloatArray:
        values: FloatArray = np.array([getattr(each, name) for each in intervals]) * factor
        return values

    to_mw, size_mva = in_service[:, None] / 1e3, compute_der_sizes(ders)
    columns = {
        "p_min_mw": stack_field("der_p_min_kw", to_mw),
        "p_max_mw": stack_field("der_p_max_kw", to_mw),
        "cost_per_mwh": stack_field("der_cost_per_mwh"),
        "cost_per_mw2h": stack_field("der_cost_per_mw2h"),
    }
    rating_kva = np.where(np.isfinite(ders.rating_kva), ders.rating_kva, 1e3 * size_mva)
    q_kvar = np.clip([stack_field("der_q_min_kvar"), stack_field("der_q_max_kvar")], -rating_kva, rating_kva)
    batteries = {
        name: values[..., is_battery]
        for name, values in _list_battery_columns(feeder, binding, interval_overrides, columns).items()
    }
    # Only a ramp can leave a gap where a DER was counted on, and with priced limits the network pays for an excess.
    has_firm_limits = settings.generator_ramp_mw is not None and not settings.emergency_limits and in_service.any()
    can_curtail = has_firm_limits and (columns["p_min_mw"] < columns["p_max_mw"])[:, ~is_battery].any()
    if is_battery.any() or can_curtail:
        movable = [replace(intervals[0], **{name: getattr(binding, name) for name in _DEVICE_FIELDS})]
        for (switched, _), conditions, each in zip(models[1:], intervals[1:], overrides.advisory, strict=True):
            movable.append(_move_devices(switched, conditions, each, binding, settings))
        pairs = [(formulation, each) for (_, formulation), each in zip(models, movable, strict=True)]
    if is_battery.any():
        indices, hours = np.flatnonzero(is_battery), np.array([each.interval_hours for each in interval_overrides])
        finder = DutyFinder(is_battery, settings.emergency_limits, bus_voltage_pu)
        lowest_mw = assign_duties(finder, pairs, is_battery, Batteries(indices, indices, **batteries), hours)
        if has_firm_limits:
            # Losses draw the voltage up to the feeder's limit, at which the present output looks like the highest.
            finder = DutyFinder(is_battery, None, min(bus_voltage_pu, 1.0))
            highest_kw = np.array(finder.find_highest_outputs(list(compress(pairs, in_service))))
            batteries["p_max_mw"][in_service] = np.maximum(highest_kw[:, is_battery] / 1e3, lowest_mw[in_service])
        batteries["p_min_mw"] = lowest_mw
    if can_curtail:
        finder = DutyFinder(~is_battery, None, bus_voltage_pu)
        columns["p_min_mw"][in_service] = limit_curtailment(finder, pairs, is_battery, batteries["p_min_mw"])
    der_group = np.full(len(is_battery), BATTERY_GROUP, np.int64)
    der_group[~is_battery], groups = _group_ders({name: values[:, ~is_battery] for name, values in columns.items()})
    regulators = slice(len(feeder.circuit.regulators))
    return ReducedFeeder(
        has_regulator=bool((binding.device_setting_min < binding.device_setting_max)[regulators].any()),
        in_service=in_service,
        load_mva=np.array([each.load_kw.sum() + 1j * each.load_kvar.sum() for each in intervals]) * to_mw[:, 0],
        q_range_mvar=(q_kvar * to_mw).sum(axis=2),
        der_group=der_group,
        der_size_mva=size_mva,
        der_p_max_mw=columns["p_max_mw"][0],
        groups=groups,
        battery_names=tuple(name.decode() for name in ders.name[is_battery].tolist()),
        batteries=batteries,
    )


def _remove_energy_limits(ders: Ders, overrides: FeederOverrides) -> FeederOverrides:
    stored_kwh = np.where(ders.kind == DerKind.STORAGE, _FULL_FRACTION * ders.capacity_kwh, ders.stored_kwh)
    columns = {name: values for name, values in overrides.columns.items() if name != "min_stored_kwh"}
    return replace(overrides, columns=columns | {"stored_kwh": stored_kwh}, interval_hours=_INSTANT_HOURS)


def _move_devices(
    feeder: Feeder,
    conditions: FeederConditions,
    overrides: FeederOverrides,
    binding: FeederConditions,
    settings: GridSettings,
) -> FeederConditions:
    """Give each device one interval's moves from its present setting, since no case moves it for a later need."""
    setting = override_values(binding.device_setting, overrides.columns.get("setting"))
    is_optimized = binding.device_setting_min < binding.device_setting_max
    is_optimized &= override_values(0, overrides.columns.get("hold")) == 0
    lowest, highest = compute_device_bounds(feeder.circuit, setting, is_optimized, settings)
    return replace(conditions, device_setting=setting, device_setting_min=lowest, device_setting_max=highest)


def _group_ders(columns: dict[str, FloatArray]) -> tuple[IntegerArray, dict[str, FloatArray]]:
    """Return each DER's group, and the groups' columns. Both kinds of ``columns`` are [interval, element]."""
    linear, quadratic, p_max_mw = columns["cost_per_mwh"], columns["cost_per_mw2h"], columns["p_max_mw"]
    offers = np.vstack([linear, quadratic])
    if (offers == offers[:, :1]).all() and not quadratic.any():
        group = np.zeros(offers.shape[1], np.int64)
    else:  # The DERs of a group with quadratic offers would reach their limits at different prices.
        keys = np.vstack([linear.mean(axis=0), offers, quadratic.any(axis=0) * np.arange(offers.shape[1])])
        group = np.unique(keys, axis=1, return_inverse=True)[1].ravel().astype(np.int64)
        group = group * min(group.max() + 1, _MAX_GROUP_COUNT) // (group.max() + 1)
    membership = (group[:, None] == np.arange(group.max(initial=-1) + 1)).astype(float)
    weight = p_max_mw + np.finfo(float).eps
    share = weight / (weight @ membership)[:, group]  # Of its group's power.
    totals = (columns["p_min_mw"], p_max_mw, share * linear, share**2 * quadratic)
    return group, {name: values @ membership for name, values in zip(columns, totals, strict=True)}


def _compute_efficiencies(ders: Ders) -> FloatArray:
    """Return [(charging, discharging), DER]: the lowest at any power, by the rule that carries the stored energy."""
    is_storage = ders.kind == DerKind.STORAGE
    efficiencies = np.where(is_storage, [ders.charge_efficiency, ders.discharge_efficiency], 1.0)
    if not (has_curve := is_storage & (ders.rules.curve_index >= 0)).any():
        return efficiencies
    zeros, rating_kva = np.zeros(len(has_curve)), np.where(has_curve, ders.rating_kva, 1.0)
    rules, stored_kwh = replace(ders.rules, idle_kw=zeros), 10 * rating_kva
    unlimited = replace(ders, reserve_kwh=zeros, capacity_kwh=2 * stored_kwh, rules=rules)
    for p_kw in np.outer(_SAMPLED_POWERS_PU, rating_kva):
        gained_kwh, lost_kwh = (
            abs(advance_stored_energy(unlimited, stored_kwh, each, zeros + 1) - stored_kwh) for each in (-p_kw, p_kw)
        )
        efficiencies = np.where(has_curve, np.minimum(efficiencies, [gained_kwh / p_kw, p_kw / lost_kwh]), efficiencies)
    return efficiencies


def _list_battery_columns(
    feeder: Feeder, binding: FeederConditions, intervals: Sequence[FeederOverrides], columns: dict[str, FloatArray]
) -> dict[str, FloatArray]:
    """Return the fields of ``Batteries`` for every DER."""
    ders, shape = feeder.circuit.ders, columns["p_max_mw"].shape
    is_storage, unstated = ders.kind == DerKind.STORAGE, np.full(shape[1], np.nan)

    def stack_column(name: str) -> FloatArray:
        return np.array([each.columns.get(name, unstated) for each in intervals])

    efficiencies = _compute_efficiencies(ders)  # With others in the offers, cycling would seem to create value.
    final_value = override_values(feeder.conditions.der_cost_per_mwh, intervals[-1].columns.get("cost_per_mwh"))
    offers = add_energy_value(list(map(stack_column, OFFER_COLUMNS)), final_value, *efficiencies)
    return {
        "stored_mwh": binding.der_stored_kwh / 1e3,
        "charge_efficiency": efficiencies[0],
        "discharge_efficiency": efficiencies[1],
        "idle_mw": np.where(is_storage, ders.rules.idle_kw, 0.0) / efficiencies[1] / 1e3,
        "floor_mwh": np.where(is_storage, np.fmax(ders.reserve_kwh, stack_column("min_stored_kwh")), 0.0) / 1e3,
        "capacity_mwh": np.broadcast_to(np.where(is_storage, ders.capacity_kwh, binding.der_stored_kwh), shape) / 1e3,
        "p_min_mw": columns["p_min_mw"],
        "p_max_mw": columns["p_max_mw"],
        **{name: np.where(is_storage, offer, columns["cost_per_mwh"]) for name, offer in offers.items()},
        "cost_per_mw2h": columns["cost_per_mw2h"],
    }
