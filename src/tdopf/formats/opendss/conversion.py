"""Conversion of a compiled model to a ``Circuit``, checked against the engine's own solution."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from tdopf.formats.opendss import topology
from tdopf.formats.opendss.branches import NodeMap, build_elements, build_lines, keep_stray_admittances
from tdopf.formats.opendss.ders import DER_KINDS, read_ders
from tdopf.formats.opendss.devices import (
    read_autotrans_taps,
    read_devices,
    read_held_capacitor_states,
    select_controlled,
)
from tdopf.formats.opendss.dormant_part import merge_closed_circuit
from tdopf.formats.opendss.engine import Batch, Engine, EngineError
from tdopf.formats.opendss.floating_neutrals import check_ports, label_floating_neutrals, solve_with_wide_bands
from tdopf.formats.opendss.grounding import compute_floating_mode, find_floating_ports, list_ground_ports
from tdopf.formats.opendss.import_warnings import list_warnings
from tdopf.formats.opendss.injections import list_grounding_ports, read_loads, split_energised
from tdopf.formats.opendss.no_load import compute_no_load_volts
from tdopf.formats.opendss.open_elements import close_open_elements, find_open_elements
from tdopf.formats.opendss.primitives import NETWORK_CLASSES, Primitives, read_primitives
from tdopf.formats.opendss.protection import has_protection
from tdopf.formats.opendss.reference import (
    DIVERGENCE_PROBLEM,
    ReferenceStatus,
    find_power_flow_problem,
    solve_reference,
)
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.session import compile_script
from tdopf.formats.opendss.star_points import eliminate_star_points, find_star_points
from tdopf.formats.opendss.switches import list_open_load_states, read_switch_states
from tdopf.formats.opendss.validation import find_model_problems
from tdopf.formats.opendss.voltage_bases import (
    adopt_voltage_bases,
    find_default_bases,
    find_nodes_without_base,
    infer_voltage_bases,
)
from tdopf.formats.opendss.voltage_limits import MIN_PHASE_VOLTAGE_PU, PhaseGeometry
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray, encode_names, expand_counts
from tdopf.model.circuit import GROUND, Circuit, Ders, Loads, Nodes, Source
from tdopf.model.conditions import DEFAULT_VOLTAGE_MAX_PU, DEFAULT_VOLTAGE_MIN_PU, get_device_settings
from tdopf.model.der_bounds import compute_der_bounds
from tdopf.model.errors import InputError
from tdopf.model.grid import FeederConditions, Switching
from tdopf.model.solution import FeederSolution
from tdopf.verification.ders import compute_followed_voltages
from tdopf.verification.loads import compute_port_voltages

_DEFAULT_BASE_TOLERANCE = 1e-3  # Relative. It covers rounded ratings, such as 120 V for 208 V line to line.
_MIN_LOAD_VOLTAGE_PU = 1e-12
_MIN_DER_VOLTAGE_PU = 0.3
# The engine cycles if a load lies on a jump of its model. Any other source voltage checks the conversion equally well.
_SOURCE_SCALES = (1.0, 0.998, 0.996, 0.994, 0.992, 0.99)


@dataclass(frozen=True, slots=True)
class ImportedCircuit:
    circuit: Circuit
    conditions: FeederConditions  # With default limits, no costs and fixed devices.
    # The engine's solution of the model as written, at the first of _SOURCE_SCALES that has one.
    source_pu: float
    voltage_pu: ComplexArray
    der_kva: ComplexArray  # Delivered power.
    warnings: tuple[str, ...]
    switching: Switching  # Without its dormant part.
    whole: tuple[Circuit, FeederConditions] | None = None  # With every open line and capacitor closed, if it has any.


@dataclass(frozen=True, slots=True)
class _Reading:
    circuit: Circuit
    load_kva: FloatArray  # [(kW, kvar), load]
    voltage_pu: ComplexArray
    warnings: tuple[str, ...]
    unconnected_nodes: list[int]  # Rounding error can move their voltage.
    free_mode_kv: FloatArray  # See find_power_flow_problem.


@dataclass(frozen=True, slots=True)
class _NodeData:
    node_map: NodeMap
    no_load_pu: ComplexArray
    geometry: PhaseGeometry
    floating_mode_kv: FloatArray
    compute_mode: Callable[[IndexArray], FloatArray]  # The floating mode that keeps the voltages of the given ports.


def convert_script(script: Script, path: str) -> ImportedCircuit:
    """Compile, solve and convert the model whose entry file is ``path``. Call only in a subprocess."""
    errors = []
    for source_scale in _SOURCE_SCALES:
        try:
            with compile_script(script, path) as engine:
                if problems := find_model_problems(engine, script):
                    raise InputError(*problems)
                return _convert_circuit(engine, script, source_scale)
        except InputError as error:
            if DIVERGENCE_PROBLEM not in str(error):
                raise
            errors.append(error)
    raise errors[0]


def _convert_circuit(engine: Engine, script: Script, source_scale: float) -> ImportedCircuit:
    status = solve_reference(engine, script, source_scale)
    source, volts = engine.get_batch("vsource"), engine.get_node_voltages()
    der_kva = {
        name: kva
        for batch in map(engine.get_batch, DER_KINDS)
        for name, kva in _read_delivered_kva(batch, volts).items()
    }
    autotrans_taps, held_capacitor_states = read_autotrans_taps(engine), read_held_capacitor_states(engine)
    capacitor_names = engine.singular_capacitor_names | {name for name, _ in held_capacitor_states}
    open_load_states = list_open_load_states(engine.get_batch("load"), status.open_names)
    has_open_loads = open_load_states or engine.open_load_names
    disables_protection = has_protection(engine)
    needs_switch_states = has_open_loads or capacitor_names or disables_protection or not script.ends_in_snapshot_mode
    switch_states = read_switch_states(engine, capacitor_names) + open_load_states if needs_switch_states else ()
    switching = find_open_elements(engine)
    reading = _read_circuit(engine, script, status, volts)
    circuit = replace(
        reading.circuit,
        ends_in_snapshot_mode=script.ends_in_snapshot_mode,
        autotrans_taps=autotrans_taps,
        switch_states=switch_states,
        spellings=script.spellings,
        singular_capacitor_names=tuple(sorted(engine.singular_capacitor_names)),
        held_capacitor_states=held_capacitor_states,
        disables_protection=disables_protection,
    )
    conditions, voltage_pu = _create_conditions(circuit, reading.load_kva), reading.voltage_pu

    power = np.array([der_kva[name.decode()] for name in circuit.ders.name], np.complex128)
    source_pu = float(source.get_floats("pu")[0])
    solution = FeederSolution(voltage_pu, power.real.copy(), power.imag.copy(), conditions.device_setting)
    if problem := find_power_flow_problem(
        circuit, conditions, solution, source_pu, status.has_converged, reading.unconnected_nodes, reading.free_mode_kv
    ):
        raise InputError(problem, *reading.warnings)
    imported = ImportedCircuit(circuit, conditions, source_pu, voltage_pu, power, reading.warnings, switching)
    return _add_dormant_part(engine, script, status, imported) if switching.closing_commands else imported


def _add_dormant_part(
    engine: Engine, script: Script, status: ReferenceStatus, imported: ImportedCircuit
) -> ImportedCircuit:
    """Close every open line and capacitor. The model stays valid if that circuit is not, but none can then close."""
    circuit, switching = imported.circuit, imported.switching
    own_kva, open_names = (
        np.array([imported.conditions.load_kw, imported.conditions.load_kvar]),
        [*switching.closing_commands],
    )
    try:
        close_open_elements(engine, switching)
        closed = _read_circuit(engine, script, status, None, circuit.nodes)
        whole, load_kva = merge_closed_circuit(circuit, own_kva, closed.circuit, closed.load_kva, open_names)
    except (InputError, EngineError, np.linalg.LinAlgError) as error:
        problem = f"the model is invalid with its open lines and capacitors closed ({str(error).splitlines()[0]})"
        problems_by_name = switching.closing_problems | dict.fromkeys(open_names, problem)
        return replace(imported, switching=replace(switching, closing_problems=problems_by_name))
    return replace(imported, whole=(whole, _create_conditions(whole, load_kva)))


def _read_circuit(
    engine: Engine, script: Script, status: ReferenceStatus, volts: ComplexArray | None, known: Nodes | None = None
) -> _Reading:
    """Read the engine's present circuit. Without its solution ``volts``, the no-load voltages stand in for that.

    The buses of ``known`` keep their voltage bases. This changes the engine's bases and capacitor steps.
    """
    source = engine.get_batch("vsource")
    injections = [engine.get_batch(class_name) for class_name in ("load", *DER_KINDS)]
    switched_names = frozenset(select_controlled(engine, "capacitor").get_names())
    primitives = read_primitives(
        engine, [engine.get_batch(class_name) for class_name in NETWORK_CLASSES], switched_names
    )

    node_data = _read_nodes(engine, script, primitives, source, injections, known)
    node_map = node_data.node_map
    energised, dropped = zip(*(split_energised(batch, node_map) for batch in injections), strict=True)
    warnings = tuple(list_warnings(engine, status, energised, dropped))
    load_data = read_loads(energised[0], node_map, engine.get_load_multiplier(), status.open_names)
    ders = read_ders(engine, list(energised[1:]), node_map, status.open_names)
    ders.rules.accepts_setpoints[np.isin(ders.name, encode_names(status.closed_generator_names))] = False
    source_angle_deg = float(source.get_floats("angle")[0])
    rotation = np.exp(-1j * np.radians(source_angle_deg))

    def convert_to_pu(node_volts: ComplexArray) -> ComplexArray:
        return node_volts[..., node_map.index[:-1] != GROUND] * rotation / (1000 * node_map.nodes.base_kv)

    voltage_pu = node_data.no_load_pu if volts is None else convert_to_pu(volts)
    problems = _find_open_ports(load_data.loads, voltage_pu, _MIN_LOAD_VOLTAGE_PU)
    problems += _find_open_ports(ders, node_data.no_load_pu, _MIN_DER_VOLTAGE_PU)
    if problems := problems + _find_reversed_ders(ders, node_data.no_load_pu):
        raise InputError(*problems, *warnings)

    is_supplied = node_data.geometry.find_supplied_loads(load_data.loads, voltage_pu)
    ports, port_warnings = check_ports(
        load_data.loads,
        ders,
        is_supplied,
        voltage_pu,
        node_data.floating_mode_kv,
        node_data.compute_mode,
        lambda names: convert_to_pu(solve_with_wide_bands(engine, names)),
    )
    warnings += port_warnings
    is_open_phase = node_data.geometry.find_open_delta_phases(node_map.nodes, load_data.loads)
    limits = node_data.geometry.select_limits(ports, is_open_phase)
    all_nodes, used_ports = np.arange(len(voltage_pu)), np.vstack([limits.port, load_data.loads.port, ders.port])
    is_floating = find_floating_ports(node_data.floating_mode_kv, list_ground_ports(all_nodes))
    is_unused = ~np.isin(all_nodes, used_ports)
    is_unsupplied = np.abs(node_data.no_load_pu) < MIN_PHASE_VOLTAGE_PU
    primitives = keep_stray_admittances(primitives, node_map, is_floating & (is_unused | is_unsupplied))
    primitives = eliminate_star_points(primitives, node_map)
    lines, is_line = build_lines(primitives, node_map)
    elements = build_elements(primitives, node_map, ~is_line)
    parts = (node_map.nodes, _read_source(source, node_map), lines, elements, load_data.loads, ders)
    devices = read_devices(engine, node_map, elements, status.isolated_capacitor_names)
    neutral_index = label_floating_neutrals(load_data.loads, ders, node_data.floating_mode_kv)
    return _Reading(
        Circuit(*parts, limits, *devices, floating_neutral_index=neutral_index, source_angle_deg=source_angle_deg),
        np.array([load_data.load_kw, load_data.load_kvar]),
        voltage_pu,
        warnings,
        np.flatnonzero(is_floating & is_unused).tolist(),
        (node_data.compute_mode(used_ports) if is_floating.any() else node_data.floating_mode_kv)[:-1],
    )


def _read_delivered_kva(batch: Batch, volts: ComplexArray) -> dict[str, complex]:
    kva = np.zeros(len(batch), np.complex128)
    owner, _ = expand_counts(batch.get_conductor_counts())
    np.subtract.at(kva, owner, np.append(volts, 0)[batch.get_nodes()] * batch.get_currents().conj() / 1000)
    return dict(zip(batch.get_names(), kva, strict=True))


def _get_source_kv(source: Batch) -> float:
    """Return the line-to-ground magnitude of the ideal source at 1 pu."""
    (phase_count,), (base_kv,) = source.get_integers("phases"), source.get_floats("basekv")
    return base_kv if phase_count == 1 else base_kv / (2 * np.sin(np.pi / phase_count))


def _read_nodes(
    engine: Engine, script: Script, primitives: Primitives, source: Batch, injections: list[Batch], known: Nodes | None
) -> _NodeData:
    names = engine.get_node_names()
    bus_bases = engine.get_bus_bases()
    index_by_bus = {bus: index for index, bus in enumerate(bus_bases)}
    bus_index = np.array([index_by_bus[name.rpartition(".")[0]] for name in names], np.int32)
    base_kv = np.array(list(bus_bases.values()))[bus_index]
    source_node = source.get_nodes()[0]
    is_energised = topology.find_energised_nodes(len(names), primitives, source, injections)
    is_energised[find_star_points(select_controlled(engine, "capacitor"), primitives, [source, *injections])] = False
    section = topology.label_sections(primitives, bus_index)
    source_ports = list_ground_ports(source.get_nodes())
    no_load_kv = compute_no_load_volts(engine, primitives, bus_index, source_ports) / (1e3 * source.get_floats("pu")[0])
    needs_base = find_nodes_without_base(base_kv, bus_index, no_load_kv) & is_energised
    is_default = find_default_bases(engine, script, bus_index, section, base_kv) & is_energised
    if (needs_base | is_default).any():
        inferred_kv = infer_voltage_bases(engine, section, no_load_kv, source_node, _get_source_kv(source))
        needs_base |= is_default & (inferred_kv > 0) & ~np.isclose(base_kv, inferred_kv, _DEFAULT_BASE_TOLERANCE)
        base_kv = np.where(needs_base & ~np.isclose(base_kv, inferred_kv), inferred_kv, base_kv)
    if known is not None:
        base_kv = adopt_voltage_bases(known, encode_names(list(bus_bases))[bus_index], section, base_kv)

    _, energised_bus_index = np.unique(bus_index[is_energised], return_inverse=True)
    nodes = Nodes(encode_names(names)[is_energised], energised_bus_index.astype(np.int32), base_kv[is_energised])
    index = np.append(np.where(is_energised, np.cumsum(is_energised) - 1, GROUND), GROUND).astype(np.int32)
    no_load_pu = no_load_kv[is_energised] / nodes.base_kv
    engine_node = np.append(np.flatnonzero(is_energised), GROUND)

    node_map = NodeMap(nodes, index)
    grounding_ports = list_grounding_ports(injections[0], node_map, no_load_pu)

    def compute_mode(fixed_ports: IndexArray) -> FloatArray:
        ports = np.vstack([source_ports, engine_node[grounding_ports], engine_node[fixed_ports]])
        return compute_floating_mode(primitives, len(names), ports)[engine_node]

    mode_kv = compute_mode(np.empty((0, 2), np.int32))
    coil_voltage_pu = topology.compute_coil_voltages(primitives, section)[:, is_energised] / nodes.base_kv
    geometry = PhaseGeometry(nodes.bus_index, section[is_energised], no_load_pu, mode_kv, coil_voltage_pu)
    return _NodeData(node_map, no_load_pu, geometry, mode_kv, compute_mode)


def _find_open_ports(elements: Loads | Ders, voltage_pu: ComplexArray, min_voltage_pu: float) -> list[str]:
    owner, _ = expand_counts(np.diff(elements.offset))
    is_open = np.abs(compute_port_voltages(elements.port, voltage_pu)) < min_voltage_pu
    return [
        f"{name.decode()}: a phase is de-energised; connect the element to energised phases only"
        for name in np.unique(elements.name[owner[is_open]])
    ]


def _find_reversed_ders(ders: Ders, no_load_pu: ComplexArray) -> list[str]:
    is_low = np.abs(compute_followed_voltages(ders, no_load_pu))[ders.offset[:-1]] < _MIN_DER_VOLTAGE_PU
    return [
        f"{name.decode()}: balanced=yes needs a positive-sequence voltage; list the nodes of bus1 in phase order"
        for name in ders.name[ders.is_balanced & is_low]
    ]


def _read_source(source: Batch, node_map: NodeMap) -> Source:
    node, return_node = node_map.index[source.get_nodes()].reshape(2, -1)
    phase_count = len(node)
    if (return_node != GROUND).any() or len(set(node) - {GROUND}) < phase_count:
        raise InputError(f"{source.get_names()[0]}: bus1 must have distinct phase nodes and bus2 must be ground")
    base_kv = node_map.nodes.base_kv[node[0]]
    siemens = source.get_admittances().reshape(2 * phase_count, -1).T[:phase_count, :phase_count]
    (sequence,) = source.get_integers("sequence")  # 1, 0 or -1.
    phasor = np.exp(-2j * np.pi * sequence * np.arange(phase_count) / phase_count)
    return Source(node, phasor * (_get_source_kv(source) / base_kv), np.linalg.inv(siemens * base_kv**2))


def _create_conditions(circuit: Circuit, load_kva: FloatArray) -> FeederConditions:
    ders, setting = circuit.ders, get_device_settings(circuit)
    return FeederConditions(
        load_kw=load_kva[0].copy(),
        load_kvar=load_kva[1].copy(),
        **compute_der_bounds(ders, ders.nominal_kw, ders.stored_kwh),
        der_cost_per_mwh=np.zeros(len(ders.name)),
        der_cost_per_mw2h=np.zeros(len(ders.name)),
        voltage_min_pu=DEFAULT_VOLTAGE_MIN_PU,
        voltage_max_pu=DEFAULT_VOLTAGE_MAX_PU,
        ampacity_scale=1.0,
        device_setting=setting,
        device_setting_min=setting.copy(),
        device_setting_max=setting.copy(),
    )
