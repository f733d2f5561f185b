"""The tolerances of the release check, and what it finds: violations and binding limits."""

import math
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import GROUND
from tdopf.model.result import LIMITS_SCHEMA, Columns
from tdopf.model.result_tables import ResultTable, Schema

TOLERANCE_PU = 1e-6  # Voltages; powers on the transmission case's baseMVA; angles in radians.
RELATIVE_TOLERANCE = 1e-5  # Currents and DER limits.
OBJECTIVE_TOLERANCE = 1e-6  # Relative.
BOUNDARY_TOLERANCE_PU = 1e-12  # Between the voltage at which a feeder was checked and that of its bus.
KKT_TOLERANCE = 1e-6
MAX_KKT_TOLERANCE = 1e-4
SETTING_TOLERANCE = 1e-9  # Tap ratios and capacitor step counts.

# An interior-point solution stops short of an active limit, so a limit binds within this many tolerances.
BINDING_TOLERANCE_FACTOR = 10
_MAX_VIOLATIONS_PER_LIMIT = 10  # The worst are kept, for each feeder and for the transmission network.


@dataclass(frozen=True, slots=True)
class Violation:
    feeder: str | None  # None for the transmission network and the summary.
    element: str
    limit: str
    amount: float | None  # By how much the limit is exceeded; None if the violation has no magnitude.
    unit: str = ""
    detail: str = ""

    def __str__(self) -> str:
        location = self.element if self.feeder is None else f"feeder {self.feeder}, {self.element}"
        amount = "" if self.amount is None else f" violated by {self.amount:.3g} {self.unit}".rstrip()
        return f"{location}: {self.limit}{amount}" + (f" ({self.detail})" if self.detail else "")


@dataclass(frozen=True, slots=True)
class Elements:
    """Element names, formatted on demand: entry ``k`` is ``prefix`` plus ``keys[k]``, or ``keys[key_index[k]]``.

    A two-dimensional ``key_index`` holds ports, which are named by their nodes other than ground.
    """

    keys: np.ndarray
    prefix: str = ""
    key_index: np.ndarray | None = None

    def list_names(self, indices: np.ndarray | list[int]) -> list[bytes]:
        prefix, rows = self.prefix.encode(), indices if self.key_index is None else self.key_index[indices]
        if np.ndim(rows) == 1:
            template = prefix + (b"%b" if self.keys.dtype.kind == "S" else b"%d")
            return [template % key for key in self.keys[rows].tolist()]
        ends = np.transpose(rows)
        ports = zip(self.keys[ends[0]].tolist(), self.keys[ends[1]].tolist(), ends[1].tolist(), strict=True)
        return [prefix + first if node == GROUND else prefix + first + b"-" + second for first, second, node in ports]

    def get_name(self, index: int) -> str:
        return self.list_names([index])[0].decode(errors="replace")


def name_rows(keys: Mapping[ResultTable, np.ndarray]) -> dict[str, Elements]:
    """Return the elements of each table, by its name."""
    return {table.name: Elements(each, table.element_kind and f"{table.element_kind}.") for table, each in keys.items()}


class RowCollector:
    """Joins groups of rows into the columns of ``schema``. Only ``get_columns`` formats their names."""

    def __init__(self, schema: Schema) -> None:
        self._schema = schema
        self._groups: list[tuple[Elements, np.ndarray, Columns]] = []

    def add_rows(self, elements: Elements, indices: np.ndarray, **columns: np.ndarray | str) -> None:
        """Add the entries ``indices`` of ``columns``, in which a string is the value of every row."""
        if len(indices):
            selected = {
                name: np.array(values.encode()).repeat(len(indices)) if isinstance(values, str) else values[indices]
                for name, values in columns.items()
            }
            self._groups.append((elements, indices, selected))

    def get_columns(self) -> Columns:
        groups = [{"element": elements.list_names(indices)} | columns for elements, indices, columns in self._groups]
        return {
            name: np.concatenate([np.asarray(group[name], dtype) for group in groups] or [np.empty(0, dtype)])
            for name, dtype in self._schema.items()
        }


def _format_key(key: object) -> str:
    return key.decode(errors="replace") if isinstance(key, bytes) else str(key)


class Findings:
    """Accumulates the findings of one feeder, or of the transmission network. A NaN violates every check."""

    def __init__(self, feeder: str | None) -> None:
        self.feeder = feeder
        self.violations: list[Violation] = []
        self.max_limit_violation_pu = 0.0
        self.binding_rows = RowCollector(LIMITS_SCHEMA)

    def add_violation(
        self, element: str, limit: str, amount: float | None = None, unit: str = "", detail: str = ""
    ) -> None:
        if amount is not None and not np.isfinite(amount):
            amount, detail = None, f"the amount is {amount}"
        self.violations.append(Violation(self.feeder, element, limit, amount, unit, detail))

    def check_errors(self, elements: Elements, limit: str, error: FloatArray, tolerance: float, unit: str) -> None:
        """Require the magnitude of each ``error`` to be at most ``tolerance``."""
        magnitude = np.abs(error)
        for index in _select_worst(magnitude, tolerance):
            self.add_violation(elements.get_name(index), limit, float(magnitude[index]), unit)

    def check_bounds(
        self,
        elements: Elements,
        quantity: str,
        value: FloatArray,
        bounds: tuple[FloatArray | None, FloatArray],
        unit: str,
        *,
        base: FloatArray | float = 1.0,
        tolerance: float = TOLERANCE_PU,
        list_binding: bool = True,
        describe_bound: Callable[[int], str] | None = None,
    ) -> None:
        """Require ``value`` to be within ``tolerance * base`` of the lower and upper ``bounds``."""
        for side, bound in zip(("min", "max"), bounds, strict=True):
            if bound is None or not len(value):
                continue
            limit, excess_pu = f"{quantity}_{side}", (value - bound if side == "max" else bound - value) / base
            largest = _find_largest(excess_pu)
            self.max_limit_violation_pu = max(self.max_limit_violation_pu, largest)
            threshold = -BINDING_TOLERANCE_FACTOR * tolerance if list_binding else tolerance
            if largest < threshold:
                continue
            for index in _select_worst(excess_pu, tolerance):
                amount = abs(float(value[index] - bound[index]))
                detail = f"value {value[index]:.9g}, limit {bound[index]:.9g}"
                detail += f"; {describe_bound(index)}" if describe_bound else ""
                self.add_violation(elements.get_name(index), limit, amount, unit, detail)
            (binding,) = (excess_pu >= threshold).nonzero()
            self.binding_rows.add_rows(elements, binding, limit=limit, value=value, bound=bound, unit=unit)

    def align_rows(self, table_name: str, columns: Columns, expected: Elements) -> Columns:
        """Return the rows in the order of ``expected.keys``, matched on the first column.

        Missing, unknown and repeated rows and non-finite values are violations, after which the result is undefined.
        """
        keys = next(iter(columns.values()))
        for name, values in columns.items():
            if values.dtype.kind == "f" and not math.isfinite(values.dot(values)):
                for index in np.flatnonzero(~np.isfinite(values))[:_MAX_VIOLATIONS_PER_LIMIT]:
                    element = expected.prefix + _format_key(keys[index])
                    self.add_violation(element, "non_finite_value", detail=f"{name} is {values[index]} in {table_name}")
        if keys is expected.keys or np.array_equal(keys, expected.keys):
            return columns
        actual_counts, expected_counts = Counter(keys.tolist()), Counter(expected.keys.tolist())
        missing, surplus = expected_counts - actual_counts, actual_counts - expected_counts
        for key in list(missing)[:_MAX_VIOLATIONS_PER_LIMIT] + list(surplus)[:_MAX_VIOLATIONS_PER_LIMIT]:
            limit = "missing_row" if key in missing else "duplicate_row" if key in expected_counts else "unknown_row"
            self.add_violation(expected.prefix + _format_key(key), limit, detail=f"in {table_name}")
        if missing or surplus:
            return columns
        order = np.argsort(keys)[np.argsort(np.argsort(expected.keys))]
        return {name: values[order] for name, values in columns.items()}

    def get_binding_limits(self) -> Columns:
        return self.binding_rows.get_columns()


def _find_largest(values: FloatArray) -> float:
    """Return the maximum, which is NaN if any value is. ``argmax`` has a fifth of the overhead of ``max``."""
    return values.item(values.argmax())


def _select_worst(excess: FloatArray, tolerance: float) -> list[int]:
    if not len(excess) or _find_largest(excess) <= tolerance:
        return []
    indices = np.flatnonzero(~(excess <= tolerance))
    return indices[np.argsort(-excess[indices])[:_MAX_VIOLATIONS_PER_LIMIT]].tolist()
