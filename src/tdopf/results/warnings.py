"""The warnings in a result's summary: what an operator should know about a result that passed the release check."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from tdopf.model.contingency import OutageStatus
from tdopf.model.islands import describe_unserved_load, format_bus_numbers
from tdopf.model.result import Columns, Tables, select_rows
from tdopf.model.result_tables import SECURITY_OUTAGES, SECURITY_VIOLATIONS
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import TransmissionNetwork
from tdopf.verification.outages.report import SecuritySummary

_LISTED_ELEMENT_COUNT = 5
_MIN_LISTED_SHED_MW = 1e-3  # Less is within the solver's tolerance.


def list_result_warnings(
    network: TransmissionNetwork, solution: TransmissionSolution, overloads: Columns | None = None
) -> list[str]:
    warnings = [*_describe_overloads(overloads), *describe_unserved_load(network)]
    if (has_no_price := np.isnan(solution.price_per_mwh)).any():
        numbers = format_bus_numbers(network.buses.number[has_no_price])
        warnings.append(f"price_per_mwh is null at bus {numbers}, because the optimum does not determine it")
    return warnings


def get_shedding_description(summary: Mapping[str, Any]) -> str | None:
    return "; ".join(summary["warnings"][: len(summary["unserved_mw_by_cause"])]) or None


def describe_shedding(shedding: Columns | None) -> Iterator[str]:
    """Yield one sentence per cause. These are the first of a summary's warnings."""
    if shedding is None:
        return
    for cause in dict.fromkeys(shedding["cause"].tolist()):
        rows = select_rows(shedding, shedding["cause"] == cause)
        listed = select_rows(rows, rows["p_mw"] >= min(_MIN_LISTED_SHED_MW, rows["p_mw"].max()))
        locations = [
            f"{_format_megawatts(p_mw)} MW " + (f"in feeder {feeder.decode()}" if feeder else f"at bus {bus}")
            for bus, feeder, p_mw in zip(listed["bus"], listed["feeder"], listed["p_mw"], strict=True)
        ]
        reason = cause.decode().replace("_", " ")
        yield f"{rows['p_mw'].sum():.6g} MW of load are shed (cause: {reason}): {_join_largest(locations)}"


def describe_reserve_shortfalls(zones: Columns | None) -> Iterator[str]:
    if zones and (count := np.count_nonzero(shortfall_mw := zones["shortfall_mw"])):
        rows = np.argsort(-shortfall_mw, kind="stable")[:count]
        amounts = [f"{_format_megawatts(shortfall_mw[row])} MW in zone {zones['zone'][row].decode()}" for row in rows]
        yield f"reserve is short of its requirement: {_join_largest(amounts)}"


def _describe_overloads(overloads: Columns | None) -> Iterator[str]:
    if overloads:
        loading = overloads["value"] / overloads["bound"]
        branches = [f"{overloads['element'][row].decode()} at {loading[row]:.1%}" for row in np.argsort(-loading)]
        yield f"branch ratings are exceeded: {_join_largest(branches)}"


def describe_insecurity(summary: SecuritySummary, tables: Tables) -> Iterator[str]:
    """Yield one sentence for each reason why the result is not ``secure``."""
    outages, violations = tables[SECURITY_OUTAGES.name], tables[SECURITY_VIOLATIONS.name]
    if count := summary.details["unsolved_count"]:
        names = [name.decode() for name in outages["outage"][:count]]
        yield f"there is no power flow after the outage of {_join_largest(names)}"
    if count := summary.details["blackout_count"]:
        lost_bus_count = outages["lost_bus_count"] * (outages["status"] == OutageStatus.ISLANDING.encode())
        names = [name.decode() for name in outages["outage"][np.argsort(-lost_bus_count, kind="stable")[:count]]]
        yield f"most buses are de-energised by the outage of {_join_largest(names)}"
    for is_priced, subject in ((False, "without a price"), (True, "at their price")):
        if len(rows := np.flatnonzero(violations["is_priced"] == is_priced)):
            columns = (violations[name][rows[:_LISTED_ELEMENT_COUNT]] for name in SECURITY_VIOLATIONS.schema)
            excesses = [
                f"{element.decode()} at {value:.5g} {unit.decode()} (limit {bound:.5g}) after {outage.decode()}"
                for outage, element, _, value, bound, unit, *_ in zip(*columns, strict=True)
            ]
            yield f"limits after an outage are exceeded {subject}: {_join_largest(excesses, len(rows))}"


def _format_megawatts(p_mw: float) -> str:
    """Return 4 significant digits, but every digit before the point."""
    return f"{p_mw:.0f}" if p_mw >= 1000 else f"{p_mw:.4g}"


def _join_largest(items: list[str], total_count: int = 0) -> str:
    remaining_count = (total_count or len(items)) - _LISTED_ELEMENT_COUNT
    return ", ".join(items[:_LISTED_ELEMENT_COUNT]) + (f" and {remaining_count} more" if remaining_count > 0 else "")
