"""The release check of a feeder that may exceed its normal limits."""

from collections import Counter
from collections.abc import Mapping, Sequence
from math import isclose
from typing import Any

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.emergency_limits import EmergencyLimits, ExceededLimit
from tdopf.verification.findings import RELATIVE_TOLERANCE, TOLERANCE_PU, Elements, Violation

Excesses = Mapping[str, Sequence[ExceededLimit]]  # By feeder.


class ExcessRecorder:
    """Lists each exceeded normal limit, and returns the nearest bounds that hold: normal, emergency or infinite."""

    def __init__(self, limits: EmergencyLimits) -> None:
        self._limits = limits
        self.rows: list[ExceededLimit] = []

    def record_voltages(
        self, ports: Elements, voltage_pu: FloatArray, lower: FloatArray, upper: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        lowest, highest = np.minimum(lower, self._limits.voltage_min_pu), np.maximum(upper, self._limits.voltage_max_pu)
        return (
            self._record_excesses(ports, "voltage_min", voltage_pu, lower, lowest, "pu", TOLERANCE_PU),
            self._record_excesses(ports, "voltage_max", voltage_pu, upper, highest, "pu", TOLERANCE_PU),
        )

    def record_currents(self, elements: Elements, current_a: FloatArray, limit_a: FloatArray) -> FloatArray:
        emergency_a, tolerance_a = self._limits.rating_scale * limit_a, RELATIVE_TOLERANCE * limit_a
        return self._record_excesses(elements, "current_max", current_a, limit_a, emergency_a, "A", tolerance_a)

    def _record_excesses(
        self,
        elements: Elements,
        limit: str,
        value: FloatArray,
        normal: FloatArray,
        emergency: FloatArray,
        unit: str,
        tolerance: FloatArray | float,
    ) -> FloatArray:
        sign = -1.0 if limit.endswith("_min") else 1.0
        value, normal, emergency = np.broadcast_arrays(value, normal, emergency)
        is_exceeded, exceeds_emergency = sign * (value - normal) > tolerance, sign * (value - emergency) > tolerance
        self.rows += [
            ExceededLimit(
                elements.get_name(index),
                limit,
                float(value[index]),
                float(normal[index]),
                unit,
                float(emergency[index]),
                bool(exceeds_emergency[index]),
            )
            for index in np.flatnonzero(is_exceeded).tolist()
        ]
        enforced = np.where(is_exceeded, emergency, normal)
        return np.where(exceeds_emergency, sign * np.inf, enforced)


def summarize_excesses(excesses: Excesses) -> dict[str, Any]:
    """Return the fields of summary.json that describe ``excesses``."""
    count = sum(map(len, excesses.values()))
    emergency_count = sum(any(row.exceeds_emergency for row in rows) for rows in excesses.values())
    return {"degraded": count > 0, "violation_count": count, "emergency_feeder_count": emergency_count}


def verify_excesses(summary: Mapping[str, Any], stated: Excesses, expected: Excesses) -> list[Violation]:
    """Compare a result's summary and its violations.parquet with the recomputed excesses."""
    violations = [
        Violation(None, "summary", name, None, detail=f"stated {summary.get(name)}, recomputed {value}")
        for name, value in summarize_excesses(expected).items()
        if summary.get(name, 0) != value
    ]
    for feeder in sorted(stated.keys() | expected.keys()):
        violations += _compare_rows(feeder, stated.get(feeder, ()), expected.get(feeder, ()))[:1]
    return violations


def _compare_rows(feeder: str, stated: Sequence[ExceededLimit], expected: Sequence[ExceededLimit]) -> list[Violation]:
    def get_key(row: ExceededLimit) -> tuple[str, str, str, bool]:
        return row.element, row.limit, row.unit, row.exceeds_emergency

    stated_keys, expected_keys = Counter(map(get_key, stated)), Counter(map(get_key, expected))
    problems = [(key, "missing_row") for key in expected_keys - stated_keys]
    problems += [(key, "unknown_row") for key in stated_keys - expected_keys]
    if not problems:
        problems = [
            (get_key(first), f"violation_{name}")
            for first, second in zip(sorted(stated, key=get_key), sorted(expected, key=get_key), strict=True)
            for name in ("value", "bound", "emergency_bound")
            if not isclose(getattr(first, name), getattr(second, name), rel_tol=TOLERANCE_PU)
        ]
    return [Violation(feeder, f"{key[0]} {key[1]}", limit, None, detail="in violations") for key, limit in problems]
