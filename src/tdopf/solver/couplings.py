"""The options of each value of `tdopf solve --coupling`."""

from dataclasses import replace

from tdopf.solver.interface import Coupling
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions

# Both alternatives to the default are slower, and serve comparisons; see journal/decisions/coupling.md.
_OPTIONS = {
    Coupling.DEFAULT: DEFAULT_OPTIONS,
    Coupling.EXACT: replace(
        DEFAULT_OPTIONS,
        feeder_step_limit=50,
        feeder_level_tolerance=DEFAULT_OPTIONS.feeder_level_tolerance / 10,
        voltage_inverse_penalty=DEFAULT_OPTIONS.voltage_inverse_penalty / 10,
    ),
    Coupling.SINGLE_STEP: replace(DEFAULT_OPTIONS, feeder_step_limit=0),
}


def get_coupling_options(coupling: Coupling) -> SolverOptions:
    return _OPTIONS[coupling]
