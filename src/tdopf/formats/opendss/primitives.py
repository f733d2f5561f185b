"""The engine's primitive admittance matrices, as one sparse block-diagonal matrix over all conductors."""

from dataclasses import dataclass

import numpy as np

from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch
from tdopf.formats.opendss.ratings import TRANSFORMER_CLASSES, Ratings, read_ratings
from tdopf.model.arrays import (
    BoolArray,
    ComplexArray,
    IndexArray,
    NameArray,
    compute_offsets,
    encode_names,
    expand_counts,
)
from tdopf.model.circuit import GROUND

NETWORK_CLASSES = ("line", "capacitor", "reactor", "transformer", "autotrans")

# The engine gives an open conductor 1e-12 S, and leaves rounding error and stray capacitance at its other end.
_OPEN_CONDUCTOR_SIEMENS = 1e-8


@dataclass(frozen=True, slots=True)
class Primitives:
    # Per element.
    name: NameArray
    is_line: BoolArray
    is_pi_section: BoolArray  # A line, or a reactor with two terminals.
    is_transformer: BoolArray
    conductor_count: IndexArray
    # Per conductor.
    element: IndexArray
    node: IndexArray  # In the engine's numbering; GROUND also where is_open.
    is_open: BoolArray
    ratings: Ratings
    # Per matrix entry, in row-major order.
    row: IndexArray  # A conductor index.
    column: IndexArray
    siemens: ComplexArray


def _find_pi_sections(batch: Batch) -> BoolArray:
    if batch.class_name == "reactor":
        return batch.get_integers("conn") == WYE_CONNECTION
    return np.full(len(batch), batch.class_name == "line")


def read_primitives(batches: list[Batch], switched_names: frozenset[str] = frozenset()) -> Primitives:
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
    is_open = np.bincount(row, np.abs(siemens), len(element)) < _OPEN_CONDUCTOR_SIEMENS
    is_switched = np.array([name in switched_names for name in names], np.bool_)[element]
    is_open &= ~is_switched
    ratings.max_amps[is_open | is_switched] = np.inf
    return Primitives(
        name=encode_names(names),
        is_line=class_name == "line",
        is_pi_section=np.concatenate([_find_pi_sections(batch) for batch in batches]),
        is_transformer=np.isin(class_name, TRANSFORMER_CLASSES),
        conductor_count=count,
        element=element,
        node=np.where(is_open, GROUND, np.concatenate([batch.get_nodes() for batch in batches])),
        is_open=is_open,
        ratings=ratings,
        row=row,
        column=first_conductor + local_column,
        siemens=siemens,
    )
