"""Proximal terms of the master's Newton step, which act as trust regions; see journal/convergence.md."""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.options import SolverOptions
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterPoint


class ProximalWeights:
    """``weight`` applies to every variable, and ``voltage_weight`` to each bus's voltage."""

    def __init__(self, bus_count: int, feeder_bus_index: IntegerArray, options: SolverOptions) -> None:
        self._options = options
        self.weight = 0.0
        self.voltage_weight: FloatArray = np.zeros(bus_count)
        self._buses = np.unique(feeder_bus_index)
        self._voltage_step = np.zeros(len(self._buses))

    def adapt_weights(self, start: MasterPoint, end: MasterPoint, length: float, barrier: float) -> None:
        """Update the weights after a step of ``length`` from ``start`` to ``end``."""
        # Shorten the steps while their second-order errors undo their progress. That happens where prices are near
        # zero, because the objective then has no curvature to limit a step.
        if end.primal_error > max(
            (1 - length / 2) * start.primal_error, self._options.nonlinear_error_per_barrier * barrier
        ):
            smallest, largest = (weight * barrier**0.5 for weight in self._options.proximal_weight_range)
            self.weight = min(max(self._options.proximal_growth * self.weight, smallest), largest)
        else:
            self.weight /= self._options.proximal_decay
        self._damp_oscillations(start.iterate, end.iterate)

    def damp_long_step(self, direction: MasterIterate, radius_pu: float) -> bool:
        """Return whether a voltage would move by more than ``radius_pu``. If so, damp the buses that move most."""
        distance = abs(direction.voltage)
        if distance.max() <= radius_pu:
            return False
        is_long, weight = distance > radius_pu / 2, self.voltage_weight
        weight[is_long] = np.maximum(
            self._options.voltage_weight_growth * weight[is_long],
            self._options.voltage_weight_per_price * self._options.voltage_weight_price_range[0],
        )
        return True

    def _damp_oscillations(self, start: MasterIterate, end: MasterIterate) -> None:
        """Newton's method can cycle across a kink of a feeder's cost, since neither side's model shows the other."""
        buses, previous = self._buses, self._voltage_step
        self._voltage_step = step = end.voltage[buses] - start.voltage[buses]
        is_reversed = (step * previous < -self._options.reversed_step_fraction * previous**2) & (
            abs(previous) > self._options.negligible_voltage_step_pu
        )
        first_weight = self._options.voltage_weight_per_price * np.clip(
            abs(start.y[buses, 0]), *self._options.voltage_weight_price_range
        )
        weight = self.voltage_weight[buses]
        self.voltage_weight /= self._options.voltage_weight_decay
        self.voltage_weight[buses[is_reversed]] = np.maximum(
            self._options.voltage_weight_growth * weight, first_weight
        )[is_reversed]
