"""The search for feeders that no bus voltage makes feasible, before any forecast."""

from dataclasses import dataclass, fields, replace

import numpy as np

from tdopf.local.solve import LocalSolver
from tdopf.model.feeder_limits import get_voltage_limits
from tdopf.model.forecast import FeederOverrides
from tdopf.model.grid import Feeder, Grid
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
    replaces_voltage_levels: bool = False  # The voltage limits must also replace the feeder's limits by level.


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


def _create_finding(feeder: Feeder, reason: str, overrides: FeederOverrides) -> FeederFinding:
    own, changes = feeder.conditions, overrides.columns
    low, high, scale = (float(changes[name][0] if name in changes else getattr(own, name)) for name in _LIMIT_NAMES)
    replaces_levels = own.port_voltage_limits_pu is not None and changes.keys() != {"ampacity_scale"}
    if replaces_levels:  # A row for all levels replaces both sides, so the unchanged one must admit every level.
        lower, upper = get_voltage_limits(own)
        low, high = (
            (low if "voltage_min_pu" in changes else float(lower.min())),
            (high if "voltage_max_pu" in changes else float(upper.max())),
        )
    return FeederFinding(feeder.name, reason, low, high, 0.0 if np.isinf(scale) else scale, replaces_levels)


def check_grid(grid: Grid, process_count: int | None = None) -> list[FeederFinding]:
    """Return the feeders that violate a limit at the grid's own loads, alone or with the others of their bus.

    Their limits are widened until a solve finds a feasible point, so the returned limits are known to admit them.
    """
    if not grid.feeders:
        return []
    header, network = grid.header, _isolate_buses(grid.header.transmission)
    attachment = Attachment(network, header.feeder_names, header.feeder_bus_numbers)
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
                values = zip(_LIMIT_NAMES, all_limits[index], strict=True)
                changes = {name: np.array([value]) for name, value in values if not np.isnan(value)}
                overrides[index] = FeederOverrides(overrides[index].columns | changes)
                first_reason = findings[index].reason if index in findings else reason
                findings[index] = _create_finding(grid.feeders[index], first_reason, overrides[index])
            pool.call_shards("begin_case", overrides)
    names = ", ".join(finding.feeder for finding in findings.values())
    raise ConvergenceError(f"did not converge: no limits were found that admit the infeasible feeders {names}")
