"""Small dense matrices that live in SIMD registers, as a Numba value type with ``@``, ``+``, ``-`` and ``.T``.

A block has one vector per row, and its operations are unrolled. Kernels use it through ``blocks``.
"""

import operator
from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.extending import (
    infer_getattr,
    intrinsic,
    lower_builtin,
    lower_getattr,
    models,
    register_model,
    type_callable,
)

from tdopf.solver.linalg.compilation import compile_inline

Block = Any
Size = Any
Pointer = Any

_DOUBLE = ir.DoubleType()
_INDEX = ir.IntType(32)
# The broadcast entries of a larger block would not fit in the registers, so a product reads them from the stack.
_LARGEST_REGISTER_SIZE = 4
FUSED = ("contract",)
VECTOR_LENGTH = 8


def make_size(count: int) -> Size:
    """Return a static size: a tuple, because its length is part of its Numba type."""
    return (False,) * count


ONE, TWO, FOUR, VECTOR = make_size(1), make_size(2), make_size(4), make_size(VECTOR_LENGTH)


@compile_inline
def count_lanes(column_count: int) -> int:
    """Return the length of the vector that holds a row. Its padding never affects the other lanes."""
    if column_count <= 2:
        return column_count
    return 4 if column_count <= 4 else (column_count + VECTOR_LENGTH - 1) & -VECTOR_LENGTH


class _MatrixType(types.Type):
    def __init__(self, row_count: int, column_count: int) -> None:
        self.row_count, self.column_count = row_count, column_count
        super().__init__(f"{type(self).__name__}{row_count}x{column_count}")


class BlockType(_MatrixType):
    @property
    def row_type(self) -> Any:
        return ir.VectorType(_DOUBLE, count_lanes(self.column_count))


class _TransposedType(_MatrixType):
    """The transpose of a large block, represented by that block. It can only be the left operand of ``@``."""


class _ViewType(_MatrixType):
    """A matrix in memory, as a pointer and two strides. It can only be the left operand of ``@``."""


@register_model(BlockType)
class _BlockModel(models.PrimitiveModel):
    def __init__(self, manager: Any, block: BlockType) -> None:
        super().__init__(manager, block, ir.ArrayType(block.row_type, block.row_count))


@register_model(_TransposedType)
class _TransposedModel(models.PrimitiveModel):
    def __init__(self, manager: Any, block: _TransposedType) -> None:
        source = BlockType(block.column_count, block.row_count)
        super().__init__(manager, block, manager.lookup(source).get_value_type())


@register_model(_ViewType)
class _ViewModel(models.StructModel):
    def __init__(self, manager: Any, view: _ViewType) -> None:
        strides = [("row_stride", types.intp), ("column_stride", types.intp)]
        super().__init__(manager, view, [("entries", types.CPointer(types.float64)), *strides])


def unpack_rows(builder: Any, block: Any) -> list[Any]:
    return [builder.extract_value(block, index) for index in range(block.type.count)]


def pack_rows(builder: Any, rows: Sequence[Any]) -> Any:
    return cgutils.pack_array(builder, rows)


def pack_lanes(builder: Any, values: Sequence[Any]) -> Any:
    row = ir.VectorType(_DOUBLE, count_lanes(len(values)))(None)
    for index, value in enumerate(values):
        row = builder.insert_element(row, value, _INDEX(index))
    return row


def get_lane(builder: Any, row: Any, index: int) -> Any:
    return builder.extract_element(row, _INDEX(index))


def shuffle_lanes(builder: Any, first: Any, second: Any, lanes: Sequence[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_INDEX, len(lanes))(list(lanes)))


def blend_lanes(builder: Any, row: Any, replacement: Any, replaced: Sequence[int]) -> Any:
    count = row.type.count
    return shuffle_lanes(builder, row, replacement, [k + count * (k in replaced) for k in range(count)])


def broadcast_lane(builder: Any, row: Any, lane: int) -> Any:
    return shuffle_lanes(builder, row, row, [lane] * row.type.count)


def scale_by_lane(builder: Any, row: Any, factors: Any, lane: int) -> Any:
    """Emit ``row * factors[lane]``."""
    return builder.fmul(shuffle_lanes(builder, factors, factors, [lane] * row.type.count), row, flags=FUSED)


def _sum_rows(builder: Any, rows: Sequence[Any]) -> Any:
    total = rows[0]
    for row in rows[1:]:
        total = builder.fadd(total, row, flags=FUSED)
    return total


def combine_rows(builder: Any, rows: Sequence[Any], factors: Any, first_lane: int) -> Any:
    """Emit the sum of ``rows[k] * factors[first_lane + k]``."""
    return _sum_rows(builder, [scale_by_lane(builder, row, factors, k) for k, row in enumerate(rows, first_lane)])


def emit_pointer(context: Any, builder: Any, array_type: Any, arguments: Any) -> Any:
    """Emit the address of an element; ``arguments`` start with an array or a pointer, and an offset."""
    array, offset = arguments[:2]
    data = (
        context.make_array(array_type)(context, builder, array).data if isinstance(array_type, types.Array) else array
    )
    return builder.gep(data, [offset])


def _advance_pointer(builder: Any, pointer: Any, stride: Any, count: int) -> Any:
    return builder.gep(pointer, [builder.mul(stride, stride.type(count))])


@intrinsic
def get_pointer(_: Any, array: Any, offset: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return emit_pointer(context, builder, array, arguments)

    return types.CPointer(array.dtype)(array, types.intp), generate


def _load_row(builder: Any, pointer: Any, count: int) -> Any:
    row_type = ir.VectorType(_DOUBLE, count_lanes(count))
    pointer = builder.bitcast(pointer, row_type.as_pointer())
    if count == row_type.count:
        return builder.load(pointer, align=8, typ=row_type)
    mask = ir.VectorType(ir.IntType(1), row_type.count)([int(k < count) for k in range(row_type.count)])
    signature = ir.FunctionType(row_type, [pointer.type, _INDEX, mask.type, row_type])
    load = builder.module.declare_intrinsic(f"llvm.masked.load.v{row_type.count}f64.p0", fnty=signature)
    return builder.call(load, [pointer, _INDEX(8), mask, row_type(None)])


def _expand_complex_row(builder: Any, row: Any, *, conjugates: bool) -> list[Any]:
    lanes, negated = range(row.type.count), builder.fneg(row)
    if conjugates:
        return [row, shuffle_lanes(builder, negated, row, [(k ^ 1) + k % 2 * len(lanes) for k in lanes])]
    return [blend_lanes(builder, row, negated, lanes[1::2]), shuffle_lanes(builder, row, row, [k ^ 1 for k in lanes])]


@intrinsic
def load_static(_: Any, array: Any, offset: Any, stride: Any, rows: Any, columns: Any) -> Any:
    width = 2 if isinstance(array.dtype, types.Complex) else 1
    block = BlockType(width * rows.count, width * columns.count)

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        start, result = emit_pointer(context, builder, array, arguments), []
        for index in range(rows.count):
            row = _load_row(builder, _advance_pointer(builder, start, arguments[2], index), block.column_count)
            result += [row] if width == 1 else _expand_complex_row(builder, row, conjugates=False)
        return pack_rows(builder, result)

    return block(array, types.intp, types.intp, rows, columns), generate


@intrinsic
def load_static_adjoint(_: Any, array: Any, offset: Any, size: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        start, result = emit_pointer(context, builder, array, arguments), []
        for column in range(size.count):
            indices = range(column, size.count**2, size.count)
            pairs = [_load_row(builder, builder.gep(start, [_INDEX(index)]), 2) for index in indices]
            row = pack_lanes(builder, [get_lane(builder, pair, part) for pair in pairs for part in range(2)])
            result += _expand_complex_row(builder, row, conjugates=True)
        return pack_rows(builder, result)

    return BlockType(2 * size.count, 2 * size.count)(array, types.intp, size), generate


@intrinsic
def view_static(_: Any, array: Any, offset: Any, stride: Any, size: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        members = [emit_pointer(context, builder, array, arguments), arguments[2], arguments[2].type(1)]
        return cgutils.make_anonymous_struct(builder, members)

    return _ViewType(size.count, size.count)(array, types.intp, types.intp, size), generate


@intrinsic
def store_static(_: Any, array: Any, offset: Any, stride: Any, block: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        start = emit_pointer(context, builder, array, arguments)
        row_type = ir.VectorType(context.get_value_type(array.dtype), block.row_type.count)
        for index, row in enumerate(unpack_rows(builder, arguments[3])):
            pointer = builder.bitcast(_advance_pointer(builder, start, arguments[2], index), row_type.as_pointer())
            builder.store(builder.fptrunc(row, row_type), pointer, align=array.dtype.bitwidth // 8)

    return types.none(array, types.intp, types.intp, block), generate


def _define_elementwise(symbol: Callable[..., Any], instruction: str) -> None:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        pairs = zip(*(unpack_rows(builder, argument) for argument in arguments), strict=True)
        return pack_rows(builder, [getattr(builder, instruction)(*rows, flags=FUSED) for rows in pairs])

    type_callable(symbol)(lambda _: lambda left, right: left if isinstance(left, BlockType) and left == right else None)
    lower_builtin(symbol, BlockType, BlockType)(generate)


_define_elementwise(operator.add, "fadd")
_define_elementwise(operator.sub, "fsub")
_define_elementwise(operator.mul, "fmul")


def _spill_rows(builder: Any, rows: Sequence[Any]) -> list[Any]:
    """Store ``rows`` on the stack; return the members of a view through which LLVM cannot forward the stores."""
    stride = rows[0].type.count
    memory = cgutils.alloca_once(builder, _DOUBLE, size=len(rows) * stride)
    memory.align = 64
    for index, row in enumerate(rows):
        builder.store(row, builder.bitcast(builder.gep(memory, [_INDEX(index * stride)]), row.type.as_pointer()), 8)
    opaque = builder.asm(ir.FunctionType(memory.type, [memory.type]), "", "=r,0", [memory], side_effect=True)
    return [opaque, _INDEX(stride), _INDEX(1)]


@type_callable(operator.matmul)
def _get_product_typer(_: Any) -> Any:
    def get_result(left: Any, right: Any) -> BlockType | None:
        if isinstance(left, _MatrixType) and isinstance(right, BlockType) and left.column_count == right.row_count:
            return BlockType(left.row_count, right.column_count)
        return None

    return get_result


@lower_builtin(operator.matmul, _MatrixType, BlockType)
def _emit_product(_: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    left_type, right = signature.args[0], unpack_rows(builder, arguments[1])
    view = None
    if isinstance(left_type, _ViewType):
        view = cgutils.unpack_tuple(builder, arguments[0], 3)
    elif left_type.column_count > _LARGEST_REGISTER_SIZE:
        view = _spill_rows(builder, unpack_rows(builder, arguments[0]))

    def emit_term(row: int, column: int) -> Any:
        first, second = (column, row) if isinstance(left_type, _TransposedType) else (row, column)
        if view is None:
            return scale_by_lane(builder, right[column], builder.extract_value(arguments[0], first), second)
        pointer = _advance_pointer(builder, _advance_pointer(builder, view[0], view[1], first), view[2], second)
        return scale_by_lane(builder, right[column], pack_lanes(builder, [builder.load(pointer, typ=_DOUBLE)]), 0)

    rows, columns = range(left_type.row_count), range(left_type.column_count)
    return pack_rows(builder, [_sum_rows(builder, [emit_term(row, column) for column in columns]) for row in rows])


@type_callable(operator.mul)
def _get_scaling_typer(_: Any) -> Any:
    return lambda factor, block: block if factor == types.float64 and isinstance(block, BlockType) else None


@lower_builtin(operator.mul, types.float64, BlockType)
def _emit_scaling(_: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    factor = pack_lanes(builder, arguments[:1])
    return pack_rows(builder, [scale_by_lane(builder, row, factor, 0) for row in unpack_rows(builder, arguments[1])])


@infer_getattr
class _MatrixAttributes(AttributeTemplate):
    key = _MatrixType

    def resolve_T(self, matrix: _MatrixType) -> Any:  # noqa: N802
        if matrix.row_count != matrix.column_count or isinstance(matrix, _TransposedType):
            return None
        is_large_block = isinstance(matrix, BlockType) and matrix.row_count > _LARGEST_REGISTER_SIZE
        return _TransposedType(matrix.column_count, matrix.row_count) if is_large_block else matrix


@lower_getattr(_MatrixType, "T")
def _emit_transpose(_: Any, builder: Any, matrix_type: _MatrixType, matrix: Any) -> Any:
    if isinstance(matrix_type, BlockType):
        is_large = matrix_type.row_count > _LARGEST_REGISTER_SIZE
        return matrix if is_large else pack_rows(builder, _transpose_rows(builder, unpack_rows(builder, matrix)))
    return cgutils.make_anonymous_struct(builder, [builder.extract_value(matrix, index) for index in (0, 2, 1)])


def _transpose_rows(builder: Any, rows: Sequence[Any]) -> list[Any]:
    """Transpose the leading square by swapping the off-diagonal tiles of size 1, 2, 4 and so on."""
    count = rows[0].type.count
    result = [*rows, *[rows[0].type(None)] * (count - len(rows))]
    for level in range((len(rows) - 1).bit_length()):
        tile = 1 << level
        lanes = [k + count - tile if k & tile else k for k in range(count)]
        result = [
            shuffle_lanes(builder, result[row & ~tile], result[row | tile], [k + (row & tile) for k in lanes])
            for row in range(count)
        ]
    return result[: len(rows)]


@intrinsic
def transpose_static(_: Any, block: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return pack_rows(builder, _transpose_rows(builder, unpack_rows(builder, arguments[0])))

    return block(block), generate


@intrinsic
def symmetrize_static(_: Any, block: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        rows, result = unpack_rows(builder, arguments[0]), []
        for row, column in zip(rows, _transpose_rows(builder, rows), strict=True):
            total = builder.fadd(row, blend_lanes(builder, row, column, range(len(rows))))
            result.append(builder.fmul(total, row.type([0.5] * row.type.count)))
        return pack_rows(builder, result)

    return block(block), generate


@intrinsic
def resize_static(_: Any, block: Any, columns: Any) -> Any:
    result = BlockType(block.row_count, columns.count)
    kept_count = block.column_count if columns.count > block.column_count else block.row_type.count

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        lanes = [k if k < kept_count else block.row_type.count for k in range(result.row_type.count)]
        rows = unpack_rows(builder, arguments[0])
        return pack_rows(builder, [shuffle_lanes(builder, row, row.type(None), lanes) for row in rows])

    return result(block, columns), generate


@intrinsic
def make_static_diagonal(_: Any, template: Any, diagonal: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        rows, zero = range(template.row_count), template.row_type(None)
        return pack_rows(builder, [builder.insert_element(zero, arguments[1], _INDEX(row)) for row in rows])

    return template(template, types.float64), generate


@intrinsic
def make_unit_row(_: Any, columns: Any, column: Any) -> Any:
    block = BlockType(1, columns.count)

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        row_type, count = block.row_type, block.row_type.count
        selected = pack_lanes(builder, [builder.sitofp(arguments[1], _DOUBLE)] * count)
        is_selected = builder.fcmp_ordered("==", selected, row_type([float(lane) for lane in range(count)]))
        return pack_rows(builder, [builder.select(is_selected, row_type([1.0] * count), row_type(None))])

    return block(columns, types.intp), generate


@intrinsic
def scale_static_rows(_: Any, block: Any, factors: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        rows, (lanes,) = (unpack_rows(builder, argument) for argument in arguments)
        return pack_rows(builder, [scale_by_lane(builder, row, lanes, k) for k, row in enumerate(rows)])

    return block(block, factors), generate


@intrinsic
def add_static_right_side(_: Any, block: Any, addend: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        (lanes,), result = unpack_rows(builder, arguments[1]), []
        unit = block.row_type([float(k == block.row_count) for k in range(block.row_type.count)])
        for k, row in enumerate(unpack_rows(builder, arguments[0])):
            result.append(builder.fadd(row, scale_by_lane(builder, unit, lanes, k), flags=FUSED))
        return pack_rows(builder, result)

    return block(block, addend), generate
