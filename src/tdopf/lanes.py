"""A Numba SIMD vector with one power flow per lane. LLVM splits it on a CPU with narrower registers.

Lanes never interact, so a lane's values do not depend on its index or on the other lanes.
"""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model
from numpy.typing import DTypeLike

LANE_COUNT = 16
_ALIGNMENT_BYTES = 64
_INT32 = ir.IntType(32)
_MASK = ir.VectorType(ir.IntType(1), LANE_COUNT)


class _LanesType(types.Type):
    def __init__(self, dtype: Any) -> None:
        self.dtype = dtype
        super().__init__(f"Lanes({dtype})")


@register_model(_LanesType)
class _LanesModel(models.PrimitiveModel):
    def __init__(self, manager: Any, lanes_type: _LanesType) -> None:
        element = manager.lookup(lanes_type.dtype).get_value_type()
        super().__init__(manager, lanes_type, ir.VectorType(element, LANE_COUNT))


def allocate_lanes(dtype: DTypeLike, *shape: int, is_cleared: bool = True) -> np.ndarray:
    """Return an array of shape ``(*shape, LANE_COUNT)``, aligned to a cache line. With ``is_cleared``, it is zero."""
    size = int(np.prod(shape)) * LANE_COUNT * np.dtype(dtype).itemsize
    storage = (np.zeros if is_cleared else np.empty)(size + _ALIGNMENT_BYTES, np.uint8)
    start = -storage.ctypes.data % _ALIGNMENT_BYTES
    return storage[start : start + size].view(dtype).reshape(*shape, LANE_COUNT)


def _convert_operands(context: Any, builder: Any, values: Any, value_types: Any, lanes_type: _LanesType) -> list[Any]:
    """Broadcast the scalars among ``values``, and convert the vectors to the precision of ``lanes_type``."""
    vector, results = context.get_value_type(lanes_type), []
    for value, value_type in zip(values, value_types, strict=True):
        if value_type == lanes_type:
            results.append(value)
        elif isinstance(value_type, _LanesType):
            results.append((builder.fpext if lanes_type.dtype == types.float64 else builder.fptrunc)(value, vector))
        else:
            scalar = context.cast(builder, value, value_type, lanes_type.dtype)
            first = builder.insert_element(vector(ir.Undefined), scalar, _INT32(0))
            results.append(builder.shuffle_vector(first, first, ir.VectorType(_INT32, LANE_COUNT)([0] * LANE_COUNT)))
    return results


def _select_lanes_type(*value_types: Any) -> _LanesType:
    """Return the most precise of the vector types. Scalars do not count."""
    return max((each for each in value_types if isinstance(each, _LanesType)), key=lambda each: each.dtype.bitwidth)


def _get_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    array_type, index_type = signature.args[:2]
    data = context.make_array(array_type)(context, builder, arguments[0]).data
    vectors = builder.bitcast(data, context.get_value_type(_LanesType(array_type.dtype)).as_pointer())
    return builder.gep(vectors, [context.cast(builder, arguments[1], index_type, types.int64)])


def _call_llvm(builder: Any, name: str, value: Any, lanes_type: _LanesType) -> Any:
    full_name = f"llvm.{name}.v{LANE_COUNT}f{lanes_type.dtype.bitwidth}"
    function = cgutils.get_or_insert_function(builder.module, ir.FunctionType(value.type, [value.type]), full_name)
    return builder.call(function, [value])


@intrinsic
def load_lanes(_: Any, array: Any, index: Any) -> Any:
    """``index`` counts vectors from the start of the contiguous ``array``."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_pointer(context, builder, signature, arguments), align=4)

    return _LanesType(array.dtype)(array, index), generate


@intrinsic
def store_lanes(_: Any, array: Any, index: Any, value: Any) -> Any:
    """``value`` is a scalar, or a vector of either precision."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        (vector,) = _convert_operands(context, builder, arguments[2:], [value], _LanesType(array.dtype))
        builder.store(vector, _get_pointer(context, builder, signature, arguments), align=4)

    return types.none(array, index, value), generate


@intrinsic
def stream_lanes(_: Any, array: Any, index: Any, value: Any) -> Any:
    """A non-temporal ``store_lanes``, which does not read its cache line. ``array`` is from ``allocate_lanes``."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        (vector,) = _convert_operands(context, builder, arguments[2:], [value], _LanesType(array.dtype))
        store = builder.store(vector, _get_pointer(context, builder, signature, arguments), align=_ALIGNMENT_BYTES)
        store.set_metadata("nontemporal", builder.module.add_metadata([_INT32(1)]))

    return types.none(array, index, value), generate


@intrinsic
def prefetch_lanes(_: Any, array: Any, index: Any) -> Any:
    """Start to move the vector of ``load_lanes`` into the cache."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        start = builder.bitcast(_get_pointer(context, builder, signature, arguments), cgutils.voidptr_t)
        function_type = ir.FunctionType(ir.VoidType(), [start.type, _INT32, _INT32, _INT32])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        for offset in range(0, LANE_COUNT * array.dtype.bitwidth // 8, _ALIGNMENT_BYTES):
            builder.call(function, [builder.gep(start, [_INT32(offset)]), _INT32(0), _INT32(3), _INT32(1)])

    return types.none(array, index), generate


@intrinsic
def convert_lanes(_: Any, value: Any, array: Any) -> Any:
    """Return a scalar or a vector as a vector with the precision of ``array``."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _convert_operands(context, builder, arguments[:1], [value], signature.return_type)[0]

    return _LanesType(array.dtype)(value, array), generate


@intrinsic
def replace_lanes(_: Any, value: Any, bits: Any, replacement: Any) -> Any:
    """Return ``value`` with ``replacement`` in each lane whose bit is set in ``bits``."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        word = builder.trunc(context.cast(builder, arguments[1], bits, types.int64), ir.IntType(LANE_COUNT))
        (vector,) = _convert_operands(context, builder, arguments[2:], [replacement], value)
        return builder.select(builder.bitcast(word, _MASK), vector, arguments[0])

    return value(value, bits, replacement), generate


@intrinsic
def compare_greater(_: Any, left: Any, right: Any) -> Any:
    """Return one bit per lane."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = _convert_operands(context, builder, arguments, signature.args, _select_lanes_type(left, right))
        word = builder.bitcast(builder.fcmp_ordered(">", *operands), ir.IntType(LANE_COUNT))
        return builder.zext(word, ir.IntType(64))

    return types.int64(left, right), generate


@intrinsic
def compute_square_root(_: Any, value: Any) -> Any:
    return value(value), lambda _, builder, __, arguments: _call_llvm(builder, "sqrt", arguments[0], value)


@intrinsic
def update_max_norm(_: Any, norm: Any, value: Any) -> Any:
    """Return the larger of ``norm`` and ``abs(value)``. Compared as an integer, NaN is larger than any number."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = arguments[0], _call_llvm(builder, "fabs", arguments[1], value)
        words = ir.VectorType(ir.IntType(value.dtype.bitwidth), LANE_COUNT)
        return builder.select(builder.icmp_signed(">", *(builder.bitcast(each, words) for each in operands)), *operands)

    return value(value, value), generate


def _define_operator(python_operator: Callable[[Any, Any], Any], instruction: str) -> None:
    @intrinsic
    def apply_instruction(_: Any, left: Any, right: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            operands = _convert_operands(context, builder, arguments, signature.args, signature.return_type)
            return getattr(builder, instruction)(*operands, flags=("contract",))

        return _select_lanes_type(left, right)(left, right), generate

    @overload(python_operator, jit_options={"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True})
    def overload_operator(left, right):  # type: ignore[no-untyped-def]  # Numba compares it with the lambda's signature.
        if isinstance(left, _LanesType) or isinstance(right, _LanesType):
            return lambda left, right: apply_instruction(left, right)


for _pair in ((operator.add, "fadd"), (operator.sub, "fsub"), (operator.mul, "fmul"), (operator.truediv, "fdiv")):
    _define_operator(*_pair)
