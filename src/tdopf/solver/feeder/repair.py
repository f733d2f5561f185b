"""Whole positions that satisfy linearized limits.

Where the feasible band is narrower than a step, the feasible positions are isolated, and single steps miss them.
"""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray, compute_offsets
from tdopf.solver.feeder.beam_search import minimize_maximum
from tdopf.solver.options import SolverOptions

StepBounds = tuple[IntegerArray, IntegerArray]  # Per device, the lowest step count and the highest; 0 is between.
_STEP_PENALTY_PU = 1e-9  # Only breaks ties.


def find_feasible_steps(
    slack: FloatArray, gain: FloatArray, bounds: StepBounds, sufficient_margin: float, options: SolverOptions
) -> IntegerArray:
    """Return whole ``steps`` within ``bounds`` that maximize the least of ``slack + gain @ steps``.

    Above ``sufficient_margin``, fewer steps win. The search prunes best if the devices are ordered from the source
    outward. Limits join it as its solutions violate them.
    """
    steps, is_included = np.zeros(gain.shape[1], np.int64), np.zeros(len(slack), bool)
    while (values := slack + gain @ steps).min() < values[is_included].min(initial=sufficient_margin):
        is_included[np.argsort(values, kind="stable")[: options.repair_rows_per_round]] = True
        steps = _search_beam(slack[is_included], gain[is_included], bounds, sufficient_margin, options.beam_width)
    return steps


def _search_beam(
    slack: FloatArray, gain: FloatArray, bounds: StepBounds, sufficient_margin: float, width: int
) -> IntegerArray:
    counts = bounds[1] - bounds[0] + 1
    steps = np.concatenate(list(map(np.arange, bounds[0], bounds[1] + 1)))[:, None]
    # The sufficient margin is a further limit, which no device changes.
    terms = _STEP_PENALTY_PU * abs(steps) - steps * np.vstack([gain, np.zeros(len(counts))]).T.repeat(counts, axis=0)
    offsets = compute_offsets(counts).astype(np.int64)
    return bounds[0] + minimize_maximum(-np.append(slack, sufficient_margin), terms, offsets, width, np.inf)[0][0]
