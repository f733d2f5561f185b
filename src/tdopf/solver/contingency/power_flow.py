"""An AC power flow with a distributed slack and reactive limits, for the cases that the lanes do not solve.

It takes chord steps with the Jacobian at the operating point's voltages, of whose factors only the rows that an outage
or a reactive limit changes are computed again. Where those steps converge slowly, it takes Newton steps.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.solver.contingency.jacobian import ANCHOR_STIFFNESS, update_jacobian
from tdopf.solver.linalg.tasks import TaskRunner
from tdopf.solver.options import ContingencyOptions
from tdopf.solver.transmission.block_ldl import BlockLDL
from tdopf.solver.transmission.equations import evaluate_balance
from tdopf.solver.transmission.formulation import Formulation

_STRICT_TOLERANCE_PU = 2e-6  # Just above the mismatch of a solved power flow.
_SLOPE_STEP_MIN_PU = 1e-9  # Of the central difference of a voltage-dependent limit.
# Beyond the point of collapse, the steps oscillate or the modes cycle. See journal/decisions/fast-screening.md.
_STALLED_STEP_LIMIT = 6  # Steps that do not halve the least mismatch since the last change of modes.
_REPETITION_LIMIT = 3  # Visits of one set of modes, or returns of one bus to its setpoint.


@dataclass(frozen=True, slots=True)
class PowerFlowCase:
    """Per bus and per unit. A bus holds its initial voltage while its generation is inside its reactive limits."""

    model: Formulation  # Without generators: their scheduled active power is subtracted from its load.
    is_energised: BoolArray  # One connected set of buses. The others keep their voltages.
    anchor_bus: int  # Any of them.
    participation: FloatArray  # Each bus's share of the slack; the sum is 1.
    q_min: FloatArray
    q_max: FloatArray
    # Returns (q_min, q_max) at other voltages than the initial ones. None if they are constant.
    compute_limits: Callable[[FloatArray], FloatArray] | None = None


@dataclass(frozen=True, slots=True)
class PowerFlowSolution:
    voltage_pu: ComplexArray
    slack_pu: float  # The generation beyond the scheduled one.


class PowerFlowSolver:
    """A solution depends only on its case, not on the cases solved before it."""

    def __init__(self, model: Formulation, x: FloatArray, options: ContingencyOptions) -> None:
        """``x`` holds the initial (angle, voltage) of each bus."""
        self._initial_x, self._options, self._runner = x, options, TaskRunner()
        self._matrix = BlockLDL(len(model.load), model.terminal_bus.reshape(-1, 2), self._runner)
        self._matrix.diagonal[:] = self._matrix.off_diagonal[:] = 0
        self._has_factors = False

    def solve_case(self, case: PowerFlowCase) -> PowerFlowSolution | None:
        """Return None if the iteration does not converge, or converges beyond the point of voltage collapse."""
        options, x, setpoint = self._options, self._initial_x.copy(), self._initial_x[1::2]
        mutual, balance = np.empty(len(case.model.terminal_bus), complex), np.empty(len(setpoint), complex)
        controls = _VoltageControls(case, setpoint, options)
        # Columns 0 and 1 ask for the left null vector of J: the effect of each row's mismatch on the slack.
        right_side, sensitivity = np.zeros((len(setpoint), 4)), np.zeros((len(setpoint), 2))
        right_side[case.anchor_bus, 0], sensitivity[:, 0] = ANCHOR_STIFFNESS, case.is_energised
        slack, previous_error, has_newton_steps = 0.0, np.inf, False
        linearization: tuple[FloatArray, ComplexArray] | None = None
        least_error, stalled_count = np.inf, 0
        for _ in range(options.iteration_limit):
            evaluate_balance(self._runner, case.model, x, mutual, balance)
            controls.update_limits(x[1::2])
            p_error = (balance.real - slack * case.participation) * case.is_energised
            q_error = controls.compute_errors(x[1::2], balance.imag)
            error = max(np.abs(p_error).max(), np.abs(q_error).max())
            if not error < options.divergence_mismatch_pu:
                return None
            has_switched = error < options.switching_mismatch_pu and controls.switch_modes(x[1::2], balance.imag, error)
            if error < options.mismatch_tolerance_pu and not has_switched:
                if has_newton_steps and self._has_collapsed(case, controls, x):
                    return None
                return PowerFlowSolution(x[1::2] * np.exp(1j * x[0::2]), slack)
            is_stalled = not has_switched and error > least_error / 2
            stalled_count += is_stalled
            if stalled_count > _STALLED_STEP_LIMIT or not controls.resolve_cycle():
                return None
            least_error = np.inf if has_switched else least_error if is_stalled else error
            is_slow = error > options.chord_contraction * previous_error
            has_newton_steps |= is_slow
            if linearization is None or is_slow or has_switched:
                if linearization is None or is_slow:
                    linearization = (x.copy(), mutual.copy())
                if not self._factor_jacobian(case, controls, *linearization):
                    return None
            if has_switched:
                q_error = controls.compute_errors(x[1::2], balance.imag)
            previous_error = np.inf if has_switched else error

            weighted_error = (sensitivity[:, 0] * p_error + sensitivity[:, 1] * q_error).sum()
            slack_step = weighted_error / (sensitivity[:, 0] * case.participation).sum()
            right_side[:, 2], right_side[:, 3] = slack_step * case.participation - p_error, -q_error
            step = self._matrix.solve_system(right_side)
            length = options.max_voltage_step_pu / max(np.abs(step[:, 1]).max(), options.max_voltage_step_pu)
            x[0::2] += length * step[:, 0]
            x[1::2] += length * step[:, 1]
            slack, sensitivity = slack + length * slack_step, step[:, 2:]
        return None

    def _has_collapsed(self, case: PowerFlowCase, controls: "_VoltageControls", solved_x: FloatArray) -> bool:
        """Return whether det J has changed its sign, as it does between the upper and lower branch of a PV curve.

        Chord steps alone cannot converge to such a solution.
        """
        mutual, signs = np.empty(len(case.model.terminal_bus), complex), []
        for x in (solved_x, self._initial_x):
            evaluate_balance(self._runner, case.model, x, mutual, np.empty_like(case.model.load))
            if not self._factor_jacobian(case, controls, x, mutual):
                return True
            signs.append(np.sign(np.linalg.det(self._matrix.invert_pivots()[:, :2, 2:])).prod())
        return bool(signs[0] != signs[1])

    def _factor_jacobian(
        self, case: PowerFlowCase, controls: "_VoltageControls", x: FloatArray, mutual: ComplexArray
    ) -> bool:
        blocks = (self._matrix.diagonal, self._matrix.off_diagonal)
        model, holds_voltage = controls.linearize_generation(x[1::2]), controls.holds_voltage
        is_changed = update_jacobian(model, x, mutual, case.is_energised, holds_voltage, case.anchor_bus, *blocks)
        self._has_factors = self._matrix.refactor_matrix(is_changed | (not self._has_factors))
        return self._has_factors


class _VoltageControls:
    """Which buses hold their voltage, and the reactive generation of the others."""

    def __init__(self, case: PowerFlowCase, setpoint: FloatArray, options: ContingencyOptions) -> None:
        self._case, self._options, self._is_energised = case, options, case.is_energised
        self._voltage = self._previous_voltage = setpoint  # Of the last two calls of ``update_limits``.
        self.holds_voltage = case.is_energised & (case.q_max > case.q_min)
        self._generation = np.where(self.holds_voltage, 0.0, case.q_min)
        self._buses = buses = np.flatnonzero(self.holds_voltage)
        self._setpoint, self._q_min, self._q_max = setpoint[buses], case.q_min[buses], case.q_max[buses]
        self._side = np.zeros(len(buses), int)  # 1 at the upper limit, -1 at the lower one.
        self._return_count = np.zeros(len(buses), int)
        self._visit_counts, self._switches_singly = Counter([self._side.tobytes()]), False

    def resolve_cycle(self) -> bool:
        """Return whether the modes may still settle.

        Tightly coupled buses can cycle although a solution exists, because they switch together. From then on, only
        the first wrong bus switches, at a solved power flow. That rule (Murty's) cycles only if dQ/dV is unstable.
        """
        if self._switches_singly:
            return max(self._visit_counts.values(), default=0) <= 1
        if max(*self._visit_counts.values(), self._return_count.max(initial=0)) > _REPETITION_LIMIT:
            self._switches_singly, self._visit_counts = True, Counter()
        return True

    def update_limits(self, voltage: FloatArray) -> None:
        if compute_limits := self._case.compute_limits:
            limits, self._previous_voltage, self._voltage = compute_limits(voltage), self._voltage, voltage.copy()
            (self._q_min, self._q_max), self._generation = limits[:, self._buses], self._select_generation(limits)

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
        limits, buses = np.where(self.holds_voltage, 0.0, limits), self._buses
        generation = limits.mean(axis=0)
        generation[buses] = limits[(self._side > 0).astype(int), buses]
        return generation

    def compute_errors(self, voltage: FloatArray, demand: FloatArray) -> FloatArray:
        errors, buses = (demand - self._generation) * self._is_energised, self._buses
        errors[buses] = np.where(self._side == 0, voltage[buses] - self._setpoint, errors[buses])
        return errors

    def switch_modes(self, voltage: FloatArray, demand: FloatArray, mismatch_pu: float) -> bool:
        """Fix each bus that is beyond a limit, and free each whose voltage has crossed its setpoint.

        A bus that has returned ``max_return_count`` times waits for a solved power flow. In a collapse it then
        alternates, because neither of its modes is consistent.
        """
        options, buses = self._options, self._buses
        limited = np.clip(demand[buses], self._q_min, self._q_max)
        excess = demand[buses] - limited
        is_holding, is_solved = self._side == 0, mismatch_pu < options.mismatch_tolerance_pu
        reactive_tolerance, setpoint_tolerance = options.reactive_tolerance_pu, options.setpoint_tolerance_pu
        # Unless a bus holds its voltage within its limits, the tolerances can be all that prevents a collapse.
        if is_solved and (np.abs(excess[is_holding]) > _STRICT_TOLERANCE_PU).all():
            reactive_tolerance = min(reactive_tolerance, _STRICT_TOLERANCE_PU)
            setpoint_tolerance = min(setpoint_tolerance, _STRICT_TOLERANCE_PU)
        is_exceeding = is_holding & (np.abs(excess) > reactive_tolerance)
        is_returning = self._side * (voltage[buses] - self._setpoint) > setpoint_tolerance
        if not is_solved:
            is_returning &= self._return_count < options.max_return_count
        if self._switches_singly:
            is_first = is_solved & (np.cumsum(is_exceeding | is_returning) == 1)
            is_exceeding, is_returning = is_exceeding & is_first, is_returning & is_first
        self._side[is_exceeding], self._side[is_returning] = np.sign(excess[is_exceeding]), 0
        self._generation[buses[is_exceeding]] = limited[is_exceeding]
        self._return_count += is_returning
        self.holds_voltage[buses] = self._side == 0
        has_switched = bool(is_exceeding.any() or is_returning.any())
        self._visit_counts[self._side.tobytes()] += has_switched
        return has_switched
