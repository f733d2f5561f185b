"""Conversion of a compiled model to a ``Circuit``, checked against the engine's own solution."""

from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from tdopf.formats.opendss.branches import NodeMap, build_elements, build_lines, keep_stray_admittances
from tdopf.formats.opendss.connections import build_element_connections
from tdopf.formats.opendss.ders import DER_KINDS, read_ders
from tdopf.formats.opendss.devices import (
    read_autotrans_taps,
    read_devices,
    read_held_capacitor_states,
)
from tdopf.formats.opendss.dormant_part import read_supplied_state, read_whole_circuit
from tdopf.formats.opendss.engine import Batch, Engine, EngineError
from tdopf.formats.opendss.floating_neutrals import check_ports, solve_with_wide_bands
from tdopf.formats.opendss.import_warnings import list_warnings
from tdopf.formats.opendss.injections import read_loads, split_energised
from tdopf.formats.opendss.neutral_bridges import Isolation, isolate_dead_phases
from tdopf.formats.opendss.nodes import EngineNetwork, get_source_kv
from tdopf.formats.opendss.open_elements import find_open_elements
from tdopf.formats.opendss.protection import has_protection
from tdopf.formats.opendss.reference import (
    DIVERGENCE_PROBLEM,
    ReferenceStatus,
    find_power_flow_problem,
    solve_reference,
)
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.session import compile_script
from tdopf.formats.opendss.star_points import eliminate_star_points
from tdopf.formats.opendss.switches import list_open_load_states, read_switch_states
from tdopf.formats.opendss.validation import find_model_problems
from tdopf.model.arrays import ComplexArray, FloatArray, encode_names, expand_counts
from tdopf.model.circuit import GROUND, Circuit, Connections, Ders, Loads, Source
from tdopf.model.conditions import DEFAULT_VOLTAGE_MAX_PU, DEFAULT_VOLTAGE_MIN_PU, get_device_settings
from tdopf.model.der_bounds import compute_der_bounds
from tdopf.model.errors import InputError
from tdopf.model.grid import FeederConditions, Switching
from tdopf.model.grounding import FloatingPorts, find_floating_nodes, label_floating_neutrals, list_grounding_ports
from tdopf.model.phase_geometry import MIN_DER_VOLTAGE_PU, MIN_PHASE_VOLTAGE_PU, find_reversed_ders
from tdopf.model.solution import FeederSolution
from tdopf.verification.loads import compute_port_voltages

_MIN_LOAD_VOLTAGE_PU = 1e-12
_CLOSING_ERRORS = (InputError, EngineError, np.linalg.LinAlgError)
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
    dormant_stub_count: int = 0  # DormantPart.stub_count


@dataclass(frozen=True, slots=True)
class _Reading:
    circuit: Circuit
    connections: Connections
    load_kva: FloatArray  # [(kW, kvar), load]
    voltage_pu: ComplexArray
    warnings: tuple[str, ...]
    unconnected_nodes: list[int]  # Rounding error can move their voltage.
    free_mode_kv: FloatArray  # See find_power_flow_problem.


def convert_script(script: Script, path: str) -> ImportedCircuit:
    """Compile, solve and convert the model whose entry file is ``path``. Call only in a subprocess."""
    errors = []
    for source_scale in _SOURCE_SCALES:
        try:
            with compile_script(script, path) as engine:
                if problems := find_model_problems(engine, script):
                    raise InputError(*problems)
                return _convert_circuit(engine, script, path, source_scale)
        except InputError as error:
            if DIVERGENCE_PROBLEM not in str(error):
                raise
            errors.append(error)
    raise errors[0]


def _convert_circuit(engine: Engine, script: Script, path: str, source_scale: float) -> ImportedCircuit:
    status = solve_reference(engine, script, source_scale)
    autotrans_taps, held_capacitor_states = read_autotrans_taps(engine), read_held_capacitor_states(engine)
    capacitor_names = engine.singular_capacitor_names | {name for name, _ in held_capacitor_states}
    open_load_states = list_open_load_states(engine.get_batch("load"), status.open_names)
    has_open_loads = open_load_states or engine.open_load_names
    disables_protection = has_protection(engine)
    needs_switch_states = has_open_loads or capacitor_names or disables_protection or not script.ends_in_snapshot_mode
    switch_states = read_switch_states(engine, capacitor_names) + open_load_states if needs_switch_states else ()
    switching, network = find_open_elements(engine), EngineNetwork(engine)
    try:
        supplied = read_supplied_state(network, script, path, switching)
    except _CLOSING_ERRORS as error:
        supplied, switching = None, _prevent_closing(switching, error)
    isolation = isolate_dead_phases(network, supplied.is_phase_by_node if supplied else {})
    network = EngineNetwork(engine, isolation.node_names) if isolation.node_names else network
    source, volts = engine.get_batch("vsource"), engine.get_node_voltages()
    der_kva = {
        name: kva
        for batch in map(engine.get_batch, DER_KINDS)
        for name, kva in _read_delivered_kva(batch, volts).items()
    }
    reading = _read_circuit(network, script, status, volts, isolation)
    stub_names = [
        name for name in map(bytes.decode, reading.circuit.elements.name) if name in switching.closing_commands
    ]
    switching = replace(switching, connections=reading.connections, stub_names=tuple(stub_names))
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
    if supplied is None or not switching.closing_commands:
        return imported
    try:
        whole = read_whole_circuit(network, circuit, reading.load_kva, switching, supplied, isolation, status)
    except _CLOSING_ERRORS as error:
        return replace(imported, switching=_prevent_closing(switching, error))
    whole_conditions = _create_conditions(whole.circuit, whole.load_kva)
    return replace(
        imported,
        switching=whole.switching,
        whole=(whole.circuit, whole_conditions),
        dormant_stub_count=whole.stub_count,
    )


def _prevent_closing(switching: Switching, error: Exception) -> Switching:
    """The model stays valid although its open lines and capacitors cannot close."""
    problem = f"the model is invalid with its open lines and capacitors closed ({str(error).splitlines()[0]})"
    problems = switching.closing_problems | dict.fromkeys(switching.closing_commands, problem)
    return replace(switching, closing_problems=problems)


def _read_circuit(
    network: EngineNetwork, script: Script, status: ReferenceStatus, volts: ComplexArray, isolation: Isolation
) -> _Reading:
    """Read the circuit whose solution is ``volts``. This changes the engine's bases and capacitor steps."""
    engine, source = network.engine, network.source
    base_kv, no_load_kv = network.solve_bases(script)
    node_map = network.map_nodes(base_kv)
    no_load_pu = no_load_kv[network.is_energised] / node_map.nodes.base_kv
    energised, dropped = zip(*(split_energised(batch, node_map) for batch in network.injections), strict=True)
    warnings = tuple(list_warnings(engine, status, energised, (*dropped, *isolation.injections)))
    loads, *load_kva = read_loads(energised[0], node_map, engine.get_load_multiplier(), status.open_names)
    ders = read_ders(engine, list(energised[1:]), node_map, status.open_names)
    ders.rules.accepts_setpoints[np.isin(ders.name, encode_names(status.closed_generator_names))] = False
    source_angle_deg = float(source.get_floats("angle")[0])
    rotation = np.exp(-1j * np.radians(source_angle_deg))

    def convert_to_pu(node_volts: ComplexArray) -> ComplexArray:
        return node_volts[..., node_map.index[:-1] != GROUND] * rotation / (1000 * node_map.nodes.base_kv)

    voltage_pu = convert_to_pu(volts)
    problems = _find_open_ports(loads, voltage_pu, _MIN_LOAD_VOLTAGE_PU)
    problems += _find_open_ports(ders, no_load_pu, MIN_DER_VOLTAGE_PU)
    if problems := problems + _find_reversed_ders(ders, no_load_pu):
        raise InputError(*problems, *warnings)

    compute_mode = partial(network.compute_mode, list_grounding_ports(loads, np.array(load_kva), no_load_pu))
    mode_kv = compute_mode()
    geometry = network.create_geometry(node_map.nodes, no_load_pu, mode_kv)
    is_supplied = geometry.find_supplied_loads(loads, voltage_pu)
    floating = FloatingPorts(loads, ders, is_supplied, mode_kv, compute_mode)
    warnings += check_ports(
        loads,
        ders,
        is_supplied,
        voltage_pu,
        floating,
        lambda names: convert_to_pu(solve_with_wide_bands(engine, names)),
    )
    limits = geometry.select_limits(floating.limited_ports, geometry.find_open_delta_phases(node_map.nodes, loads))
    used_ports, is_floating = np.vstack([limits.port, loads.port, ders.port]), find_floating_nodes(mode_kv)[:-1]
    is_unused = ~np.isin(np.arange(len(voltage_pu)), used_ports)
    is_unsupplied = np.abs(no_load_pu) < MIN_PHASE_VOLTAGE_PU
    primitives = keep_stray_admittances(network.primitives, node_map, is_floating & (is_unused | is_unsupplied))
    primitives = eliminate_star_points(primitives, node_map)
    lines, is_line = build_lines(primitives, node_map)
    elements = build_elements(primitives, node_map, ~is_line)
    parts = (node_map.nodes, _read_source(source, node_map), lines, elements, loads, ders)
    devices = read_devices(engine, node_map, elements, status.isolated_capacitor_names)
    neutral_index = label_floating_neutrals(loads, ders, mode_kv)
    return _Reading(
        Circuit(*parts, limits, *devices, floating_neutral_index=neutral_index, source_angle_deg=source_angle_deg),
        build_element_connections(network.primitives, node_map, elements.name),
        np.array(load_kva),
        voltage_pu,
        warnings,
        np.flatnonzero(is_floating & is_unused).tolist(),
        (compute_mode(used_ports) if is_floating.any() else mode_kv)[:-1],
    )


def _read_delivered_kva(batch: Batch, volts: ComplexArray) -> dict[str, complex]:
    kva = np.zeros(len(batch), np.complex128)
    owner, _ = expand_counts(batch.get_conductor_counts())
    np.subtract.at(kva, owner, np.append(volts, 0)[batch.get_nodes()] * batch.get_currents().conj() / 1000)
    return dict(zip(batch.get_names(), kva, strict=True))


def _find_open_ports(elements: Loads | Ders, voltage_pu: ComplexArray, min_voltage_pu: float) -> list[str]:
    owner, _ = expand_counts(np.diff(elements.offset))
    is_open = np.abs(compute_port_voltages(elements.port, voltage_pu)) < min_voltage_pu
    return [
        f"{name.decode()}: a phase is de-energised; connect the element to energised phases only"
        for name in np.unique(elements.name[owner[is_open]])
    ]


def _find_reversed_ders(ders: Ders, no_load_pu: ComplexArray) -> list[str]:
    return [
        f"{name.decode()}: balanced=yes needs a positive-sequence voltage; list the nodes of bus1 in phase order"
        for name in ders.name[find_reversed_ders(ders, no_load_pu)]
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
    return Source(node, phasor * (get_source_kv(source) / base_kv), np.linalg.inv(siemens * base_kv**2))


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
