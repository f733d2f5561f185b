"""The step and barrier rules of one attempt, and the sequence of attempts for each coupling."""

import math
from dataclasses import dataclass, replace

from tdopf.solver.interface import Coupling

# Among fewer feeders than this, each moves its bus more, and asking for their step lengths costs little.
SMALL_GRID_FEEDER_COUNT = 400
_SMALL_GRID_QUANTILE = 0.1


@dataclass(frozen=True, slots=True)
class Strategy:
    # How far a step may cross a limit, from 0 (never: a classical interior-point step) to 1.
    overshoot: float = 1.0
    # The master may overshoot by this times the barrier's square root more, so that one tiny slack cannot block it.
    margin: float = 0.0
    # A direction that moves a bus's voltage farther is computed again, with a proximal term on such voltages.
    voltage_radius_pu: float = math.inf
    # The master's step is no longer than this quantile of the feeders' lengths. None: feeders are not asked.
    length_quantile: float | None = None
    # Newton steps that a feeder may take on its barrier problem after following the master's step.
    feeder_step_limit: int = 16
    # Divides the compliance of the elastic coupling.
    boundary_stiffness: float = 1.0
    # Halve each step until the exact penalty function of the barrier problem decreases.
    searches_line: bool = False
    # Feeders answer from their present factors where that is accurate. They are then not asked for step lengths.
    defers_steps: bool = False
    # The barrier falls by at most this factor, and only while every residual is within level_tolerance times it.
    barrier_ratio: float = 0.2
    level_tolerance: float = 1e3
    # Without progress for stall_limit iterations, the attempt returns to a larger barrier, recovery_limit times.
    stall_limit: int = 10
    recovery_limit: int = 2
    iteration_limit: int = 200
    cold_barrier: float = 1.0


def _make_cautious(strategy: Strategy) -> Strategy:
    """Return rules closer to Newton's method on the whole problem, which takes shorter steps."""
    return replace(
        strategy,
        overshoot=strategy.overshoot / 2,
        margin=strategy.margin / 2,
        length_quantile=(strategy.length_quantile or _SMALL_GRID_QUANTILE) / 4,
        defers_steps=False,
        barrier_ratio=strategy.barrier_ratio**0.7,
        stall_limit=strategy.stall_limit + 4,
    )


def choose_recovery_strategy(strategy: Strategy) -> Strategy:
    """Return the rules after a stall. Among thousands of feeders, some always limit a cautious step to a crawl."""
    if strategy.defers_steps:
        return replace(strategy, level_tolerance=strategy.level_tolerance / 3)
    return _make_cautious(strategy)


def list_strategies(coupling: Coupling, feeder_count: int) -> tuple[Strategy, ...]:
    """Return the strategies to try from a cold start, in order. A warm start tries the first before them."""
    # Both alternatives to the default are slower and less reliable, and are for comparison; see journal/coupling.md.
    if coupling == Coupling.EXACT:
        return (
            Strategy(
                feeder_step_limit=50,
                boundary_stiffness=10.0,
                searches_line=True,
                level_tolerance=100,
                stall_limit=30,
                iteration_limit=300,
            ),
        )
    if coupling == Coupling.SINGLE_STEP:
        return (Strategy(length_quantile=0.05, feeder_step_limit=0, stall_limit=30, iteration_limit=300),)
    if feeder_count >= SMALL_GRID_FEEDER_COUNT:
        default = Strategy(margin=0.1, voltage_radius_pu=0.04, defers_steps=True, stall_limit=20)
    elif feeder_count:
        default = Strategy(length_quantile=_SMALL_GRID_QUANTILE)
    else:
        default = Strategy(stall_limit=16, cold_barrier=10.0)
    cautious = replace(
        _make_cautious(default),
        feeder_step_limit=30,
        level_tolerance=100,
        stall_limit=30,
        cold_barrier=10.0,
    )
    return default, cautious, replace(cautious, searches_line=True, length_quantile=1e-9, iteration_limit=300)
