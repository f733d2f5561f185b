"""The input and the findings of N-1 screening. docs/contingencies.md defines them."""

from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np

from tdopf.model.arrays import IntegerArray
from tdopf.model.branch_ratings import RatingName, select_rating
from tdopf.model.grid import GridHeader
from tdopf.model.shortage import subtract_shed_load
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork, find_bus_indices


@dataclass(frozen=True, slots=True)
class OperatingPoint:
    network: TransmissionNetwork  # Its bus loads include the feeders' draws.
    solution: TransmissionSolution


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


def apply_outage_limits(
    network: TransmissionNetwork, rating: RatingName, rating_scale: float, voltage_margin_pu: float
) -> TransmissionNetwork:
    """Return ``network`` with the limits that apply after an outage in place of those of the intact network."""
    buses, branches = network.buses, select_rating(network.branches, rating)
    currents = None if branches.max_mva_per_pu is None else rating_scale * branches.max_mva_per_pu
    lowest_pu, highest_pu = buses.voltage_min_pu - voltage_margin_pu, buses.voltage_max_pu + voltage_margin_pu
    return replace(
        network,
        buses=replace(buses, voltage_min_pu=lowest_pu, voltage_max_pu=highest_pu),
        branches=replace(branches, rating_mva=rating_scale * branches.rating_mva, max_mva_per_pu=currents),
    )


def list_outage_indices(network: TransmissionNetwork) -> IntegerArray:
    """Return the outage index of each branch in service, then of each generator in service."""
    return np.flatnonzero(np.append(network.branches.in_service, network.generators.in_service))


def get_outage(network: TransmissionNetwork, index: int) -> Outage:
    branch_count = len(network.branches.in_service)
    return Outage(index >= branch_count, index - branch_count if index >= branch_count else index)


def get_outage_index(network: TransmissionNetwork, outage: Outage) -> int:
    return outage.row + outage.is_generator * len(network.branches.in_service)


def list_outages(network: TransmissionNetwork) -> list[Outage]:
    return [get_outage(network, index) for index in list_outage_indices(network).tolist()]
