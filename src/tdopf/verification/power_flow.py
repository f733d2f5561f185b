"""The distance from a feeder's published voltages to the exact power flow at its published setpoints.

A power mismatch cannot measure that distance: 2e-6 pu is 1e-7 MVA at the end of a service drop, and 400 MVA across a
switch. With Kirchhoff's current law as ``r(v) = 0``, one Newton step ``J(v) d = -r(v)`` gives the distance ``d`` with
an error of order ``d ** 2``, whatever the admittances are. Currents are evaluated at ``v + d``, with the two terms
kept apart, which resolves them in switches and stiff sources as well.
"""

from dataclasses import dataclass
from functools import partial

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import GROUND, Circuit, Ders
from tdopf.model.solution import FeederSolution
from tdopf.verification.ders import POSITIVE_SEQUENCE, compute_der_port_kva, list_balanced_ports
from tdopf.verification.floating_neutrals import compute_neutral_admittances
from tdopf.verification.loads import compute_port_voltages, evaluate_loads
from tdopf.verification.passive_network import PassiveNetwork, list_admittance_entries
from tdopf.verification.sparse import SparsePattern, analyze_pattern, solve_sparse, solve_with_pivot_margins
from tdopf.verification.voltage_stability import UnstablePort, find_unstable_port, has_negative_pivot

_EPSILON = np.spacing(1.0)


@dataclass(frozen=True, slots=True)
class PowerFlow:
    correction_pu: ComplexArray  # The exact voltages minus the published ones.
    # Its magnitude, less what rounding leaves undetermined. That matters only in the common mode of an ungrounded bus.
    voltage_error_pu: FloatArray
    mismatch_mva: ComplexArray  # Per node at the published voltages, with exact currents in stiff terminals.
    terminal_current_pu: ComplexArray  # In the order of PassiveNetwork.terminal_node.
    rated_current_amps: ComplexArray  # In the order of circuit.elements.rated.
    draw_mva: complex  # At the ideal source.
    port_mva: ComplexArray  # Consumed by each port of the loads and then the DERs.
    is_near_jump: BoolArray  # Per load port; see PortLoads.jump.
    neutral_admittance_pu: ComplexArray  # See compute_neutral_admittances.
    unstable_port: UnstablePort | None


@compile_cached(nogil=True, error_model="numpy")
def _differentiate_port_currents(
    port: IndexArray, voltage: ComplexArray, power: ComplexArray, slope: ComplexArray
) -> ComplexArray:
    """Return the derivatives of the port currents ``conj(power(|v|) / v)``, where ``slope`` is ``d power / d|v|``."""
    coefficients = np.empty((4 * len(port), 2), np.complex128)
    entry = 0
    for k in range(len(port)):
        v = voltage[k]
        inverse_square = 1 / (v.real**2 + v.imag**2)
        reciprocal = v.conjugate() * inverse_square
        radial = slope[k] * np.sqrt(inverse_square)
        by_real = ((radial * v.real - power[k] * reciprocal) * reciprocal).conjugate()
        by_imaginary = ((radial * v.imag - 1j * power[k] * reciprocal) * reciprocal).conjugate()
        for i in range(2):
            for j in range(2):
                if port[k, i] != GROUND and port[k, j] != GROUND:
                    coefficients[entry, 0] = by_real if i == j else -by_real
                    coefficients[entry, 1] = by_imaginary if i == j else -by_imaginary
                    entry += 1
    return coefficients[:entry]


@compile_cached(nogil=True, error_model="numpy")
def _build_right_hand_sides(
    terminals: tuple[IndexArray, ComplexArray],
    ports: tuple[IndexArray, ComplexArray, ComplexArray],
    element_terminals: tuple[IndexArray, FloatArray],
    node_count: int,
) -> ComplexArray:
    """Return the current that flows into each node, and the rounding error of its elements' admittances."""
    sides = np.zeros((2, node_count), np.complex128)
    node, current = terminals
    for k in range(len(node)):
        sides[0, node[k]] -= current[k]
    port, voltage, power = ports
    for k in range(len(port)):
        port_current = power[k].conjugate() * voltage[k] * (1 / (voltage[k].real ** 2 + voltage[k].imag ** 2))
        if port[k, 0] != GROUND:
            sides[0, port[k, 0]] -= port_current
        if port[k, 1] != GROUND:
            sides[0, port[k, 1]] += port_current
    node, admittance_sum = element_terminals
    for k in range(len(node)):
        sides[1, node[k]] += _EPSILON * admittance_sum[k]
    return sides


@compile_cached(nogil=True, error_model="numpy")
def _measure_errors(
    voltage: ComplexArray,
    inflow: ComplexArray,
    steps: ComplexArray,
    terminals: tuple[IndexArray, BoolArray, ComplexArray],
) -> tuple[FloatArray, ComplexArray]:
    """Return ``voltage_error_pu`` and ``mismatch_mva``, given the solutions ``steps`` of the two right-hand sides."""
    error, mismatch = np.empty(len(voltage)), inflow.copy()
    node, is_stiff, current_change = terminals
    for k in range(len(node)):
        if is_stiff[k]:
            mismatch[node[k]] -= current_change[k]
    for k in range(len(voltage)):
        mismatch[k] = -voltage[k] * mismatch[k].conjugate()
        correction, undetermined = steps[0, k], steps[1, k]
        excess = np.sqrt(correction.real**2 + correction.imag**2) - np.sqrt(undetermined.real**2 + undetermined.imag**2)
        error[k] = 0.0 if -np.inf < excess < 0 else abs(excess)  # Keeps a NaN or an overflow.
    return error, mismatch


def _find_uncoupled_ports(circuit: Circuit) -> BoolArray | slice:
    """Select the ports of the loads and then the DERs whose current depends on their own voltage alone."""
    ders = circuit.ders
    if not np.count_nonzero(ders.is_balanced):
        return slice(None)
    return np.append(np.ones(len(circuit.loads.port), np.bool_), ~ders.is_balanced.repeat(np.diff(ders.offset)))


def _list_balanced_entries(ders: Ders) -> IndexArray:
    """Return the row and the column node of each [balanced DER, port, end, port, end]."""
    port = ders.port[list_balanced_ports(ders)]
    return np.array(np.broadcast_arrays(port[:, :, :, None, None], port[:, None, None]), np.int32)


def _differentiate_balanced_currents(ders: Ders, voltage: ComplexArray, power: ComplexArray) -> ComplexArray:
    """Return the derivatives of the balanced DERs' currents, given the voltage and power of every DER port."""
    balanced = list_balanced_ports(ders)
    # A current is inversely proportional to the conjugate of its positive-sequence voltage.
    gain = -power[balanced] / voltage[balanced] / (voltage[balanced] @ POSITIVE_SEQUENCE.T)
    by_real = np.einsum("dp,pq,e,f->dpeqf", gain, POSITIVE_SEQUENCE, [1.0, -1.0], [1.0, -1.0]).conj()
    return np.outer(by_real[(_list_balanced_entries(ders) != GROUND).all(axis=0)], [1, -1j])


def _differentiate_currents(
    circuit: Circuit, port: IndexArray, voltage: ComplexArray, power: ComplexArray, slope: ComplexArray
) -> ComplexArray:
    """Return the Jacobian's entries of the ports of the loads and then the DERs."""
    uncoupled, first_der = _find_uncoupled_ports(circuit), len(circuit.loads.port)
    derivatives = _differentiate_port_currents(port[uncoupled], voltage[uncoupled], power[uncoupled], slope[uncoupled])
    if np.count_nonzero(circuit.ders.is_balanced):
        coupled = _differentiate_balanced_currents(circuit.ders, voltage[first_der:], power[first_der:])
        derivatives = np.vstack((derivatives, coupled))
    return derivatives


def analyze_jacobian(circuit: Circuit) -> SparsePattern:
    """Return the pattern of the power flow's Jacobian, which no forecast, setpoint or device setting changes."""
    port = np.concatenate((circuit.loads.port, circuit.ders.port))[_find_uncoupled_ports(circuit)]
    port_entries = np.array([np.repeat(port, 2, axis=1).ravel(), np.tile(port, 2).ravel()], np.int32)
    port_entries = np.hstack((port_entries, _list_balanced_entries(circuit.ders).reshape(2, -1)))
    port_entries = port_entries.compress((port_entries != GROUND).all(axis=0), axis=1)
    row, column = np.hstack((port_entries, list_admittance_entries(circuit)))
    return analyze_pattern(row, column, len(circuit.nodes.name), int(circuit.source.node[0]))


@np.errstate(all="ignore")  # A zero voltage or a singular Jacobian gives NaN, which fails every check.
def solve_power_flow(
    circuit: Circuit,
    load_kw: FloatArray,
    load_kvar: FloatArray,
    solution: FeederSolution,
    source_voltage_pu: float,
    pattern: SparsePattern | None = None,
) -> PowerFlow:
    """Take one Newton step from ``solution``, with the ideal source at the magnitude ``source_voltage_pu``.

    ``pattern`` is ``analyze_jacobian(circuit)``, if the caller has kept it.
    """
    voltage, node_count = solution.voltage_pu, len(solution.voltage_pu)
    network = PassiveNetwork(circuit, solution.device_setting)
    source_voltage = source_voltage_pu * circuit.source.phasor
    current = network.compute_currents(voltage, source_voltage)

    port, load_port_count = np.concatenate((circuit.loads.port, circuit.ders.port)), len(circuit.loads.port)
    port_voltage = compute_port_voltages(port, voltage)
    loads = evaluate_loads(circuit.loads, load_kw, load_kvar, port_voltage[:load_port_count])
    der_power = compute_der_port_kva(circuit.ders, solution) * -1e-3
    power: ComplexArray = np.concatenate((loads.power, der_power))
    element_terminals = (circuit.elements.node, network.element_admittance_sum)
    terms = ((network.terminal_node, current), (port, port_voltage, power), element_terminals, node_count)
    sides = _build_right_hand_sides(*terms)

    slope = np.concatenate((loads.slope, np.zeros(len(der_power), np.complex128)))
    differentiate_currents = partial(_differentiate_currents, circuit, port, port_voltage, power)
    pattern, admittances = pattern or analyze_jacobian(circuit), network.list_admittances()
    jacobian = (pattern, differentiate_currents(slope), admittances)
    steps, pivot_margin_pu = solve_with_pivot_margins(*jacobian, sides)

    def solve_sensitivity(port_slope: ComplexArray) -> tuple[ComplexArray, FloatArray]:
        inflow = np.zeros_like(sides)
        np.subtract.at(inflow[0], network.terminal_node, network.compute_currents(0 * voltage, source_voltage))
        derivatives, margins = solve_with_pivot_margins(
            pattern, differentiate_currents(port_slope), admittances, inflow
        )
        return compute_port_voltages(port, derivatives[0]), margins

    unstable_port = None
    if has_negative_pivot(pivot_margin_pu, power):
        unstable_port = find_unstable_port(circuit, port_voltage, power, slope, solve_sensitivity)

    correction = steps[0]
    current_change = network.compute_currents(correction, 0.0)
    error, mismatch = _measure_errors(
        voltage, sides[0], steps, (network.terminal_node, network.is_stiff, current_change)
    )
    current += current_change
    draw = -complex(np.vdot(current[-len(source_voltage) :], source_voltage))
    return PowerFlow(
        correction_pu=correction,
        voltage_error_pu=error,
        mismatch_mva=mismatch,
        terminal_current_pu=current,
        rated_current_amps=network.compute_rated_amps(voltage) + network.compute_rated_amps(correction),
        draw_mva=draw,
        port_mva=power,
        is_near_jump=loads.jump != 0,
        neutral_admittance_pu=compute_neutral_admittances(circuit, partial(solve_sparse, *jacobian)),
        unstable_port=unstable_port,
    )
