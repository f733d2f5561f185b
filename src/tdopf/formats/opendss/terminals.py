"""The terminal that an ``Open`` or ``Close`` command switches if it names none.

The engine uses the element's active terminal, which most of its operations change, including those that the import adds
to a model's commands. So the terminals are found first, in an engine that runs only the model's commands.
"""

from pathlib import Path

from tdopf.formats.opendss.engine import Engine, EngineError, get_terminal_count, is_terminal_open
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.syntax import parse_parameters
from tdopf.model.errors import InputError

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
                    is_known = _get_target(command) in known_targets
                    commands[index] = _resolve_command(engine, command, None if is_known else omitted_command)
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
