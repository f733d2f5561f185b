"""The settings of de-energised regulators and capacitors, whose controls the engine runs at 0 V."""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from tdopf.formats.opendss.devices import select_controlled
from tdopf.formats.opendss.engine import Batch, Engine, is_terminal_open
from tdopf.formats.opendss.syntax import quote_text

_MAX_DEAD_FRACTION = 0.1  # Of the rated voltage: above that of a neutral.


def _format_restoring_commands(device: Batch) -> list[str]:
    """The first command changes if the device's control acts."""
    name = quote_text(device.get_names()[0])
    if device.class_name != "capacitor":
        taps = " ".join(map(repr, device.get_float_arrays("taps").tolist()))
        return [f"edit {name} taps=[{taps}] wdg={device.get_integers('wdg')[0]}"]
    states = " ".join(map(str, device.get_integer_arrays("states").tolist()))
    return [
        f"edit {name} states=[{states}]",
        f"{'open' if is_terminal_open(device.handles[0], 1) else 'close'} {name} 1",
    ]


@contextmanager
def hold_de_energised_devices(engine: Engine) -> Iterator[None]:
    """After the solution in the block, reverse the moves of each controlled device that has no voltage."""
    batches = [select_controlled(engine, class_name) for class_name in ("transformer", "autotrans", "capacitor")]
    devices = [batch.select_object(index) for batch in batches for index in range(len(batch))]
    previous = list(map(_format_restoring_commands, devices))
    yield
    if not devices:
        return
    node_kv = np.abs(np.append(engine.get_node_voltages(), 0)) / 1e3
    for device, commands in zip(devices, previous, strict=True):
        rated_kv = device.get_floats("kv") if device.class_name == "capacitor" else device.get_float_arrays("kvs")
        is_dead = node_kv[device.get_nodes()].max() < _MAX_DEAD_FRACTION * rated_kv.max()
        if is_dead and _format_restoring_commands(device)[0] != commands[0]:
            for command in commands:
                engine.run_command(command)
