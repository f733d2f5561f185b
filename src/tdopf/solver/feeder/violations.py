"""A feeder's most violated limit, in the operator's terms."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import GROUND
from tdopf.solver.feeder.formulation import Formulation
from tdopf.solver.feeder.inequalities import CURRENT_LIMIT_SCALE
from tdopf.solver.feeder.subproblem import Subproblem


def measure_limits(subproblem: Subproblem) -> tuple[FloatArray, FloatArray]:
    """Return each limited voltage in pu, and each monitored current over its scaled rating."""
    values = subproblem.evaluate_limits()
    squared_voltage = 2 * values[subproblem.hard_count : subproblem.permanent_count : 2]
    squared_voltage += subproblem.problem.voltage_min**2
    return np.sqrt(abs(squared_voltage)), np.sqrt(
        abs(1 - 2 * values[subproblem.permanent_count :] / CURRENT_LIMIT_SCALE)
    )


def describe_worst_limit(formulation: Formulation, subproblem: Subproblem) -> str:
    circuit, problem = formulation.circuit, subproblem.problem
    voltages, loadings = measure_limits(subproblem)
    excess = np.concatenate([np.maximum(problem.voltage_min - voltages, voltages - problem.voltage_max), loadings - 1])
    worst = int(excess.argmax())
    if worst < len(voltages):
        nodes = " to ".join(
            circuit.nodes.name[node].decode() for node in circuit.voltage_limits.port[worst] if node != GROUND
        )
        is_low = voltages[worst] < (problem.voltage_min + problem.voltage_max) / 2
        limit = (
            f"below voltage_min_pu {problem.voltage_min:g}"
            if is_low
            else f"above voltage_max_pu {problem.voltage_max:g}"
        )
        return f"node {nodes} is at {voltages[worst]:.6g} pu, {excess[worst]:.3g} pu {limit}"
    counts = subproblem.network.clusters["limit_count"]
    elements = np.split(formulation.compiled.limit_element, np.cumsum(counts))
    element = np.concatenate([elements[cluster] for cluster in subproblem.iterate.monitored])[worst - len(voltages)]
    name = [*circuit.lines.name, b"vsource.source", *circuit.elements.name][element].decode()
    limit = f"normamps x ampacity_scale {problem.ampacity_scale:g}"
    return f"{name} carries a current {100 * excess[worst]:.3g}% above {limit}"


def compute_admitting_limits(subproblem: Subproblem) -> tuple[float, float, float]:
    voltages, loadings = measure_limits(subproblem)
    problem = subproblem.problem
    return (
        float(voltages.min(initial=problem.voltage_min)),
        float(voltages.max(initial=problem.voltage_max)),
        float(loadings.max(initial=1.0)) * problem.ampacity_scale,
    )
