"""The voltage that a short bus would have otherwise, for its feeders; see docs/reference/degraded-results.md.

An excess that a feeder has by itself is priced, and a shortage's prices would buy more of it. At a short bus it is
therefore bounded by the excess at the *supply voltage*. Only the master can tell a shortage from a voltage drop.
A shortage also moves the voltages of the rest of its island, whose bounds are those that it can certainly meet.
"""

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
from tdopf.solver.master.termination import is_nearly_solved
from tdopf.solver.master.voltage_shifts import estimate_voltage_shifts
from tdopf.solver.protocol import NO_SHEDDING, Reply
from tdopf.solver.transmission.formulation import get_generator_entries

_NOMINAL_PU = OrdinaryVoltages().nominal
_DIVERGED_PRICE_FACTOR = 10.0  # Of the price at which load is shed. Early steps can overshoot that by less.


def needs_supply_voltages(iterate: CoupledIterate) -> bool:
    """Return whether the running ``iterate`` of a shortage should call ``bound_deepened_excesses`` now.

    It should once it is nearly solved, or if a price diverges at a feeder that cannot shed load without its bounds.
    """
    is_nearly_converged = is_nearly_solved(iterate.residuals, iterate.barrier, iterate.options)
    return is_nearly_converged or bool(_find_waiting_feeders(iterate, _DIVERGED_PRICE_FACTOR).any())


def propose_supply_voltages(iterate: CoupledIterate) -> FloatArray:
    """Return ``supply_voltages`` that also cover the short buses of a failed ``iterate``.

    Its prices may be transient, so no verdict may rest on these.
    """
    previous = iterate.supply_voltages
    if not iterate.replies[:, Reply.HAS_PRICED_LIMITS].any() or not np.isfinite(iterate.residuals.primal):
        return previous
    is_short = _find_bounded_buses(iterate)
    is_added = is_short[iterate.attachment.bus_index] & (previous <= 0)
    return np.where(is_added, _estimate_supply_voltages(iterate, is_short), previous) if is_added.any() else previous


def bound_deepened_excesses(iterate: CoupledIterate, *, suspects_controls: bool = False) -> bool:
    """Return whether a shortage has deepened an excess of the solved ``iterate``, and then add supply voltages.

    The replies do not show what a feeder's controls have done, so ``suspects_controls`` bounds every short bus.
    """
    if not (_has_unbounded_excess(iterate) and (is_short := _find_bounded_buses(iterate)).any()):
        return False
    is_suspected = has_unavoidable_excesses(iterate) if suspects_controls else _find_waiting_feeders(iterate)
    if (supply_voltages := _extend_supply_voltages(iterate, is_short, is_suspected)) is not None:
        iterate.supply_voltages = supply_voltages
    return supply_voltages is not None


def bound_excesses_at_high_offers(iterate: CoupledIterate) -> FloatArray | None:
    """Return ``supply_voltages`` for the buses at which a redispatch is so expensive that it has deepened an excess."""
    price = iterate.weights.cost * iterate.options.extreme_price_ratio * iterate.options.reference_price
    if not (_has_unbounded_excess(iterate) and (is_short := find_short_buses(iterate, price)).any()):
        return None
    return _extend_supply_voltages(iterate, is_short)


def revoke_shortage_terms(iterate: CoupledIterate) -> tuple[FloatArray, bool] | None:
    """Return ``supply_voltages`` that let only the feeders of a shortage shed load, and whether a bus is short.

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
    is_exempt = is_short[bus_index] | _extend_to_islands(iterate, is_short)[bus_index] & (iterate.supply_voltages > 0)
    if not ((is_affected & ~is_exempt).any() or (sheds_bus_load and not is_short.any())):
        return None
    return np.where(is_exempt, iterate.supply_voltages, NO_SHEDDING), bool(is_short.any())


def has_unavoidable_excesses(iterate: CoupledIterate) -> BoolArray:
    return iterate.replies[:, Reply.UNAVOIDABLE_KINDS] > 0


def _get_excess_kinds(iterate: CoupledIterate) -> BoolArray:
    """Return [(lower voltage, upper voltage, current), feeder]."""
    return iterate.replies[:, Reply.UNAVOIDABLE_KINDS].astype(int) >> np.arange(3)[:, None] & 1 > 0


def _has_unbounded_excess(iterate: CoupledIterate) -> bool:
    return bool((has_unavoidable_excesses(iterate) & (iterate.supply_voltages <= 0)).any())


def _find_waiting_feeders(iterate: CoupledIterate, price_factor: float = 1.0) -> BoolArray:
    """Return whether each feeder's load is worth shedding, but a priced emergency excess prevents that."""
    is_priced = _get_excess_kinds(iterate)[:2].any(axis=0) & (iterate.supply_voltages <= 0)
    return is_priced & find_buses_at_shedding_price(iterate, price_factor)[iterate.attachment.bus_index]


def _find_bounded_buses(iterate: CoupledIterate) -> BoolArray:
    """Return whether each bus is short, or has the price of lost load for any other reason."""
    return find_short_buses(iterate, compute_shortage_price(iterate)) | find_buses_at_shedding_price(iterate)


def _extend_to_islands(iterate: CoupledIterate, is_selected: BoolArray) -> BoolArray:
    island = label_ac_islands(iterate.point)
    return np.isin(island, island[is_selected])


def _extend_supply_voltages(
    iterate: CoupledIterate, is_short: BoolArray, is_suspected: BoolArray | bool = False
) -> FloatArray | None:
    """Return ``supply_voltages`` that cover the buses ``is_short``, or None unless an excess needs that.

    If an excess elsewhere is deepened, they also cover every bus of their islands that has left its supply voltage.
    """
    bus_index, is_unbounded = iterate.attachment.bus_index, iterate.supply_voltages <= 0
    supply = _estimate_supply_voltages(iterate, is_short)
    is_deepened, is_added = _find_deepened_feeders(iterate, supply), is_unbounded & is_short[bus_index]
    if (is_unbounded & is_deepened & ~is_added).any():
        has_moved = abs(supply - iterate.master.voltage[bus_index]) > ALLOWANCE_MARGIN_PU
        is_added |= is_unbounded & has_moved & _extend_to_islands(iterate, is_short)[bus_index]
    is_needed = (is_added & (is_deepened | is_suspected)).any()
    return np.where(is_added, supply, iterate.supply_voltages) if is_needed else None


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


def _estimate_supply_voltages(iterate: CoupledIterate, is_short: BoolArray) -> FloatArray:
    """Return the highest ordinary voltage for each feeder, unless the network can certainly give only less.

    All voltages of an island can rise together until a bus or a feeder's window limits them, and none by more than
    the largest headroom of a bus whose generator can regulate it. A voltage drop is no shortage, so a bus that is not
    short gets the nearest voltage that it has if its island moves, or only the area around the short buses.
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
    # A window assumes fixed devices and includes priced limits, but no feeder by itself excludes the nominal voltage.
    window_min = iterate.replies[:, Reply.VOLTAGE_MIN].clip(max=_NOMINAL_PU)
    window_max = np.where(is_outweighed, np.inf, iterate.replies[:, Reply.VOLTAGE_MAX].clip(_NOMINAL_PU))
    np.minimum.at(free_rise := headroom.copy(), bus_index, (window_max - voltage[bus_index]).clip(0))
    np.minimum.at(free_fall := voltage - buses.voltage_min_pu, bus_index, voltage[bus_index] - window_min)
    certain = voltage + reduce_by_island(np.minimum, 1.0, free_rise, energised)
    possible = voltage + reduce_by_island(np.maximum, -1.0, headroom, model.generator_bus[has_free_q].astype(np.int64))
    supply = np.clip(OrdinaryVoltages().highest, certain, np.maximum(certain, possible))
    lowest = voltage - reduce_by_island(np.minimum, 1.0, (voltage - buses.voltage_min_pu).clip(0), energised)
    high = bus_index[is_high & ~is_outweighed]
    supply[high] = np.maximum(supply.clip(max=_NOMINAL_PU), lowest)[high]
    supply = supply.clip(max=lowest.clip(OrdinaryVoltages().highest)).clip(buses.voltage_min_pu, buses.voltage_max_pu)
    reachable = supply.clip(voltage - reduce_by_island(np.minimum, 1.0, free_fall.clip(0), energised), certain)
    is_deepened = (iterate.supply_voltages <= 0) & _find_deepened_feeders(iterate, supply[bus_index])
    for sign, room in ((1, free_rise), (-1, free_fall)):
        # An overload can rise or fall with the voltage, which only the feeder's gradient shows.
        is_relieved = is_low | is_high | (sign * iterate.replies[:, Reply.GRADIENT_V] < 0)
        is_waiting = ~is_short & (sign * (supply - reachable) > ALLOWANCE_MARGIN_PU)
        is_waiting &= np.bincount(bus_index[is_deepened & is_relieved], minlength=len(voltage)) > 0
        if is_waiting.any():
            shifted = voltage + sign * estimate_voltage_shifts(iterate, is_short, is_waiting, room, sign)
            reachable = np.median([reachable, shifted, supply], axis=0)  # Toward the supply voltage, and not beyond it.
    return np.where(is_short, supply, reachable)[bus_index]
