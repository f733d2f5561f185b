"""The arrays of the power flows that run in the SIMD lanes."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tdopf.lanes import LANE_COUNT, allocate_lanes
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.solver.contingency.dense_lu import DenseFactors, SingleArray, allocate_dense_factors
from tdopf.solver.contingency.island import Island
from tdopf.solver.transmission.formulation import UnsignedArray

IDLE, STARTING, RUNNING, CONVERGED, FAILED = range(5)
LIMITED_SITE_CAPACITY = 1024  # A case with more sites at a reactive limit fails.


class LaneVectors(NamedTuple):
    """The last axis is the lane. Voltages and mismatches are computed in float64, and steps in float32."""

    voltage: FloatArray  # [row, (real, imaginary)]
    step: SingleArray  # [row, 2]: the right-hand side, and then the step.
    path_step: SingleArray  # Likewise, on the path of the ports.
    injection: FloatArray  # [site, (P, weight in the slack, Q if it is not controlled)]
    total_weight: FloatArray
    demand: FloatArray  # [controlled site]: the Q that it supplies.
    setpoint: SingleArray  # Its relative change of voltage.
    setpoint_step: SingleArray
    limited_bits: IndexArray  # Per controlled site, a bit for each lane in which it is at a limit.
    port_power: FloatArray  # [slot, (P, Q)]: the consumption that the outages remove.
    port_slot: IndexArray  # Per row; -1 except during an evaluation.
    slack: FloatArray
    mismatch: SingleArray  # The largest one of the balances and of the held voltages.
    is_marked: BoolArray  # Work arrays of ``fill_path``.
    path: UnsignedArray


class LaneCases(NamedTuple):
    """The first axis is the lane. See ``Cases``; rows and terminals are those of the island."""

    status: IntegerArray
    case: IntegerArray
    iteration_count: IntegerArray
    port_row: IntegerArray  # [2 * lane + port]
    open_terminal: IntegerArray
    lost_shunt: ComplexArray
    lost_load: ComplexArray
    # [lane, 4, 5]: the outage acts like a right-hand side ``gain @ (the intact network's step at the ports, 1)`` there.
    gain: FloatArray
    is_running: BoolArray  # [lane, source]
    weight: FloatArray
    lost_range: IntegerArray
    limits: FloatArray  # [lane, (minimum, maximum), controlled site]


class IntactSensitivities(NamedTuple):
    """Axes of controlled sites are padded to whole panels; see ``dense_lu``."""

    demand_by_setpoint: SingleArray  # [site whose voltage changes, site]
    panel_start: UnsignedArray  # Each of its rows' first index in ``significant_panels``.
    significant_panels: UnsignedArray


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


def allocate_lane_state(island: Island, intact: IntactSensitivities) -> LaneState:
    row_count, site_count = len(island.graph.bus) + 1, len(island.sources.site_row)
    controlled_count, padded_count = intact.demand_by_setpoint.shape
    capacity, per_lane = min(controlled_count, LIMITED_SITE_CAPACITY), (LANE_COUNT, controlled_count)
    vectors = LaneVectors(
        voltage=allocate_lanes(np.float64, row_count, 2),
        step=allocate_lanes(np.float32, row_count, 2),
        path_step=allocate_lanes(np.float32, row_count, 2),
        injection=allocate_lanes(np.float64, site_count, 3),
        total_weight=allocate_lanes(np.float64),
        demand=allocate_lanes(np.float64, controlled_count),
        setpoint=allocate_lanes(np.float32, controlled_count),
        setpoint_step=allocate_lanes(np.float32, controlled_count),
        limited_bits=np.zeros(controlled_count, np.int32),
        port_power=allocate_lanes(np.float64, 2 * LANE_COUNT, 2),
        port_slot=np.full(row_count, -1, np.int32),
        slack=allocate_lanes(np.float64),
        mismatch=allocate_lanes(np.float32),
        is_marked=np.zeros(row_count, bool),
        path=np.empty(row_count, np.uint32),
    )
    cases = LaneCases(
        status=np.full(LANE_COUNT, IDLE),
        case=np.zeros(LANE_COUNT, np.int64),
        iteration_count=np.zeros(LANE_COUNT, np.int64),
        port_row=np.zeros(2 * LANE_COUNT, np.int64),
        open_terminal=np.zeros(2 * LANE_COUNT, np.int64),
        lost_shunt=np.zeros(2 * LANE_COUNT, complex),
        lost_load=np.zeros(2 * LANE_COUNT, complex),
        gain=np.zeros((LANE_COUNT, 4, 5)),
        is_running=np.zeros((LANE_COUNT, len(island.source_rows)), bool),
        weight=np.zeros((LANE_COUNT, len(island.source_rows))),
        lost_range=np.zeros((LANE_COUNT, 2), np.int64),
        limits=np.tile([[-np.inf], [np.inf]], (LANE_COUNT, 1, padded_count)),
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
