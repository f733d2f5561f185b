"""The engine's primitive admittance matrices, as one sparse block-diagonal matrix over all conductors."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.coils import Coils, read_coil_admittance, read_coils
from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch, Engine
from tdopf.formats.opendss.ratings import TRANSFORMER_CLASSES, Ratings, read_ratings
from tdopf.formats.opendss.wires import read_wire_ratings
from tdopf.model.arrays import (
    BoolArray,
    ComplexArray,
    FloatArray,
    IndexArray,
    NameArray,
    compute_offsets,
    encode_names,
    expand_counts,
)
from tdopf.model.circuit import GROUND

NETWORK_CLASSES = ("line", "capacitor", "reactor", "transformer", "autotrans")

# The engine gives an open conductor 1e-12 S, and leaves rounding error and stray capacitance at its other end.
OPEN_CONDUCTOR_SIEMENS = 1e-8


class ReducedNeutrals(NamedTuple):
    """The rated wires that Kron reduction has removed from lines."""

    conductor: IndexArray  # The first of the wire's line.
    max_amps: FloatArray
    siemens: ComplexArray  # For each wire, the row from its line's conductor voltages to its series current.


@dataclass(frozen=True, slots=True)
class Primitives:
    # Per element.
    name: NameArray
    has_two_terminals: BoolArray  # A line, or a reactor or capacitor that is not in delta.
    is_pi_section: BoolArray  # A line, or a reactor with two terminals.
    is_transformer: BoolArray
    conductor_count: IndexArray
    # Per conductor.
    element: IndexArray
    node: IndexArray  # In the engine's numbering; GROUND also where is_open.
    stated_node: IndexArray  # The same, also where is_open.
    is_open: BoolArray
    is_switched_off: BoolArray  # Carries no current as imported, though a control may close it.
    ratings: Ratings
    # Per matrix entry, in row-major order.
    row: IndexArray  # A conductor index.
    column: IndexArray
    siemens: ComplexArray
    coils: Coils
    coil_siemens: ComplexArray  # For each rated coil, the row from its element's conductor voltages to its current.
    neutrals: ReducedNeutrals


def _find_two_terminal_elements(batch: Batch) -> BoolArray:
    if batch.class_name in ("reactor", "capacitor"):
        return batch.get_integers("conn") == WYE_CONNECTION
    return np.full(len(batch), batch.class_name == "line")


def _read_all_coils(engine: Engine, batches: list[Batch], counts: list[IndexArray]) -> tuple[Coils, ComplexArray]:
    """Return ``Primitives.coils`` and ``Primitives.coil_siemens``."""
    parts, rows, start = [read_coils(Batch("transformer", []), counts[0][:0], 0)], [np.empty(0, np.complex128)], 0
    for batch, count in zip(batches, counts, strict=True):
        offset = start + compute_offsets(count)
        if batch and batch.class_name in TRANSFORMER_CLASSES:
            parts.append(coils := read_coils(batch, count, start))
            element, is_rated = np.searchsorted(offset, coils.conductor[:, 0], "right") - 1, np.isfinite(coils.max_amps)
            for index in np.unique(element[is_rated]).tolist():
                is_own = element == index
                admittance = read_coil_admittance(
                    engine, batch.select_object(index), coils.conductor[is_own] - offset[index], coils.winding[is_own]
                )
                rows.append(admittance[is_rated[is_own]].ravel())
        start = offset[-1]
    return Coils(*map(np.concatenate, zip(*parts, strict=True))), np.concatenate(rows)


def _rate_wires(
    engine: Engine, batches: list[Batch], count: IndexArray, siemens: ComplexArray, ratings: Ratings
) -> ReducedNeutrals:
    """Give each line conductor its wire's rating in ``ratings``, and return the wires that are not conductors."""
    offset, matrix_offset, first_element = compute_offsets(count), compute_offsets(count**2), 0
    parts = [ReducedNeutrals(np.empty(0, np.int32), np.empty(0), np.empty(0, np.complex128))]
    for batch in batches:
        for wires in read_wire_ratings(engine, batch) if batch.class_name == "line" else ():
            element, size = first_element + wires.line_index, 2 * len(wires.conductor_amps)
            ratings.max_amps[offset[element, None] + np.arange(size)] = np.tile(wires.conductor_amps, 2)
            for amps, transfer in zip(wires.neutral_amps, wires.neutral_transfer, strict=True):
                matrices = siemens[matrix_offset[element, None] + np.arange(size**2)].reshape(-1, size, size)
                rows = np.append(transfer, -transfer) / 2 @ matrices
                parts.append(ReducedNeutrals(offset[element], np.full(len(element), amps), rows.ravel()))
        first_element += len(batch)
    return ReducedNeutrals(*map(np.concatenate, zip(*parts, strict=True)))


def read_primitives(engine: Engine, batches: list[Batch], switched_names: frozenset[str] = frozenset()) -> Primitives:
    """Read the elements of ``batches``. Those in ``switched_names`` keep their open conductors, and have no rating."""
    names = [name for batch in batches for name in batch.get_names()]
    class_name = np.repeat([batch.class_name for batch in batches], [len(batch) for batch in batches])
    counts = [batch.get_conductor_counts() for batch in batches]
    count = np.concatenate(counts)
    ratings = Ratings(*map(np.concatenate, zip(*map(read_ratings, batches, counts), strict=True)))
    element, _ = expand_counts(count)
    owner, position = expand_counts(count**2)
    local_row, local_column = np.divmod(position, count[owner])
    column_major_index = np.arange(len(owner)) - position + local_column * count[owner] + local_row
    siemens = np.concatenate([batch.get_admittances() for batch in batches])[column_major_index]
    first_conductor = compute_offsets(count)[owner]
    row = first_conductor + local_row
    is_open = np.bincount(row, np.abs(siemens), len(element)) < OPEN_CONDUCTOR_SIEMENS
    is_switched = np.array([name in switched_names for name in names], np.bool_)[element]
    is_switched_off, is_open = is_open & is_switched, is_open & ~is_switched
    neutrals = _rate_wires(engine, batches, count, siemens, ratings)
    ratings.max_amps[is_open | is_switched] = np.inf
    has_two_terminals = np.concatenate([_find_two_terminal_elements(batch) for batch in batches])
    coils, coil_siemens = _read_all_coils(engine, batches, counts)
    stated_node = np.concatenate([batch.get_nodes() for batch in batches])
    return Primitives(
        name=encode_names(names),
        has_two_terminals=has_two_terminals,
        is_pi_section=has_two_terminals & (class_name != "capacitor"),
        is_transformer=np.isin(class_name, TRANSFORMER_CLASSES),
        conductor_count=count,
        element=element,
        node=np.where(is_open, GROUND, stated_node),
        stated_node=stated_node,
        is_open=is_open,
        is_switched_off=is_switched_off,
        ratings=ratings,
        row=row,
        column=first_conductor + local_column,
        siemens=siemens,
        coils=coils,
        coil_siemens=coil_siemens,
        neutrals=neutrals,
    )
