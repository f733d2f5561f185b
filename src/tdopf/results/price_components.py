"""The split of bus prices into energy, loss and congestion components. See docs/reference/prices.md."""

from dataclasses import replace

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import compute_end_limits
from tdopf.model.islands import label_islands
from tdopf.model.result import Columns
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.results.shadow_prices import split_element_names
from tdopf.solver.linalg.network_lu import factor_network_matrix
from tdopf.solver.transmission.formulation import build_formulation


def split_prices(
    network: TransmissionNetwork, solution: TransmissionSolution, load_mw: FloatArray, limits: Columns
) -> Columns:
    """Split each price against the mean of its AC island, weighted by ``load_mw``. ``limits`` are those that bind."""
    buses, price, island = network.buses, solution.price_per_mwh, label_ac_islands(network)

    def sum_by_island(values: FloatArray) -> FloatArray:
        return np.bincount(island, values).astype(float)[island]

    jacobian = _TerminalFlows(network, solution).build_jacobian()
    delivery = _AdjointSystem(network, jacobian, _find_regulated_buses(network, limits)).compute_delivery_factors()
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


def label_ac_islands(network: TransmissionNetwork) -> IntegerArray:
    return label_islands(replace(network, dc_lines=None))


def compute_branch_prices(network: TransmissionNetwork, solution: TransmissionSolution, limits: Columns) -> FloatArray:
    """Return [($/MWh, $/Mvarh), bus]: the part of each price above the reference bus's that branch limits cause.

    It excludes the marginal losses, which multiply any upstream price without bound near a voltage collapse.
    """
    assert solution.prices is not None and solution.prices.branch_multipliers is not None
    flows, count = _TerminalFlows(network, solution), len(network.buses.number)
    power = flows.own + flows.mutual
    rating_price, angle_price, interface_price = solution.prices.branch_multipliers
    ends_mva = network.base_mva * abs(power).reshape(-1, 2)
    end = (ends_mva - compute_end_limits(network.branches, solution.voltage_pu)).argmax(axis=1)
    # The derivative of the priced magnitudes is the real part of ``weight`` times that of the complex powers.
    weight = (rating_price[:, None] * np.eye(2)[end]).ravel() * np.exp(-1j * np.angle(power))
    if (interfaces := network.interfaces) is not None:
        np.add.at(weight, 2 * interfaces.branch_index, interfaces.sign * interface_price[interfaces.interface_index])
    angle_price = np.degrees(angle_price) / network.base_mva
    by_angle = (1j * weight * flows.mutual).real + np.outer(angle_price, [1, 0]).ravel()
    by_far_voltage = (weight * flows.mutual).real
    gradient = np.append(
        np.bincount(flows.near, by_angle, count) - np.bincount(flows.far, by_angle, count),
        np.bincount(flows.near, 2 * (weight * flows.own).real + by_far_voltage, count)
        + np.bincount(flows.far, by_far_voltage, count),
    )
    system = _AdjointSystem(network, flows.build_jacobian(), _find_regulated_buses(network, limits))
    prices = system.differentiate_function(gradient).reshape(2, count)
    return prices / np.maximum(abs(system.compute_delivery_factors()), 1.0)


def _find_regulated_buses(network: TransmissionNetwork, limits: Columns) -> BoolArray:
    """Return whether each bus has a generator or a converter whose reactive power is free to move.

    An island without such a bus holds the voltage of its lowest-numbered generator bus.
    """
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
    has_generator = np.isin(np.arange(len(is_regulated)), generators.bus_index[generators.in_service])
    preference = np.lexsort((network.buses.number, ~has_generator, ~is_regulated))
    is_regulated[preference[np.unique(label_ac_islands(network)[preference], return_index=True)[1]]] = True
    return is_regulated


class _TerminalFlows:
    """The power in pu into each branch's from end and to end, as the terms of the near voltage alone and of both."""

    def __init__(self, network: TransmissionNetwork, solution: TransmissionSolution) -> None:
        model, voltage = build_formulation(network), solution.voltage_pu * np.exp(1j * np.radians(solution.angle_deg))
        self.near, self.far = model.terminal_bus, model.terminal_bus.reshape(-1, 2)[:, ::-1].ravel()
        self.own = model.self_admittance * solution.voltage_pu[self.near] ** 2
        self.mutual = model.mutual_admittance * voltage[self.near] * voltage[self.far].conj()
        self._shunt = model.shunt * solution.voltage_pu**2

    def build_jacobian(self) -> sparse.csr_array:
        """Return the derivatives of the buses' P and Q by their angles and by the logarithms of their voltages."""
        own = sparse.diags_array(self._shunt)
        own += sparse.csr_array((self.own, (self.near, self.near)), own.shape)
        mutual = sparse.csr_array((self.mutual, (self.near, self.far)), own.shape)
        mutual_sum = sparse.diags_array(mutual.sum(axis=1))
        by_angle, by_voltage = 1j * (mutual_sum - mutual), 2 * own + mutual_sum + mutual
        return sparse.block_array([[by_angle.real, by_voltage.real], [by_angle.imag, by_voltage.imag]], format="csr")


class _AdjointSystem:
    """The factored transpose of the power flow's Jacobian."""

    def __init__(self, network: TransmissionNetwork, jacobian: sparse.csr_array, is_regulated: BoolArray) -> None:
        self._jacobian, self._is_reference = jacobian, network.buses.is_reference
        is_fixed = np.append(self._is_reference, is_regulated)
        self._free = free = np.flatnonzero(np.tile(network.buses.in_service, 2) & ~is_fixed)
        try:
            self._factors = factor_network_matrix(jacobian[free][:, free].T)
        except RuntimeError:  # The Jacobian is singular, so there is no derivative.
            self._factors = None

    def differentiate_function(self, gradient: FloatArray) -> FloatArray:
        """Return the derivatives of a function by each bus's P and Q load, given its ``gradient`` by the voltages."""
        derivatives = np.zeros(len(gradient))
        derivatives[self._free] = self._factors.solve(-gradient[self._free]) if self._factors else np.nan
        return derivatives

    def compute_delivery_factors(self) -> FloatArray:
        """Return the MW that the reference bus supplies per MW of load at each bus."""
        is_reference = self._is_reference
        gradient = np.append(is_reference, np.zeros(len(is_reference))) @ self._jacobian
        return is_reference + self.differentiate_function(gradient)[: len(is_reference)]
