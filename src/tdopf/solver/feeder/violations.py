"""A feeder's most violated limit, in the operator's terms."""

import math

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import GROUND
from tdopf.model.grid import FeederConditions
from tdopf.model.ratings import describe_rating, get_rated_element
from tdopf.solver.feeder.kernels.inequalities import CURRENT_LIMIT_SCALE
from tdopf.solver.feeder.kernels.layout import Problem
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem

_VOLTAGE_MARGIN_PU, _CURRENT_MARGIN = 1e-3, 1e-2


def measure_limits(subproblem: Subproblem) -> tuple[FloatArray, FloatArray]:
    """Return each limited voltage in pu, and each monitored current over its scaled rating."""
    values = subproblem.evaluate_limits()
    squared_voltage = 2 * values[subproblem.hard_count :][: len(subproblem.network.voltage_ports)]
    squared_voltage += subproblem.problem.voltage_bounds[0] ** 2
    return np.sqrt(abs(squared_voltage)), np.sqrt(
        abs(1 - 2 * values[subproblem.permanent_count :] / CURRENT_LIMIT_SCALE)
    )


def _compute_excess(problem: Problem, voltages: FloatArray, loadings: FloatArray) -> FloatArray:
    """Return the excess of each voltage and then each current, or minus infinity for the kind with the smaller penalty.

    Minimizing the violations of one kind causes smaller ones of the other.
    """
    voltage_excess = np.maximum(problem.voltage_bounds[0] - voltages, voltages - problem.voltage_bounds[1])
    current_violation = CURRENT_LIMIT_SCALE * np.maximum(loadings**2 - 1, 0.0) / 2
    is_current = np.linalg.norm(current_violation) > np.linalg.norm(np.maximum(voltage_excess, 0.0))
    return np.append(np.where(is_current, -np.inf, voltage_excess), np.where(is_current, loadings - 1, -np.inf))


def describe_worst_limit(formulation: Formulation, subproblem: Subproblem, conditions: FeederConditions) -> str:
    circuit, problem = formulation.circuit, subproblem.problem
    voltages, loadings = measure_limits(subproblem)
    excess = _compute_excess(problem, voltages, loadings)
    worst = int(excess.argmax())
    if worst < len(voltages):
        port = circuit.voltage_limits.port[formulation.compiled.voltage_order[worst]]
        nodes = " to ".join(circuit.nodes.name[node].decode() for node in port if node != GROUND)
        low, high = np.broadcast_to(problem.voltage_bounds, (2, len(voltages)))[:, worst]
        margin, is_low = conditions.voltage_margin_pu, voltages[worst] < (low + high) / 2
        limit = f"below voltage_min_pu {low - margin:g}" if is_low else f"above voltage_max_pu {high + margin:g}"
        limit += f" {'plus' if is_low else 'minus'} voltage_margin_pu {margin:g}" if margin else ""
        return f"node {nodes} is at {voltages[worst]:.6g} pu, {excess[worst]:.3g} pu {limit}"
    counts = subproblem.network.clusters["limit_count"]
    ratings = np.split(formulation.compiled.limit_rating, np.cumsum(counts))
    rating = np.concatenate([ratings[cluster] for cluster in subproblem.iterate.monitored])[worst - len(voltages)]
    description = describe_rating(circuit, rating, conditions.rating_scale)
    limit = f"its rating x ampacity_scale {problem.ampacity_scale:g} ({description})"
    return f"{get_rated_element(circuit, rating)} carries a current {100 * excess[worst]:.5g}% above {limit}"


def compute_admitting_limits(subproblem: Subproblem, margin_pu: float) -> tuple[float, float, float]:
    """Return ``voltage_min_pu``, ``voltage_max_pu`` and ``ampacity_scale``, or NaN for one that need not change.

    The most violated kind is widened to round values that leave the iterate strictly inside, at every voltage level.
    """
    problem, (voltages, loadings) = subproblem.problem, measure_limits(subproblem)
    if _compute_excess(problem, voltages, loadings).argmax() >= len(voltages):
        return (
            math.nan,
            math.nan,
            math.ceil(100 * (1 + _CURRENT_MARGIN) * problem.ampacity_scale * loadings.max()) / 100,
        )
    low, high = problem.voltage_bounds
    lowest = min(voltages.min() - _VOLTAGE_MARGIN_PU, low.min()) - margin_pu
    highest = max(voltages.max() + _VOLTAGE_MARGIN_PU, high.max()) + margin_pu
    return (
        math.floor(round(1000 * lowest, 6)) / 1000 if (voltages < low).any() else math.nan,
        math.ceil(round(1000 * highest, 6)) / 1000 if (voltages > high).any() else math.nan,
        math.nan,
    )
