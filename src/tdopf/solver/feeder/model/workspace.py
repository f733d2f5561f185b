"""Scratch memory that the feeders of one thread share."""

import math
import threading
from typing import Any, NamedTuple

import numpy as np

from tdopf.solver.feeder.kernels.context import PADDING_ROW_COUNT, SCALARS, Context
from tdopf.solver.feeder.kernels.edge_records import EDGE_RECORD_LENGTH
from tdopf.solver.feeder.kernels.layout import (
    COLUMN_COUNT,
    DUAL_STEP,
    EMERGENCY_GAP,
    INEQUALITIES_PER_CONTROL,
    TERM_COUNT,
    Iterate,
    Linearization,
    Network,
    Workspace,
    compute_block_length,
    compute_limit_block_length,
    compute_stride,
)
from tdopf.solver.feeder.kernels.loads import create_edge_states
from tdopf.solver.feeder.model.schedule import compute_factor_lengths
from tdopf.solver.linalg.dynamic_blocks import compute_arena_length
from tdopf.solver.linalg.static_blocks import VECTOR_LENGTH

_MINIMUM_BUFFER_LENGTH = 1 << 21  # Pages that no feeder touches cost nothing.
_CACHE_LINE_LENGTH = 8
_DTYPES: dict[str, Any] = {  # Of the arrays that are not float64.
    **dict.fromkeys(("limit_offsets", "index_buffer"), np.int32),
    **dict.fromkeys(("currents", "multipliers", "pricing_buffer", "column_buffer"), np.float32),
    "is_monitored": np.bool_,
    "previous_keys": np.int64,
    "scalars": SCALARS,
}
_thread_state = threading.local()


class Scratch(NamedTuple):
    """The arrays whose length follows the inequalities have their full capacity here."""

    iterate: Iterate
    linearization: Linearization
    work: Workspace
    context: tuple[Any, ...]  # The leading fields of ``Context``.


class WorkspaceLayout(NamedTuple):
    views: dict[str, tuple[tuple[int, ...], int]]  # Each array's shape and byte offset in the buffer.
    length: int
    cached_scratch: dict[str, Scratch]  # By the buffer's name, in the thread that last used this layout.


def compute_workspace_layout(network: Network, control_count: int) -> WorkspaceLayout:
    sizes = 2 * network.clusters["conductor_count"]
    slot_count, largest_size = int(sizes.sum()), int(sizes.max())
    limit_count = len(network.voltage_scale) + len(network.voltage_ports) + len(network.limit_rows)
    inequality_count = INEQUALITIES_PER_CONTROL * control_count + limit_count
    stride, all_sizes = compute_stride(largest_size), range(largest_size + 1)
    block_ends = network.clusters["block"] + np.array([compute_block_length(size) for size in all_sizes])[sizes]
    bus_sizes = sizes - 2 * network.clusters["carried_count"]
    strides = np.array([compute_stride(size) for size in all_sizes])[sizes]
    capacity = _round_to_cache_lines(inequality_count + limit_count)  # With emergency limits.
    shapes = {
        "scalars": (1,),
        "point": (3, slot_count),
        "control": (control_count,),
        "load_edges": create_edge_states(len(network.load_ports)).shape,
        "controls": (control_count, VECTOR_LENGTH),
        "currents": (slot_count + PADDING_ROW_COUNT, COLUMN_COUNT),
        "multipliers": (slot_count + PADDING_ROW_COUNT, COLUMN_COUNT),
        "blocks": (int(block_ends.max()),),
        "rows": (6, max(stride, VECTOR_LENGTH)),
        "response": (3, COLUMN_COUNT + 1),
        "couplings": (control_count, 2, stride),
        "pivots": (control_count, 4),
        "admittances": (len(network.load_ports), 6),
        "slot_step": (slot_count,),
        "control_step": (control_count,),
        "shedding_column": (control_count + 3 + limit_count + 2 * slot_count + 3 * PADDING_ROW_COUNT,),
        "factors": (int(compute_factor_lengths(network.clusters).sum()) + VECTOR_LENGTH,),
        "terms": (inequality_count, TERM_COUNT),
        "gradients": (limit_count, 3),
        "steps": (DUAL_STEP + 1, capacity),
        "limit_blocks": (int(compute_limit_block_length(bus_sizes, strides).sum()),),
        "arena": (compute_arena_length(largest_size, stride),),
        "limit_offsets": (len(sizes),),
        "is_monitored": (limit_count,),
        "inequality_buffer": (3, capacity),
        "index_buffer": (2, limit_count),
        "pricing_buffer": ((EMERGENCY_GAP + 1) * capacity,),
        "column_buffer": (limit_count + PADDING_ROW_COUNT, COLUMN_COUNT),
        "previous_keys": (capacity,),
        "previous_pairs": (capacity, 2),
        "edge_records": (len(network.load_ports) * EDGE_RECORD_LENGTH,),
    }
    views, length = {}, 0
    for name, shape in shapes.items():
        views[name] = shape, length * np.float64().itemsize
        length += _round_to_cache_lines(math.ceil(math.prod(shape) * np.dtype(_DTYPES.get(name)).itemsize / 8))
    return WorkspaceLayout(views, length, {})


def get_scratch(layout: WorkspaceLayout, *, is_standalone: bool = False) -> Scratch:
    """Return views of the thread's buffer, whose contents last only until another feeder is evaluated.

    Standalone solves have a second buffer, because they occur in the middle of their feeder's command.
    """
    name, cache = "standalone_buffer" if is_standalone else "buffer", layout.cached_scratch
    if len(getattr(_thread_state, name, ())) < layout.length:
        memory = np.zeros(max(layout.length, _MINIMUM_BUFFER_LENGTH) + _CACHE_LINE_LENGTH)
        setattr(_thread_state, name, memory[-memory.ctypes.data // memory.itemsize % _CACHE_LINE_LENGTH :])
    buffer = getattr(_thread_state, name)
    if name not in cache or cache[name].work.blocks.base is not buffer.base:
        views: dict[str, Any] = {
            key: np.ndarray(shape, _DTYPES.get(key), buffer, offset) for key, (shape, offset) in layout.views.items()
        }
        views["slack"], views["dual"], views["values"] = views["inequality_buffer"]
        views["monitored"], views["emergency_rows"] = views["index_buffer"]
        views["pricing"], views["limits"] = views["pricing_buffer"][None], views["column_buffer"]
        parts: list[Any] = [each._make(map(views.get, each._fields)) for each in (Iterate, Linearization, Workspace)]
        cache[name] = Scratch._make([*parts, tuple(views[key] for key in Context._fields if key in views)])
    return cache[name]


def _round_to_cache_lines(length: int) -> int:
    return length + -length % _CACHE_LINE_LENGTH
