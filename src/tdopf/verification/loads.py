"""The OpenDSS engine's load equations, exact at every voltage.

The edges ``vlow``, ``vmin`` and ``vmax`` divide a port's voltage ``u``, per unit of the load's rating, into four
regions. Each region has one smooth formula, and some models jump from one region to the next.
"""

from typing import NamedTuple

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import GROUND, Loads

# Within this distance of an edge where a model jumps, the solver can stop at a power between the two sides.
_EDGE_WIDTH_PU = 1e-4

_DIFFERENCE_STEP_PU = 1e-7
_SMALLEST_RELATIVE_JUMP = 1e-12
_BELOW_VLOW, _BELOW_VMIN, _IN_BAND, _ABOVE_VMAX = range(4)


class PortLoads(NamedTuple):
    """Consumption per load port, in MVA."""

    power: ComplexArray
    slope: ComplexArray  # Derivative of power with respect to the port's voltage magnitude.
    jump: ComplexArray  # Change of power across an edge within _EDGE_WIDTH_PU, else zero.


@compile_cached(error_model="numpy")
def _find_region(u: float, vlow: float, vmin: float, vmax: float) -> int:
    if u <= vlow:
        return _BELOW_VLOW
    if u <= vmin:
        return _BELOW_VMIN
    return _ABOVE_VMAX if u > vmax else _IN_BAND


@compile_cached(error_model="numpy")
def _compute_in_band_factors(model: int, u: float, c: tuple[float, ...]) -> complex:
    if model == 3 or model == 7:
        return complex(1.0, u * u)
    if model == 4:
        return complex(u ** c[0], u ** c[1])
    if model == 5:
        return complex(u, u)
    if model == 8:
        return complex((c[0] * u + c[1]) * u + c[2], (c[3] * u + c[4]) * u + c[5])
    return 1 + 1j


@compile_cached(error_model="numpy")
def _compute_factors(
    model: int, region: int, u: float, edges: tuple[float, float, float], c: tuple[float, ...]
) -> complex:
    """Return ``P / P0 + j Q / Q0`` by the formula of ``region``; ``c`` is the load's row of ``Loads.parameters``."""
    vlow, vmin, vmax = edges
    if model == 2 or region == _BELOW_VLOW:
        return complex(u * u, u * u * (1 + c[0] if model == 6 or model == 7 else 1.0))
    if region == _IN_BAND:
        factors = _compute_in_band_factors(model, u, c)
    else:
        edge = vmax if region == _ABOVE_VMAX else vmin
        if model == 6 or model == 7:
            return complex((u / edge) ** 2, u * u)
        at_edge = _compute_in_band_factors(model, edge, c) if model == 5 or model == 8 else 1 + 1j
        if region == _ABOVE_VMAX:
            factors = at_edge * (u / edge) ** 2
        else:
            # The current is linear in u between vlow and vmin.
            low_current = _compute_in_band_factors(model, 1.0, c) * vlow
            factors = u * (low_current + (at_edge * (1 / vmin) - low_current) * ((u - vlow) / (vmin - vlow)))
    if model == 8 and c[6] > 0:
        factors *= 0.5 * (1 + np.tanh(500 * (u - c[6])))  # The ZIPV cut-off voltage.
    return factors


@compile_cached(nogil=True, error_model="numpy")
def _evaluate_ports(
    offset: IndexArray,
    model: IndexArray,
    rated_voltage: FloatArray,
    edge_arrays: tuple[FloatArray, FloatArray, FloatArray],
    parameters: FloatArray,
    nominal_kva: FloatArray,
    voltage: ComplexArray,
) -> ComplexArray:
    """Return the fields of ``PortLoads`` as rows."""
    result = np.empty((3, len(voltage)), np.complex128)
    for load in range(len(model)):
        edges = (edge_arrays[0][load], edge_arrays[1][load], edge_arrays[2][load])
        row = parameters[load]
        c = (row[0], row[1], row[2], row[3], row[4], row[5], row[6])
        share, inverse_rating = 1e-3 / (offset[load + 1] - offset[load]), 1 / rated_voltage[load]
        p_mw, q_mvar = share * nominal_kva[0, load], share * nominal_kva[1, load]
        for port in range(offset[load], offset[load + 1]):
            u = np.sqrt(voltage[port].real ** 2 + voltage[port].imag ** 2) / rated_voltage[load]
            region = _find_region(u, *edges)
            value = _compute_factors(model[load], region, u, edges, c)
            change = _compute_factors(model[load], region, u + _DIFFERENCE_STEP_PU, edges, c) - value
            jump = 0j
            for edge in edges:
                if abs(u - edge) <= _EDGE_WIDTH_PU:
                    other_region = _find_region(np.nextafter(edge, np.inf) if u <= edge else edge, *edges)
                    difference = _compute_factors(model[load], other_region, edge, edges, c)
                    difference -= _compute_factors(model[load], region, edge, edges, c)
                    if abs(difference) > _SMALLEST_RELATIVE_JUMP:
                        jump = _compute_factors(model[load], other_region, u, edges, c) - value
            scale = inverse_rating * (1 / _DIFFERENCE_STEP_PU)
            result[0, port] = complex(p_mw * value.real, q_mvar * value.imag)
            result[1, port] = complex(p_mw * scale * change.real, q_mvar * scale * change.imag)
            result[2, port] = complex(p_mw * jump.real, q_mvar * jump.imag)
    return result


@compile_cached(nogil=True)
def _subtract_ends(port: IndexArray, voltage_pu: ComplexArray) -> ComplexArray:
    across = np.empty(len(port), np.complex128)
    for k in range(len(port)):
        first, second = port[k, 0], port[k, 1]
        across[k] = (0j if first == GROUND else voltage_pu[first]) - (0j if second == GROUND else voltage_pu[second])
    return across


def compute_port_voltages(port: IndexArray, voltage_pu: ComplexArray) -> ComplexArray:
    """Return the voltage across each port."""
    return _subtract_ends(np.ascontiguousarray(port, np.int32), np.ascontiguousarray(voltage_pu, np.complex128))


def evaluate_loads(loads: Loads, load_kw: FloatArray, load_kvar: FloatArray, port_voltage: ComplexArray) -> PortLoads:
    """Evaluate every load port at its entry of ``port_voltage``."""
    edges, nominal_kva = (loads.vlow_pu, loads.vmin_pu, loads.vmax_pu), np.array((load_kw, load_kvar), float)
    fields = _evaluate_ports(
        loads.offset, loads.model, loads.rated_voltage_pu, edges, loads.parameters, nominal_kva, port_voltage
    )
    return PortLoads(fields[0], fields[1], fields[2])


def compute_port_powers(
    loads: Loads, load_kw: FloatArray, load_kvar: FloatArray, voltage_pu: ComplexArray
) -> ComplexArray:
    """Return the power that each load port consumes, in MVA."""
    return evaluate_loads(loads, load_kw, load_kvar, compute_port_voltages(loads.port, voltage_pu)).power
