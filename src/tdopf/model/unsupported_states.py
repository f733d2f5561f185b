"""What makes a forecast's switch states unsolvable: an open phase, a short circuit or a floating neutral."""

import numpy as np

from tdopf.model.arrays import BoolArray, NameArray, expand_counts
from tdopf.model.circuit import Ders, Loads
from tdopf.model.energisation import find_supplied_nodes
from tdopf.model.grid import Feeder
from tdopf.model.phase_geometry import MIN_DER_VOLTAGE_PU, compute_port_phasors, find_limited_phases, find_reversed_ders
from tdopf.model.switched_feeder import SwitchStates, count_own_items, reduce_whole_feeder

_OPEN_PHASE = (
    "it leaves node {} without supply, although that node is coupled to energised ones; switch all phases of a "
    "section together, feed it through a tie that has all of them, and close no line that shorts it"
)
_OPEN_CONDUCTOR = "it supplies only some phases of {}, because the model opens a conductor before it"
_NO_VOLTAGE = "it leaves no voltage between the conductors of {}"
_FLOATING_NEUTRAL = "it leaves {} in wye on a floating neutral, which has no stable voltage; keep the section grounded"
_REVERSED_PHASES = "it leaves {}, which has balanced=yes, without a positive-sequence voltage"


def _list_owners(part: Loads | Ders, is_selected_port: BoolArray) -> NameArray:
    return part.name[expand_counts(np.diff(part.offset))[0][is_selected_port]]


def describe_unsupported_items(whole: Feeder, states: SwitchStates) -> dict[bytes, str]:
    """Return the problem of each node, load or DER that has one, by name, with the most direct causes first."""
    feeder, energisation, limits = reduce_whole_feeder(whole, states, derives_own_limits=True)
    nodes, loads, ders = feeder.circuit.nodes, feeder.circuit.loads, feeder.circuit.ders
    is_phase = find_limited_phases(whole.circuit, len(energisation.is_energised))[energisation.is_energised]
    if limits is None:
        masks = (energisation.is_closed_line, energisation.is_closed_element)
        is_connected = find_supplied_nodes(whole.circuit, *masks)[energisation.is_energised]
        return {name: _OPEN_PHASE.format(name.decode()) for name in nodes.name[is_phase & ~is_connected].tolist()}

    found = [(nodes.name[is_phase & ~limits.is_supplied], _OPEN_PHASE)]
    for part in (loads, ders):
        is_low = np.abs(compute_port_phasors(part.port, limits.no_load_pu)) < MIN_DER_VOLTAGE_PU
        is_used = np.append(is_phase, False)[part.port].any(axis=1) if part is loads else True
        found.append((_list_owners(part, is_low & is_used), _NO_VOLTAGE))
    is_own_port = (whole.circuit.loads.port < count_own_items(whole, "nodes")).all(axis=1)
    touches_phase = np.append(limits.is_phase, False)[loads.port].any(axis=1)
    open_names = _list_owners(loads, ~is_own_port & ~limits.is_load_port_on_phase)
    found += [
        (
            np.setdiff1d(
                np.intersect1d(open_names, _list_owners(loads, np.asarray(touches_phase))), loads.name[loads.is_open]
            ),
            _OPEN_CONDUCTOR,
        ),
        (_list_owners(ders, limits.floating_ports.is_undetermined_der), _FLOATING_NEUTRAL),
        # The import accepts such a load if it is stable, so only one that the model supplies counts.
        (_list_owners(loads, limits.floating_ports.is_undetermined_load & is_own_port), _FLOATING_NEUTRAL),
        (ders.name[find_reversed_ders(ders, limits.no_load_pu)], _REVERSED_PHASES),
    ]
    problems: dict[bytes, str] = {}
    for names, template in found:
        for name in names.tolist():
            problems.setdefault(name, template.format(name.decode()))
    return problems
