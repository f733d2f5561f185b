"""The limits that an infeasible case exceeds."""

from dataclasses import dataclass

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
