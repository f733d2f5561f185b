"""The linear models of flows and voltages after an outage, as a table that passes and warm starts carry.

A *monitor* is a terminal, or ``terminal_count + 4 * bus + 2 * is_upper`` for a voltage limit. ``monitor >> 1`` is its
*element*, which has one excess. A row's *value* is a complex function of the intact network's state:

    own + sum(factor * (P, Q) of the lost element) + offset

``own`` is the terminal's power, the voltage for an upper limit, or minus the voltage for a lower one, whose value is
then ``VOLTAGE_MIRROR_PU`` less the voltage. So every row limits a magnitude from above.
"""

from dataclasses import dataclass, fields
from typing import Self

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray

VOLTAGE_MIRROR_PU = 2.0
_OUTAGE_BITS = 22


@dataclass(frozen=True, slots=True)
class OutageRows:
    """In per unit. The rows of an element are adjacent, with the worst first."""

    outage: IntegerArray  # As in ``model/screening.py``.
    monitor: IntegerArray
    factor: ComplexArray  # [row, end of the lost branch, (P, Q)]. A lost generator is end 0.
    offset: ComplexArray
    limit: FloatArray  # The limit is this plus ``limit_slope`` times the voltage of the terminal's bus.
    limit_slope: FloatArray

    def __len__(self) -> int:
        return len(self.outage)

    def select_rows(self, rows: IntegerArray | BoolArray) -> Self:
        return type(self)(*(getattr(self, column.name)[rows] for column in fields(self)))

    def encode_table(self) -> FloatArray:
        """Return one row of floats for each row."""
        values = np.column_stack([self.factor.reshape(-1, 4), self.offset]).view(np.float64)
        return np.column_stack([self.outage, self.monitor, self.limit, self.limit_slope, values])

    @classmethod
    def decode_table(cls, table: FloatArray) -> Self:
        (outage, monitor), values = table[:, :2].T.astype(np.int64), table[:, 4:].copy().view(np.complex128)
        return cls(outage, monitor, values[:, :4].reshape(-1, 2, 2), values[:, 4], table[:, 2], table[:, 3])


TABLE_WIDTH = 14
NO_ROWS = OutageRows.decode_table(np.empty((0, TABLE_WIDTH)))


def compute_pair_keys(outage: IntegerArray, monitor: IntegerArray) -> IntegerArray:
    return monitor << _OUTAGE_BITS | outage


def encode_voltage_monitors(terminal_count: int, bus: IntegerArray, is_upper: BoolArray) -> IntegerArray:
    return terminal_count + 4 * bus + 2 * is_upper


def decode_voltage_monitors(terminal_count: int, monitor: IntegerArray) -> tuple[IntegerArray, FloatArray]:
    """Return each monitor's bus, and 1 for an upper limit or -1 for a lower one."""
    bus, remainder = np.divmod(monitor - terminal_count, 4)
    return bus, remainder - 1.0
