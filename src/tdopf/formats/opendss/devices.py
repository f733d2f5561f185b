"""The admittance of each regulated transformer and controlled capacitor as a function of its setting."""

from math import floor

import numpy as np

from tdopf.formats.opendss.branches import NodeMap, build_elements
from tdopf.formats.opendss.engine import WYE_CONNECTION, Batch, Engine, Handle, is_terminal_open
from tdopf.formats.opendss.primitives import read_primitives
from tdopf.formats.opendss.setpoints import format_capacitor_commands, format_tap_command
from tdopf.formats.opendss.star_points import eliminate_star_points
from tdopf.model.arrays import ComplexArray, IndexArray
from tdopf.model.circuit import AdmittanceElements, Regulator, SwitchedCapacitor
from tdopf.model.conditions import is_whole_position
from tdopf.model.errors import InputError

_DEVICE_CLASSES = ("transformer", "capacitor")
_OPTIMIZED_WINDING = 2
_SAMPLE_TAPS = np.array([0.5, 1.0, 2.0])
_ROUNDED_TAP_TOLERANCE = 0.1  # In steps; accepts a tap ratio that was rounded to three decimals.


def select_controlled(engine: Engine, class_name: str, *, is_enabled: bool = True) -> Batch:
    """Return the elements of ``class_name`` under a RegControl or CapControl whose state is ``is_enabled``."""
    control_class, reference = (
        ("capcontrol", "capacitor") if class_name == "capacitor" else ("regcontrol", "transformer")
    )
    controlled = set(engine.get_batch(control_class, is_enabled=is_enabled).get_references(reference))
    return Batch(class_name, [handle for handle in engine.get_batch(class_name).handles if handle in controlled])


def _read_admittances(engine: Engine, devices: dict[str, Batch], node_map: NodeMap) -> dict[str, ComplexArray]:
    """Return, for each device, the rows of its nodes and then those of its rated currents."""
    if not devices:
        return {}
    batches = [
        Batch(class_name, [device.handles[0] for device in devices.values() if device.class_name == class_name])
        for class_name in _DEVICE_CLASSES
    ]
    primitives = read_primitives(engine, [batch for batch in batches if batch], frozenset(batches[1].get_names()))
    elements = build_elements(eliminate_star_points(primitives, node_map), node_map, np.ones(len(devices), np.bool_))
    sizes = np.diff(elements.offset)
    rated_lengths = np.bincount(elements.rated.element_index, minlength=len(sizes)) * sizes
    node_rows = np.split(elements.admittance, np.cumsum(sizes**2)[:-1])
    rated_rows = np.split(elements.rated.admittance, np.cumsum(rated_lengths)[:-1])
    return {
        name.decode(): np.concatenate(rows).reshape(-1, size)
        for name, size, *rows in zip(elements.name.tolist(), sizes, node_rows, rated_rows, strict=True)
    }


def _list_sample_commands(name: str, device: Batch, winding: int) -> list[list[str]]:
    if device.class_name == "capacitor":
        (step_count,) = device.get_integers("numsteps")
        return [format_capacitor_commands(name, count, step_count) for count in range(step_count + 1)]
    return [[format_tap_command(name, tap, winding)] for tap in _SAMPLE_TAPS]


def _sample_admittances(
    engine: Engine, devices: dict[str, Batch], windings: dict[str, list[int]], node_map: NodeMap
) -> dict[str, ComplexArray]:
    """Return the engine's matrix for each of ``_SAMPLE_TAPS`` or each count of closed steps."""
    commands = {name: _list_sample_commands(name, device, windings[name][0]) for name, device in devices.items()}
    samples: dict[str, list[ComplexArray]] = {name: [] for name in devices}
    for sample_index in range(max(map(len, commands.values()), default=0)):
        names = [name for name in devices if sample_index < len(commands[name])]
        for name in names:
            for command in commands[name][sample_index]:
                engine.run_command(command)
        engine.build_admittances()
        for name, matrix in _read_admittances(engine, {name: devices[name] for name in names}, node_map).items():
            samples[name].append(matrix)
    return {name: np.array(matrices) for name, matrices in samples.items()}


def _read_winding_ports(device: Batch, node_map: NodeMap) -> IndexArray:
    (phase_count,) = device.get_integers("phases")
    connections = device.get_integer_arrays("conns")
    nodes = node_map.index[device.get_nodes()].reshape(len(connections), -1)[1]
    if connections[1] == WYE_CONNECTION or phase_count == 1:
        return np.column_stack([nodes[:phase_count], np.full(phase_count, nodes[-1])])
    return np.column_stack([nodes[:phase_count], np.roll(nodes[: max(phase_count, 3)], -1)[:phase_count]])


def _read_setting(device: Batch, winding: int) -> float:
    if device.class_name != "capacitor":
        return float(device.get_float_arrays("taps")[winding - 1])
    return 0 if is_terminal_open(device.handles[0], 1) else int(np.count_nonzero(device.get_integer_arrays("states")))


def _list_tap_windings(engine: Engine, devices: dict[str, Batch]) -> dict[str, list[int]]:
    """Return the windings that each device's RegControls move, with that of its setting first; [0] for a capacitor."""
    controls = engine.get_batch("regcontrol")
    pairs = set(zip(controls.get_references("transformer"), controls.get_integers("tapwinding").tolist(), strict=True))
    ordered = sorted(pairs, key=lambda pair: (pair[1] != _OPTIMIZED_WINDING, pair[1]))
    return {
        name: [winding for handle, winding in ordered if handle in device.handles] or [0]
        for name, device in devices.items()
    }


def _find_locked_transformers(engine: Engine) -> set[Handle]:
    controls = engine.get_batch("regcontrol")
    return set(controls.select_objects(controls.get_integers("maxtapchange") == 0).get_references("transformer"))


def _read_dead_times(engine: Engine) -> dict[Handle, float]:
    """Return the longest DeadTime, in seconds, among the controls of each capacitor."""
    controls = engine.get_batch("capcontrol")
    pairs = zip(controls.get_references("capacitor"), controls.get_floats("deadtime").tolist(), strict=True)
    return dict(sorted(pairs, key=lambda pair: pair[1]))


def _align_tap_range(tap: float, tap_min: float, tap_max: float, tap_step: float) -> tuple[float, float]:
    """Return the extreme positions that whole steps reach from ``tap``, as a RegControl takes them."""
    below, above = (tap - tap_min) / tap_step, (tap_max - tap) / tap_step
    is_rounded = abs(below - round(below)) <= _ROUNDED_TAP_TOLERANCE and is_whole_position((1 - tap_min) / tap_step)
    if is_rounded or is_whole_position(below) or tap_min == tap_max:
        return tap_min, tap_max
    return tap - floor(below) * tap_step, tap + floor(above) * tap_step


def read_autotrans_taps(engine: Engine) -> tuple[tuple[str, int, float], ...]:
    """Return ``Circuit.autotrans_taps``."""
    batches = [select_controlled(engine, name, is_enabled=False) for name in ("transformer", "autotrans")]
    return tuple(
        (name, winding, tap)
        for batch in (select_controlled(engine, "autotrans"), *batches)
        for index, name in enumerate(batch.get_names())
        for winding, tap in enumerate(batch.select_object(index).get_float_arrays("taps").tolist(), 1)
    )


def read_held_capacitor_states(engine: Engine) -> tuple[tuple[str, tuple[int, ...]], ...]:
    """Return ``Circuit.held_capacitor_states``."""
    batch = select_controlled(engine, "capacitor", is_enabled=False)
    return tuple(
        (name, tuple(batch.select_object(index).get_integer_arrays("states").tolist()))
        for index, name in enumerate(batch.get_names())
    )


def read_devices(
    engine: Engine, node_map: NodeMap, elements: AdmittanceElements, isolated_names: tuple[str, ...]
) -> tuple[tuple[Regulator, ...], tuple[SwitchedCapacitor, ...]]:
    """Return the energised devices. This changes their settings in ``engine``."""
    element_index = {name.decode(): index for index, name in enumerate(elements.name.tolist())}
    devices = {
        name: batch.select_object(index)
        for batch in (select_controlled(engine, class_name) for class_name in _DEVICE_CLASSES)
        for index, name in enumerate(batch.get_names())
        if name in element_index
    }
    windings = _list_tap_windings(engine, devices)
    imported = {
        name: (_read_setting(devices[name], windings[name][0]), rows)
        for name, rows in _read_admittances(engine, devices, node_map).items()
    }
    locked, dead_times = _find_locked_transformers(engine), _read_dead_times(engine)
    regulators, capacitors = [], []
    for name, samples in _sample_admittances(engine, devices, windings, node_map).items():
        device, (setting, admittance) = devices[name], imported[name]
        (handle,) = device.handles
        if device.class_name == "capacitor":
            if not np.allclose(samples[int(setting)], admittance, rtol=1e-9, atol=1e-7):
                raise InputError(f"{name}: a controlled capacitor's steps must close in order and on all phases")
            samples[int(setting)] = admittance
            samples = samples[:1] if name in isolated_names else samples
            capacitors.append(SwitchedCapacitor(element_index[name], int(setting), samples, dead_times[handle]))
            continue
        winding, *other_windings = windings[name]
        engine.run_command(format_tap_command(name, setting, winding))  # This also selects it for the tap range.
        tap_min, tap_max = float(device.get_floats("mintap")[0]), float(device.get_floats("maxtap")[0])
        tap_count = int(device.get_integers("numtaps")[0])
        if not (0 < tap_min <= tap_max and tap_count > 0):
            raise InputError(f"{name}: invalid tap range mintap={tap_min}, maxtap={tap_max}, numtaps={tap_count}")
        tap_step = (tap_max - tap_min) / tap_count or 1.0
        tap_min, tap_max = _align_tap_range(setting, tap_min, tap_max, tap_step)
        terms = np.tensordot(np.linalg.inv(np.vander(1 / _SAMPLE_TAPS, increasing=True)), samples, 1)
        ports = _read_winding_ports(device, node_map)
        node_terms, rated_terms = np.split(terms, [terms.shape[2]], axis=1)
        taps = device.get_float_arrays("taps")
        other_taps = tuple((other, float(taps[other - 1])) for other in other_windings)
        regulators.append(
            Regulator(
                element_index[name],
                setting,
                tap_min,
                tap_max,
                tap_step,
                ports,
                node_terms,
                rated_terms,
                handle in locked or winding != _OPTIMIZED_WINDING,
                other_taps,
                winding,
            )
        )
    return tuple(regulators), tuple(capacitors)
