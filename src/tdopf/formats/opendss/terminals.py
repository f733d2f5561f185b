"""The terminal that an ``Open`` or ``Close`` command switches if it names none.

The engine uses the element's active terminal, which most of its operations change, including those that the import adds
to a model's commands. So the terminals are found first, in an engine that runs only the model's commands.
"""

import re
from pathlib import Path

import numpy as np

from tdopf.formats.opendss.allow_list import SWITCH_CLASSES
from tdopf.formats.opendss.engine import Batch, Engine, EngineError, get_terminal_count, is_terminal_open
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.syntax import parse_parameters
from tdopf.model.errors import InputError

_DEVICE_COMMAND = re.compile(rf"\w+ \W?(?:{'|'.join(sorted(SWITCH_CLASSES))})\.")
_MAX_NEGLIGIBLE_NF = 1.0  # It draws 20 var at 7.2 kV. A switch has 0.001 nF.
_SINGLE_TERMINAL_CLASSES = ("load.", "generator.", "pvsystem.", "storage.")
# These change the active terminal of no element but their target, or the one that their target controls.
_LOCAL_COMMANDS = ("new ", "edit ", "batchedit ", "enable ", "disable ", "open ", "close ", "select ", "set ")


def resolve_terminals(script: Script, data_directory: Path) -> list[str]:
    """Return the commands, with a terminal in each ``Open`` and ``Close`` of an element that has several."""
    indices = {index for index, command in enumerate(script.commands) if _may_lack_terminal(command)}
    if not indices:
        return script.commands
    commands, omitted_command, known_targets = list(script.commands), None, set[str]()
    with Engine() as engine:
        engine.set_data_directory(str(data_directory))
        for index, command in enumerate(script.commands[: max(indices) + 1]):
            if index in script.omitted_commands or not command.lower().startswith(_LOCAL_COMMANDS):
                omitted_command = None if command == "clear" else script.omitted_commands.get(index, omitted_command)
                known_targets.clear()
            try:
                if index in indices:
                    is_exempt = not omitted_command or _get_target(command) in known_targets
                    is_exempt = is_exempt or _is_terminal_irrelevant(engine, script.commands, index)
                    commands[index] = _resolve_command(engine, command, None if is_exempt else omitted_command)
                # Close activates the same terminal as Open, and leaves the next probe unambiguous.
                engine.run_command(f"close {commands[index][5:]}" if command.startswith("open ") else commands[index])
            except EngineError:  # The import's own run of the command reports the error, if it is one.
                continue
            except InputError as error:
                path, line_number = script.origins[index]
                raise InputError(f"{path}, line {line_number}: {error}") from error
            if command.lower().startswith(("new ", "open ", "close ", "select ")):
                known_targets.add(_get_target(command))
    return commands


def _get_target(command: str) -> str:
    return parse_parameters(command)[1].value.lower()


def _may_lack_terminal(command: str) -> bool:
    if not command.startswith(("open ", "close ")):
        return False
    _, target, *rest = parse_parameters(command)
    has_terminal = bool(rest) and rest[0].value in ("1", "2")
    return not has_terminal and not target.value.lower().startswith(_SINGLE_TERMINAL_CLASSES)


def _is_terminal_irrelevant(engine: Engine, commands: list[str], index: int) -> bool:
    """Return whether the command switches a line with the same effect at either end.

    That holds if nothing reverses it or is reversed by it, and if an opened line has no charging current to keep.
    """
    target, is_opening = _get_target(commands[index]), commands[index].startswith("open ")
    if not target.startswith("line.") or not (element := engine.find_element(target)):
        return False
    inverse, others = ("close ", commands[index + 1 :]) if is_opening else ("open ", commands[:index])
    if any(other.startswith(inverse) and _get_target(other) == target for other in others):
        return False
    if any(_DEVICE_COMMAND.match(other) and target in other.lower() for other in commands):
        return False
    line = Batch("line", [element])
    capacitance_nf = np.abs(line.get_float_arrays("cmatrix")).max() * line.get_floats("length")[0]
    return not is_opening or bool(capacitance_nf <= _MAX_NEGLIGIBLE_NF)


def _resolve_command(engine: Engine, command: str, omitted_command: str | None) -> str:
    """Return ``command`` with the element's active terminal, which ``omitted_command`` may have changed."""
    name, target, *arguments = (parameter.format_value() for parameter in parse_parameters(command))
    terminal, element = arguments[0] if arguments else "0", engine.find_element(_get_target(command))
    numbers = range(1, get_terminal_count(element) + 1 if element else 0)
    if len(numbers) < 2 or terminal in map(str, numbers):
        return command
    # No function returns the active terminal, and reading a conductor's state changes it.
    engine.run_command(f"open {target} {terminal} 1")
    candidates = [number for number in numbers if is_terminal_open(element, number, 1)]
    if omitted_command or len(candidates) > 1:
        cause = f"{omitted_command}, which the import does not run" if omitted_command else "its switching devices"
        raise InputError(
            f"'{command}' names none of the element's {len(numbers)} terminals, so the one that the engine switches "
            f"depends on {cause}; give the terminal, as in '{name} {target} 1'"
        )
    engine.run_command(f"close {target} {candidates[0]} 1")
    return " ".join([name, target, str(candidates[0]), *arguments[1:2]])
