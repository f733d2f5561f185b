"""The limits that an infeasible case exceeds."""

from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np

from tdopf.model.arrays import FloatArray, NameArray


@dataclass(frozen=True, slots=True)
class ViolatedLimits:
    """Those of one feeder or of the transmission network, the worst first. The arrays are ``LIMITS_SCHEMA``'s."""

    description: str  # Of the worst ones.
    element: NameArray
    limit: NameArray
    value: FloatArray
    bound: FloatArray
    unit: NameArray
    held_devices: tuple[str, ...] = ()  # Those that the case lets move, but that the solver cannot represent.
    is_avoidable: bool = False  # The feeder can meet its limits at another voltage or other prices of its bus.
    move_limited_devices: tuple[str, ...] = ()  # Those at their move limit that have further positions.
    is_collapsed: bool = False  # The feeder has no power flow. Only a search that assumes a collapse tests this.
    relaxed_ders: tuple[str, ...] = ()  # Those at a point that only a diagnosis can reach.

    def append_rows(self, other: Self) -> Self:
        """Return these limits, followed by the description of ``other`` and those of its rows that are not listed."""
        listed = set(zip(self.element, self.limit, strict=True))
        is_new = np.array([key not in listed for key in zip(other.element, other.limit, strict=True)], bool)
        columns: dict[str, Any] = {
            name: np.append(getattr(self, name), getattr(other, name)[is_new])
            for name in ("element", "limit", "value", "bound", "unit")
        }
        return replace(self, description=f"{self.description}; {other.description}", **columns)
