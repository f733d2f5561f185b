"""Whether a case has any feasible point."""

from collections.abc import Sequence
from contextlib import suppress

from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.interface import ConvergenceError, FeederPool, FeederStateLostError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import minimize_violations
from tdopf.solver.options import SolverOptions
from tdopf.solver.transmission.problem import MasterProblem


def is_feasible(
    network: TransmissionNetwork,
    feeder_names: Sequence[str],
    feeder_bus_numbers: Sequence[int],
    pool: FeederPool,
    options: SolverOptions,
) -> bool:
    """Return whether a search finds a point within all limits. Every feeder of ``pool`` must have begun the case."""
    iterate = CoupledIterate(
        MasterProblem(network, options), Attachment(network, feeder_names, feeder_bus_numbers), pool
    )
    with suppress(ConvergenceError):
        while True:
            with suppress(FeederStateLostError):
                return not minimize_violations(iterate)
    return False
