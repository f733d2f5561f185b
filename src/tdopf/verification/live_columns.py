"""The check of the columns of boundaries.parquet that report a feeder's open switches and head measurement."""

from collections.abc import Sequence

import numpy as np

from tdopf.model.arrays import NameArray
from tdopf.model.result import Columns
from tdopf.verification.findings import Violation

_RELATIVE_TOLERANCE = 1e-4  # Ten times that of the iteration which finds a load scale.


def verify_live_columns(
    stated_names: NameArray, stated: Columns, feeder_names: Sequence[str], expected: Columns
) -> list[Violation]:
    """Compare each column of ``stated`` with that of ``expected``. Both lists of names have each feeder once."""
    row_by_name = {name.decode(): row for row, name in enumerate(stated_names.tolist())}
    rows, violations = np.array([row_by_name[name] for name in feeder_names], int), []
    for column, values in stated.items():
        is_equal = np.isclose(values[rows], expected[column], rtol=_RELATIVE_TOLERANCE, equal_nan=True)
        for index in np.flatnonzero(~is_equal).tolist():
            detail = f"stated {values[rows[index]]:g}, but the case has {expected[column][index]:g}"
            violations.append(Violation(feeder_names[index], "boundary", column, None, detail=detail))
    return violations
