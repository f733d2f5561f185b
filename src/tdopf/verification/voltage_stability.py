"""The detection of a feeder's power flow on the lower branch of its PV curve.

Without loads the Jacobian is complex-linear, so each 2x2 pivot has a positive determinant. One becomes negative where
the nodes eliminated so far pass their loadability limit. The sign of the whole determinant would miss two such phases.
"""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.model.circuit import Loads
from tdopf.verification.findings import Findings
from tdopf.verification.floating_neutrals import compute_admittance_tolerance
from tdopf.verification.loads import compute_port_voltages

_LOW_VOLTAGE_PU = 0.85  # Of a load's rating. The lower branch of a lagging constant power is below 0.71 pu.


def _compute_relative_voltages(loads: Loads, port_voltage: ComplexArray) -> FloatArray:
    return np.abs(port_voltage) / loads.rated_voltage_pu.repeat(np.diff(loads.offset))


def has_low_load_voltage(loads: Loads, port_voltage: ComplexArray) -> bool:
    """Return whether a load port is below ``_LOW_VOLTAGE_PU``."""
    return bool((_compute_relative_voltages(loads, port_voltage) < _LOW_VOLTAGE_PU).any())


def check_voltage_stability(
    findings: Findings, loads: Loads, voltage_pu: ComplexArray, pivot_margin_pu: FloatArray, port_mva: ComplexArray
) -> None:
    """Refuse a power flow with a negative pivot, and name the load with the lowest voltage. See ``PowerFlow``."""
    if len(pivot_margin_pu) and -pivot_margin_pu.min() > compute_admittance_tolerance(port_mva):
        voltages = _compute_relative_voltages(loads, compute_port_voltages(loads.port, voltage_pu))
        name = loads.name.repeat(np.diff(loads.offset))[voltages.argmin()].decode()
        detail = f"its voltage of {voltages.min():.3g} pu is on the unstable branch of the PV curve; check nearby loads"
        findings.add_violation(name, "voltage_stability", detail=detail)
