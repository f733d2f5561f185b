"""The search for a distant minimum, and the start toward it; see journal/decisions/plan-night-crossing.md.

At light load, flows absorb a region's reactive surplus in either direction. The importing minimum can become
infeasible, and the dispatches between it and the exporting one do so earlier. Between two long intervals a plan would
step over those, and so postpone the crossing in every case. While it *crosses*, every ramp is that of one short step,
and each case stays near the *route* of the last one. Otherwise it would return, as the distant minimum is still dearer.
"""

import math
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.plan import Horizon
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.loop import Observer, follow_central_path
from tdopf.solver.master.path import SolvePath
from tdopf.solver.options import SolverOptions
from tdopf.solver.plan.divergence import check_prices
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.transmission.formulation import get_generator_entries
from tdopf.solver.transmission.problem import compute_nominal_ranges

_NEAR_HOURS = 1.0  # A crossing takes less, so an interval that starts later is no reason to begin one.
# The dispatches between two minima are infeasible soon after the distant one has become the cheaper. So a crossing
# begins if it would be this long after the searched interval, or after this multiple of that interval's offset.
_TREND_HOURS, _LARGEST_TREND_RATIO = 2.0, 4.0
_SURPLUS_PRICE_RATIO = 2.0  # Of the reference price. A price of P or Q below minus this starts a search.
_SMALLEST_GAIN = 1e-3  # Of an interval's cost.
_ITERATION_LIMIT = 40  # Of each run of one interval.
_TOLERANCES: dict[str, Any] = {"final_barrier_range": (1e-5, 1e-5), "primal_tolerance": 1e-3, "dual_tolerance": 1e-4}
_LARGEST_STEP_COUNT, _CASES_PER_STEP = 12, 1.5
_LARGEST_PRICE_RATIO = 0.8  # A distant minimum relieves a surplus only if the lowest price falls to this part.
_LEVEL_GROWTH, _LARGEST_SKIPPED_COUNT = 1.5, 2


class Target(NamedTuple):
    interval: int
    p_pu: FloatArray  # Per row of an island's formulation.
    is_cheaper: bool = True


class PlannedInterval(NamedTuple):
    p_pu: FloatArray
    prices: FloatArray  # Of P and Q at each bus, in $/h per unit.
    has_shortage: bool  # Otherwise it shows that the interval is feasible near ``p_pu``.


class CrossingState(NamedTuple):
    """What one case passes to the next."""

    crossing_count: float = 0.0  # The further cases that cross.
    # After searches without a gain, this many cases have none, unless the near surplus grows far beyond their level.
    skipped_count: float = 0.0
    rejection_count: float = 0.0
    searched_level: float = 0.0
    route_pu: FloatArray = np.empty((0, 0))  # While it crosses: the last plan's P, [interval, row of an island].

    def encode_state(self) -> bytes:
        return np.concatenate([self[:-1], self.route_pu.shape, self.route_pu], axis=None).tobytes()

    @classmethod
    def decode_state(cls, data: bytes) -> tuple["CrossingState", bytes]:
        """Return the state at the start of ``data``, and the remaining bytes."""
        values, start = np.frombuffer(data), len(cls._fields) + 1
        *counts, row_count, column_count = values[:start].tolist()
        end = start + int(row_count * column_count)
        return cls._make([*counts, values[start:end].reshape(int(row_count), int(column_count))]), values[
            end:
        ].tobytes()

    def shift_route(self, horizon: Horizon, row_count: int) -> FloatArray | None:
        """Return the route with its near intervals one step further, if it is in use and has ``row_count`` rows."""
        if not self.crossing_count or self.route_pu.shape[1] != row_count:
            return None
        index = np.arange(len(horizon.networks))
        index += index < count_near_intervals(horizon.duration_hours) - 1
        return self.route_pu[index.clip(max=len(self.route_pu) - 1)]

    def is_search_due(self, near_level: float) -> bool:
        return not self.skipped_count or near_level > _LEVEL_GROWTH * self.searched_level

    def record_rejection(self, near_level: float) -> "CrossingState":
        return CrossingState(
            0.0, min(self.rejection_count, _LARGEST_SKIPPED_COUNT), self.rejection_count + 1, near_level
        )

    def record_skipped_search(self) -> "CrossingState":
        return CrossingState(0.0, self.skipped_count - 1, self.rejection_count, self.searched_level)


def count_near_intervals(duration_hours: FloatArray) -> int:
    """Return how many intervals are *near*, which is at least two."""
    return max(int(np.count_nonzero(duration_hours.cumsum() - duration_hours < _NEAR_HOURS - 1e-9)), 2)


def compute_surplus_levels(prices: FloatArray, options: SolverOptions, is_suspected: BoolArray | bool) -> FloatArray:
    """Return the magnitude of each advisory interval's most negative price if that is extreme, and otherwise 0.

    ``prices`` are [interval, price], of a cost weight of 1. Congestion makes some negative, but others more positive.
    That does not count in an interval that ``is_suspected``.
    """
    level = -prices.min(axis=1)
    level[
        level
        < np.maximum(np.where(is_suspected, 0.0, prices.max(axis=1)), _SURPLUS_PRICE_RATIO * options.reference_price)
    ] = level[0] = 0.0
    return level


def list_searched_intervals(levels: FloatArray, near_count: int) -> list[int]:
    """Return the near interval with the highest of the surplus ``levels``, and the first later one with a surplus."""
    near, far = levels[:near_count], levels[near_count:]
    return [int(near.argmax())] * bool(near.any()) + (near_count + np.flatnonzero(far)[:1]).tolist()


def search_target(
    model: HorizonModel,
    interval: int,
    planned: PlannedInterval | None,
    options: SolverOptions,
    observe: Observer | None,
    path: SolvePath,
) -> Target | None:
    """Return another minimum of ``interval`` alone, if it relieves the surplus of the one near ``planned``.

    The runs start from the mirrored dispatch, and cold.
    For a near interval, both costs are extrapolated by their prices along the horizon's trend of the load.
    """
    options = replace(options, iteration_limit=_ITERATION_LIMIT, restoration_limit=0, **_TOLERANCES)
    problem, durations = model.build_interval_problem(interval, options), model.horizon.duration_hours
    iterate = CoupledIterate(problem, Attachment(problem.network, (), ()), SerialPool(()), path)
    first, own = model.islands[0].buses, model.islands[interval].buses
    load_change = np.column_stack([own.load_mw - first.load_mw, own.load_mvar - first.load_mvar]) / model.base_mva
    load_change *= (interval < count_near_intervals(durations)) * min(
        _TREND_HOURS / durations[:interval].sum(), _LARGEST_TREND_RATIO
    )

    def find_minimum(barrier: float, dispatch: FloatArray | None) -> float:
        with suppress(ConvergenceError):
            iterate.start(barrier, None, ObjectiveWeights(options.extreme_cost_weight), (), dispatch)
            follow_central_path(iterate, options, observe, revise=check_prices)
            return iterate.compute_objective() + float((iterate.master.y * load_change).sum()) / iterate.cost_scale
        return math.inf

    if planned is None:
        is_found = math.isfinite(find_minimum(options.cold_barrier, None))
        return Target(interval, iterate.master.generation[:, 0].copy()) if is_found else None
    midpoint_pu = get_generator_entries(problem.formulation, compute_nominal_ranges(problem.formulation)[0])[:, 0]
    lowest = planned.prices.argmin()
    for dispatch in (2 * midpoint_pu - planned.p_pu, None):
        if math.isinf(cost := find_minimum(options.cold_barrier, dispatch)):
            continue
        target = Target(interval, iterate.master.generation[:, 0].copy())
        tolerated_price = min(iterate.master.y.flat[lowest] / iterate.cost_scale, 0.0) / _LARGEST_PRICE_RATIO
        if planned.prices[lowest] < tolerated_price and count_steps(model, target.p_pu, planned.p_pu) > 1:
            break
    else:
        return None
    if math.isinf(own_cost := find_minimum(options.local_search_barrier, planned.p_pu)):
        return target if planned.has_shortage else None
    if iterate.master.y.flat[lowest] / iterate.cost_scale >= tolerated_price:  # Without the ramps and the N-1 rows.
        return None
    return target._replace(is_cheaper=cost + _SMALLEST_GAIN * abs(cost) < own_cost)


def count_steps(model: HorizonModel, first_pu: FloatArray, second_pu: FloatArray) -> int:
    """Return the binding intervals that the slowest generator needs between two dispatches of an island."""
    horizon, distance_mw = model.horizon, model.base_mva * abs(first_pu - second_pu)[: model.own_count]
    step_mw = horizon.duration_hours[0] * horizon.ramp_mw_per_hour
    steps = np.divide(distance_mw, step_mw, out=np.zeros(len(step_mw)), where=step_mw > 0)
    return min(math.ceil(steps.max(initial=0.0)), _LARGEST_STEP_COUNT)


def count_cases(model: HorizonModel, origin_pu: FloatArray, target: Target) -> int:
    """Return how many further cases a crossing takes. Each may stay behind the last one's route."""
    return math.ceil(_CASES_PER_STEP * count_steps(model, origin_pu, target.p_pu)) + 1


def limit_route(model: HorizonModel, route_pu: FloatArray) -> FloatArray:
    """Return the P [interval, row of an island] that follow ``route_pu`` from the binding range, one step at a time."""
    p_pu, own, first = route_pu.copy(), slice(model.own_count), model.islands[0].generators
    step_pu = model.horizon.duration_hours[0] * model.horizon.ramp_mw_per_hour / model.base_mva
    p_pu[0, own] = p_pu[0, own].clip(first.p_min_mw[own] / model.base_mva, first.p_max_mw[own] / model.base_mva)
    for previous, following in pairwise(p_pu[:, own]):
        following[:] = following.clip(previous - step_pu, previous + step_pu)
    return p_pu
