"""The OpenDSS engine's load equations, exact at every voltage.

The edges ``vlow``, ``vmin`` and ``vmax`` divide a port's voltage ``u``, per unit of the load's rating, into four
regions. Each region has one smooth formula, and some models jump from one region to the next.
"""

from typing import NamedTuple

import numpy as np
from numba import njit

from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import Loads

# Within this distance of an edge where a model jumps, any power between the two sides satisfies the model.
EDGE_WIDTH_PU = 1e-4

_GROUND_VOLTAGE = np.zeros(1, np.complex128)
_DIFFERENCE_STEP_PU = 1e-7
_SMALLEST_RELATIVE_JUMP = 1e-12
_BELOW_VLOW, _BELOW_VMIN, _IN_BAND, _ABOVE_VMAX = range(4)


class PortLoads(NamedTuple):
    """Consumption per load port, in MVA."""

    power: ComplexArray
    slope: ComplexArray  # Derivative of power with respect to the port's voltage magnitude.
    jump: ComplexArray  # Change of power across an edge within EDGE_WIDTH_PU, else zero.


@njit(cache=True, error_model="numpy")
def _find_region(u: float, vlow: float, vmin: float, vmax: float) -> int:
    if u <= vlow:
        return _BELOW_VLOW
    if u <= vmin:
        return _BELOW_VMIN
    return _ABOVE_VMAX if u > vmax else _IN_BAND


@njit(cache=True, error_model="numpy")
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


@njit(cache=True, error_model="numpy")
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


@njit(cache=True, nogil=True, error_model="numpy")
def _evaluate_ports(
    offset: IndexArray,
    model: IndexArray,
    rated_voltage: FloatArray,
    edge_arrays: tuple[FloatArray, FloatArray, FloatArray],
    parameters: FloatArray,
    nominal_kva: ComplexArray,
    magnitude: FloatArray,
) -> ComplexArray:
    """Return the fields of ``PortLoads`` as rows."""
    result = np.empty((3, len(magnitude)), np.complex128)
    for load in range(len(model)):
        edges = (edge_arrays[0][load], edge_arrays[1][load], edge_arrays[2][load])
        row = parameters[load]
        c = (row[0], row[1], row[2], row[3], row[4], row[5], row[6])
        nominal = nominal_kva[load] * (1e-3 / (offset[load + 1] - offset[load]))
        for port in range(offset[load], offset[load + 1]):
            u = magnitude[port] / rated_voltage[load]
            region = _find_region(u, *edges)
            value = _compute_factors(model[load], region, u, edges, c)
            change = _compute_factors(model[load], region, u + _DIFFERENCE_STEP_PU, edges, c) - value
            jump = 0j
            for edge in edges:
                if abs(u - edge) <= EDGE_WIDTH_PU:
                    other_region = _find_region(np.nextafter(edge, np.inf) if u <= edge else edge, *edges)
                    difference = _compute_factors(model[load], other_region, edge, edges, c)
                    difference -= _compute_factors(model[load], region, edge, edges, c)
                    if abs(difference) > _SMALLEST_RELATIVE_JUMP:
                        jump = _compute_factors(model[load], other_region, u, edges, c) - value
            for field, factors in enumerate((value, change * (1 / _DIFFERENCE_STEP_PU / rated_voltage[load]), jump)):
                result[field, port] = complex(nominal.real * factors.real, nominal.imag * factors.imag)
    return result


def compute_port_voltages(port: IndexArray, voltage_pu: ComplexArray) -> ComplexArray:
    """Return the voltage across each port."""
    ends: ComplexArray = np.concatenate((voltage_pu, _GROUND_VOLTAGE)).take(port)  # GROUND is index -1.
    return ends[:, 0] - ends[:, 1]


def evaluate_loads(loads: Loads, load_kw: FloatArray, load_kvar: FloatArray, voltage_pu: ComplexArray) -> PortLoads:
    """Evaluate every load port at the node voltages ``voltage_pu``."""
    magnitude = np.abs(compute_port_voltages(loads.port, voltage_pu))
    edges = (loads.vlow_pu, loads.vmin_pu, loads.vmax_pu)
    nominal_kva = load_kw + 1j * load_kvar
    return PortLoads(
        *_evaluate_ports(
            loads.offset, loads.model, loads.rated_voltage_pu, edges, loads.parameters, nominal_kva, magnitude
        )
    )


def compute_port_powers(
    loads: Loads, load_kw: FloatArray, load_kvar: FloatArray, voltage_pu: ComplexArray
) -> ComplexArray:
    """Return the power that each load port consumes, in MVA."""
    return evaluate_loads(loads, load_kw, load_kvar, voltage_pu).power
