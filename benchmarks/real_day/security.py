"""What a day's results say about N-1 security."""

import io
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow.parquet as pq

from benchmarks.measurement import summarize_values

VIOLATIONS_FILE = "security_violations.parquet"
_FAILED_STAGE = "secured:failed"


def count_unpriced_violations(files: Mapping[str, bytes]) -> dict[str, int] | None:
    """Return the counts by unit: MVA for overloads, pu for voltages, and MW for a lack of generation."""
    if VIOLATIONS_FILE not in files:
        return None
    rows = pq.read_table(io.BytesIO(files[VIOLATIONS_FILE]), columns=["unit", "is_priced"]).to_pylist()
    return dict(Counter(row["unit"] for row in rows if not row["is_priced"]))


def is_fallback(summary: Mapping[str, Any]) -> bool:
    """Return whether the last attempt to secure the result has failed."""
    stages = [stage for stage in summary.get("solve_path", ()) if stage.startswith("secured:")]
    return bool(stages) and stages[-1].startswith(_FAILED_STAGE)


def summarize_security(
    summaries: Sequence[Mapping[str, Any]], unpriced: Sequence[Mapping[str, int] | None]
) -> dict[str, Any]:
    """Both arguments have one entry per published result."""
    details = [summary["security_details"] for summary in summaries]
    return {
        "security": dict(Counter(summary["security"] for summary in summaries)),
        "fallbacks without security": sum(map(is_fallback, summaries)),
        "results with an unpriced excess": "not counted"
        if None in unpriced
        else {
            name: sum(unit in (counts or ()) for counts in unpriced)
            for name, unit in (("overload", "MVA"), ("voltage", "pu"), ("generation", "MW"))
        },
        "outages without a power flow": summarize_values(each["unsolved_count"] for each in details),
        "binding outages": summarize_values(each["binding_outage_count"] for each in details),
        "mean $/h": {
            "objective": _average(summaries, "objective"),
            "with penalties": _average(summaries, "objective") + _average(summaries, "penalty_cost"),
            "penalties of outages": _average(details, "penalty_cost"),
            "reactive reserve": _average(details, "reactive_reserve_cost"),
        },
    }


def _average(rows: Sequence[Mapping[str, Any]], name: str) -> float:
    return sum(row[name] for row in rows) / len(rows)
