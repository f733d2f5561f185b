"""The feeders' replies as terms of the master problem.

A feeder's P and Q appear only in its own cost and in its bus's balance, so the master eliminates them. What remains is
each feeder's draw and voltage gradient as linear functions of its bus's voltage and balance multipliers.
"""

from collections.abc import Sequence

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import TransmissionNetwork, find_bus_indices
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.iterate import MasterIterate

_SMALLEST_COMPLIANCE = 1e-30  # Rounding can make that of a pinned voltage negative.


class Attachment:
    """Which bus each feeder is attached to."""

    def __init__(self, network: TransmissionNetwork, names: Sequence[str], bus_numbers: Sequence[int]) -> None:
        self.feeder_names = names
        self.bus_index = find_bus_indices(network.buses, bus_numbers)
        self._bus_count, self._scale = len(network.buses.number), 1 / network.base_mva

    def sum_by_bus(self, values: FloatArray) -> FloatArray:
        """Sum in feeder order, and convert from the feeders' units to per unit."""
        columns = np.ascontiguousarray(np.atleast_2d(values.T), np.float64)
        return _sum_columns(self.bus_index, columns, self._scale, self._bus_count).reshape(-1, *values.shape[1:])


@compile_kernel
def _sum_columns(bus_index: np.ndarray, columns: FloatArray, scale: float, bus_count: int) -> FloatArray:
    sums = np.zeros((bus_count, len(columns)))
    for column in range(len(columns)):
        for feeder, bus in enumerate(bus_index):
            sums[bus, column] += scale * columns[column, feeder]
    return sums


class FeederModels:
    """The quadratic models of one round of replies, at the master iterate and the barrier of that round."""

    def __init__(self, attachment: Attachment, replies: FloatArray, iterate: MasterIterate, barrier: float) -> None:
        replies = np.asfortranarray(replies)  # Every expression below reads whole columns.
        self._right_hand_sides: dict[float, tuple[FloatArray, FloatArray]] = {}  # By barrier.
        self.attachment, self.replies, self.barrier = attachment, replies, barrier
        self._voltage = iterate.voltage
        self._compliance = replies[:, Reply.COMPLIANCE_P : Reply.COMPLIANCE_Q + 1]
        self._slope = replies[:, Reply.SLOPE_P : Reply.SLOPE_Q + 1]
        self.voltage_mismatch = iterate.voltage[attachment.bus_index] - replies[:, Reply.ANCHOR_V]
        # The master's stationarity residual in the feeders' P and Q.
        self.price_mismatch = self._gather_prices(iterate) + replies[:, Reply.GRADIENT_P : Reply.GRADIENT_Q + 1]

    def _gather_prices(self, iterate: MasterIterate) -> FloatArray:
        return np.asfortranarray(iterate.y.take(self.attachment.bus_index, 0))

    def compute_matrix_terms(self) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the curvature, slope and compliance that ``NewtonSystem`` takes."""
        replies, sum_by_bus = self.replies, self.attachment.sum_by_bus
        (first, second), ratio = self._compliance.T, replies[:, Reply.Q_PER_P]
        entries = np.array([first, ratio * first, ratio * first, ratio**2 * first + second]).T
        return sum_by_bus(replies[:, Reply.CURVATURE]), sum_by_bus(self._slope), sum_by_bus(entries).reshape(-1, 2, 2)

    def describe_step(self, direction: MasterIterate | None) -> tuple[FloatArray, FloatArray]:
        """Return each feeder's voltage after the full step ``direction``, and the change of its marginal values."""
        bus_index = self.attachment.bus_index
        if direction is None:
            return self._voltage[bus_index], self.price_mismatch
        return self._voltage[bus_index] + direction.voltage[bus_index], self.price_mismatch + self._gather_prices(
            direction
        )

    def _compute_responses(self, marginal_step: FloatArray) -> FloatArray:
        """Return [feeder, (u, w)]; see ``Reply``."""
        p_price, q_price = marginal_step.T
        return -self._compliance * np.array([p_price + self.replies[:, Reply.Q_PER_P] * q_price, q_price]).T

    def predict_power(self, direction: MasterIterate | None, barrier: float) -> FloatArray:
        """Return each feeder's boundary P and Q after the full step ``direction``."""
        replies, (voltage, marginal_step) = self.replies, self.describe_step(direction)
        power = self._compute_responses(marginal_step)
        power[:, 1] += replies[:, Reply.Q_PER_P] * power[:, 0]
        power += replies[:, Reply.ANCHOR_P : Reply.ANCHOR_Q + 1]
        power += (barrier - self.barrier) * replies[:, Reply.ANCHOR_P_BY_BARRIER : Reply.ANCHOR_Q_BY_BARRIER + 1]
        return power + self._slope * (voltage - replies[:, Reply.ANCHOR_V])[:, None]

    def compute_network_compliance(self, voltage_compliance: FloatArray) -> FloatArray:
        """Return, for each feeder, its bus's ``voltage_compliance`` without the feeder's own curvature."""
        total = np.maximum(voltage_compliance, _SMALLEST_COMPLIANCE)
        # The network's share of the curvature is lost to rounding beside that of an active limit.
        return total / np.maximum(1 - total * self.replies[:, Reply.CURVATURE], np.finfo(float).eps)

    def compute_window_distances(
        self, voltage_step: FloatArray, smallest_pu: float, radius_pu: FloatArray
    ) -> FloatArray:
        """Return how far each bus's voltage can move in the direction of ``voltage_step`` within its feeders' windows.

        A bus with a feeder also stays within ``radius_pu``, but it can always remove its mismatch.
        """
        replies, bus_index = self.replies, self.attachment.bus_index
        voltage, distances = self._voltage[bus_index], np.full(len(voltage_step), np.inf)
        distance = np.where(
            voltage_step[bus_index] > 0,
            replies[:, Reply.VOLTAGE_MAX] - voltage,
            voltage - replies[:, Reply.VOLTAGE_MIN],
        )
        distance = np.minimum(distance, radius_pu[bus_index])
        np.minimum.at(distances, bus_index, np.maximum(distance, np.maximum(abs(self.voltage_mismatch), smallest_pu)))
        return distances

    def compute_right_hand_sides(self, barrier: float) -> tuple[FloatArray, FloatArray]:
        """Return each bus's draw and voltage gradient at the master's present iterate and at ``barrier``."""
        if barrier not in self._right_hand_sides:
            self._right_hand_sides[barrier] = self._sum_right_hand_sides(barrier)
        return self._right_hand_sides[barrier]

    def _sum_right_hand_sides(self, barrier: float) -> tuple[FloatArray, FloatArray]:
        replies, sum_by_bus = self.replies, self.attachment.sum_by_bus
        gradient = replies[:, Reply.GRADIENT_V] + (barrier - self.barrier) * replies[:, Reply.GRADIENT_V_BY_BARRIER]
        gradient += replies[:, Reply.CURVATURE] * self.voltage_mismatch + (self._slope * self.price_mismatch).sum(
            axis=1
        )
        return sum_by_bus(self.predict_power(None, barrier)), sum_by_bus(gradient)
