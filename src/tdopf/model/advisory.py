"""What a forecast's advisory intervals mean for its binding case, with or without a plan."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.batteries import OFFER_COLUMNS, complete_offers, set_battery_offers, split_costs_at_zero
from tdopf.model.circuit import DerKind
from tdopf.model.forecast import FeederOverrides, Forecast, override_values
from tdopf.model.grid import Feeder, FeederConditions, GridHeader
from tdopf.model.packed_arrays import pack_slices
from tdopf.model.transmission import TransmissionNetwork

_OFFSET_TOLERANCE = 1e-6  # Of the grid's interval.
# Columns of a feeder's overrides: a flag, and the last interval's ``cost_per_mwh`` if the feeder has any.
_HAS_ADVISORY_COLUMN, _FINAL_COST_COLUMN = "has_advisory", "final_cost_per_mwh"


def list_offsets(forecast: Forecast) -> FloatArray:
    """Return the minutes at which each interval starts, and at which the last one ends."""
    offsets = [0.0, *(interval.offset_minutes for interval in forecast.advisory)]
    return np.array([*offsets, 2 * offsets[-1] - offsets[-2]])


def align_advisory_intervals(forecast: Forecast) -> Forecast:
    """Start each advisory interval with the first later case that it applies to, and omit one that applies to none.

    Setpoints last for the grid's interval, which ``forecast`` must have. The ``interval_hours`` of each advisory
    interval's feeders become its duration.
    """
    if not forecast.advisory:
        return forecast
    step_minutes = round(60 * forecast.feeders.interval_hours, 9)
    counts = np.ceil(list_offsets(forecast)[1:-1] / step_minutes - _OFFSET_TOLERANCE).clip(1)
    by_offset = dict(zip((step_minutes * counts).tolist(), forecast.advisory, strict=True))
    forecast = replace(forecast, advisory=tuple(replace(each, offset_minutes=key) for key, each in by_offset.items()))
    pairs = zip(forecast.advisory, (np.diff(list_offsets(forecast))[1:] / 60).tolist(), strict=True)
    advisory = tuple(replace(each, feeders=replace(each.feeders, interval_hours=hours)) for each, hours in pairs)
    return replace(forecast, advisory=advisory)


def add_energy_value(
    stated_offers: Sequence[FloatArray],
    final_value: FloatArray,
    charge_efficiency: FloatArray,
    discharge_efficiency: FloatArray,
) -> dict[str, FloatArray]:
    """Return the offers of ``Batteries``. ``stated_offers`` has those for charging and discharging, or NaN."""
    charge, discharge = complete_offers(np.zeros(1), *stated_offers)
    discharge = discharge + final_value / discharge_efficiency
    return {
        "charge_value_per_mwh": np.minimum(charge + final_value * charge_efficiency, discharge),
        "discharge_cost_per_mwh": discharge,
    }


def list_stated_offers(network: TransmissionNetwork) -> FloatArray:
    """Return [(charge, discharge), battery]: the offers, or else the slopes of a piecewise-linear cost, or else NaN."""
    assert network.batteries is not None
    offers = np.array([getattr(network.batteries, name) for name in OFFER_COLUMNS])
    slopes = split_costs_at_zero(network.generators, network.batteries.generator_index.astype(np.int64))[0]
    return np.where(np.isnan(offers).all(axis=0), slopes, offers)


def get_final_values(header: GridHeader, last: TransmissionNetwork) -> FloatArray:
    """Return the $/MWh of the energy that each transmission battery has after the interval ``last``."""
    assert last.batteries is not None
    own = header.transmission.generators.cost_polynomial[last.batteries.generator_index, 1]
    return override_values(own, last.batteries.cost_per_mwh)


def value_generator_energy(header: GridHeader, forecast: Forecast) -> TransmissionNetwork:
    """Return the network by which a case without a plan is dispatched.

    With advisory intervals, a battery's charge and discharge offers state only its wear, and add to the final value.
    """
    network = forecast.transmission
    if not forecast.advisory or (batteries := network.batteries) is None:
        return network
    stated, final_value = list_stated_offers(network), get_final_values(header, forecast.advisory[-1].transmission)
    offers = add_energy_value(list(stated), final_value, batteries.charge_efficiency, batteries.discharge_efficiency)
    charge, discharge = np.where(np.isnan(stated).all(axis=0), np.nan, list(offers.values()))
    batteries = replace(batteries, charge_cost_per_mwh=charge, discharge_cost_per_mwh=discharge)
    return replace(network, generators=set_battery_offers(network.generators, batteries, keeps_outer_segments=True))


def attach_final_values(forecast: Forecast) -> Forecast:
    """Give the feeders' overrides what ``value_der_energy`` needs of the advisory intervals."""
    feeders = forecast.feeders
    if not forecast.advisory or feeders.columns.keys().isdisjoint(OFFER_COLUMNS):
        return forecast
    starts = np.zeros(len(feeders), np.int64)
    columns = {_HAS_ADVISORY_COLUMN: pack_slices(np.ones(1), starts, starts + 1)}
    if (costs := forecast.advisory[-1].feeders.columns.get("cost_per_mwh")) is not None:
        columns[_FINAL_COST_COLUMN] = costs
    return replace(forecast, feeders=replace(feeders, initial_columns=feeders.initial_columns | columns))


def value_der_energy(feeder: Feeder, conditions: FeederConditions, overrides: FeederOverrides) -> FeederConditions:
    """Like ``value_generator_energy``, for a feeder's storage. Return the same object without such offers."""
    columns, ders = overrides.columns, feeder.circuit.ders
    if _HAS_ADVISORY_COLUMN not in columns or columns.keys().isdisjoint(OFFER_COLUMNS):
        return conditions
    stated = [columns.get(name, np.full(len(ders.name), np.nan)) for name in OFFER_COLUMNS]
    has_offer = (ders.kind == DerKind.STORAGE) & ~np.isnan(stated).all(axis=0)
    final_value = override_values(feeder.conditions.der_cost_per_mwh, columns.get(_FINAL_COST_COLUMN))
    efficiencies = np.where(has_offer, [ders.charge_efficiency, ders.discharge_efficiency], 1.0)
    charge, discharge = add_energy_value(stated, final_value, *efficiencies).values()
    own_premium = override_values(0.0, conditions.der_discharge_premium_per_mwh)
    return replace(
        conditions,
        der_cost_per_mwh=np.where(has_offer, charge, conditions.der_cost_per_mwh),
        der_discharge_premium_per_mwh=np.where(has_offer, discharge - charge, own_premium),
    )
