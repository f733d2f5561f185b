"""The exclusion of open loads from the engine's solutions.

The engine injects the currents of a load with an open conductor without computing them, so they are uninitialized, or
those of an earlier solution. They can trip protection, move taps and leave NaN voltages that persist until ``init``.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from tdopf.formats.opendss.engine import Batch, Engine, is_terminal_open
from tdopf.formats.opendss.syntax import quote_text


def list_open_loads(engine: Engine) -> list[str]:
    handles = engine.get_batch("load").handles
    return Batch("load", [handle for handle in handles if is_terminal_open(handle, 1)]).get_names()


@contextmanager
def disable_open_loads(engine: Engine) -> Iterator[None]:
    """Disable the open loads within the block, and add them to ``engine.open_load_names``."""
    if names := list_open_loads(engine):
        engine.open_load_names.update(names)
        engine.run_command("makebuslist")  # A relay that monitors a load needs the load's node numbers.
    for name in names:
        engine.run_command(f"disable {quote_text(name)}")
    yield
    for name in names:
        engine.run_command(f"enable {quote_text(name)}")
