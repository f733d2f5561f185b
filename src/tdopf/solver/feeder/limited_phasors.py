"""The limited voltages and currents at a subproblem's iterate, whether or not their limits are monitored."""

import numpy as np

from tdopf.model.arrays import ComplexArray, IndexArray
from tdopf.model.emergency_limits import LimitValues
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem

_ALL = slice(None)


def measure_limit_values(formulation: Formulation, subproblem: Subproblem) -> LimitValues:
    voltages = np.empty(len(formulation.compiled.voltage_order))
    voltages[formulation.compiled.voltage_order] = np.abs(compute_limited_voltages(formulation, subproblem))
    voltages = voltages[: formulation.own_limit_count]
    return LimitValues(voltages, voltages, np.abs(compute_loadings(subproblem)))


def compute_limited_voltages(
    formulation: Formulation, subproblem: Subproblem, indices: IndexArray | slice = _ALL
) -> ComplexArray:
    """Return voltages over their nominal values; ``indices`` select from ``CompiledNetwork.voltage_order``."""
    limits, order = formulation.circuit.voltage_limits, formulation.compiled.voltage_order[indices]
    voltages = np.append(subproblem.evaluate_rows(formulation.compiled.node_rows), 0)  # GROUND indexes the last one.
    first, second = voltages[limits.port[order].T]
    return (first - second) / limits.nominal_pu[order]


def compute_loadings(subproblem: Subproblem, indices: IndexArray | slice = _ALL) -> ComplexArray:
    """Return currents over their scaled ratings; ``indices`` select from ``CompiledNetwork.limit_rating``."""
    network = subproblem.network
    rows = network.limit_rows[len(network.voltage_scale) - len(network.voltage_ports) :][indices]
    return subproblem.evaluate_rows(rows) * (1 / subproblem.problem.ampacity_scale)
