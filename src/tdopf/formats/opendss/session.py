"""Compilation and solution of a screened script. Call only in a subprocess of the process pool."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tdopf.formats.opendss import allow_list
from tdopf.formats.opendss.engine import Engine, EngineError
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
                run_command(engine, command)
            except EngineError as error:
                raise InputError(f"{source_path}, line {line_number}: {error}") from error
        try:
            if problems := list(_find_unsupported_elements(engine, script)):
                raise InputError(*problems)
            yield engine
        except EngineError as error:
            raise InputError(f"{path}: {error}") from error
        except InputError as error:
            raise InputError(*(f"{path}: {problem}" for problem in error.problems)) from error


def _find_unsupported_elements(engine: Engine, script: Script) -> Iterator[str]:
    if not engine.has_circuit():
        yield "the model has no 'New Circuit' command"
        return
    for class_name in allow_list.UNSUPPORTED_CLASSES:
        for name in engine.get_batch(class_name).get_names():
            yield f"{name}: class {class_name!r} is not supported; remove or disable the element"
    source_names = engine.get_batch("vsource").get_names()
    if len(source_names) != 1:
        yield f"a feeder needs exactly one enabled Vsource, but the model has {source_names}"
    shapes = engine.get_batch("loadshape")
    for name, uses_actual in zip(shapes.get_names(), shapes.get_integers("useactual"), strict=True):
        if uses_actual and name in script.missing_shape_files:
            yield f"{script.missing_shape_files[name]}; with UseActual it sets the power of its loads"
