"""The master's primal-dual iterate, and step lengths along a direction."""

from dataclasses import dataclass

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.linalg.primitives import select_larger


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


def compute_step_lengths(iterate: MasterIterate, direction: MasterIterate, fraction: float) -> tuple[float, float]:
    """Return the largest primal and dual lengths, at most 1, that reduce no s or z by more than ``fraction`` of it."""
    return (
        _compute_step_length(iterate.s, direction.s, float(fraction)),
        _compute_step_length(iterate.z, direction.z, float(fraction)),
    )


@compile_kernel
def _compute_step_length(values: FloatArray, steps: FloatArray, fraction: float) -> float:
    decrease = fraction
    for row in range(len(values)):
        ratio = -steps[row] / values[row]
        decrease = select_larger(decrease, ratio if ratio > fraction else fraction)  # Ignores NaN.
    return fraction / decrease
