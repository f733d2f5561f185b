"""An AC power flow with a distributed slack and reactive limits, for the cases that the lanes do not solve.

It takes chord steps with the Jacobian at its start, in the present modes. Where those steps converge slowly, it takes
Newton steps.

The equations are balances of current: each power mismatch is divided by its bus's voltage. A short circuit at a bus
without load would satisfy the balances of power.
"""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.solver.contingency.block_lu import BlockMatrix, solve_system
from tdopf.solver.contingency.jacobian import JacobianState
from tdopf.solver.contingency.voltage_controls import PowerFlowCase, VoltageControls
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.linalg.tasks import TaskRunner
from tdopf.solver.options import ContingencyOptions
from tdopf.solver.transmission.equations import evaluate_balance

_SMALLEST_VOLTAGE_RATIO = 0.5  # No step lowers a voltage to less than this part of its value.
# Of a stabilized iteration. See journal/decisions/outages-without-a-power-flow.md.
_DAMPINGS_PU = (0.1, 1.0, 10.0, 100.0)
_DAMPED_STEP_LIMIT = 2
_LARGEST_RELEASED_STEP_PU = 0.03  # Of the voltage of a bus that is at a reactive limit.


class StepRules(NamedTuple):
    step_limit: int
    # Steps that do not halve the least mismatch since the last change of modes. Beyond a collapse, they oscillate.
    stalled_step_limit: int = 6
    # Every step has its own Jacobian, which is damped where it is unstable. Modes that cycle then switch singly.
    is_stabilized: bool = False


class _Linearization(NamedTuple):
    x: FloatArray
    mismatch: ComplexArray  # Of each bus's power. The derivatives of its current differ by this over its voltage.


class PowerFlowSolution(NamedTuple):
    x: FloatArray  # (angle, voltage) of each bus.
    slack_pu: float  # The generation beyond the scheduled one.
    side: IntegerArray  # See ``VoltageControls``.
    demand: FloatArray  # Per bus: the Q that its sources supply.

    def compute_phasors(self) -> ComplexArray:
        return self.x[1::2] * np.exp(1j * self.x[0::2])


@compile_kernel
def _compute_phasors(x: FloatArray, buses: IntegerArray) -> ComplexArray:
    phasors = np.empty(len(buses), np.complex128)
    for row, bus in enumerate(buses):
        phasors[row] = complex(x[2 * bus + 1] * np.cos(x[2 * bus]), x[2 * bus + 1] * np.sin(x[2 * bus]))
    return phasors


class PowerFlowSolver:
    """A solution depends only on its arguments, not on the cases solved before it."""

    def __init__(self, x: FloatArray, options: ContingencyOptions) -> None:
        """``x`` holds the operating point's (angle, voltage) of each bus."""
        self.initial_x, self.options, self._runner = x, options, TaskRunner()
        self._factors = BlockMatrix(np.empty((0, 0)), np.empty((0, 0)))
        self._factored_voltage = np.empty(0)  # Per row: the unit of the factors' relative changes of voltage.
        self._error_scale = np.empty(0)  # Per row: the factor of its Q row's error.

    def create_controls(
        self, case: PowerFlowCase, side: IntegerArray | None = None, is_pinned: BoolArray | None = None
    ) -> VoltageControls:
        return VoltageControls(case, self.initial_x[1::2], self.options, side, is_pinned)

    def compute_balance(self, case: PowerFlowCase, x: FloatArray) -> ComplexArray:
        """Return each bus's consumption less its scheduled P."""
        mutual, balance = np.empty(len(case.model.terminal_bus), complex), np.empty_like(case.model.load)
        evaluate_balance(self._runner, case.model, x, mutual, balance)
        return balance

    def solve_case(
        self, case: PowerFlowCase, controls: VoltageControls, rules: StepRules, start: PowerFlowSolution | None = None
    ) -> PowerFlowSolution | None:
        """Return None if the iteration does not converge, or converges beyond the point of voltage collapse."""
        options, (x, slack) = self.options, (start.x.copy(), start.slack_pu) if start else (self.initial_x.copy(), 0.0)
        previous_error, may_collapse, voltage = np.inf, bool(start), x[1::2]
        linearization: _Linearization | None = None
        least_error, stalled_count, damped_count, stable_sign = np.inf, 0, 0, 0.0
        for _ in range(rules.step_limit):
            balance = self.compute_balance(case, x)
            controls.update_limits(voltage)
            p_error = (balance.real - slack * case.participation) * case.is_energised
            q_error = controls.compute_errors(voltage, balance.imag)
            divisor = np.where(case.is_energised, voltage.clip(max=1), 1)
            error = (np.maximum(np.abs(p_error), np.abs(q_error)) / divisor).max()
            if not error < options.divergence_mismatch_pu:
                return None
            has_switched = error < options.switching_mismatch_pu and controls.switch_modes(voltage, balance.imag, error)
            if error < options.mismatch_tolerance_pu and not has_switched:
                if may_collapse and self._has_collapsed(case, controls, x, stable_sign):
                    return None
                return PowerFlowSolution(x, slack, controls.side, balance.imag)
            is_stalled = not has_switched and error > least_error / 2
            stalled_count += is_stalled
            is_cycling = not controls.resolve_cycle() or (controls.switches_singly and not rules.is_stabilized)
            if stalled_count > rules.stalled_step_limit or is_cycling:
                return None
            least_error = np.inf if has_switched else least_error if is_stalled else error
            is_slow = error > options.chord_contraction * previous_error or (
                rules.is_stabilized and bool(linearization)
            )
            may_collapse |= is_slow
            if has_switched:
                q_error = controls.compute_errors(voltage, balance.imag)
            if linearization is None or is_slow or has_switched:
                if linearization is None or is_slow:  # The first one omits the mismatches.
                    mismatch = (p_error + 1j * q_error * ~controls.holds_voltage) * is_slow
                    linearization = _Linearization(x.copy(), mismatch)
                if not self._update_factors(case, controls, linearization):
                    return None
            if rules.is_stabilized and not stable_sign:
                stable_sign = self._compute_sign()
            elif rules.is_stabilized and self._compute_sign() != stable_sign:
                damped_count += 1
                if damped_count > _DAMPED_STEP_LIMIT or not self._damp_jacobian(
                    case, controls, linearization, stable_sign
                ):
                    return None
            previous_error = np.inf if has_switched else error

            ratio = np.divide(linearization.x[1::2], voltage, out=np.ones_like(voltage), where=case.is_energised)
            errors = np.column_stack([p_error * ratio, np.where(controls.holds_voltage, q_error, q_error * ratio)])
            step, slack_step = self.compute_step(case, errors)
            largest_step = np.minimum(options.max_voltage_step_pu, (1 - _SMALLEST_VOLTAGE_RATIO) * voltage)
            if rules.is_stabilized:
                largest_step[controls.buses[controls.side != 0]] = _LARGEST_RELEASED_STEP_PU
            length = 1 / (np.abs(step[case.is_energised, 1]) / largest_step[case.is_energised]).max(initial=1.0)
            x += length * step.ravel()
            slack += length * slack_step
        return None

    def factor_jacobian(self, case: PowerFlowCase, controls: VoltageControls, x: FloatArray) -> bool:
        """Return False if the Jacobian of the power balances at ``x`` is singular."""
        return self._update_factors(case, controls, _Linearization(x, np.zeros_like(case.model.load)))

    def compute_step(self, case: PowerFlowCase, errors: FloatArray) -> tuple[FloatArray, float]:
        """Return the step of [bus, (angle, voltage)] and of the slack that removes ``errors``, by the last factors."""
        graph, step = case.island.graph, np.zeros_like(errors)
        vector = np.zeros((len(graph.bus) + 1, 2))
        vector[:-1] = -errors.take(graph.bus, axis=0)
        vector[:-1, 1] *= self._error_scale
        solve_system(graph.pattern, self._factors, vector)
        step[graph.bus, 0], step[graph.bus, 1] = vector[:-1, 0], vector[:-1, 1] * self._factored_voltage
        return step, float(vector[-1, 0])

    def have_equal_signs(self, case: PowerFlowCase, *states: tuple[VoltageControls, FloatArray]) -> bool:
        """Return whether det J has one sign in these modes and states, or 0 in all."""
        return len({self.factor_jacobian(case, *state) and self._compute_sign() for state in states}) == 1

    def _has_collapsed(self, case: PowerFlowCase, controls: VoltageControls, x: FloatArray, stable_sign: float) -> bool:
        """Return whether det J has changed its sign, as it does between the upper and lower branch of a PV curve.

        Chord steps from the operating point alone cannot converge to such a solution. The operating point can itself be
        unstable in the modes of ``controls``, so ``stable_sign``, that of the first modes, is accepted too.
        """
        if not self.factor_jacobian(case, controls, x):
            return True
        if (sign := self._compute_sign()) == stable_sign:
            return False
        return not self.factor_jacobian(case, controls, self.initial_x) or sign != self._compute_sign()

    def _compute_sign(self) -> float:
        """Return the sign of the determinant of the last factors, with the slack as a further unknown."""
        a, b, c, d = self._factors.diagonal.T[:4]
        return float(np.sign(a * d - b * c).prod())

    def _damp_jacobian(
        self, case: PowerFlowCase, controls: VoltageControls, linearization: _Linearization, stable_sign: float
    ) -> bool:
        """Add to dQ/dV of the limited buses until J has ``stable_sign``, and return whether it has.

        A voltage then falls where Q is lacking, as it does in the network, whereas a Newton step would raise it.
        """
        for damping in _DAMPINGS_PU:
            mismatch = linearization.mismatch.copy()
            mismatch[controls.buses[controls.side != 0]] -= 1j * damping
            is_regular = self._update_factors(case, controls, linearization._replace(mismatch=mismatch))
            if is_regular and self._compute_sign() == stable_sign:
                return True
        return False

    def _update_factors(self, case: PowerFlowCase, controls: VoltageControls, linearization: _Linearization) -> bool:
        (x, mismatch), island, buses = linearization, case.island, case.island.graph.bus
        voltage_pu, is_live, is_holding = x[1::2][buses], case.is_energised[buses], controls.holds_voltage[buses]
        shunt_power = controls.linearize_generation(x[1::2]).shunt[buses] * voltage_pu**2 - mismatch[buses] / 2
        state = JacobianState(_compute_phasors(x, buses), shunt_power, is_live, is_holding, case.outage)
        site_weight, anchor_row = (
            case.participation[buses[island.sources.site_row]],
            island.graph.row_of_bus[case.anchor_bus],
        )
        self._factors = island.jacobian.compute_factors(state, site_weight, anchor_row)
        self._factored_voltage, self._error_scale = voltage_pu, 1 / np.where(is_holding, voltage_pu, 1.0)
        return bool(np.isfinite(self._factors.diagonal).all())
