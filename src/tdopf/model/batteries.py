"""Batteries' offers, and the limits that stored energy sets for a transmission generator.

See docs/reference/batteries.md.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.capability import extend_reactive_ranges
from tdopf.model.transmission import GeneratorBatteries, Generators, TransmissionNetwork

OFFER_COLUMNS = ("charge_cost_per_mwh", "discharge_cost_per_mwh")


def complete_offers(default: FloatArray, charge: FloatArray, discharge: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Replace each NaN by the value nearest to ``default`` that keeps ``charge`` at most ``discharge``."""
    return (
        np.where(np.isnan(charge), np.fmin(default, discharge), charge),
        np.where(np.isnan(discharge), np.fmax(default, charge), discharge),
    )


def set_battery_offers(generators: Generators, batteries: GeneratorBatteries) -> Generators:
    """Replace the linear part of the cost of each battery that has a charge or a discharge offer."""
    stated = np.array([batteries.charge_cost_per_mwh, batteries.discharge_cost_per_mwh])
    if not (has_offer := ~np.isnan(stated).all(axis=0)).any():
        return generators
    rows, polynomial = batteries.generator_index[has_offer], generators.cost_polynomial.copy()
    slopes = np.column_stack(complete_offers(polynomial[rows, 1], *stated[:, has_offer]))
    has_kink = slopes[:, 0] < slopes[:, 1]
    polynomial[rows, 1] = np.where(has_kink, 0.0, slopes[:, 0])
    is_kept = ~np.isin(generators.segment_generator, rows)
    owner = np.append(generators.segment_generator[is_kept], rows[has_kink].repeat(2))
    order = np.argsort(owner, kind="stable")
    return replace(
        generators,
        cost_polynomial=polynomial,
        segment_generator=owner[order],
        segment_slope=np.append(generators.segment_slope[is_kept], slopes[has_kink])[order],
        segment_intercept=np.append(generators.segment_intercept[is_kept], np.zeros(2 * has_kink.sum()))[order],
    )


def advance_battery_energy(
    batteries: GeneratorBatteries, stored_kwh: FloatArray, p_mw: FloatArray, hours: FloatArray | float
) -> FloatArray:
    """Return what remains of ``stored_kwh`` after ``p_mw`` for ``hours``. A battery stops when empty or full."""
    loss_kw = 1e3 * np.where(p_mw > 0, p_mw / batteries.discharge_efficiency, p_mw * batteries.charge_efficiency)
    return np.clip(stored_kwh - loss_kw * hours, 0.0, batteries.capacity_kwh)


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
    """Limit each award to what lasts for ``reserve_hours`` after ``hours`` at the battery's highest output."""
    if (reserves := network.reserves) is None or (batteries := network.batteries) is None:
        return network
    rows, max_mw = batteries.generator_index, reserves.max_mw.copy()
    remaining_mwh = (_compute_usable_mwh(batteries) - hours * network.generators.p_max_mw[rows].clip(0)).clip(0)
    max_mw[rows] = np.minimum(max_mw[rows], remaining_mwh / batteries.reserve_hours)
    return replace(network, reserves=replace(reserves, max_mw=max_mw))
