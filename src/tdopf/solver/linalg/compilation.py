"""The Numba options of the solver's kernels, and a disk cache that notices changes in the modules they import."""

from collections.abc import Callable
from typing import Any, TypeVar

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

from tdopf.kernel_cache import compile_cached

Function = TypeVar("Function", bound=Callable[..., Any])

_OPTIONS = {"error_model": "numpy", "fastmath": {"contract"}, "no_cfunc_wrapper": True}
SUBROUTINE_OPTIONS = _OPTIONS | {"no_cpython_wrapper": True, "forceinline": False}
INLINE_OPTIONS = SUBROUTINE_OPTIONS | {"forceinline": True}


def compile_kernel(function: Function, **options: Any) -> Function:
    """Compile a function that Python calls. It releases the GIL and is cached on disk."""
    return compile_cached(nogil=True, **(_OPTIONS | options))(function)


def compile_in_place(function: Function) -> Function:
    """Compile a kernel that neither allocates nor returns arrays, and so needs no atomic reference counting."""
    return compile_kernel(function, _nrt=False)


def compile_inline(function: Function) -> Function:
    """Compile a small function that only kernels call."""
    return register_jitable(**INLINE_OPTIONS)(function)


def compile_subroutine(function: Function) -> Function:
    """Compile a large function that only kernels call."""
    return register_jitable(**SUBROUTINE_OPTIONS)(function)


@intrinsic
def keep_loop_rolled(_: Any) -> Any:
    """Prevent the unrolling and vectorization of the enclosing loop. On a short loop, both only cost time."""

    def generate(context: Any, builder: Any, *_: Any) -> None:
        barrier = ir.InlineAsm(ir.FunctionType(ir.VoidType(), []), "", "", side_effect=True)
        builder.call(barrier, [], attrs=("convergent", "nounwind"))

    return types.none(), generate


@intrinsic
def prevent_inlining(_: Any) -> Any:
    """Keep the enclosing function out of its callers, which shortens their compilation."""
    return types.none(), lambda context, builder, *_: builder.function.attributes.add("noinline")


def get_kernel_address(kernel: Any, signature: Any) -> int:
    """Compile or load ``kernel``, and return its address in this process for ``define_indirect_call``."""
    kernel.compile(signature)
    result = kernel.overloads[signature.args]
    return int(result.library.get_pointer_to_function(result.fndesc.llvm_func_name))


def define_indirect_call(result_type: Any) -> Any:
    """Return a function of a kernel's address and a tuple of arguments, which must have exactly the kernel's types.

    A direct call would compile the callee's code again as part of its caller, and could not do so in parallel.
    """

    @intrinsic
    def call_kernel(_: Any, address: Any, arguments: Any) -> Any:
        def generate(context: Any, builder: Any, _: Any, values: Any) -> Any:
            convention, unpacked = context.call_conv, cgutils.unpack_tuple(builder, values[1], len(arguments))
            callee = builder.inttoptr(values[0], convention.get_function_type(result_type, arguments).as_pointer())
            callee.args = [argument(None) for argument in callee.function_type.args]  # Numba reads their types.
            status, result = convention.call_function(builder, callee, result_type, arguments, unpacked)
            with builder.if_then(status.is_error, likely=False):
                convention.return_status_propagate(builder, status)
            return result

        return result_type(types.intp, arguments), generate

    return call_kernel
