"""Answers to a master's step that need no new factorization; see journal/deferral.md.

Most rounds serve a few feeders whose active limits change. Any other feeder keeps its iterate and its factors, and
replies with their linear prediction. Its deferred steps add up to one, which it takes once the prediction would be too
inaccurate, or once the master needs the iterate itself.
"""

from tdopf.solver.feeder.kernels.layout import CHANGE, DUAL_STEP, INEQUALITIES_PER_CONTROL, SLACK_STEP, unpack_arrays
from tdopf.solver.feeder.kernels.steps import find_largest_magnitude
from tdopf.solver.feeder.subproblem import Subproblem, predict_response
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import accumulate_sum
from tdopf.solver.protocol import Reply

_RESIDUAL_COLUMNS = slice(Reply.PRIMAL_RESIDUAL, Reply.VIOLATION + 1)


@compile_in_place
def measure_step(arrays: PackedArrays) -> tuple[float, float]:
    """Return the weighted sum of the products ``ds * dz`` that the step omits, and the largest change of a limit."""
    _, problem, iterate, _, work = unpack_arrays(arrays)
    slack_step, dual_step = work.steps[SLACK_STEP], work.steps[DUAL_STEP]
    hard_count, count = INEQUALITIES_PER_CONTROL * len(problem.controls), len(iterate.slack)
    total = 0.0
    for index in range(hard_count, count):
        total = accumulate_sum(total, abs(slack_step[index] * dual_step[index]))
    total *= problem.limit_weight
    for index in range(hard_count):
        weight = problem.controls[index // INEQUALITIES_PER_CONTROL].weight
        total += weight * abs(slack_step[index] * dual_step[index])
    return total, find_largest_magnitude(work.steps[CHANGE, hard_count:count])


def _predict_boundary(subproblem: Subproblem) -> list[float]:
    """Return the voltage gradient, P and Q at the end of the step that ``subproblem`` has just computed."""
    return [predict_response(row, *subproblem.weights) for row in subproblem.response]


def is_step_negligible(subproblem: Subproblem, reply: list[float], power_tolerance_mw: float) -> bool:
    """Return whether the iterate, which gave ``reply``, is already a solution at the end of the computed step."""
    barrier_step, voltage_step, *marginal_step = subproblem.weights
    residuals = reply[Reply.PRIMAL_RESIDUAL], reply[Reply.DUAL_RESIDUAL], reply[Reply.VIOLATION]
    if barrier_step or max(abs(voltage_step), *residuals) > subproblem.options.primal_tolerance / 2:
        return False
    gradient, p, q = _predict_boundary(subproblem)
    return (
        max(abs(p - reply[Reply.DRAW_P]), abs(q - reply[Reply.DRAW_Q])) <= power_tolerance_mw / 2
        and max(map(abs, marginal_step)) <= subproblem.options.negligible_marginal_step
        and abs(gradient - reply[Reply.GRADIENT_V]) <= subproblem.options.negligible_gradient_step
    )


def estimate_prediction_error(subproblem: Subproblem, reply: list[float], barrier: float, decrease: float) -> float:
    """Return the second-order error of the computed step, relative to what ``barrier`` itself perturbs."""
    products, change = measure_step(subproblem.pack_arrays())
    network_error = max((change / subproblem.options.unit_change_per_root_barrier) ** 2, reply[Reply.PRIMAL_RESIDUAL])
    return max(
        max(products / subproblem.size_mva, network_error) / barrier, (decrease / subproblem.options.unit_decrease) ** 2
    )


def predict_reply(subproblem: Subproblem, reply: list[float]) -> list[float]:
    """Return the iterate's ``reply``, moved to the end of the computed step."""
    _, voltage_step, p_step, q_step = subproblem.weights
    predicted = reply.copy()
    predicted[Reply.GRADIENT_V], p, q = _predict_boundary(subproblem)
    predicted[Reply.ANCHOR_V] += voltage_step
    predicted[Reply.ANCHOR_P] = predicted[Reply.DRAW_P] = p
    predicted[Reply.ANCHOR_Q] = predicted[Reply.DRAW_Q] = q
    predicted[Reply.GRADIENT_P] -= p_step
    predicted[Reply.GRADIENT_Q] -= q_step
    predicted[_RESIDUAL_COLUMNS] = [0.0] * len(reply[_RESIDUAL_COLUMNS])
    predicted[Reply.IS_PREDICTED] = 1.0
    return predicted
