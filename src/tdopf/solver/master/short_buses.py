"""Which buses are short: those whose price generation or branch limits have raised, and not a voltage drop."""

from dataclasses import replace
from functools import lru_cache

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import SuperLU

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.islands import label_islands
from tdopf.solver.linalg.network_lu import factor_network_matrix
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.transmission.constraints.bounds import Bounds
from tdopf.solver.transmission.constraints.reactive import ReactiveLimits
from tdopf.solver.transmission.constraints.shedding import SMALLEST_SHED_PU, LoadShedding
from tdopf.solver.transmission.formulation import UnsignedArray, get_generator_entries
from tdopf.solver.transmission.problem import MasterPoint

_LOSS_FACTOR = 1.2  # Losses can raise an ordinary price to this multiple of the highest offer.
_SHEDDING_PRICE_FRACTION = 0.8  # Of the lost-load price. Shedding saves losses too, so it begins below that price.


def compute_shortage_price(iterate: CoupledIterate) -> float:
    """Return the scaled price that no offer explains. In a diagnosis, it is a part of the largest price."""
    model, options = iterate.problem.formulation, iterate.options
    if not iterate.weights.cost:
        return options.significant_error_fraction * float(abs(iterate.master.y).max())
    is_free = get_generator_entries(model, model.upper - model.lower)[:, 0] > 0
    offer = iterate.nominal_cost_scale * (iterate.point.marginal_cost + model.epigraph_cost)[is_free].max(initial=0.0)
    price = iterate.weights.cost * _LOSS_FACTOR * max(float(offer), options.reference_price)
    return min(price, _compute_shedding_price(iterate))


def find_high_price_buses(iterate: CoupledIterate, price: float) -> BoolArray:
    """Return a superset of ``find_short_buses``, without its linear solve."""
    return _add_neighbours(iterate, _compute_load_prices(iterate) > price)


def find_short_buses(iterate: CoupledIterate, price: float) -> BoolArray:
    """A bus is short if it exceeds ``price`` also without the parts that are due to voltages and losses.

    So are its neighbours, because their voltages set its own across a congested branch.
    """
    if not (has_high_price := _compute_load_prices(iterate) > price).any():
        return has_high_price
    return _add_neighbours(iterate, has_high_price & (_compute_scarcity_prices(iterate.point) > price))


def find_shedding_buses(iterate: CoupledIterate) -> BoolArray:
    is_shedding = np.zeros(iterate.problem.bus_count, np.bool_)
    for family, _ in iterate.problem.constraints.list_families(LoadShedding):
        is_shedding[family.element] = iterate.master.x[family.variables] >= SMALLEST_SHED_PU
    return is_shedding


def find_buses_at_shedding_price(iterate: CoupledIterate, price_factor: float = 1.0) -> BoolArray:
    return _compute_load_prices(iterate) > price_factor * _compute_shedding_price(iterate)


def label_ac_islands(point: MasterPoint) -> IntegerArray:
    return label_islands(replace(point.problem.network, dc_lines=None))


def build_admittance_laplacian(point: MasterPoint) -> sparse.csr_array:
    """Return the bus admittance matrix without its shunts."""
    return _build_laplacian(
        point.formulation.terminal_bus, point.formulation.mutual_admittance, point.problem.bus_count
    )


def _build_laplacian(terminal_bus: UnsignedArray, admittance: ComplexArray, bus_count: int) -> sparse.csr_array:
    far_bus = terminal_bus.reshape(-1, 2)[:, ::-1].ravel()
    mutual = sparse.csr_array((admittance.conj(), (terminal_bus, far_bus)), (bus_count, bus_count))
    return mutual - sparse.diags_array(mutual.sum(axis=1))


@lru_cache(maxsize=2)
def _factor_laplacian(terminal_bus_bytes: bytes, admittance_bytes: bytes, is_free_bytes: bytes) -> SuperLU | None:
    """Return the factors of the free buses' block, or None if it is singular. They rarely change between forecasts."""
    free = np.flatnonzero(is_free := np.frombuffer(is_free_bytes, np.bool_))
    terminals = np.frombuffer(terminal_bus_bytes, np.uint32), np.frombuffer(admittance_bytes, np.complex128)
    try:
        return factor_network_matrix(_build_laplacian(*terminals, len(is_free))[free][:, free])
    except RuntimeError:
        return None


def _list_source_buses(point: MasterPoint) -> IntegerArray:
    """Return the bus of each generator and converter that can deliver power."""
    model = point.formulation
    return model.generator_bus[get_generator_entries(model, model.upper)[:, :2].any(axis=1)].astype(np.int64)


def _compute_shedding_price(iterate: CoupledIterate) -> float:
    if not ((policy := iterate.problem.shortage) and iterate.weights.cost):
        return np.inf
    return (
        _SHEDDING_PRICE_FRACTION
        * iterate.cost_scale
        * iterate.problem.network.base_mva
        * policy.lost_load_price_per_mwh
    )


def _compute_load_prices(iterate: CoupledIterate) -> FloatArray:
    """Return the price of one MW at each bus, at the power factor of its load and its feeders' draw."""
    prices, load = iterate.master.y, iterate.problem.formulation.load + iterate.point.draw @ [1, 1j]
    q_per_p = np.divide(load.imag, load.real, out=np.zeros(len(load)), where=load.real > 0)
    return prices[:, 0] + np.maximum(q_per_p.clip(-1, 1) * prices[:, 1], 0.0)


def _add_neighbours(iterate: CoupledIterate, is_selected: BoolArray) -> BoolArray:
    ends = iterate.problem.formulation.terminal_bus.reshape(-1, 2)[iterate.problem.network.branches.in_service]
    (result := is_selected.copy())[ends[is_selected[ends].any(axis=1)]] = True
    return result


def _compute_scarcity_prices(point: MasterPoint) -> FloatArray:
    """Return the part of each bus's scaled price that is due to generation and to the limits of branches.

    The branches' part follows from the power flow linearized at equal voltages. The other is the mean of the rest at
    the generators of the AC island, plus the lowest price of their Q.
    """
    buses, bus_count = point.problem.network.buses, point.problem.bus_count
    gradient = np.zeros(len(point.iterate.x))
    for family, rows in point.constraints:
        if not isinstance(family, Bounds | ReactiveLimits):
            family.subtract_gradient(point.state, point.iterate.z[rows], gradient)
    by_angle, by_voltage = gradient[: 2 * bus_count].reshape(-1, 2).T
    model, congestion, is_free = point.formulation, np.zeros(bus_count), buses.in_service & ~buses.is_reference
    factors = _factor_laplacian(model.terminal_bus.tobytes(), model.mutual_admittance.tobytes(), is_free.tobytes())
    congestion[is_free] = -factors.solve((by_voltage - 1j * by_angle)[is_free]).real if factors else np.nan
    island, sources, prices = label_ac_islands(point), _list_source_buses(point), point.iterate.y
    totals = np.bincount(island[sources], (prices[:, 0] - congestion)[sources], bus_count)
    np.minimum.at(reactive := np.full(bus_count, prices[:, 1].max()), island[sources], prices[sources, 1])
    return congestion + (totals / np.bincount(island[sources], minlength=bus_count).clip(1) + reactive.clip(0))[island]
