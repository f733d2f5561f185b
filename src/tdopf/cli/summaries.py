"""Readable forms of cases and result summaries."""

from typing import TYPE_CHECKING

from tdopf.cli.output import print_json
from tdopf.cli.terminal import print_fields, print_table
from tdopf.model.forecast_time import format_time

if TYPE_CHECKING:
    from tdopf.api.batches import StudySummary
    from tdopf.api.freshness import Freshness
    from tdopf.api.types import Case, Summary


def describe_staleness(freshness: "Freshness | None") -> str | None:
    if freshness is None:
        return None
    return f"yes: {freshness.stale_reason}" if freshness.stale else "no"


def print_freshness(freshness: "Freshness | None") -> None:
    if freshness:
        print_fields({"Latest case": freshness.case_id, "Stale": describe_staleness(freshness)})


def print_json_with_freshness(value: object, freshness: "Freshness | None") -> None:
    import msgspec

    print_json(msgspec.to_builtins(value) | msgspec.to_builtins(freshness or {}))


def _describe_degradation(summary: "Summary") -> str | None:
    if not summary.violation_count:
        return None
    return (
        f"exceeded normal limits: {summary.violation_count:,}; feeders beyond their emergency limits: "
        f"{summary.emergency_feeder_count:,}; see violations.parquet"
    )


def _describe_shedding(summary: "Summary") -> str | None:
    causes = ", ".join(cause.replace("_", " ") for cause in summary.unserved_mw_by_cause)
    return f"{summary.unserved_mw:,.3f} MW ({causes}); see shedding.parquet" if causes else None


def describe_security(summary: "Summary") -> str | None:
    if (details := summary.security_details) is None:
        return None
    parts = {
        "binding": details.binding_outage_count,
        "with violations": details.violating_count,
        "without a power flow": details.unsolved_count,
    }
    counts = "".join(f", {count:,} {name}" for name, count in parts.items() if count)
    costs = {"penalties": details.penalty_cost, "reactive reserve": details.reactive_reserve_cost}
    prices = "".join(f"; {name} {cost:,.2f} $/h" for name, cost in costs.items() if round(cost, 2))
    return f"{summary.security}; outages: {details.outage_count:,}{counts}{prices}"


def print_summary(summary: "Summary", **other_fields: object) -> None:
    fields = {
        "Grid": summary.grid,
        "Forecast time": summary.forecast_time and format_time(summary.forecast_time),
        "Shed load": _describe_shedding(summary),
        "Reserve shortfall": f"{summary.reserve_shortfall_mw:,.3f} MW" if summary.reserve_shortfall_mw else None,
        "Degraded": _describe_degradation(summary),
        "Security": describe_security(summary),
        "Look-ahead": f"{summary.look_ahead_minutes:g} minutes" if summary.look_ahead_minutes else None,
        "Objective": f"{summary.objective:,.2f} $/h",
        "Penalty cost": f"{summary.penalty_cost:,.2f} $/h" if summary.penalty_cost else None,
        "Secondary cost": f"{summary.secondary_cost:,.2f} $/h",
        "Held devices": summary.held_device_count or None,
        "Iterations": f"{summary.master_iterations} ({summary.gather_rounds} gather rounds)",
        "Solve time": f"{summary.solve_seconds:.2f} s",
        "Boundary mismatch": f"{summary.max_boundary_mismatch_pu:.1e} pu",
        "Limit violation": f"{summary.max_limit_violation_pu:.1e} pu",
        "KKT residual": f"{summary.kkt_residual:.1e}",
        "Digest": summary.digest,
        "Warnings": "; ".join(summary.warnings) or None,
    }
    print_fields({**fields, **{label.capitalize(): value for label, value in other_fields.items()}})


def print_case(case: "Case") -> None:
    from tdopf.api.freshness import get_freshness

    print_fields(
        {
            "Grid": case.grid,
            "Case": case.case_id,
            "Replay of": case.replay_of,
            "Submitted by": case.submitted_by,
            "Contributions": f"{case.contribution_count:,} merged, {case.excluded_contribution_count:,} excluded"
            if case.contribution_count or case.excluded_contribution_count
            else None,
            "Status": case.status,
            "Stale": describe_staleness(get_freshness(case)),
            "Reason": case.reason,
            "Shed load": f"{case.unserved_mw:,.3f} MW; see `tdopf result`" if case.unserved_mw else None,
            "Security": case.security,
            "Violated limits": f"{case.violation_count:,}; see `tdopf export violations`"
            if case.violation_count
            else None,
            "Objective": None if case.objective is None else f"{case.objective:,.2f} $/h",
            "Iterations": case.master_iterations,
            "Latency": None if case.latency_seconds is None else f"{case.latency_seconds:.2f} s",
            "Deadline": f"{case.deadline_seconds:g} s",
        }
    )


def describe_status(case: "Case | StudySummary") -> str:
    return f"{case.status}, {case.security}" if case.security else case.status


def print_cases(cases: "list[Case]") -> None:
    print_table(
        ["Case", "Status", "Latency (s)", "Iterations", "Objective ($/h)", "Shed (MW)", "Reason"],
        [
            [
                case.case_id,
                describe_status(case),
                case.latency_seconds and round(case.latency_seconds, 2),
                case.master_iterations,
                case.objective,
                case.unserved_mw or None,
                case.reason,
            ]
            for case in cases
        ],
    )
