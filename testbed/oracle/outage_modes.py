"""The power flows of a small network after an outage, for every combination of its generators' modes.

It follows docs/reference/security.md, and shares nothing with the solver: MINPACK balances currents in rectangular
coordinates, and no mode is ever switched. It handles one island, which the outage must not split.
"""

from collections.abc import Iterator
from itertools import product

import numpy as np
from scipy.optimize import root

from tdopf.model.arrays import ComplexArray
from tdopf.model.contingency import OperatingPoint, Outage

_SOLVED_ERROR_PU = 1e-7
_SETPOINT_TOLERANCE_PU = 2e-6


class OutageEquations:
    def __init__(self, point: OperatingPoint, outage: Outage) -> None:
        network, solution, generators, buses = (
            point.network,
            point.solution,
            point.network.generators,
            point.network.buses,
        )
        is_closed, is_running = network.branches.in_service.copy(), generators.in_service.copy()
        (is_running if outage.is_generator else is_closed)[outage.row] = False
        self._admittance, self._setpoint = _build_admittance(network, is_closed), solution.voltage_pu
        headroom_mw = (generators.p_max_mw - solution.generator_p_mw).clip(1e-9)
        p_pu, weight, self._q_min, self._q_max = (
            np.bincount(generators.bus_index[is_running], values[is_running], len(buses.number)) / network.base_mva
            for values in (solution.generator_p_mw, headroom_mw, generators.q_min_mvar, generators.q_max_mvar)
        )
        self._scheduled = p_pu - (buses.load_mw + 1j * buses.load_mvar) / network.base_mva
        self._share, self._controlled = weight / weight.sum(), np.flatnonzero(self._q_max > self._q_min)

    def measure_error(self, voltage: ComplexArray) -> float:
        """Return the largest current, in per unit, that no generator may supply at the phasors ``voltage``."""
        power, rise = voltage * (self._admittance @ voltage).conj() - self._scheduled, abs(voltage) - self._setpoint
        lowest = np.where(rise < -_SETPOINT_TOLERANCE_PU, self._q_max, self._q_min)
        highest = np.where(rise > _SETPOINT_TOLERANCE_PU, self._q_min, self._q_max)
        supplied = power.real.sum() * self._share + 1j * np.clip(power.imag, lowest, highest)
        return float(abs((power - supplied) / voltage).max())

    def iterate_solutions(self, start_pu: ComplexArray) -> Iterator[ComplexArray]:
        """Yield the phasors of each solution that is found from ``start_pu``."""
        count, controlled, scale = len(start_pu), self._controlled, abs(self._admittance).max()

        def compute_residual(unknowns, side):
            voltage, q = unknowns[:count] + 1j * unknowns[count : 2 * count], self._q_min.copy()
            q[controlled] = unknowns[2 * count : -1] * scale
            power = self._scheduled + 1j * q + unknowns[-1] * scale * self._share
            current = (self._admittance @ voltage - (power / voltage).conj()) / scale
            limit_error = (q - np.where(side > 0, self._q_max, self._q_min)) / scale
            control = np.where(side == 0, abs(voltage) - self._setpoint, limit_error)[controlled]
            return np.concatenate([current.real, current.imag, control, [(voltage[0] / start_pu[0]).imag]])

        start, side = np.concatenate([start_pu.real, start_pu.imag, np.zeros(len(controlled) + 1)]), np.zeros(count)
        for modes in product((0, 1, -1), repeat=len(controlled)):
            side[controlled] = modes
            unknowns = root(compute_residual, start, (side,), tol=1e-13).x
            if self.measure_error(voltage := unknowns[:count] + 1j * unknowns[count : 2 * count]) < _SOLVED_ERROR_PU:
                yield voltage


def _build_admittance(network, is_closed):
    branches, buses = network.branches, network.buses
    admittance = np.diag((buses.shunt_mw + 1j * buses.shunt_mvar) / network.base_mva)
    for row in np.flatnonzero(is_closed):
        series = 1 / complex(branches.resistance_pu[row], branches.reactance_pu[row])
        ratio = branches.tap_ratio[row] * np.exp(1j * np.radians(branches.shift_deg[row]))
        own, ends = series + 0.5j * branches.charging_pu[row], [branches.from_index[row], branches.to_index[row]]
        admittance[np.ix_(ends, ends)] += [[own / abs(ratio) ** 2, -series / ratio.conjugate()], [-series / ratio, own]]
    return admittance
