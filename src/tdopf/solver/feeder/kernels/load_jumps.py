"""The load ports that rest on a jump of their model, and the shapes that confine one to a region beside it."""

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IndexArray
from tdopf.solver.feeder.kernels.layout import VOLTAGE, compute_dot, unpack_arrays
from tdopf.solver.feeder.kernels.loads import (
    ABOVE_VMAX,
    BELOW_VLOW,
    BELOW_VMIN,
    CUT_OFF,
    EDGES,
    IN_BAND,
    PRESENT,
    SIDE,
    compute_discontinuity,
    get_edge,
)
from tdopf.solver.feeder.kernels.ports import get_port_value, read_port
from tdopf.solver.linalg.compilation import compile_in_place, compile_kernel
from tdopf.solver.linalg.packing import PackedArrays

_ON_EDGE_PU = 1e-6  # The accuracy of a published voltage. The exact power flow of a nearer port may be on either side.
_BOUND_MARGIN_PU = 2 * _ON_EDGE_PU
_INSIDE_FRACTION = 0.1  # Of ``band_distance_pu``. A run that cycles across an edge can fail just inside the band.


@compile_kernel
def find_discontinuous_shapes(shapes: FloatArray) -> BoolArray:
    has_jump = np.zeros(len(shapes), np.bool_)
    for shape in range(len(shapes)):
        for below in range(ABOVE_VMAX):
            edge = get_edge(shapes, shape, below)
            if edge > 0:
                has_jump[shape] |= compute_discontinuity(shapes, shape, below, 1 + 1j, edge)[0] != 0
    return has_jump


@compile_in_place
def list_ports_on_jumps(arrays: PackedArrays, candidates: IndexArray, band_distance_pu: float, rows: IndexArray) -> int:
    """Write (port, region below the edge) for each candidate that is on a jump or lacks its own side's power.

    Include a port that is less than ``band_distance_pu`` outside the band, if its jump can give it a second power flow
    inside. Return the row count.
    """
    network, problem, iterate, _, _ = unpack_arrays(arrays)
    shapes, row_count, margin = problem.load_shapes, 0, _ON_EDGE_PU + _INSIDE_FRACTION * band_distance_pu
    for index in candidates:
        load, side = problem.loads[index], iterate.load_edges[PRESENT, index, SIDE]
        voltage = get_port_value(iterate.point, VOLTAGE, read_port(network.load_ports, index))
        u = np.sqrt(compute_dot(voltage, voltage)) * load.inverse_rated_voltage
        lowest = max(get_edge(shapes, load["shape"], BELOW_VLOW), get_edge(shapes, load["shape"], BELOW_VMIN))
        if side == IN_BAND and lowest + margin < u < get_edge(shapes, load["shape"], IN_BAND) - margin:
            continue
        for below in range(ABOVE_VMAX):
            edge = get_edge(shapes, load["shape"], below)
            is_unreachable = edge <= (get_edge(shapes, load["shape"], BELOW_VLOW) if below else 0.0)
            is_misplaced = side < below + 1 if u > edge else side > below
            is_on_edge = is_misplaced or abs(u - edge) < _ON_EDGE_PU
            distance = edge - u if below < IN_BAND else u - edge
            is_near_band = -_INSIDE_FRACTION * band_distance_pu < distance < band_distance_pu
            if is_unreachable or not (is_on_edge or is_near_band):
                continue
            jump = compute_discontinuity(shapes, load["shape"], below, load.conjugate_power, edge)[0]
            if jump != 0 and (is_on_edge or jump.real < jump.imag):
                rows[row_count, 0], rows[row_count, 1], row_count = index, below, row_count + 1
                break
    return row_count


def confine_shapes(shapes: FloatArray, regions: IndexArray) -> tuple[FloatArray, FloatArray]:
    """Return each shape with its region's formula at every voltage, and the regions' [(minimum, maximum), shape]."""
    index, edges = np.arange(len(shapes)), shapes[:, EDGES, :CUT_OFF]
    confined = np.repeat(shapes[index, regions, None], shapes.shape[1], axis=1)
    confined[:, EDGES, :CUT_OFF] = 0.0, 0.0, np.inf
    confined[:, EDGES, CUT_OFF] = shapes[:, EDGES, CUT_OFF] * (regions != BELOW_VLOW)
    ends = np.maximum.accumulate(np.column_stack((np.zeros(len(shapes)), edges, 2 * edges[:, -1] + 1)), axis=1)
    return confined, np.array([ends[index, regions] + _BOUND_MARGIN_PU, ends[index, regions + 1] - _BOUND_MARGIN_PU])
