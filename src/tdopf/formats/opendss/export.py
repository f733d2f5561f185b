"""OpenDSS scripts that reproduce a result."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from tdopf.formats.opendss.script import locate_model, read_script
from tdopf.formats.opendss.setpoints import (
    CONSTANT_IMPEDANCE_LOADS,
    SOLVE_AS_WRITTEN,
    SOLVE_WITHOUT_CONTROLS,
    format_capacitor_commands,
    format_constant_power,
    format_power_command,
    format_tap_command,
)
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.arrays import ComplexArray, IndexArray, expand_counts
from tdopf.model.circuit import GROUND, Circuit, DerKind, Ders, Nodes
from tdopf.model.conditions import get_device_names
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.verification.loads import compute_port_powers, compute_port_voltages

_DISCONTINUOUS_MODELS = (3, 4, 6)
_NEAR_EDGE_PU = 0.02
_ROUND_UP = 1 + 1e-14  # Keeps a panel that is exactly at its cut-in power on.


def format_setpoint_script(
    feeder: Feeder, conditions: FeederConditions, solution: FeederSolution, bus_voltage_pu: float
) -> str:
    """Return the commands that take the feeder's compiled model to ``solution``.

    ``conditions`` includes the forecast, and ``bus_voltage_pu`` is the voltage of the transmission bus.
    """
    circuit = feeder.circuit
    loads = zip(circuit.loads.name.tolist(), conditions.load_kw.tolist(), conditions.load_kvar.tolist(), strict=True)
    lines = [
        f"! Setpoints of feeder {feeder.name}. Run this script after the feeder's model.",
        SOLVE_AS_WRITTEN,
        "set controlmode=off loadmult=1 genmult=1",
        f"batchedit vsource..* pu={float(bus_voltage_pu * feeder.source_ratio)!r}",
        "! Taps and capacitor steps.",
        *_format_devices(circuit, solution),
        "! Forecast loads.",
        *(format_power_command(name.decode(), kw, kvar) for name, kw, kvar in loads),
        *(f"edit {quote_text(name.decode())} enabled=no" for name in circuit.loads.name[circuit.loads.is_open]),
        *([CONSTANT_IMPEDANCE_LOADS] if set(circuit.loads.model.tolist()) == {2} else []),
        "! DER setpoints.",
        *_format_ders(circuit, conditions, solution),
        *_format_held_loads(circuit, conditions, solution),
        SOLVE_WITHOUT_CONTROLS,
    ]
    return "\n".join(lines) + "\n"


def _format_devices(circuit: Circuit, solution: FeederSolution) -> Iterator[str]:
    settings = [
        (name.decode(), setting)
        for name, setting in zip(get_device_names(circuit), solution.device_setting.tolist(), strict=True)
    ]
    for name, tap in settings[: len(circuit.regulators)]:
        yield format_tap_command(name, tap)
    for (name, count), capacitor in zip(settings[len(circuit.regulators) :], circuit.capacitors, strict=True):
        yield from format_capacitor_commands(name, round(count), len(capacitor.admittance_by_setting) - 1)


def _format_generators(
    name: str, ports: IndexArray, delivered_kva: ComplexArray, nodes: Nodes, voltage_pu: ComplexArray
) -> dict[str, str]:
    """Return the definition, by name, of one constant-power generator for each port of the element ``name``."""
    definitions = {}
    for phase, (port, kva) in enumerate(zip(ports.tolist(), delivered_kva.tolist(), strict=True), 1):
        first, second = port
        second_number = "0" if second == GROUND else nodes.name[second].decode().rpartition(".")[2]
        bus = quote_text(f"{nodes.name[first].decode()}.{second_number}")
        kv = abs(voltage_pu[first] - (0 if second == GROUND else voltage_pu[second])) * nodes.base_kv[first]
        generator = f"generator.{name.replace('.', '_', 1)}_phase{phase}"
        definitions[generator] = (
            f"new {quote_text(generator)} phases=1 bus1={bus} kv={kv:.6g} kw={kva.real!r} kvar={kva.imag!r} "
            "model=1 vminpu=0.5 vmaxpu=2"
        )
    return definitions


def _format_ders(circuit: Circuit, conditions: FeederConditions, solution: FeederSolution) -> Iterator[str]:
    """Give each DER its setpoint, or replace it with generators if the engine's device would not deliver that."""
    ders, names = circuit.ders, [name.decode() for name in circuit.ders.name.tolist()]
    yield from map(format_constant_power, sorted({name.partition(".")[0] for name in names}))
    for index, name in enumerate(names):
        kw, kvar = float(solution.der_p_kw[index]), float(solution.der_q_kvar[index])
        if ders.rules.accepts_setpoints[index]:
            yield f"edit {quote_text(name)} {_format_active_power(ders, conditions, index, kw)} kvar={kvar!r}"
            continue
        ports = ders.port[ders.offset[index] : ders.offset[index + 1]]
        kva = np.full(len(ports), complex(kw, kvar) / len(ports))
        yield f"edit {quote_text(name)} enabled=no"
        yield from _format_generators(name, ports, kva, circuit.nodes, solution.voltage_pu).values()


def _format_active_power(ders: Ders, conditions: FeederConditions, index: int, kw: float) -> str:
    """Return the properties that give a DER its forecast and ask it for ``kw``."""
    # A unit changes its state at a bound, so the solver's tolerance must not carry the setpoint past it.
    kw = min(max(kw, float(conditions.der_p_min_kw[index])), float(conditions.der_p_max_kw[index]))
    if ders.kind[index] == DerKind.GENERATOR:
        return f"kw={kw!r}"
    if ders.kind[index] == DerKind.STORAGE:
        power = f"kw={kw!r}" if kw else "%discharge=0 state=discharging"  # With kw=0 it would draw its idling loss.
        return f"kwhstored={float(conditions.der_stored_kwh[index])!r} {power}"
    rated_kw = float(ders.rules.rated_kw[index])
    full_sun_kw = rated_kw * float(ders.rules.temperature_factor[index])
    irradiance = float(conditions.der_nominal_kw[index]) / full_sun_kw * _ROUND_UP
    return f"irradiance={irradiance!r} %pmpp={100 * kw / rated_kw!r}"


def _format_held_loads(circuit: Circuit, conditions: FeederConditions, solution: FeederSolution) -> list[str]:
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
    indices = np.union1d(near_jump, below_vlow)
    if len(indices) == 0:
        return []
    delivered_kva = -1000 * compute_port_powers(loads, conditions.load_kw, conditions.load_kvar, voltage_pu)
    before, after = ["! Hold the loads near a jump of their model, or below vlowpu, at their solved power."], []
    for index in indices.tolist():
        name, ports = loads.name[index].decode(), slice(loads.offset[index], loads.offset[index + 1])
        generators = _format_generators(name, loads.port[ports], delivered_kva[ports], circuit.nodes, voltage_pu)
        before += [format_power_command(name, 0, 0), *generators.values()]
        if index not in below_vlow:
            after += [format_power_command(generator, 0, 0) for generator in generators]
            after.append(format_power_command(name, conditions.load_kw[index], conditions.load_kvar[index]))
    return [*before, SOLVE_WITHOUT_CONTROLS, *after]


def write_opendss_scripts(model_path: Path | str, setpoint_script: str, output_directory: Path) -> Path:
    """Write a self-contained copy of the model with its setpoints, and return the path of the entry file."""
    script = read_script(locate_model(model_path), reads_shapes=True)
    output_directory.mkdir(parents=True, exist_ok=True)
    script.write_data_files(output_directory)
    (output_directory / "model.dss").write_text("\n".join(script.commands) + "\n", encoding="utf-8")
    (output_directory / "setpoints.dss").write_text(setpoint_script, encoding="utf-8")
    master_path = output_directory / "master.dss"
    master_path.write_text("clear\nredirect model.dss\nredirect setpoints.dss\n", encoding="utf-8")
    return master_path
