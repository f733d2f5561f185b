"""Scratch memory that the feeders of one thread share."""

import math
import threading

import numpy as np

from tdopf.solver.feeder.layout import BLOCK_COUNT, DUAL_STEP, INEQUALITIES_PER_CONTROL, Network, Workspace

_MINIMUM_BUFFER_LENGTH = 1 << 21  # Pages that no feeder touches cost nothing.
_thread_state = threading.local()


def create_workspace(network: Network, control_count: int) -> Workspace:
    """Return views of the thread's buffer, whose contents last only until another feeder is evaluated."""
    sizes = 2 * network.clusters["conductor_count"]
    slot_count, largest_size = int(sizes.sum()), int(sizes.max())
    inequality_count = INEQUALITIES_PER_CONTROL * control_count + 2 * len(network.voltage_ports)
    shapes = {
        "vectors": (9, slot_count),
        "reduced_hessian": (largest_size**2 + 10,),
        "couplings": (control_count + 1, 2, largest_size),
        "pivots": (control_count, 4),
        "terms": (DUAL_STEP + 1, inequality_count + int(network.clusters["limit_count"].sum())),
        "point_step": (3, slot_count),
        "control_step": (control_count,),
        "blocks": (BLOCK_COUNT * int(sizes @ sizes),),
    }
    length = sum(map(math.prod, shapes.values()))
    if len(getattr(_thread_state, "buffer", ())) < length:
        _thread_state.buffer = np.zeros(max(length, _MINIMUM_BUFFER_LENGTH))
    views, start = {}, 0
    for name, shape in shapes.items():
        views[name] = _thread_state.buffer[start : start + math.prod(shape)].reshape(shape)
        start += math.prod(shape)
    return Workspace(**views, is_monitored=np.zeros(len(sizes), np.bool_))
