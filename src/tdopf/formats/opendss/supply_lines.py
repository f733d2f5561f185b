"""The open lines that supply a model's de-energised sections.

Closing all open lines can short the circuit, as with an earthing switch, or one tie to each phase of a lateral.
"""

from collections import defaultdict
from collections.abc import Collection
from heapq import heappop, heappush
from itertools import count
from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.connections import build_connections
from tdopf.formats.opendss.engine import Batch, Engine
from tdopf.formats.opendss.primitives import Primitives
from tdopf.model.circuit import GROUND
from tdopf.model.sections import label_components


class _Link(NamedTuple):
    """One direction of an open line's conductor, or all of a transformer. Its ends are groups of connected nodes."""

    rank: int  # The lowest is followed first: transformers, then the lines with the most conductors.
    name: str
    ends: tuple[int, ...]


def _list_terminal_nodes(bus: str, conductor_count: int) -> list[str | None]:
    """Return the node names that a ``bus1`` or ``bus2`` gives, with None for ground."""
    name, *stated = bus.split(".")
    numbers = [*map(int, filter(str.isdigit, stated)), *range(len(stated) + 1, conductor_count + 1)]
    return [f"{name}.{number}" if number else None for number in numbers[:conductor_count]]


def select_supply_lines(
    engine: Engine, primitives: Primitives, injections: list[Batch], open_names: Collection[str]
) -> tuple[list[str], list[str]]:
    """Return those of ``open_names`` that give each load, DER and transformer one path from the source.

    Also return the closed lines that earth a phase behind them.
    """
    node_names, connections = engine.get_node_names(), build_connections(primitives)
    bus_names = [name.rpartition(".")[0] for name in node_names]
    pairs = connections.conductor[connections.conductor.min(axis=1) > GROUND]
    pairs = pairs[np.array([bus_names[first] != bus_names[second] for first, second in pairs.tolist()], np.bool_)]
    group = label_components(len(node_names), pairs.ravel(), np.arange(len(pairs)).repeat(2)).tolist()
    group_by_name = defaultdict(count(max(group) + 1).__next__, zip(node_names, group, strict=True))

    links: dict[int, list[_Link]] = defaultdict(list)
    for name in (name for name in open_names if name.startswith("line.")):
        line = Batch("line", [engine.find_element(name)])
        size = int(line.get_integers("phases")[0])
        terminals = [_list_terminal_nodes(line.get_texts(bus)[0], size) for bus in ("bus1", "bus2")]
        conductors = [(group_by_name[a], group_by_name[b]) for a, b in zip(*terminals, strict=False) if a and b]
        for conductor in conductors:
            for side in (0, 1):
                links[conductor[side]].append(_Link(-len(conductors), name, tuple(e[1 - side] for e in conductors)))
    is_coil_end = primitives.is_transformer[primitives.element] & (primitives.node != GROUND)
    transformer_nodes: dict[int, list[int]] = defaultdict(list)
    for element, node in np.c_[primitives.element, primitives.node][is_coil_end].tolist():
        transformer_nodes[element].append(node)
    for element, nodes in transformer_nodes.items():
        for node in nodes:
            ends = tuple(group[other] for other in nodes if bus_names[other] != bus_names[node])
            links[group[node]].append(_Link(-len(node_names), primitives.name[element].decode(), ends))

    paths = _trace_paths(links, [group[node] for node in engine.get_batch("vsource").get_nodes() if node != GROUND])
    targets = np.concatenate([primitives.node[is_coil_end], *(batch.get_nodes() for batch in injections)])
    used_names = {name for node in np.unique(targets[targets != GROUND]) for name in paths.get(group[node], ())}
    line_nodes = np.flatnonzero([paths.get(each, ("",))[-1].startswith("line.") for each in group]).tolist()
    is_phase = np.isin(primitives.node, [node for node in line_nodes if node_names[node].endswith((".1", ".2", ".3"))])
    is_earthing = (
        np.bincount(primitives.element, (primitives.stated_node == GROUND) | is_phase) == primitives.conductor_count
    )
    is_earthing &= np.bincount(primitives.element, is_phase) * 2 == primitives.conductor_count
    earthing_names = [name.decode() for name in primitives.name[is_earthing].tolist() if name.startswith(b"line.")]
    return [name for name in open_names if name in used_names], earthing_names


def _trace_paths(links: dict[int, list[_Link]], source_groups: list[int]) -> dict[int, tuple[str, ...]]:
    """Return the names of the links between the source and each group that it can reach."""
    paths: dict[int, tuple[str, ...]] = {}
    followed_names, order = set[str](), count()
    queue: list[tuple[int, int, _Link, tuple[str, ...]]] = [(0, 0, _Link(0, "", tuple(source_groups)), ())]
    while queue:
        _, _, link, path = heappop(queue)
        if link.name in followed_names:
            continue
        followed_names.add(link.name)
        for end in link.ends:
            if end not in paths:
                paths[end] = (*path, link.name)
                for each in links.get(end, ()):
                    heappush(queue, (each.rank, next(order), each, paths[end]))
    return paths
