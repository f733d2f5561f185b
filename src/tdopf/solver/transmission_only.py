"""The two-stage solve of a network without feeders, which is a plain AC OPF."""

from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.interface import MasterResult
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.serial_pool import SerialPool


def solve_transmission(network: TransmissionNetwork, warm_start: bytes | None = None) -> MasterResult:
    return solve_two_stage(network, (), (), SerialPool(()), warm_start=warm_start)
