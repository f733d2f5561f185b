"""Proximal terms of the master's Newton step, which act as trust regions; see journal/convergence.md."""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.messages import PRICE_SCALE
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterPoint

_WEIGHT_RANGE = (0.3, 30.0)  # At a barrier of 1; it scales with the barrier's square root.
_WEIGHT_GROWTH, _WEIGHT_DECAY = 4.0, 2.0
_NONLINEAR_ERROR_PER_BARRIER = 100.0
# A voltage oscillates if a step undoes this fraction of the previous one, which was not negligible.
_REVERSED_FRACTION, _NEGLIGIBLE_STEP_PU = 0.5, 1e-6
# Losses curve the cost in proportion to the price, and so does the first weight of an oscillating bus.
_VOLTAGE_WEIGHT_PER_PRICE, _PRICE_RANGE = 3.3, (1e-3 * PRICE_SCALE, 0.3 * PRICE_SCALE)
_VOLTAGE_WEIGHT_GROWTH, _VOLTAGE_WEIGHT_DECAY = 10.0, 3.0


class ProximalWeights:
    """``weight`` applies to every variable, and ``voltage_weight`` to each bus's voltage."""

    def __init__(self, bus_count: int, feeder_bus_index: IntegerArray) -> None:
        self.weight = 0.0
        self.voltage_weight: FloatArray = np.zeros(bus_count)
        self._buses = np.unique(feeder_bus_index)
        self._voltage_step = np.zeros(len(self._buses))

    def adapt_weights(self, start: MasterPoint, end: MasterPoint, length: float, barrier: float) -> None:
        """Update the weights after a step of ``length`` from ``start`` to ``end``."""
        # Shorten the steps while their second-order errors undo their progress. That happens where prices are near
        # zero, because the objective then has no curvature to limit a step.
        if end.primal_error > max((1 - length / 2) * start.primal_error, _NONLINEAR_ERROR_PER_BARRIER * barrier):
            smallest, largest = (weight * barrier**0.5 for weight in _WEIGHT_RANGE)
            self.weight = min(max(_WEIGHT_GROWTH * self.weight, smallest), largest)
        else:
            self.weight /= _WEIGHT_DECAY
        self._damp_oscillations(start.iterate, end.iterate)

    def damp_long_step(self, direction: MasterIterate, radius_pu: float) -> bool:
        """Return whether a voltage would move by more than ``radius_pu``. If so, damp the buses that move most."""
        distance = abs(direction.voltage)
        if distance.max() <= radius_pu:
            return False
        is_long, weight = distance > radius_pu / 2, self.voltage_weight
        weight[is_long] = np.maximum(
            _VOLTAGE_WEIGHT_GROWTH * weight[is_long], _VOLTAGE_WEIGHT_PER_PRICE * _PRICE_RANGE[0]
        )
        return True

    def _damp_oscillations(self, start: MasterIterate, end: MasterIterate) -> None:
        """Newton's method can cycle across a kink of a feeder's cost, since neither side's model shows the other."""
        buses, previous = self._buses, self._voltage_step
        self._voltage_step = step = end.voltage[buses] - start.voltage[buses]
        is_reversed = (step * previous < -_REVERSED_FRACTION * previous**2) & (abs(previous) > _NEGLIGIBLE_STEP_PU)
        first_weight = _VOLTAGE_WEIGHT_PER_PRICE * np.clip(abs(start.y[buses, 0]), *_PRICE_RANGE)
        weight = self.voltage_weight[buses]
        self.voltage_weight /= _VOLTAGE_WEIGHT_DECAY
        self.voltage_weight[buses[is_reversed]] = np.maximum(_VOLTAGE_WEIGHT_GROWTH * weight, first_weight)[is_reversed]
