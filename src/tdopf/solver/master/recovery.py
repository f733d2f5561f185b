"""What follows a stall or a failed run, as pure functions."""

from dataclasses import replace

from tdopf.solver.options import SolverOptions


def tighten_options(options: SolverOptions) -> SolverOptions:
    """Return rules that keep the iterate nearer to the central path, with shorter steps."""
    factor = options.tightening_factor
    return replace(
        options,
        product_tolerance=options.product_tolerance / factor,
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
