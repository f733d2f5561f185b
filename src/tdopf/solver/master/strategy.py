"""Strategies: the variants of the options that successive runs use."""

from dataclasses import replace

from tdopf.solver.interface import Coupling
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions

_SMALL_GRID_QUANTILE = 0.1


def _make_cautious(strategy: SolverOptions) -> SolverOptions:
    """Return rules closer to Newton's method on the whole problem, which takes shorter steps."""
    return replace(
        strategy,
        overshoot=strategy.overshoot / 2,
        margin=strategy.margin / 2,
        length_quantile=(strategy.length_quantile or _SMALL_GRID_QUANTILE) / 4,
        predicts_replies=False,
        barrier_ratio=strategy.barrier_ratio**0.7,
        stall_limit=strategy.stall_limit + 4,
    )


def choose_recovery_strategy(strategy: SolverOptions) -> SolverOptions:
    """Return the rules after a stall. Among thousands of feeders, some always make a cautious step very short."""
    if strategy.predicts_replies:
        return replace(strategy, level_tolerance=strategy.level_tolerance / 3)
    return _make_cautious(strategy)


def create_options(coupling: Coupling) -> SolverOptions:
    """The alternatives to the default are slower and less reliable, and serve comparisons; see journal/coupling.md."""
    base = replace(DEFAULT_OPTIONS, stall_limit=30, iteration_limit=300, uses_fallbacks=False)
    if coupling == Coupling.EXACT:
        return replace(
            base,
            feeder_step_limit=50,
            boundary_penalty_factor=10.0,
            limits_excess_response=False,
            searches_line=True,
            level_tolerance=100,
        )
    if coupling == Coupling.SINGLE_STEP:
        return replace(base, length_quantile=0.05, feeder_step_limit=0)
    return DEFAULT_OPTIONS


def list_strategies(options: SolverOptions, feeder_count: int) -> tuple[SolverOptions, ...]:
    """Return the strategies to try from a cold start, in order. A warm start tries the first before them."""
    if not options.uses_fallbacks:
        return (options,)
    if feeder_count >= options.large_grid_feeder_count:
        default = replace(options, margin=0.1, voltage_radius_pu=0.04, predicts_replies=True, stall_limit=20)
    elif feeder_count:
        default = replace(options, length_quantile=_SMALL_GRID_QUANTILE)
    else:
        default = replace(options, stall_limit=16, cold_barrier=10.0)
    cautious = replace(
        _make_cautious(default),
        feeder_step_limit=30,
        level_tolerance=100,
        stall_limit=30,
        cold_barrier=10.0,
    )
    return default, cautious, replace(cautious, searches_line=True, length_quantile=1e-9, iteration_limit=300)
