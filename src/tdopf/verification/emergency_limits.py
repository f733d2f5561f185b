"""The release check of a feeder that may exceed its normal limits."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.result import EXCESS_SCHEMA, Columns
from tdopf.verification.binding_limits import LimitTable, compare_rows
from tdopf.verification.findings import RELATIVE_TOLERANCE, TOLERANCE_PU, Elements, RowCollector, Violation

Excesses = Mapping[str, Columns]  # By feeder, in EXCESS_SCHEMA.

_EXCESS_TABLE = LimitTable("violations", "violation", EXCESS_SCHEMA)


class ExcessRecorder:
    """Lists each exceeded normal limit, and returns the nearest bounds that hold: normal, emergency or infinite."""

    def __init__(self, limits: EmergencyLimits) -> None:
        self.limits = limits
        self.largest_emergency_excesses: dict[str, float] = {}  # By the name of each exceeded limit, in its unit.
        self._rows = RowCollector(EXCESS_SCHEMA)

    def get_excesses(self) -> Columns | None:
        columns = self._rows.get_columns()
        return columns if len(columns["value"]) else None

    def record_voltages(
        self, ports: Elements, voltage_pu: FloatArray, lower: FloatArray, upper: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        lowest, highest = np.minimum(lower, self.limits.voltage_min_pu), np.maximum(upper, self.limits.voltage_max_pu)
        return (
            self._record_excesses(ports, "voltage_min", voltage_pu, lower, lowest, "pu", TOLERANCE_PU),
            self._record_excesses(ports, "voltage_max", voltage_pu, upper, highest, "pu", TOLERANCE_PU),
        )

    def record_currents(self, elements: Elements, current_a: FloatArray, limit_a: FloatArray) -> FloatArray:
        emergency_a, tolerance_a = self.limits.rating_scale * limit_a, RELATIVE_TOLERANCE * limit_a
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
        is_exceeded = sign * (value - normal) > tolerance
        if not len(indices := is_exceeded.nonzero()[0]):
            return normal
        exceeds_emergency = sign * (value - emergency) > tolerance
        if exceeds_emergency.any():
            self.largest_emergency_excesses[limit] = float((sign * (value - emergency)).max())
        bounds = {"bound": normal, "emergency_bound": emergency, "exceeds_emergency": exceeds_emergency}
        self._rows.add_rows(elements, indices, limit=limit, value=value, unit=unit, **bounds)
        enforced = np.where(is_exceeded, emergency, normal)
        return np.where(exceeds_emergency, sign * np.inf, enforced)


def summarize_excesses(excesses: Excesses) -> dict[str, Any]:
    """Return the fields of summary.json that describe ``excesses``."""
    count = sum(len(rows["value"]) for rows in excesses.values())
    emergency_count = sum(bool(np.count_nonzero(rows["exceeds_emergency"])) for rows in excesses.values())
    return {"violation_count": count, "emergency_feeder_count": emergency_count}


def verify_excesses(summary: Mapping[str, Any], stated: Excesses, expected: Excesses) -> list[Violation]:
    """Compare a result's summary and its violations.parquet with the recomputed excesses."""
    violations = [
        Violation(None, "summary", name, None, detail=f"stated {summary.get(name)}, recomputed {value}")
        for name, value in summarize_excesses(expected).items()
        if summary.get(name, 0) != value
    ]
    names = [name for name, rows in expected.items() if rows["exceeds_emergency"].any()]
    if summary.get("emergency_feeders", names) != names:  # Earlier results lack it.
        detail = f"stated {summary['emergency_feeders']}, recomputed {names}"
        violations.append(Violation(None, "summary", "emergency_feeders", None, detail=detail))
    for feeder in sorted(stated.keys() | expected.keys()):
        violations += compare_rows(_EXCESS_TABLE, feeder or None, stated.get(feeder), expected.get(feeder))[:1]
    return violations
