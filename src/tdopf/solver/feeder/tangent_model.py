"""A lower bound of a feeder's merit at all positions: its trials' highest tangent plane, plus the steps' cost."""

import math
from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.feeder.beam_search import minimize_maximum
from tdopf.solver.feeder.devices import DeviceRange
from tdopf.solver.feeder.trials import Positions, Trial
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.linalg.primitives import select_larger


class TangentModel:
    """Its arrays have one element per position of each device, with the devices ordered from the source outward."""

    def __init__(self, ranges: Sequence[DeviceRange], order: list[int], operation_cost: float) -> None:
        ordered = [ranges[device] for device in order]
        self._ranges, self._ranks = ranges, [order.index(device) for device in range(len(order))]
        self._offsets = np.array([0, *accumulate(len(each.values) for each in ordered)])
        self._devices = np.array([device for device in order for _ in ranges[device].values])
        self._values = np.array([value for each in ordered for value in each.values])
        self._costs = np.array([operation_cost * count for each in ordered for count in each.step_counts])

    def find_minimum(self, trials: Sequence[Trial], beam_width: int, cutoff: float) -> tuple[Positions, float, Trial]:
        """Return the untried positions with the lowest bound, that bound, and the nearest feasible trial.

        If that bound is not below ``cutoff``, return tried positions, or others whose bound is not below it either.
        """
        trials = [trial for trial in trials if math.isfinite(trial.merit)]
        planes = np.array([(trial.cost, trial.is_feasible, *trial.values, *trial.gradient) for trial in trials], float)
        constants, terms = separate_planes(planes, self._devices, self._values, self._costs)
        choices, bounds = minimize_maximum(constants, terms, self._offsets, beam_width, cutoff)
        tried, candidates = {trial.positions for trial in trials}, choices[: len(trials) + 1, self._ranks].tolist()
        index = next((index for index, each in enumerate(candidates) if tuple(each) not in tried), 0)
        positions = tuple(candidates[index])

        def count_squared_steps(trial: Trial) -> float:
            rows = zip(self._ranges, positions, trial.values, strict=True)
            return sum(((x - each.values[k]) / (each.values[1] - each.values[0])) ** 2 for each, k, x in rows)

        nearest = min((trial for trial in trials if trial.is_feasible), key=count_squared_steps)
        return positions, float(bounds[index]), nearest


@compile_kernel
def separate_planes(
    planes: FloatArray, devices: IntegerArray, values: FloatArray, costs: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the ``constants`` and ``terms`` of ``minimize_maximum``; the last three arguments are per position.

    A row of ``planes`` is a trial's cost, whether it is feasible, its values and its gradient.
    """
    device_count = planes.shape[1] // 2 - 1
    constants, terms = np.empty(len(planes)), np.empty((len(values), len(planes)))
    for index, plane in enumerate(planes):
        gradient, constant, overestimate = plane[2 + device_count :], plane[0], 0.0
        for device in range(device_count):
            constant -= gradient[device] * plane[2 + device]
        # Where the cost is not convex, a plane can lie above a known cost. It is lowered to that cost.
        for known in planes:
            height = constant - known[0]
            for device in range(device_count):
                height += gradient[device] * known[2 + device]
            overestimate = select_larger(overestimate, height) if known[1] else overestimate
        constants[index] = constant - overestimate
        for row in range(len(values)):
            terms[row, index] = values[row] * gradient[devices[row]] + costs[row]
    return constants, terms
