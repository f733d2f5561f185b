"""The split of bus prices into energy, loss and congestion components. See docs/prices.md."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.result import Columns
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.results.shadow_prices import split_element_names
from tdopf.solver.transmission.formulation import build_formulation


def split_prices(
    network: TransmissionNetwork, solution: TransmissionSolution, load_mw: FloatArray, limits: Columns
) -> Columns:
    """Split each price against the mean of its AC island, weighted by ``load_mw``. ``limits`` are those that bind."""
    buses, branches, price = network.buses, network.branches, solution.price_per_mwh
    ends = (branches.from_index[branches.in_service], branches.to_index[branches.in_service])
    island = connected_components(sparse.csr_array((np.ones(len(ends[0])), ends), (len(price),) * 2), directed=False)[1]

    def sum_by_island(values: FloatArray) -> FloatArray:
        return np.bincount(island, values)[island]

    is_regulated = _find_regulated_buses(network, limits)
    # An island without a regulated bus holds the voltage of its lowest-numbered generator bus.
    has_generator = np.isin(np.arange(len(price)), network.generators.bus_index[network.generators.in_service])
    preference = np.lexsort((buses.number, ~has_generator, ~is_regulated))
    is_regulated[preference[np.unique(island[preference], return_index=True)[1]]] = True
    delivery = _compute_delivery_factors(network, solution, is_regulated)
    has_price = ~np.isnan(price)
    weight = np.maximum(load_mw, 0.0) * has_price
    weight = np.where(sum_by_island(weight) > 0, weight, has_price)
    with np.errstate(invalid="ignore", divide="ignore"):
        weight /= sum_by_island(weight)
        energy = sum_by_island(weight * np.nan_to_num(price))
        loss_factor = delivery / sum_by_island(weight * delivery) - 1
    columns = {
        "energy_per_mwh": energy,
        "loss_per_mwh": energy * loss_factor,
        "congestion_per_mwh": price - energy * (1 + loss_factor),
        "loss_factor": loss_factor,
    }
    return {name: np.where(buses.in_service, values, 0.0) for name, values in columns.items()}


def _find_regulated_buses(network: TransmissionNetwork, limits: Columns) -> BoolArray:
    """Return whether each bus has a generator or a converter whose reactive power is free to move."""
    generators, lines, (kind, number) = network.generators, network.dc_lines, split_element_names(limits["element"])

    def find_free_rows(in_service: BoolArray, element_kind: bytes, *quantities: bytes) -> BoolArray:
        names = [quantity + side for quantity in quantities for side in (b"_min", b"_max")]
        limited = number[(kind == element_kind) & np.isin(limits["limit"], names)]
        return in_service & ~np.isin(np.arange(1, len(in_service) + 1), limited)

    is_regulated = np.zeros(len(network.buses.number), bool)
    has_own_q = generators.in_service & (True if generators.q_per_p is None else np.isnan(generators.q_per_p))
    is_regulated[generators.bus_index[find_free_rows(has_own_q, b"gen", b"q", b"capability")]] = True
    if lines is not None:
        for end, bus_index in ((b"from", lines.from_index), (b"to", lines.to_index)):
            is_free = find_free_rows(lines.in_service, b"dcline", b"q_" + end, b"apparent_power_" + end)
            is_regulated[bus_index[is_free]] = True
    return is_regulated


def _compute_delivery_factors(
    network: TransmissionNetwork, solution: TransmissionSolution, is_regulated: BoolArray
) -> FloatArray:
    """Return the MW that the reference bus supplies per MW of load at each bus, by the adjoint of the power flow."""
    model, buses = build_formulation(network), network.buses
    near, far = model.terminal_bus, model.terminal_bus.reshape(-1, 2)[:, ::-1].ravel()
    voltage = solution.voltage_pu * np.exp(1j * np.radians(solution.angle_deg))
    own = sparse.diags_array(model.shunt * solution.voltage_pu**2)
    own += sparse.csr_array((model.self_admittance * solution.voltage_pu[near] ** 2, (near, near)), own.shape)
    mutual = sparse.csr_array((model.mutual_admittance * voltage[near] * voltage[far].conj(), (near, far)), own.shape)
    mutual_sum = sparse.diags_array(mutual.sum(axis=1))
    by_angle, by_log_voltage = 1j * (mutual_sum - mutual), 2 * own + mutual_sum + mutual
    jacobian = sparse.block_array(
        [[by_angle.real, by_log_voltage.real], [by_angle.imag, by_log_voltage.imag]], format="csr"
    )
    factors = np.append(buses.is_reference.astype(np.float64), np.zeros(len(voltage)))
    free = np.flatnonzero(np.tile(buses.in_service, 2) & ~np.append(buses.is_reference, is_regulated))
    try:
        factors[free] = splu(jacobian[free][:, free].T.tocsc()).solve(-(factors @ jacobian)[free])
    except RuntimeError:  # The Jacobian is singular, so losses have no derivative.
        factors[free] = np.nan
    return factors[: len(voltage)]
