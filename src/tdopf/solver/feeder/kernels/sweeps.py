"""The kernels of ``recursion`` for each cluster size, which compile separately and are called by address."""

from functools import cache
from typing import Any

import numpy as np
from numba import typeof, types
from numpy.typing import NDArray

from tdopf.solver.feeder.kernels.layout import Record
from tdopf.solver.feeder.kernels.recursion import eliminate_clusters, substitute_clusters
from tdopf.solver.linalg.compilation import compile_inline, define_indirect_call, get_kernel_address
from tdopf.solver.linalg.packing import PACKED_TYPE, PackedArrays
from tdopf.solver.linalg.static_blocks import ONE, TWO, make_size

KernelAddresses = NDArray[np.intp]

_THREE = make_size(3)
_ELIMINATION_RESULT = types.Tuple([types.intp, types.float64, types.float64, types.float64])
# Each kernel with its signature, in the order of the addresses. The first None selects a dynamic size.
SWEEP_KERNELS: list[tuple[Any, Any]] = [
    (kernel, result(typeof(size), typeof(has_border), PACKED_TYPE, types.intp, types.intp))
    for kernel, result in ((eliminate_clusters, _ELIMINATION_RESULT), (substitute_clusters, types.none))
    for size, has_border in ((_THREE, True), (None, None), (_THREE, None), (TWO, None), (ONE, None))
]


@cache
def load_sweep_addresses() -> KernelAddresses:
    return np.array([get_kernel_address(*kernel) for kernel in SWEEP_KERNELS], np.intp).reshape(2, -1)


def _define_dispatch(row: int, result_type: Any) -> Any:
    """Return a function that calls the kernel in ``row`` of the addresses for the size of the cluster ``first``."""
    call_kernel = define_indirect_call(result_type)

    def sweep_chunk(addresses: KernelAddresses, first: Record, arrays: PackedArrays, start: int, end: int) -> Any:
        start, end = start + 0, end + 0  # Promotes them to intp.
        if first.conductor_count == 1:
            return call_kernel(addresses[row, 4], (ONE, None, arrays, start, end))
        if first.conductor_count == 2:
            return call_kernel(addresses[row, 3], (TWO, None, arrays, start, end))
        if first.conductor_count == 3:
            return call_kernel(addresses[row, 2], (_THREE, None, arrays, start, end))
        if first.carried_count:
            return call_kernel(addresses[row, 0], (_THREE, first.carried_count > 0, arrays, start, end))
        return call_kernel(addresses[row, 1], (None, None, arrays, start, end))

    return compile_inline(sweep_chunk)


eliminate_chunk, substitute_chunk = _define_dispatch(0, _ELIMINATION_RESULT), _define_dispatch(1, types.none)
