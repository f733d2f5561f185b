"""The stability of the neutrals whose voltage follows only from the currents of loads, DERs and stray admittances.

Displacing one by ``d`` draws the current ``a * d + b * conj(d)``. An impedance adds to ``a``, and a constant power to
``b``. If ``abs(b) > abs(a)``, the power flow is a saddle point: loads that restore their power move away from it.
"""

from collections.abc import Callable

import numpy as np

from tdopf.model.arrays import ComplexArray, IntegerArray, NameArray
from tdopf.model.circuit import GROUND, Circuit
from tdopf.verification.findings import Findings
from tdopf.verification.loads import compute_port_voltages

_TOLERANCE = 1e-3  # Of the admittance of the neutral's ports. With balanced constant power, both a and b are near 0.
_ROUNDING_ADMITTANCE_PU = 1e-6  # Above the rounding error that a switch of 1e9 pu leaves in the Jacobian.
_LISTED_NAME_COUNT = 5


def list_port_owners(circuit: Circuit) -> NameArray:
    """Return the element name of each port of the loads and then the DERs."""
    return np.concatenate([each.name.repeat(np.diff(each.offset)) for each in (circuit.loads, circuit.ders)])


def list_neutral_ports(circuit: Circuit) -> list[IntegerArray]:
    """Return each floating neutral's indices into the ports of the loads and then the DERs."""
    if (index := circuit.floating_neutral_index) is None:
        return []
    return [np.flatnonzero(index == neutral) for neutral in range(index.max() + 1)]


def compute_neutral_admittances(
    circuit: Circuit, solve_jacobian: Callable[[ComplexArray], ComplexArray]
) -> ComplexArray:
    """Return [neutral, (a, b)], at each neutral's first port. ``solve_jacobian`` takes two rows of node currents."""
    admittances = []
    for indices in list_neutral_ports(circuit):
        port = np.concatenate((circuit.loads.port, circuit.ders.port))[indices[0]]
        currents = np.zeros((2, len(circuit.nodes.name)), np.complex128)
        currents[:, port[port != GROUND]] = np.outer([1, 1j], [1, -1])[:, port != GROUND]
        by_real, by_imaginary = (compute_port_voltages(port[None], step)[0] for step in solve_jacobian(currents))
        direct, conjugate = (by_real - 1j * by_imaginary) / 2, (by_real + 1j * by_imaginary) / 2
        admittances.append(np.array([direct.conjugate(), -conjugate]) / (abs(direct) ** 2 - abs(conjugate) ** 2))
    return np.array(admittances, np.complex128)


def compute_admittance_tolerance(port_mva: ComplexArray) -> float:
    """Return the largest ``abs(b) - abs(a)`` that counts as stable with ports that consume ``port_mva``."""
    return float(_TOLERANCE * np.abs(port_mva).sum() + _ROUNDING_ADMITTANCE_PU)


def check_neutrals(findings: Findings, circuit: Circuit, admittances: ComplexArray, port_mva: ComplexArray) -> None:
    """Refuse each neutral that is at a saddle point. See ``PowerFlow``."""
    for indices, (direct, conjugate) in zip(list_neutral_ports(circuit), admittances, strict=True):
        size_mva = np.abs(port_mva[indices])
        is_saddle = abs(conjugate) - abs(direct) > compute_admittance_tolerance(port_mva[indices])
        if is_saddle:
            owners = list_port_owners(circuit)
            names = dict.fromkeys(name.decode() for name in owners[indices[np.argsort(-size_mva, kind="stable")]])
            detail = "its voltage is unstable; set conn=delta, or ground the neutral"
            findings.add_violation(", ".join(list(names)[:_LISTED_NAME_COUNT]), "floating_neutral", detail=detail)
