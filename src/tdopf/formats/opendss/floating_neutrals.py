"""Loads and DERs whose current returns through a neutral that no network element holds at a voltage.

That neutral is ground in a section without a path to ground, or a node that only loads and DERs touch. Its voltage
follows from the balance of their currents alone. At constant power the balance has a double root, or none.
"""

import numpy as np

from tdopf.formats.opendss.import_warnings import format_warning
from tdopf.model.arrays import IndexArray, expand_counts
from tdopf.model.circuit import GROUND, Circuit, Ders, Loads
from tdopf.model.errors import InputError

_NO_NEUTRAL = -1
_CAUSE = "connected in wye to a floating neutral, as behind a delta winding; set conn=delta, or ground the neutral"


def _label_neutrals(circuit: Circuit, elements: Loads | Ders, ungrounded_section: IndexArray) -> np.ndarray:
    """Return a label of each port's floating neutral, or ``_NO_NEUTRAL``."""
    lines, node_count = circuit.lines, len(circuit.nodes.name)
    is_connected = np.zeros(node_count, np.bool_)
    is_connected[np.concatenate([lines.from_node, lines.to_node, circuit.elements.node, circuit.source.node])] = True
    first, second = elements.port.T
    at_ground = np.where(ungrounded_section[first] < 0, _NO_NEUTRAL, node_count + ungrounded_section[first])
    return np.where(second == GROUND, at_ground, np.where(is_connected[second], _NO_NEUTRAL, second))


def _list_names(elements: Loads | Ders, is_selected_port: np.ndarray) -> list[str]:
    owner, _ = expand_counts(np.diff(elements.offset))
    return [name.decode() for name in elements.name[np.unique(owner[is_selected_port])]]


def check_neutrals(circuit: Circuit, ungrounded_section: IndexArray) -> tuple[str, ...]:
    """Refuse each DER whose floating neutral no load shares, and return a warning about the other elements with one.

    ``ungrounded_section`` labels each node's section, and is negative in a grounded one.
    """
    loads, ders = circuit.loads, circuit.ders
    load_neutral, der_neutral = (_label_neutrals(circuit, elements, ungrounded_section) for elements in (loads, ders))
    if unsupported := _list_names(ders, ~np.isin(der_neutral, [_NO_NEUTRAL, *load_neutral])):
        raise InputError(*(f"{name} is {_CAUSE}" for name in unsupported))
    names = _list_names(ders, der_neutral != _NO_NEUTRAL) + _list_names(loads, load_neutral != _NO_NEUTRAL)
    return (format_warning(f"loads or DERs are {_CAUSE}", names),) if names else ()
