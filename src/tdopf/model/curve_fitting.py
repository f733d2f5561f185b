"""The reactive limits of a generator outside the range of active power for which its model's lines were inscribed."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.capability import compute_capability_lines, inscribe_capability_curve
from tdopf.model.transmission import Generators

_LISTED_GENERATOR_COUNT = 8
_TOLERANCE_MVAR = 1e-9
_ORIGIN_TOLERANCE_MW = 1e-3  # A published output can exceed its bound by the solver's tolerance.


def list_moved_generators(model: Generators, in_service: BoolArray, range_mw: FloatArray) -> list[int]:
    """Return the generators with a polygon whose ``range_mw`` [(minimum, maximum), generator] leaves ``model``'s."""
    is_moved = in_service & ((range_mw[0] < model.p_min_mw) | (range_mw[1] > model.p_max_mw))
    return [row for row in sorted(model.curve_points or ()) if is_moved[row]]


def fit_capability_lines(generators: Generators, rows: list[int], range_mw: FloatArray) -> Generators:
    """Inscribe the reactive limits of ``rows`` for ``range_mw`` [(minimum, maximum), generator]."""
    if not rows or generators.curve_points is None:
        return generators
    q_mvar, curves = np.array([generators.q_min_mvar, generators.q_max_mvar]), generators.capability_curve
    curves = np.zeros((len(generators.bus_index), 6)) if curves is None else curves.copy()
    allowed_mvar = _compute_reserved_reactive_power(generators)
    for row in rows:
        q_min, q_max, curves[row] = inscribe_capability_curve(generators.curve_points[row], *range_mw[:, row])
        q_mvar[:, row] = max(q_min, allowed_mvar[0, row]), min(q_max, allowed_mvar[1, row])
    generators = replace(generators, q_min_mvar=q_mvar[0], q_max_mvar=q_mvar[1])
    return replace(generators, capability_curve=curves if curves.any() else None)


def extend_ranges_to_outputs(generators: Generators, output_mw: FloatArray) -> Generators:
    """Extend each range to the published ``output_mw``, and fit its lines again.

    A forecast lacks the ramp origins, with which a machine can exceed its share of a unit or the end of its lines.
    """
    range_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    is_exceeded = generators.in_service & ((output_mw - range_mw) * [[-1], [1]] > _ORIGIN_TOLERANCE_MW)
    range_mw = np.where(is_exceeded, output_mw, range_mw)
    rows = [row for row in sorted(generators.curve_points or ()) if is_exceeded[:, row].any()]
    return fit_capability_lines(replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1]), rows, range_mw)


def _compute_reserved_reactive_power(generators: Generators) -> FloatArray:
    """Return [(minimum, maximum), generator]: the Mvar that the limits of its terminal and its unit have reserved."""
    terminal_mw = np.inf if generators.terminal_limit_mw is None else generators.terminal_limit_mw
    q_mvar = np.array([generators.q_min_mvar, generators.q_max_mvar])
    reserved_mvar = np.outer([-1, 1], np.where(np.isfinite(terminal_mw), np.abs(q_mvar).max(axis=0), np.inf))
    for unit in generators.unit_limits or ():
        if not unit.is_active_power:
            reserved_mvar[:, unit.generator_index] = q_mvar[:, unit.generator_index]
    return reserved_mvar


def limit_to_capability_lines(model: Generators, generators: Generators) -> tuple[Generators, list[str]]:
    """End each range where its lines leave its polygon, and set ``withheld_mw``; also return warnings.

    Lines for a longer range would remove reactive power within the range in ``model``.
    """
    range_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    withheld_mw, warnings = np.zeros_like(range_mw), []
    for row in list_moved_generators(model, generators.in_service, range_mw):
        start_mw = np.clip([model.p_min_mw[row], model.p_max_mw[row]], *range_mw[:, row])
        for side, bound_mw in enumerate(range_mw[:, row].tolist()):
            if (end_mw := _find_end_of_lines(generators, row, start_mw[side], bound_mw)) != bound_mw:
                range_mw[side, row], withheld_mw[side, row] = end_mw, bound_mw - end_mw
                warnings.append(
                    f"gen.{row + 1} is limited to {end_mw:g} MW, where its capability curve narrows; only a ramp "
                    "window can extend beyond that"
                )
    if not warnings:
        return generators, []
    if (omitted_count := len(warnings) - _LISTED_GENERATOR_COUNT) > 0:
        warnings[_LISTED_GENERATOR_COUNT:] = [f"{omitted_count} more generators are limited by their capability curves"]
    return replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1], withheld_mw=withheld_mw), warnings


def _find_end_of_lines(generators: Generators, row: int, start_mw: float, bound_mw: float) -> float:
    """Return how far from ``start_mw`` towards ``bound_mw`` the reactive limits of ``row`` stay inside its polygon."""
    assert generators.curve_points is not None
    points = generators.curve_points[row]
    lowest_mw, highest_mw = sorted([start_mw, bound_mw])
    power = np.unique(np.append(points[:, 0], [start_mw, bound_mw]).clip(lowest_mw, highest_mw))
    power = power if start_mw <= bound_mw else power[::-1]
    slope, intercept = (values[row] for values in compute_capability_lines(generators))
    box_mvar = [generators.q_min_mvar[row], generators.q_max_mvar[row]]
    lines = power[:, None] * slope + np.where(np.isinf(intercept), box_mvar, intercept)
    polygon = np.column_stack([np.interp(power, points[:, 0], points[:, column]) for column in (1, 2)])
    is_inside = ((polygon - lines) * [-1, 1] >= -_TOLERANCE_MVAR).all(axis=1)
    is_inside &= lines[:, 0] <= lines[:, 1] + _TOLERANCE_MVAR
    return float(np.append(start_mw, power[np.logical_and.accumulate(is_inside)])[-1])


def restore_withheld_power(generators: Generators, origin_mw: FloatArray) -> Generators:
    """Add ``withheld_mw`` to each bound that ``origin_mw`` exceeds. The caller must fit the lines again."""
    if generators.withheld_mw is None:
        return generators
    range_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    is_restored = (origin_mw - range_mw) * [[-1], [1]] > _ORIGIN_TOLERANCE_MW
    restored_mw = generators.withheld_mw * is_restored
    p_min_mw, p_max_mw = range_mw + restored_mw
    return replace(generators, p_min_mw=p_min_mw, p_max_mw=p_max_mw, withheld_mw=generators.withheld_mw - restored_mw)
