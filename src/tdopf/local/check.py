"""The search for feeders that no bus voltage makes feasible, before any forecast."""

from dataclasses import dataclass, fields, replace

import numpy as np

from tdopf.local.solve import LocalSolver
from tdopf.model.forecast import FeederOverrides
from tdopf.model.grid import Grid
from tdopf.model.transmission import Branches, Generators, TransmissionNetwork
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import list_infeasible_feeders, minimize_violations
from tdopf.solver.transmission.problem import MasterProblem

_UNLIMITED_MVA = 1e4
_LIMIT_NAMES = ("voltage_min_pu", "voltage_max_pu", "ampacity_scale")
_PASS_LIMIT = 20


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


def check_grid(grid: Grid, process_count: int | None = None) -> list[FeederFinding]:
    """Return the feeders that violate a limit at the grid's own loads, alone or with the others of their bus.

    Their limits are widened until a solve finds a feasible point, so the returned limits are known to admit them.
    """
    if not grid.feeders:
        return []
    header, network = grid.header, _isolate_buses(grid.header.transmission)
    attachment = Attachment(network, header.feeder_bus_numbers)
    overrides = [FeederOverrides()] * len(grid.feeders)
    findings: dict[int, FeederFinding] = {}
    with LocalSolver(grid, process_count) as pool:
        iterate = CoupledIterate(MasterProblem(network), attachment, pool)
        for _ in range(_PASS_LIMIT):
            if not minimize_violations(iterate):
                return [findings[index] for index in sorted(findings)]
            indices = list_infeasible_feeders(iterate)
            all_limits = pool.call_shards("compute_admitting_limits", np.isin(range(len(overrides)), indices))
            for index, reason in zip(indices, pool.describe_violations(indices), strict=True):
                limits = dict(zip(_LIMIT_NAMES, all_limits[index], strict=True))
                overrides[index] = FeederOverrides({name: np.array([value]) for name, value in limits.items()})
                limits["ampacity_scale"] = float(np.nan_to_num(limits["ampacity_scale"], posinf=0.0))
                first_reason = findings[index].reason if index in findings else reason
                findings[index] = FeederFinding(header.feeder_names[index], first_reason, **limits)
            pool.call_shards("begin_case", overrides)
    names = ", ".join(finding.feeder for finding in findings.values())
    raise ConvergenceError(f"did not converge: no limits were found that admit the infeasible feeders {names}")
