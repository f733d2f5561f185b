"""The search for feeders that no bus voltage makes feasible."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from tdopf.local.solve import LocalSolver
from tdopf.model.feeder_limits import get_voltage_limits
from tdopf.model.forecast import FeederOverrides, Forecast, create_empty_forecast
from tdopf.model.grid import Feeder, Grid
from tdopf.model.transmission import isolate_buses
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.causes import find_causes
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.feasibility import minimize_violations
from tdopf.solver.transmission.problem import MasterProblem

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


def _create_finding(feeder: Feeder, reason: str, overrides: FeederOverrides) -> FeederFinding:
    own, columns = feeder.conditions, overrides.columns
    changes = {name: columns[name] for name in _LIMIT_NAMES if name in columns and not np.isnan(columns[name][0])}
    low, high, scale = (float(changes[name][0] if name in changes else getattr(own, name)) for name in _LIMIT_NAMES)
    replaces_levels = own.port_voltage_limits_pu is not None and bool(changes.keys() - {"ampacity_scale"})
    if replaces_levels:  # A row for all levels replaces both sides, so the unchanged one must admit every level.
        lower, upper = get_voltage_limits(own)
        low, high = (
            (low if "voltage_min_pu" in changes else float(lower.min())),
            (high if "voltage_max_pu" in changes else float(upper.max())),
        )
    return FeederFinding(feeder.name, reason, low, high, 0.0 if np.isinf(scale) else scale, replaces_levels)


def _widen_limits(overrides: FeederOverrides, limits: Sequence[float]) -> FeederOverrides:
    """New voltage limits apply to every node, so they replace a forecast's rows for single buses."""
    changes = {name: np.array([value]) for name, value in zip(_LIMIT_NAMES, limits, strict=True) if not np.isnan(value)}
    rows = [row for row in overrides.limit_rows if "ampacity_scale" in changes or not row.element.startswith("bus.")]
    return FeederOverrides(overrides.columns | changes, tuple(rows))


def list_unchecked_conditions(grid: Grid, forecast: Forecast | None) -> list[str]:
    """Return what can make a case fail or degraded although ``check_grid`` has no finding."""
    settings = grid.header.settings
    conditions = {
        "the transmission network: its generators, its branches and the bus voltages that it can hold": True,
        "the feeders' limits, which may be exceeded at a price; check a copy without [emergency_limits] for those": (
            settings.emergency_limits is not None
        ),
        "generator ramp limits": settings.generator_ramp_mw is not None,
        "whole positions of taps and capacitors, and their moves from the last result": any(
            (feeder.conditions.device_setting_min < feeder.conditions.device_setting_max).any()
            for feeder in grid.feeders
        ),
        f"any loads and DER outputs but those of the {'forecast' if forecast else 'grid files'}": True,
    }
    return [text for text, applies in conditions.items() if applies]


def check_grid(grid: Grid, process_count: int | None = None, forecast: Forecast | None = None) -> list[FeederFinding]:
    """Return the feeders that violate a limit under ``forecast``, alone or with the others of their bus.

    Their limits are widened until a solve finds a feasible point, so the returned limits are known to admit them.
    """
    if not grid.feeders:
        return []
    header, forecast = grid.header, forecast or create_empty_forecast(grid.header)
    network, overrides = isolate_buses(forecast.transmission), list(forecast.feeders)
    attachment = Attachment(network, header.feeder_names, header.feeder_bus_numbers)
    findings: dict[int, FeederFinding] = {}
    with LocalSolver(grid, process_count) as pool:
        iterate = CoupledIterate(MasterProblem(network), attachment, pool)
        for _ in range(_PASS_LIMIT):
            pool.call_shards("begin_case", overrides)
            if (certificate := minimize_violations(iterate)) is None:
                return [findings[index] for index in sorted(findings)]
            causes = find_causes(iterate, certificate).violations
            all_limits = pool.call_shards("compute_admitting_limits", np.isin(range(len(overrides)), list(causes)))
            for index, violations in causes.items():
                overrides[index] = _widen_limits(overrides[index], all_limits[index])
                first_reason = findings[index].reason if index in findings else violations.description
                findings[index] = _create_finding(grid.feeders[index], first_reason, overrides[index])
    names = ", ".join(finding.feeder for finding in findings.values())
    raise ConvergenceError(f"did not converge: no limits were found that admit the infeasible feeders {names}")
