"""The isolation of sections behind an open switch whose neutral stays connected.

The neutral couples their phases to the source, so they would otherwise be part of the circuit, at about 0 V.
"""

from collections.abc import Sequence
from itertools import product
from typing import NamedTuple

import numpy as np

from tdopf.formats.opendss.engine import Batch, Handle, get_terminal_count, is_terminal_open
from tdopf.formats.opendss.nodes import EngineNetwork
from tdopf.formats.opendss.ratings import TRANSFORMER_CLASSES
from tdopf.formats.opendss.setpoints import SOLVE_WITHOUT_CONTROLS, format_dead_conductor_reactors
from tdopf.formats.opendss.syntax import quote_text
from tdopf.formats.opendss.topology import find_energised_nodes
from tdopf.model.arrays import BoolArray, expand_counts


class Isolation(NamedTuple):
    node_names: Sequence[str] = ()
    restoring_commands: Sequence[str] = ()
    branch_names: Sequence[str] = ()  # The network elements that touch an isolated phase.
    injections: Sequence[Batch] = ()  # The disabled loads and DERs.


def _list_closed_conductors(name: str, element: Handle) -> list[str]:
    """Return the arguments of an ``Open`` command for each."""
    terminal_count = get_terminal_count(element)
    size = Batch(name.partition(".")[0], [element]).get_conductor_counts()[0] // terminal_count
    numbers = product(range(1, terminal_count + 1), range(1, size + 1))
    return [f"{quote_text(name)} {each[0]} {each[1]}" for each in numbers if not is_terminal_open(element, *each)]


def _find_dead_phases(network: EngineNetwork, is_phase_by_node: dict[bytes, bool]) -> BoolArray:
    """The result has a last entry for ``GROUND``."""
    is_phase = np.array([is_phase_by_node.get(name, False) for name in network.node_names.tolist()])
    is_supplied = find_energised_nodes(is_phase, network.primitives, network.source, network.injections)
    return np.append(is_phase & network.is_energised & ~is_supplied, False)


def isolate_dead_phases(network: EngineNetwork, is_phase_by_node: dict[bytes, bool]) -> Isolation:
    """Leave only lines at each phase that only neutrals couple to the source, and solve again if there is one."""
    if not is_phase_by_node or not (is_dead := _find_dead_phases(network, is_phase_by_node)).any():
        return Isolation()
    engine, primitives, injections = network.engine, network.primitives, []
    for batch in network.injections:
        owner, _ = expand_counts(batch.get_conductor_counts())
        injections.append(batch.select_objects(np.bincount(owner, is_dead[batch.get_nodes()], len(batch)) > 0))
    disabled_names, conductors = [name for batch in injections for name in batch.get_names()], []
    branch_names = [name.decode() for name in primitives.name[np.unique(primitives.element[is_dead[primitives.node]])]]
    for name in branch_names:
        if name.startswith("capacitor."):
            disabled_names.append(name)
        elif name.partition(".")[0] in TRANSFORMER_CLASSES:  # Its controls and meters need its buses.
            conductors += _list_closed_conductors(name, engine.find_element(name))
    dead_names = [name.decode() for name in network.node_names[is_dead[:-1]]]
    reactors = format_dead_conductor_reactors(dead_names)
    commands = [*(f"open {each}" for each in conductors), *(f"disable {quote_text(name)}" for name in disabled_names)]
    for command in (*commands, *reactors.values(), "init", SOLVE_WITHOUT_CONTROLS):
        engine.run_command(command)
    commands = [*(f"close {each}" for each in conductors), *(f"enable {quote_text(name)}" for name in disabled_names)]
    return Isolation(dead_names, [*commands, *(f"disable {name}" for name in reactors)], branch_names, injections)
