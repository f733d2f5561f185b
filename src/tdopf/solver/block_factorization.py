"""Inversion and LDL^T factorization of blocks, static or dynamic. A singular block yields non-finite values."""

from typing import Any

from numba import types
from numba.extending import intrinsic, register_jitable

from tdopf.solver.blocks import define_kernel_function
from tdopf.solver.dynamic_blocks import (
    DynamicBlock,
    make_dynamic_diagonal,
    make_zero_block,
    scale_dynamic,
    subtract_row,
    swap_and_scale_rows,
)
from tdopf.solver.static_blocks import (
    FUSED,
    Block,
    BlockType,
    combine_rows,
    get_lane,
    pack_lanes,
    pack_rows,
    scale_by_lane,
    shuffle_lanes,
    unpack_rows,
)

# These keep the pivots of a singular semidefinite matrix above its rounding errors.
_RELATIVE_SHIFT = 1e-14
_ABSOLUTE_SHIFT = 1e-40


def _blend_lanes(builder: Any, row: Any, replacement: Any, replaced: range) -> Any:
    count = row.type.count
    return shuffle_lanes(builder, row, replacement, [k + count * (k in replaced) for k in range(count)])


def _make_unit_row(row_type: Any, lane: int, value: float = 1.0) -> Any:
    return row_type([value * (k == lane) for k in range(row_type.count)])


@intrinsic
def _invert_static(_: Any, matrix: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        # In-place Gauss-Jordan elimination with 2x2 pivots, each of which represents one complex number.
        rows = unpack_rows(builder, arguments[0])
        row_type = rows[0].type
        for k in range(0, len(rows), 2):
            pair = range(k, k + 2)
            a, b, c, d = (get_lane(builder, rows[row], column) for row in pair for column in pair)
            determinant = builder.fsub(builder.fmul(a, d), builder.fmul(b, c))
            adjugate = pack_lanes(builder, [d, builder.fneg(b), builder.fneg(c), a])
            inverse = builder.fdiv(adjugate, pack_lanes(builder, [determinant] * 4))
            augmented = [_blend_lanes(builder, rows[row], _make_unit_row(row_type, row), pair) for row in pair]
            rows[k : k + 2] = pivots = [combine_rows(builder, augmented, inverse, lane) for lane in (0, 2)]
            for index, row in enumerate(rows):
                if index not in pair:
                    cleared = _blend_lanes(builder, row, row_type(None), pair)
                    rows[index] = builder.fsub(cleared, combine_rows(builder, pivots, row, k), flags=FUSED)
        return pack_rows(builder, rows)

    return matrix(matrix), generate


@register_jitable(error_model="numpy")
def _invert_dynamic(matrix: DynamicBlock) -> DynamicBlock:
    count, result = matrix.row_count, make_dynamic_diagonal(matrix, 1.0)
    reduced, inverse = scale_dynamic(1.0, matrix).entries, result.entries
    for k in range(count):
        pivot = k
        for row in range(k, count):
            if abs(reduced[row, k]) > abs(reduced[pivot, k]):
                pivot = row
        scale = 1 / reduced[pivot, k]
        swap_and_scale_rows(reduced, k, scale, pivot)
        swap_and_scale_rows(inverse, k, scale, pivot)
        for row in range(count):
            factor = reduced[row, k] * (row != k)
            if factor:  # The carried copies have no impedance, so most factors are zero.
                subtract_row(reduced, row, factor, k)
                subtract_row(inverse, row, factor, k)
    return result


@define_kernel_function
def invert_block(matrix: Block) -> Any:
    """Invert a block. A static one has even size and needs no pivoting beyond its 2x2 diagonal blocks."""
    invert = _invert_static if isinstance(matrix, BlockType) else _invert_dynamic
    return lambda matrix: invert(matrix)


@intrinsic
def _eliminate_static(_: Any, matrix: Any, shift: Any, right: Any) -> Any:
    result = types.Tuple([BlockType(1, matrix.row_count), matrix, right, right, types.intp])

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        rows, solved = unpack_rows(builder, arguments[0]), unpack_rows(builder, arguments[2])
        row_type = rows[0].type
        for k, row in enumerate(rows):
            if isinstance(shift, BlockType):
                added = _blend_lanes(builder, row_type(None), builder.extract_value(arguments[1], 0), range(k, k + 1))
            else:
                relative = builder.fmul(row, _make_unit_row(row_type, k, _RELATIVE_SHIFT), flags=FUSED)
                added = builder.fadd(relative, _make_unit_row(row_type, k, _ABSOLUTE_SHIFT), flags=FUSED)
            rows[k] = builder.fadd(row, added)
        reciprocals, upper, scaled = [], [], []
        negative_count = context.get_constant(types.intp, 0)
        for k in range(len(rows)):
            pivot = get_lane(builder, rows[k], k)
            reciprocals.append(builder.fdiv(pivot.type(1.0), pivot))
            reciprocal = pack_lanes(builder, reciprocals[-1:])
            multipliers = scale_by_lane(builder, rows[k], reciprocal, 0)
            upper.append(_blend_lanes(builder, multipliers, row_type(None), range(k)))
            scaled.append(scale_by_lane(builder, solved[k], reciprocal, 0))
            is_negative = builder.fcmp_ordered("<", pivot, pivot.type(0.0))
            negative_count = builder.add(negative_count, builder.zext(is_negative, negative_count.type))
            for block in (rows, solved):
                for row in range(k + 1, len(rows)):
                    update = scale_by_lane(builder, block[k], multipliers, row)
                    block[row] = builder.fsub(block[row], update, flags=FUSED)
        blocks = [pack_rows(builder, block) for block in ([pack_lanes(builder, reciprocals)], upper, solved, scaled)]
        return context.make_tuple(builder, result, [*blocks, negative_count])

    return result(matrix, shift, right), generate


@register_jitable(error_model="numpy")
def _eliminate_dynamic(matrix: Block, shift: Block, right: Block) -> tuple[Block, Block, Block, Block, int]:
    count, negative_count = matrix.row_count, 0
    reciprocals, upper, solved = (
        make_zero_block(matrix.arena, 1, count),
        scale_dynamic(1.0, matrix),
        scale_dynamic(1.0, right),
    )
    original, reduced, solved_rows, factors = matrix.entries, upper.entries, solved.entries, reciprocals.entries
    for k in range(count):
        reduced[k, k] += original[k, k] * _RELATIVE_SHIFT + _ABSOLUTE_SHIFT if shift is None else shift.entries[0, k]
        factors[0, k] = 1 / reduced[k, k]
        negative_count += reduced[k, k] < 0
        for row in range(k + 1, count):
            multiplier = reduced[k, row] * factors[0, k]
            subtract_row(reduced, row, multiplier, k)
            subtract_row(solved_rows, row, multiplier, k)
        reduced[k, :k] = 0.0
    scaled = scale_dynamic(1.0, solved)
    for entries in (reduced, scaled.entries):
        for k in range(count):
            swap_and_scale_rows(entries, k, factors[0, k], k)
    return reciprocals, upper, solved, scaled, negative_count


@define_kernel_function
def factor_symmetric(matrix: Block, shift: Block | None, right: Block) -> Any:
    """Factor ``matrix + diag(shift) = L D L^T`` without pivoting; ``matrix`` and ``right`` have one even size.

    ``shift`` is one row, or None for the minimal shift that makes a semidefinite matrix factorable.
    Return ``1 / diag(D)`` as one row, ``L^T``, ``L^-1 right``, ``D^-1 L^-1 right`` and the count of negative pivots.
    """
    eliminate = _eliminate_static if isinstance(matrix, BlockType) else _eliminate_dynamic
    return lambda matrix, shift, right: eliminate(matrix, shift, right)
