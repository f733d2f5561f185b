"""The linear models of flows and voltages after an outage, as a table that passes and warm starts carry.

A *monitor* is a terminal, or ``terminal_count + 4 * bus + 2 * is_upper`` for a voltage limit. ``monitor >> 1`` is its
*element*, which has one excess. A row's *value* is a complex function of the intact network's state:

    own + sum(factor * (P, Q) of the lost element) + correction . x + offset

``own`` is the terminal's power, the voltage for an upper limit, or minus the voltage for a lower one, whose value is
then ``VOLTAGE_MIRROR_PU`` less the voltage. So every row limits a magnitude from above.
"""

from collections.abc import Sequence
from dataclasses import dataclass, fields
from typing import Self

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray

VOLTAGE_MIRROR_PU = 2.0
_OUTAGE_BITS = 32
SLOT_COUNT = 8
_TABLE_WIDTH = 16


@dataclass(frozen=True, slots=True)
class OutageRows:
    """In per unit. Among the rows of an element, the worst and those that bind come first."""

    outage: IntegerArray  # As in ``model/screening.py``.
    monitor: IntegerArray
    factor: ComplexArray  # [row, end of the lost branch, (P, Q)]. A lost generator is end 0.
    offset: ComplexArray
    limit: FloatArray  # The limit is this plus ``limit_slope`` times the voltage of the terminal's bus.
    limit_slope: FloatArray
    slot: (
        IntegerArray  # 0 for a pair's latest model. Its earlier ones, the *cuts*, have distinct slots below SLOT_COUNT.
    )
    is_exact: BoolArray  # It has the gradient of its outage's solution, and not that of the intact network's Jacobian.
    correction: sparse.csr_array  # [row, variable of a bus or a generator], complex.

    def __len__(self) -> int:
        return len(self.outage)

    def select_rows(self, rows: IntegerArray | BoolArray) -> Self:
        return type(self)(*(getattr(self, column.name)[rows] for column in fields(self)))

    @classmethod
    def concatenate_rows(cls, tables: Sequence[Self]) -> Self:
        names = [column.name for column in fields(cls) if column.name != "correction"]
        columns = {name: np.concatenate([getattr(each, name) for each in tables]) for name in names}
        return cls(**columns, correction=sparse.vstack([each.correction for each in tables], format="csr"))

    def encode_rows(self) -> FloatArray:
        values, entries = np.column_stack([self.factor.reshape(-1, 4), self.offset]), self.correction.tocoo()
        table = np.column_stack(
            [self.outage, self.monitor, self.slot, self.is_exact, self.limit, self.limit_slope, values.view(float)]
        )
        terms = np.column_stack([*entries.coords, entries.data.real, entries.data.imag])
        return np.concatenate([entries.shape, table.ravel(), terms.ravel()])

    @classmethod
    def decode_rows(cls, stored: FloatArray) -> Self:
        shape = int(stored[0]), int(stored[1])
        table, terms = np.split(stored[2:], [_TABLE_WIDTH * shape[0]])
        table, (row, variable, real, imaginary) = table.reshape(-1, _TABLE_WIDTH), terms.reshape(-1, 4).T
        (outage, monitor, slot), values = table[:, :3].T.astype(np.int64), table[:, 6:].copy().view(complex)
        correction = sparse.csr_array((real + 1j * imaginary, (row.astype(np.int64), variable.astype(np.int64))), shape)
        factor, offset = values[:, :4].reshape(-1, 2, 2), values[:, 4]
        return cls(outage, monitor, factor, offset, table[:, 4], table[:, 5], slot, table[:, 3] > 0, correction)


NO_ROWS = OutageRows.decode_rows(np.zeros(2))


def compute_pair_keys(outage: IntegerArray, monitor: IntegerArray) -> IntegerArray:
    return monitor << _OUTAGE_BITS | outage


def encode_voltage_monitors(terminal_count: int, bus: IntegerArray, is_upper: BoolArray) -> IntegerArray:
    return terminal_count + 4 * bus + 2 * is_upper


def decode_voltage_monitors(terminal_count: int, monitor: IntegerArray) -> tuple[IntegerArray, FloatArray]:
    """Return each monitor's bus, and 1 for an upper limit or -1 for a lower one."""
    bus, remainder = np.divmod(monitor - terminal_count, 4)
    return bus, remainder - 1.0
