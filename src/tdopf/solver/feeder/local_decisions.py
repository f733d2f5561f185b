"""A feeder's solves by itself within one round, and its choice of bands; see journal/decisions/local-decisions.md."""

from tdopf.solver.feeder.kernels.excesses import Revision
from tdopf.solver.feeder.kernels.newton import recenter_iterate
from tdopf.solver.feeder.kernels.selection import revise_pricing
from tdopf.solver.feeder.local_descent import NetworkModel, descend_to_barrier
from tdopf.solver.feeder.subproblem import Subproblem


def get_network_model(subproblem: Subproblem, compliance: float) -> NetworkModel:
    """Return the model in which the network balances the linearized ``subproblem``."""
    return float(subproblem.scalars["voltage"]), float(subproblem.work.response[0, -1]), compliance


def solve_locally(subproblem: Subproblem, network: NetworkModel, *, is_recentered: bool = False) -> None:
    """Solve a changed problem at its barrier, and end linearized. Recentering first suits a large change."""
    options, barrier = subproblem.options, float(subproblem.scalars["barrier"])
    if is_recentered:
        recenter_iterate(subproblem.arrays, max(barrier, options.trial_barrier))
    else:
        subproblem.evaluate_limits()
    step_limit = options.priced_step_factor * options.feeder_step_limit
    descend_to_barrier(subproblem.arrays, barrier, network, options.barrier_ratio, step_limit)


def settle_bands(subproblem: Subproblem, compliance: float) -> None:
    """Revise the bands of a linearized ``subproblem``, and release its held limits, until they suit its solution.

    A step revises them before it is solved. Left to later rounds, each revision would be a kink for the master.
    """
    bands, scalars = subproblem.pricing.groups["band"], subproblem.scalars
    if not (len(bands) and (any(bands.tolist()) or scalars["barrier"] <= subproblem.options.release_barrier)):
        return
    network = None
    for _ in range(subproblem.options.band_revision_limit):
        previous = (bands.tolist(), scalars["emergency_count"])
        revise_pricing(subproblem.arrays, Revision.ADAPT.value)
        if (bands.tolist(), scalars["emergency_count"]) == previous:
            return
        network = network or get_network_model(subproblem, compliance)
        solve_locally(subproblem, network)
