"""The tolerances of the release check, and what it finds: violations and binding limits."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.result import LIMITS_SCHEMA, Columns

TOLERANCE_PU = 1e-6  # Voltages; powers on the transmission case's baseMVA; angles in radians.
RELATIVE_TOLERANCE = 1e-5  # Currents and DER limits.
OBJECTIVE_TOLERANCE = 1e-6  # Relative.
BOUNDARY_TOLERANCE_PU = 1e-12  # Between the voltage at which a feeder was checked and that of its bus.
KKT_TOLERANCE = 1e-6
MAX_KKT_TOLERANCE = 1e-4
SETTING_TOLERANCE = 1e-9  # Tap ratios and capacitor step counts.

# An interior-point solution stops short of an active limit, so a limit binds within this many tolerances.
_BINDING_TOLERANCE_FACTOR = 10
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

    def get_name(self, index: int) -> str:
        indices = [index] if self.key_index is None else np.atleast_1d(self.key_index[index]).tolist()
        return self.prefix + "-".join(_format_key(self.keys[k]) for k in indices if k >= 0)


def _format_key(key: object) -> str:
    return key.decode(errors="replace") if isinstance(key, bytes) else str(key)


class Findings:
    """Accumulates the findings of one feeder, or of the transmission network. A NaN violates every check."""

    def __init__(self, feeder: str | None) -> None:
        self.feeder = feeder
        self.violations: list[Violation] = []
        self.max_limit_violation_pu = 0.0
        self._binding_rows: list[tuple[bytes, bytes, float, float, bytes]] = []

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
        bounds: tuple[FloatArray | float | None, FloatArray | float],
        unit: str,
        *,
        base: FloatArray | float = 1.0,
        tolerance: float = TOLERANCE_PU,
        list_binding: bool = True,
        describe_bound: Callable[[int], str] | None = None,
    ) -> None:
        """Require ``value`` to be within ``tolerance * base`` of the lower and upper ``bounds``."""
        for limit, sign, bound in ((f"{quantity}_min", -1, bounds[0]), (f"{quantity}_max", 1, bounds[1])):
            if bound is None:
                continue
            excess_pu = (value - bound) / (sign * base)
            largest = float(excess_pu.max(initial=-np.inf))
            self.max_limit_violation_pu = max(self.max_limit_violation_pu, largest)
            threshold = -_BINDING_TOLERANCE_FACTOR * tolerance if list_binding else tolerance
            if largest < threshold:
                continue
            bound = np.broadcast_to(bound, value.shape)
            for index in _select_worst(excess_pu, tolerance):
                amount = abs(float(value[index] - bound[index]))
                detail = f"value {value[index]:.9g}, limit {bound[index]:.9g}"
                detail += f"; {describe_bound(index)}" if describe_bound else ""
                self.add_violation(elements.get_name(index), limit, amount, unit, detail)
            self._binding_rows += [
                (elements.get_name(index).encode(), limit.encode(), value[index], bound[index], unit.encode())
                for index in np.flatnonzero(excess_pu >= threshold).tolist()
            ]

    def align_rows(self, table_name: str, columns: Columns, expected: Elements) -> Columns:
        """Return the rows in the order of ``expected.keys``, matched on the first column.

        Missing, unknown and repeated rows and non-finite values are violations, after which the result is undefined.
        """
        keys = next(iter(columns.values()))
        for name, values in columns.items():
            if values.dtype.kind == "f" and not np.isfinite(values).all():
                for index in np.flatnonzero(~np.isfinite(values))[:_MAX_VIOLATIONS_PER_LIMIT]:
                    element = expected.prefix + _format_key(keys[index])
                    self.add_violation(element, "non_finite_value", detail=f"{name} is {values[index]} in {table_name}")
        if np.array_equal(keys, expected.keys):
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
        return {
            name: np.array([row[position] for row in self._binding_rows], column_type)
            for position, (name, column_type) in enumerate(LIMITS_SCHEMA.items())
        }


def _select_worst(excess: FloatArray, tolerance: float) -> list[int]:
    if excess.max(initial=0.0) <= tolerance:
        return []
    indices = np.flatnonzero(~(excess <= tolerance))
    return indices[np.argsort(-excess[indices])[:_MAX_VIOLATIONS_PER_LIMIT]].tolist()
