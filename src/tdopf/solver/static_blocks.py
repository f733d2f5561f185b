"""Small dense matrices that live in SIMD registers, as a Numba value type with ``@``, ``+``, ``-`` and ``.T``.

A block has one vector per row, and its operations are unrolled. Kernels use it through ``blocks``.
"""

import itertools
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

Block = Any
Size = Any

_DOUBLE = ir.DoubleType()
_INDEX = ir.IntType(32)
# The broadcast entries of a larger block would not fit in the registers, so a product reads them from the stack.
_LARGEST_REGISTER_SIZE = 4
FUSED = ("contract",)


def make_size(count: int) -> Size:
    """Return a static size: a tuple, because its length is part of its Numba type."""
    return (False,) * count


ONE, TWO = make_size(1), make_size(2)


class BlockType(types.Type):
    def __init__(self, row_count: int, column_count: int) -> None:
        self.row_count, self.column_count = row_count, column_count
        super().__init__(f"Block{row_count}x{column_count}")


class _TransposedType(types.Type):
    """The transpose of a large block, represented by that block. Only the binary operators accept it."""

    def __init__(self, source: BlockType) -> None:
        self.source, self.row_count, self.column_count = source, source.column_count, source.row_count
        super().__init__(f"Transposed{source}")


@register_model(_TransposedType)
class _TransposedModel(models.PrimitiveModel):
    def __init__(self, manager: Any, block: _TransposedType) -> None:
        super().__init__(manager, block, manager.lookup(block.source).get_value_type())


@register_model(BlockType)
class _BlockModel(models.PrimitiveModel):
    def __init__(self, manager: Any, block: BlockType) -> None:
        super().__init__(manager, block, ir.ArrayType(ir.VectorType(_DOUBLE, block.column_count), block.row_count))


def unpack_rows(builder: Any, block: Any) -> list[Any]:
    return [builder.extract_value(block, index) for index in range(block.type.count)]


def pack_rows(builder: Any, rows: Sequence[Any]) -> Any:
    block = ir.ArrayType(rows[0].type, len(rows))(ir.Undefined)
    for index, row in enumerate(rows):
        block = builder.insert_value(block, row, index)
    return block


def pack_lanes(builder: Any, values: Sequence[Any]) -> Any:
    row = ir.VectorType(_DOUBLE, len(values))(ir.Undefined)
    for index, value in enumerate(values):
        row = builder.insert_element(row, value, _INDEX(index))
    return row


def get_lane(builder: Any, row: Any, index: int) -> Any:
    return builder.extract_element(row, _INDEX(index))


def shuffle_lanes(builder: Any, first: Any, second: Any, lanes: Sequence[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_INDEX, len(lanes))(list(lanes)))


def scale_by_lane(builder: Any, row: Any, factors: Any, lane: int) -> Any:
    """Emit ``row * factors[lane]``."""
    return builder.fmul(shuffle_lanes(builder, factors, factors, [lane] * row.type.count), row, flags=FUSED)


def combine_rows(builder: Any, rows: Sequence[Any], factors: Any, first_lane: int) -> Any:
    """Emit the sum of ``rows[k] * factors[first_lane + k]``."""
    total = scale_by_lane(builder, rows[0], factors, first_lane)
    for lane, row in enumerate(rows[1:], first_lane + 1):
        total = builder.fadd(total, scale_by_lane(builder, row, factors, lane), flags=FUSED)
    return total


def _get_row_pointers(context: Any, builder: Any, array_type: Any, arguments: Any, block: BlockType) -> list[Any]:
    array, offset, stride = arguments[:3]
    data = context.make_array(array_type)(context, builder, array).data
    pointer_type = ir.VectorType(_DOUBLE, block.column_count).as_pointer()
    starts = (builder.add(offset, builder.mul(stride, stride.type(row))) for row in range(block.row_count))
    return [builder.bitcast(builder.gep(data, [start]), pointer_type) for start in starts]


@intrinsic
def load_static(_: Any, array: Any, offset: Any, stride: Any, rows: Any, columns: Any) -> Any:
    width = 2 if isinstance(array.dtype, types.Complex) else 1
    stored = BlockType(rows.count, width * columns.count)

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        result = []
        for pointer in _get_row_pointers(context, builder, array, arguments, stored):
            row = builder.load(pointer, align=8, typ=ir.VectorType(_DOUBLE, stored.column_count))
            if width == 1:
                result.append(row)
                continue
            lanes = range(stored.column_count)
            result.append(shuffle_lanes(builder, row, builder.fneg(row), [k + k % 2 * len(lanes) for k in lanes]))
            result.append(shuffle_lanes(builder, row, row, [k ^ 1 for k in lanes]))
        return pack_rows(builder, result)

    return BlockType(width * rows.count, stored.column_count)(array, types.intp, types.intp, rows, columns), generate


@intrinsic
def store_static(_: Any, array: Any, offset: Any, stride: Any, block: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        pointers = _get_row_pointers(context, builder, array, arguments, block)
        for row, pointer in zip(unpack_rows(builder, arguments[3]), pointers, strict=True):
            builder.store(row, pointer, align=8)

    return types.none(array, types.intp, types.intp, block), generate


def _transpose_rows(builder: Any, rows: Sequence[Any]) -> list[Any]:
    return [pack_lanes(builder, [get_lane(builder, row, k) for row in rows]) for k in range(rows[0].type.count)]


def _unpack_operand(builder: Any, operand_type: Any, operand: Any) -> list[Any]:
    rows = unpack_rows(builder, operand)
    return _transpose_rows(builder, rows) if isinstance(operand_type, _TransposedType) else rows


def _define_operator(
    symbol: Callable[..., Any], are_compatible: Callable[..., bool], emit: Callable[..., Sequence[Any]]
) -> None:
    """Register an operator; ``emit`` maps the left operand's type and value and the right one's rows to rows."""
    operand_types = (BlockType, _TransposedType)

    def get_result(left: Any, right: Any) -> BlockType | None:
        if isinstance(left, operand_types) and isinstance(right, operand_types) and are_compatible(left, right):
            return BlockType(left.row_count, right.column_count)
        return None

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        right = _unpack_operand(builder, signature.args[1], arguments[1])
        return pack_rows(builder, emit(builder, signature.args[0], arguments[0], right))

    type_callable(symbol)(lambda _: get_result)
    for pair in itertools.product(operand_types, repeat=2):
        lower_builtin(symbol, *pair)(generate)


def _define_elementwise(symbol: Callable[..., Any], instruction: str) -> None:
    def emit(builder: Any, left_type: Any, left: Any, right: list[Any]) -> list[Any]:
        pairs = zip(_unpack_operand(builder, left_type, left), right, strict=True)
        return [getattr(builder, instruction)(*rows, flags=FUSED) for rows in pairs]

    _define_operator(
        symbol, lambda left, right: (left.row_count, left.column_count) == (right.row_count, right.column_count), emit
    )


def _spill_entries(builder: Any, rows: Sequence[Any]) -> list[Any]:
    """Store ``rows`` on the stack; return pointers to the entries, through which LLVM cannot forward the stores."""
    count = rows[0].type.count
    stride = count + -count % 8
    memory = cgutils.alloca_once(builder, _DOUBLE, size=len(rows) * stride)
    memory.align = 64
    for index, row in enumerate(rows):
        padded = shuffle_lanes(builder, row, row.type(ir.Undefined), [min(k, count) for k in range(stride)])
        pointer = builder.bitcast(builder.gep(memory, [_INDEX(index * stride)]), padded.type.as_pointer())
        builder.store(padded, pointer, align=64)
    opaque = builder.asm(ir.FunctionType(memory.type, [memory.type]), "", "=r,0", [memory], side_effect=True)
    return [[builder.gep(opaque, [_INDEX(index * stride + k)]) for k in range(count)] for index in range(len(rows))]


def _emit_product(builder: Any, left_type: Any, left: Any, right: list[Any]) -> list[Any]:
    if left_type.column_count <= _LARGEST_REGISTER_SIZE:
        return [combine_rows(builder, right, factors, 0) for factors in _unpack_operand(builder, left_type, left)]
    pointers, result = _spill_entries(builder, unpack_rows(builder, left)), []
    for factors in zip(*pointers, strict=True) if isinstance(left_type, _TransposedType) else pointers:
        total = None
        for pointer, row in zip(factors, right, strict=True):
            term = scale_by_lane(builder, row, pack_lanes(builder, [builder.load(pointer, typ=_DOUBLE)]), 0)
            total = term if total is None else builder.fadd(total, term, flags=FUSED)
        result.append(total)
    return result


_define_elementwise(operator.add, "fadd")
_define_elementwise(operator.sub, "fsub")
_define_operator(operator.matmul, lambda left, right: left.column_count == right.row_count, _emit_product)


@type_callable(operator.mul)
def _get_scaling_typer(_: Any) -> Any:
    return lambda factor, block: block if factor == types.float64 and isinstance(block, BlockType) else None


@lower_builtin(operator.mul, types.float64, BlockType)
def _emit_scaling(_: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    factor = pack_lanes(builder, arguments[:1])
    return pack_rows(builder, [scale_by_lane(builder, row, factor, 0) for row in unpack_rows(builder, arguments[1])])


@infer_getattr
class _BlockAttributes(AttributeTemplate):
    key = BlockType

    def resolve_T(self, block: BlockType) -> Any:  # noqa: N802
        is_large = block.row_count > _LARGEST_REGISTER_SIZE
        return _TransposedType(block) if is_large else BlockType(block.column_count, block.row_count)


@lower_getattr(BlockType, "T")
def _emit_transpose(_: Any, builder: Any, block_type: BlockType, block: Any) -> Any:
    if block_type.row_count > _LARGEST_REGISTER_SIZE:
        return block
    return pack_rows(builder, _transpose_rows(builder, unpack_rows(builder, block)))


@intrinsic
def make_static_diagonal(_: Any, template: Any, diagonal: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        rows, columns = range(template.row_count), range(template.column_count)
        values = [[arguments[1] if row == column else _DOUBLE(-0.0) for column in columns] for row in rows]
        return pack_rows(builder, [pack_lanes(builder, row) for row in values])

    return template(template, types.float64), generate


@intrinsic
def add_to_first_static(_: Any, block: Any, addend: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        rows = unpack_rows(builder, arguments[0])
        for index, row in enumerate(unpack_rows(builder, arguments[1])):
            rows[index] = builder.fadd(rows[index], row, flags=FUSED)
        return pack_rows(builder, rows)

    return block(block, addend), generate
