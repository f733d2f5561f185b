"""Which voltages the network leaves floating.

A floating mode is a change of the node voltages that drives no current through any conductor, coil or source. Stray
admittances do not count: line charging, magnetizing branches and ``ppm_antifloat``. The modes follow from the
connections and turns ratios alone, so neither the class nor the impedance of a grounding element matters.
"""

from collections.abc import Callable

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.model.circuit import GROUND, Connections, Ders, Loads

_SHIFT = 1e-12  # Of the inverse iteration: above rounding error, and far below any nonzero eigenvalue.
_MIN_MODE_KV = 1e-8
_SHIFT_TOLERANCE = 1e-6  # Relative; above the rounding error of a floating mode.
_MAX_NEUTRAL_VOLTAGE_PU = 0.1  # At no load.
_CENTRING_ADMITTANCE_PU = 1e-3  # On a coil's rating: far above ppm_antifloat, and too small to change its voltage.
_CONSTANT_POWER_MODELS = (1, 6)
_IMPEDANCE_MODEL = 2


def compute_floating_mode(connections: Connections, node_count: int, fixed_ports: IndexArray) -> FloatArray:
    """Return a generic combination of the floating modes that keep the voltages of ``fixed_ports``.

    It has a value in kV for each node, and a last one for ``GROUND``.
    """
    size = node_count - min(connections.conductor.min(initial=GROUND), connections.coil.min(initial=GROUND))
    first, second = np.vstack([connections.conductor, fixed_ports]).T % size
    graph = sparse.coo_array((np.ones(len(first)), (first, second)), shape=(size, size))
    component_count, component = connected_components(graph, directed=False)
    mode = np.random.default_rng(0).uniform(1, 2, component_count)
    mode[component[GROUND]] = 0

    # Each row equates the per-unit voltages of two coils on one core.
    secondary = np.flatnonzero(connections.primary_distance)
    primary, coil_kv = secondary - connections.primary_distance[secondary], connections.rated_kv
    ends = component[np.hstack([connections.coil[secondary], connections.coil[primary]])]
    rated_kv = np.c_[coil_kv[secondary], -coil_kv[secondary], -coil_kv[primary], coil_kv[primary]]
    is_free = ends != component[GROUND]
    free, column = np.unique(ends[is_free], return_inverse=True)
    if len(free):
        unit_kv = np.zeros(len(free))
        np.maximum.at(unit_kv, column, np.abs(rated_kv[is_free]))
        values = np.zeros(ends.shape)
        values[is_free] = unit_kv[column] / rated_kv[is_free]
        values /= np.abs(values).max(axis=1, keepdims=True, initial=1.0)
        rows = sparse.csr_array((values[is_free], (np.nonzero(is_free)[0], column)))
        factors = splu((rows.T @ rows / _SHIFT + sparse.eye_array(len(free))).tocsc())
        mode[free] = unit_kv * factors.solve(factors.solve(factors.solve(mode[free])))
    return np.append(mode[component[:node_count]], 0.0)


def find_floating_ports(mode_kv: FloatArray, port: IndexArray) -> BoolArray:
    return np.abs(mode_kv[port[:, 0]] - mode_kv[port[:, 1]]) > _MIN_MODE_KV


def find_floating_nodes(mode_kv: FloatArray) -> BoolArray:
    """The result has a last entry for ``GROUND``, like ``mode_kv``."""
    return np.abs(mode_kv) > _MIN_MODE_KV


def list_ground_ports(node: IndexArray | IntegerArray) -> IndexArray:
    return np.column_stack([node, np.full_like(node, GROUND)]).astype(np.int32)


def list_grounding_ports(loads: Loads, load_kva: FloatArray, no_load_pu: ComplexArray) -> IndexArray:
    """Return the ports of the single-phase, constant-impedance loads between a neutral and ground.

    ``load_kva`` is [(kW, kvar), load].
    """
    is_single_phase = (np.diff(loads.offset) == 1) & (loads.get_energised_fraction() == 1)
    port = loads.port[loads.offset[:-1][(loads.model == _IMPEDANCE_MODEL) & load_kva.any(axis=0) & is_single_phase]]
    return port[(np.abs(no_load_pu[port[:, 0]]) < _MAX_NEUTRAL_VOLTAGE_PU) & (port[:, 1] == GROUND)]


def compute_centring_siemens(connections: Connections, bus_index: IndexArray, is_floating: BoolArray) -> FloatArray:
    """Return each node's conductance to ground: equal ones at each bus at which coils end on three floating nodes.

    Without them, ``ppm_antifloat`` displaces the no-load voltages of an open delta by as much as 1 pu.
    """
    node = np.maximum(connections.coil, GROUND).ravel()
    coil_siemens = (connections.rated_kva / (1e3 * connections.rated_kv**2)).repeat(2)
    bus_siemens, siemens = np.full(bus_index.max() + 1, np.inf), np.zeros(len(bus_index))
    np.minimum.at(bus_siemens, bus_index[node[is_floating[node]]], coil_siemens[is_floating[node]])
    node = np.unique(node[is_floating[node]])
    node = node[np.bincount(bus_index[node])[bus_index[node]] >= 3]
    siemens[node] = _CENTRING_ADMITTANCE_PU * bus_siemens[bus_index[node]]
    return siemens


def label_floating_neutrals(loads: Loads, ders: Ders, mode_kv: FloatArray) -> IndexArray | None:
    """Return ``Circuit.floating_neutral_index``. The generic ``mode_kv`` moves the ports of one neutral equally."""
    port = np.vstack([loads.port, ders.port])
    shift_kv = np.abs(mode_kv[port[:, 0]] - mode_kv[port[:, 1]])
    is_nonlinear = np.ones(len(port), np.bool_)
    is_nonlinear[: len(loads.port)] = ((loads.model != _IMPEDANCE_MODEL) & ~loads.is_open).repeat(np.diff(loads.offset))
    shifts_kv = np.unique(shift_kv[is_nonlinear & find_floating_ports(mode_kv, port)])
    if not len(shifts_kv):
        return None
    shifts_kv = shifts_kv[np.diff(shifts_kv, prepend=0) > _SHIFT_TOLERANCE * shifts_kv]
    is_member = np.isclose(shift_kv[:, None], shifts_kv, _SHIFT_TOLERANCE, 0)
    return np.where(is_member.any(axis=1), is_member.argmax(axis=1), -1).astype(np.int32)


class FloatingPorts:
    """Masks over the ports of the loads and of the DERs whose current returns through a floating neutral.

    Such a port is *undetermined* if no voltage-dependent load shares its neutral.
    """

    def __init__(
        self,
        loads: Loads,
        ders: Ders,
        is_supplied: BoolArray,
        mode_kv: FloatArray,
        compute_mode: Callable[[IndexArray], FloatArray],
    ) -> None:
        """``is_supplied`` marks load ports. ``compute_mode`` returns ``mode_kv`` with the given ports fixed."""
        is_closed = ~loads.is_open.repeat(np.diff(loads.offset))
        is_der_floating = find_floating_ports(mode_kv, ders.port)
        # A balanced DER sends no current through its neutral.
        self.is_floating_der = is_der_floating & ~ders.is_balanced.repeat(np.diff(ders.offset))
        self.is_floating_load = is_supplied & is_closed & find_floating_ports(mode_kv, loads.port)
        if self.is_floating_der.any() or self.is_floating_load.any():
            is_voltage_dependent = ~np.isin(loads.model, _CONSTANT_POWER_MODELS).repeat(np.diff(loads.offset))
            mode_kv = compute_mode(loads.port[is_closed & is_voltage_dependent])
        self.is_undetermined_load = self.is_floating_load & find_floating_ports(mode_kv, loads.port)
        self.is_undetermined_der = self.is_floating_der & find_floating_ports(mode_kv, ders.port)
        self.limited_ports = np.vstack(
            [loads.port[is_supplied & is_closed], ders.port[self.is_floating_der | ~is_der_floating]]
        )
