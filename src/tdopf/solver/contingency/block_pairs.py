"""Two 2x2 blocks in one SIMD vector. In memory, a *pair* is eight consecutive float64 values, each block by row."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic, models, register_model

from tdopf.lanes import allocate_lanes
from tdopf.model.arrays import FloatArray

PAIR_LENGTH = 8
_VECTOR = ir.VectorType(ir.DoubleType(), PAIR_LENGTH)
_FUSED = ("contract",)
_DIAGONAL, _OFF_DIAGONAL = (0, 0, 3, 3, 4, 4, 7, 7), (1, 1, 2, 2, 5, 5, 6, 6)
_SWAPPED_ROWS = (2, 3, 0, 1, 6, 7, 4, 5)
_MIRRORED = (4, 6, 5, 7, 0, 2, 1, 3)


class _PairType(types.Type):
    def __init__(self) -> None:
        super().__init__("BlockPair")


@register_model(_PairType)
class _PairModel(models.PrimitiveModel):
    def __init__(self, manager: Any, pair_type: _PairType) -> None:
        super().__init__(manager, pair_type, _VECTOR)


_PAIR = _PairType()


def allocate_pairs(count: int) -> FloatArray:
    """Return zeros of shape ``(count, PAIR_LENGTH)``, aligned to a cache line."""
    return allocate_lanes(np.float64, (count + 1) // 2).reshape(-1, PAIR_LENGTH)[:count]


def _get_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    array_type, index_type = signature.args[:2]
    pairs = builder.bitcast(context.make_array(array_type)(context, builder, arguments[0]).data, _VECTOR.as_pointer())
    return builder.gep(pairs, [context.cast(builder, arguments[1], index_type, types.int64)])


def _permute_values(builder: Any, pair: Any, order: Sequence[int]) -> Any:
    return builder.shuffle_vector(pair, pair, ir.VectorType(ir.IntType(32), PAIR_LENGTH)(list(order)))


def _list_product_terms(builder: Any, left: Any, right: Any) -> list[Any]:
    factors = (_DIAGONAL, right), (_OFF_DIAGONAL, _permute_values(builder, right, _SWAPPED_ROWS))
    return [builder.fmul(_permute_values(builder, left, order), rows, flags=_FUSED) for order, rows in factors]


@intrinsic
def load_pair(_: Any, pairs: Any, index: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_pointer(context, builder, signature, arguments), align=8)

    return _PAIR(pairs, index), generate


@intrinsic
def store_pair(_: Any, pairs: Any, index: Any, pair: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _get_pointer(context, builder, signature, arguments), align=8)

    return types.none(pairs, index, pair), generate


@intrinsic
def create_zero_pair(_: Any) -> Any:
    return _PAIR(), lambda *_: _VECTOR(None)


@intrinsic
def create_mirrored_pair(_: Any, block: Any) -> Any:
    """Return (``block``, its transpose). ``block`` is a tuple of four float64 values."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pair = _VECTOR(ir.Undefined)
        for position, index in enumerate((0, 1, 2, 3, 0, 2, 1, 3)):
            pair = builder.insert_element(pair, builder.extract_value(arguments[0], index), ir.IntType(32)(position))
        return pair

    return _PAIR(block), generate


@intrinsic
def get_first_block(_: Any, pair: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values = [builder.extract_element(arguments[0], ir.IntType(32)(index)) for index in range(4)]
        return context.make_tuple(builder, signature.return_type, values)

    return types.UniTuple(types.float64, 4)(pair), generate


@intrinsic
def mirror_pair(_: Any, pair: Any) -> Any:
    """Return (the transpose of the second block, the transpose of the first block)."""
    return _PAIR(pair), lambda _, builder, __, arguments: _permute_values(builder, arguments[0], _MIRRORED)


@intrinsic
def add_pairs(_: Any, left: Any, right: Any) -> Any:
    return _PAIR(left, right), lambda _, builder, __, arguments: builder.fadd(*arguments)


@intrinsic
def multiply_pairs(_: Any, left: Any, right: Any) -> Any:
    """Return the matrix product of the first blocks, and that of the second blocks."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.fadd(*_list_product_terms(builder, *arguments), flags=_FUSED)

    return _PAIR(left, right), generate


@intrinsic
def subtract_pair_product(_: Any, total: Any, left: Any, right: Any) -> Any:
    """Return ``total - multiply_pairs(left, right)``."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        first, second = _list_product_terms(builder, *arguments[1:])
        return builder.fsub(builder.fsub(arguments[0], first, flags=_FUSED), second, flags=_FUSED)

    return _PAIR(total, left, right), generate
