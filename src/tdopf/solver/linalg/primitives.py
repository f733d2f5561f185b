"""Operations that Numba would compile to scalar code, emitted in a form that uses SIMD instructions.

They exist only inside kernels. An index counts elements of a C-contiguous array and is not bounds-checked.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from tdopf.solver.linalg.static_blocks import (
    FUSED,
    VECTOR_LENGTH,
    emit_pointer,
    get_lane,
    pack_lanes,
    scale_by_lane,
    shuffle_lanes,
)

_PAIR = ir.VectorType(ir.DoubleType(), 2)


def _get_pair_pointer(context: Any, builder: Any, array_type: Any, arguments: Any) -> Any:
    return builder.bitcast(emit_pointer(context, builder, array_type, arguments), _PAIR.as_pointer())


def _convert_to_pair(builder: Any, value: Any) -> Any:
    return pack_lanes(builder, [builder.extract_value(value, part) for part in range(2)])


def _convert_to_complex(context: Any, builder: Any, pair: Any) -> Any:
    value = context.make_complex(builder, types.complex128)
    value.real, value.imag = get_lane(builder, pair, 0), get_lane(builder, pair, 1)
    return value._getvalue()


@intrinsic
def get_complex(_: Any, array: Any, index: Any) -> Any:
    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        pointer = _get_pair_pointer(context, builder, array, arguments)
        return _convert_to_complex(context, builder, builder.load(pointer, align=8, typ=_PAIR))

    return types.complex128(array, types.intp), generate


def _define_store(*, accumulates: bool) -> Any:
    @intrinsic
    def store_complex(_: Any, array: Any, index: Any, value: Any) -> Any:
        def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
            pointer = _get_pair_pointer(context, builder, array, arguments)
            pair = _convert_to_pair(builder, arguments[2])
            if accumulates:
                pair = builder.fadd(builder.load(pointer, align=8, typ=_PAIR), pair, flags=FUSED)
            builder.store(pair, pointer, align=8)

        return types.none(array, types.intp, types.complex128), generate

    return store_complex


set_complex, add_complex = _define_store(accumulates=False), _define_store(accumulates=True)


@intrinsic
def clear_range(_: Any, array: Any, start: Any, count: Any) -> Any:
    """Set ``count`` elements of a real array to zero."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        byte_count = builder.mul(arguments[2], arguments[2].type(array.dtype.bitwidth // 8))
        cgutils.memset(builder, emit_pointer(context, builder, array, arguments), byte_count, 0)

    return types.none(array, types.intp, types.intp), generate


@intrinsic
def clear_vectors(_: Any, array: Any, start: Any, count: Any) -> Any:
    """Set a multiple of eight elements to zero. For more than 64, ``clear_range`` would call ``memset``."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        vector, count = ir.VectorType(ir.DoubleType(), VECTOR_LENGTH), arguments[2]
        first = builder.bitcast(emit_pointer(context, builder, array, arguments), vector.as_pointer())
        # LLVM would turn stores of a constant back into memset.
        bits = builder.asm(ir.FunctionType(count.type, [count.type]), "", "=r,0", [count.type(0)], side_effect=False)
        zero = pack_lanes(builder, [builder.bitcast(bits, vector.element)] * VECTOR_LENGTH)
        with cgutils.for_range(builder, builder.udiv(count, count.type(VECTOR_LENGTH))) as loop:
            builder.store(zero, builder.gep(first, [loop.index]), align=8)

    return types.none(array, types.intp, types.intp), generate


@intrinsic
def copy_bytes(_: Any, target: Any, source: Any, byte_count: Any) -> Any:
    """Copy between the starts of two contiguous arrays of any types."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        first = context.make_array(target)(context, builder, arguments[0])
        second = context.make_array(source)(context, builder, arguments[1])
        cgutils.raw_memcpy(builder, first.data, second.data, arguments[2], 1)

    return types.none(target, source, types.intp), generate


@intrinsic
def mark_nonnegative(_: Any, index: Any) -> Any:
    """Return ``index``, and let LLVM omit Numba's handling of negative indices for it."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        builder.assume(builder.icmp_signed(">=", arguments[0], arguments[0].type(0)))
        return arguments[0]

    return types.intp(types.intp), generate


@intrinsic
def multiply_parts(_: Any, first: Any, second: Any) -> Any:
    """Multiply the real parts and the imaginary parts separately."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        pairs = (_convert_to_pair(builder, argument) for argument in arguments)
        return _convert_to_complex(context, builder, builder.fmul(*pairs, flags=FUSED))

    return types.complex128(types.complex128, types.complex128), generate


@intrinsic
def scale_complex(_: Any, factor: Any, value: Any) -> Any:
    """Multiply without promoting ``factor`` to a complex number."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        factors, pair = pack_lanes(builder, [arguments[0]] * 2), _convert_to_pair(builder, arguments[1])
        return _convert_to_complex(context, builder, builder.fmul(factors, pair, flags=FUSED))

    return types.complex128(types.float64, types.complex128), generate


def _emit_complex_product(builder: Any, left: Any, right: Any) -> Any:
    imaginary = builder.fmul(shuffle_lanes(builder, left, left, [1, 1]), _PAIR([-1.0, 1.0]))
    crossed = builder.fmul(imaginary, shuffle_lanes(builder, right, right, [1, 0]), flags=FUSED)
    return builder.fadd(scale_by_lane(builder, right, left, 0), crossed, flags=FUSED)


@intrinsic
def multiply_complex(_: Any, factor: Any, value: Any) -> Any:
    """Multiply in three SIMD instructions, once ``factor`` has been broadcast."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        product = _emit_complex_product(builder, *(_convert_to_pair(builder, argument) for argument in arguments))
        return _convert_to_complex(context, builder, product)

    return types.complex128(types.complex128, types.complex128), generate


@intrinsic
def subtract_product(_: Any, total: Any, factor: Any, value: Any) -> Any:
    """Return ``total - multiply_complex(factor, value)``, whose subtraction Numba would split into its parts."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        first, *factors = (_convert_to_pair(builder, argument) for argument in arguments)
        difference = builder.fsub(first, _emit_complex_product(builder, *factors), flags=FUSED)
        return _convert_to_complex(context, builder, difference)

    return types.complex128(*[types.complex128] * 3), generate


@intrinsic
def select_larger(_: Any, first: Any, second: Any) -> Any:
    """Return the larger value, or NaN if either is NaN. Unlike ``max``, a reduction with it vectorizes."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        double = ir.DoubleType()
        maximum = builder.module.declare_intrinsic("llvm.maximum", [double], ir.FunctionType(double, [double] * 2))
        return builder.call(maximum, arguments, fastmath=("nsz",))

    return types.float64(types.float64, types.float64), generate


@intrinsic
def split_exponent(_: Any, value: Any) -> Any:
    """Return the mantissa in [1, 2) and the binary exponent of a positive normal number."""
    result = types.Tuple([types.float64, types.int64])

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        word = ir.IntType(64)
        bits = builder.bitcast(arguments[0], word)
        exponent = builder.sub(builder.lshr(bits, word(52)), word(1023))
        mantissa = builder.bitcast(builder.sub(bits, builder.shl(exponent, word(52))), ir.DoubleType())
        return context.make_tuple(builder, result, [mantissa, exponent])

    return result(types.float64), generate


@intrinsic
def prefetch_element(_: Any, array: Any, index: Any) -> Any:
    """Start loading an element's cache line. ``array`` may have any dtype, and ``index`` may be out of bounds."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        pointer, word = _get_pair_pointer(context, builder, array, arguments), ir.IntType(32)
        signature = ir.FunctionType(ir.VoidType(), [pointer.type, word, word, word])
        prefetch = builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=signature)
        builder.call(prefetch, [pointer, word(0), word(3), word(1)])  # A read, into every level of the data cache.

    return types.none(array, types.intp), generate


def _define_accumulation(instruction: str) -> Any:
    """Define a reduction step that may be reassociated, so that its loop vectorizes. Other arithmetic stays exact."""

    @intrinsic
    def accumulate_value(_: Any, total: Any, value: Any) -> Any:
        def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
            return getattr(builder, instruction)(*arguments, flags=("reassoc",))

        return types.float64(types.float64, types.float64), generate

    return accumulate_value


accumulate_sum, accumulate_product = _define_accumulation("fadd"), _define_accumulation("fmul")
