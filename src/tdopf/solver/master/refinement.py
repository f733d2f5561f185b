"""The searches that start from a solution and end at one. Each is a further run of the whole grid."""

from collections.abc import Callable
from functools import partial

from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.held_limits import release_held_limits
from tdopf.solver.master.holding import compare_with_holding
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.load_sides import compare_with_band, confine_loads, has_excesses_near_band, has_loads_on_jumps
from tdopf.solver.master.loop import Observer
from tdopf.solver.options import SolverOptions

# Takes a search's name in ``solve_path``, whether its solution is kept, and its iteration count.
SearchRecorder = Callable[[str, bool, int], None]
_Search = Callable[[CoupledIterate, SolverOptions, Observer | None], None]


def refine_solution(
    iterate: CoupledIterate,
    options: SolverOptions,
    observe: Observer | None,
    record: SearchRecorder,
    *,
    has_devices: bool,
) -> None:
    """Leave the converged ``iterate`` at the best solution of the searches that its replies call for."""
    searches: dict[str, _Search] = {
        "devices_compared": compare_with_holding,
        "limits_released": release_held_limits,
        "loads_confined": partial(_move_loads_off_jumps, has_devices=has_devices),
    }
    for name, search in searches.items():
        master, iteration_count, round_count = iterate.master, iterate.iteration_count, iterate.path.round_count
        search(iterate, options, observe)
        if iterate.path.round_count > round_count:
            record(name, iterate.master is not master, iterate.iteration_count - iteration_count)


def _move_loads_off_jumps(
    iterate: CoupledIterate, options: SolverOptions, observe: Observer | None, *, has_devices: bool
) -> None:
    if has_excesses_near_band(iterate):
        compare_with_band(iterate, options, observe)
    if has_loads_on_jumps(iterate):
        confine_loads(iterate, options, observe, InfeasibilityMonitor(options), has_devices=has_devices)
