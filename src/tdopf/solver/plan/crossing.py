"""The search for a distant minimum, and the start toward it; see journal/decisions/plan-night-crossing.md.

At light load, flows absorb a region's reactive surplus in either direction. The importing minimum can become
infeasible, and the dispatches between it and the exporting one do so earlier. Between two long intervals a plan would
step over those, and so postpone the crossing in every case. While it *crosses*, every ramp is that of one short step,
and the region's generators stay near the first plan's *route*. Otherwise they would return to the cheaper minimum.
"""

import math
from dataclasses import replace
from functools import cache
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
# The dispatches between two minima become infeasible hours before the present one does. So the minima are compared at
# the load's trend this long after the searched interval, or after this multiple of that interval's offset.
_TREND_HOURS, _LARGEST_TREND_RATIO = 2.0, 4.0
# A *surplus level* is minus an interval's lowest price of Q. These are multiples of the reference price.
_MILD_LEVEL, _SEVERE_LEVEL = 0.5, 2.0
_CONGESTION_RATIO = 2.0  # Congestion causes a level of up to this multiple of the highest price of Q.
_REGIONAL_LEVEL_FRACTION = 0.1  # A bus with this part of the highest level is in the region of the surplus.
_SMALLEST_GAIN = 1e-3  # Of an interval's cost.
_ITERATION_LIMIT = 40  # Of each run of one interval.
_TOLERANCES: dict[str, Any] = {"final_barrier_range": (1e-5, 1e-5), "primal_tolerance": 1e-3, "dual_tolerance": 1e-4}
_LARGEST_STEP_COUNT, _CASES_PER_STEP = 12, 1.5
_LEVEL_GROWTH, _LARGEST_SKIPPED_COUNT = 1.5, 2


class Target(NamedTuple):
    interval: int
    p_pu: FloatArray  # Per row of an island's formulation.
    is_regional: BoolArray  # Per row. Only those follow the route, and the others balance the load.


class PlannedInterval(NamedTuple):
    p_pu: FloatArray
    has_shortage: bool  # Otherwise it shows that the interval is feasible near ``p_pu``.


class _Minimum(NamedTuple):
    cost: float  # With penalties. It is infinite if the run has failed.
    p_pu: FloatArray  # After a failure, that of the start.
    level: float = math.inf  # Of its surplus, in reference prices.
    is_regional: BoolArray = np.zeros(1, np.bool_)


class CrossingState(NamedTuple):
    """What one case passes to the next."""

    crossing_count: float = 0.0  # The further cases that cross.
    # After searches without a gain, this many cases have none, unless the near surplus grows far beyond their level.
    skipped_count: float = 0.0
    rejection_count: float = 0.0
    searched_level: float = 0.0
    # While it crosses, [2, interval, row of an island]: the last plan's P, and the route, with NaN outside the region.
    schedules_pu: FloatArray = np.empty((2, 0, 0))

    def encode_state(self) -> bytes:
        return np.concatenate([self[:-1], self.schedules_pu.shape[1:], self.schedules_pu], axis=None).tobytes()

    @classmethod
    def decode_state(cls, data: bytes) -> tuple["CrossingState", bytes]:
        """Return the state at the start of ``data``, and the remaining bytes."""
        values, start = np.frombuffer(data), len(cls._fields) + 1
        *counts, interval_count, row_count = values[:start].tolist()
        shape = (2, int(interval_count), int(row_count))
        end = start + math.prod(shape)
        return cls._make([*counts, values[start:end].reshape(shape)]), values[end:].tobytes()

    def shift_schedules(self, horizon: Horizon, row_count: int) -> FloatArray | None:
        """Return both with their near intervals one step further, if they are in use and have ``row_count`` rows."""
        if not self.crossing_count or self.schedules_pu.shape[2] != row_count:
            return None
        index = np.arange(len(horizon.networks))
        index += index < count_near_intervals(horizon.duration_hours) - 1
        return self.schedules_pu.take(index, axis=1, mode="clip")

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


def compute_surplus_levels(
    q_prices: FloatArray, load_mvar: FloatArray, near_count: int, options: SolverOptions
) -> FloatArray:
    """Return the level of each interval whose surplus calls for a search, and 0 for the others.

    ``q_prices`` are [interval, bus], of a cost weight of 1, and ``load_mvar`` has each interval's total.
    Congestion and priced excesses cause negative prices too. Those are also in the binding interval, or else come with
    a rising load and with positive prices of about their size.
    """
    level, is_near = -q_prices.min(axis=1), np.arange(len(q_prices)) < near_count
    is_surplus = level > np.where(is_near, _MILD_LEVEL, _SEVERE_LEVEL) * options.reference_price
    is_surplus &= level > _LEVEL_GROWTH * level[0]
    is_surplus &= (load_mvar < load_mvar[0]) | (level > _CONGESTION_RATIO * q_prices.max(axis=1))
    return np.where(is_surplus, level, 0.0)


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
    """Return another minimum of ``interval`` alone, if it is cheaper than a severe surplus near ``planned``.

    For a near interval, both are compared at a later load on the horizon's trend, which is nearer if none is feasible.
    """
    options = replace(options, iteration_limit=_ITERATION_LIMIT, restoration_limit=0, **_TOLERANCES)

    @cache
    def create_iterate(trend_ratio: float) -> CoupledIterate:
        problem = model.build_interval_problem(interval, options, trend_ratio)
        return CoupledIterate(problem, Attachment(problem.network, (), ()), SerialPool(()), path)

    def find_minimum(trend_ratio: float, barrier: float, dispatch: FloatArray | None) -> _Minimum:
        iterate = create_iterate(trend_ratio)
        try:
            iterate.start(barrier, None, ObjectiveWeights(options.extreme_cost_weight), (), dispatch)
            follow_central_path(iterate, options, observe, revise=check_prices)
        except ConvergenceError:
            return _Minimum(math.inf, np.empty(0) if dispatch is None else dispatch)
        levels = -iterate.master.y[:, 1] / (iterate.weights.cost * options.reference_price)
        is_regional = levels[iterate.problem.formulation.generator_bus] >= _REGIONAL_LEVEL_FRACTION * levels.max()
        return _Minimum(iterate.compute_objective(), iterate.master.generation[:, 0].copy(), levels.max(), is_regional)

    if planned is None:
        cold = find_minimum(0.0, options.cold_barrier, None)
        return Target(interval, cold.p_pu, np.ones(len(cold.p_pu), np.bool_)) if math.isfinite(cold.cost) else None
    present = find_minimum(0.0, options.local_search_barrier, planned.p_pu)
    if present.level < _MILD_LEVEL / 2:  # Ramps or N-1 rows have caused the plan's prices.
        return None
    if math.isinf(present.cost) and not planned.has_shortage:
        return None
    formulation = create_iterate(0.0).problem.formulation
    midpoint_pu = get_generator_entries(formulation, compute_nominal_ranges(formulation)[0])[:, 0]
    for trend_ratio in _list_trend_ratios(model.horizon.duration_hours, interval):
        own = find_minimum(trend_ratio, options.local_search_barrier, planned.p_pu) if trend_ratio else present
        if own.level < present.level:  # The trend relieves the surplus.
            return None
        starts = (2 * midpoint_pu - own.p_pu, None) if own.level > _SEVERE_LEVEL else ()
        others = (find_minimum(trend_ratio, options.cold_barrier, dispatch) for dispatch in starts)
        if other := next((each for each in others if each.cost + _SMALLEST_GAIN * abs(each.cost) < own.cost), None):
            other = find_minimum(0.0, options.cold_barrier, other.p_pu) if trend_ratio else other
            step_count = min(count_steps(model, other.p_pu, each.p_pu) for each in (present, planned))
            target = Target(interval, other.p_pu, other.is_regional | own.is_regional | present.is_regional)
            return target if math.isfinite(other.cost) and step_count > 1 else None
        if math.isfinite(own.cost):
            break
    return None


def _list_trend_ratios(duration_hours: FloatArray, interval: int) -> list[float]:
    """Return the values of ``trend_ratio`` for ``HorizonModel.build_interval_problem``, in descending order."""
    if interval >= count_near_intervals(duration_hours):
        return [0.0]
    ratio = min(_TREND_HOURS / duration_hours[:interval].sum(), _LARGEST_TREND_RATIO)
    return [ratio, ratio / 2, 0.0]


def count_steps(model: HorizonModel, first_pu: FloatArray, second_pu: FloatArray) -> int:
    """Return the binding intervals that the slowest generator needs between two dispatches of an island."""
    horizon, distance_mw = model.horizon, model.base_mva * abs(first_pu - second_pu)[: model.own_count]
    step_mw = horizon.duration_hours[0] * horizon.ramp_mw_per_hour
    steps = np.divide(distance_mw, step_mw, out=np.zeros(len(step_mw)), where=step_mw > 0)
    return min(math.ceil(steps.max(initial=0.0)), _LARGEST_STEP_COUNT)


def count_cases(model: HorizonModel, origin_pu: FloatArray, target: Target) -> int:
    """Return how many further cases a crossing takes. The target may not be a minimum before its interval starts."""
    durations = model.horizon.duration_hours
    count = math.ceil(_CASES_PER_STEP * count_steps(model, origin_pu, target.p_pu)) + 1
    return max(count, round(durations[: target.interval].sum() / durations[0]))


def limit_route(model: HorizonModel, route_pu: FloatArray) -> FloatArray:
    """Return the P [interval, row of an island] that follow ``route_pu`` from the binding range, one step at a time."""
    p_pu, own, first = route_pu.copy(), slice(model.own_count), model.islands[0].generators
    step_pu = model.horizon.duration_hours[0] * model.horizon.ramp_mw_per_hour / model.base_mva
    p_pu[0, own] = p_pu[0, own].clip(first.p_min_mw[own] / model.base_mva, first.p_max_mw[own] / model.base_mva)
    for previous, following in pairwise(p_pu[:, own]):
        following[:] = following.clip(previous - step_pu, previous + step_pu)
    return p_pu
