"""The AC power flow of the transmission witness."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.model.transmission import TransmissionNetwork

_ITERATION_LIMIT = 30
_TOLERANCE_PU = 1e-6
_COLLAPSE_VOLTAGE_PU = 0.8


class VoltageCollapseError(Exception):
    def __init__(self, voltage_pu: FloatArray) -> None:
        super().__init__(f"the voltage at bus index {voltage_pu.argmin()} fell to {voltage_pu.min():.3f} pu")
        self.voltage_pu = voltage_pu


@dataclass(frozen=True, slots=True)
class OperatingPoint:
    voltage_pu: FloatArray
    angle_rad: FloatArray
    dispatch_fraction: float  # Every generator delivers this fraction of its capacity.
    generation_mvar: FloatArray  # Per bus.
    flow_mva: FloatArray  # Per branch, at the end where it is larger.


class PowerFlow:
    """Newton's method with a distributed slack, for a connected network without phase shifters or outages."""

    def __init__(self, network: TransmissionNetwork) -> None:
        buses, branches = network.buses, network.branches
        self._base_mva = network.base_mva
        self._is_reference = buses.is_reference
        identity = sparse.eye_array(len(buses.number), format="csr")
        # Each matrix maps bus voltages to the voltage at one end of the pi sections.
        start = sparse.diags_array(1 / branches.tap_ratio) @ identity[branches.from_index]
        end = identity[branches.to_index]
        series = sparse.diags_array(1 / (branches.resistance_pu + 1j * branches.reactance_pu)) @ (start - end)
        charging = sparse.diags_array(0.5j * branches.charging_pu)
        self._terminals = ((start, charging @ start + series), (end, charging @ end - series))
        shunts = sparse.diags_array((buses.shunt_mw + 1j * buses.shunt_mvar) / network.base_mva)
        self._admittance = sum((voltage.T @ current for voltage, current in self._terminals), shunts).tocsr()

    def solve(
        self,
        demand_mva: ComplexArray,
        capacity_mw: FloatArray,
        is_regulated: BoolArray,
        voltage_pu: FloatArray,
        angle_rad: FloatArray,
    ) -> OperatingPoint:
        """Start from ``voltage_pu`` and ``angle_rad``; the buses in ``is_regulated`` keep that magnitude."""
        bus_count = len(demand_mva)
        state = np.concatenate([angle_rad, voltage_pu])
        is_free = np.concatenate([~self._is_reference, ~is_regulated])
        reference = self._is_reference.argmax()
        capacity_pu = np.concatenate([capacity_mw, np.zeros(bus_count)]) / self._base_mva
        fraction = demand_mva.real.sum() / capacity_mw.sum()
        for _ in range(_ITERATION_LIMIT):
            angle, magnitude = np.split(state, 2)
            if magnitude.min() < _COLLAPSE_VOLTAGE_PU:
                raise VoltageCollapseError(magnitude)
            voltage = magnitude * np.exp(1j * angle)
            generation = voltage * (self._admittance @ voltage).conj() + demand_mva / self._base_mva
            mismatch = np.concatenate([generation.real, generation.imag * ~is_regulated]) - fraction * capacity_pu
            if np.abs(mismatch).max() < _TOLERANCE_PU:
                flow = np.max([np.abs((end @ voltage) * (current @ voltage)) for end, current in self._terminals], 0)
                return OperatingPoint(
                    magnitude, angle, fraction, generation.imag * self._base_mva, flow * self._base_mva
                )
            # The slack's column is dense, so it is eliminated through the reference bus's active power balance.
            jacobian = self._compute_jacobian(voltage)[:, is_free]
            factor = splu(jacobian[is_free].tocsc())
            step, step_per_fraction = factor.solve(-mismatch[is_free]), factor.solve(capacity_pu[is_free])
            row = jacobian[[reference]].toarray()[0]
            fraction_step = (mismatch[reference] + row @ step) / (capacity_pu[reference] - row @ step_per_fraction)
            state[is_free] += step + fraction_step * step_per_fraction
            fraction += fraction_step
        raise RuntimeError(f"the witness power flow did not converge in {_ITERATION_LIMIT} iterations")

    def _compute_jacobian(self, voltage: ComplexArray) -> sparse.csr_array:
        own = sparse.diags_array(voltage * (self._admittance @ voltage).conj())
        coupled = sparse.diags_array(voltage) @ (self._admittance @ sparse.diags_array(voltage)).conj()
        derivative = sparse.hstack([1j * (own - coupled), (own + coupled) @ sparse.diags_array(1 / np.abs(voltage))])
        return sparse.vstack([derivative.real, derivative.imag], format="csr")
