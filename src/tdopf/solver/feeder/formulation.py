"""Translation of a feeder and its conditions into the kernels' arrays."""

from typing import Any

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.solver.feeder.layout import CONTROL, LOAD_PORT, Problem
from tdopf.solver.feeder.loads import build_load_shapes
from tdopf.solver.feeder.network import Device, compile_network
from tdopf.solver.feeder.wiring import build_wiring

# A control whose range is narrower than this, in MW, is fixed at its lower bound.
_SMALLEST_RANGE_MW = 1e-9
# The barrier weight of each voltage or current limit, per MVA of the feeder's size.
_LIMIT_WEIGHT = 1e-3


def convert_to_control(device: Device, setting: Any) -> Any:
    """Return the control value that represents ``setting``, a number or an array."""
    ratio = np.interp(setting, device.settings, device.ratios)
    return (1 / ratio if device.is_reversed else ratio) - 1


class Formulation:
    """The parts of a feeder's problem that outlast a case."""

    def __init__(self, feeder: Feeder) -> None:
        self.circuit = circuit = feeder.circuit
        self.phasor = circuit.source.phasor * feeder.source_ratio
        ders = circuit.ders
        largest_q = np.nan_to_num(np.maximum(-ders.q_min_kvar, ders.q_max_kvar), posinf=0.0)
        self._der_size_mva = np.maximum(np.minimum(ders.rating_kva, np.hypot(ders.nominal_kw, largest_q)), 0.1) / 1e3
        load_mva = np.hypot(feeder.conditions.load_kw, feeder.conditions.load_kvar).sum() / 1e3
        self.size_mva = float(max(load_mva, self._der_size_mva.sum(), 1e-2))
        self._load_shapes, self._load_shape_index = build_load_shapes(circuit.loads)
        self._voltage_scale = np.where(circuit.voltage_limits.is_line_to_line, 1 / 3, 1.0)
        self._fixed_settings: FloatArray | None = None
        self.update_network(feeder.conditions)

    def update_network(self, conditions: FeederConditions) -> None:
        """Compile the network again if a device that it treats as fixed has moved, or may now move."""
        is_optimized = conditions.device_setting_min < conditions.device_setting_max
        if self._fixed_settings is not None:
            is_same = np.isnan(self._fixed_settings) | (self._fixed_settings == conditions.device_setting)
            if is_same.all() and (is_optimized == self._is_optimized).all():
                return
        wiring = build_wiring(self.circuit, conditions.device_setting, is_optimized)
        self.compiled = compile_network(self.circuit, wiring, self._der_size_mva)
        self._is_optimized, self._fixed_settings = is_optimized, conditions.device_setting.copy()
        self._fixed_settings[[device.device_index for device in self.compiled.devices]] = np.nan

    def build_problem(self, conditions: FeederConditions, price_scale: float) -> Problem:
        """Build the case's problem; ``price_scale`` converts $/MWh to the objective's units."""
        loads, ders, devices = self.circuit.loads, self.circuit.ders, self.compiled.devices
        port_counts = np.diff(loads.offset)
        load_rows = np.empty(len(port_counts), LOAD_PORT)
        load_rows["power"] = (conditions.load_kw + 1j * conditions.load_kvar) * (1e-3 / port_counts)
        load_rows["inverse_rated_voltage"], load_rows["shape"] = 1 / loads.rated_voltage_pu, self._load_shape_index

        # Rows are DERs, and columns P and Q. The reach is what the circle leaves of one when the other is smallest.
        rating = ders.rating_kva[:, None] / 1e3
        lower = np.column_stack([conditions.der_p_min_kw, ders.q_min_kvar]) / 1e3
        upper = np.column_stack([conditions.der_p_max_kw, ders.q_max_kvar]) / 1e3
        reach = np.sqrt(np.maximum(rating**2 - np.clip(0.0, lower, upper)[:, ::-1] ** 2, 0.0))
        lower, upper = np.clip(lower, -reach, reach), np.clip(upper, -reach, reach)
        is_free = upper - lower > _SMALLEST_RANGE_MW
        upper = np.where(is_free, upper, lower)
        has_circle = is_free.all(axis=1) & (np.hypot(*np.maximum(-lower, upper).T) > rating[:, 0])
        controls = np.zeros(lower.size + len(devices), CONTROL)
        of_ders = controls[: lower.size].reshape(-1, 2)
        of_ders["lower"] = np.where(has_circle[:, None] & (lower <= -reach), -np.inf, lower)
        of_ders["upper"] = np.where(has_circle[:, None] & (upper >= reach), np.inf, upper)
        size = self._der_size_mva[:, None]
        of_ders["scale"] = of_ders["weight"] = np.where(is_free, np.minimum(upper - lower, 2 * size), size)
        of_ders["linear_cost"][:, 0] = price_scale * conditions.der_cost_per_mwh
        of_ders["quadratic_cost"][:, 0] = price_scale * conditions.der_cost_per_mw2h
        of_ders["inverse_rating_squared"][has_circle, 0] = rating[has_circle, 0] ** -2.0
        for control, device in zip(controls[lower.size :], devices, strict=True):
            bounds = (conditions.device_setting_min, conditions.device_setting_max)
            control["lower"], control["upper"] = sorted(
                convert_to_control(device, bound[device.device_index]) for bound in bounds
            )
            control["scale"] = control["upper"] - control["lower"]
            control["weight"] = control["scale"] * self.size_mva
        return Problem(
            loads=np.repeat(load_rows, port_counts),
            load_shapes=self._load_shapes,
            controls=controls,
            voltage_scale=self._voltage_scale,
            voltage_min=float(conditions.voltage_min_pu),
            voltage_max=float(conditions.voltage_max_pu),
            ampacity_scale=float(conditions.ampacity_scale),
            limit_weight=_LIMIT_WEIGHT * self.size_mva,
        )
