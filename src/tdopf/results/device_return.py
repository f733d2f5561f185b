"""Keeps a feeder's devices where the region's own limits can be reached again in one interval.

An operator's wider limits or stated positions apply to one interval, but the positions that they leave outlast it.
See journal/decisions/contributions.md.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from math import ceil
from typing import NamedTuple

import numpy as np

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.model.arrays import FloatArray
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.model.grid import Feeder, FeederConditions, GridSettings
from tdopf.model.switching import build_whole_feeder
from tdopf.results.feeder_case import list_case_states, prepare_feeder
from tdopf.results.lifecycle import CompiledFeeder, LoadedFeeder
from tdopf.solver.interface import IterationReport, SolveError
from tdopf.solver.master.diagnosis import is_feasible
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.serial_pool import SerialPool

_SETTING_TOLERANCE = 1e-9
_VOLTAGE_TOLERANCE_PU = 1e-4
_SAMPLED_VOLTAGE_COUNT = 5
_SUPPLY_CASE = """
function mpc = supply
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 {1!r} {0!r}];
mpc.gen = [1 0 0 1000 -1000 1 100 1 1000 -1000];
mpc.branch = [];
mpc.gencost = [2 0 0 2 1 0];
"""
_SOLVER_LOCK = threading.Lock()  # The feeder solvers of a process share scratch memory.

VoltageRange = tuple[float, float]


class DeviceReturn(NamedTuple):
    # Positions at which the region's own limits hold. The case's must stay within one interval's moves of them.
    fallback_setting: FloatArray | None = None
    must_exclude: bool = False  # The operator's positions or holds would leave a device too far from any of those.


@dataclass(frozen=True, slots=True)
class _StandaloneProblem:
    """A feeder on a bus whose voltage is free within ``voltage_range``."""

    model: CompiledFeeder
    settings: GridSettings
    voltage_range: VoltageRange
    observe: Callable[[IterationReport], None]

    def fix_voltage(self, voltage_pu: float) -> "_StandaloneProblem":
        voltage_pu = min(max(voltage_pu, self.voltage_range[0]), self.voltage_range[1])
        return replace(self, voltage_range=(voltage_pu - _VOLTAGE_TOLERANCE_PU, voltage_pu + _VOLTAGE_TOLERANCE_PU))

    def scale_moves(self, factor: float) -> "_StandaloneProblem":
        """Multiply the move limits by ``factor``, rounding up."""
        taps, capacitors = (
            ceil(factor * each) for each in (self.settings.max_tap_moves, self.settings.max_capacitor_moves)
        )
        return replace(self, settings=replace(self.settings, max_tap_moves=taps, max_capacitor_moves=capacitors))

    def is_feasible(self, overrides: FeederOverrides) -> bool:
        """Devices that can move are continuous."""
        network, pool = parse_matpower(_SUPPLY_CASE.format(*self.voltage_range), "supply"), self._open_pool(overrides)
        return is_feasible(network, [self.model.feeder.name], [1], pool[0], DEFAULT_OPTIONS, observe=self.observe)

    def find_setting(self, overrides: FeederOverrides) -> FloatArray | None:
        """Return whole positions at which the feeder is within its limits."""
        if self.is_feasible(overrides):
            network = parse_matpower(_SUPPLY_CASE.format(*self.voltage_range), "supply")
            pool, feeder = self._open_pool(overrides)
            with suppress(SolveError):
                solve_two_stage(network, [feeder.name], [1], pool, observe_iteration=self.observe, is_ramp_limited=True)
                return feeder.solver.get_solution().device_setting
        return None

    def _open_pool(self, overrides: FeederOverrides) -> tuple[SerialPool, LoadedFeeder]:
        """Emergency limits are hard here, since a bus voltage that the network cannot give may make them so."""
        settings = replace(self.settings, emergency_limits=None)
        (feeder := LoadedFeeder(self.model)).begin_case(overrides, settings, None)
        if limits := self.settings.emergency_limits:
            conditions = prepare_feeder(self.model.feeder, overrides, settings).conditions
            feeder.solver.begin_case(_widen_limits(conditions, limits), None)
        return SerialPool([feeder.solver]), feeder


def plan_device_return(
    feeder: Feeder,
    merged: FeederOverrides,
    own: FeederOverrides,
    settings: GridSettings,
    last_voltage_pu: float,
    voltage_limits: VoltageRange,
    observe: Callable[[IterationReport], None],
) -> DeviceReturn:
    """``merged`` and the region's ``own`` overrides include the initial state. The voltages are the feeder's bus's.

    Nothing is restricted where the region's limits are out of reach whatever the operator has sent.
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

    def plan_at_voltage(problem: _StandaloneProblem) -> DeviceReturn | None:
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
            if _reaches_fallback(whole, limited, settings) and problem.find_setting(limited) is not None:
                return DeviceReturn(setting)
        return DeviceReturn(must_exclude=True) if is_stated and problem.is_feasible(own) else None

    with _SOLVER_LOCK:
        problem = _StandaloneProblem(CompiledFeeder(feeder), settings, voltage_limits, observe)
        outcome = None
        # The network has had the last voltage, but may be unable to give the bus every one within its limits.
        if is_unproven and not np.isnan(last_voltage_pu):
            outcome = plan_at_voltage(problem.fix_voltage(last_voltage_pu))
        elif is_unproven and (is_stated or is_released.any()):
            for voltage_pu in np.linspace(*voltage_limits, _SAMPLED_VOLTAGE_COUNT).tolist():
                sampled = plan_at_voltage(problem.fix_voltage(voltage_pu))
                if sampled and sampled.must_exclude:
                    return sampled
                if sampled and sampled.fallback_setting is not None:
                    outcome = outcome or sampled
        return outcome or plan_at_voltage(problem) or DeviceReturn()


def _widen_limits(conditions: FeederConditions, limits: EmergencyLimits) -> FeederConditions:
    margin_pu, by_port = conditions.voltage_margin_pu, conditions.port_voltage_limits_pu
    lower, upper = limits.voltage_min_pu - margin_pu, limits.voltage_max_pu + margin_pu
    if by_port is not None:
        by_port = np.array([np.minimum(by_port[0], lower), np.maximum(by_port[1], upper)])
    return replace(
        conditions,
        voltage_min_pu=min(conditions.voltage_min_pu, lower),
        voltage_max_pu=max(conditions.voltage_max_pu, upper),
        port_voltage_limits_pu=by_port,
        ampacity_scale=conditions.ampacity_scale * limits.rating_scale,
    )


def _has_wider_limits(conditions: FeederConditions, own: FeederConditions) -> bool:
    (lower, upper), (own_lower, own_upper) = map(compute_voltage_bounds, (conditions, own))
    scale, own_scale = (
        each.ampacity_scale * (1.0 if each.rating_scale is None else each.rating_scale) for each in (conditions, own)
    )
    return bool((lower < own_lower).any() or (upper > own_upper).any() or np.any(scale > own_scale))


def _reaches_fallback(feeder: Feeder, overrides: FeederOverrides, settings: GridSettings) -> bool:
    """Return whether one more interval leads to ``fallback_setting`` from every position that ``overrides`` permit."""
    conditions = apply_overrides(feeder, overrides, settings)
    fallback = FeederOverrides({"setting": overrides.columns["fallback_setting"]})
    reach = apply_overrides(feeder, fallback, settings)
    return bool(
        (conditions.device_setting_min >= reach.device_setting_min - _SETTING_TOLERANCE).all()
        and (conditions.device_setting_max <= reach.device_setting_max + _SETTING_TOLERANCE).all()
    )
