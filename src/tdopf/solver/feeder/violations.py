"""A feeder's most violated limit, in the operator's terms."""

import math

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import GROUND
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
    squared_voltage += subproblem.problem.voltage_min**2
    return np.sqrt(abs(squared_voltage)), np.sqrt(
        abs(1 - 2 * values[subproblem.permanent_count :] / CURRENT_LIMIT_SCALE)
    )


def _compute_excess(problem: Problem, voltages: FloatArray, loadings: FloatArray) -> FloatArray:
    """Return the excess of each voltage and then each current, or minus infinity for the kind with the smaller penalty.

    Minimizing the violations of one kind causes smaller ones of the other.
    """
    voltage_excess = np.maximum(problem.voltage_min - voltages, voltages - problem.voltage_max)
    current_violation = CURRENT_LIMIT_SCALE * np.maximum(loadings**2 - 1, 0.0) / 2
    is_current = np.linalg.norm(current_violation) > np.linalg.norm(np.maximum(voltage_excess, 0.0))
    return np.append(np.where(is_current, -np.inf, voltage_excess), np.where(is_current, loadings - 1, -np.inf))


def describe_worst_limit(formulation: Formulation, subproblem: Subproblem) -> str:
    circuit, problem = formulation.circuit, subproblem.problem
    voltages, loadings = measure_limits(subproblem)
    excess = _compute_excess(problem, voltages, loadings)
    worst = int(excess.argmax())
    if worst < len(voltages):
        port = circuit.voltage_limits.port[formulation.compiled.voltage_order[worst]]
        nodes = " to ".join(circuit.nodes.name[node].decode() for node in port if node != GROUND)
        is_low = voltages[worst] < (problem.voltage_min + problem.voltage_max) / 2
        limit = (
            f"below voltage_min_pu {problem.voltage_min:g}"
            if is_low
            else f"above voltage_max_pu {problem.voltage_max:g}"
        )
        return f"node {nodes} is at {voltages[worst]:.6g} pu, {excess[worst]:.3g} pu {limit}"
    counts = subproblem.network.clusters["limit_count"]
    ratings = np.split(formulation.compiled.limit_rating, np.cumsum(counts))
    rating = np.concatenate([ratings[cluster] for cluster in subproblem.iterate.monitored])[worst - len(voltages)]
    limit = f"its rating x ampacity_scale {problem.ampacity_scale:g} ({describe_rating(circuit, rating)})"
    return f"{get_rated_element(circuit, rating)} carries a current {100 * excess[worst]:.5g}% above {limit}"


def compute_admitting_limits(subproblem: Subproblem) -> tuple[float, float, float]:
    """Return the limits with the most violated kind widened to round values that leave the iterate strictly inside."""
    problem, (voltages, loadings) = subproblem.problem, measure_limits(subproblem)
    low, high, scale = problem.voltage_min, problem.voltage_max, problem.ampacity_scale
    if _compute_excess(problem, voltages, loadings).argmax() >= len(voltages):
        return low, high, math.ceil(100 * (1 + _CURRENT_MARGIN) * scale * loadings.max()) / 100
    return (
        math.floor(1000 * (voltages.min() - _VOLTAGE_MARGIN_PU)) / 1000 if voltages.min() < low else low,
        math.ceil(1000 * (voltages.max() + _VOLTAGE_MARGIN_PU)) / 1000 if voltages.max() > high else high,
        scale,
    )
