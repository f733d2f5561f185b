"""What a feeder's control loop uses besides the arrays of ``layout``: its scalars, and memory for more inequalities."""

from enum import IntEnum
from typing import Annotated, Any, NamedTuple

import numpy as np
from numba import from_dtype, types

from tdopf.model.arrays import FloatArray, IndexArray, IntegerArray
from tdopf.solver.feeder.kernels.excesses import GROUP
from tdopf.solver.feeder.kernels.layout import (
    EMERGENCY_GAP,
    INEQUALITIES_PER_CONTROL,
    PACKED_CLASSES,
    REACH,
    Record,
    RecordArray,
    get_shed_index,
    unpack_arrays,
)
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays, count_packed_words, define_packing

# Each field has eight bytes. The fields before ``linearized_barrier`` belong to the iterate; see state.py.
SCALARS = np.dtype(
    [
        (name, np.float64)
        for name in (
            "price_scale",  # The scaled cost of 1 $/MWh.
            "voltage",
            "marginal_p",  # The multipliers of the P and Q coupling, which are minus the cost's gradient.
            "marginal_q",
            "edge_record_length",
            "monitored_count",
            "emergency_count",
            "lifts_jumps",
            "shedding_status",
            "regularization_floor",
            "barrier",
            "softness",
            "regularization",
            "edge_width",
            # Of the last linearization.
            "linearized_barrier",
            "factorization_count",
            "damping_per_dual",  # See inequalities.py.
            "damping_offset",
            "primal_residual",  # About the voltage error in pu that the balance residuals cause.
            "stationarity_error",  # The first-order gain from moving each variable by its own size.
            "dual_residual",  # The same, relative to the feeder's cost.
            "complementarity",  # The duality gap, relative to that cost.
            "violation",
            "der_cost",
            "lagrangian",
            # Of the last computed step.
            "barrier_step",
            "voltage_step",
            "marginal_p_step",
            "marginal_q_step",
            # Of the last choice of whole positions; see Reply.
            "moved_device_count",
            "operation_cost",
            "smallest_move_gain",
        )
    ],
    align=True,
)
PADDING_ROW_COUNT = 1  # The sweep down stores a whole vector for each row of sensitivity columns.


class SheddingStatus(IntEnum):
    """The shed fraction is free at the odd values. The status only rises during a run, so it cannot cycle."""

    UNUSED = 0
    PERMITTED = 1
    WITHDRAWN = 2
    PERMITTED_AGAIN = 3
    DISCOUNTED = 5  # The price of a first excess has paid for shed load, so the excesses have their whole discount.
    WITHDRAWN_AGAIN = 6
    DISCOUNTED_AGAIN = 7


class Context(NamedTuple):
    scalars: Annotated[RecordArray, from_dtype(SCALARS)[::1]]  # One record.
    # The arrays whose length follows the inequalities are views of these buffers, which can hold every limit.
    inequality_buffer: Annotated[FloatArray, types.float64[:, ::1]]  # Slacks, duals and values.
    index_buffer: Annotated[IndexArray, types.int32[:, ::1]]  # Monitored limits and emergency rows.
    pricing_buffer: Annotated[Any, types.float32[::1]]
    column_buffer: Annotated[Any, types.float32[:, ::1]]
    previous_keys: Annotated[IntegerArray, types.int64[::1]]  # See selection.py.
    previous_pairs: Annotated[FloatArray, types.float64[:, ::1]]
    edge_records: Annotated[FloatArray, types.float64[::1]]
    # The rest is constant during a run.
    groups: Annotated[RecordArray, from_dtype(GROUP)[::1]]  # Empty if every limit must hold.
    limit_table: Annotated[Any, types.float32[:, ::1]]
    sweep_addresses: Annotated[Any, types.intp[:, ::1]]
    linearization_address: Annotated[int, types.intp]
    size_mva: Annotated[float, types.float64]
    error_gain: Annotated[float, types.float64]  # The primal residual at the weakest point, per balance residual.


PACKED_LENGTH = count_packed_words((*PACKED_CLASSES, Context))
_store_tuples, _unpack_tuples = define_packing((*PACKED_CLASSES, Context))


@compile_in_place
def store_arrays(arrays: PackedArrays, tuples: tuple[tuple[Any, ...], ...]) -> None:
    """Pack the six named tuples, given as plain tuples, whose types Numba resolves several times faster."""
    _store_tuples(arrays, tuples)


@compile_inline
def get_context(arrays: PackedArrays) -> Context:
    return _unpack_tuples(arrays)[5]


@compile_inline
def get_scalars(arrays: PackedArrays) -> Record:
    return get_context(arrays).scalars[0]


@compile_inline
def get_options(arrays: PackedArrays) -> Record:
    return unpack_arrays(arrays)[1].options[0]


@compile_inline
def get_marginal(scalars: Record) -> complex:
    return complex(scalars.marginal_p, scalars.marginal_q)


@compile_inline
def get_response(arrays: PackedArrays) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the rows of the voltage gradient, P and Q: their sensitivity columns, then their values."""
    response = unpack_arrays(arrays)[4].response
    return response[0], response[1], response[2]


@compile_inline
def get_first_ratio(arrays: PackedArrays) -> int:
    """Return the index of the first device's control."""
    return get_shed_index(arrays) + 1


@compile_subroutine
def resize_inequalities(arrays: PackedArrays, monitored_count: int, emergency_count: int) -> None:
    _, problem, iterate, linearization, _ = unpack_arrays(arrays)
    context, scalars = get_context(arrays), get_scalars(arrays)
    scalars.monitored_count, scalars.emergency_count = monitored_count, emergency_count
    count = INEQUALITIES_PER_CONTROL * len(problem.controls) + monitored_count + emergency_count
    row_count = 1 + (EMERGENCY_GAP if len(context.groups) else REACH)
    iterate.slack = context.inequality_buffer[0][:count]
    iterate.dual = context.inequality_buffer[1][:count]
    linearization.values = context.inequality_buffer[2][:count]
    iterate.monitored = context.index_buffer[0][:monitored_count]
    iterate.emergency_rows = context.index_buffer[1][:emergency_count]
    iterate.pricing = context.pricing_buffer[: row_count * count].reshape(row_count, count)
    linearization.limits = context.column_buffer[: monitored_count + PADDING_ROW_COUNT]
