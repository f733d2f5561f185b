"""The polar AC OPF of a transmission network as per-unit arrays for the kernels.

    minimize cost(x)  subject to  balance(x) = 0,  g(x) - s = 0,  s >= 0

``x`` holds (angle, voltage) per bus, then (P, Q, epigraph) per generator, for every row of the network. The epigraph
variable bounds a piecewise-linear cost from above. Out-of-service variables, and powers with equal bounds, are fixed.
A generator injects ``P + j (Q + q_per_p * P)``; at a fixed power factor its Q variable is zero. DC lines add
generator rows, as ``converters.py`` describes. The variables of ``constraints/priced.py`` follow, if there are any.

A *terminal* is one end of a branch: ``2 * branch`` at the from bus and ``2 * branch + 1`` at the to bus, so that
``terminal ^ 1`` is the opposite end. The rows of ``g`` are in ``constraints/``.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.converter_limits import compute_lowest_voltages
from tdopf.model.transmission import Branches, Buses, DcLines, TransmissionNetwork
from tdopf.solver.transmission.converters import compute_dc_gains
from tdopf.solver.transmission.generator_model import (
    FIXED_WIDTH_PU,
    GeneratorModel,
    build_generator_model,
)

# Numba omits the negative-index check for unsigned indices.
UnsignedArray = NDArray[np.uint32]

# Equal voltage bounds are widened to this instead, since a bus without a free voltage can have a singular pivot block.
VOLTAGE_WIDTH_MIN_PU = 1e-7


class Formulation(NamedTuple):
    lower: FloatArray  # Per variable.
    upper: FloatArray
    is_free: BoolArray
    load: ComplexArray  # Per bus.
    shunt: ComplexArray  # Power consumed at 1 pu.
    generator_bus: UnsignedArray
    q_per_p: FloatArray  # Zero for a generator with a free power factor.
    cost_polynomial: FloatArray  # $/h, in P per unit.
    reactive_cost_polynomial: FloatArray  # $/h, in Q per unit; no columns without reactive costs.
    epigraph_cost: FloatArray  # $/h per unit of the epigraph variable; zero without segments.
    dc_generator: IntegerArray  # Per DC line: the row of its from end.
    dc_to_bus: UnsignedArray
    dc_gain: FloatArray
    terminal_bus: UnsignedArray
    bus_terminals: UnsignedArray  # The terminals sorted by bus.
    terminal_start: UnsignedArray  # Each bus's first index in ``bus_terminals``.
    self_admittance: ComplexArray  # Per terminal, conjugated; zero when out of service.
    mutual_admittance: ComplexArray


def build_formulation(network: TransmissionNetwork, generators: GeneratorModel | None = None) -> Formulation:
    buses, branches, base_mva = network.buses, network.branches, network.base_mva
    generators = generators or build_generator_model(network)
    dc_gain = np.zeros(0) if network.dc_lines is None else compute_dc_gains(network.dc_lines)
    dc_generator = len(network.generators.bus_index) + np.arange(len(dc_gain))
    lower, upper = _build_variable_bounds(buses, network.dc_lines, generators)
    self_admittance, mutual_admittance = _compute_terminal_admittances(branches)
    terminal_bus = interleave_columns(branches.from_index, branches.to_index)
    entries = (np.ones(len(terminal_bus), np.bool_), terminal_bus, np.arange(len(terminal_bus) + 1))
    incidence = sparse.csc_array(entries, (len(buses.number), len(terminal_bus))).tocsr()
    return Formulation(
        lower=lower,
        upper=upper,
        is_free=upper - lower > FIXED_WIDTH_PU,
        load=np.where(buses.in_service, (buses.load_mw + 1j * buses.load_mvar) / base_mva, 0),
        shunt=np.where(buses.in_service, (buses.shunt_mw - 1j * buses.shunt_mvar) / base_mva, 0),
        generator_bus=generators.bus_index.astype(np.uint32),
        q_per_p=generators.q_per_p,
        cost_polynomial=generators.cost_polynomial,
        reactive_cost_polynomial=generators.reactive_cost_polynomial,
        epigraph_cost=generators.epigraph_cost,
        dc_generator=dc_generator,
        dc_to_bus=generators.bus_index[dc_generator + len(dc_gain)].astype(np.uint32),
        dc_gain=dc_gain,
        terminal_bus=terminal_bus.astype(np.uint32),
        bus_terminals=incidence.indices.astype(np.uint32),
        terminal_start=incidence.indptr.astype(np.uint32),
        self_admittance=self_admittance,
        mutual_admittance=mutual_admittance,
    )


def get_generator_entries(model: Formulation, values: FloatArray) -> FloatArray:
    """Return a view of ``values``, which has an entry per variable, as [generator, (P, Q, epigraph)]."""
    return values[2 * len(model.load) :][: 3 * len(model.generator_bus)].reshape(-1, 3)


def list_edges(model: Formulation) -> UnsignedArray:
    """Return the pairs of buses that the balances couple: of each branch, then of each DC line."""
    dc_ends = np.column_stack([model.generator_bus[model.dc_generator], model.dc_to_bus])
    return np.concatenate([model.terminal_bus.reshape(-1, 2), dc_ends])


def interleave_columns(*columns: np.ndarray) -> np.ndarray:
    return np.column_stack(columns).ravel()


def _build_variable_bounds(
    buses: Buses, lines: DcLines | None, generators: GeneratorModel
) -> tuple[FloatArray, FloatArray]:
    def build_side(angle: float, voltage_pu: FloatArray, generator_side: FloatArray) -> FloatArray:
        bus_side = interleave_columns(np.full(len(voltage_pu), angle), voltage_pu)
        return np.append(np.where(np.repeat(buses.in_service, 2), bus_side, 0.0), generator_side)

    width_pu = buses.voltage_max_pu - compute_lowest_voltages(buses, lines)
    widening = np.maximum(VOLTAGE_WIDTH_MIN_PU - width_pu, 0) / 2
    return (
        build_side(-np.inf, buses.voltage_min_pu - widening, generators.lower),
        build_side(np.inf, buses.voltage_max_pu + widening, generators.upper),
    )


def _compute_terminal_admittances(branches: Branches) -> tuple[ComplexArray, ComplexArray]:
    """Return the conjugated self and mutual admittances of the pi model with an ideal transformer at the from end."""
    active = branches.in_service  # Any other row may hold NaN, which a product with zero would keep.
    impedance = np.where(active, branches.resistance_pu, 0.0) + 1j * np.where(active, branches.reactance_pu, 0.0)
    series = np.divide(1, impedance, out=np.zeros_like(impedance), where=active)
    total = series + 0.5j * np.where(active, branches.charging_pu, 0.0)
    tap_ratio = np.where(active, branches.tap_ratio, 1.0)
    rotation = np.exp(1j * np.radians(np.where(active, branches.shift_deg, 0.0))) / tap_ratio
    own = interleave_columns(total / tap_ratio**2, total)
    if branches.end_shunt_pu is not None:
        own += interleave_columns(*np.where(active, branches.end_shunt_pu.T, 0))
    return (
        own.conj(),
        interleave_columns(-series * rotation, -series * rotation.conj()).conj(),
    )
