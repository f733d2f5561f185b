"""The reactive limits of the generators that a forecast moves outside the model's range of active power or voltage."""

from dataclasses import replace

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray
from tdopf.model.capability import compute_capability_lines, inscribe_capability_curve
from tdopf.model.transmission import Buses, Generators, TransmissionNetwork

_LISTED_GENERATOR_COUNT = 8
_TOLERANCE_MVAR = 1e-9


def refit_capability_curves(
    own: Generators, generators: Generators, problems: ProblemList
) -> tuple[Generators, list[str]]:
    """Keep each generator inside its curve if ``generators`` leaves its range in ``own``; also return warnings."""
    if not own.curve_points:
        return generators, []
    p_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    q_mvar, warnings = np.array([own.q_min_mvar, own.q_max_mvar]), []
    curves = np.zeros((len(own.bus_index), 6)) if own.capability_curve is None else own.capability_curve.copy()
    is_moved = generators.in_service & ((p_mw[0] < own.p_min_mw) | (p_mw[1] > own.p_max_mw))
    for row in sorted(own.curve_points.keys() & np.flatnonzero(is_moved).tolist()):
        points = own.curve_points[row]
        if p_mw[0, row] < p_mw[1, row]:  # Lines for a longer range would remove reactive power within the model's.
            if (highest := _find_end_of_lines(own, row, points, p_mw[1, row])) < p_mw[1, row]:
                p_mw[1, row] = highest
                warnings.append(f"gen.{row + 1} is limited to {highest:g} MW, where its capability curve narrows")
            continue
        lowest, highest = min(points[0, 0], 0.0, own.p_min_mw[row]), max(points[-1, 0], 0.0, own.p_max_mw[row])
        if not lowest <= p_mw[0, row] <= highest:
            problems.add(
                f"gen.{row + 1}: it must run at {p_mw[0, row]:g} MW, but its capability curve covers {lowest:g} to "
                f"{highest:g} MW"
            )
            continue
        q_mvar[0, row], q_mvar[1, row], curves[row] = inscribe_capability_curve(points, *p_mw[:, row])
        if generators.terminal_limit_mw is not None and generators.terminal_limit_mw[row] < np.inf:
            reserved_mvar = max(abs(own.q_min_mvar[row]), abs(own.q_max_mvar[row]))  # Within that limit.
            q_mvar[:, row] = max(q_mvar[0, row], -reserved_mvar), min(q_mvar[1, row], reserved_mvar)
    if (omitted_count := len(warnings) - _LISTED_GENERATOR_COUNT) > 0:
        warnings[_LISTED_GENERATOR_COUNT:] = [f"{omitted_count} more generators are limited by their capability curves"]
    generators = replace(generators, p_max_mw=p_mw[1], q_min_mvar=q_mvar[0], q_max_mvar=q_mvar[1])
    return replace(generators, capability_curve=curves if curves.any() else None), warnings


def _find_end_of_lines(own: Generators, row: int, points: FloatArray, p_max_mw: float) -> float:
    """Return how far up to ``p_max_mw`` the reactive limits of generator ``row`` stay inside the polygon ``points``."""
    power = np.unique(np.append(points[:, 0], [0.0, -np.inf]).clip(own.p_max_mw[row], p_max_mw))
    slope, intercept = (values[row] for values in compute_capability_lines(own))
    lines = power[:, None] * slope + np.where(
        np.isinf(intercept), [own.q_min_mvar[row], own.q_max_mvar[row]], intercept
    )
    polygon = np.column_stack([np.interp(power, points[:, 0], points[:, column]) for column in (1, 2)])
    is_inside = ((polygon - lines) * [-1, 1] >= -_TOLERANCE_MVAR).all(axis=1)
    return float(power[np.logical_and.accumulate(is_inside)].max(initial=own.p_max_mw[row]))


def narrow_compensator_ranges(own: Buses, network: TransmissionNetwork) -> TransmissionNetwork:
    """Narrow the range of each compensator whose bus has a lower ``voltage_min_pu`` than in ``own``."""
    generators = network.generators
    if (exponent := generators.q_voltage_exponent) is None:
        return network
    own_pu, lowest_pu = (buses.voltage_min_pu[generators.bus_index].clip(0) for buses in (own, network.buses))
    factor = np.divide(lowest_pu, own_pu, out=np.ones(len(own_pu)), where=lowest_pu < own_pu) ** exponent
    q_min_mvar, q_max_mvar = factor * generators.q_min_mvar, factor * generators.q_max_mvar
    return replace(network, generators=replace(generators, q_min_mvar=q_min_mvar, q_max_mvar=q_max_mvar))
