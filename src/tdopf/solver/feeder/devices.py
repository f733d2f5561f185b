"""A subproblem's regulators and capacitors: their allowed whole positions, and fixing them there."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.model.network import Device
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import DevicePolicy

_SETTING_TOLERANCE = 1e-9
_MOVE_LIMIT_TOLERANCE = 0.05  # In steps. The barrier keeps a relaxed device at a distance from its bound.


class DeviceRange:
    """The whole positions that one device can reach in this interval. A position is an index into its arrays."""

    def __init__(self, device: Device, conditions: FeederConditions, regulator_count: int) -> None:
        index, settings = device.device_index, device.settings.tolist()
        self.is_regulator = index < regulator_count
        start = bisect_right(settings, conditions.device_setting_min.item(index) - _SETTING_TOLERANCE)
        end = bisect_left(settings, conditions.device_setting_max.item(index) + _SETTING_TOLERANCE)
        self.values: list[float] = device.values[start:end].tolist()  # Of the control.
        setting, step = conditions.device_setting.item(index), settings[1] - settings[0]  # It may not be whole.
        self.step_counts: list[float] = [abs(each - setting) / step for each in settings[start:end]]
        self.present = self.step_counts.index(min(self.step_counts))

    def find_nearest_position(self, value: float) -> int:
        distances = [abs(each - value) for each in self.values]
        return distances.index(min(distances))


def list_device_ranges(formulation: Formulation, conditions: FeederConditions) -> list[DeviceRange]:
    regulator_count = len(formulation.circuit.regulators)
    return [DeviceRange(device, conditions, regulator_count) for device in formulation.compiled.devices]


def compute_relaxed_move_cost(subproblem: Subproblem) -> float:
    first = subproblem.first_ratio
    controls, values = subproblem.problem.controls[first:], subproblem.control[first:]
    costs = controls["constant_cost"] + (controls["linear_cost"] + controls["quadratic_cost"] * values) * values
    return float(costs @ (controls["lower"] < controls["upper"]))


def fix_devices(subproblem: Subproblem, values: Sequence[float]) -> None:
    controls = subproblem.problem.controls[subproblem.first_ratio :]
    controls["lower"] = controls["upper"] = subproblem.control[subproblem.first_ratio :] = values


def hold_devices(subproblem: Subproblem, ranges: Sequence[DeviceRange]) -> None:
    """Fix each device at the allowed whole setting nearest to its present one."""
    fix_devices(subproblem, [each.values[each.present] for each in ranges])


def count_device_moves(subproblem: Subproblem, ranges: Sequence[DeviceRange]) -> tuple[float, float]:
    """Return how many fixed devices differ from the positions of ``hold_devices``, and by how many steps."""
    device_count = step_count = 0.0
    for device_range, value in zip(ranges, subproblem.control[subproblem.first_ratio :].tolist(), strict=True):
        position = device_range.find_nearest_position(value)
        device_count += position != device_range.present
        step_count += device_range.step_counts[position] - device_range.step_counts[device_range.present]
    return device_count, step_count


def find_held_devices(devices: Sequence[Device], conditions: FeederConditions, policy: DevicePolicy) -> BoolArray:
    """Return whether each device may move, but is held by ``policy`` or is not among the represented ``devices``."""
    is_held = conditions.device_setting_min < conditions.device_setting_max
    if policy != DevicePolicy.HOLD:
        is_held[[device.device_index for device in devices]] = False
    return is_held


def find_move_limited_devices(
    subproblem: Subproblem, devices: Sequence[Device], conditions: FeederConditions
) -> BoolArray:
    """Return whether each device is at an end of its range in this interval, beyond which it has further positions."""
    lowest, highest = conditions.device_setting_min, conditions.device_setting_max
    is_limited = np.zeros(len(lowest), np.bool_)
    for device, value in zip(devices, subproblem.control[subproblem.first_ratio :], strict=True):
        index, settings, values = device.device_index, device.settings, device.values
        distances = abs(values - value)
        position = int(distances.argmin())
        if lowest[index] < highest[index] and 0 < position < len(settings) - 1:
            is_at_end = (
                min(settings[position] - lowest[index], highest[index] - settings[position]) < _SETTING_TOLERANCE
            )
            step = abs(values[position + 1] - values[position])
            is_limited[index] = is_at_end and distances[position] < _MOVE_LIMIT_TOLERANCE * step
    return is_limited


def get_device_settings(subproblem: Subproblem, devices: Sequence[Device], conditions: FeederConditions) -> FloatArray:
    """Return the settings of all devices, once the optimized ones are fixed."""
    settings = conditions.device_setting.copy()
    for device, value in zip(devices, subproblem.control[subproblem.first_ratio :].tolist(), strict=True):
        settings[device.device_index] = device.settings[np.abs(device.values - value).argmin()]
    return settings
