"""The bounds of a feeder's taps and capacitor steps, shared by the grid's own conditions and by forecasts."""

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, NameArray
from tdopf.model.circuit import Circuit
from tdopf.model.grid import GridSettings

DEFAULT_VOLTAGE_MIN_PU = 0.95
DEFAULT_VOLTAGE_MAX_PU = 1.05

_POSITION_TOLERANCE = 1e-6


def is_whole_position(position: FloatArray | float) -> BoolArray:
    """``position`` is in steps."""
    return np.abs(position - np.round(position)) <= _POSITION_TOLERANCE


def get_device_names(circuit: Circuit) -> NameArray:
    """Return the element names of the regulators, then of the switched capacitors."""
    indices = [regulator.element_index for regulator in circuit.regulators]
    indices += [capacitor.element_index for capacitor in circuit.capacitors]
    return circuit.elements.name[indices]


def get_device_settings(circuit: Circuit) -> FloatArray:
    """Return the imported tap ratios, then the imported counts of closed capacitor steps."""
    taps = [regulator.tap for regulator in circuit.regulators]
    return np.array(taps + [capacitor.closed_step_count for capacitor in circuit.capacitors], np.float64)


def get_device_ranges(circuit: Circuit) -> FloatArray:
    """Return [device, 3]: the lowest setting, the highest and the step."""
    ranges = [(item.tap_min, item.tap_max, item.tap_step) for item in circuit.regulators]
    ranges += [(0, len(item.admittance_by_setting) - 1, 1) for item in circuit.capacitors]
    return np.array(ranges, np.float64).reshape(-1, 3)


def compute_device_bounds(
    circuit: Circuit,
    device_setting: FloatArray,
    is_optimized: BoolArray,
    settings: GridSettings,
    accrued_moves: FloatArray | float = np.nan,
) -> tuple[FloatArray, FloatArray]:
    """Return the lowest and highest whole setting that each device can reach from ``device_setting`` in one interval.

    Both bounds equal ``device_setting`` where ``is_optimized`` is false, the device is locked or no whole setting is
    within reach. ``accrued_moves`` lowers the move limits of ``settings`` where it is not NaN.
    """
    first, last, step = get_device_ranges(circuit).T
    device_counts = (len(circuit.regulators), len(circuit.capacitors))
    max_moves = np.repeat((settings.max_tap_moves, settings.max_capacitor_moves), device_counts)
    max_moves = np.fmin(max_moves, accrued_moves)
    position = (device_setting - first) / step
    lowest = np.ceil(np.maximum(position - max_moves, 0.0) - _POSITION_TOLERANCE)
    highest = np.floor(np.minimum(position + max_moves, (last - first) / step) + _POSITION_TOLERANCE)
    is_locked = np.array([item.is_locked for item in circuit.regulators] + [False] * len(circuit.capacitors), np.bool_)
    is_movable = is_optimized & ~is_locked & (lowest < highest) & settings.optimize_discrete_controls
    return (
        np.where(is_movable, first + lowest * step, device_setting),
        np.where(is_movable, first + highest * step, device_setting),
    )
