"""Compilation and solution of a screened script. Call only in a subprocess of the process pool."""

import re
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from tdopf.formats.opendss.de_energised_devices import hold_de_energised_devices
from tdopf.formats.opendss.engine import Batch, Engine, EngineError
from tdopf.formats.opendss.generator_switches import list_closed_generators, reset_switch_flags
from tdopf.formats.opendss.open_loads import disable_open_loads
from tdopf.formats.opendss.protection import disable_protection
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.switches import read_capacitor_states, record_capacitor_trips
from tdopf.formats.opendss.syntax import quote_text
from tdopf.formats.opendss.terminals import resolve_terminals
from tdopf.formats.opendss.validation import list_control_names, list_singular_capacitors
from tdopf.model.arrays import FloatArray
from tdopf.model.errors import InputError

_CONTROL_ITERATIONS_EXCEEDED = 485
# An ExpControl with PreferQ overwrites the first when it curtails, and a StorageController the second with its default.
_OVERWRITTEN_LIMITS = (("pvsystem", "%pmpp"), ("storage", "%reserve"))
_NETWORK_COMMANDS = ("solve", "calcvoltagebases", "makebuslist", "setkvbase")
_CONTROL_COMMAND = re.compile(r"solve|\w+ \W?storagecontroller\.")


def run_command(engine: Engine, command: str) -> bool:
    """Run ``command`` and return whether the controls settled. Oscillating controls still leave valid settings."""
    stated_limits = list(_read_overwritable_limits(engine)) if _CONTROL_COMMAND.match(command) else []
    capacitor_states = read_capacitor_states(engine) if command.startswith("solve") else {}
    has_settled = True
    if command.startswith(("solve", "allocateloads")) and engine.has_circuit():
        with hold_de_energised_devices(engine), disable_open_loads(engine), disable_protection(engine):
            try:
                engine.run_command(command)
            except EngineError as error:
                if error.number != _CONTROL_ITERATIONS_EXCEEDED:
                    raise
                has_settled = False
    else:
        engine.run_command(command)
    if capacitor_states:
        record_capacitor_trips(engine, capacitor_states)
    for batch, name, values in stated_limits:
        _restore_limits(engine, batch, name, values)
    return has_settled


def _read_overwritable_limits(engine: Engine) -> Iterator[tuple[Batch, str, FloatArray]]:
    for class_name, name in _OVERWRITTEN_LIMITS:
        if batch := engine.get_batch(class_name):
            yield batch, name, batch.get_floats(name)


def _restore_limits(engine: Engine, batch: Batch, name: str, stated: FloatArray) -> None:
    """Undo a control's change of the property ``name``, unless a StorageController states that value."""
    present = batch.get_floats(name)
    is_changed = present != stated
    if batch.class_name == "storage":
        controls = engine.get_batch("storagecontroller")
        is_changed &= ~np.isin(present, controls.get_floats(name)[controls.get_edit_order(name) > 0])
    for element, value in zip(batch.select_objects(is_changed).get_names(), stated[is_changed].tolist(), strict=True):
        engine.run_command(f"edit {quote_text(element)} {name}={value!r}")


def open_singular_capacitors(engine: Engine) -> list[str]:
    """Open the terminal of each bank of ``list_singular_capacitors``, which carries no current. Return their names."""
    names = list(list_singular_capacitors(engine))
    for name in names:
        engine.run_command(f"open {quote_text(name)} 1")
    engine.singular_capacitor_names.update(names)
    return names


def _run_model_command(engine: Engine, script: Script, command: str) -> None:
    opened_names = []
    if command.startswith("solve") and engine.has_circuit():
        if " mode=" in command:  # It resets each CapControl, which closes the terminal but none of the steps.
            engine.run_command(command.replace("solve", "set", 1))
            command = "solve"
        opened_names = open_singular_capacitors(engine)
        engine.singular_control_names.update(list_control_names(engine) if opened_names else ())
        reset_switch_flags(engine, list_closed_generators(engine, script))
    run_command(engine, command)
    for name in opened_names:  # The model may close a step later.
        engine.run_command(f"close {quote_text(name)} 1")


@contextmanager
def compile_script(
    script: Script, path: str, prepare_network: Callable[[Engine], None] | None = None
) -> Iterator[Engine]:
    """Yield an engine that has run ``script``. Every error in the block becomes an ``InputError`` naming ``path``.

    ``prepare_network`` runs before each command whose effect depends on the switch states.
    """
    with tempfile.TemporaryDirectory() as scratch_directory, Engine() as engine:
        script.write_data_files(Path(scratch_directory))
        engine.set_data_directory(scratch_directory)
        commands = resolve_terminals(script, Path(scratch_directory))
        for command, (source_path, line_number) in zip(commands, script.origins, strict=True):
            try:
                if prepare_network and command.startswith(_NETWORK_COMMANDS) and engine.has_circuit():
                    prepare_network(engine)
                _run_model_command(engine, script, command)
            except InputError as error:
                raise InputError(*(f"{source_path}, line {line_number}: {text}" for text in error.problems)) from error
            except EngineError as error:
                raise InputError(f"{source_path}, line {line_number}: {error}") from error
        try:
            yield engine
        except EngineError as error:
            raise InputError(f"{path}: {error}") from error
        except InputError as error:
            raise InputError(*(f"{path}: {problem}" for problem in error.problems)) from error
