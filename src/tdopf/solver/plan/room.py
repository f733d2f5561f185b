"""The room that a plan's dispatch leaves in each interval, for making up a deviation from it."""

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.solver.plan.horizon_model import HorizonModel

_TOLERANCE_MW = 0.01


def compute_room(model: HorizonModel, p_mw: FloatArray) -> FloatArray:
    """Return the MW [(down, up), interval, row of an island] by which each output could move in that interval alone."""
    tables, own = [each.generators for each in model.islands], slice(model.own_count)
    lowest_mw, highest_mw = np.stack(
        [np.where(each.in_service, [each.p_min_mw, each.p_max_mw], 0) for each in tables], 1
    )
    previous_mw = model.sum_own_outputs(p_mw)[:-1]
    lowest_mw[1:, own] = np.maximum(lowest_mw[1:, own], previous_mw - model.reach_mw[0])
    highest_mw[1:, own] = np.minimum(highest_mw[1:, own], previous_mw + model.reach_mw[1])
    return np.array([p_mw - lowest_mw, highest_mw - p_mw]).clip(0)


def sum_firm_room(model: HorizonModel, room_mw: FloatArray) -> FloatArray:
    """Return [(down, up), interval], without the batteries, whose energy may not permit a move."""
    total_mw: FloatArray = np.delete(room_mw, model.battery_rows.ravel(), axis=2).sum(axis=2)
    return total_mw


def find_impossible_moves(model: HorizonModel, p_mw: FloatArray) -> BoolArray:
    """Select the moves [interval - 1, generator] that no binding interval would permit, and no other unit can replace.

    A ramp that is widened for a falling maximum is exact only if the generator ends at that maximum.
    """
    room_mw, own = compute_room(model, p_mw), slice(model.own_count)
    tables, planned_mw = [each.generators for each in model.islands[1:]], p_mw[:, own]
    # Per direction of the move: how far it passes the bound that can force it, and how far it exceeds the ramp limit.
    beyond_mw = (
        np.array([[each.p_max_mw[own] for each in tables], [each.p_min_mw[own] for each in tables]]) - planned_mw[1:]
    )
    sign = np.array([[[1.0]], [[-1.0]]])
    excess_mw = np.minimum(sign * beyond_mw, -sign * np.diff(planned_mw, axis=0) - model.step_mw)
    is_impossible = (excess_mw > _TOLERANCE_MW) & np.isfinite(model.reach_mw)
    is_impossible &= ~np.isin(np.arange(model.own_count), model.battery_rows)
    # A unit that replaces it must still reach its next output.
    next_room_mw = model.reach_mw[::-1] - sign * np.diff(planned_mw, axis=0)
    room_mw[:, :-1, own] = np.minimum(room_mw[:, :-1, own], next_room_mw.clip(0))
    room_mw[:, 1:, own][is_impossible] = 0.0
    is_short = excess_mw.sum(axis=2, where=is_impossible) > sum_firm_room(model, room_mw)[:, 1:]
    return np.logical_or(*(is_impossible & is_short[:, :, None]))
