"""The repair of a generator's switch flag, which the engine inverts.

Closing a conductor, as a fuse or relay on the generator also does, turns the generator into a constant impedance that
reports uninitialized currents. Opening a conductor that does not exist resets the flag and changes nothing else.
"""

from collections.abc import Iterable

from tdopf.formats.opendss.allow_list import SWITCH_CLASSES
from tdopf.formats.opendss.engine import Batch, Engine
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.syntax import quote_text

_ABSENT_CONDUCTOR = 999


def list_closed_generators(engine: Engine, script: Script) -> tuple[str, ...]:
    """Return the generators on which a command or a switching device may have closed a conductor."""
    generators = engine.get_batch("generator")
    if generators and not any(command.startswith("close ") for command in script.commands):
        devices = [engine.get_batch(name, is_enabled=None) for name in SWITCH_CLASSES]
        switched = {handle for batch in devices for handle in batch.get_references("switchedobj")}
        generators = Batch("generator", [handle for handle in generators.handles if handle in switched])
    return tuple(generators.get_names())


def reset_switch_flags(engine: Engine, generator_names: Iterable[str]) -> None:
    for name in generator_names:
        engine.run_command(f"open {quote_text(name)} 1 {_ABSENT_CONDUCTOR}")
