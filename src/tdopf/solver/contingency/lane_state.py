"""The arrays of the power flows that run in the SIMD lanes."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.solver.contingency.island import Island
from tdopf.solver.contingency.lanes import LANE_COUNT, allocate_lanes
from tdopf.solver.transmission.formulation import UnsignedArray

SingleArray = NDArray[np.float32]

IDLE, STARTING, RUNNING, CONVERGED, FAILED = range(5)
LIMITED_SITE_CAPACITY = 1024  # A case with more sites at a reactive limit fails.


class LaneVectors(NamedTuple):
    """The last axis is the lane. Voltages and mismatches are computed in float64, and steps in float32."""

    voltage: FloatArray  # [row, (real, imaginary)]
    step: SingleArray  # [row, 2]: the right-hand side, and then the step.
    path_step: SingleArray  # Likewise, on the path of the ports.
    injection: FloatArray  # [site, (P, share of the slack, Q if it is not controlled)]
    site_state: FloatArray  # [controlled site, (Q supplied, relative change of voltage)]
    setpoint_step: SingleArray  # [site]
    port_power: FloatArray  # [slot, (P, Q)]: the consumption that the outages remove.
    port_slot: IndexArray  # Per row; -1 except during an evaluation.
    slack: FloatArray
    mismatch: SingleArray  # The largest one of the balances.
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
    constant_limits: FloatArray  # [lane, (minimum, maximum), site], of the limits that do not depend on the voltage.


class LaneControls(NamedTuple):
    """The reactive limits. dQ/dV is ``demand_by_setpoint`` plus the product of the lane's two port arrays."""

    demand_by_setpoint: SingleArray  # [site whose voltage changes, site], in the intact network.
    port_by_setpoint: SingleArray  # [lane, 4, site]: the ports' unknowns in the intact network.
    demand_by_port: SingleArray  # [lane, 4, site]
    limits: FloatArray  # [lane, (minimum, maximum), site]
    side: NDArray[np.int8]  # [lane, site]: 1 at the maximum, -1 at the minimum, and 0 while it holds its voltage.
    return_count: NDArray[np.int8]  # How often it has left a limit; -1 for a site without a range, which never does.
    limited: UnsignedArray  # [lane]: the sites at a limit.
    limited_count: IntegerArray
    factored_count: IntegerArray  # The LU factors of dQ/dV cover this many of them.
    lower_rows: SingleArray  # [lane, limited site, earlier one]
    upper_columns: SingleArray
    # Per site, for the lane that is being updated. The prediction of Q is ``demand + demand_change``.
    demand: FloatArray
    demand_change: SingleArray
    setpoint: FloatArray
    limited_step: SingleArray


class LaneState(NamedTuple):
    vectors: LaneVectors
    cases: LaneCases
    controls: LaneControls


def allocate_lane_state(island: Island, demand_by_setpoint: SingleArray) -> LaneState:
    row_count, site_count = len(island.graph.bus) + 1, len(island.sources.site_row)
    controlled_count, padded_count = demand_by_setpoint.shape
    capacity, per_lane = min(controlled_count, LIMITED_SITE_CAPACITY), (LANE_COUNT, controlled_count)
    vectors = LaneVectors(
        voltage=allocate_lanes(np.float64, row_count, 2),
        step=allocate_lanes(np.float32, row_count, 2),
        path_step=allocate_lanes(np.float32, row_count, 2),
        injection=allocate_lanes(np.float64, site_count, 3),
        site_state=allocate_lanes(np.float64, controlled_count, 2),
        setpoint_step=allocate_lanes(np.float32, site_count),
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
        constant_limits=np.zeros((LANE_COUNT, 2, site_count)),
    )
    factor_shape = LANE_COUNT, capacity, capacity + LANE_COUNT  # Rows of a power of two would share cache sets.
    controls = LaneControls(
        demand_by_setpoint=demand_by_setpoint,
        port_by_setpoint=np.zeros((LANE_COUNT, 4, padded_count), np.float32),
        demand_by_port=np.zeros((LANE_COUNT, 4, padded_count), np.float32),
        limits=np.zeros((LANE_COUNT, 2, site_count)),
        side=np.zeros(per_lane, np.int8),
        return_count=np.zeros(per_lane, np.int8),
        limited=np.zeros(per_lane, np.uint32),
        limited_count=np.zeros(LANE_COUNT, np.int64),
        factored_count=np.zeros(LANE_COUNT, np.int64),
        lower_rows=np.empty(factor_shape, np.float32),
        upper_columns=np.empty(factor_shape, np.float32),
        demand=np.zeros(controlled_count),
        demand_change=np.zeros(padded_count, np.float32),
        setpoint=np.zeros(controlled_count),
        limited_step=np.zeros(controlled_count, np.float32),
    )
    return LaneState(vectors, cases, controls)
