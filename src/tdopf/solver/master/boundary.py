"""The feeders' replies as terms of the master problem.

A feeder's P and Q appear only in its own cost and in its bus's balance, so the master eliminates them. What remains is
each feeder's draw and voltage gradient as linear functions of its bus's voltage and balance multipliers.
"""

from collections.abc import Sequence

import numpy as np
from scipy import sparse

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import TransmissionNetwork, find_bus_indices
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.iterate import MasterIterate


class Attachment:
    """Which bus each feeder is attached to."""

    def __init__(self, network: TransmissionNetwork, bus_numbers: Sequence[int]) -> None:
        self.bus_index = find_bus_indices(network.buses, bus_numbers)
        count = len(bus_numbers)
        entries = (np.full(count, 1 / network.base_mva), (self.bus_index, np.arange(count)))
        self._incidence = sparse.csc_array(entries, shape=(len(network.buses.number), count))

    def sum_by_bus(self, values: FloatArray) -> FloatArray:
        """Sum in feeder order, and convert from the feeders' units to per unit."""
        return self._incidence @ values


class FeederModels:
    """The quadratic models of one round of replies, at the master iterate and the barrier of that round."""

    def __init__(self, attachment: Attachment, replies: FloatArray, iterate: MasterIterate, barrier: float) -> None:
        self._attachment, self._replies, self._barrier = attachment, replies, barrier
        self._slope = replies[:, Reply.SLOPE_P : Reply.SLOPE_Q + 1]
        self.voltage_mismatch = iterate.voltage[attachment.bus_index] - replies[:, Reply.ANCHOR_V]
        # The master's stationarity residual in the feeders' P and Q.
        self.price_mismatch = iterate.y[attachment.bus_index] + replies[:, Reply.GRADIENT_P : Reply.GRADIENT_Q + 1]

    def compute_matrix_terms(self) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the curvature, slope and compliance that ``NewtonSystem`` takes."""
        replies, sum_by_bus = self._replies, self._attachment.sum_by_bus
        first, ratio = replies[:, Reply.COMPLIANCE_P], replies[:, Reply.Q_PER_P]
        entries = np.column_stack(
            [first, ratio * first, ratio * first, ratio**2 * first + replies[:, Reply.COMPLIANCE_Q]]
        )
        return sum_by_bus(replies[:, Reply.CURVATURE]), sum_by_bus(self._slope), sum_by_bus(entries).reshape(-1, 2, 2)

    def compute_step(self, direction: MasterIterate | None) -> FloatArray:
        """Return the STEP columns of ``Request`` for the master's full step along ``direction``."""
        replies, bus_index = self._replies, self._attachment.bus_index
        rise = self.voltage_mismatch + (direction.voltage[bus_index] if direction else 0.0)
        p_price, q_price = (self.price_mismatch + (direction.y[bus_index] if direction else 0.0)).T
        u = -replies[:, Reply.COMPLIANCE_P] * (p_price + replies[:, Reply.Q_PER_P] * q_price)
        return np.column_stack([replies[:, Reply.ANCHOR_V] + rise, u, -replies[:, Reply.COMPLIANCE_Q] * q_price])

    def predict_power(self, step: FloatArray, barrier: float) -> FloatArray:
        """Return each feeder's boundary P and Q at the end of ``step``."""
        replies, (voltage, u, w) = self._replies, step.T
        power = replies[:, Reply.ANCHOR_P : Reply.ANCHOR_Q + 1] + np.column_stack(
            [u, replies[:, Reply.Q_PER_P] * u + w]
        )
        power += (barrier - self._barrier) * replies[:, Reply.ANCHOR_P_BY_BARRIER : Reply.ANCHOR_Q_BY_BARRIER + 1]
        return power + self._slope * (voltage - replies[:, Reply.ANCHOR_V])[:, None]

    def compute_right_hand_sides(self, barrier: float) -> tuple[FloatArray, FloatArray]:
        """Return each bus's draw and voltage gradient at the master's present iterate and at ``barrier``."""
        replies, sum_by_bus = self._replies, self._attachment.sum_by_bus
        gradient = replies[:, Reply.GRADIENT_V] + (barrier - self._barrier) * replies[:, Reply.GRADIENT_V_BY_BARRIER]
        gradient += replies[:, Reply.CURVATURE] * self.voltage_mismatch + (self._slope * self.price_mismatch).sum(
            axis=1
        )
        return sum_by_bus(self.predict_power(self.compute_step(None), barrier)), sum_by_bus(gradient)
