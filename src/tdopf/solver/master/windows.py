"""The feeders' voltage windows as bounds of the master's bus voltages; see feeder/window.py."""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.iterate import MasterIterate


class VoltageWindows:
    def __init__(self, model: Formulation, bus_index: IntegerArray, options: SolverOptions) -> None:
        self._model, self._options = model, options
        # A bound's key is twice its variable's index, plus one for an upper bound; the rows are in that order.
        row_keys = 2 * model.bound_variable.astype(np.int64) + (model.bound_sign < 0)
        keys = 2 * (2 * bus_index[:, None] + 1) + np.arange(2)
        self._has_row = np.isin(keys, row_keys)
        self._rows, self._position = np.unique(np.searchsorted(row_keys, keys[self._has_row]), return_inverse=True)
        self._own_limit = model.bound_limit[self._rows]

    def remove_windows(self) -> None:
        self._model.bound_limit[self._rows] = self._own_limit

    def apply_windows(self, replies: FloatArray, master: MasterIterate | None) -> None:
        """Narrow each bus's own voltage bounds to its feeders' windows, moving the slacks of inactive bounds along."""
        model, rows = self._model, self._rows
        sign = model.bound_sign[rows]
        signed_limit = sign * self._own_limit
        np.maximum.at(
            signed_limit,
            self._position,
            (replies[:, Reply.VOLTAGE_MIN : Reply.VOLTAGE_MAX + 1] * [1, -1])[self._has_row],
        )
        if master:
            slack = master.s[rows]
            moved = abs(slack + sign * model.bound_limit[rows] - signed_limit)
            moved = np.maximum(moved, np.minimum(slack, self._options.inactive_window_slack_pu) / 2)
            master.s[rows] = np.where(
                (slack > self._options.inactive_window_slack_pu)
                | (master.z[rows] < self._options.inactive_window_dual),
                moved,
                slack,
            )
            master.z[rows] *= slack / master.s[rows]
        model.bound_limit[rows] = sign * signed_limit
