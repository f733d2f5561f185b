"""The secondary costs of published setpoints, in $/h."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import Circuit
from tdopf.model.conditions import get_device_ranges
from tdopf.model.control_costs import ControlCosts
from tdopf.model.grid import FeederConditions


def compute_control_cost(costs: ControlCosts | None, p_mw: FloatArray, q_mvar: FloatArray) -> float:
    if costs is None:
        return 0.0
    setpoint = np.array([p_mw, q_mvar]).T
    reference_cost = costs.reference_weight * (setpoint - costs.reference) ** 2
    return float((reference_cost + costs.movement_weight * (setpoint - costs.origin) ** 2).sum())


def compute_operation_cost(circuit: Circuit, conditions: FeederConditions, setting: FloatArray) -> float:
    if not conditions.device_operation_cost:
        return 0.0
    is_optimized = conditions.device_setting_min < conditions.device_setting_max
    distance = abs(setting - conditions.device_setting)[is_optimized]
    return conditions.device_operation_cost * float((distance / get_device_ranges(circuit)[is_optimized, 2]).sum())
