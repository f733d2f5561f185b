"""The options of each value of `tdopf solve --coupling`."""

from dataclasses import replace

from tdopf.solver.interface import Coupling
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions

# Both alternatives to the default are slower, and serve comparisons; see journal/coupling.md.
_OPTIONS = {
    Coupling.DEFAULT: DEFAULT_OPTIONS,
    Coupling.EXACT: replace(
        DEFAULT_OPTIONS,
        feeder_step_limit=50,
        feeder_dual_tolerance=10.0,
        boundary_penalty_factor=10.0,
        limits_excess_response=False,
    ),
    Coupling.SINGLE_STEP: replace(DEFAULT_OPTIONS, feeder_step_limit=0),
}


def get_coupling_options(coupling: Coupling) -> SolverOptions:
    return _OPTIONS[coupling]
