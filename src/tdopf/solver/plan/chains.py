"""A *chain* has the rows that couple one device's outputs over time, for many devices of the same structure."""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray


class RowGroup(NamedTuple):
    """``lower <= row <= upper`` in per unit, where an infinite limit is no inequality.

    An interval's *term* is the sum of ``coefficient * P`` over its members. A cumulative group has a row for the sum of
    the terms up to each interval, and any other has one for the change of the term into each advisory interval.
    """

    is_cumulative: bool
    coefficient: FloatArray  # [device, member]
    lower: FloatArray  # [device, row]
    upper: FloatArray

    def multiply_jacobian(self, step_pu: FloatArray) -> FloatArray:
        parts = np.hsplit(self.coefficient * step_pu, self._count_members())
        terms: FloatArray = np.sum(parts, axis=0)
        return terms.cumsum(axis=1) if self.is_cumulative else np.diff(terms, axis=1)

    def compute_forces(self, weights: FloatArray) -> FloatArray:
        """Return the gradient [device, member] of the rows times ``weights`` [device, row]."""
        if self.is_cumulative:
            by_interval = weights[:, ::-1].cumsum(axis=1)[:, ::-1]
        else:
            by_interval = -np.diff(weights, axis=1, prepend=0.0, append=0.0)
        return self.coefficient * np.tile(by_interval, self._count_members())

    def _count_members(self) -> int:
        """Of one interval."""
        member_count: int = self.coefficient.shape[1] // (self.lower.shape[1] + (not self.is_cumulative))
        return member_count

    def select_devices(self, is_selected: BoolArray) -> "RowGroup":
        return RowGroup(self.is_cumulative, *(column[is_selected] for column in self[1:]))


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
        return np.hstack([group.multiply_jacobian(step_pu) for group in self.groups])

    def list_group_forces(self, weights: FloatArray) -> list[FloatArray]:
        """Return each group's part of the gradient [device, member] of the rows times ``weights`` [device, row]."""
        return [group.compute_forces(part) for group, part in zip(self.groups, self.split_rows(weights), strict=True)]

    def split_rows(self, values: np.ndarray) -> list[np.ndarray]:
        """Return each group's part of ``values`` [device, row]."""
        return np.hsplit(values, np.cumsum([group.lower.shape[1] for group in self.groups[:-1]], dtype=int))

    def stack_limits(self) -> FloatArray:
        """Return [device, row, (lower, upper)]."""
        return np.hstack([np.stack([group.lower, group.upper], axis=2) for group in self.groups])

    def select_devices(self, is_selected: BoolArray) -> Self:
        groups = tuple(group.select_devices(is_selected) for group in self.groups)
        return replace(self, members=self.members[is_selected], groups=groups)

    def omit_unlimited_devices(self) -> Self:
        return self.select_devices(np.isfinite(self.stack_limits()).sum(axis=(1, 2)) > 0)
