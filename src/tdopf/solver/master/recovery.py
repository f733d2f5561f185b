"""What follows a stall or a failed run, as pure functions."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.options import SolverOptions


def tighten_options(options: SolverOptions) -> SolverOptions:
    """Return rules that keep the iterate nearer to the central path, with shorter steps."""
    factor = options.tightening_factor
    return replace(
        options,
        barrier_growth=1.0,  # A barrier that may rise can alternate between two levels for good.
        level_tolerance=options.level_tolerance / factor,
        accepted_error_per_barrier=options.accepted_error_per_barrier / factor,
        accepted_error_growth=options.accepted_error_growth ** (1 / factor),
        barrier_ratio=options.barrier_ratio ** (1 / factor**0.5),
        voltage_radius_pu=options.voltage_radius_pu / factor,
        relative_price_radius=options.relative_price_radius / factor,
        price_radius=options.price_radius / factor,
        stall_limit=round(options.stall_limit * factor**0.5),
    )


def choose_restoration_barrier(barrier: float, primal_residual: float, options: SolverOptions) -> float:
    """Return the barrier at which a stalled iterate is centred. Newton's region of convergence grows with it."""
    factor = options.restoration_barrier_factor
    return min(max(factor * barrier, primal_residual / factor), options.cold_barrier)


def list_cold_strategies(options: SolverOptions) -> list[SolverOptions]:
    """Return the options of the runs from a cold start, in order."""
    strategies = [options]
    while len(strategies) < options.cold_run_limit:
        strategies.append(replace(tighten_options(strategies[-1]), overshoot=strategies[-1].overshoot / 2))
    return strategies


def choose_cost_divisor(prices: FloatArray, options: SolverOptions) -> float:
    """Return by how much to scale the costs down for the scaled [bus, (P, Q)] ``prices`` of an earlier run.

    Near the edge of feasibility, congestion and not the offers sets the prices, far above the reference price.
    """
    is_extreme = np.square(prices).sum(axis=1).mean() > (options.extreme_price_ratio * options.reference_price) ** 2
    return options.extreme_cost_divisor if is_extreme else 1.0


def divide_dual_tolerances(options: SolverOptions, cost_divisor: float) -> SolverOptions:
    """Return the options that keep the same tolerances in $/MWh when the costs are divided by ``cost_divisor``."""
    return replace(
        options,
        dual_tolerance=options.dual_tolerance / cost_divisor,
        worst_dual_tolerance=options.worst_dual_tolerance / cost_divisor,
        master_dual_tolerance=options.master_dual_tolerance / cost_divisor,
    )
