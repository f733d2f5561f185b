"""Whole positions that satisfy linearized limits, by a beam search.

Where the feasible band is narrower than a step, the feasible positions are isolated, and single steps miss them.
SciPy's mixed-integer solver would be exact, but it hangs in a process that was forked after its threads started.
"""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.options import SolverOptions

StepBounds = tuple[IntegerArray, IntegerArray]  # Per device, the lowest step count and the highest; 0 is between.


def find_feasible_steps(
    slack: FloatArray, gain: FloatArray, bounds: StepBounds, sufficient_margin: float, options: SolverOptions
) -> IntegerArray:
    """Return whole ``steps`` within ``bounds`` that maximize the least of ``slack + gain @ steps``.

    Above ``sufficient_margin``, fewer steps win. The search prunes best if the devices are ordered from the source
    outward. Limits join it as its solutions violate them.
    """
    steps, is_included = np.zeros(gain.shape[1], np.int64), np.zeros(len(slack), bool)
    for _ in range(options.repair_round_limit):
        values = slack + gain @ steps
        worst = np.argsort(values, kind="stable")[: options.repair_rows_per_round]
        if values[worst[0]] >= min(values[is_included].min(initial=np.inf), sufficient_margin):
            break
        is_included[worst] = True
        steps = _search_beam(
            slack[is_included], gain[is_included], bounds, sufficient_margin, options.repair_beam_width
        )
    return steps


def _search_beam(
    slack: FloatArray, gain: FloatArray, bounds: StepBounds, sufficient_margin: float, width: int
) -> IntegerArray:
    """Fix one device at a time, and keep the ``width`` choices with the largest upper bound on their margin."""
    largest_change = np.maximum(gain * bounds[0], gain * bounds[1])
    # Per choice and limit: its value if each device that is not yet fixed did what is best for that limit.
    values, steps = (slack + largest_change.sum(axis=1))[None], np.zeros((1, 0), np.int64)
    for device, (lowest, highest) in enumerate(zip(*bounds, strict=True)):
        counts = np.arange(lowest, highest + 1)
        changes = np.outer(counts, gain[:, device]) - largest_change[:, device]
        values = (values[:, None] + changes).reshape(-1, len(slack))
        steps = np.column_stack([np.repeat(steps, len(counts), axis=0), np.tile(counts, len(steps))])
        kept = np.lexsort([abs(steps).sum(axis=1), -np.minimum(values.min(axis=1), sufficient_margin)])[:width]
        values, steps = values[kept], steps[kept]
    return steps[0]
