"""The comparison of a result's stated binding limits with the recomputed ones."""

import numpy as np

from tdopf.model.result import LIMITS_SCHEMA, Columns
from tdopf.verification.findings import TOLERANCE_PU, Elements, Findings, Violation

_NUMBER_COLUMNS = ("value", "bound")
_NO_ROWS: Columns = {name: np.empty(0, column_type) for name, column_type in LIMITS_SCHEMA.items()}


def verify_binding_limits(stated: dict[str, Columns], expected: dict[str, Columns]) -> list[Violation]:
    """Compare the rows of each feeder. The transmission network has the empty name."""
    return [
        violation
        for feeder in expected | stated
        for violation in _compare_rows(feeder or None, stated.get(feeder, _NO_ROWS), expected.get(feeder, _NO_ROWS))
    ]


def _compare_rows(feeder: str | None, stated: Columns, expected: Columns) -> list[Violation]:
    findings, elements = Findings(feeder), Elements(_build_row_keys(expected))
    rows = findings.align_rows("limits", {"key": _build_row_keys(stated), **stated}, elements)
    if not findings.violations:
        for name in _NUMBER_COLUMNS:
            error = (rows[name] - expected[name]) / np.maximum(np.abs(expected["bound"]), 1)
            findings.check_errors(elements, f"binding_{name}", error, TOLERANCE_PU, "relative")
    return findings.violations


def _build_row_keys(rows: Columns) -> np.ndarray:
    return rows["element"] + b" " + rows["limit"] + b" in " + rows["unit"]
