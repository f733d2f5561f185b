"""Keeps a feeder's devices where the region's own limits can be reached again in one interval.

An operator's wider limits or stated positions apply to one interval, but the positions that they leave outlast it.
See journal/decisions/contributions.md.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.model.grid import Feeder, FeederConditions, GridSettings
from tdopf.model.switching import build_whole_feeder
from tdopf.results.feeder_case import list_case_states
from tdopf.results.lifecycle import CompiledFeeder
from tdopf.results.standalone_feeder import SOLVER_LOCK, StandaloneProblem, VoltageRange
from tdopf.solver.interface import IterationReport

_SETTING_TOLERANCE = 1e-9
_SAMPLED_VOLTAGE_COUNT = 5


class DeviceReturn(NamedTuple):
    # Positions at which the region's own limits hold. The case's must stay within one interval's moves of them.
    fallback_setting: FloatArray | None = None
    must_exclude: bool = False  # The operator's positions or holds would leave a device too far from any of those.
    needs_voltage: bool = False  # That holds at some bus voltages, and the bus has no last one.


def plan_device_return(
    feeder: Feeder,
    merged: FeederOverrides,
    own: FeederOverrides,
    settings: GridSettings,
    last_voltage_pu: float,
    voltage_limits: VoltageRange,
    observe: Callable[[IterationReport], None],
    *,
    can_limit_moves: bool = True,
) -> DeviceReturn:
    """``merged`` and the region's ``own`` overrides include the initial state. The voltages are the feeder's bus's.

    Nothing is restricted where the region's limits are out of reach whatever the operator has sent.
    Without ``can_limit_moves`` the solve has begun, so rows that need a restriction are excluded.
    """
    whole, settings = build_whole_feeder(feeder), replace(settings, shortage=None)
    conditions, own_conditions = (apply_overrides(whole, each, settings) for each in (merged, own))
    origin = conditions.device_setting
    is_stated = bool((abs(origin - own_conditions.device_setting) > _SETTING_TOLERANCE).any())
    is_wider = _has_wider_limits(conditions, own_conditions)
    if not (len(origin) and own.in_service and (is_stated or is_wider)):
        return DeviceReturn()
    # Otherwise the case itself shows a bus voltage at which the region's limits hold.
    is_unproven = is_wider or not merged.in_service or list_case_states(feeder, merged) != list_case_states(feeder, own)
    columns = {name: values for name, values in own.columns.items() if name != "max_moves"}
    later = replace(own, columns=columns | {"setting": origin})
    lowest, highest = conditions.device_setting_min, conditions.device_setting_max
    own_bounds = apply_overrides(whole, later, settings)
    is_movable_later = own_bounds.device_setting_min < own_bounds.device_setting_max
    is_released = ~is_movable_later & (lowest < highest)
    is_held = is_wider and not is_stated and bool((is_movable_later & (merged.columns.get("hold", 0) == 1)).any())

    def plan_at_voltage(problem: StandaloneProblem) -> DeviceReturn | None:
        """Return None if the region's limits are out of reach at that voltage with or without the rows."""
        if is_unproven and is_released.any():  # The region holds such a device wherever this interval leaves it.
            extremes = (later.columns | {"setting": np.where(is_released, each, origin)} for each in (lowest, highest))
            if not all(problem.is_feasible(replace(later, columns=each)) for each in extremes):
                return DeviceReturn(must_exclude=True) if problem.is_feasible(own) else None
        if problem.is_feasible(replace(later, columns=later.columns | {"hold": np.ones(len(origin))})):
            return DeviceReturn()
        # A held device's distance grows with the load, and an exclusion helps only while the moves still cover it.
        if is_held and not problem.scale_moves(0.5).is_feasible(later) and problem.is_feasible(own):
            return DeviceReturn(must_exclude=True)
        if (setting := problem.find_setting(later)) is not None:
            return DeviceReturn(setting if is_unproven else None)
        # The moves of this interval can cover the first half of the distance.
        setting = problem.scale_moves(2).find_setting(later)
        if setting is not None and merged.in_service:
            limited = replace(merged, columns=merged.columns | {"fallback_setting": setting})
            if _reaches_fallback(whole, limited, setting, settings) and problem.find_setting(limited) is not None:
                return DeviceReturn(setting)
        return DeviceReturn(must_exclude=True) if is_stated and problem.is_feasible(own) else None

    with SOLVER_LOCK:
        problem = StandaloneProblem(CompiledFeeder(feeder), settings, voltage_limits, observe)
        outcome, needs_voltage = None, False
        # The network has had the last voltage, but may be unable to give the bus every one within its limits.
        if is_unproven and not np.isnan(last_voltage_pu):
            outcome = plan_at_voltage(problem.fix_voltage(last_voltage_pu))
        elif is_unproven and (is_stated or is_released.any()):
            for voltage_pu in np.linspace(*voltage_limits, _SAMPLED_VOLTAGE_COUNT).tolist():
                sampled = plan_at_voltage(problem.fix_voltage(voltage_pu))
                needs_voltage |= bool(sampled and sampled.must_exclude)
                if sampled and sampled.fallback_setting is not None:
                    outcome = outcome or sampled
        outcome = outcome or plan_at_voltage(problem) or DeviceReturn()
    if not can_limit_moves and outcome.fallback_setting is not None:
        return DeviceReturn(must_exclude=not _reaches_fallback(whole, merged, outcome.fallback_setting, settings))
    return outcome._replace(needs_voltage=needs_voltage)


def _has_wider_limits(conditions: FeederConditions, own: FeederConditions) -> bool:
    (lower, upper), (own_lower, own_upper) = map(compute_voltage_bounds, (conditions, own))
    scale, own_scale = (
        each.ampacity_scale * (1.0 if each.rating_scale is None else each.rating_scale) for each in (conditions, own)
    )
    return bool((lower < own_lower).any() or (upper > own_upper).any() or np.any(scale > own_scale))


def _reaches_fallback(feeder: Feeder, overrides: FeederOverrides, setting: FloatArray, settings: GridSettings) -> bool:
    """Return whether one more interval leads to ``setting`` from every position that ``overrides`` permit."""
    conditions = apply_overrides(feeder, overrides, settings)
    reach = apply_overrides(feeder, FeederOverrides({"setting": setting}), settings)
    return bool(
        (conditions.device_setting_min >= reach.device_setting_min - _SETTING_TOLERANCE).all()
        and (conditions.device_setting_max <= reach.device_setting_max + _SETTING_TOLERANCE).all()
    )
