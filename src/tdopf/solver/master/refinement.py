"""The searches that start from a solution and end at one. Each is a further run of the whole grid."""

from collections.abc import Callable
from functools import partial

from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.holding import compare_with_holding
from tdopf.solver.master.load_sides import compare_with_band, confine_loads
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.path import Outcome
from tdopf.solver.options import SolverOptions

_Search = Callable[[CoupledIterate, SolverOptions, Observer | None], None]


def refine_solution(
    iterate: CoupledIterate, options: SolverOptions, observe: Observer | None, *, has_devices: bool
) -> None:
    """Leave the converged ``iterate`` at the best solution of the searches that its replies call for."""
    searches: dict[str, _Search] = {
        "devices_compared": compare_with_holding,
        "band_compared": compare_with_band,
        "loads_confined": partial(confine_loads, has_devices=has_devices),
    }
    for name, search in searches.items():
        master, round_count = iterate.master, iterate.path.round_count
        search(iterate, options, observe)
        if iterate.path.round_count > round_count:
            iterate.path.record_stage(name, Outcome.REJECTED if iterate.master is master else Outcome.CONVERGED)
