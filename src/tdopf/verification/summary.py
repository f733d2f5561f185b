"""The checks of a stored result's summary figures and of its prices, on which no equation depends."""

from collections.abc import Mapping
from math import isclose, nan
from typing import Any

import numpy as np

from tdopf.model.result import Columns
from tdopf.verification.emergency_limits import Excesses
from tdopf.verification.findings import OBJECTIVE_TOLERANCE, TOLERANCE_PU, Violation
from tdopf.verification.grid import VerificationReport

_FIGURE_NAMES = ("max_boundary_mismatch_pu", "max_limit_violation_pu", "max_voltage_error_pu")


def verify_prices(feeder: str | None, file_name: str, columns: Columns) -> list[Violation]:
    """Require each price in ``columns`` to be finite, or NaN for null."""
    return [
        Violation(feeder, file_name, "non_finite_value", None, detail=f"{name} is {values[row]}")
        for name, values in columns.items()
        if "price" in name
        for row in np.isinf(values).nonzero()[0][:1].tolist()
    ]


def summarize_degradation(report: VerificationReport, excesses: Excesses, shedding: Columns | None) -> dict[str, Any]:
    """Return the fields of summary.json that say what a result which has passed its check sheds or exceeds."""
    unserved_mw: dict[str, float] = {}
    for cause, p_mw in zip(shedding["cause"].tolist(), shedding["p_mw"].tolist(), strict=True) if shedding else ():
        unserved_mw[cause.decode()] = unserved_mw.get(cause.decode(), 0.0) + p_mw
    return {
        "degraded": bool(excesses or unserved_mw or report.reserve_shortfall_mw),
        "overloaded_branch_count": len(excesses[""]["value"]) if "" in excesses else 0,
        "unserved_mw": report.unserved_mw,
        "unserved_mw_by_cause": dict(sorted(unserved_mw.items(), key=lambda item: -item[1])),
        "reserve_shortfall_mw": report.reserve_shortfall_mw,
        "penalty_cost": report.penalty_cost,
        **report.describe_security(),
    }


def verify_summary(
    summary: Mapping[str, Any], report: VerificationReport, fields: Mapping[str, Any]
) -> list[Violation]:
    """Compare ``summary`` with the ``report`` of a check that has passed, and with the recomputed ``fields``.

    A result that predates one of ``fields`` lacks it, which stands for zero, false, null or no entries.
    """
    expected = {"status": "published", **fields}
    different = {
        name: value
        for name, value in expected.items()
        if (not _is_equal(summary[name], value) if name in summary else value)
    }
    for name in _FIGURE_NAMES:
        if not isclose(summary.get(name, nan), getattr(report, name), abs_tol=TOLERANCE_PU):
            different[name] = getattr(report, name)
    return [
        Violation(None, "summary", name, None, detail=f"stated {summary.get(name)}, expected {value}")
        for name, value in different.items()
    ]


def _is_equal(stated: object, value: object) -> bool:
    if isinstance(value, dict) and isinstance(stated, dict):
        return stated.keys() == value.keys() and all(_is_equal(stated[key], value[key]) for key in value)
    if isinstance(value, float) and isinstance(stated, int | float):
        tolerance = OBJECTIVE_TOLERANCE * max(abs(value), 1.0)
        return value - tolerance <= stated <= value + tolerance
    return stated == value
