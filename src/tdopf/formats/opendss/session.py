"""Compilation and solution of a screened script. Call only in a subprocess of the process pool."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tdopf.formats.opendss.engine import Engine, EngineError
from tdopf.formats.opendss.generator_switches import list_closed_generators, reset_switch_flags
from tdopf.formats.opendss.script import Script
from tdopf.model.errors import InputError

_CONTROL_ITERATIONS_EXCEEDED = 485


def run_command(engine: Engine, command: str) -> bool:
    """Run ``command`` and return whether the controls settled. Oscillating controls still leave valid settings."""
    try:
        engine.run_command(command)
    except EngineError as error:
        if error.number != _CONTROL_ITERATIONS_EXCEEDED:
            raise
        return False
    return True


@contextmanager
def compile_script(script: Script, path: str) -> Iterator[Engine]:
    """Yield an engine that has run ``script``. Every error in the block becomes an ``InputError`` naming ``path``."""
    with tempfile.TemporaryDirectory() as scratch_directory, Engine() as engine:
        script.write_data_files(Path(scratch_directory))
        engine.set_data_directory(scratch_directory)
        for command, (source_path, line_number) in zip(script.commands, script.origins, strict=True):
            try:
                if command.startswith("solve") and engine.has_circuit():
                    reset_switch_flags(engine, list_closed_generators(engine, script))
                run_command(engine, command)
            except EngineError as error:
                raise InputError(f"{source_path}, line {line_number}: {error}") from error
        try:
            yield engine
        except EngineError as error:
            raise InputError(f"{path}: {error}") from error
        except InputError as error:
            raise InputError(*(f"{path}: {problem}" for problem in error.problems)) from error
