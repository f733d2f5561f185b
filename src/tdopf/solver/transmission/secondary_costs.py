"""The generators' secondary costs as a quadratic function of the master's variables."""

from copy import copy
from typing import NamedTuple, Self

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import TransmissionNetwork


class Damping(NamedTuple):
    """A proximal term of the same form, which is no part of the objective. It vanishes as the passes converge."""

    curvature: FloatArray
    center: FloatArray

    def compute_cost(self, x: FloatArray) -> float:
        return float(self.curvature @ (x - self.center) ** 2) / 2


class SecondaryCosts:
    """The cost in $/h is ``constant + curvature @ (x - center)**2 / 2``, for the generators' ``x`` in per unit."""

    def __init__(self, network: TransmissionNetwork, variable_count: int) -> None:
        generators, costs = slice(3 * len(network.generators.bus_index)), network.secondary_costs
        self.curvature, self._center = np.zeros((2, variable_count))
        self._constant = 0.0
        if costs is None:
            return
        weight = costs.reference_weight + costs.movement_weight
        movement_share = np.divide(costs.movement_weight, weight, out=np.zeros_like(weight), where=weight > 0)
        distance = costs.origin - costs.reference
        center = costs.reference + movement_share * distance
        self.curvature[generators].reshape(-1, 3)[:, :2] = 2 * weight * network.base_mva**2
        self._center[generators].reshape(-1, 3)[:, :2] = center / network.base_mva
        self._constant = float((costs.reference_weight * movement_share * distance**2).sum())

    def add_damping(self, damping: Damping) -> Self:
        total = copy(self)
        total.curvature = self.curvature + damping.curvature
        share = np.divide(
            damping.curvature, total.curvature, out=np.zeros_like(self._center), where=total.curvature > 0
        )
        distance = damping.center - self._center
        total._center = self._center + share * distance
        total._constant += float((self.curvature * share) @ distance**2) / 2
        return total

    def evaluate_cost(self, x: FloatArray) -> tuple[float, FloatArray]:
        """Return the cost and its gradient."""
        offset = x - self._center
        gradient = self.curvature * offset
        return self._constant + float((gradient * offset).sum()) / 2, gradient
