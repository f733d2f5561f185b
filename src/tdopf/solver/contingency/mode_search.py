"""A search for the modes of a few buses, where switching them one by one finds no power flow.

Switching assumes that more reactive power raises a bus's voltage. That fails beside a series capacitor, and once no bus
holds its voltage. So this tries every combination of modes on a linear model, and solves the most plausible ones.
"""

from itertools import product

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.contingency.power_flow import PowerFlowSolution, PowerFlowSolver, StepRules
from tdopf.solver.contingency.voltage_controls import PowerFlowCase, VoltageControls

_BUS_LIMIT = 5  # Of those that have switched most often.
_TRIAL_LIMIT = 4
_RULES = StepRules(step_limit=20, stalled_step_limit=4)
_LARGEST_VOLTAGE_CHANGE_PU = 0.15  # A more distant solution is not the one that the outage leads to.
_LARGEST_PREDICTED_ERROR_PU = 0.02  # In voltage, or its equivalent in Q.
_DIFFERENCE_PU = 1e-7


def search_modes(solver: PowerFlowSolver, case: PowerFlowCase, failed: VoltageControls) -> PowerFlowSolution | None:
    """``failed`` are the controls of the iteration that has not converged."""
    indices = np.argsort(-failed.switch_count, kind="stable")[:_BUS_LIMIT]
    if len(failed.buses) > _BUS_LIMIT:
        indices = indices[failed.switch_count[indices] > 0]
    if not len(indices):
        return None
    is_pinned, buses = np.isin(np.arange(len(failed.buses)), indices), failed.buses[indices]
    controls = solver.create_controls(case, None, is_pinned)
    if not (
        solved := solver.solve_case(case, controls, _RULES)
    ):  # As between two buses that only a resistance separates.
        controls = solver.create_controls(case, failed.side * ~is_pinned)
    x = solved.x if solved else solver.initial_x
    if not solver.factor_jacobian(case, controls, x):
        return None
    for modes in _rank_modes(*_linearize_demand(solver, case, controls, x, buses)):
        side = controls.side.copy()
        side[indices] = modes
        if not (start := solver.solve_case(case, solver.create_controls(case, side, is_pinned), _RULES, solved)):
            continue
        solution = solver.solve_case(case, solver.create_controls(case, start.side), _RULES, start)
        if solution and np.abs(solution.x - solver.initial_x)[1::2].max() < _LARGEST_VOLTAGE_CHANGE_PU:
            return solution
    return None


def _linearize_demand(
    solver: PowerFlowSolver, case: PowerFlowCase, controls: VoltageControls, x: FloatArray, buses: IntegerArray
) -> tuple[FloatArray, FloatArray]:
    """Return dQ/dV among ``buses``, and their limits less their Q at the setpoints, by the factors at ``x``."""
    balance = solver.compute_balance(case, x)

    def predict_change(errors: FloatArray) -> FloatArray:
        step = solver.compute_step(case, errors)[0].ravel()
        length = _DIFFERENCE_PU / np.abs(step).max(initial=_DIFFERENCE_PU)
        return (solver.compute_balance(case, x + length * step) - balance).imag[buses] / length

    errors = np.zeros((len(buses) + 1, len(balance), 2))
    errors[np.arange(len(buses)), buses, 1] = -1
    errors[-1] = np.column_stack([balance.real * case.is_energised, controls.compute_errors(x[1::2], balance.imag)])
    *slopes, change = map(predict_change, errors)
    return np.column_stack(slopes), np.array([case.q_min, case.q_max])[:, buses] - balance.imag[buses] - change


def _rank_modes(slopes: FloatArray, limits: FloatArray) -> IntegerArray:
    """Return [trial, bus]: the most consistent sides. ``limits`` is [(minimum, maximum), bus], of Q's change."""
    sides = np.array(list(product((0, 1, -1), repeat=len(slopes))))
    matrices = np.where(sides[:, :, None] != 0, slopes, np.eye(len(slopes)))
    targets = np.where(sides > 0, limits[1], np.where(sides < 0, limits[0], 0.0))
    is_finite = np.isfinite(targets).all(axis=1) & np.isfinite(slopes).all()
    sides = sides[is_finite]
    voltage = (np.linalg.pinv(matrices[is_finite]) @ targets[is_finite, :, None])[..., 0]
    demand = voltage @ slopes.T
    range_error = np.abs(demand - np.clip(demand, *limits)) / np.abs(slopes.diagonal()).clip(1e-9)
    error, distance = np.maximum(range_error, sides * voltage).max(axis=1), np.abs(voltage).max(axis=1)
    order = np.lexsort((distance, error.clip(_DIFFERENCE_PU)))
    is_plausible = (error < _LARGEST_PREDICTED_ERROR_PU) & (distance < _LARGEST_VOLTAGE_CHANGE_PU)
    return sides[order[is_plausible[order]][:_TRIAL_LIMIT]]
