"""The engine's primitive admittance matrices, as one sparse block-diagonal matrix over all conductors."""

from dataclasses import dataclass

import numpy as np

from tdopf.formats.opendss.engine import Batch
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
TRANSFORMER_CLASSES = ("transformer", "autotrans")

# The engine gives an open conductor 1e-12 S, and leaves rounding error and stray capacitance at its other end.
_OPEN_CONDUCTOR_SIEMENS = 1e-8


@dataclass(frozen=True, slots=True)
class Primitives:
    # Per element.
    name: NameArray
    is_line: BoolArray
    is_transformer: BoolArray
    current_max_amps: FloatArray  # Infinite if unlimited.
    conductor_count: IndexArray
    # Per conductor.
    element: IndexArray
    node: IndexArray  # In the engine's numbering; GROUND also where is_open.
    is_open: BoolArray
    # Per matrix entry, in row-major order.
    row: IndexArray  # A conductor index.
    column: IndexArray
    siemens: ComplexArray


def read_primitives(batches: list[Batch], switched_names: frozenset[str] = frozenset()) -> Primitives:
    """Read the elements of ``batches``. Those in ``switched_names`` keep their open conductors."""
    names = [name for batch in batches for name in batch.get_names()]
    class_name = np.repeat([batch.class_name for batch in batches], [len(batch) for batch in batches])
    amps = np.concatenate(
        [batch.get_floats("normamps") if batch.class_name == "line" else np.zeros(len(batch)) for batch in batches]
    )
    count = np.concatenate([batch.get_conductor_counts() for batch in batches])
    element, _ = expand_counts(count)
    owner, position = expand_counts(count**2)
    local_row, local_column = np.divmod(position, count[owner])
    column_major_index = np.arange(len(owner)) - position + local_column * count[owner] + local_row
    siemens = np.concatenate([batch.get_admittances() for batch in batches])[column_major_index]
    first_conductor = compute_offsets(count)[owner]
    row = first_conductor + local_row
    is_open = np.bincount(row, np.abs(siemens), len(element)) < _OPEN_CONDUCTOR_SIEMENS
    is_open &= np.array([name not in switched_names for name in names], np.bool_)[element]
    return Primitives(
        name=encode_names(names),
        is_line=class_name == "line",
        is_transformer=np.isin(class_name, TRANSFORMER_CLASSES),
        current_max_amps=np.where(amps > 0, amps, np.inf),
        conductor_count=count,
        element=element,
        node=np.where(is_open, GROUND, np.concatenate([batch.get_nodes() for batch in batches])),
        is_open=is_open,
        row=row,
        column=first_conductor + local_column,
        siemens=siemens,
    )
