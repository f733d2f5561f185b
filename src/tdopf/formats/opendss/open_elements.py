"""The lines and capacitors that are open or disabled in a model, and the commands that close them."""

import numpy as np

from tdopf.formats.opendss.devices import select_controlled
from tdopf.formats.opendss.engine import Batch, Engine, Handle, get_terminal_count, is_terminal_open
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.grid import Switching

_PARTLY_OPEN = "only some of its conductors are open in the model"


def _list_open_terminals(handle: Handle) -> list[int]:
    return [terminal for terminal in range(1, get_terminal_count(handle) + 1) if is_terminal_open(handle, terminal)]


def _is_wholly_open(element: Batch, terminal: int) -> bool:
    phases = range(1, element.get_integers("phases")[0] + 1)
    return all(is_terminal_open(element.handles[0], terminal, phase) for phase in phases)


def find_open_elements(engine: Engine) -> Switching:
    """Return the model's ``closing_commands``, and its partly open elements. Controlled capacitors are devices."""
    commands, problems = {}, {}
    devices = set(select_controlled(engine, "capacitor").handles)
    for batch in (engine.get_batch(class_name, is_enabled=None) for class_name in ("line", "capacitor")):
        is_capacitor, is_disabled = batch.class_name == "capacitor", batch.get_integers("enabled") == 0
        for index, handle in enumerate(batch.handles):
            terminals = _list_open_terminals(handle)
            if handle in devices or not (terminals or is_disabled[index] or is_capacitor):
                continue
            element = batch.select_object(index)
            (name,), states = element.get_names(), element.get_integer_arrays("states") if is_capacitor else np.ones(1)
            if is_disabled[index] or not states.any() or any(_is_wholly_open(element, each) for each in terminals):
                commands[name] = _format_closing_commands(
                    name, get_terminal_count(handle), len(states) * (not states.any())
                )
            elif terminals:
                problems[name] = _PARTLY_OPEN
    return Switching(commands, problems)


def _format_closing_commands(name: str, terminal_count: int, open_step_count: int) -> tuple[str, ...]:
    name = quote_text(name)
    steps = [f"edit {name} states=[{' '.join('1' * open_step_count)}]"] if open_step_count else []
    return (f"enable {name}", *(f"close {name} {terminal + 1}" for terminal in range(terminal_count)), *steps)


def close_elements(engine: Engine, closing_commands: dict[str, tuple[str, ...]]) -> None:
    """Close those that the engine has. A capacitor that was disabled gets no control."""
    controls = engine.get_batch("capcontrol")
    names = Batch("capacitor", controls.get_references("capacitor")).get_names()
    is_unused = np.array([name in closing_commands for name in names], np.bool_)
    engine.set_enabled(controls.select_objects(is_unused), False)
    for name, commands in closing_commands.items():
        for command in commands if engine.find_element(name) else ():
            engine.run_command(command)
