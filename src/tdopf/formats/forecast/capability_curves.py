"""The reactive limits of the generators that a forecast moves outside the model's range of active power or voltage."""

from dataclasses import replace

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.capability import compute_curve_range
from tdopf.model.curve_fitting import fit_capability_lines, list_moved_generators
from tdopf.model.transmission import Buses, Generators, TransmissionNetwork

_LISTED_GENERATOR_COUNT = 8


def refit_capability_curves(
    own: Generators, generators: Generators, problems: ProblemList
) -> tuple[Generators, list[str]]:
    """End each range with its curve, and fit the lines of one that is disjoint from ``own``'s; also return warnings."""
    if not own.curve_points:
        return generators, []
    p_mw, disjoint_rows, warnings = np.array([generators.p_min_mw, generators.p_max_mw]), [], []
    for row in list_moved_generators(own, generators.in_service, p_mw):
        lowest, highest = compute_curve_range(own.curve_points[row])
        lowest, highest = min(lowest, own.p_min_mw[row]), max(highest, own.p_max_mw[row])
        if not lowest <= p_mw[0, row] <= highest:
            problems.add(
                f"gen.{row + 1}: it must run at {p_mw[0, row]:g} MW, but its capability curve covers {lowest:g} to "
                f"{highest:g} MW"
            )
            continue
        if p_mw[1, row] > highest:
            p_mw[1, row] = highest
            warnings.append(f"gen.{row + 1} is limited to {highest:g} MW, where its capability curve ends")
        if p_mw[0, row] >= own.p_max_mw[row] or p_mw[1, row] <= own.p_min_mw[row]:
            disjoint_rows.append(row)
    if (omitted_count := len(warnings) - _LISTED_GENERATOR_COUNT) > 0:
        warnings[_LISTED_GENERATOR_COUNT:] = [f"{omitted_count} more generators are limited where their curves end"]
    return fit_capability_lines(replace(generators, p_max_mw=p_mw[1]), disjoint_rows, p_mw), warnings


def narrow_compensator_ranges(own: Buses, network: TransmissionNetwork) -> TransmissionNetwork:
    """Narrow the range of each compensator whose bus has a lower ``voltage_min_pu`` than in ``own``."""
    generators = network.generators
    if (exponent := generators.q_voltage_exponent) is None:
        return network
    own_pu, lowest_pu = (buses.voltage_min_pu[generators.bus_index].clip(0) for buses in (own, network.buses))
    factor = np.divide(lowest_pu, own_pu, out=np.ones(len(own_pu)), where=lowest_pu < own_pu) ** exponent
    q_min_mvar, q_max_mvar = factor * generators.q_min_mvar, factor * generators.q_max_mvar
    return replace(network, generators=replace(generators, q_min_mvar=q_min_mvar, q_max_mvar=q_max_mvar))
