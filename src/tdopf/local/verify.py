"""The release check of stored result files, as `tdopf verify` runs it."""

from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from tdopf.formats.forecast.initial_state import resolve_initial_state
from tdopf.formats.forecast.reader import read_forecast_with_digest
from tdopf.formats.grid.model_blobs import compute_grid_digest
from tdopf.formats.result.decoding import (
    decode_feeder_tables,
    decode_named_table,
    decode_optional_columns,
    decode_rows_by_feeder,
    decode_summary,
    decode_transmission_tables,
)
from tdopf.formats.result.encoding import compute_initial_state_digest, compute_result_digest, compute_tables_digest
from tdopf.formats.result.excesses import decode_excesses
from tdopf.formats.result.files import INITIAL_STATE_FILE, VIOLATIONS_FILE, read_result_directory
from tdopf.local.forked_map import map_in_forks
from tdopf.local.screening import LocalScreeningPool
from tdopf.model.element_index import index_grid
from tdopf.model.feeder_outage import de_energise_feeder, is_de_energised
from tdopf.model.forecast import Forecast, create_empty_forecast
from tdopf.model.grid import Grid
from tdopf.model.result import Columns, get_shed_fractions
from tdopf.model.result_tables import (
    BOUNDARIES,
    DERS,
    DEVICES,
    FEEDER_TABLES,
    LIMITS,
    NODES,
    RESULT_TABLES,
    SHEDDING,
    Origin,
)
from tdopf.results.case_forecast import resolve_case_forecast
from tdopf.results.feeder_case import LiveState, add_parked_rows, build_live_columns, prepare_feeder
from tdopf.results.security import CaseScreening
from tdopf.verification.binding_limits import verify_binding_limits
from tdopf.verification.emergency_limits import ExcessRecorder, verify_excesses
from tdopf.verification.feeder import FeederCheck, verify_feeder
from tdopf.verification.findings import Violation
from tdopf.verification.grid import (
    VerificationReport,
    collect_excesses,
    list_shedding_feeders,
    verify_grid,
    verify_transmission,
)
from tdopf.verification.live_columns import verify_live_columns
from tdopf.verification.shortage import verify_causes, verify_feeder_shedding
from tdopf.verification.stored_energy import verify_stored_energy
from tdopf.verification.summary import summarize_degradation, verify_prices, verify_summary

_FeederOutcome = tuple[FeederCheck, Columns, bytes, LiveState | None]  # With the binding limits and the tables' digest.

_FEEDERS_PER_TASK = 16
_PRICED_TABLES = [table for table in RESULT_TABLES if table.price_schema and table.origin is not Origin.DERIVED]


def verify_result(
    grid: Grid, forecast: Forecast | None, files: Mapping[str, bytes], process_count: int = 1
) -> VerificationReport:
    """Check ``files`` against ``grid`` and ``forecast``. Raises ``InputError`` for a missing or unreadable file."""
    header = grid.header
    summary = decode_summary(files)
    forecast, look_ahead_minutes = forecast or create_empty_forecast(header), 0.0
    if summary.get("degraded"):
        decode_named_table(files, VIOLATIONS_FILE, ())
    if summary.get("unserved_mw"):
        decode_named_table(files, SHEDDING.file_name, ())
    state = None
    if INITIAL_STATE_FILE in files or summary.get("initial_state_digest"):
        decode_named_table(files, INITIAL_STATE_FILE, ())
        state = resolve_initial_state(index_grid(grid), files[INITIAL_STATE_FILE])
        look_ahead_minutes = state.plan.look_ahead_minutes if state.plan else 0.0
    forecast = resolve_case_forecast(header, forecast, state)
    network, transmission = forecast.transmission, decode_transmission_tables(files)
    bus_voltages = dict(zip(transmission["buses"]["bus"].tolist(), transmission["buses"]["vm_pu"], strict=True))
    tables_by_feeder = decode_feeder_tables(files, header.feeder_names)
    stated_limits = decode_rows_by_feeder(files, LIMITS)
    shedding = transmission.get(SHEDDING.name)
    shed_fractions = get_shed_fractions(shedding)
    stated_excesses, emergency_limits = decode_excesses(files), header.settings.emergency_limits

    def verify_feeder_tables(index: int) -> _FeederOutcome:
        case = prepare_feeder(grid.feeders[index], forecast.feeders[index], header.settings)
        feeder, conditions = case.feeder, case.conditions
        tables = tables_by_feeder[feeder.name]
        stated_kwh = tables[DERS.name].pop("stored_kwh", None)  # Earlier results lack it.
        tables[DERS.name].pop("min_stored_kwh", None)  # A copy of the forecast's cell, which is null for most.
        tables[DEVICES.name].pop("resume_setting", None)  # It is mostly null, and no part of the solution.
        all_rows = add_parked_rows(feeder, tables) if stated_kwh is None else tables
        bus_voltage_pu = bus_voltages.get(feeder.bus_number, np.nan)
        recorder = ExcessRecorder(emergency_limits) if emergency_limits else None
        shed_fraction = shed_fractions.get(feeder.name, 0.0)
        if is_de_energised(conditions, shed_fraction, tables[NODES.name]["vm_pu"]):
            conditions = de_energise_feeder(conditions)
        check, limits = verify_feeder(
            feeder,
            conditions,
            all_rows,
            bus_voltage_pu,
            network.base_mva,
            recorder=recorder,
            shed_fraction=shed_fraction,
        )
        if stated_kwh is not None and not check.violations:
            names = tables[DERS.name]["element"]
            check = replace(check, violations=tuple(verify_stored_energy(feeder, conditions, names, stated_kwh)))
        return check, limits, compute_tables_digest(tables, FEEDER_TABLES), case.live_state

    outcomes = map_in_forks(verify_feeder_tables, len(grid.feeders), process_count, _FEEDERS_PER_TASK)
    checks, feeder_digests, expected_limits, live_states = [], [], {}, []
    for check, limits, feeder_digest, live_state in outcomes:
        live_states.append(live_state)
        checks.append(check)
        expected_limits[check.feeder] = limits
        feeder_digests.append(feeder_digest)
        del tables_by_feeder[check.feeder]
    transmission_check = verify_transmission(header, network, transmission)
    if (policy := header.settings.security) and transmission_check.solution and not transmission_check.violations:
        screening = CaseScreening(header, forecast, policy, LocalScreeningPool(process_count))
        security = screening.verify_tables(transmission_check.solution, transmission, summary)
        transmission_check = security.add_to_check(transmission_check)
    expected_limits[""] = transmission_check.binding_limits
    report = verify_grid(
        header,
        network,
        transmission_check,
        checks,
        objective=summary["objective"],
        kkt_residual=summary["kkt_residual"],
        max_kkt_residual=summary.get("max_kkt_residual"),
        secondary_cost=_get_comparable_secondary_cost(summary, grid),
    )

    violations = [
        Violation(name, "all rows", "unknown_row", None, detail="no such feeder") for name in tables_by_feeder
    ]
    if (digest := compute_result_digest(summary, transmission, feeder_digests)) != summary.get("digest"):
        detail = f"stated {summary.get('digest')}, recomputed {digest}: the files changed after publication"
        violations.append(Violation(None, "summary", "digest", None, detail=detail))
    state_digest = compute_initial_state_digest(files.get(INITIAL_STATE_FILE))
    if summary.get("initial_state_digest", state_digest) != state_digest:
        detail = f"{INITIAL_STATE_FILE} is not the file that the case started from"
        violations.append(Violation(None, "summary", "initial_state_digest", None, detail=detail))
    if report.passed and shedding:
        shed_mva = {name: complex(own.shed_mw, own.shed_mvar) for name, own in list_shedding_feeders(checks).items()}
        violations += verify_feeder_shedding(header, shedding, shed_mva, network.base_mva) + verify_causes(shedding)
    if report.passed and not violations:  # Otherwise the recomputed limits are those of invalid tables.
        violations = verify_binding_limits(stated_limits, expected_limits)
        held_flags = decode_optional_columns(files, DEVICES.file_name, {"held": float}).get("held", ())
        excesses = collect_excesses(transmission_check, checks)
        fields = summarize_degradation(report, excesses, shedding) | {"look_ahead_minutes": look_ahead_minutes}
        violations += verify_summary(summary, report, fields | {"held_device_count": int(np.count_nonzero(held_flags))})
        for table in [table for table in _PRICED_TABLES if table.file_name in files]:
            prices = decode_optional_columns(files, table.file_name, table.price_schema)
            violations += verify_prices(None, table.file_name, prices)
        violations += verify_excesses(summary, stated_excesses, excesses)
        live_columns = build_live_columns(live_states)
        stated = decode_optional_columns(files, BOUNDARIES.file_name, dict.fromkeys(live_columns, float))
        names = transmission[BOUNDARIES.name]["feeder"]
        misstated = verify_live_columns(names, stated, header.feeder_names, live_columns)
        if misstated and _is_of_another_model(summary, grid):  # b9ffad89 has other rules for disconnected_mw.
            misstated = [each for each in misstated if each.limit != "disconnected_mw"]
        violations += misstated
    return replace(report, violations=(*report.violations, *violations))


def _get_comparable_secondary_cost(summary: Mapping[str, Any], grid: Grid) -> float | None:
    """A stored model of format version 1 has no secondary costs, whereas its grid directory has them by default."""
    cost = summary.get("secondary_cost")
    return None if cost == 0 and _is_of_another_model(summary, grid) else cost


def _is_of_another_model(summary: Mapping[str, Any], grid: Grid) -> bool:
    """That includes the same files as an earlier release imported them."""
    return bool(model_digest := summary.get("model_digest")) and model_digest != compute_grid_digest(grid)


def verify_result_directory(
    grid: Grid, result_directory: Path, forecast_path: Path | None = None, process_count: int = 1
) -> VerificationReport:
    """Check the result in ``result_directory``. The report warns if the inputs are not those of the result."""
    files = read_result_directory(result_directory)
    forecast, forecast_digest = read_forecast_with_digest(forecast_path, grid)
    report = verify_result(grid, forecast, files, process_count)
    summary, warnings = decode_summary(files), []
    if summary.get("model_digest") != compute_grid_digest(grid):
        reason = "it was solved for another model version"
        if "initial_state_digest" not in summary:
            reason = "an earlier release solved it, and computed other digests even for the same files"
        warnings.append(f"the result's model_digest is not this grid's: {reason}")
    if summary.get("forecast_digest") != forecast_digest and (forecast_path or summary.get("forecast_digest")):
        warnings.append(f"the result's forecast_digest is not that of {forecast_path or 'a case without a forecast'}")
    return replace(report, warnings=tuple(warnings))
