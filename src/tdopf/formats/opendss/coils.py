"""The coils of transformers: one for each phase of each winding."""

from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.engine import DELTA_CONNECTION, WYE_CONNECTION, Batch, Engine, is_terminal_open
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.arrays import (
    BoolArray,
    ComplexArray,
    FloatArray,
    IndexArray,
    IntegerArray,
    compute_offsets,
    expand_counts,
)

_SERIES_CONNECTION = 2  # Winding 1 of an AutoTrans.
_MIN_SERIES_FRACTION = 1e-4  # The engine's series voltage if both sides of an AutoTrans have one rating.


class Coils(NamedTuple):
    """Sorted by element, winding and phase."""

    conductor: IntegerArray  # [coil, 2]: the conductor index of each end.
    primary_distance: IntegerArray  # As in Connections.
    winding: IntegerArray  # From 0.
    rated_kv: FloatArray
    rated_kva: FloatArray
    max_amps: FloatArray  # Infinite if unlimited, or if the coil's current is that of a rated conductor.


def read_coils(batch: Batch, conductor_count: IndexArray, first_conductor: int) -> Coils:
    """Read a batch of transformers whose conductor indices start at ``first_conductor``."""
    winding_count, phase_count = batch.get_integers("windings"), batch.get_integers("phases")
    kv, kva, connection = (
        batch.get_float_arrays("kvs"),
        batch.get_float_arrays("kvas"),
        batch.get_integer_arrays("conns"),
    )
    element, position = expand_counts(winding_count * phase_count)
    phases, size = phase_count[element], (conductor_count // winding_count)[element]
    winding, phase = np.divmod(position, phases)
    primary = compute_offsets(winding_count)[element]
    own = primary + winding
    is_delta, is_series = (connection[own] == DELTA_CONNECTION) & (phases > 1), connection[own] == _SERIES_CONNECTION

    # The direction of a delta gives the phase shift that LeadLag selects between windings 1 and 2.
    is_shifting = (connection[primary] != connection[primary + 1]) & (connection[primary] != _SERIES_CONNECTION)
    is_high_side_wye = connection[primary + (kv[primary] < kv[primary + 1])] == WYE_CONNECTION
    is_backward = is_shifting & (is_high_side_wye == (batch.get_integers("leadlag") != 0)[element])
    next_phase = (phase + np.where(is_backward, -1, 1)) % np.maximum(phases, 3)
    neutral = phase + phases if batch.class_name == "autotrans" else size - 1
    start = first_conductor + compute_offsets(conductor_count)[element] + winding * size
    conductor = start[:, None] + np.column_stack([phase, np.where(is_delta, next_phase, neutral)])

    series_kv = kv[primary] - kv[primary + 1]
    rated_kv = np.where(is_series, np.where(series_kv == 0, _MIN_SERIES_FRACTION * kv[own], series_kv), kv[own])
    rated_kv = rated_kv / np.where(~is_delta & np.isin(phases, (2, 3)), np.sqrt(3), 1.0)
    amps = batch.get_floats("normhkva")[element] / kva[primary] * kva[own] / (phases * rated_kv)
    max_amps = np.where(is_delta & (amps > 0), amps, np.inf)
    return Coils(conductor, winding * phases, winding, rated_kv, kva[own] / phases, max_amps)


def _read_closed_admittance(engine: Engine, transformer: Batch, winding_count: int) -> tuple[ComplexArray, BoolArray]:
    """Return the primitive matrix with every conductor closed, and the mask of the conductors that are open."""
    (size,), (handle,), (name,) = transformer.get_conductor_counts(), transformer.handles, transformer.get_names()
    conductors = [(terminal + 1, index + 1) for terminal, index in np.ndindex(winding_count, size // winding_count)]
    open_conductors = [conductor for conductor in conductors if is_terminal_open(handle, *conductor)]

    def switch_conductors(command: str) -> None:
        for terminal, index in open_conductors:
            engine.run_command(f"{command} {quote_text(name)} {terminal} {index}")
        if open_conductors:
            engine.build_admittances()

    switch_conductors("close")
    siemens = transformer.get_admittances().reshape(size, size).T
    switch_conductors("open")
    return siemens, np.array([conductor in open_conductors for conductor in conductors])


def read_coil_admittance(
    engine: Engine, transformer: Batch, conductor: IntegerArray, winding: IntegerArray
) -> ComplexArray:
    """Return the matrix from one transformer's conductor voltages to its coil currents, in siemens.

    A current that circulates in a delta reaches no terminal. But the primitive matrix is ``A.T @ Y @ A`` plus a
    diagonal, with the incidence ``A`` of the coils and one entry of ``Y`` per pair of windings, which determines ``Y``.
    """
    winding_count = int(winding[-1]) + 1
    siemens, is_open = _read_closed_admittance(engine, transformer, winding_count)
    identity = np.eye(len(siemens))
    incidence = (identity[conductor[:, 0]] - identity[conductor[:, 1]]).reshape(winding_count, -1, len(siemens))
    pattern = np.einsum("vpi,wpj->vwij", incidence, incidence) * (1 - identity)
    by_winding = (pattern * siemens).sum(axis=(2, 3)) / (pattern**2).sum(axis=(2, 3))
    rows: np.ndarray = np.tensordot(by_winding, incidence, 1).reshape(len(winding), -1)
    if is_open.any():  # The voltage of an open conductor is that at which it carries no current.
        rows -= rows[:, is_open] @ np.linalg.pinv(siemens[np.ix_(is_open, is_open)]) @ siemens[is_open]
    return rows
