"""Which feeders' buses are short, and the voltage that they would have otherwise; see docs/degraded-results.md.

An excess that a feeder has by itself is priced, and a shortage's prices would buy more of it. At a short bus it is
therefore bounded by the excess at the *supply voltage*. Only the master can tell a shortage from a voltage drop.
"""

from dataclasses import replace

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import spsolve

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.emergency_limits import ALLOWANCE_MARGIN_PU, ALLOWANCE_RELATIVE_MARGIN, OrdinaryVoltages
from tdopf.model.islands import label_islands
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.protocol import NO_SHEDDING, Reply
from tdopf.solver.transmission.constraints.bounds import Bounds
from tdopf.solver.transmission.constraints.reactive import ReactiveLimits
from tdopf.solver.transmission.constraints.shedding import SMALLEST_SHED_PU, LoadShedding
from tdopf.solver.transmission.formulation import get_generator_entries
from tdopf.solver.transmission.problem import MasterPoint

_LOSS_FACTOR = 1.2  # Losses can raise an ordinary price to this multiple of the highest offer.
_SHEDDING_PRICE_FRACTION = 0.8  # Of the lost-load price. Shedding saves losses too, so it begins below that price.
_LARGEST_ORDINARY_PRICE_RATIO = 10.0  # To the reference price. A higher offer runs only in a shortage.


def propose_supply_voltages(iterate: CoupledIterate) -> bool:
    """Give each short bus of an unconverged ``iterate`` a supply voltage for the next start. Return whether any was."""
    if not iterate.replies[:, Reply.HAS_PRICED_LIMITS].any() or not np.isfinite(iterate.residuals.primal):
        return False
    if not (is_bounded := _find_bounded_feeders(iterate)).any():
        return False
    previous, supply = iterate.supply_voltages, _estimate_supply_voltages(iterate)
    # A feeder reports its overvoltage only once it is near an emergency limit, which can be after the first estimate.
    has_overvoltage = np.isin(iterate.attachment.bus_index, iterate.attachment.bus_index[_get_excess_kinds(iterate)[1]])
    is_changed = is_bounded & ((previous <= 0) | has_overvoltage & (supply < previous - ALLOWANCE_MARGIN_PU))
    iterate.supply_voltages = np.where(is_changed, supply, previous)
    return bool(is_changed.any())


def bound_deepened_excesses(iterate: CoupledIterate) -> bool:
    """Return whether a shortage has deepened an excess of the converged ``iterate``, and then bound it as above."""
    is_low, is_high, is_overloaded = kinds = _get_excess_kinds(iterate)
    kinds[::2] &= iterate.supply_voltages <= 0
    if not (kinds & _find_high_price_feeders(iterate)).any():
        return False
    voltage, supply = iterate.master.voltage[iterate.attachment.bus_index], _estimate_supply_voltages(iterate)
    lowest, highest = (function(supply, OrdinaryVoltages().nominal) for function in (np.minimum, np.maximum))
    is_deepened = is_low & (voltage < supply - ALLOWANCE_MARGIN_PU) | is_high & (
        voltage > highest + ALLOWANCE_MARGIN_PU
    )
    is_deepened |= is_overloaded & (np.maximum(lowest - voltage, voltage - highest) > ALLOWANCE_RELATIVE_MARGIN)
    return bool((is_deepened & _find_bounded_feeders(iterate)).any()) and propose_supply_voltages(iterate)


def revoke_shortage_terms(iterate: CoupledIterate) -> tuple[FloatArray, bool] | None:
    """Return ``supply_voltages`` that let only feeders at short buses shed load, and whether there is such a bus.

    Return None unless the converged ``iterate`` sheds load elsewhere, or a bound may set a bus's price there.
    """
    replies = iterate.replies
    is_bounded = (iterate.supply_voltages > 0) & _get_excess_kinds(iterate).any(axis=0)
    is_affected = is_bounded & _find_high_price_feeders(iterate) | (replies[:, Reply.SHED_COST] > 0)
    sheds_bus_load = _sheds_bus_load(iterate)
    if not (replies[:, Reply.HAS_PRICED_LIMITS].any() and (is_affected.any() or sheds_bus_load)):
        return None
    is_short = _find_short_buses(iterate)
    is_own_bus_short, has_shortage = is_short[iterate.attachment.bus_index], bool(is_short.any())
    if not ((is_affected & ~is_own_bus_short).any() or (sheds_bus_load and not has_shortage)):
        return None
    return np.where(is_own_bus_short, iterate.supply_voltages, NO_SHEDDING), has_shortage


def _sheds_bus_load(iterate: CoupledIterate) -> bool:
    families, x = iterate.problem.constraints.list_families(LoadShedding), iterate.master.x
    return any((x[family.variables] >= SMALLEST_SHED_PU).any() for family, _ in families)


def _get_excess_kinds(iterate: CoupledIterate) -> BoolArray:
    """Return [(lower voltage, upper voltage, current), feeder]."""
    return iterate.replies[:, Reply.UNAVOIDABLE_KINDS].astype(int) >> np.arange(3)[:, None] & 1 > 0


def _compute_largest_ordinary_price(iterate: CoupledIterate) -> float:
    model, options = iterate.problem.formulation, iterate.options
    offers = (iterate.point.marginal_cost + model.epigraph_cost)[
        get_generator_entries(model, model.upper - model.lower)[:, 0] > 0
    ]
    price = max(iterate.nominal_cost_scale * offers.max(initial=0.0), options.reference_price)
    price = min(_LOSS_FACTOR * price, _LARGEST_ORDINARY_PRICE_RATIO * options.reference_price)
    return float(iterate.weights.cost * price)


def _find_high_price_feeders(iterate: CoupledIterate) -> BoolArray:
    has_high_price = iterate.master.y[:, 0] > _compute_largest_ordinary_price(iterate)
    return _add_neighbours(iterate, has_high_price)[iterate.attachment.bus_index]


def _find_short_buses(iterate: CoupledIterate) -> BoolArray:
    """A bus is short if its price is above every offer, also without the parts that are due to voltages and losses.

    So are its neighbours, because their voltages set its own across a congested branch.
    """
    largest_price = _compute_largest_ordinary_price(iterate)
    if not (has_high_price := iterate.master.y[:, 0] > largest_price).any():
        return has_high_price
    return _add_neighbours(iterate, has_high_price & (_compute_scarcity_prices(iterate.point) > largest_price))


def _add_neighbours(iterate: CoupledIterate, is_selected: BoolArray) -> BoolArray:
    ends = iterate.problem.formulation.terminal_bus.reshape(-1, 2)[iterate.problem.network.branches.in_service]
    (result := is_selected.copy())[ends[is_selected[ends].any(axis=1)]] = True
    return result


def _find_bounded_feeders(iterate: CoupledIterate) -> BoolArray:
    """Return whether each feeder's bus is short, or sheds load for any other reason."""
    is_bounded = _find_short_buses(iterate)
    if policy := iterate.problem.shortage:
        price = iterate.cost_scale * iterate.problem.network.base_mva * policy.lost_load_price_per_mwh
        is_bounded |= iterate.master.y[:, 0] > _SHEDDING_PRICE_FRACTION * price
    return is_bounded[iterate.attachment.bus_index]


def _compute_scarcity_prices(point: MasterPoint) -> FloatArray:
    """Return the part of each bus's scaled price that is due to generation and to the limits of branches.

    The branches' part follows from the power flow linearized at equal voltages. The other is the mean of the rest at
    the generators of the AC island.
    """
    model, buses, bus_count = point.formulation, point.problem.network.buses, point.problem.bus_count
    gradient = np.zeros(len(point.iterate.x))
    for family, rows in point.constraints:
        if not isinstance(family, Bounds | ReactiveLimits):
            family.subtract_gradient(point.state, point.iterate.z[rows], gradient)
    by_angle, by_voltage = gradient[: 2 * bus_count].reshape(-1, 2).T
    near, far = model.terminal_bus, model.terminal_bus.reshape(-1, 2)[:, ::-1].ravel()
    mutual = sparse.csr_array((model.mutual_admittance.conj(), (near, far)), (bus_count, bus_count))
    laplacian = mutual - sparse.diags_array(mutual.sum(axis=1))
    congestion, free = np.zeros(bus_count), np.flatnonzero(buses.in_service & ~buses.is_reference)
    congestion[free] = -spsolve(laplacian[free][:, free].tocsc(), (by_voltage - 1j * by_angle)[free]).real
    island, sources = _label_ac_islands(point), _list_source_buses(point)
    totals = np.bincount(island[sources], (point.iterate.y[:, 0] - congestion)[sources], bus_count)
    return congestion + (totals / np.bincount(island[sources], minlength=bus_count).clip(1))[island]


def _estimate_supply_voltages(iterate: CoupledIterate) -> FloatArray:
    """Return the nominal voltage, unless the network can certainly give the feeder's bus more, or certainly less.

    All voltages of an island can rise together until a bus or a feeder's window limits them, and none by more than
    the largest headroom of a generator's bus.
    """
    buses, voltage, bus_index = iterate.problem.network.buses, iterate.master.voltage, iterate.attachment.bus_index
    island, ordinary = _label_ac_islands(iterate.point), OrdinaryVoltages()

    def reduce_by_island(function: np.ufunc, initial: float, values: FloatArray, indices: IntegerArray) -> FloatArray:
        function.at(result := np.full(len(island), initial), island[indices], values[indices].clip(0))
        return result[island]

    headroom, energised = buses.voltage_max_pu - voltage, np.flatnonzero(buses.in_service)
    np.minimum.at(free_rise := headroom.copy(), bus_index, iterate.replies[:, Reply.VOLTAGE_MAX] - voltage[bus_index])
    certain = voltage + reduce_by_island(np.minimum, 1.0, free_rise, energised)
    possible = voltage + reduce_by_island(np.maximum, 0.0, headroom, _list_source_buses(iterate.point))
    supply = np.clip(ordinary.nominal, certain, np.maximum(certain, possible))
    # A feeder with an overvoltage keeps its bus at the nominal voltage, if that can be reached.
    lowest = voltage - reduce_by_island(np.minimum, 1.0, voltage - buses.voltage_min_pu, energised)
    high = bus_index[_get_excess_kinds(iterate)[1]]
    supply[high] = np.maximum(np.minimum(supply, ordinary.nominal), lowest)[high]
    supply = np.clip(
        np.minimum(supply, np.maximum(ordinary.highest, lowest)), buses.voltage_min_pu, buses.voltage_max_pu
    )
    return supply[bus_index]


def _label_ac_islands(point: MasterPoint) -> IntegerArray:
    return label_islands(replace(point.problem.network, dc_lines=None))


def _list_source_buses(point: MasterPoint) -> IntegerArray:
    """Return the bus of each generator and converter that can deliver power."""
    model = point.formulation
    return model.generator_bus[get_generator_entries(model, model.upper)[:, :2].any(axis=1)].astype(np.int64)
