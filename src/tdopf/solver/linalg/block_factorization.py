"""Inversion and LDL^T factorization of blocks, static or dynamic. A singular block yields non-finite values."""

from itertools import combinations
from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from tdopf.solver.linalg.blocks import define_kernel_function, is_static
from tdopf.solver.linalg.compilation import compile_subroutine, keep_loop_rolled
from tdopf.solver.linalg.dynamic_blocks import (
    DynamicBlock,
    allocate_block,
    copy_block,
    make_dynamic_diagonal,
    scale_dynamic_rows,
    subtract_row,
    swap_and_scale_rows,
)
from tdopf.solver.linalg.static_blocks import (
    FUSED,
    Block,
    BlockType,
    blend_lanes,
    broadcast_lane,
    combine_rows,
    pack_rows,
    scale_by_lane,
    unpack_rows,
)

# These keep the pivots of a singular semidefinite matrix above its rounding errors.
_RELATIVE_SHIFT = 1e-14
_ABSOLUTE_SHIFT = 1e-40


def _make_unit_row(row_type: Any, lane: int, value: float = 1.0) -> Any:
    return row_type([value * (k == lane) for k in range(row_type.count)])


def _subtract_products(builder: Any, a: Any, b: Any, c: Any, d: Any) -> Any:
    return builder.fsub(builder.fmul(a, b, flags=FUSED), builder.fmul(c, d, flags=FUSED), flags=FUSED)


def _count_negative_lanes(builder: Any, row: Any) -> Any:
    is_negative = builder.bitcast(builder.fcmp_ordered("<", row, row.type(None)), ir.IntType(row.type.count))
    return builder.ctpop(builder.zext(is_negative, ir.IntType(64)))


@intrinsic
def _invert_static(_: Any, matrix: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        # In-place Gauss-Jordan elimination with 2x2 pivots, each of which represents one complex number.
        rows = unpack_rows(builder, arguments[0])
        row_type = rows[0].type
        for k in range(0, len(rows), 2):
            pair = range(k, k + 2)
            a, b, c, d = (broadcast_lane(builder, rows[row], column) for row in pair for column in pair)
            first, second = (blend_lanes(builder, rows[row], _make_unit_row(row_type, row), pair) for row in pair)
            determinant = _subtract_products(builder, a, d, b, c)
            rows[k : k + 2] = pivots = [
                builder.fdiv(_subtract_products(builder, *factors), determinant)
                for factors in ((d, first, b, second), (a, second, c, first))
            ]
            for index, row in enumerate(rows):
                if index not in pair:
                    cleared = blend_lanes(builder, row, row_type(None), pair)
                    rows[index] = builder.fsub(cleared, combine_rows(builder, pivots, row, k), flags=FUSED)
        return pack_rows(builder, rows)

    return matrix(matrix), generate


@compile_subroutine
def _invert_dynamic(matrix: DynamicBlock) -> DynamicBlock:
    count, reduced, inverse = matrix.row_count, copy_block(matrix), make_dynamic_diagonal(matrix, 1.0)
    entries, stride = reduced.entries, reduced.stride
    for k in range(count):
        pivot, largest = k, 0.0
        for row in range(k, count):
            keep_loop_rolled()
            if abs(entries[row * stride + k]) > largest:
                pivot, largest = row, abs(entries[row * stride + k])
        scale = 1 / entries[pivot * stride + k]
        swap_and_scale_rows(reduced, k, scale, pivot)
        swap_and_scale_rows(inverse, k, scale, pivot)
        for row in range(count):
            factor = entries[row * stride + k]
            if factor and row != k:  # The carried copies have no impedance, so most factors are zero.
                subtract_row(reduced, row, factor, k)
                subtract_row(inverse, row, factor, k)
    return inverse


@define_kernel_function
def invert_block(matrix: Block) -> Any:
    """Invert a block. A static one has even size and needs no pivoting beyond its 2x2 diagonal blocks."""
    invert = _invert_static if is_static(matrix) else _invert_dynamic
    return lambda matrix: invert(matrix)


@intrinsic
def _eliminate_static(_: Any, matrix: Any, shift: Any, right: Any) -> Any:
    result = types.Tuple([BlockType(1, matrix.row_count), matrix, right, right, types.intp])

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        rows, solved = unpack_rows(builder, arguments[0]), unpack_rows(builder, arguments[2])
        row_type = rows[0].type
        for k, row in enumerate(rows):
            if isinstance(shift, BlockType):
                added = blend_lanes(builder, row_type(None), builder.extract_value(arguments[1], 0), range(k, k + 1))
            else:
                relative = builder.fmul(row, _make_unit_row(row_type, k, _RELATIVE_SHIFT), flags=FUSED)
                added = builder.fadd(relative, _make_unit_row(row_type, k, _ABSOLUTE_SHIFT), flags=FUSED)
            rows[k] = builder.fadd(row, added)
        ones = row_type([1.0] * row_type.count)
        pivots, upper, scaled = ones, [], []
        for k in range(len(rows)):
            pivot = broadcast_lane(builder, rows[k], k)
            multipliers = builder.fdiv(rows[k], pivot)
            pivots = blend_lanes(builder, pivots, rows[k], [k])
            upper.append(blend_lanes(builder, multipliers, row_type(None), range(k)))
            scaled.append(builder.fdiv(solved[k], pivot))
            for block, pivot_row in ((rows, multipliers), (solved, scaled[k])):
                for row in range(k + 1, len(rows)):
                    update = scale_by_lane(builder, pivot_row, rows[k], row)
                    block[row] = builder.fsub(block[row], update, flags=FUSED)
        blocks = [pack_rows(builder, block) for block in ([builder.fdiv(ones, pivots)], upper, solved, scaled)]
        return context.make_tuple(builder, result, [*blocks, _count_negative_lanes(builder, pivots)])

    return result(matrix, shift, right), generate


@compile_subroutine
def _eliminate_dynamic(matrix: Block, shift: Block, right: Block) -> tuple[Block, Block, Block, Block, int]:
    count, negative_count = matrix.row_count, 0
    reciprocals, upper, solved = allocate_block(matrix.arena, (1, count)), copy_block(matrix), copy_block(right)
    entries, stride = upper.entries, upper.stride
    for k in range(count):
        minimal_shift = matrix.entries[k * matrix.stride + k] * _RELATIVE_SHIFT + _ABSOLUTE_SHIFT
        entries[k * stride + k] += minimal_shift if shift is None else shift.entries[k]
        reciprocals.entries[k] = reciprocal = 1 / entries[k * stride + k]
        negative_count += entries[k * stride + k] < 0
        for row in range(k + 1, count):
            multiplier = entries[k * stride + row] * reciprocal
            subtract_row(upper, row, multiplier, k)
            subtract_row(solved, row, multiplier, k)
        for column in range(k):
            keep_loop_rolled()
            entries[k * stride + column] = 0.0
    scaled = scale_dynamic_rows(solved, reciprocals)
    return reciprocals, scale_dynamic_rows(upper, reciprocals), solved, scaled, negative_count


@define_kernel_function
def factor_symmetric(matrix: Block, shift: Block | None, right: Block) -> Any:
    """Factor ``matrix + diag(shift) = L D L^T`` without pivoting; ``matrix`` and ``right`` have one even size.

    ``shift`` is one row, or None for the minimal shift that makes a semidefinite matrix factorable.
    Return ``1 / diag(D)`` as one row, ``L^T``, ``L^-1 right``, ``D^-1 L^-1 right`` and the count of negative pivots.
    """
    eliminate = _eliminate_static if is_static(matrix) else _eliminate_dynamic
    return lambda matrix, shift, right: eliminate(matrix, shift, right)


@intrinsic
def substitute_forward(_: Any, upper: Any, right: Any) -> Any:
    """Return ``L^-1 right`` for static blocks, given the ``L^T`` of ``factor_symmetric``."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        factors, solved = (unpack_rows(builder, argument) for argument in arguments)
        for k, row in combinations(range(len(solved)), 2):
            solved[row] = builder.fsub(solved[row], scale_by_lane(builder, solved[k], factors[k], row), flags=FUSED)
        return pack_rows(builder, solved)

    return right(upper, right), generate
