"""A lower bound of a feeder's merit at all positions: its trials' highest tangent plane, plus the steps' cost."""

import math
from collections.abc import Sequence

import numpy as np

from tdopf.model.arrays import compute_offsets
from tdopf.solver.feeder.beam_search import minimize_maximum
from tdopf.solver.feeder.devices import DeviceRange
from tdopf.solver.feeder.trials import Positions, Trial


class TangentModel:
    """Its arrays have one element per position of each device, with the devices ordered from the source outward."""

    def __init__(self, ranges: Sequence[DeviceRange], order: list[int], operation_cost: float) -> None:
        ordered = [ranges[device] for device in order]
        counts = np.array([len(each.values) for each in ordered])
        self._offsets, self._devices = compute_offsets(counts).astype(np.int64), np.repeat(order, counts)
        self._ranks = np.argsort(order)
        self._values = np.array([value for each in ordered for value in each.values])
        self._costs = operation_cost * np.array([count for each in ordered for count in each.step_counts])
        self._step_sizes = np.array([each.values[1] - each.values[0] for each in ranges])

    def find_minimum(self, trials: Sequence[Trial], beam_width: int, cutoff: float) -> tuple[Positions, float, Trial]:
        """Return the untried positions with the lowest bound, that bound, and the nearest feasible trial.

        If that bound is not below ``cutoff``, return tried positions, or others whose bound is not below it either.
        """
        trials = [trial for trial in trials if math.isfinite(trial.merit)]
        feasible = [index for index, trial in enumerate(trials) if trial.is_feasible]
        costs = np.array([trial.cost for trial in trials])
        points, gradients = np.array([[trial.values for trial in trials], [trial.gradient for trial in trials]])
        constants = costs - (gradients * points).sum(axis=1)
        # Where the cost is not convex, a plane can lie above a known cost. It is lowered to that cost.
        constants -= (constants + points[feasible] @ gradients.T - costs[feasible, None]).max(axis=0, initial=0.0)
        terms = self._values[:, None] * gradients.T[self._devices] + self._costs[:, None]
        choices, bounds = minimize_maximum(constants, np.ascontiguousarray(terms), self._offsets, beam_width, cutoff)
        tried = {trial.positions for trial in trials}
        index = next((index for index, each in enumerate(choices) if tuple(each[self._ranks].tolist()) not in tried), 0)
        positions, bound = choices[index], float(bounds[index])
        steps = (points[feasible] - self._values[self._offsets[:-1] + positions][self._ranks]) / self._step_sizes
        return tuple(positions[self._ranks].tolist()), bound, trials[feasible[(steps**2).sum(axis=1).argmin()]]
