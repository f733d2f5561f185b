"""Finds the largest *fraction* of an outage that has a power flow.

At the fraction t, the network is that after the outage, and injections replace 1 - t of the power that the lost
elements delivered. So the operating point is the solution at 0, and a fraction above 1 is a margin against collapse.

The solutions end either at the nose of a PV curve, or where a bus reaches a reactive limit at which it is unstable.
"""

from collections.abc import Generator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.solver.contingency.power_flow import PowerFlowSolution, PowerFlowSolver, StepRules
from tdopf.solver.contingency.voltage_controls import PowerFlowCase, VoltageControls

_RULES = StepRules(step_limit=16, stalled_step_limit=2, is_stabilized=True)
_SOLVE_LIMIT = 48
_LARGEST_FRACTION = 1.5  # A larger margin is not measured.
_RELATIVE_WIDTH = 0.2  # The bisection ends at this part of its distance from the required fraction.
_CANDIDATE_COUNT = 2  # Of the buses whose limit may cause a collapse.


class CollapsePoint(NamedTuple):
    """Per bus and per unit."""

    fraction: float
    voltage_pu: ComplexArray
    lost_pu: ComplexArray  # What the lost elements delivered.
    holds_voltage: BoolArray
    direction: FloatArray  # [bus, (angle, voltage)]: in which the state runs away.
    # If a reactive limit causes the collapse: its bus, which counts as limited, and the Q beyond that limit.
    limited_bus: int | None = None
    excess_pu: float = 0.0


class CollapseSearch:
    def __init__(self, solver: PowerFlowSolver, case: PowerFlowCase, lost_pu: ComplexArray) -> None:
        self._solver, self._case, self._lost_pu = solver, case, lost_pu
        self._fraction, self._controls = 0.0, solver.create_controls(case)  # Of the last solution.
        self._solution = PowerFlowSolution(solver.initial_x, 0.0, self._controls.side, lost_pu.imag)
        self._previous_x, self._failed_controls = solver.initial_x, self._controls

    def search_collapse(
        self, required_fraction: float, smallest_width: float
    ) -> Generator[None, None, CollapsePoint | None]:
        """Yield between two power flows. Return None if the margin is large, or if no fraction has a solution."""
        if not self._advance_solution(upper := required_fraction):
            if point := self._find_unstable_limit(upper):
                return point
        elif self._advance_solution(upper := _LARGEST_FRACTION):
            return None
        is_confirmed = False  # A failure from a more distant start shows little.
        for _ in range(_SOLVE_LIMIT):
            yield None
            width = max(_RELATIVE_WIDTH * abs(required_fraction - self._fraction), smallest_width)
            if (is_narrow := upper - self._fraction <= width) and is_confirmed:
                break
            fraction = upper if is_narrow else (self._fraction + upper) / 2
            if is_confirmed := not self._advance_solution(fraction):
                upper = fraction
            elif fraction == _LARGEST_FRACTION:
                return None
            elif is_narrow:
                upper = _LARGEST_FRACTION
        return self._find_unstable_limit(upper) or self._describe_nose()

    def _advance_solution(self, fraction: float) -> bool:
        case = self._build_case(fraction)
        controls = self._solver.create_controls(case, self._solution.side)
        if not (solution := self._solver.solve_case(case, controls, _RULES, self._solution)):
            self._failed_controls = controls
            return False
        self._previous_x, self._solution, self._fraction = self._solution.x, solution, fraction
        self._controls = controls
        return True

    def _find_unstable_limit(self, fraction: float) -> CollapsePoint | None:
        """Let one of the buses that ran away at ``fraction``, the last that has failed, exceed its reactive limit."""
        solver, case, failed = self._solver, self._build_case(fraction), self._failed_controls
        distance = np.abs(failed.voltage_error) * (failed.switch_count > 0) * (self._solution.side == 0)
        for index in np.argsort(-distance, kind="stable")[: min(_CANDIDATE_COUNT, np.count_nonzero(distance))]:
            controls = solver.create_controls(case, self._solution.side, np.arange(len(distance)) == index)
            if not (solution := solver.solve_case(case, controls, _RULES, self._solution)):
                continue
            bus, side = int(controls.buses[index]), solution.side.copy()
            excess_pu = float(controls.compute_excesses(solution.demand)[index])
            side[index] = np.sign(excess_pu)
            limited: VoltageControls = solver.create_controls(case, side)
            if excess_pu and not solver.have_equal_signs(case, (controls, solution.x), (limited, solution.x)):
                direction = np.zeros((len(self._lost_pu), 2))
                direction[bus, 1] = 1.0
                phasors = solution.compute_phasors() * case.is_energised
                return CollapsePoint(fraction, phasors, self._lost_pu, limited.holds_voltage, direction, bus, excess_pu)
        return None

    def _describe_nose(self) -> CollapsePoint | None:
        if not self._fraction:
            return None
        phasors, step = self._solution.compute_phasors() * self._case.is_energised, self._solution.x - self._previous_x
        return CollapsePoint(self._fraction, phasors, self._lost_pu, self._controls.holds_voltage, step.reshape(-1, 2))

    def _build_case(self, fraction: float) -> PowerFlowCase:
        model = self._case.model
        return replace(self._case, model=model._replace(load=model.load - (1 - fraction) * self._lost_pu))
