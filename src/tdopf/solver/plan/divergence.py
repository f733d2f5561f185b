"""The early end of a run whose problem is infeasible."""

from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate


def check_prices(iterate: CoupledIterate) -> bool:
    """Raise ``ConvergenceError`` if the prices diverge. As a ``revise`` function, it changes nothing.

    ``InfeasibilityMonitor`` also averages the limits' multipliers, which the barrier alone makes huge for a small DER.
    """
    if abs(iterate.master.y).mean() > iterate.options.scarcity_price:
        raise ConvergenceError(
            f"did not converge: the prices diverge after {iterate.iteration_count} iterations, so an interval probably "
            "has more generation or reactive power than it can absorb"
        )
    return False
