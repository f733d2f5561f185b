"""The detection of a feeder's power flow on the lower branch of its PV curve.

Without loads the Jacobian is complex-linear, so each 2x2 pivot has a positive determinant. One becomes negative where
the nodes eliminated so far pass their loadability limit. The sign of the whole determinant would miss two such phases.
A resonance among those nodes can also cause a negative pivot, so a port's voltage must confirm it: that voltage is low,
or is far from proportional to the source's.
"""

from collections.abc import Callable

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.model.circuit import Circuit
from tdopf.verification.findings import Findings
from tdopf.verification.floating_neutrals import compute_admittance_tolerance, list_port_owners

_LOW_VOLTAGE_PU = 0.85  # Of a load's rating. The lower branch of a lagging constant power is below 0.71 pu.
_SENSITIVITY_TOLERANCE = 1.0  # Of d log|v| / d log|source voltage|, which is 1 without loads.

# An index into the ports of the loads and then the DERs, and the description of that port's voltage.
UnstablePort = tuple[int, str]


def has_negative_pivot(pivot_margin_pu: FloatArray, port_mva: ComplexArray) -> bool:
    lowest = pivot_margin_pu.item(pivot_margin_pu.argmin())
    return lowest < 0 and -lowest > compute_admittance_tolerance(port_mva)


def find_unstable_port(
    circuit: Circuit,
    port_voltage: ComplexArray,
    port_mva: ComplexArray,
    slope: ComplexArray,
    solve_sensitivity: Callable[[ComplexArray], tuple[ComplexArray, FloatArray]],
) -> UnstablePort | None:
    """Return the port that confirms a negative pivot. ``slope`` is the derivative of ``port_mva`` by the magnitude.

    Given such slopes, ``solve_sensitivity`` returns the derivative of ``port_voltage`` by the logarithm of the source's
    magnitude, and the pivot margins.
    """
    loads, magnitude = circuit.loads, np.abs(port_voltage)
    load_voltages = magnitude[: len(loads.port)] / loads.rated_voltage_pu.repeat(np.diff(loads.offset))
    is_low, neutral_index = load_voltages < _LOW_VOLTAGE_PU, circuit.floating_neutral_index
    if neutral_index is not None and (neutral_index[: len(loads.port)][is_low] < 0).all():
        # A stable floating neutral can have a singular pivot, after which the signs are arbitrary. ``check_neutrals``
        # covers its ports, so they are impedances here.
        slope = np.where(neutral_index >= 0, 2 * port_mva / magnitude, slope)
    derivative, pivot_margin_pu = solve_sensitivity(slope)
    if not has_negative_pivot(pivot_margin_pu, port_mva):
        return None
    if is_low.any():
        return int(load_voltages.argmin()), f"its voltage of {load_voltages.min():.3g} pu"
    sensitivity = np.where(port_mva != 0, (derivative / port_voltage).real, 1.0)
    if (deviation := np.abs(sensitivity - 1)).max(initial=0.0) > _SENSITIVITY_TOLERANCE:
        index = int(deviation.argmax())
        return index, f"its voltage, which changes by {sensitivity[index]:.3g}% per 1% at the source,"
    return None


def check_voltage_stability(findings: Findings, circuit: Circuit, unstable_port: UnstablePort | None) -> None:
    """Refuse a power flow with an ``unstable_port``, and name its load or DER."""
    if unstable_port:
        index, description = unstable_port
        detail = f"{description} is on the unstable branch of the PV curve; check nearby loads and DERs"
        findings.add_violation(list_port_owners(circuit)[index].decode(), "voltage_stability", detail=detail)
