"""The comparison of a result's stated binding or exceeded limits with the recomputed ones."""

from typing import NamedTuple

import numpy as np

from tdopf.model.result import LIMITS_SCHEMA, Columns
from tdopf.model.result_tables import Schema
from tdopf.verification.findings import TOLERANCE_PU, Elements, Findings, RowCollector, Violation


class LimitTable(NamedTuple):
    name: str
    limit_prefix: str  # Of the violation that a wrong number is.
    schema: Schema


_BINDING_TABLE = LimitTable("limits", "binding", LIMITS_SCHEMA)


def verify_binding_limits(stated: dict[str, Columns], expected: dict[str, Columns]) -> list[Violation]:
    """Compare the rows of each feeder. The transmission network has the empty name."""
    return [
        violation
        for feeder in expected | stated
        for violation in compare_rows(_BINDING_TABLE, feeder or None, stated.get(feeder), expected.get(feeder))
    ]


@np.errstate(all="ignore")
def compare_rows(
    table: LimitTable, feeder: str | None, stated: Columns | None, expected: Columns | None
) -> list[Violation]:
    """Match the rows by their text and flags, and compare their numbers. None stands for no rows."""
    no_rows = RowCollector(table.schema).get_columns()
    stated, expected = stated or no_rows, expected or no_rows
    findings, elements = Findings(feeder), Elements(_build_row_keys(expected))
    keys = {"key": _build_row_keys(stated), "row": np.arange(len(stated["element"]))}
    order = findings.align_rows(table.name, keys, elements)["row"]
    number_columns = [name for name, column_type in table.schema.items() if column_type is float]
    for name in [] if findings.violations else number_columns:
        values = stated[name][order]
        error = (values - expected[name]) / np.maximum(np.abs(expected["bound"]), 1)
        error[values == expected[name]] = 0  # An emergency bound can be infinite.
        findings.check_errors(elements, f"{table.limit_prefix}_{name}", error, TOLERANCE_PU, "relative")
    return findings.violations


def _build_row_keys(rows: Columns) -> np.ndarray:
    suffix = np.where(rows.get("exceeds_emergency", False), b" beyond its emergency limit", b"")
    return rows["element"] + b" " + rows["limit"] + b" in " + rows["unit"] + suffix
