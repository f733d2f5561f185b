"""The limited voltages and currents at a subproblem's iterate, whether or not their limits are monitored."""

import numpy as np

from tdopf.model.arrays import ComplexArray, IndexArray, IntegerArray
from tdopf.model.emergency_limits import LimitValues
from tdopf.solver.feeder.kernels.layout import VOLTAGE, unpack_arrays
from tdopf.solver.feeder.kernels.limits import evaluate_row
from tdopf.solver.feeder.kernels.ports import get_port_value, read_port
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.linalg.packing import PackedArrays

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
    quantities = np.arange(len(formulation.compiled.voltage_order))[indices]
    evaluate_voltages(subproblem.arrays, quantities, voltages := np.empty(len(quantities), np.complex128))
    return voltages


@compile_in_place
def evaluate_voltages(arrays: PackedArrays, quantities: IntegerArray, voltages: ComplexArray) -> None:
    network, _, iterate, _, _ = unpack_arrays(arrays)
    ports = network.voltage_ports
    for index, quantity in enumerate(quantities):
        if quantity < len(ports):
            voltage = get_port_value(iterate.point, VOLTAGE, read_port(ports, quantity))
        else:
            voltage = evaluate_row(arrays, network.limit_rows[quantity - len(ports)])
        voltages[index] = voltage * np.sqrt(network.voltage_scale[quantity])


def compute_loadings(subproblem: Subproblem, indices: IndexArray | slice = _ALL) -> ComplexArray:
    """Return currents over their scaled ratings; ``indices`` select from ``CompiledNetwork.limit_rating``."""
    network = subproblem.network
    rows = network.limit_rows[len(network.voltage_scale) - len(network.voltage_ports) :][indices]
    return subproblem.evaluate_rows(rows) * (1 / subproblem.problem.ampacity_scale)
