"""The ratings of transmission branches: A for the intact network, and the emergency ratings B and C.

Each is a limit on the apparent power at both ends, and a limit on the current at each end. Either may be infinite.
"""

from dataclasses import replace
from typing import Literal

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, omit_if_unlimited
from tdopf.model.transmission import Branches

RatingName = Literal["A", "B", "C"]
RATING_NAMES: tuple[RatingName, ...] = ("A", "B", "C")


def get_current_limits(branches: Branches) -> FloatArray:
    """Return ``max_mva_per_pu``, also if no branch has one."""
    return (
        np.full((len(branches.rating_mva), 2), np.inf) if branches.max_mva_per_pu is None else branches.max_mva_per_pu
    )


def find_rated_branches(branches: Branches) -> BoolArray:
    return np.isfinite(branches.rating_mva) | np.isfinite(get_current_limits(branches)).any(axis=1)


def select_rating(branches: Branches, name: RatingName) -> Branches:
    """Return ``branches`` with the rating ``name`` in ``rating_mva`` and ``max_mva_per_pu``."""
    selected = select_undiminished_rating(branches, name)
    if name == "A" or branches.follows_rating_a is None:
        return selected
    follows = branches.follows_rating_a[:, RATING_NAMES.index(name) - 1]
    currents = np.where(follows[:, None], get_current_limits(branches), get_current_limits(selected))
    rating_mva = np.where(follows, branches.rating_mva, selected.rating_mva)
    return replace(selected, rating_mva=rating_mva, max_mva_per_pu=omit_if_unlimited(currents))


def select_undiminished_rating(branches: Branches, name: RatingName) -> Branches:
    """Like ``select_rating``, but a derated branch without an emergency rating keeps the model's rating A."""
    if name == "A" or branches.emergency_rating_mva is None:
        return branches
    column, currents = RATING_NAMES.index(name) - 1, branches.emergency_mva_per_pu
    return replace(
        branches,
        rating_mva=branches.emergency_rating_mva[:, column].copy(),
        max_mva_per_pu=None if currents is None else currents[:, column].copy(),
    )


def compute_end_limits(branches: Branches, voltage_pu: FloatArray | None = None) -> FloatArray:
    """Return [branch, (from, to)]: the MVA that the rating allows at each bus's ``voltage_pu``.

    The nominal voltage applies if ``voltage_pu`` is None, and at a de-energised bus.
    """
    limits_mva = get_current_limits(branches)
    if voltage_pu is not None and branches.max_mva_per_pu is not None:
        end_pu = voltage_pu[np.column_stack([branches.from_index, branches.to_index])]
        limits_mva = limits_mva * np.where(end_pu > 0, end_pu, 1.0)
    return np.minimum(limits_mva, branches.rating_mva[:, None])


def select_most_loaded_ends(flow_mva: FloatArray, limits_mva: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the flow and the limit of each branch's end with the higher loading. Both are [branch, (from, to)]."""
    with np.errstate(divide="ignore", invalid="ignore"):
        loading = flow_mva / limits_mva
    is_to_end = (loading[:, 1] > loading[:, 0]) | ((loading[:, 1] == loading[:, 0]) & (flow_mva[:, 1] > flow_mva[:, 0]))
    rows, end = np.arange(len(flow_mva)), is_to_end.astype(int)
    return flow_mva[rows, end], limits_mva[rows, end]


def override_ratings(branches: Branches, scale: FloatArray, rating_mva: FloatArray) -> Branches:
    """Multiply rating A by ``scale``, or replace both of its limits by ``rating_mva``. NaN keeps a branch's.

    An emergency rating that equals the model's rating A follows it. Any other does not fall with it, and rises to it
    where it is raised.
    """
    is_replaced, scale = ~np.isnan(rating_mva), np.where(np.isnan(scale), 1.0, scale)
    if not (is_replaced | (scale != 1)).any():
        return branches
    own_currents = get_current_limits(branches)
    rating_mva = np.where(is_replaced, rating_mva, scale * branches.rating_mva)
    currents = np.where(is_replaced[:, None], np.inf, scale[:, None] * own_currents)
    if (max_rating_mva := branches.max_rating_mva) is not None:
        rating_mva = np.minimum(rating_mva, max_rating_mva)
        currents = np.where(np.isfinite(max_rating_mva)[:, None], np.minimum(currents, own_currents), currents)
    changed = replace(branches, rating_mva=rating_mva, max_mva_per_pu=omit_if_unlimited(currents))
    emergency = [select_rating(branches, name) for name in RATING_NAMES[1:]]
    nominal_mva, own_mva = (compute_end_limits(each).min(axis=1, keepdims=True) for each in (changed, branches))
    nominal_emergency_mva = np.column_stack([compute_end_limits(each).min(axis=1) for each in emergency])
    is_passed = (nominal_mva > own_mva) & (nominal_mva > nominal_emergency_mva)
    emergency_mva = np.column_stack([each.rating_mva for each in emergency])
    emergency_currents = np.stack([get_current_limits(each) for each in emergency], axis=1)
    return replace(
        changed,
        emergency_rating_mva=np.where(is_passed, rating_mva[:, None], emergency_mva),
        emergency_mva_per_pu=omit_if_unlimited(np.where(is_passed[..., None], currents[:, None], emergency_currents)),
        follows_rating_a=(nominal_emergency_mva == own_mva) & (is_replaced | (scale != 1))[:, None],
    )
