"""The terminals that fuses, reclosers, relays and switch controls operate."""

from collections.abc import Collection, Iterator

from tdopf.formats.opendss.allow_list import PROTECTION_CLASSES, SWITCH_CLASSES
from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch, Engine, Handle, is_terminal_open
from tdopf.formats.opendss.primitives import NETWORK_CLASSES
from tdopf.formats.opendss.protection import has_protection
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.syntax import parse_parameters
from tdopf.model.circuit import SwitchState


def _list_switches(engine: Engine) -> Iterator[tuple[Batch, Handle, int]]:
    """Yield each enabled switching device with its switched element and terminal."""
    for batch in map(engine.get_batch, sorted(SWITCH_CLASSES)):
        switches = zip(batch.get_references("switchedobj"), batch.get_integers("switchedterm").tolist(), strict=True)
        yield from ((batch.select_object(index), *switch) for index, switch in enumerate(switches))


def read_switch_states(engine: Engine, capacitor_names: Collection[str]) -> tuple[SwitchState, ...]:
    """Return the state of each switched terminal of a network element, and of each of ``capacitor_names``.

    Those of loads and inverters count too if the model's own files can leave them in another state.
    """
    can_differ = engine.singular_capacitor_names or engine.open_load_names or has_protection(engine)
    injection_classes = ("load", "pvsystem", "storage") if can_differ else ()
    class_names = {
        handle: name for name in (*NETWORK_CLASSES, *injection_classes) for handle in engine.get_batch(name).handles
    }
    terminals = [(handle, terminal) for _, handle, terminal in _list_switches(engine)]
    for class_name in PROTECTION_CLASSES:  # In the model's own files, a device can trip before it is disabled.
        batch = engine.get_batch(class_name, is_enabled=False)
        terminals += zip(batch.get_references("switchedobj"), batch.get_integers("switchedterm").tolist(), strict=True)
    capacitors, states = engine.get_batch("capacitor"), []
    for name, handle in zip(capacitors.get_names(), capacitors.handles, strict=True):
        if name in capacitor_names:
            terminals.append((handle, 1))
    for handle, terminal in terminals:
        if handle in class_names:
            element = Batch(class_names[handle], [handle])
            phases = range(1, element.get_integers("phases")[0] + 1)
            open_phases = tuple(phase for phase in phases if is_terminal_open(handle, terminal, phase))
            states.append(SwitchState(element.get_names()[0], terminal, open_phases))
    return tuple(states)


def list_open_load_states(loads: Batch, open_names: tuple[str, ...]) -> tuple[SwitchState, ...]:
    """Return a state with every phase open for each of ``loads`` that is in ``open_names``."""
    names = set(open_names)
    return tuple(
        SwitchState(name, 1, tuple(range(1, phase_count + 1)))
        for name, phase_count in zip(loads.get_names(), loads.get_integers("phases").tolist(), strict=True)
        if name in names
    )


def read_capacitor_states(engine: Engine) -> dict[Handle, tuple[bool, bool]]:
    """Return, for each capacitor under a switching device, whether terminal 1 is open and whether a step is closed."""
    capacitors, switched = engine.get_batch("capacitor"), {handle for _, handle, _ in _list_switches(engine)}
    return {
        handle: (is_terminal_open(handle, 1), bool(capacitors.select_object(index).get_integer_arrays("states").any()))
        for index, handle in enumerate(capacitors.handles)
        if handle in switched
    }


def record_capacitor_trips(engine: Engine, previous_states: dict[Handle, tuple[bool, bool]]) -> None:
    """Update ``engine.tripped_capacitors`` after a solution that started from ``previous_states``.

    A CapControl that opens the terminal also opens every step. Later edits of the steps can hide that.
    """
    for handle, state in read_capacitor_states(engine).items():
        if state != previous_states.get(handle):
            engine.tripped_capacitors.discard(handle)
            if all(state):
                engine.tripped_capacitors.add(handle)


def find_isolated_capacitors(engine: Engine, script: Script, capacitors: Batch) -> tuple[str, ...]:
    """Return the controlled ``capacitors`` that a device other than their CapControl has disconnected.

    In the engine both operate terminal 1, so its state alone does not tell which of them opened it.
    """
    if not capacitors:
        return ()
    switch_lines = (parse_parameters(line) for line in script.commands if line.startswith(("open ", "close ")))
    last_commands = {items[1].value.lower(): items[0].value for items in switch_lines if len(items) > 1}
    switches, names = list(_list_switches(engine)), []
    for index, (name, handle) in enumerate(zip(capacitors.get_names(), capacitors.handles, strict=True)):
        capacitor, is_open = capacitors.select_object(index), is_terminal_open(handle, 1)
        devices = [device for device, element, _ in switches if element == handle]
        is_stated_open = last_commands.get(name) != "close" and any(
            script.is_switch_open.get(device.get_names()[0])
            and (is_open or "closed" not in device.get_texts("normal")[0])
            for device in devices
        )
        has_tripped = is_open and handle in engine.tripped_capacitors and last_commands.get(name) != "open"
        phases = range(1, capacitor.get_integers("phases")[0] + 1)
        has_return = capacitor.get_integers("conn")[0] == WYE_CONNECTION
        is_return_open = has_return and all(is_terminal_open(handle, 2, phase) for phase in phases)
        is_partly_open = is_open and not all(is_terminal_open(handle, 1, phase) for phase in phases)
        if is_return_open or ((is_stated_open or has_tripped) and not is_partly_open):
            names.append(name)
    return tuple(names)
