"""The exclusion of fuses, reclosers and relays from the engine's solutions.

A model's loads are one operating point of many, and its trip settings are often the engine's defaults, such as 1 A.
A trip would remove load from every case, so each device keeps the state that the model gives it.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from tdopf.formats.opendss.allow_list import PROTECTION_CLASSES
from tdopf.formats.opendss.engine import Engine


@contextmanager
def disable_protection(engine: Engine) -> Iterator[None]:
    """Disable the protective devices within the block. An ``Edit`` or ``Disable`` command would also reclose them."""
    batches = [engine.get_batch(class_name) for class_name in PROTECTION_CLASSES]
    for batch in batches:
        engine.set_enabled(batch, False)
    yield
    for batch in batches:
        engine.set_enabled(batch, True)
        if engine.has_active_controls():  # As a solution with the devices would, so that a later edit keeps the state.
            engine.sample_switch_states(batch)


def has_protection(engine: Engine) -> bool:
    """A disabled device counts, because it may have tripped in an earlier solution of the model's own files."""
    return any(map(engine.get_object_count, PROTECTION_CLASSES))
