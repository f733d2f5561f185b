"""The reactive limits of the generators that a forecast moves outside the model's range of active power or voltage."""

from dataclasses import replace

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.capability import inscribe_capability_curve
from tdopf.model.transmission import Buses, Generators, TransmissionNetwork

_LISTED_GENERATOR_COUNT = 8


def refit_capability_curves(
    own: Generators, generators: Generators, problems: ProblemList
) -> tuple[Generators, list[str]]:
    """Inscribe each curve again whose range in ``generators`` leaves that in ``own``; also return warnings."""
    if not own.curve_points:
        return generators, []
    p_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    q_mvar, warnings = np.array([own.q_min_mvar, own.q_max_mvar]), []
    curves = np.zeros((len(own.bus_index), 6)) if own.capability_curve is None else own.capability_curve.copy()
    is_moved = generators.in_service & ((p_mw[0] < own.p_min_mw) | (p_mw[1] > own.p_max_mw))
    for row in sorted(own.curve_points.keys() & np.flatnonzero(is_moved).tolist()):
        points = own.curve_points[row]
        lowest, highest = min(points[0, 0], 0.0, own.p_min_mw[row]), max(points[-1, 0], 0.0, own.p_max_mw[row])
        if not lowest <= p_mw[0, row] <= highest:
            problems.add(
                f"gen.{row + 1}: it must run at {p_mw[0, row]:g} MW, but its capability curve covers {lowest:g} to "
                f"{highest:g} MW"
            )
            continue
        if p_mw[1, row] > highest:
            p_mw[1, row] = highest
            warnings.append(f"gen.{row + 1} is limited to {highest:g} MW by the end of its capability curve")
        q_mvar[0, row], q_mvar[1, row], curves[row] = inscribe_capability_curve(points, *p_mw[:, row])
        if generators.terminal_limit_mw is not None and generators.terminal_limit_mw[row] < np.inf:
            reserved_mvar = max(abs(own.q_min_mvar[row]), abs(own.q_max_mvar[row]))  # Within that limit.
            q_mvar[:, row] = max(q_mvar[0, row], -reserved_mvar), min(q_mvar[1, row], reserved_mvar)
    if (omitted_count := len(warnings) - _LISTED_GENERATOR_COUNT) > 0:
        warnings[_LISTED_GENERATOR_COUNT:] = [f"{omitted_count} more generators are limited by their capability curves"]
    generators = replace(generators, p_max_mw=p_mw[1], q_min_mvar=q_mvar[0], q_max_mvar=q_mvar[1])
    return replace(generators, capability_curve=curves if curves.any() else None), warnings


def narrow_compensator_ranges(own: Buses, network: TransmissionNetwork) -> TransmissionNetwork:
    """Narrow the range of each compensator whose bus has a lower ``voltage_min_pu`` than in ``own``."""
    generators = network.generators
    if (exponent := generators.q_voltage_exponent) is None:
        return network
    own_pu, lowest_pu = (buses.voltage_min_pu[generators.bus_index].clip(0) for buses in (own, network.buses))
    factor = np.divide(lowest_pu, own_pu, out=np.ones(len(own_pu)), where=lowest_pu < own_pu) ** exponent
    q_min_mvar, q_max_mvar = factor * generators.q_min_mvar, factor * generators.q_max_mvar
    return replace(network, generators=replace(generators, q_min_mvar=q_min_mvar, q_max_mvar=q_max_mvar))
