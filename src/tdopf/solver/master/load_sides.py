"""The runs that move loads off the jumps of their models; see journal/load-between-sides-of-a-jump.md.

A run lets a load on a jump draw any power between the two sides, which its model does not. Each such load is then
confined to one side by a voltage bound, and the run continues.
"""

import numpy as np

from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.device_recovery import find_failing_feeders
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.loop import Observer, follow_central_path
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Action, LoadSide, Reply


def has_loads_on_jumps(iterate: CoupledIterate) -> bool:
    return bool(iterate.replies[:, Reply.JUMP_PORT_COUNT].any())


def confine_loads(
    iterate: CoupledIterate, options: SolverOptions, observe: Observer | None, monitor: InfeasibilityMonitor | None
) -> None:
    """Move the converged ``iterate`` to an optimum with no load on a jump, or restore it if every side fails."""
    saved, sides = iterate.save_solution(), np.full(len(iterate.replies), LoadSide.INNER)
    while sides.max() < len(LoadSide):
        is_confined = np.zeros(len(sides), bool)
        try:
            while has_loads_on_jumps(iterate):  # A confined port stays confined, so this ends.
                is_confined |= iterate.replies[:, Reply.JUMP_PORT_COUNT] > 0
                iterate.recenter(options.rounding_barrier, Action.CONFINE, sides)
                follow_central_path(iterate, options, observe, monitor)
        except ConvergenceError:
            bus_index, voltage = iterate.attachment.bus_index, iterate.master.voltage
            is_failing = is_confined & find_failing_feeders(iterate.replies, bus_index, voltage, iterate.options)
            sides += is_failing if is_failing.any() else is_confined
            iterate.restore_solution(saved)
        else:
            return
