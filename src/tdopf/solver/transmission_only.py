"""The two-stage solve of a network without feeders, which is a plain AC OPF."""

from functools import partial

from tdopf.model.security_task import SecurityTask
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.interface import MasterResult
from tdopf.solver.master.curve_branching import solve_with_curve_branching
from tdopf.solver.master.path import SolvePath
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.serial_pool import SerialPool


def solve_transmission(
    network: TransmissionNetwork,
    warm_start: bytes | None = None,
    shortage: ShortagePolicy | None = None,
    security: SecurityTask | None = None,
) -> MasterResult:
    solve = partial(solve_two_stage, feeder_names=(), feeder_bus_numbers=(), pool=SerialPool(()), warm_start=warm_start)
    return solve_with_curve_branching(partial(solve, shortage=shortage, security=security, path=SolvePath()), network)
