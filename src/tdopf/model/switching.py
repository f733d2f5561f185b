"""A feeder with other states of its lines and capacitors than the model's.

The *whole* feeder has everything that closing can energise. A switched feeder has the energised nodes and branches of
the whole one, but all of its loads, DERs and devices, so that forecasts and tables index them alike in every state.
The de-energised ones are *parked*: they are moved to the source's first node, where they exchange no power.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from tdopf.model.arrays import encode_names
from tdopf.model.circuit import Circuit
from tdopf.model.circuit_parts import join_parts, select_part
from tdopf.model.conditions import get_device_names
from tdopf.model.feeder_limits import LimitRow
from tdopf.model.grid import DormantPart, Feeder, Switching
from tdopf.model.switched_feeder import SwitchStates as SwitchStates
from tdopf.model.switched_feeder import reduce_whole_feeder, select_port_limits
from tdopf.model.unsupported_states import describe_unsupported_items

_NETWORK_FIELDS = ("nodes", "lines", "elements", "voltage_limits")
_MAX_TRIED_ROW_COUNT = 32  # Each costs a no-load solution.


def list_switch_states(feeder: Feeder, rows: Sequence[LimitRow]) -> SwitchStates:
    """Return the states of ``rows`` that differ from the model's. A controlled capacitor has a setting instead."""
    if not (states := {row.element: bool(row.in_service) for row in rows if not np.isnan(row.in_service)}):
        return ()
    open_names = feeder.switching.closing_commands if feeder.switching else {}
    device_names = {name.decode() for name in get_device_names(feeder.circuit).tolist()}
    stub_names = feeder.switching.stub_names if feeder.switching else ()
    changes = (item for item in states.items() if item[0] in stub_names or item[1] == (item[0] in open_names))
    return tuple(sorted(item for item in changes if item[0] not in device_names))


def build_whole_feeder(feeder: Feeder) -> Feeder:
    """Return the stored ``feeder`` with its dormant part, whose nodes and branches follow its own."""
    if not (feeder.switching and (dormant := feeder.switching.dormant)):
        return feeder
    elements = feeder.circuit.elements
    circuit = replace(
        feeder.circuit, elements=select_part(elements, np.arange(len(elements.name)) < dormant.first_element)
    )
    parts: dict[str, Any] = {
        name: join_parts(getattr(circuit, name), getattr(dormant, name)) for name in _NETWORK_FIELDS
    }
    circuit = replace(dormant.unparked_circuit or circuit, **parts)
    return replace(feeder, circuit=circuit, conditions=dormant.conditions, topology=None)


def store_dormant_part(whole: Feeder, energised: Circuit, switching: Switching, stub_count: int) -> Feeder:
    """Invert ``build_whole_feeder``. The nodes and branches of ``whole`` start with those of ``energised``."""
    circuit = whole.circuit

    def select_items(name: str, start: int) -> Any:
        part = getattr(circuit, name)
        return select_part(part, np.arange(len(part.port if name == "voltage_limits" else part.name)) >= start)

    starts = (
        *(len(getattr(energised, name).name) for name in _NETWORK_FIELDS[:-1]),
        len(energised.voltage_limits.port),
    )
    parts = {name: select_items(name, start) for name, start in zip(_NETWORK_FIELDS, starts, strict=True)}
    has_parked = any(
        len(getattr(circuit, name).name) > len(getattr(energised, name).name) for name in ("loads", "ders")
    ) or len(get_device_names(circuit)) > len(get_device_names(energised))
    unparked_circuit = replace(circuit, **parts) if has_parked else None
    dormant = DormantPart(
        **parts,
        first_element=starts[2],
        conditions=whole.conditions,
        unparked_circuit=unparked_circuit,
        stub_count=stub_count,
    )
    whole = replace(whole, switching=replace(switching, dormant=dormant))
    if has_parked:
        return reduce_whole_feeder(whole, ()).feeder
    is_own_limit = np.arange(len(circuit.voltage_limits.port)) < starts[-1]
    return replace(whole, circuit=energised, conditions=select_port_limits(whole.conditions, is_own_limit))


def switch_feeder(feeder: Feeder, states: SwitchStates) -> Feeder:
    """Return the stored ``feeder`` in ``states``, which must be those of rows without a ``find_switching_problems``."""
    if not states:
        return feeder
    return reduce_whole_feeder(build_whole_feeder(feeder), states).feeder


def find_switching_problems(feeder: Feeder, rows: Sequence[LimitRow]) -> Iterator[tuple[LimitRow, str]]:
    """Yield each of ``rows`` whose ``in_service`` the stored ``feeder`` cannot follow."""
    if not (rows := [row for row in rows if not np.isnan(row.in_service)]):
        return
    whole, switching = build_whole_feeder(feeder), feeder.switching
    circuit, names = whole.circuit, encode_names([row.element for row in rows])
    is_known = np.isin(names, np.append(circuit.lines.name, circuit.elements.name))
    if not switching:  # Such a model stores an element that has some open terminals or conductors like a closed one.
        is_known &= np.isin(names, get_device_names(circuit)) | np.array([row.in_service == 0 for row in rows])
    has_no_step = [len(capacitor.admittance_by_setting) == 1 for capacitor in circuit.capacitors]
    is_isolated = np.isin(names, get_device_names(circuit)[len(circuit.regulators) :][np.array(has_no_step, np.bool_)])
    for row, has_name, has_no_setting in zip(rows, is_known, is_isolated, strict=True):
        if switching and (problem := switching.closing_problems.get(row.element)):
            if row.in_service:
                yield row, f"it cannot be closed, because {problem}; close it in the model, and run grid add"
        elif has_no_setting and row.in_service:
            yield row, "it cannot be closed, because another device disconnects it in the model"
        elif not (has_name or switching):
            yield (
                row,
                "an earlier release stored this model without its open lines, capacitors and conductors, so a row can "
                "only open one that is closed; run grid add again",
            )
        elif not (has_name or (switching and row.element in switching.closing_commands)):
            yield row, "unknown element; the feeder has no such line or capacitor that the source can energise"
    if (states := list_switch_states(feeder, rows)) and (problems := _list_state_problems(whole, states)):
        changed_rows = [row for row in rows if row.element in dict(states)]
        subject, problem = next(iter(problems.items()))
        yield _select_causing_row(whole, changed_rows, states, subject), problem


def _list_state_problems(whole: Feeder, states: SwitchStates) -> dict[bytes, str]:
    """Describe each node, load or DER that ``states`` leave unsupported, unless the model's own states do that too."""
    if problems := describe_unsupported_items(whole, states):
        own_problems = describe_unsupported_items(whole, ())
        return {subject: problem for subject, problem in problems.items() if subject not in own_problems}
    return problems


def _select_causing_row(whole: Feeder, rows: list[LimitRow], states: SwitchStates, subject: bytes) -> LimitRow:
    """Return a row without which ``subject`` has no problem, or else the first. Rows that close a line come first."""
    for row in sorted(rows, key=lambda row: not row.in_service)[:_MAX_TRIED_ROW_COUNT]:
        if subject not in describe_unsupported_items(whole, tuple(item for item in states if item[0] != row.element)):
            return row
    return rows[0]
