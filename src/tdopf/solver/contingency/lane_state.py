"""The arrays of the power flows that run in the SIMD lanes."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tdopf.lanes import LANE_COUNT, allocate_lanes
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.solver.contingency.block_lu import RowSet, allocate_row_set
from tdopf.solver.contingency.dense_lu import DenseFactors, SingleArray, allocate_dense_factors
from tdopf.solver.contingency.island import Island
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.transmission.formulation import UnsignedArray

IDLE, STARTING, RUNNING, CONVERGED, FAILED = range(5)
LIMITED_SITE_CAPACITY = 1024  # A case with more sites at a reactive limit fails.


class LaneVectors(NamedTuple):
    """The last axis is the lane. Voltages and mismatches are computed in float64, and steps in float32."""

    voltage: FloatArray  # [entry of ``IslandGraph.bus_order``, (real, imaginary)]
    step: SingleArray  # [row, 2]: the next right-hand side after its forward substitution, and within a sweep the step.
    path_step: SingleArray  # Likewise, on the path of the ports and of the moved setpoints.
    # [site, (P, weight in the slack, Q if it is not controlled)], only in the lanes of ``changed_bits``.
    injection: FloatArray
    changed_bits: IndexArray  # Per site, a bit for each lane in which it differs from the intact network.
    downward_bits: IntegerArray  # One entry, with a bit for each lane that shares a surplus.
    total_weight: FloatArray
    demand: FloatArray  # [controlled site]: the Q that it supplies.
    setpoint: SingleArray  # Its relative change of voltage, only while it is at a limit.
    setpoint_step: SingleArray  # The controls' change of that in the next sweep.
    is_moved: BoolArray  # Per controlled site: ``setpoint_step`` may be nonzero.
    limited_bits: IndexArray  # Per controlled site, a bit for each lane in which it is at a limit.
    port_power: FloatArray  # [port, (P, Q)]: a work array.
    port_bits: UnsignedArray  # Per row, a bit for each open port at it; 0 except during a sweep.
    is_prepared: (
        BoolArray  # Per row, during a sweep: ``step`` is valid in every lane, and not only in the running ones.
    )
    slack: FloatArray
    mismatch: SingleArray  # The largest one of the balances and of the held voltages.
    marked: RowSet  # Work arrays of ``fill_path``.
    path: UnsignedArray


class LaneCases(NamedTuple):
    """The first axis is the lane. See ``Cases``; rows and terminals are those of the island."""

    status: IntegerArray
    case: IntegerArray
    iteration_count: IntegerArray
    is_coarse: BoolArray
    port_row: IntegerArray  # [2 * lane + port]
    open_terminal: IntegerArray
    lost_shunt: ComplexArray
    lost_load: ComplexArray
    # [lane, 4, 5]: the outage acts like a right-hand side ``gain @ (the intact network's step at the ports, 1)`` there.
    gain: FloatArray
    is_running: BoolArray  # [lane, source], only at the sites of ``changed_bits``.
    weight: FloatArray
    lost_range: IntegerArray
    # [lane, (minimum, maximum), controlled site]. A further last lane has the intact network's; see ``get_limit_lane``.
    limits: FloatArray
    own_limit_bits: IndexArray  # Per panel of sites, a bit for each lane that has its own ``limits`` there.


class IntactSensitivities(NamedTuple):
    """Axes of controlled sites are padded to whole panels; see ``dense_lu``."""

    demand_by_setpoint: SingleArray  # [site whose voltage changes, site]
    # Each of its rows' panels with a significant derivative. Their count is -1 until the row's first use.
    significant_count: IndexArray
    significant_panels: UnsignedArray  # [site, entry]


class LaneControls(NamedTuple):
    """The reactive limits. dQ/dV is that of the ``intact`` network plus the product of the lane's two port arrays."""

    intact: IntactSensitivities
    port_by_setpoint: SingleArray  # [lane, 4, site]: the ports' unknowns in the intact network.
    demand_by_port: SingleArray  # [lane, 4, site]
    side: NDArray[np.int8]  # [lane, site]: 1 at the maximum, -1 at the minimum, and 0 while it holds its voltage.
    return_count: NDArray[np.int8]  # How often it has left a limit.
    limited: UnsignedArray  # [lane]: the sites at a limit.
    limited_count: IntegerArray
    factored_count: IntegerArray  # The LU factors of dQ/dV cover this many of them.
    factors: DenseFactors
    # Per site, for the lane that is being updated. The prediction of Q is ``demand + demand_change``.
    demand: FloatArray
    demand_change: SingleArray
    released: UnsignedArray
    limited_step: SingleArray


class LaneState(NamedTuple):
    vectors: LaneVectors
    cases: LaneCases
    controls: LaneControls


@compile_inline
def get_limit_lane(cases: LaneCases, lane: int, panel: Any) -> int:
    """Return the index into ``cases.limits`` at which ``lane`` has the limits of the sites in ``panel``."""
    return lane if (cases.own_limit_bits[panel] >> lane) & 1 else LANE_COUNT


@compile_inline
def get_limits(cases: LaneCases, lane: int, site: Any) -> tuple[float, float]:
    index = get_limit_lane(cases, lane, site // LANE_COUNT)
    return cases.limits[index, 0, site], cases.limits[index, 1, site]


def allocate_lane_state(island: Island, intact: IntactSensitivities, intact_limits: FloatArray) -> LaneState:
    row_count, site_count = len(island.graph.bus) + 1, len(island.sources.site_row)
    controlled_count, padded_count = intact.demand_by_setpoint.shape
    capacity, per_lane = min(controlled_count, LIMITED_SITE_CAPACITY), (LANE_COUNT, controlled_count)
    vectors = LaneVectors(
        voltage=allocate_lanes(np.float64, len(island.graph.bus_order), 2, is_cleared=False),
        step=allocate_lanes(np.float32, row_count, 2, is_cleared=False),
        path_step=allocate_lanes(np.float32, row_count, 2, is_cleared=False),
        injection=allocate_lanes(np.float64, site_count, 3, is_cleared=False),
        changed_bits=np.zeros(site_count, np.int32),
        downward_bits=np.zeros(1, np.int64),
        total_weight=allocate_lanes(np.float64),
        demand=allocate_lanes(np.float64, controlled_count),
        setpoint=allocate_lanes(np.float32, controlled_count),
        setpoint_step=allocate_lanes(np.float32, controlled_count),
        is_moved=np.zeros(controlled_count, bool),
        limited_bits=np.zeros(controlled_count, np.int32),
        port_power=allocate_lanes(np.float64, 2, 2),
        port_bits=np.zeros(row_count, np.uint32),
        is_prepared=np.zeros(row_count, bool),
        slack=allocate_lanes(np.float64),
        mismatch=allocate_lanes(np.float32),
        marked=allocate_row_set(row_count),
        path=np.empty(row_count, np.uint32),
    )
    limits = np.empty((LANE_COUNT + 1, 2, padded_count))
    limits[-1], limits[-1, :, :controlled_count] = [[-np.inf], [np.inf]], intact_limits
    cases = LaneCases(
        status=np.full(LANE_COUNT, IDLE),
        case=np.zeros(LANE_COUNT, np.int64),
        iteration_count=np.zeros(LANE_COUNT, np.int64),
        is_coarse=np.zeros(LANE_COUNT, bool),
        port_row=np.zeros(2 * LANE_COUNT, np.int64),
        open_terminal=np.zeros(2 * LANE_COUNT, np.int64),
        lost_shunt=np.zeros(2 * LANE_COUNT, complex),
        lost_load=np.zeros(2 * LANE_COUNT, complex),
        gain=np.zeros((LANE_COUNT, 4, 5)),
        is_running=np.zeros((LANE_COUNT, len(island.source_rows)), bool),
        weight=np.zeros((LANE_COUNT, len(island.source_rows))),
        lost_range=np.zeros((LANE_COUNT, 2), np.int64),
        limits=limits,
        own_limit_bits=np.zeros(padded_count // LANE_COUNT, np.int32),
    )
    controls = LaneControls(
        intact=intact,
        port_by_setpoint=np.zeros((LANE_COUNT, 4, padded_count), np.float32),
        demand_by_port=np.zeros((LANE_COUNT, 4, padded_count), np.float32),
        side=np.zeros(per_lane, np.int8),
        return_count=np.zeros(per_lane, np.int8),
        limited=np.zeros(per_lane, np.uint32),
        limited_count=np.zeros(LANE_COUNT, np.int64),
        factored_count=np.zeros(LANE_COUNT, np.int64),
        factors=allocate_dense_factors(capacity),
        demand=np.zeros(padded_count),
        demand_change=np.zeros(padded_count, np.float32),
        released=np.zeros(controlled_count, np.uint32),
        limited_step=np.zeros(padded_count, np.float32),
    )
    return LaneState(vectors, cases, controls)
