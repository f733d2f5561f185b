"""Batteries' offers, and the limits that stored energy sets for a transmission generator.

See docs/reference/batteries.md.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.capability import extend_reactive_ranges
from tdopf.model.transmission import GeneratorBatteries, Generators, TransmissionNetwork

OFFER_COLUMNS = ("charge_cost_per_mwh", "discharge_cost_per_mwh")


class Segments(NamedTuple):
    """Segments of piecewise-linear costs, in any order."""

    generator: IntegerArray
    slope: FloatArray
    intercept: FloatArray


def replace_segments(generators: Generators, rows: IntegerArray, *added: Segments) -> Generators:
    """Return ``generators`` without the segments of ``rows``, and with ``added``."""
    own = Segments(
        generators.segment_generator.astype(np.int64), generators.segment_slope, generators.segment_intercept
    )
    is_kept = ~np.isin(own.generator, rows)
    owner, slope, intercept = map(np.concatenate, zip((column[is_kept] for column in own), *added, strict=True))
    order = np.argsort(owner, kind="stable")
    return replace(
        generators,
        segment_generator=owner[order].astype(np.int32),
        segment_slope=slope[order],
        segment_intercept=intercept[order],
    )


def split_costs_at_zero(generators: Generators, rows: IntegerArray) -> tuple[FloatArray, Segments]:
    """Return the slopes [(below, above), row] of the piecewise-linear costs of ``rows`` at 0 MW, or NaN without one.

    Also return their *outer* segments, less the cost and the slope at 0 MW. Those below 0 MW have a negative slope.
    """
    owner, slope, intercept = generators.segment_generator, generators.segment_slope, generators.segment_intercept
    cost, below, above = np.full((3, len(generators.bus_index)), np.nan)
    np.fmax.at(cost, owner, intercept)
    is_active = np.isclose(intercept, cost[owner], rtol=1e-9, atol=1e-6)
    np.fmin.at(below, owner[is_active], slope[is_active])
    np.fmax.at(above, owner[is_active], slope[is_active])
    slope = slope - slope.clip(below[owner], above[owner])
    is_outer = np.isin(owner, rows) & (slope != 0)
    outer = Segments(owner[is_outer].astype(np.int64), slope[is_outer], (intercept - cost[owner])[is_outer])
    return np.array([below[rows], above[rows]]), outer


def complete_offers(default: FloatArray, charge: FloatArray, discharge: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Replace each NaN by the value nearest to ``default`` that keeps ``charge`` at most ``discharge``."""
    return (
        np.where(np.isnan(charge), np.fmin(default, discharge), charge),
        np.where(np.isnan(discharge), np.fmax(default, charge), discharge),
    )


def set_battery_offers(
    generators: Generators, batteries: GeneratorBatteries, *, keeps_outer_segments: bool = False
) -> Generators:
    """Replace the linear part of the cost of each battery that has a charge or a discharge offer.

    With ``keeps_outer_segments``, a piecewise-linear cost rises from the offers as it did from its slopes at 0 MW.
    """
    stated = np.array([batteries.charge_cost_per_mwh, batteries.discharge_cost_per_mwh])
    if not (has_offer := ~np.isnan(stated).all(axis=0)).any():
        return generators
    rows, polynomial = batteries.generator_index[has_offer].astype(np.int64), generators.cost_polynomial.copy()
    slopes = np.zeros((len(polynomial), 2))
    slopes[rows] = np.column_stack(complete_offers(polynomial[rows, 1], *stated[:, has_offer]))
    outer = split_costs_at_zero(generators, rows if keeps_outer_segments else rows[:0])[1]
    outer = outer._replace(slope=outer.slope + slopes[outer.generator, (outer.slope > 0).astype(int)])
    has_kink = (slopes[rows, 0] < slopes[rows, 1]) | np.isin(rows, outer.generator)
    polynomial[rows, 1] = np.where(has_kink, 0.0, slopes[rows, 0])
    inner = Segments(rows[has_kink].repeat(2), slopes[rows[has_kink]].ravel(), np.zeros(2 * has_kink.sum()))
    return replace_segments(replace(generators, cost_polynomial=polynomial), rows, inner, outer)


def advance_battery_energy(
    batteries: GeneratorBatteries,
    stored_kwh: FloatArray,
    p_mw: FloatArray,
    hours: FloatArray | float,
    floor_kwh: FloatArray | float = 0.0,
) -> FloatArray:
    """Return what remains of ``stored_kwh`` after ``p_mw`` for ``hours``. It stops at ``floor_kwh`` or when full."""
    loss_kw = 1e3 * np.where(p_mw > 0, p_mw / batteries.discharge_efficiency, p_mw * batteries.charge_efficiency)
    return np.clip(stored_kwh - loss_kw * hours, np.minimum(floor_kwh, stored_kwh), batteries.capacity_kwh)


def get_stored_energy(batteries: GeneratorBatteries) -> FloatArray:
    return np.where(np.isnan(batteries.stated_kwh), batteries.stored_kwh, batteries.stated_kwh)


def _compute_usable_mwh(batteries: GeneratorBatteries) -> FloatArray:
    usable_kwh: FloatArray = (get_stored_energy(batteries) - batteries.min_stored_kwh).clip(0)
    return usable_kwh * batteries.discharge_efficiency / 1e3


def narrow_to_stored_energy(generators: Generators, batteries: GeneratorBatteries, hours: float) -> Generators:
    """Limit each battery to what it can sustain for ``hours``, even if a minimum or a ramp limit is then missed."""
    rows, range_mw = batteries.generator_index, np.array([generators.p_min_mw, generators.p_max_mw])
    free_mwh = (batteries.capacity_kwh - get_stored_energy(batteries)) / batteries.charge_efficiency / 1e3
    range_mw[:, rows] = np.clip(range_mw[:, rows], 0.0 - free_mwh / hours, _compute_usable_mwh(batteries) / hours)
    return extend_reactive_ranges(generators, replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1]))


def limit_battery_reserve(network: TransmissionNetwork, hours: float) -> TransmissionNetwork:
    """Limit each award to what lasts for ``reserve_hours``, both now and after ``hours`` at the battery's setpoint."""
    if (reserves := network.reserves) is None or (batteries := network.batteries) is None:
        return network
    rows, max_mw = batteries.generator_index, reserves.max_mw.copy()
    output_weight, sustained_mw = np.zeros((2, len(max_mw)))
    output_weight[rows] = hours / batteries.reserve_hours
    sustained_mw[rows] = _compute_usable_mwh(batteries) / batteries.reserve_hours
    max_mw[rows] = np.minimum(max_mw[rows], sustained_mw[rows])
    reserves = replace(reserves, max_mw=max_mw, output_weight=output_weight, sustained_mw=sustained_mw)
    return replace(network, reserves=reserves)
