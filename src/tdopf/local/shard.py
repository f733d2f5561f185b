"""The feeders of one local process. Each method takes one value per feeder first, and returns one per feeder."""

from collections.abc import Sequence

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.model.grid import Feeder, GridSettings
from tdopf.results.pipeline import FeederResult, release_feeder
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import FeederCommand
from tdopf.solver.serial_pool import SerialPool


class FeederShard:
    def __init__(self, feeders: Sequence[Feeder], settings: GridSettings) -> None:
        self._feeders, self._settings = feeders, settings
        self._solvers = [FeederSolver(feeder) for feeder in feeders]
        self._conditions = [feeder.conditions for feeder in feeders]
        self._warm_starts: list[FloatArray | None] = [None] * len(feeders)

    def begin_case(self, overrides: list[FeederOverrides]) -> list[None]:
        for index, feeder in enumerate(self._feeders):
            self._conditions[index] = apply_overrides(feeder, overrides[index], self._settings)
            self._solvers[index].begin_case(self._conditions[index], self._warm_starts[index])
        return [None] * len(overrides)

    def execute_command(self, rows: FloatArray, command: FeederCommand) -> FloatArray:
        return SerialPool(self._solvers).exchange(command, rows)

    def describe_violations(self, is_selected: BoolArray) -> list[str]:
        return [solver.describe_violation() if is_selected[index] else "" for index, solver in enumerate(self._solvers)]

    def compute_admitting_limits(self, is_selected: BoolArray) -> list[tuple[float, ...]]:
        return [
            solver.compute_admitting_limits() if is_selected[index] else ()
            for index, solver in enumerate(self._solvers)
        ]

    def release_solutions(self, bus_voltage_pu: FloatArray, base_mva: float) -> list[tuple[FeederResult, bytes]]:
        """Encode and verify the converged solutions, and keep them as the next case's warm starts."""
        self._warm_starts = [solver.get_warm_start() for solver in self._solvers]
        cases = zip(self._feeders, self._conditions, self._solvers, bus_voltage_pu.tolist(), strict=True)
        return [
            release_feeder(feeder, conditions, solver.get_solution(), voltage, base_mva)
            for feeder, conditions, solver, voltage in cases
        ]
