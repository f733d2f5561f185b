"""``Iterate.load_edges`` in sparse form, for exported iterates: most load ports are far from their edges."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.loads import PRESENT, PREVIOUS, create_edge_states
from tdopf.solver.linalg.compilation import (
    compile_subroutine,
)

_DEFAULT_STATES = tuple(create_edge_states(1)[PRESENT, 0].tolist())
EDGE_RECORD_LENGTH = 1 + 2 * len(_DEFAULT_STATES)


@compile_subroutine
def export_edge_records(load_edges: FloatArray, records: FloatArray) -> int:
    """Write, for each port that is not in the default states, its index and each state's two values; return the end."""
    end = 0
    for port in range(load_edges.shape[1]):
        records[end], is_default = port, True
        for state in range(len(_DEFAULT_STATES)):
            previous, present = load_edges[PREVIOUS, port, state], load_edges[PRESENT, port, state]
            records.flat[end + 2 * state + 1], records.flat[end + 2 * state + 2] = previous, present
            is_default &= (previous == _DEFAULT_STATES[state]) & (present == _DEFAULT_STATES[state])
        end += 0 if is_default else EDGE_RECORD_LENGTH
    return end


@compile_subroutine
def import_edge_records(load_edges: FloatArray, records: FloatArray) -> None:
    for port in range(load_edges.shape[1]):
        for state in range(len(_DEFAULT_STATES)):
            load_edges[PREVIOUS, port, state] = load_edges[PRESENT, port, state] = _DEFAULT_STATES[state]
    for start in range(0, len(records), EDGE_RECORD_LENGTH):
        for state in range(len(_DEFAULT_STATES)):
            load_edges[PREVIOUS, int(records[start]), state] = records[start + 2 * state + 1]
            load_edges[PRESENT, int(records[start]), state] = records[start + 2 * state + 2]
