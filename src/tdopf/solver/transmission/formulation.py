"""The polar AC OPF of a transmission network as per-unit arrays for the kernels.

    minimize cost(x)  subject to  balance(x) = 0,  g(x) - s = 0,  s >= 0

``x`` holds (angle, voltage) per bus, then (P, Q, epigraph) per generator, for every row of the network. The epigraph
variable bounds a piecewise-linear cost from above. Out-of-service variables, and powers with equal bounds, are fixed.
A generator injects ``P + j (Q + q_per_p * P)``; at a fixed power factor its Q variable is zero. DC lines add
generator rows, as ``converters.py`` describes.

A *terminal* is one end of a branch: ``2 * branch`` at the from bus and ``2 * branch + 1`` at the to bus, so that
``terminal ^ 1`` is the opposite end. ``g`` holds the finite limits of in-service elements, in six groups:

    bound     sign * (x[variable] - limit)
    segment   is_cost * epigraph - slope . (P, Q) - intercept, for cost curves and capability curves
    unit      sign * (sum of P over the machines of a generating unit - limit)
    reactive  constant + linear . (V, Q) + quadratic . (V^2, Q^2), for compensators and converters' current limits
    angle     limit - (angle at the terminal - angle at the opposite terminal)
    flow      1 - |power into the terminal|^2 / rating^2
"""

from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.converter_limits import (
    VoltageDependentLimits,
    compute_lowest_voltages,
    compute_reactive_ranges,
    list_voltage_dependent_limits,
)
from tdopf.model.transmission import Branches, Buses, DcLines, TransmissionNetwork
from tdopf.solver.transmission.converters import append_converters, compute_dc_gains
from tdopf.solver.transmission.generator_model import (
    FIXED_WIDTH_PU,
    INTERIOR_WIDTH_PU,
    GeneratorModel,
    build_generator_model,
)

# Numba omits the negative-index check for unsigned indices.
UnsignedArray = NDArray[np.uint32]

# Equal voltage bounds are widened to this instead, since a bus without a free voltage can have a singular pivot block.
VOLTAGE_WIDTH_MIN_PU = 1e-7
_REDUNDANCY_TOLERANCE_PU = 1e-12  # A row that no point within the bounds violates by more is omitted.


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
    bound_variable: UnsignedArray
    bound_sign: FloatArray
    bound_limit: FloatArray
    segment_generator: UnsignedArray
    segment_is_cost: FloatArray
    segment_slope: FloatArray  # [segment, (P, Q)]
    segment_intercept: FloatArray
    piece_segment: IntegerArray  # As in ``GeneratorModel``; see ``select_segment_pieces``.
    piece_line: FloatArray
    unit_members: IntegerArray  # The generators of all units, by unit.
    member_start: IntegerArray  # Each unit's first index in ``unit_members``.
    member_pairs: IntegerArray  # [pair, (unit, generator, generator)]: any two machines of a unit.
    unit_index: IntegerArray  # Per unit row.
    unit_sign: FloatArray
    unit_limit: FloatArray
    reactive_generator: IntegerArray  # Ascending.
    reactive_variable: IntegerArray  # [row, (V, Q)]
    reactive_constant: FloatArray
    reactive_linear: FloatArray
    reactive_quadratic: FloatArray
    reactive_gradient: FloatArray  # At a point; see ``linearize_reactive_limits``.
    angle_terminal: UnsignedArray
    angle_limit: FloatArray
    flow_terminal: UnsignedArray
    flow_weight: FloatArray  # 1 / rating^2
    segment_start: int  # Index in g of each group's first row.
    unit_start: int
    reactive_start: int
    angle_start: int
    flow_start: int
    inequality_count: int


def build_formulation(network: TransmissionNetwork) -> Formulation:
    buses, branches, base_mva = network.buses, network.branches, network.base_mva
    rows, dc_gain = network.generators, np.zeros(0)
    if network.dc_lines is not None:
        rows, dc_gain = append_converters(rows, network.dc_lines), compute_dc_gains(network.dc_lines)
    dc_generator = len(network.generators.bus_index) + np.arange(len(dc_gain))
    generators = build_generator_model(rows, base_mva)
    segments = generators.segments

    lower, upper = _build_variable_bounds(buses, network.dc_lines, generators)
    reactive, reactive_variable, is_implied = _build_voltage_dependent_rows(network, lower, upper)
    is_free = upper - lower > FIXED_WIDTH_PU
    limits = _interleave_columns(lower, upper)
    bounds = np.flatnonzero(np.isfinite(limits) & np.repeat(is_free, 2) & ~is_implied.ravel())

    terminal_in_service = np.repeat(branches.in_service, 2)
    angle_limit = np.radians(_interleave_columns(branches.angle_max_deg, -branches.angle_min_deg))
    angle_terminal = np.flatnonzero(terminal_in_service & np.isfinite(angle_limit))
    rating = np.repeat(branches.rating_mva / base_mva, 2)
    flow_terminal = np.flatnonzero(terminal_in_service & np.isfinite(rating))
    self_admittance, mutual_admittance = _compute_terminal_admittances(branches)
    terminal_bus = _interleave_columns(branches.from_index, branches.to_index)
    entries = (np.ones(len(terminal_bus), np.bool_), terminal_bus, np.arange(len(terminal_bus) + 1))
    incidence = sparse.csc_array(entries, (len(buses.number), len(terminal_bus))).tocsr()

    units = generators.units
    unit_limits = np.array([(unit.lower, unit.upper) for unit in units]).ravel()
    unit_rows = np.flatnonzero(np.isfinite(unit_limits))
    pairs = [(index, *pair) for index, unit in enumerate(units) for pair in combinations(unit.members, 2)]

    groups = (bounds, segments.generator, unit_rows, reactive.source, angle_terminal, flow_terminal)
    group_ends = np.cumsum([len(group) for group in groups]).tolist()
    return Formulation(
        lower=lower,
        upper=upper,
        is_free=is_free,
        load=np.where(buses.in_service, (buses.load_mw + 1j * buses.load_mvar) / base_mva, 0),
        shunt=np.where(buses.in_service, (buses.shunt_mw - 1j * buses.shunt_mvar) / base_mva, 0),
        generator_bus=rows.bus_index.astype(np.uint32),
        q_per_p=generators.q_per_p,
        cost_polynomial=generators.cost_polynomial,
        reactive_cost_polynomial=generators.reactive_cost_polynomial,
        epigraph_cost=generators.epigraph_cost,
        dc_generator=dc_generator,
        dc_to_bus=rows.bus_index[dc_generator + len(dc_gain)].astype(np.uint32),
        dc_gain=dc_gain,
        terminal_bus=terminal_bus.astype(np.uint32),
        bus_terminals=incidence.indices.astype(np.uint32),
        terminal_start=incidence.indptr.astype(np.uint32),
        self_admittance=self_admittance,
        mutual_admittance=mutual_admittance,
        bound_variable=(bounds >> 1).astype(np.uint32),
        bound_sign=1.0 - 2.0 * (bounds & 1),
        bound_limit=limits[bounds],
        segment_generator=segments.generator.astype(np.uint32),
        segment_is_cost=segments.is_cost,
        segment_slope=np.ascontiguousarray(segments.slope),
        segment_intercept=segments.intercept,
        piece_segment=generators.piece_segment,
        piece_line=generators.piece_line,
        unit_members=np.array([member for unit in units for member in unit.members], np.int64),
        member_start=np.cumsum([0, *(len(unit.members) for unit in units)]),
        member_pairs=np.array(pairs, np.int64).reshape(-1, 3),
        unit_index=unit_rows >> 1,
        unit_sign=1.0 - 2.0 * (unit_rows & 1),
        unit_limit=unit_limits[unit_rows],
        reactive_generator=reactive.source,
        reactive_variable=reactive_variable,
        reactive_constant=reactive.constant,
        reactive_linear=reactive.linear,
        reactive_quadratic=reactive.quadratic,
        reactive_gradient=np.full(reactive.linear.shape, np.nan),
        angle_terminal=angle_terminal.astype(np.uint32),
        angle_limit=angle_limit[angle_terminal],
        flow_terminal=flow_terminal.astype(np.uint32),
        flow_weight=1 / rating[flow_terminal] ** 2,
        segment_start=group_ends[0],
        unit_start=group_ends[1],
        reactive_start=group_ends[2],
        angle_start=group_ends[3],
        flow_start=group_ends[4],
        inequality_count=group_ends[5],
    )


def select_branch_limits(model: Formulation, is_selected: BoolArray) -> Formulation:
    """Return ``model`` with only the angle and flow rows that ``is_selected``, a mask of all its inequalities."""
    angles, flows = is_selected[model.angle_start : model.flow_start], is_selected[model.flow_start :]
    flow_start = model.angle_start + int(np.count_nonzero(angles))
    return model._replace(
        angle_terminal=model.angle_terminal[angles],
        angle_limit=model.angle_limit[angles],
        flow_terminal=model.flow_terminal[flows],
        flow_weight=model.flow_weight[flows],
        flow_start=flow_start,
        inequality_count=flow_start + int(np.count_nonzero(flows)),
    )


def select_segment_pieces(model: Formulation, generation: FloatArray) -> Formulation:
    """Return ``model`` with the piece of each segment that applies at ``generation`` [generator, (P, Q, epigraph)]."""
    if not len(rows := model.piece_segment):
        return model
    excess = (model.piece_line[:, :2] * generation[model.segment_generator[rows], :2]).sum(1) + model.piece_line[:, 2]
    selected = np.lexsort((excess, rows))[np.diff(rows, prepend=-1) > 0]
    slope, intercept = model.segment_slope.copy(), model.segment_intercept.copy()
    slope[rows[selected]], intercept[rows[selected]] = model.piece_line[selected, :2], model.piece_line[selected, 2]
    return model._replace(segment_slope=slope, segment_intercept=intercept)


def linearize_reactive_limits(model: Formulation, x: FloatArray) -> Formulation:
    """Return ``model`` with the ``reactive_gradient`` at ``x``."""
    if not len(variables := model.reactive_variable):
        return model
    return model._replace(reactive_gradient=model.reactive_linear + 2 * model.reactive_quadratic * x[variables])


def list_edges(model: Formulation) -> UnsignedArray:
    """Return the pairs of buses that the KKT matrix couples: of each branch, each DC line, then within the units."""
    dc_ends = np.column_stack([model.generator_bus[model.dc_generator], model.dc_to_bus])
    unit_ends = model.generator_bus[model.member_pairs[:, 1:]]
    return np.concatenate([model.terminal_bus.reshape(-1, 2), dc_ends, unit_ends[unit_ends[:, 0] != unit_ends[:, 1]]])


def _interleave_columns(*columns: np.ndarray) -> np.ndarray:
    return np.column_stack(columns).ravel()


def _build_variable_bounds(
    buses: Buses, lines: DcLines | None, generators: GeneratorModel
) -> tuple[FloatArray, FloatArray]:
    def build_side(angle: float, voltage_pu: FloatArray, generator_side: FloatArray) -> FloatArray:
        bus_side = _interleave_columns(np.full(len(voltage_pu), angle), voltage_pu)
        return np.append(np.where(np.repeat(buses.in_service, 2), bus_side, 0.0), generator_side)

    width_pu = buses.voltage_max_pu - compute_lowest_voltages(buses, lines)
    widening = np.maximum(VOLTAGE_WIDTH_MIN_PU - width_pu, 0) / 2
    return (
        build_side(-np.inf, buses.voltage_min_pu - widening, generators.lower),
        build_side(np.inf, buses.voltage_max_pu + widening, generators.upper),
    )


@np.errstate(invalid="ignore")
def _build_voltage_dependent_rows(
    network: TransmissionNetwork, lower: FloatArray, upper: FloatArray
) -> tuple[VoltageDependentLimits, IntegerArray, BoolArray]:
    """Narrow ``lower`` and ``upper`` of each Q to what some voltage allows, and return the rows that cut those bounds.

    Also return their variables, and [variable, side]: the bounds that they imply, which would be degenerate as rows.
    """
    rows, bus_variable_count = list_voltage_dependent_limits(network), 2 * len(network.buses.number)
    variables = np.column_stack([2 * rows.bus + 1, q_variable := bus_variable_count + 3 * rows.source + 1])
    ranges_mvar = [compute_reactive_ranges(network, bound[1:bus_variable_count:2]) for bound in (lower, upper)]
    extremes = np.vstack(ranges_mvar)[:, rows.source] / network.base_mva
    lowest, highest = extremes.min(axis=0), extremes.max(axis=0)
    is_narrowed = np.column_stack([lowest > lower[q_variable], highest < upper[q_variable]])
    lower[q_variable], upper[q_variable] = lowest, highest

    # Each term is monotonic or concave, so it is smallest at a bound.
    ends = np.array([lower[variables].clip([0.0, -np.inf]), upper[variables]])
    smallest = rows.constant + ((rows.linear + rows.quadratic * ends) * ends).min(axis=0).sum(axis=1)
    is_kept, is_implied = ~(smallest >= -_REDUNDANCY_TOLERANCE_PU), np.zeros((len(lower), 2), np.bool_)
    limits_side = rows.linear[:, 1:] * [1, -1] >= 0
    np.logical_or.at(is_implied, q_variable, is_kept[:, None] & limits_side & is_narrowed)

    # The two rows of a compensator with a single susceptance would leave no interior.
    widening = np.where(rows.linear[:, 1], np.fmax(INTERIOR_WIDTH_PU - (extremes[3] - extremes[2]), 0.0) / 2, 0.0)
    rows = rows._replace(constant=rows.constant + widening)
    return VoltageDependentLimits._make(column[is_kept] for column in rows), variables[is_kept], is_implied


def _compute_terminal_admittances(branches: Branches) -> tuple[ComplexArray, ComplexArray]:
    """Return the conjugated self and mutual admittances of the pi model with an ideal transformer at the from end."""
    active = branches.in_service  # Any other row may hold NaN, which a product with zero would keep.
    impedance = np.where(active, branches.resistance_pu, 0.0) + 1j * np.where(active, branches.reactance_pu, 0.0)
    series = np.divide(1, impedance, out=np.zeros_like(impedance), where=active)
    total = series + 0.5j * np.where(active, branches.charging_pu, 0.0)
    tap_ratio = np.where(active, branches.tap_ratio, 1.0)
    rotation = np.exp(1j * np.radians(np.where(active, branches.shift_deg, 0.0))) / tap_ratio
    own = _interleave_columns(total / tap_ratio**2, total)
    if branches.end_shunt_pu is not None:
        own += _interleave_columns(*np.where(active, branches.end_shunt_pu.T, 0))
    return (
        own.conj(),
        _interleave_columns(-series * rotation, -series * rotation.conj()).conj(),
    )
