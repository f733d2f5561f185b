"""The wider limits with which one feeder of a degraded case is solved."""

from dataclasses import dataclass, field, replace

import numpy as np

from tdopf.model.circuit import Circuit
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.grid import FeederConditions
from tdopf.model.ratings import list_rating_names
from tdopf.model.violations import ViolatedLimits

# How far a widened limit lies beyond the least violation. An interior-point method needs a feasible set with interior.
VOLTAGE_MARGIN_PU, RELATIVE_CURRENT_MARGIN = 2.5e-4, 2.5e-3


@dataclass(frozen=True, slots=True)
class LimitRelaxation:
    emergency_limits: EmergencyLimits
    # The values that the limits must admit: by index into Circuit.voltage_limits, and by element name.
    lowest_pu: dict[int, float] = field(default_factory=dict)
    highest_pu: dict[int, float] = field(default_factory=dict)
    loadings: dict[str, float] = field(default_factory=dict)  # The current over its normal limit.
    margin_scale: float = 1.0
    emergency_fraction: float = 0.0  # Every limit moves at least this part of the way to its emergency limit.
    may_exceed_emergency: bool = False  # Otherwise no limit moves beyond its emergency limit.
    device_setting: tuple[float, ...] = ()  # If given, the devices are fixed there, except at NaN.

    def compute_rating_scale(self, element: str) -> float:
        """Return the widened current limit of ``element`` over its normal one."""
        emergency = self.emergency_limits.rating_scale
        scale = self.loadings.get(element, 0.0)
        cap = np.inf if self.may_exceed_emergency and scale > emergency else emergency
        widened = min(scale * (1 + self.margin_scale * RELATIVE_CURRENT_MARGIN), cap)
        return max(widened, 1 + self.emergency_fraction * (emergency - 1))

    def is_within_emergency_limits(self) -> bool:
        limits = self.emergency_limits
        return (
            all(value >= limits.voltage_min_pu for value in self.lowest_pu.values())
            and all(value <= limits.voltage_max_pu for value in self.highest_pu.values())
            and all(value <= limits.rating_scale for value in self.loadings.values())
        )


def admit_violations(relaxation: LimitRelaxation, violations: ViolatedLimits) -> LimitRelaxation:
    """Return ``relaxation`` with the values of ``violations``, which were measured under it."""
    if violations.port_index is None:
        rows = zip(map(bytes.decode, violations.element), (violations.value / violations.bound).tolist(), strict=True)
        loadings = {name: loading * relaxation.compute_rating_scale(name) for name, loading in rows}
        return replace(relaxation, loadings=relaxation.loadings | loadings)
    ports, values, is_low = violations.port_index, violations.value, violations.limit == b"voltage_min"
    lowest, highest = (
        dict(zip(ports[rows].tolist(), values[rows].tolist(), strict=True)) for rows in (is_low, ~is_low)
    )
    return replace(relaxation, lowest_pu=relaxation.lowest_pu | lowest, highest_pu=relaxation.highest_pu | highest)


def apply_relaxation(circuit: Circuit, conditions: FeederConditions, relaxation: LimitRelaxation) -> FeederConditions:
    """Return the conditions for the solver. The release check takes the unchanged ``conditions``."""
    return _fix_devices(
        _widen_ratings(circuit, _widen_voltages(circuit, conditions, relaxation), relaxation), relaxation
    )


def _widen_voltages(circuit: Circuit, conditions: FeederConditions, relaxation: LimitRelaxation) -> FeederConditions:
    limits, port_count = relaxation.emergency_limits, len(circuit.voltage_limits.port)
    sign = np.array([[-1.0], [1.0]])  # Multiplied by it, both sides are upper bounds.
    normal = sign * np.broadcast_to(compute_voltage_bounds(conditions), (2, port_count))
    emergency = np.maximum(normal, sign * [[limits.voltage_min_pu], [limits.voltage_max_pu]])
    admitted = np.full((2, port_count), -np.inf)
    for side, values in enumerate((relaxation.lowest_pu, relaxation.highest_pu)):
        admitted[side, list(values)] = sign[side] * list(values.values())
    cap = np.where(relaxation.may_exceed_emergency & (admitted > emergency), np.inf, emergency)
    widened = np.minimum(admitted + relaxation.margin_scale * VOLTAGE_MARGIN_PU, cap)
    bounds = np.maximum(widened, normal + relaxation.emergency_fraction * (emergency - normal))
    return replace(conditions, port_voltage_limits_pu=sign * bounds, voltage_margin_pu=0.0)


def _widen_ratings(circuit: Circuit, conditions: FeederConditions, relaxation: LimitRelaxation) -> FeederConditions:
    if not (relaxation.loadings or relaxation.emergency_fraction):
        return conditions
    scale = np.array([relaxation.compute_rating_scale(name.decode()) for name in list_rating_names(circuit)])
    return replace(
        conditions, rating_scale=scale if conditions.rating_scale is None else scale * conditions.rating_scale
    )


def _fix_devices(conditions: FeederConditions, relaxation: LimitRelaxation) -> FeederConditions:
    if not relaxation.device_setting:
        return conditions
    fixed = np.array(relaxation.device_setting)
    setting, lowest, highest = (
        np.where(np.isnan(fixed), own, fixed)
        for own in (conditions.device_setting, conditions.device_setting_min, conditions.device_setting_max)
    )
    return replace(conditions, device_setting=setting, device_setting_min=lowest, device_setting_max=highest)
