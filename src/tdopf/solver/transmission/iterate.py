"""The master's primal-dual iterate, and step lengths along a direction."""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.complementarity import step_pairs
from tdopf.solver.linalg.primitives import select_larger
from tdopf.solver.linalg.tasks import TASK_COUNT, TaskRunner, compile_tasks, select_range
from tdopf.solver.linalg.vectors import add_multiple


@dataclass(frozen=True, slots=True)
class MasterIterate:
    """A primal-dual point, or a direction. ``formulation.py`` defines the order of the entries."""

    x: FloatArray
    y: FloatArray  # [bus, (P, Q)] balance multipliers: cost_scale times the price in $/h per unit of load.
    s: FloatArray  # Slack of each inequality.
    z: FloatArray  # Multiplier of each inequality.
    priced_count: int = 0  # The last entries of ``x`` are this many priced variables.

    @property
    def angle(self) -> FloatArray:
        return self.x[0 : self.y.size : 2]

    @property
    def voltage(self) -> FloatArray:
        return self.x[1 : self.y.size : 2]

    @property
    def generation(self) -> FloatArray:
        """A view of ``x`` as [generator, (P, Q, epigraph)]."""
        return self.x[self.y.size : len(self.x) - self.priced_count].reshape(-1, 3)

    def copy(self) -> "MasterIterate":
        return MasterIterate(self.x.copy(), self.y.copy(), self.s.copy(), self.z.copy(), self.priced_count)

    def add_multiple(self, factor: float, other: "MasterIterate") -> "MasterIterate":
        """Return ``self + factor * other``."""
        return MasterIterate(
            self.x + factor * other.x,
            self.y + factor * other.y,
            self.s + factor * other.s,
            self.z + factor * other.z,
            self.priced_count,
        )


def compute_step_lengths(
    runner: TaskRunner, iterate: MasterIterate, direction: MasterIterate, fraction: float
) -> tuple[float, float]:
    """Return the largest primal and dual lengths, at most 1, that reduce no s or z by more than ``fraction`` of it."""
    decreases = np.empty((2, TASK_COUNT))
    runner.run_tasks(_find_decreases, iterate.s, iterate.z, direction.s, direction.z, float(fraction), decreases)
    primal, dual = decreases.tolist()
    return fraction / max(primal), fraction / max(dual)


def move_iterate(
    runner: TaskRunner, start: MasterIterate, direction: MasterIterate, length: float, barrier: float
) -> MasterIterate:
    """Return the end of a step. See ``step_pairs``."""
    x, y, s, z = map(np.empty_like, (start.x, start.y, start.s, start.z))
    end = MasterIterate(x, y, s, z, start.priced_count)
    runner.run_tasks(add_multiple, start.x, float(length), direction.x, end.x)
    runner.run_tasks(add_multiple, start.y.reshape(-1), float(length), direction.y.reshape(-1), end.y.reshape(-1))
    runner.run_tasks(
        _move_pairs, start.s, start.z, direction.s, direction.z, float(length), float(barrier), end.s, end.z
    )
    return end


@compile_tasks
def _find_decreases(
    task: int, s: FloatArray, z: FloatArray, ds: FloatArray, dz: FloatArray, fraction: float, decreases: FloatArray
) -> None:
    rows = select_range(task, len(s))
    part = slice(rows.start, rows.stop)
    decreases[0, task] = _find_decrease(s[part], ds[part], fraction)
    decreases[1, task] = _find_decrease(z[part], dz[part], fraction)


@compile_inline
def _find_decrease(values: FloatArray, steps: FloatArray, fraction: float) -> float:
    """Return the largest relative decrease, or ``fraction`` if that is larger."""
    decrease = fraction
    for row in range(len(values)):
        ratio = -steps[row] / values[row]
        decrease = select_larger(decrease, ratio if ratio > fraction else fraction)  # Ignores NaN.
    return decrease


@compile_tasks
def _move_pairs(
    task: int,
    s: FloatArray,
    z: FloatArray,
    ds: FloatArray,
    dz: FloatArray,
    length: float,
    barrier: float,
    end_s: FloatArray,
    end_z: FloatArray,
) -> None:
    rows = select_range(task, len(s))
    for row in select_range(task, len(s)):
        end_s[row], end_z[row] = s[row], z[row]
    part = slice(rows.start, rows.stop)
    step_pairs(end_s[part], end_z[part], ds[part], dz[part], length, length, barrier)
