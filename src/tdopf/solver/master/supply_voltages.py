"""The voltage that a short bus would have otherwise, for its feeders; see docs/reference/degraded-results.md.

An excess that a feeder has by itself is priced, and a shortage's prices would buy more of it. At a short bus it is
therefore bounded by the excess at the *supply voltage*. Only the master can tell a shortage from a voltage drop.
"""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.emergency_limits import ALLOWANCE_MARGIN_PU, ALLOWANCE_RELATIVE_MARGIN, OrdinaryVoltages
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.short_buses import (
    compute_shortage_price,
    find_buses_at_shedding_price,
    find_high_price_buses,
    find_shedding_buses,
    find_short_buses,
    label_ac_islands,
)
from tdopf.solver.protocol import NO_SHEDDING, Reply
from tdopf.solver.transmission.formulation import get_generator_entries

_NOMINAL_PU = OrdinaryVoltages().nominal


class _Estimate(NamedTuple):
    """Per feeder."""

    supply: FloatArray
    certain: FloatArray  # The buses' limits admit this voltage.
    possible: FloatArray  # The generators can give no more than this one.


def propose_supply_voltages(iterate: CoupledIterate) -> bool:
    """Give each short bus of an unconverged ``iterate`` a supply voltage for the next start. Return whether any was.

    Its prices may be transient, so no verdict may rest on these.
    """
    if not iterate.replies[:, Reply.HAS_PRICED_LIMITS].any() or not np.isfinite(iterate.residuals.primal):
        return False
    if (is_added := _find_bounded_feeders(iterate) & (iterate.supply_voltages <= 0)).any():
        iterate.supply_voltages = np.where(is_added, _estimate_voltages(iterate).supply, iterate.supply_voltages)
    return bool(is_added.any())


def bound_deepened_excesses(iterate: CoupledIterate) -> bool:
    """Return whether the ``iterate`` of a converged run or diagnosis needs other supply voltages, and then set them.

    It does if a shortage has deepened an excess, or if a proposed voltage has turned out wrong.
    """
    is_low, is_high, _ = kinds = _get_excess_kinds(iterate)
    previous, bus_index = iterate.supply_voltages, iterate.attachment.bus_index
    if not (kinds & find_high_price_buses(iterate, compute_shortage_price(iterate))[bus_index]).any():
        return False
    is_bounded, (supply, certain, possible) = _find_bounded_feeders(iterate), _estimate_voltages(iterate)
    is_deepened, is_added = _find_deepened_feeders(iterate, supply), is_bounded & (previous <= 0)
    if not iterate.weights.cost:  # In a diagnosis, nothing keeps the controls from deepening an excess.
        is_deepened = has_unavoidable_excesses(iterate)
    is_proposed = is_bounded & (previous > 0) & ~iterate.is_supply_confirmed
    # A feeder reports an overvoltage only once it is near an emergency limit, which can be after the proposal.
    is_too_high = is_high & is_deepened & (previous > supply + ALLOWANCE_MARGIN_PU)
    is_too_high |= is_low & (previous > possible + ALLOWANCE_MARGIN_PU)
    is_too_low = is_low & is_deepened & (previous < np.minimum(certain, supply) - ALLOWANCE_MARGIN_PU)
    is_corrected = is_proposed & np.isin(bus_index, bus_index[is_proposed & (is_too_high | is_too_low)])
    if not (is_added & is_deepened | is_corrected).any():
        return False
    iterate.supply_voltages = np.where(is_added | is_corrected, supply, previous)
    iterate.is_supply_confirmed = iterate.is_supply_confirmed | is_added | is_corrected
    return True


def bound_excesses_at_high_offers(iterate: CoupledIterate) -> FloatArray | None:
    """Return ``supply_voltages`` for the buses at which a redispatch is so expensive that it has deepened an excess."""
    price = iterate.weights.cost * iterate.options.extreme_price_ratio * iterate.options.reference_price
    is_unbounded, bus_index = iterate.supply_voltages <= 0, iterate.attachment.bus_index
    if not (_get_excess_kinds(iterate) & is_unbounded & find_high_price_buses(iterate, price)[bus_index]).any():
        return None
    is_added, supply = find_short_buses(iterate, price)[bus_index] & is_unbounded, _estimate_voltages(iterate).supply
    if not (is_added & _find_deepened_feeders(iterate, supply)).any():
        return None
    return np.where(is_added, supply, iterate.supply_voltages)


def revoke_shortage_terms(iterate: CoupledIterate) -> tuple[FloatArray, bool] | None:
    """Return ``supply_voltages`` that let only feeders at short buses shed load, and whether there is such a bus.

    Return None unless the converged ``iterate`` sheds load elsewhere, or a bound may set a bus's price there.
    """
    replies, bus_index = iterate.replies, iterate.attachment.bus_index
    if not replies[:, Reply.HAS_PRICED_LIMITS].any():
        return None
    price, sheds_bus_load = compute_shortage_price(iterate), find_shedding_buses(iterate).any()
    is_bounded = (iterate.supply_voltages > 0) & has_unavoidable_excesses(iterate)
    is_affected = is_bounded & find_high_price_buses(iterate, price)[bus_index] | (replies[:, Reply.SHED_COST] > 0)
    if not (is_affected.any() or sheds_bus_load):
        return None
    is_short = find_short_buses(iterate, price)
    if not ((is_affected & ~is_short[bus_index]).any() or (sheds_bus_load and not is_short.any())):
        return None
    return np.where(is_short[bus_index], iterate.supply_voltages, NO_SHEDDING), bool(is_short.any())


def has_unavoidable_excesses(iterate: CoupledIterate) -> BoolArray:
    return iterate.replies[:, Reply.UNAVOIDABLE_KINDS] > 0


def _get_excess_kinds(iterate: CoupledIterate) -> BoolArray:
    """Return [(lower voltage, upper voltage, current), feeder]."""
    return iterate.replies[:, Reply.UNAVOIDABLE_KINDS].astype(int) >> np.arange(3)[:, None] & 1 > 0


def _find_bounded_feeders(iterate: CoupledIterate) -> BoolArray:
    """Return whether each feeder's bus is short, or has the price of lost load for any other reason."""
    is_short = find_short_buses(iterate, compute_shortage_price(iterate))
    return (is_short | find_buses_at_shedding_price(iterate))[iterate.attachment.bus_index]


def _find_deepened_feeders(iterate: CoupledIterate, supply: FloatArray) -> BoolArray:
    (is_low, is_high, is_overloaded), voltage = _get_excess_kinds(iterate), iterate.master.voltage
    voltage, lowest, highest = (
        voltage[iterate.attachment.bus_index],
        supply.clip(max=_NOMINAL_PU),
        supply.clip(_NOMINAL_PU),
    )
    is_deepened = is_low & (voltage < supply - ALLOWANCE_MARGIN_PU)
    is_deepened |= is_high & (voltage > highest + ALLOWANCE_MARGIN_PU)
    return is_deepened | is_overloaded & (np.maximum(lowest - voltage, voltage - highest) > ALLOWANCE_RELATIVE_MARGIN)


def _estimate_voltages(iterate: CoupledIterate) -> _Estimate:
    """The supply voltage is the nominal one, unless the network can certainly give more, or certainly less.

    All voltages of an island can rise together until a bus or a feeder's window limits them, and none by more than
    the largest headroom of a bus whose generator can regulate it.
    """
    buses, voltage, bus_index = iterate.problem.network.buses, iterate.master.voltage, iterate.attachment.bus_index
    island, energised = label_ac_islands(iterate.point), np.flatnonzero(buses.in_service)

    def reduce_by_island(function: np.ufunc, initial: float, values: FloatArray, indices: IntegerArray) -> FloatArray:
        function.at(result := np.full(len(island), initial), island[indices], values[indices])
        return result[island]

    headroom, model = buses.voltage_max_pu - voltage, iterate.problem.formulation
    has_free_q = get_generator_entries(model, model.upper - model.lower)[:, 1] > 0
    # An unavoidable overvoltage limits its bus's voltage only if it affects more load than an undervoltage there.
    is_low, is_high, _ = _get_excess_kinds(iterate)
    size_mva = iterate.replies[:, Reply.SIZE]
    is_outweighed = is_high & (iterate.attachment.sum_by_bus(size_mva * is_high - size_mva * is_low)[bus_index] < 0)
    window_headroom = np.where(is_outweighed, np.inf, iterate.replies[:, Reply.VOLTAGE_MAX] - voltage[bus_index]).clip(
        0
    )
    np.minimum.at(free_rise := headroom.copy(), bus_index, window_headroom)
    certain = voltage + reduce_by_island(np.minimum, 1.0, free_rise, energised)
    possible = voltage + reduce_by_island(np.maximum, -1.0, headroom, model.generator_bus[has_free_q].astype(np.int64))
    supply = np.clip(_NOMINAL_PU, certain, possible := np.maximum(certain, possible))
    lowest = voltage - reduce_by_island(np.minimum, 1.0, (voltage - buses.voltage_min_pu).clip(0), energised)
    high = bus_index[is_high & ~is_outweighed]
    supply[high] = np.maximum(supply.clip(max=_NOMINAL_PU), lowest)[high]
    supply = supply.clip(max=lowest.clip(OrdinaryVoltages().highest)).clip(buses.voltage_min_pu, buses.voltage_max_pu)
    by_buses = voltage + reduce_by_island(np.minimum, 1.0, headroom, energised)
    return _Estimate(supply[bus_index], by_buses[bus_index], possible[bus_index])
