"""The case of a Newton power flow, and the modes of its buses: each holds its voltage, or is at a reactive limit."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.contingency.island import Island
from tdopf.solver.options import ContingencyOptions
from tdopf.solver.transmission.formulation import Formulation

_STRICT_TOLERANCE_PU = 2e-6  # Just above the mismatch of a solved power flow.
_SLOPE_STEP_MIN_PU = 1e-9  # Of the central difference of a voltage-dependent limit.
# Beyond the point of collapse, the modes cycle. See journal/decisions/fast-screening.md.
_REPETITION_LIMIT = 3  # Visits of one set of modes, or returns of one bus to its setpoint.


@dataclass(frozen=True, slots=True)
class PowerFlowCase:
    """Per bus and per unit. A bus holds its initial voltage while its generation is inside its reactive limits."""

    island: Island
    outage: int
    model: Formulation  # Without generators: their scheduled active power is subtracted from its load.
    is_energised: BoolArray  # One connected set of buses. The others keep their voltages.
    anchor_bus: int  # Any of them with a source.
    participation: FloatArray  # Each bus's share of the slack; the sum is 1.
    q_min: FloatArray
    q_max: FloatArray
    # Returns (q_min, q_max) at other voltages than the initial ones. None if they are constant.
    compute_limits: Callable[[FloatArray], FloatArray] | None = None


class VoltageControls:
    """Which buses hold their voltage, and the reactive generation of the others."""

    def __init__(
        self,
        case: PowerFlowCase,
        setpoint: FloatArray,
        options: ContingencyOptions,
        side: IntegerArray | None = None,
        is_pinned: BoolArray | None = None,
    ) -> None:
        """The last two arguments are per entry of ``buses``. A bus that ``is_pinned`` keeps its initial ``side``."""
        self._case, self._options, self._is_energised = case, options, case.is_energised
        self._voltage = self._previous_voltage = setpoint  # Of the last two calls of ``update_limits``.
        self.holds_voltage = case.is_energised & (case.q_max > case.q_min)
        self.buses = buses = np.flatnonzero(self.holds_voltage)
        self._setpoint, self._q_min, self._q_max = setpoint[buses], case.q_min[buses], case.q_max[buses]
        self.side = np.zeros(len(buses), int) if side is None else side.copy()  # 1 at the upper limit, -1 at the lower.
        self._may_switch = np.ones(len(buses), bool) if is_pinned is None else ~is_pinned
        self.holds_voltage[buses] = self.side == 0
        self._generation = self._select_generation(np.array([case.q_min, case.q_max]))
        self._return_count, self.switch_count = np.zeros((2, len(buses)), int)
        self.voltage_error = np.zeros(len(buses))  # At the last call of ``compute_errors``.
        self._visit_counts, self.switches_singly = Counter([self.side.tobytes()]), False

    def resolve_cycle(self) -> bool:
        """Return whether the modes may still settle.

        Tightly coupled buses can cycle although a solution exists, because they switch together. From then on, only
        the first wrong bus switches, at a solved power flow. That rule (Murty's) cycles only if dQ/dV is unstable.
        """
        if self.switches_singly:
            return max(self._visit_counts.values(), default=0) <= 1
        if max(*self._visit_counts.values(), self._return_count.max(initial=0)) > _REPETITION_LIMIT:
            self.switches_singly, self._visit_counts = True, Counter()
        return True

    def update_limits(self, voltage: FloatArray) -> None:
        if compute_limits := self._case.compute_limits:
            limits, self._previous_voltage, self._voltage = compute_limits(voltage), self._voltage, voltage.copy()
            (self._q_min, self._q_max), self._generation = limits[:, self.buses], self._select_generation(limits)

    def linearize_generation(self, voltage: FloatArray) -> Formulation:
        """Return the model with further shunts, whose derivatives at ``voltage`` are those of the active limits."""
        model, compute_limits = self._case.model, self._case.compute_limits
        if not compute_limits:
            return model
        # A secant over the last step, because the derivative is infinite where a converter's range closes.
        step = np.abs(self._voltage - self._previous_voltage).clip(_SLOPE_STEP_MIN_PU)
        above, below = compute_limits(self._voltage + step), compute_limits(self._voltage - step)
        slope = (self._select_generation(above) - self._select_generation(below)) / (2 * step)
        susceptance = np.divide(slope, 2 * voltage, out=np.zeros_like(slope), where=self._is_energised)
        return model._replace(shunt=model.shunt - 1j * susceptance)

    def _select_generation(self, limits: FloatArray) -> FloatArray:
        limits, buses = np.where(self.holds_voltage, 0.0, limits), self.buses
        generation = limits.mean(axis=0)
        generation[buses] = limits[(self.side > 0).astype(int), buses]
        return generation

    def compute_errors(self, voltage: FloatArray, demand: FloatArray) -> FloatArray:
        errors, buses = (demand - self._generation) * self._is_energised, self.buses
        self.voltage_error = voltage[buses] - self._setpoint
        errors[buses] = np.where(self.side == 0, self.voltage_error, errors[buses])
        return errors

    def compute_excesses(self, demand: FloatArray) -> FloatArray:
        """Return the Q of each of ``buses`` above its maximum, or as a negative value that below its minimum."""
        return demand[self.buses] - np.clip(demand[self.buses], self._q_min, self._q_max)

    def switch_modes(self, voltage: FloatArray, demand: FloatArray, mismatch_pu: float) -> bool:
        """Fix each bus that is beyond a limit, and free each whose voltage has crossed its setpoint.

        A bus that has returned ``max_return_count`` times waits for a solved power flow. In a collapse it then
        alternates, because neither of its modes is consistent.
        """
        options, buses = self._options, self.buses
        limited = np.clip(demand[buses], self._q_min, self._q_max)
        excess = demand[buses] - limited
        is_holding, is_solved = self.side == 0, mismatch_pu < options.mismatch_tolerance_pu
        reactive_tolerance, setpoint_tolerance = options.reactive_tolerance_pu, options.setpoint_tolerance_pu
        # Unless a bus holds its voltage within its limits, the tolerances can be all that prevents a collapse.
        if is_solved and (np.abs(excess[is_holding]) > _STRICT_TOLERANCE_PU).all():
            reactive_tolerance = min(reactive_tolerance, _STRICT_TOLERANCE_PU)
            setpoint_tolerance = min(setpoint_tolerance, _STRICT_TOLERANCE_PU)
        is_exceeding = self._may_switch & is_holding & (np.abs(excess) > reactive_tolerance)
        is_returning = self._may_switch & (self.side * (voltage[buses] - self._setpoint) > setpoint_tolerance)
        if not is_solved:
            is_returning &= self._return_count < options.max_return_count
        if self.switches_singly:
            is_first = is_solved & (np.cumsum(is_exceeding | is_returning) == 1)
            is_exceeding, is_returning = is_exceeding & is_first, is_returning & is_first
        self.side[is_exceeding], self.side[is_returning] = np.sign(excess[is_exceeding]), 0
        self._generation[buses[is_exceeding]] = limited[is_exceeding]
        self._return_count += is_returning
        self.switch_count += is_exceeding | is_returning
        self.holds_voltage[buses] = self.side == 0
        has_switched = bool(is_exceeding.any() or is_returning.any())
        self._visit_counts[self.side.tobytes()] += has_switched
        return has_switched
