"""The merge of a model's circuit with what closing all of its open lines and capacitors adds to it."""

from dataclasses import replace
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, NameArray, encode_names
from tdopf.model.circuit import GROUND, Circuit, Nodes, Regulator
from tdopf.model.circuit_parts import compute_new_indices, join_parts, renumber_nodes, select_part
from tdopf.model.errors import InputError


def _find_indices(names: NameArray, known_names: NameArray) -> IndexArray:
    """Return the index of each of ``names`` in ``known_names``. The others are numbered after those, in their order."""
    index_by_name = {name: index for index, name in enumerate(known_names.tolist())}
    return np.array([index_by_name.setdefault(name, len(index_by_name)) for name in names.tolist()], np.int32)


def _list_bus_names(nodes: Nodes) -> NameArray:
    """Return the name of each ``bus_index``."""
    return np.strings.rpartition(nodes.name[np.unique(nodes.bus_index, return_index=True)[1]], b".")[0]


def merge_closed_circuit(
    own: Circuit, own_kva: FloatArray, closed: Circuit, closed_kva: FloatArray, open_names: list[str]
) -> tuple[Circuit, FloatArray]:
    """Return the whole circuit, in which the items of ``own`` come first, and its loads' [(kW, kvar), load]."""
    node_index = np.append(_find_indices(closed.nodes.name, own.nodes.name), GROUND).astype(np.int32)
    bus_index = _find_indices(_list_bus_names(closed.nodes), _list_bus_names(own.nodes))[closed.nodes.bus_index]
    own_branches = np.setdiff1d(np.append(own.lines.name, own.elements.name), encode_names(open_names))
    port_keys = np.array([len(own.nodes.name) + len(node_index), 1])
    is_new: dict[str, BoolArray] = {
        "lines": ~np.isin(closed.lines.name, own_branches),
        "elements": ~np.isin(closed.elements.name, own_branches),
        "loads": ~np.isin(closed.loads.name, own.loads.name),
        "ders": ~np.isin(closed.ders.name, own.ders.name),
        "voltage_limits": ~np.isin(
            np.sort(node_index[closed.voltage_limits.port]) @ port_keys, np.sort(own.voltage_limits.port) @ port_keys
        ),
    }
    has_more_phases = np.diff(closed.loads.offset)[~is_new["loads"]] != np.diff(own.loads.offset)
    for name in own.loads.name[has_more_phases][:1]:
        raise InputError(f"{name.decode()} gains a phase")
    parts: dict[str, Any] = {
        name: join_parts(getattr(own, name), renumber_nodes(select_part(getattr(closed, name), mask), node_index))
        for name, mask in is_new.items()
    }
    new_nodes = select_part(replace(closed.nodes, bus_index=bus_index), node_index[:-1] >= len(own.nodes.name))
    element_index = len(own.elements.name) + compute_new_indices(is_new["elements"])

    def move_device(device: Any) -> Any:
        changes = {"winding_port": node_index[device.winding_port]} if isinstance(device, Regulator) else {}
        return replace(device, element_index=int(element_index[device.element_index]), **changes)

    for name in ("regulators", "capacitors"):
        new_devices = [each for each in getattr(closed, name) if is_new["elements"][each.element_index]]
        parts[name] = (*getattr(own, name), *map(move_device, new_devices))
    neutral_index = _merge_neutrals(own, closed, is_new["loads"], is_new["ders"])
    whole = replace(own, nodes=join_parts(own.nodes, new_nodes), floating_neutral_index=neutral_index, **parts)
    return whole, np.hstack([own_kva, closed_kva[:, is_new["loads"]]])


def _merge_neutrals(own: Circuit, closed: Circuit, is_new_load: BoolArray, is_new_der: BoolArray) -> IndexArray | None:
    """A neutral that joins new ports and the model's own keeps only the latter."""

    def split_labels(circuit: Circuit) -> list[IndexArray]:
        labels, load_port_count = circuit.floating_neutral_index, len(circuit.loads.port)
        labels = np.full(load_port_count + len(circuit.ders.port), -1, np.int32) if labels is None else labels
        return np.split(labels, [load_port_count])

    own_labels, closed_labels = split_labels(own), split_labels(closed)
    masks = [is_new_load.repeat(np.diff(closed.loads.offset)), is_new_der.repeat(np.diff(closed.ders.offset))]
    shared = np.append(np.concatenate(closed_labels)[~np.concatenate(masks)], -1)
    first_label, parts = np.concatenate(own_labels).max(initial=-1) + 1, []
    for labels, new_labels, is_new in zip(own_labels, closed_labels, masks, strict=True):
        parts += [labels, np.where(np.isin(new_labels, shared), -1, first_label + new_labels)[is_new]]
    merged = np.concatenate(parts).astype(np.int32)
    return merged if (merged >= 0).any() else None
