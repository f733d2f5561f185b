"""The input and the findings of N-1 screening. docs/reference/security.md defines them."""

from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np

from tdopf.model.arrays import ComplexArray, IntegerArray
from tdopf.model.grid import GridHeader
from tdopf.model.shortage import subtract_shed_load
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork, find_bus_indices


@dataclass(frozen=True, slots=True)
class OperatingPoint:
    network: TransmissionNetwork  # Its bus loads include the feeders' draws.
    solution: TransmissionSolution

    def compute_phasors(self) -> ComplexArray:
        """Return each bus's voltage, per unit."""
        return np.multiply(self.solution.voltage_pu, np.exp(1j * np.radians(self.solution.angle_deg)))


@dataclass(frozen=True, slots=True)
class Outage:
    is_generator: bool
    row: int

    @property
    def name(self) -> str:
        return f"{'gen' if self.is_generator else 'branch'}.{self.row + 1}"


class OutageStatus(StrEnum):
    SOLVED = "solved"
    ISLANDING = "islanding"  # Buses are lost, and the power flow of the others has converged.
    NOT_CONVERGED = "not_converged"


@dataclass(frozen=True, slots=True)
class OutageViolation:
    element: str
    limit: str
    value: float
    bound: float
    unit: str
    base_value: float  # Before the outage.
    severity: float  # The excess in multiples of the smallest one that is reported.


@dataclass(frozen=True, slots=True)
class OutageResult:
    outage: str
    status: OutageStatus
    lost_bus_count: int
    lost_load_mw: float
    lost_generation_mw: float
    violation_count: int
    violations: tuple[OutageViolation, ...]  # The most severe of them.


def create_operating_point(
    header: GridHeader, network: TransmissionNetwork, solution: TransmissionSolution
) -> OperatingPoint:
    network = subtract_shed_load(network, solution.shed_mva)
    buses = network.buses
    feeder_bus = find_bus_indices(buses, header.feeder_bus_numbers)
    load_mw = buses.load_mw + np.bincount(feeder_bus, solution.boundary_p_mw, len(buses.number))
    load_mvar = buses.load_mvar + np.bincount(feeder_bus, solution.boundary_q_mvar, len(buses.number))
    buses = replace(buses, load_mw=load_mw, load_mvar=load_mvar)
    return OperatingPoint(replace(network, buses=buses, secondary_costs=None), replace(solution, shed_mva=None))


def list_outage_indices(network: TransmissionNetwork) -> IntegerArray:
    """Return the outage index of each branch in service, then of each generator in service."""
    return np.flatnonzero(np.append(network.branches.in_service, network.generators.in_service))


def get_outage(network: TransmissionNetwork, index: int) -> Outage:
    branch_count = len(network.branches.in_service)
    return Outage(index >= branch_count, index - branch_count if index >= branch_count else index)


def list_outages(network: TransmissionNetwork) -> list[Outage]:
    return [get_outage(network, index) for index in list_outage_indices(network).tolist()]
