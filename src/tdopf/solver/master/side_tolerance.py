"""How far the feeders choose the sides of their loads' jumps by themselves, as pure functions."""

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import NO_SIDE_DECISIONS, Reply


def may_sides_remove_excesses(replies: FloatArray, bus_index: IntegerArray) -> bool:
    """Return whether there are excesses, and each is at a bus with a load near a jump."""
    exceeded_buses = bus_index[replies[:, Reply.EXCEEDED_GROUP_COUNT] > 0]
    has_sides = replies[:, [Reply.BAND_PORT_COUNT, Reply.CONFINED_PORT_COUNT]].any(axis=1)
    return bool(len(exceeded_buses) and np.bincount(bus_index, has_sides)[exceeded_buses].all())


def choose_largest_side_cost(
    replies: FloatArray, bus_index: IntegerArray, barrier: float, scaled_cost: float, options: SolverOptions
) -> float:
    """Return ``AdvanceParameters.largest_side_cost`` for a step toward ``barrier``.

    If other sides might remove every excess, only the master's search may choose them, whatever the gain in cost.
    """
    if not scaled_cost or barrier > options.decision_barrier or replies[:, Reply.RELAXED_DEVICE_COUNT].any():
        return NO_SIDE_DECISIONS
    return 0.0 if may_sides_remove_excesses(replies, bus_index) else options.side_search_gain * abs(scaled_cost)
