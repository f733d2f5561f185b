"""OpenDSS scripts that reproduce a result."""

from collections.abc import Iterator
from functools import partial
from itertools import compress
from pathlib import Path

import numpy as np

from tdopf.formats.opendss.allow_list import PROTECTION_CLASSES, SWITCH_CLASSES
from tdopf.formats.opendss.neutral_export import format_neutral_commands
from tdopf.formats.opendss.script import locate_model, read_script
from tdopf.formats.opendss.setpoints import (
    CONSTANT_IMPEDANCE_LOADS,
    SOLVE_AS_WRITTEN,
    SOLVE_WITHOUT_CONTROLS,
    format_capacitor_commands,
    format_constant_power,
    format_dead_conductor_reactors,
    format_power_command,
    format_tap_command,
)
from tdopf.formats.opendss.spellings import restore_spellings
from tdopf.formats.opendss.syntax import quote_text
from tdopf.formats.opendss.treatments import CLASSES, Treatment, list_names
from tdopf.formats.text import decode_text
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray, expand_counts
from tdopf.model.circuit import GROUND, Circuit, DerKind, Ders, Loads, Nodes
from tdopf.model.circuit_parts import list_bus_names
from tdopf.model.conditions import get_device_names, get_device_settings
from tdopf.model.feeder_outage import is_de_energised
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.verification.ders import compute_der_port_kva
from tdopf.verification.loads import compute_port_powers, compute_port_voltages
from tdopf.verification.power_flow import solve_power_flow

_REPLACED_CONTROLS = ("regcontrol", *list_names(CLASSES, Treatment.REPLACED))
# Each keeps the bus of its element in the engine's matrix, even if nothing else connects to it.
_OBSERVER_CLASSES = ("monitor", "energymeter", "sensor", *sorted(SWITCH_CLASSES))
_DISCONTINUOUS_MODELS = (3, 4, 6)
_NEAR_EDGE_PU = 0.02
_MAX_CLIPPED_FRACTION = 1e-4  # Of a DER's size; ten times the release check's tolerance.
_ROUND_UP = 1 + 1e-14  # Keeps a panel that is exactly at its cut-in power on.


def format_setpoint_script(
    feeder: Feeder, conditions: FeederConditions, solution: FeederSolution, bus_voltage_pu: float
) -> str:
    """Return the commands that take the feeder's compiled model to ``solution``.

    ``conditions`` has the forecast's whole loads, and ``bus_voltage_pu`` is the voltage of the transmission bus.
    Encode the script with ``errors="surrogateescape"``, so that the names of a Windows-1252 model keep their bytes.
    """
    conditions = conditions.shed_load(solution.shed_fraction)
    return restore_spellings(_format_script(feeder, conditions, solution, bus_voltage_pu), feeder.circuit.spellings)


def _format_script(
    feeder: Feeder, conditions: FeederConditions, solution: FeederSolution, bus_voltage_pu: float
) -> str:
    circuit = feeder.circuit
    if not conditions.in_service or is_de_energised(conditions, solution.shed_fraction, solution.voltage_pu):
        names = [name.decode() for name in (*circuit.loads.name.tolist(), *circuit.ders.name.tolist())]
        lines = [
            f"! Feeder {feeder.name} is out of service. Run this script after the feeder's model.",
            *_format_imported_state(circuit),
        ]
        lines += [*(f"edit {quote_text(name)} enabled=no" for name in names), "batchedit vsource..* pu=0"]
        return "\n".join([*lines, *_format_devices(circuit, solution.device_setting), SOLVE_WITHOUT_CONTROLS]) + "\n"
    load_names = [name.decode() for name in circuit.loads.name.tolist()]
    load_kw, load_kvar = np.array([conditions.load_kw, conditions.load_kvar]) / circuit.loads.get_energised_fraction()
    load_commands = list(map(format_power_command, load_names, load_kw.tolist(), load_kvar.tolist()))
    source_voltage_pu = float(bus_voltage_pu * feeder.source_ratio)
    compute_flow = partial(
        solve_power_flow, circuit, conditions.load_kw, conditions.load_kvar, solution, source_voltage_pu
    )
    neutral_commands = format_neutral_commands(circuit, conditions, solution, compute_flow)
    lines = [
        f"! Setpoints of feeder {feeder.name}. Run this script after the feeder's model.",
        *_format_imported_state(circuit),
        "set controlmode=off loadmult=1 genmult=1 year=0",
        f"batchedit vsource..* pu={source_voltage_pu!r}",
        "! Taps and capacitor steps.",
        *_format_devices(circuit, solution.device_setting),
        *_format_topology(feeder),
        # A capacitor without a closed step can leave the matrix singular, and the voltages NaN.
        *(["init"] if circuit.capacitors or circuit.singular_capacitor_names or feeder.topology else []),
        "! Forecast loads.",
        *load_commands,
        *_format_cvr_factors(circuit.loads),
        *([CONSTANT_IMPEDANCE_LOADS] if set(circuit.loads.model.tolist()) == {2} else []),
        "! DER setpoints.",
        *_format_ders(circuit, conditions, solution),
        *neutral_commands.hold,
        *_format_held_loads(circuit, conditions, solution, load_commands),
        *neutral_commands.release,
        SOLVE_WITHOUT_CONTROLS,
    ]
    return "\n".join(lines) + "\n"


def _format_imported_state(circuit: Circuit) -> Iterator[str]:
    """Let the switches act as in the import: at the model's device settings, then at the imported ones.

    The other controls are disabled first, because the engine aborts a script in which they do not settle.
    """
    if not circuit.ends_in_snapshot_mode:
        yield "set mode=snapshot"  # Not for every model, because it also resets switches and protection.
    if circuit.disables_protection:  # ``switch_states`` reverses the trips of the model's own solutions.
        yield from (f"disable {class_name}.*" for class_name in PROTECTION_CLASSES)
    open_load_names = {name.decode() for name in circuit.loads.name[circuit.loads.is_open]}  # See open_loads.py.
    load_switches = [switch for switch in circuit.switch_states if switch.element.startswith("load.")]
    open_load_names.update(switch.element for switch in load_switches if switch.open_phases)  # Also de-energised ones.
    if open_load_names:
        yield from (f"edit {quote_text(name)} enabled=no" for name in sorted(open_load_names))
        yield "init"
    lacks_taps = circuit.autotrans_taps is None and np.strings.startswith(circuit.elements.name, b"autotrans.").any()
    if lacks_taps or any(item.other_taps is None and item.tap_min == item.tap_max for item in circuit.regulators):
        yield SOLVE_AS_WRITTEN  # Only the controls reproduce a tap that the stored model lacks.
    yield "disable capcontrol.*"  # An edit would close the terminal of each open capacitor.
    yield from (f"batchedit {class_name}..* enabled=no" for class_name in _REPLACED_CONTROLS)
    yield from (f"open {quote_text(name)} 1" for name in circuit.singular_capacitor_names)
    yield SOLVE_AS_WRITTEN
    for regulator in circuit.regulators:
        name = circuit.elements.name[regulator.element_index].decode()
        yield from (format_tap_command(name, tap, winding) for winding, tap in regulator.other_taps or ())
    yield from (format_tap_command(name, tap, winding) for name, winding, tap in circuit.autotrans_taps or ())
    for name, states in circuit.held_capacitor_states:  # ``switch_states`` has their terminals.
        yield f"edit {quote_text(name)} states=[{' '.join(map(str, states))}]"
    if circuit.regulators or circuit.capacitors or circuit.autotrans_taps:
        yield from _format_devices(circuit, get_device_settings(circuit))
        yield SOLVE_AS_WRITTEN
    for switch in circuit.switch_states:
        terminal = f"{quote_text(switch.element)} {switch.terminal}"
        yield f"close {terminal}"
        yield from (f"open {terminal} {phase}" for phase in switch.open_phases)
    if load_switches:  # A load may have been open until a control closed it in one of these solutions.
        yield "init"


def _format_topology(feeder: Feeder) -> Iterator[str]:
    """A de-energised section is disabled, because it can make the engine's matrix singular."""
    if (topology := feeder.topology) is None:
        return
    yield "! Switched lines and capacitors, and what is de-energised."
    yield from (f"disable {class_name}.*" for class_name in _OBSERVER_CLASSES)
    for name in topology.closed_names:
        yield from feeder.switching.closing_commands[name] if feeder.switching else ()
    names = np.append(topology.absent_names, feeder.circuit.ders.name[topology.is_parked_der])
    yield from (f"disable {quote_text(name.decode())}" for name in names.tolist())
    yield from format_dead_conductor_reactors(topology.dead_node_names).values()
    if topology.closed_names:  # The model computed its voltage bases while some buses were de-energised or absent.
        nodes = feeder.circuit.nodes
        yield "makebuslist"
        for bus, base_kv in dict(zip(list_bus_names(nodes).tolist(), nodes.base_kv.tolist(), strict=True)).items():
            yield f"setkvbase bus={quote_text(bus.decode())} kvln={base_kv!r}"


def _format_cvr_factors(loads: Loads) -> Iterator[str]:
    """Restore the exponents of each load of model 4, which a yearly solution overwrites with its CVRCurve's."""
    is_cvr = loads.model == 4
    for name, (watts, reactive, *_) in zip(loads.name[is_cvr].tolist(), loads.parameters[is_cvr].tolist(), strict=True):
        yield f"edit {quote_text(name.decode())} cvrwatts={watts!r} cvrvars={reactive!r}"


def _format_devices(circuit: Circuit, device_setting: FloatArray) -> Iterator[str]:
    settings = [
        (name.decode(), setting)
        for name, setting in zip(get_device_names(circuit), device_setting.tolist(), strict=True)
    ]
    for (name, tap), regulator in zip(settings, circuit.regulators, strict=False):
        yield format_tap_command(name, tap, regulator.winding)
    for (name, count), capacitor in zip(settings[len(circuit.regulators) :], circuit.capacitors, strict=True):
        yield from format_capacitor_commands(name, round(count), len(capacitor.admittance_by_setting) - 1)


def _format_generators(
    names: list[str], ports: IndexArray, delivered_kva: ComplexArray, nodes: Nodes, voltage_pu: ComplexArray
) -> list[str]:
    """Define one constant-power generator for each port. ``names`` comes from ``_name_generators``."""
    first, second = ports.T
    kv = np.abs(compute_port_voltages(ports, voltage_pu)) * nodes.base_kv[first]
    second_names = np.where(second == GROUND, b".0", nodes.name[second]).tolist()
    buses = [
        quote_text(b".".join((first_name, second_name.rpartition(b".")[2])).decode())
        for first_name, second_name in zip(nodes.name[first].tolist(), second_names, strict=True)
    ]
    return [
        f"new {name} phases=1 bus1={bus} kv={port_kv:.6g} kw={kva.real!r} kvar={kva.imag!r} model=1 vminpu=0.5 vmaxpu=2"
        for name, bus, port_kv, kva in zip(names, buses, kv.tolist(), delivered_kva.tolist(), strict=True)
    ]


def _name_generators(element_names: list[bytes], port_counts: list[int]) -> list[str]:
    """Return the quoted name of the generator that replaces each port of each element."""
    return [
        quote_text(f"generator.{name.decode().replace('.', '_', 1)}_phase{phase}")
        for name, count in zip(element_names, port_counts, strict=True)
        for phase in range(1, count + 1)
    ]


def _format_ders(circuit: Circuit, conditions: FeederConditions, solution: FeederSolution) -> Iterator[str]:
    """Give each DER its setpoint, or replace it with generators if the engine's device would not deliver that."""
    ders, names = circuit.ders, [name.decode() for name in circuit.ders.name.tolist()]
    yield from map(format_constant_power, sorted({name.partition(".")[0] for name in names}))
    # A unit changes its state at a bound, so the solver's tolerance must not carry the setpoint past it.
    # A larger excess is the published setpoint of an earlier release, whose bounds differed.
    clipped_kw = np.clip(solution.der_p_kw, conditions.der_p_min_kw, conditions.der_p_max_kw)
    sizes = np.abs([ders.rating_kva, ders.nominal_kw, conditions.der_p_max_kw, ders.q_min_kvar, ders.q_max_kvar])
    scale_kw = sizes.max(axis=0, where=np.isfinite(sizes), initial=1.0)
    is_within_tolerance = np.abs(clipped_kw - solution.der_p_kw) <= _MAX_CLIPPED_FRACTION * scale_kw
    p_kw = np.where(is_within_tolerance, clipped_kw, solution.der_p_kw).tolist()
    is_replaced = ~ders.rules.accepts_setpoints
    bounds = (conditions.der_p_min_kw, conditions.der_p_max_kw, conditions.der_q_min_kvar, conditions.der_q_max_kvar)
    # An empty storage unit that is out of service would otherwise draw its idling loss.
    is_disabled = is_replaced | ((ders.kind == DerKind.STORAGE) & ~np.any(bounds, axis=0))
    for index, (name, kw, kvar) in enumerate(zip(names, p_kw, solution.der_q_kvar.tolist(), strict=True)):
        if is_disabled[index]:
            yield f"edit {quote_text(name)} enabled=no"
        else:
            yield f"edit {quote_text(name)} {_format_active_power(ders, conditions, index, kw)} kvar={kvar!r}"
    if is_replaced.any():
        counts = np.diff(ders.offset)
        generators = _name_generators(ders.name[is_replaced].tolist(), counts[is_replaced].tolist())
        kva = compute_der_port_kva(ders, solution)[is_replaced.repeat(counts)]
        ports = ders.port[is_replaced.repeat(counts)]
        yield from _format_generators(generators, ports, kva, circuit.nodes, solution.voltage_pu)


def _format_active_power(ders: Ders, conditions: FeederConditions, index: int, kw: float) -> str:
    """Return the properties that give a DER its forecast and ask it for ``kw``."""
    kind = int(ders.kind[index])
    if kind == DerKind.GENERATOR:
        has_fuel = ders.stored_kwh[index] > 0  # A time series in the model may have used it up.
        return f"{'refuel=yes ' if has_fuel else ''}kw={kw!r}"
    if kind == DerKind.STORAGE:
        power = f"kw={kw!r}" if kw else "%discharge=0 state=discharging"  # With kw=0 it would draw its idling loss.
        reserve = 100 * float(ders.reserve_kwh[index] / (ders.capacity_kwh[index] or 1))  # A controller may change it.
        return f"%reserve={reserve!r} kwhstored={float(conditions.der_stored_kwh[index])!r} {power}"
    rated_kw = float(ders.rules.rated_kw[index])
    full_sun_kw = rated_kw * float(ders.rules.temperature_factor[index])
    irradiance = float(conditions.der_nominal_kw[index]) / full_sun_kw * _ROUND_UP
    return f"irradiance={irradiance!r} %pmpp={100 * kw / rated_kw!r}"


def _format_held_loads(
    circuit: Circuit, conditions: FeederConditions, solution: FeederSolution, load_commands: list[str]
) -> list[str]:
    """Replace loads with generators of their solved power where the engine would otherwise give them another power.

    Loads near a jump of their model, which can give the feeder several power flows, are replaced for one solve. Loads
    whose Q follows LoadMult only below ``vlowpu``, and which are there, stay replaced, because the script resets it.
    """
    loads, voltage_pu = circuit.loads, solution.voltage_pu
    owner, _ = expand_counts(np.diff(loads.offset))
    magnitude = np.abs(compute_port_voltages(loads.port, voltage_pu)) / loads.rated_voltage_pu[owner]
    distance = np.minimum(np.abs(magnitude - loads.vmin_pu[owner]), np.abs(magnitude - loads.vmax_pu[owner]))
    near_jump = owner[(distance < _NEAR_EDGE_PU) & np.isin(loads.model[owner], _DISCONTINUOUS_MODELS)]
    has_low_q_factor = np.isin(loads.model, (6, 7)) & (loads.parameters[:, 0] != 0)
    below_vlow = owner[(magnitude <= loads.vlow_pu[owner]) & has_low_q_factor[owner]]
    held = np.union1d(near_jump, below_vlow)
    if len(held) == 0:
        return []
    is_held_port, names = np.isin(owner, held), loads.name[held].tolist()
    generators = _name_generators(names, np.diff(loads.offset)[held].tolist())
    kva = -1000 * compute_port_powers(loads, conditions.load_kw, conditions.load_kvar, voltage_pu)[is_held_port]
    return [
        "! Hold the loads near a jump of their model, or below vlowpu, at their solved power.",
        *(f"edit {quote_text(name.decode())} kw=0 kvar=0" for name in names),
        *_format_generators(generators, loads.port[is_held_port], kva, circuit.nodes, voltage_pu),
        SOLVE_WITHOUT_CONTROLS,
        *(f"edit {name} kw=0 kvar=0" for name in compress(generators, ~np.isin(owner[is_held_port], below_vlow))),
        *(load_commands[index] for index in np.setdiff1d(held, below_vlow).tolist()),
    ]


def write_opendss_scripts(model_path: Path | str, setpoint_script: str, output_directory: Path) -> Path:
    """Write a self-contained copy of the model with its setpoints, and return the path of the entry file."""
    script = read_script(locate_model(model_path, data_roots=("/",)), reads_shapes=True)
    output_directory.mkdir(parents=True, exist_ok=True)
    script.write_data_files(output_directory)
    (output_directory / "model.dss").write_text("\n".join(script.commands) + "\n", encoding="utf-8")
    (output_directory / "setpoints.dss").write_text(
        decode_text(setpoint_script.encode(errors="surrogateescape")), encoding="utf-8"
    )
    master_path = output_directory / "master.dss"
    master_path.write_text("clear\nredirect model.dss\nredirect setpoints.dss\n", encoding="utf-8")
    return master_path
