"""The checks of a stored result's summary figures and of its prices, on which no equation depends."""

from collections.abc import Mapping
from math import isclose, nan
from typing import Any

import numpy as np

from tdopf.model.result import Columns
from tdopf.verification.findings import TOLERANCE_PU, Violation
from tdopf.verification.grid import VerificationReport

_FIGURE_NAMES = ("max_boundary_mismatch_pu", "max_limit_violation_pu", "max_voltage_error_pu")


def verify_prices(feeder: str | None, file_name: str, columns: Columns) -> list[Violation]:
    """Require each price in ``columns`` to be finite, or NaN for null."""
    return [
        Violation(feeder, file_name, "non_finite_value", None, detail=f"{name} is {values[row]}")
        for name, values in columns.items()
        if "price" in name
        for row in np.flatnonzero(np.isinf(values))[:1]
    ]


def verify_summary(summary: Mapping[str, Any], report: VerificationReport, held_device_count: int) -> list[Violation]:
    """Compare ``summary`` with the ``report`` of a check that has passed."""
    exact = {"status": "published", "held_device_count": held_device_count}
    different = {name: value for name, value in exact.items() if summary.get(name, 0) != value}
    for name in _FIGURE_NAMES:
        if not isclose(summary.get(name, nan), getattr(report, name), abs_tol=TOLERANCE_PU):
            different[name] = getattr(report, name)
    return [
        Violation(None, "summary", name, None, detail=f"stated {summary.get(name)}, expected {value}")
        for name, value in different.items()
    ]
