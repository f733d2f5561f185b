"""Keeps a feeder's bus at a voltage from which the region's own limits can be reached again in one interval.

With ``max_voltage_change_pu``, the voltage that an operator's wider limits permit outlasts them.
See journal/bugs/wider-limit-strands-bus-voltage.md.
"""

from collections.abc import Callable
from dataclasses import replace
from math import inf, isfinite

from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.model.grid import Feeder, GridSettings
from tdopf.model.switching import build_whole_feeder
from tdopf.results.device_return import has_wider_limits
from tdopf.results.lifecycle import CompiledFeeder
from tdopf.results.standalone_feeder import SOLVER_LOCK, StandaloneProblem, VoltageRange
from tdopf.solver.interface import IterationReport

_MARGIN_FRACTION = 0.5  # Of the limit of change. The rest allows for the next interval's loads.
_SEARCH_TOLERANCE_FRACTION = 0.25  # Likewise.


def find_voltage_bounds(
    feeder: Feeder,
    merged: FeederOverrides,
    own: FeederOverrides,
    settings: GridSettings,
    voltage_limits: VoltageRange,
    observe: Callable[[IterationReport], None],
    *,
    reachable_pu: VoltageRange,
    max_change_pu: float,
) -> VoltageRange | None:
    """Return bounds on the bus's voltage, of which one can be infinite; None if ``reachable_pu`` needs none.

    Nothing is restricted if the region's limits are out of reach already, or if the operator's rows need more.
    """
    whole, settings = build_whole_feeder(feeder), replace(settings, shortage=None)
    if not (own.in_service and has_wider_limits(*(apply_overrides(whole, each, settings) for each in (merged, own)))):
        return None
    margin_pu, tolerance_pu = _MARGIN_FRACTION * max_change_pu, _SEARCH_TOLERANCE_FRACTION * max_change_pu

    def is_feasible(overrides: FeederOverrides, *ends_pu: float) -> bool:
        return replace(problem, voltage_range=(min(ends_pu), max(ends_pu))).is_feasible(overrides)

    def find_bound(sign: int, inner_pu: float, outer_pu: float, limit_pu: float) -> float:
        """Bisect for the furthest voltage at which ``own`` is feasible, from ``inner_pu`` toward ``limit_pu``."""
        outer_pu -= sign * margin_pu
        if sign * (outer_pu - inner_pu) <= 0 or is_feasible(own, outer_pu, limit_pu):
            return sign * inf
        if not is_feasible(own, inner_pu, limit_pu):
            return sign * inf
        while abs(outer_pu - inner_pu) > tolerance_pu:
            middle_pu = (inner_pu + outer_pu) / 2
            inner_pu, outer_pu = (
                (middle_pu, outer_pu) if is_feasible(own, middle_pu, limit_pu) else (inner_pu, middle_pu)
            )
        return inner_pu + sign * margin_pu

    with SOLVER_LOCK:
        problem = StandaloneProblem(CompiledFeeder(feeder), settings, voltage_limits, observe)
        lowest_pu, highest_pu = reachable_pu
        bounds_pu = (
            find_bound(-1, highest_pu, lowest_pu, voltage_limits[0]),
            find_bound(1, lowest_pu, highest_pu, voltage_limits[1]),
        )
        if bounds_pu == (-inf, inf):
            return None
        return bounds_pu if is_feasible(merged, max(bounds_pu[0], lowest_pu), min(bounds_pu[1], highest_pu)) else None


def select_checked_voltage(bounds_pu: VoltageRange, last_voltage_pu: float, max_change_pu: float) -> float:
    """Return the voltage at which the devices' return is checked. A bound counts on their moves at its own voltage."""
    margin_pu, (lowest_pu, highest_pu) = _MARGIN_FRACTION * max_change_pu, bounds_pu
    edges_pu = list(filter(isfinite, (lowest_pu + margin_pu, highest_pu - margin_pu)))
    return min(edges_pu, key=lambda edge_pu: abs(edge_pu - last_voltage_pu), default=last_voltage_pu)
