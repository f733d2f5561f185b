"""One feeder solved alone, to find what its operator's rows cause."""

import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from math import ceil

import numpy as np

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.model.arrays import FloatArray
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.forecast import FeederOverrides
from tdopf.model.grid import Feeder, FeederConditions, GridSettings
from tdopf.results.feeder_case import prepare_feeder
from tdopf.results.lifecycle import CompiledFeeder, LoadedFeeder
from tdopf.solver.interface import IterationReport, SolveError
from tdopf.solver.master.diagnosis import is_feasible
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.serial_pool import SerialPool

_VOLTAGE_TOLERANCE_PU = 1e-4
_SUPPLY_CASE = """
function mpc = supply
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 {1!r} {0!r}];
mpc.gen = [1 0 0 1000 -1000 1 100 1 1000 -1000];
mpc.branch = [];
mpc.gencost = [2 0 0 2 1 0];
"""
SOLVER_LOCK = threading.Lock()  # The feeder solvers of a process share scratch memory.

VoltageRange = tuple[float, float]


@dataclass(frozen=True, slots=True)
class StandaloneProblem:
    """A feeder on a bus whose voltage is free within ``voltage_range``."""

    model: CompiledFeeder
    settings: GridSettings
    voltage_range: VoltageRange
    observe: Callable[[IterationReport], None]

    def fix_voltage(self, voltage_pu: float) -> "StandaloneProblem":
        voltage_pu = min(max(voltage_pu, self.voltage_range[0]), self.voltage_range[1])
        return replace(self, voltage_range=(voltage_pu - _VOLTAGE_TOLERANCE_PU, voltage_pu + _VOLTAGE_TOLERANCE_PU))

    def scale_moves(self, factor: float) -> "StandaloneProblem":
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


def fails_only_with_rows(
    feeder: Feeder,
    merged: FeederOverrides,
    own: FeederOverrides,
    settings: GridSettings,
    voltage_limits: VoltageRange,
    observe: Callable[[IterationReport], None],
) -> bool:
    """Return whether some bus voltage and dispatch serve all load with ``own``, and none with ``merged``."""
    with SOLVER_LOCK:
        problem = StandaloneProblem(CompiledFeeder(feeder), replace(settings, shortage=None), voltage_limits, observe)
        return not problem.is_feasible(merged) and problem.is_feasible(own)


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
