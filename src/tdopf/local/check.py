"""The search for feeders that no bus voltage makes feasible, before any forecast."""

import math
from dataclasses import dataclass, fields, replace

import numpy as np

from tdopf.local.solve import LocalSolver
from tdopf.model.grid import Grid
from tdopf.model.transmission import Branches, Generators, TransmissionNetwork
from tdopf.solver.boundary import Attachment
from tdopf.solver.coupled import CoupledIterate
from tdopf.solver.diagnosis import RELEASE_TOLERANCE, minimize_violations
from tdopf.solver.messages import Reply
from tdopf.solver.transmission.problem import MasterProblem

_UNLIMITED_MVA = 1e4


@dataclass(frozen=True, slots=True)
class FeederFinding:
    """An infeasible feeder, and limits for feeders.csv that admit it."""

    feeder: str
    reason: str
    voltage_min_pu: float
    voltage_max_pu: float
    ampacity_scale: float  # Zero means unlimited.


def _isolate_buses(network: TransmissionNetwork) -> TransmissionNetwork:
    """Return the buses with their voltage limits, each an island with an ample generator."""
    buses, count = network.buses, len(network.buses.number)
    limit, index, empty = np.full(count, _UNLIMITED_MVA), np.arange(count, dtype=np.int32), np.empty(0)
    return TransmissionNetwork(
        network.base_mva,
        replace(buses, is_reference=buses.in_service, load_mw=np.zeros(count), load_mvar=np.zeros(count)),
        Generators(
            index, buses.in_service, -limit, limit, -limit, limit, np.zeros((count, 3)), index[:0], empty, empty
        ),
        Branches(*(getattr(network.branches, field.name)[:0] for field in fields(Branches))),
    )


def check_grid(grid: Grid) -> list[FeederFinding]:
    """Return the feeders that violate a limit at the grid's own loads, alone or with the others of their bus."""
    header, network = grid.header, _isolate_buses(grid.header.transmission)
    attachment = Attachment(network, np.array(header.feeder_bus_numbers, np.int64))
    with LocalSolver(grid) as pool:
        iterate = CoupledIterate(MasterProblem(network), attachment, pool)
        if not grid.feeders or not minimize_violations(iterate):
            return []
        is_violated = iterate.replies[:, Reply.VIOLATION] > RELEASE_TOLERANCE
        reasons = pool.call_shards("describe_violations", is_violated)
        limits = pool.call_shards("compute_admitting_limits", is_violated)
    # Rounding outward leaves the solver an interior.
    return [
        FeederFinding(
            header.feeder_names[index],
            reasons[index],
            math.floor(limits[index][0] * 1e3 + 1e-6) / 1e3,
            math.ceil(limits[index][1] * 1e3 - 1e-6) / 1e3,
            math.ceil(limits[index][2] * 1e2 - 1e-6) / 1e2 if math.isfinite(limits[index][2]) else 0.0,
        )
        for index in np.flatnonzero(is_violated).tolist()
    ]
