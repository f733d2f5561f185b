"""A *chain* has the rows that couple one device's outputs over time, for many devices of the same structure."""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray


class RowGroup(NamedTuple):
    """``lower <= (coefficient * P) @ pattern.T <= upper`` in per unit, where an infinite limit is no inequality."""

    pattern: FloatArray  # [row, member]
    coefficient: FloatArray  # [device, member]
    lower: FloatArray  # [device, row]
    upper: FloatArray

    def select_devices(self, is_selected: BoolArray) -> "RowGroup":
        return RowGroup(self.pattern, *(column[is_selected] for column in self[1:]))


@dataclass(frozen=True)
class Chain:
    # [device, member]: rows of the joined network's generators. Member ``k`` is in interval ``k % interval_count``, and
    # the members of one interval are at the same bus.
    members: IntegerArray
    groups: tuple[RowGroup, ...]

    def linearize_rows(self, p_pu: FloatArray) -> tuple[Self, FloatArray]:
        """Return the chain with its coefficients at ``p_pu`` [device, member], and the values [device, row]."""
        return self, self.multiply_jacobian(p_pu)

    def multiply_jacobian(self, step_pu: FloatArray) -> FloatArray:
        return np.hstack([(group.coefficient * step_pu) @ group.pattern.T for group in self.groups])

    def list_group_forces(self, weights: FloatArray) -> list[FloatArray]:
        """Return each group's part of the gradient [device, member] of the rows times ``weights`` [device, row]."""
        parts = np.hsplit(weights, np.cumsum([len(group.pattern) for group in self.groups[:-1]], dtype=int))
        return [group.coefficient * (part @ group.pattern) for group, part in zip(self.groups, parts, strict=True)]

    def stack_limits(self) -> FloatArray:
        """Return [device, row, (lower, upper)]."""
        return np.hstack([np.stack([group.lower, group.upper], axis=2) for group in self.groups])

    def select_devices(self, is_selected: BoolArray) -> Self:
        groups = tuple(group.select_devices(is_selected) for group in self.groups)
        return replace(self, members=self.members[is_selected], groups=groups)

    def omit_unlimited_devices(self) -> Self:
        return self.select_devices(np.isfinite(self.stack_limits()).sum(axis=(1, 2)) > 0)
