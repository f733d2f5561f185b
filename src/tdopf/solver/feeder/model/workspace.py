"""Scratch memory that the feeders of one thread share."""

import math
import threading
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.layout import (
    COLUMN_COUNT,
    DUAL_STEP,
    INEQUALITIES_PER_CONTROL,
    TERM_COUNT,
    Network,
    Workspace,
    compute_block_length,
    compute_limit_block_length,
    compute_stride,
)
from tdopf.solver.feeder.model.schedule import compute_factor_lengths
from tdopf.solver.linalg.dynamic_blocks import compute_arena_length
from tdopf.solver.linalg.static_blocks import VECTOR_LENGTH

_MINIMUM_BUFFER_LENGTH = 1 << 21  # Pages that no feeder touches cost nothing.
_CACHE_LINE_LENGTH = 8
_thread_state = threading.local()


class WorkspaceLayout(NamedTuple):
    views: dict[str, tuple[tuple[int, ...], int]]  # Each array's shape and byte offset in the buffer.
    length: int
    limit_count: int
    cached_views: list[FloatArray]  # Into the buffer that was last used with this layout.


def compute_workspace_layout(network: Network, control_count: int) -> WorkspaceLayout:
    sizes = 2 * network.clusters["conductor_count"]
    slot_count, largest_size = int(sizes.sum()), int(sizes.max())
    limit_count = len(network.voltage_scale) + len(network.voltage_ports) + len(network.limit_rows)
    inequality_count = INEQUALITIES_PER_CONTROL * control_count + limit_count
    stride, all_sizes = compute_stride(largest_size), range(largest_size + 1)
    block_ends = network.clusters["block"] + np.array([compute_block_length(size) for size in all_sizes])[sizes]
    shapes = {
        "blocks": (int(block_ends.max()),),
        "rows": (6, max(stride, VECTOR_LENGTH)),
        "response": (3, COLUMN_COUNT + 1),
        "couplings": (control_count, 2, stride),
        "pivots": (control_count, 4),
        "admittances": (len(network.load_ports), 6),
        "slot_step": (slot_count,),
        "control_step": (control_count,),
        "factors": (int(compute_factor_lengths(network.clusters).sum()) + VECTOR_LENGTH,),
        "terms": (inequality_count, TERM_COUNT),
        "gradients": (limit_count, 3),
        "steps": (DUAL_STEP + 1, _round_to_cache_lines(inequality_count + limit_count)),  # With emergency limits.
        "limit_blocks": (int(np.bincount(sizes) @ [compute_limit_block_length(size) for size in all_sizes]),),
        "arena": (compute_arena_length(largest_size, stride),),
        "limit_offsets": (len(sizes),),
    }
    views, length = {}, 0
    for name, shape in shapes.items():
        views[name] = shape, length * np.float64().itemsize
        length += _round_to_cache_lines(math.prod(shape))
    return WorkspaceLayout(views, length, limit_count, [])


def create_workspace(layout: WorkspaceLayout) -> Workspace:
    """Return views of the thread's buffer, whose contents last only until another feeder is evaluated."""
    if len(getattr(_thread_state, "buffer", ())) < layout.length:
        memory = np.zeros(max(layout.length, _MINIMUM_BUFFER_LENGTH) + _CACHE_LINE_LENGTH)
        _thread_state.buffer = memory[-memory.ctypes.data // memory.itemsize % _CACHE_LINE_LENGTH :]
    buffer, views = _thread_state.buffer, layout.cached_views
    if not views or views[0].base is not buffer.base:
        arrays = {
            name: np.ndarray(shape, np.int32 if name == "limit_offsets" else np.float64, buffer, offset)
            for name, (shape, offset) in layout.views.items()
        }
        views[:] = (arrays[name] for name in Workspace._fields if name in arrays)
    return Workspace._make([*views, np.zeros(layout.limit_count, np.bool_)])


def _round_to_cache_lines(length: int) -> int:
    return length + -length % _CACHE_LINE_LENGTH
