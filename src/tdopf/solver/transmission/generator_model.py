"""The generators' part of the formulation, in per unit: bounds, costs and segments."""

from itertools import product
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IndexArray, IntegerArray
from tdopf.model.capability import (
    clip_curve,
    compute_active_power_range,
    compute_capability_lines,
    compute_curve_slopes,
)
from tdopf.model.transmission import CostCurves, Generators, TransmissionNetwork
from tdopf.model.unit_ranges import list_unit_ranges
from tdopf.solver.transmission.converters import append_converters
from tdopf.solver.transmission.polygons import list_side_inequalities

FIXED_WIDTH_PU = 1e-8  # A variable whose bounds are closer than this is fixed at their midpoint.
INTERIOR_WIDTH_PU = 1e-7  # Two opposite inequalities that are closer than this are moved apart.


class Segments(NamedTuple):
    """The inequalities ``is_cost * epigraph >= slope . (P, Q) + intercept``."""

    generator: IntegerArray
    is_cost: FloatArray  # 1 for a segment of a cost curve, 0 for one of a capability curve.
    slope: FloatArray  # [segment, (P, Q)]
    intercept: FloatArray


class Unit(NamedTuple):
    """The bounds on the sum of some free variables P. A bound that theirs imply is infinite."""

    members: IntegerArray
    lower: float
    upper: float


class GeneratorModel(NamedTuple):
    bus_index: IndexArray
    lower: FloatArray  # [generator, (P, Q, epigraph)]
    upper: FloatArray
    q_per_p: FloatArray
    cost_polynomial: FloatArray
    reactive_cost_polynomial: FloatArray
    epigraph_cost: FloatArray
    segments: Segments  # In ascending order of generator.
    piece_segment: IntegerArray  # Ascending. Such a segment is the least restrictive of its pieces.
    piece_line: FloatArray  # [piece, (P slope, Q slope, intercept)]
    units: list[Unit]


def build_generator_model(network: TransmissionNetwork) -> GeneratorModel:
    """A fixed power factor is substituted: Q is fixed at zero, and its limits and cost become functions of P."""
    generators, base_mva = network.generators, network.base_mva
    if network.dc_lines is not None:
        generators = append_converters(generators, network.dc_lines)
    count, in_service = len(generators.bus_index), generators.in_service
    q_per_p = np.full(count, np.nan) if generators.q_per_p is None else np.where(in_service, generators.q_per_p, np.nan)
    is_tied, q_per_p = ~np.isnan(q_per_p), np.nan_to_num(q_per_p)

    costs = _build_cost_segments(generators, base_mva)
    costs.slope[:, 0] += q_per_p[costs.generator] * costs.slope[:, 1]
    # Dividing by the steepest slope gives the epigraph variable the magnitude of a per-unit power.
    epigraph_cost = np.zeros(count)
    np.maximum.at(epigraph_cost, costs.generator, np.abs(costs.slope).max(axis=1, initial=1.0))
    scale = epigraph_cost[costs.generator]
    costs = costs._replace(slope=costs.slope / scale[:, None], intercept=costs.intercept / scale)

    p_range = np.column_stack(compute_active_power_range(generators)) / base_mva
    units = _build_units(generators, base_mva, p_range)
    q_range, capability = _build_reactive_limits(generators, base_mva, p_range, in_service & ~is_tied)
    polygons, pieces = _build_polygons(generators, base_mva, p_range, q_range)
    epigraph_range = np.where(epigraph_cost[:, None] > 0, [-np.inf, np.inf], 0.0)
    ranges = np.where(in_service[:, None, None], np.stack([p_range, q_range, epigraph_range], axis=1), 0.0)

    active = _scale_polynomial(generators.cost_polynomial, generators, base_mva)
    reactive = np.zeros((count, 0))
    if generators.reactive_cost is not None:
        reactive = _scale_polynomial(generators.reactive_cost.polynomial, generators, base_mva)
        degrees = np.arange(1, reactive.shape[1])
        active = np.pad(active, ((0, 0), (0, max(0, reactive.shape[1] - active.shape[1]))))
        active[:, degrees] += reactive[:, degrees] * q_per_p[:, None] ** degrees

    order = np.argsort(np.concatenate([polygons.generator, costs.generator, capability.generator]), kind="stable")
    segments = Segments(*(np.concatenate(columns)[order] for columns in zip(polygons, costs, capability, strict=True)))
    piece_segment = np.argsort(order)[[row for row, lines in pieces.items() for _ in lines]]
    piece_line = np.vstack([np.empty((0, 3)), *pieces.values()])
    return GeneratorModel(
        generators.bus_index,
        ranges[:, :, 0],
        ranges[:, :, 1],
        q_per_p,
        active,
        reactive,
        epigraph_cost,
        segments,
        piece_segment,
        piece_line,
        units,
    )


def _build_units(generators: Generators, base_mva: float, p_range: FloatArray) -> list[Unit]:
    """Return the units that can bind. In ``p_range``, fix the machines of one that needs all of them at a bound."""
    units = []
    for unit in list_unit_ranges(generators):
        rows, limits = unit.generator_index, np.array([unit.p_min_mw, unit.p_max_mw]) / base_mva
        lowest, highest = p_range[rows].sum(axis=0)
        is_free = p_range[rows, 1] - p_range[rows, 0] > FIXED_WIDTH_PU
        can_bind = np.array([limits[0] > lowest + FIXED_WIDTH_PU, limits[1] < highest - FIXED_WIDTH_PU])
        if limits[0] >= highest - INTERIOR_WIDTH_PU:
            p_range[rows, 0] = p_range[rows, 1]
        elif limits[1] <= lowest + INTERIOR_WIDTH_PU:
            p_range[rows, 1] = p_range[rows, 0]
        elif can_bind.any() and is_free.any():
            limits += np.array([-0.5, 0.5]) * max(INTERIOR_WIDTH_PU - (limits[1] - limits[0]), 0.0)
            limits = np.where(can_bind, limits - p_range[rows[~is_free]].sum() / 2, [-np.inf, np.inf])
            units.append(Unit(rows[is_free].astype(np.int64), *limits))
    return units


def _build_polygons(
    generators: Generators, base_mva: float, p_range: FloatArray, q_range: FloatArray
) -> tuple[Segments, dict[int, FloatArray]]:
    """Narrow ``q_range`` to the polygons. Return their segments, and by index the lines of each that has several."""
    owners, segments, sign = [], [], np.array([-1.0, 1.0])
    for row, points in sorted((generators.curve_points or {}).items()):
        if not generators.in_service[row]:
            continue
        corners = clip_curve(points / base_mva, *p_range[row])
        power, limits = corners[:, 0], sign * corners[:, 1:]  # Signed so that both sides are upper limits.
        bounds = np.minimum(sign * q_range[row], limits.max(axis=0))
        q_range[row] = sign * bounds
        if min(limits.max(axis=0).sum(), power[-1] - power[0]) <= FIXED_WIDTH_PU:
            continue
        slopes = sign[:, None] * compute_curve_slopes(points / base_mva, (power[:-1] + power[1:]) / 2)
        widening = max(INTERIOR_WIDTH_PU - limits.sum(axis=1).clip(0).min(), 0.0) / 2
        for side in range(2):
            for lines in list_side_inequalities(power, limits[:, side], slopes[side], bounds[side] - FIXED_WIDTH_PU):
                columns = [-lines[:, 0], np.full(len(lines), sign[side]), -lines[:, 1] - widening]
                segments.append(np.column_stack(columns) / np.hypot(1.0, np.abs(lines[:, 0]).min()))
                owners.append(row)
    first = np.array([lines[0] for lines in segments]).reshape(-1, 3)
    pieces = {index: lines for index, lines in enumerate(segments) if len(lines) > 1}
    return Segments(np.array(owners, np.int64), np.zeros(len(owners)), first[:, :2], first[:, 2]), pieces


def _scale_polynomial(polynomial: FloatArray, generators: Generators, base_mva: float) -> FloatArray:
    scaled = polynomial * float(base_mva) ** np.arange(polynomial.shape[1])
    return np.ascontiguousarray(np.where(generators.in_service[:, None], scaled, 0.0))


def _build_cost_segments(generators: Generators, base_mva: float) -> Segments:
    """Return the segments in $/h. The sum of an active and a reactive maximum is the maximum over their pairs."""
    active, reactive = generators.active_cost, generators.reactive_cost
    owner = active.segment_owner
    rows = np.column_stack([owner, active.segment_slope, np.zeros(len(owner)), active.segment_intercept])
    if reactive is not None:
        pairs = [
            (generator, p_slope, q_slope, p_intercept + q_intercept)
            for generator in np.unique(reactive.segment_owner)
            for (p_slope, p_intercept), (q_slope, q_intercept) in product(
                _list_lines(active, generator), _list_lines(reactive, generator)
            )
        ]
        rows = np.vstack([rows[~np.isin(owner, reactive.segment_owner)], *pairs])
    rows = rows[generators.in_service[rows[:, 0].astype(np.int64)]]
    return Segments(rows[:, 0].astype(np.int64), np.ones(len(rows)), rows[:, 1:3] * base_mva, rows[:, 3])


def _list_lines(curves: CostCurves, owner: int) -> list[tuple[float, float]]:
    rows = slice(*np.searchsorted(curves.segment_owner, (owner, owner + 1)))
    return list(zip(curves.segment_slope[rows], curves.segment_intercept[rows], strict=True)) or [(0.0, 0.0)]


@np.errstate(invalid="ignore")
def _build_reactive_limits(
    generators: Generators, base_mva: float, p_range: FloatArray, has_own_q: np.ndarray
) -> tuple[FloatArray, Segments]:
    """Return the range of Q, narrowed to what the capability curve allows, and the curve's lines that cut the box.

    A line that is flat, or whose P or Q is fixed, is thus a bound and no segment. As a segment it could duplicate a
    bound, or leave the region without an interior.
    """
    slope, intercept = compute_capability_lines(generators)
    intercept, sign = intercept / base_mva, np.array([-1.0, 1.0])
    # [generator, line, end of the P range], signed so that both lines are upper limits.
    change = np.where(slope[:, :, None] == 0, 0.0, slope[:, :, None] * p_range[:, None, :])
    line_limit = sign[:, None] * (intercept[:, :, None] + change)
    limit = sign * np.column_stack([generators.q_min_mvar, generators.q_max_mvar]) / base_mva
    limit = np.where(has_own_q[:, None], np.minimum(limit, line_limit.max(axis=2)), 0.0)
    is_free = (limit.sum(axis=1) > FIXED_WIDTH_PU) & (p_range[:, 1] - p_range[:, 0] > FIXED_WIDTH_PU)
    generator, line = np.nonzero(is_free[:, None] & (line_limit.min(axis=2) < limit - FIXED_WIDTH_PU))
    scale = sign[line] / np.hypot(1.0, slope[generator, line])
    normal = np.column_stack([-slope[generator, line] * scale, scale])
    return sign * limit, Segments(generator, np.zeros(len(line)), normal, -intercept[generator, line] * scale)
