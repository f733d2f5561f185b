"""The OpenDSS engine's equations of a DER at constant power.

Each port's current is that of an equal share of the power at the voltage which the port follows: its own, or for a
balanced DER the positive-sequence part of its own.
"""

import numpy as np

from tdopf.model.arrays import ComplexArray, IndexArray
from tdopf.model.circuit import Ders
from tdopf.model.solution import FeederSolution
from tdopf.verification.loads import compute_port_voltages

# Maps three phase voltages to their positive-sequence parts.
POSITIVE_SEQUENCE = np.exp(-2j * np.pi / 3 * np.subtract.outer(np.arange(3), np.arange(3))) / 3


def list_balanced_ports(ders: Ders) -> IndexArray:
    """Return [balanced DER, 3]: indices into ``ders.port``."""
    return np.add.outer(ders.offset[:-1][ders.is_balanced], np.arange(3, dtype=np.int32))


def compute_followed_voltages(ders: Ders, voltage_pu: ComplexArray) -> ComplexArray:
    voltage, balanced = compute_port_voltages(ders.port, voltage_pu), list_balanced_ports(ders)
    voltage[balanced] = voltage[balanced] @ POSITIVE_SEQUENCE.T
    return voltage


def compute_der_port_kva(ders: Ders, solution: FeederSolution) -> ComplexArray:
    """Return the power that each DER port delivers."""
    port_counts = ders.offset[1:] - ders.offset[:-1]
    kva: ComplexArray = ((solution.der_p_kw + 1j * solution.der_q_kvar) / port_counts).repeat(port_counts)
    if np.count_nonzero(ders.is_balanced):
        balanced = list_balanced_ports(ders)
        voltage = compute_port_voltages(ders.port, solution.voltage_pu)[balanced]
        kva[balanced] *= voltage / (voltage @ POSITIVE_SEQUENCE.T)
    return kva
