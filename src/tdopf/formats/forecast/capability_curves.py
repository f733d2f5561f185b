"""The reactive limits of the generators that a forecast moves outside the model's range of active power."""

from dataclasses import replace

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.capability import compute_curve_range, extend_reactive_ranges, list_moved_curves
from tdopf.model.transmission import Generators

_LISTED_GENERATOR_COUNT = 8


def limit_to_capability_curves(
    own: Generators, generators: Generators, problems: ProblemList
) -> tuple[Generators, list[str]]:
    """End each range of P with its curve, and give it the curve's range of Q; also return warnings."""
    if not own.curve_points:
        return generators, []
    p_mw, warnings = np.array([generators.p_min_mw, generators.p_max_mw]), []
    for row, points in list_moved_curves(own, generators).items():
        lowest, highest = compute_curve_range(points)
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
    if (omitted_count := len(warnings) - _LISTED_GENERATOR_COUNT) > 0:
        warnings[_LISTED_GENERATOR_COUNT:] = [f"{omitted_count} more generators are limited where their curves end"]
    return extend_reactive_ranges(own, replace(generators, p_max_mw=p_mw[1])), warnings
