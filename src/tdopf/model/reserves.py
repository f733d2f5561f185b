"""Spinning reserve: the zones' requirements, and the generators' offers; see docs/reference/reserves.md."""

from dataclasses import replace

import numpy as np
from scipy import sparse

from tdopf.model.arrays import FloatArray
from tdopf.model.capability import compute_active_power_range
from tdopf.model.transmission import Reserves, TransmissionNetwork


def get_reserve_capacity(network: TransmissionNetwork) -> FloatArray:
    """Return the MW that each generator's output and reserve may reach together."""
    assert network.reserves is not None
    highest_mw = compute_active_power_range(network.generators)[1]
    return highest_mw if network.reserves.capacity_mw is None else np.fmax(network.reserves.capacity_mw, highest_mw)


def record_reserve_capacity(network: TransmissionNetwork) -> TransmissionNetwork:
    """Store the present maxima as ``capacity_mw``, so that ramp limits do not lower them."""
    if network.reserves is None:
        return network
    return replace(network, reserves=replace(network.reserves, capacity_mw=get_reserve_capacity(network)))


def compute_zone_maxima(reserves: Reserves, zone_values: FloatArray) -> FloatArray:
    """Return for each generator the largest of the nonnegative ``zone_values`` of its zones, or 0 without a zone."""
    (zone, generator), maxima = sparse.coo_array(reserves.is_member).coords, np.zeros(len(reserves.max_mw))
    np.maximum.at(maxima, generator, zone_values[zone])
    return maxima


def compute_shortfalls(reserves: Reserves, reserve_mw: FloatArray, tolerance_mw: float) -> FloatArray:
    """Return the MW by which the awards ``reserve_mw`` miss each zone's requirement, or 0 within ``tolerance_mw``."""
    shortfall_mw = reserves.requirement_mw - reserves.is_member @ reserve_mw
    return np.where(shortfall_mw > tolerance_mw, shortfall_mw, 0.0)


def trim_free_awards(reserves: Reserves, reserve_mw: FloatArray) -> FloatArray:
    """Scale down the awards without a cost, which the optimum does not determine, to what their zones need."""
    is_free = reserves.cost_per_mwh == 0
    free_mw = reserves.is_member @ (reserve_mw * is_free)
    needed_mw = reserves.requirement_mw - reserves.is_member @ (reserve_mw * ~is_free)
    ratio = np.divide(needed_mw, free_mw, out=np.zeros(len(free_mw)), where=free_mw > 0).clip(0, 1)
    return np.where(is_free, reserve_mw * compute_zone_maxima(reserves, ratio), reserve_mw)
