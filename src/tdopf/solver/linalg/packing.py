"""Named tuples of arrays, packed into one buffer that kernels take as their only array argument.

Numba's dispatcher needs longer to unbox thirty arrays than most kernels need to run. The buffer holds the arrays'
native descriptors and no references, so its owner must keep the arrays alive.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.extending import (
    infer_getattr,
    intrinsic,
    lower_getattr_generic,
    lower_setattr_generic,
    models,
    register_model,
)
from numpy.typing import NDArray

PackedArrays = NDArray[np.int64]
PACKED_TYPE = types.int64[::1]
_ARRAY_HEADER_LENGTH = 5  # The words of an array's descriptor before its shape and strides.


def _get_field_types(tuple_class: type) -> dict[str, Any]:
    """Return the Numba types that the fields of ``tuple_class`` have as ``Annotated`` metadata."""
    return {name: annotation.__metadata__[0] for name, annotation in tuple_class.__annotations__.items()}


class _ReferenceType(types.Type):
    """A pointer to a packed named tuple, which has the same attributes. Kernels can also assign them."""

    def __init__(self, tuple_class: type) -> None:
        self.fields = _get_field_types(tuple_class)
        self.target = types.Tuple(list(self.fields.values()))
        super().__init__(f"{tuple_class.__name__}Reference")


register_model(_ReferenceType)(models.OpaqueModel)


@infer_getattr
class _ReferenceAttributes(AttributeTemplate):
    key = _ReferenceType

    def generic_resolve(self, reference: _ReferenceType, name: str) -> Any:
        return reference.fields.get(name)


def _emit_field_pointer(context: Any, builder: Any, reference: _ReferenceType, pointer: Any, name: str) -> Any:
    target = builder.bitcast(pointer, context.get_value_type(reference.target).as_pointer())
    return cgutils.gep_inbounds(builder, target, 0, list(reference.fields).index(name))


@lower_getattr_generic(_ReferenceType)
def _emit_load(context: Any, builder: Any, reference: _ReferenceType, pointer: Any, name: str) -> Any:
    return builder.load(_emit_field_pointer(context, builder, reference, pointer, name))


@lower_setattr_generic(_ReferenceType)
def _emit_store(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    builder.store(arguments[1], _emit_field_pointer(context, builder, signature.args[0], arguments[0], name))


def count_packed_words(tuple_classes: Sequence[type]) -> int:
    fields = [field for tuple_class in tuple_classes for field in _get_field_types(tuple_class).values()]
    return sum(_ARRAY_HEADER_LENGTH + 2 * field.ndim if isinstance(field, types.Array) else 1 for field in fields)


def define_packing(tuple_classes: Sequence[type]) -> tuple[Any, Any]:
    """Return ``store(buffer, tuples)`` and ``unpack(buffer)``, for kernels without reference counting."""
    references = types.Tuple([_ReferenceType(tuple_class) for tuple_class in tuple_classes])
    contents = types.Tuple([reference.target for reference in references])

    def emit_pointer(context: Any, builder: Any, buffer: Any) -> Any:
        data = context.make_array(PACKED_TYPE)(context, builder, buffer).data
        return builder.bitcast(data, context.get_value_type(contents).as_pointer())

    @intrinsic
    def store_tuples(_: Any, buffer: Any, tuples: Any) -> Any:
        def generate(context: Any, builder: Any, _: Any, arguments: Any) -> None:
            builder.store(arguments[1], emit_pointer(context, builder, arguments[0]))

        return types.none(PACKED_TYPE, contents), generate

    @intrinsic
    def unpack_tuples(_: Any, buffer: Any) -> Any:
        def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
            start, opaque = emit_pointer(context, builder, arguments[0]), ir.IntType(8).as_pointer()
            pointers = [cgutils.gep_inbounds(builder, start, 0, index) for index in range(len(references))]
            return context.make_tuple(builder, references, [builder.bitcast(pointer, opaque) for pointer in pointers])

        return references(PACKED_TYPE), generate

    return store_tuples, unpack_tuples
