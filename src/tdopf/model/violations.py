"""The limits that an infeasible case exceeds."""

from dataclasses import dataclass

from tdopf.model.arrays import FloatArray, IndexArray, NameArray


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
    port_index: IndexArray | None = None  # Of a feeder's voltage rows, in Circuit.voltage_limits.
    device_setting: tuple[float, ...] = ()  # The whole settings nearest to the iterate; NaN for the held devices.
