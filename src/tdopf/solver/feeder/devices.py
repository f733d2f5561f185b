"""A subproblem's regulators and capacitors: their allowed whole positions, and fixing them there."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.model.formulation import convert_to_control
from tdopf.solver.feeder.model.network import Device
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import DevicePolicy

_SETTING_TOLERANCE = 1e-9


class DeviceRange:
    """The whole positions that one device can reach in this interval. A position is an index into its arrays."""

    def __init__(self, device: Device, conditions: FeederConditions) -> None:
        index, settings = device.device_index, device.settings
        lowest, highest = conditions.device_setting_min[index], conditions.device_setting_max[index]
        allowed = settings[(settings > lowest - _SETTING_TOLERANCE) & (settings < highest + _SETTING_TOLERANCE)]
        self.values: list[float] = convert_to_control(device, allowed).tolist()  # Of the control.
        step_counts = abs(allowed - conditions.device_setting[index]) / (settings[1] - settings[0])
        self.step_counts: list[float] = step_counts.tolist()  # From the present setting, which may not be whole.
        self.present = int(step_counts.argmin())

    def list_nearest_positions(self, value: float) -> list[int]:
        """Return the two positions whose control values are nearest to ``value``, the nearer first."""
        return sorted(range(len(self.values)), key=lambda position: abs(self.values[position] - value))[:2]


def count_relaxed_devices(subproblem: Subproblem) -> int:
    controls = subproblem.problem.controls
    indices = range(subproblem.first_ratio, len(controls))
    return sum(controls[index]["lower"] < controls[index]["upper"] for index in indices)


def fix_device(subproblem: Subproblem, device: int, value: float) -> None:
    index = subproblem.first_ratio + device
    control = subproblem.problem.controls[index]
    control["lower"] = control["upper"] = subproblem.iterate.control[index] = value


def hold_devices(subproblem: Subproblem, devices: Sequence[Device], conditions: FeederConditions) -> None:
    """Fix each device at the allowed whole setting nearest to its present one."""
    for index, device in enumerate(devices):
        device_range = DeviceRange(device, conditions)
        fix_device(subproblem, index, device_range.values[device_range.present])


class DeviceMoves(NamedTuple):
    device_count: float = 0.0
    operation_cost: float = 0.0  # Scaled.


def measure_device_moves(
    subproblem: Subproblem, devices: Sequence[Device], conditions: FeederConditions
) -> DeviceMoves:
    """Compare the fixed devices' positions with those of ``hold_devices``."""
    device_count, step_count = 0, 0.0
    for device, value in zip(devices, subproblem.iterate.control[subproblem.first_ratio :].tolist(), strict=True):
        device_range = DeviceRange(device, conditions)
        position = device_range.list_nearest_positions(value)[0]
        device_count += position != device_range.present
        step_count += device_range.step_counts[position] - device_range.step_counts[device_range.present]
    return DeviceMoves(device_count, subproblem.price_scale * conditions.device_operation_cost * step_count)


def find_held_devices(devices: Sequence[Device], conditions: FeederConditions, policy: DevicePolicy) -> BoolArray:
    """Return whether each device may move, but is held by ``policy`` or is not among the represented ``devices``."""
    is_held = conditions.device_setting_min < conditions.device_setting_max
    if policy != DevicePolicy.HOLD:
        is_held[[device.device_index for device in devices]] = False
    return is_held


def get_device_settings(subproblem: Subproblem, devices: Sequence[Device], conditions: FeederConditions) -> FloatArray:
    """Return the settings of all devices, once the optimized ones are fixed."""
    settings = conditions.device_setting.copy()
    for device, value in zip(devices, subproblem.iterate.control[subproblem.first_ratio :], strict=True):
        settings[device.device_index] = device.settings[
            np.abs(convert_to_control(device, device.settings) - value).argmin()
        ]
    return settings
