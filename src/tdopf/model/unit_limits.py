"""The division of a generating unit's permanent limit among its machines in service."""

import math
from dataclasses import replace

import numpy as np

from tdopf.model.errors import InputError
from tdopf.model.transmission import TransmissionNetwork

_ROUNDING_TOLERANCE = 1e-9  # Relative.
_LISTED_UNIT_COUNT = 8


def apply_unit_limits(network: TransmissionNetwork) -> tuple[TransmissionNetwork, list[str]]:
    """Narrow the ranges of active power until their sums meet each limit; also return warnings about those.

    Each machine keeps the output at which it must run, and the same fraction of its remaining range. Raise
    ``InputError`` if those outputs and the ranges of reactive power exceed a limit.
    """
    generators, problems, warnings = network.generators, [], []
    if not generators.unit_limits:
        return network, []
    bounds_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    for unit in generators.unit_limits:
        rows = unit.generator_index[generators.in_service[unit.generator_index]]
        names = ", ".join(f"gen.{row + 1}" for row in rows)
        q_mvar = max(abs(generators.q_min_mvar[rows].sum()), abs(generators.q_max_mvar[rows].sum()))
        q_mvar, symbol = (0.0, "MW") if unit.is_active_power else (q_mvar, "MVA")
        required_mw = np.clip(0.0, *bounds_mw[:, rows])
        if (required_mva := math.hypot(required_mw.sum(), q_mvar)) > unit.limit_mva * (1 + _ROUNDING_TOLERANCE):
            problems.append(
                f"{unit.label}: its machines ({names}) need {required_mva:g} {symbol} at their least output, but its "
                f"permanent limit allows {unit.limit_mva:g} {symbol}"
            )
            continue
        limit_mw = max(math.sqrt(max(unit.limit_mva**2 - q_mvar**2, 0.0)), abs(required_mw.sum()))
        for sign, bound_mw in zip((-1, 1), bounds_mw, strict=True):
            if sign * bound_mw[rows].sum() > limit_mw * (1 + _ROUNDING_TOLERANCE):
                weights = np.nan_to_num(np.abs(bound_mw[rows] - required_mw), posinf=unit.limit_mva)
                bound_mw[rows] = required_mw + (sign * limit_mw - required_mw.sum()) * weights / weights.sum()
                warnings.append(f"the permanent limit of {unit.label} limits the sum of {names} to {limit_mw:g} MW")
    if problems:
        raise InputError(*problems)
    warnings = list(dict.fromkeys(warnings))
    if (omitted_count := len(warnings) - _LISTED_UNIT_COUNT) > 0:
        warnings[_LISTED_UNIT_COUNT:] = [f"{omitted_count} more permanent limits of units limit their machines"]
    return replace(network, generators=replace(generators, p_min_mw=bounds_mw[0], p_max_mw=bounds_mw[1])), warnings
