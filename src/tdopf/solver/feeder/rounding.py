"""Whole settings for a feeder's regulators and capacitors."""

from collections.abc import Sequence

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.barrier_problem import Boundary, solve_barrier_problem
from tdopf.solver.feeder.kernels.layout import NEWTON
from tdopf.solver.feeder.model.formulation import convert_to_control
from tdopf.solver.feeder.model.network import Device
from tdopf.solver.feeder.state import export_iterate, import_iterate
from tdopf.solver.feeder.subproblem import Subproblem

# A trial setting may be infeasible, so the limits are penalties while the trials run.
_TRIAL_SOFTNESS = 1e-9
_TRIAL_STEP_LIMIT = 12
# The farther whole setting is tried too if the relaxed one is this far from the nearer, in steps, or if the nearer
# violates a limit or moves the boundary voltage by more than this many pu.
_AMBIGUOUS_DISTANCE = 0.4
_ACCEPTED_VIOLATION = 1e-5


def count_relaxed_devices(subproblem: Subproblem) -> int:
    controls = subproblem.problem.controls
    indices = range(subproblem.first_ratio, len(controls))
    return sum(controls[index]["lower"] < controls[index]["upper"] for index in indices)


def _fix_control(subproblem: Subproblem, index: int, value: float) -> None:
    control = subproblem.problem.controls[index]
    control["lower"] = control["upper"] = subproblem.iterate.control[index] = value


def hold_devices(subproblem: Subproblem, devices: Sequence[Device], conditions: FeederConditions) -> None:
    """Fix each device of a new subproblem at the allowed whole setting nearest to its present one."""
    for index, device in enumerate(devices, subproblem.first_ratio):
        present = convert_to_control(device, conditions.device_setting[device.device_index])
        _fix_control(subproblem, index, _list_nearest_values(subproblem, index, device, present)[0])


def get_device_settings(subproblem: Subproblem, devices: Sequence[Device], conditions: FeederConditions) -> FloatArray:
    """Return the settings of all devices, once the optimized ones are fixed."""
    settings = conditions.device_setting.copy()
    for device, value in zip(devices, subproblem.iterate.control[subproblem.first_ratio :], strict=True):
        settings[device.device_index] = device.settings[
            abs(convert_to_control(device, device.settings) - value).argmin()
        ]
    return settings


def _list_nearest_values(subproblem: Subproblem, index: int, device: Device, value: float) -> FloatArray:
    """Return the control values of the two allowed whole settings nearest to ``value``, the nearer first."""
    control, values = subproblem.problem.controls[index], convert_to_control(device, device.settings)
    values = values[(values > control["lower"] - 1e-9) & (values < control["upper"] + 1e-9)]
    return values[np.argsort(abs(values - value))[:2]]


def round_devices(subproblem: Subproblem, devices: Sequence[Device]) -> None:
    """Fix the devices one at a time from the source outward, so that the others and the DERs can compensate."""
    softness, gradient = subproblem.softness, subproblem.response[0][-1] + subproblem.response[0][NEWTON]
    subproblem.softness = max(softness, _TRIAL_SOFTNESS)
    boundary = Boundary.from_iterate(subproblem)._replace(
        gradient_range=(min(gradient, 0.0), max(gradient, 0.0)), penalty_factor=10.0
    )
    stages = subproblem.network.clusters["device"]
    for position in stages[stages >= 0].tolist():
        index = subproblem.first_ratio + position
        relaxed, state, trials = subproblem.iterate.control[index], export_iterate(subproblem), []
        values = _list_nearest_values(subproblem, index, devices[position], relaxed)
        for value in values:
            import_iterate(subproblem, state)
            _fix_control(subproblem, index, value)
            subproblem.set_boundary(subproblem.voltage, subproblem.marginal)
            if abs(value - relaxed) < 0.02 * np.ptp(values):
                break
            subproblem.linearize()
            solve_barrier_problem(subproblem, boundary, step_limit=_TRIAL_STEP_LIMIT)
            (_, p, q), rise = subproblem.response, subproblem.voltage - boundary.voltage
            cost = subproblem.residuals.lagrangian + boundary.marginal.real * p[-1] + boundary.marginal.imag * q[-1]
            cost -= rise * (gradient + subproblem.response[0][-1] + subproblem.response[0][NEWTON]) / 2
            trials.append((np.nan_to_num(cost, nan=np.inf), value, export_iterate(subproblem)))
            is_feasible = max(subproblem.residuals.violation, abs(rise) / 10) < _ACCEPTED_VIOLATION
            if is_feasible and abs(value - relaxed) < _AMBIGUOUS_DISTANCE * np.ptp(values):
                break
        if len(trials) > 1:
            _, value, state = min(trials, key=lambda trial: trial[0])
            import_iterate(subproblem, state)
            _fix_control(subproblem, index, value)
    subproblem.softness = softness
