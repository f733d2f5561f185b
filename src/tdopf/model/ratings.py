"""A feeder's current ratings."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray, NameArray
from tdopf.model.circuit import Circuit

# A rating index counts the lines, then the rated currents of the admittance elements.


def list_rating_names(circuit: Circuit) -> NameArray:
    """Return the element of each rating index."""
    return np.concatenate([circuit.lines.name, circuit.elements.name[circuit.elements.rated.element_index]])


def get_rated_element(circuit: Circuit, rating_index: int) -> str:
    lines, elements = circuit.lines, circuit.elements
    if rating_index < len(lines.name):
        return lines.name[rating_index].decode()
    return elements.name[elements.rated.element_index[rating_index - len(lines.name)]].decode()


def get_rating_amps(circuit: Circuit, rating_index: int) -> float:
    """Return the model's rating, before any scale."""
    lines = circuit.lines
    if rating_index >= len(lines.name):
        return float(circuit.elements.rated.max_amps[rating_index - len(lines.name)])
    base_kv = circuit.nodes.base_kv[lines.from_node[lines.offset[rating_index]]]
    return float(1e3 * lines.current_max_pu[rating_index] / base_kv)


def compute_conductor_mva(circuit: Circuit) -> FloatArray:
    """Return, per rating index, the MVA of one conductor at its rating; for a transformer, at its highest voltage."""
    elements, rated = circuit.elements, circuit.elements.rated
    amps, kv = np.full(len(elements.name), np.inf), np.zeros(len(elements.name))
    np.minimum.at(amps, rated.element_index, rated.max_amps)
    np.maximum.at(kv, np.arange(len(kv)).repeat(np.diff(elements.offset)), circuit.nodes.base_kv[elements.node])
    own_amps = np.where(rated.winding > 0, amps[rated.element_index], rated.max_amps)
    return np.append(circuit.lines.current_max_pu, own_amps * kv[rated.element_index] / 1e3)


def scale_ratings(circuit: Circuit, rating_scale: FloatArray) -> Circuit:
    lines, elements, count = circuit.lines, circuit.elements, len(circuit.lines.name)
    rated = replace(elements.rated, max_amps=elements.rated.max_amps * rating_scale[count:])
    lines = replace(lines, current_max_pu=lines.current_max_pu * rating_scale[:count])
    return replace(circuit, lines=lines, elements=replace(elements, rated=rated))


def describe_rating(circuit: Circuit, rating_index: int, rating_scale: FloatArray | None) -> str:
    description = _describe_model_rating(circuit, rating_index)
    if rating_scale is None or rating_scale[rating_index] == 1:
        return description
    return f"the forecast's rating_scale is {rating_scale[rating_index]:g}, and {description}"


def _describe_model_rating(circuit: Circuit, rating_index: int) -> str:
    """Return the rating before any scale, with the property that sets it."""
    lines, rated, amps = circuit.lines, circuit.elements.rated, get_rating_amps(circuit, rating_index)
    if (index := rating_index - len(lines.name)) < 0:
        winding, is_default = 0, lines.is_default_rating[rating_index]
    else:
        winding, is_default = rated.winding[index], rated.is_default[index]
    if winding:
        default = "; the model states no NormHkVA, so it is the engine's default of 110% of kVA"
        part = "each coil of delta winding" if rated.is_coil[index] else "winding"
        return f"NormHkVA rates {part} {winding} at {amps:.5g} A" + default * bool(is_default)
    if index >= 0 and rated.is_coil[index]:
        return f"normamps of its Kron-reduced neutral wire is {amps:.5g} A"
    return f"normamps is {amps:.5g} A" + ", which is the engine's default, not a rating in the model" * bool(is_default)
