"""OpenDSS scripts that reproduce a result."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from tdopf.formats.opendss.script import locate_model, read_script
from tdopf.formats.opendss.setpoints import (
    SOLVE_AS_WRITTEN,
    SOLVE_WITHOUT_CONTROLS,
    format_capacitor_commands,
    format_tap_command,
)
from tdopf.formats.opendss.syntax import quote_text
from tdopf.model.arrays import ComplexArray, IndexArray, expand_counts
from tdopf.model.circuit import GROUND, Circuit, Nodes
from tdopf.model.conditions import get_device_names
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.verification.loads import compute_port_powers, compute_port_voltages

_DISCONTINUOUS_MODELS = (3, 4, 6)
_NEAR_EDGE_PU = 0.02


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
        "set controlmode=off loadmult=1",
        f"batchedit vsource..* pu={float(bus_voltage_pu * feeder.source_ratio)!r}",
        "! Taps and capacitor steps.",
        *_format_devices(circuit, solution),
        "! Forecast loads.",
        *(_format_power(name.decode(), kw, kvar) for name, kw, kvar in loads),
        "! Each DER becomes one constant-power generator per phase, free of the engine's own dispatch rules.",
        *_format_ders(circuit, solution),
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


def _format_power(name: str, kw: float, kvar: float) -> str:
    return f"edit {quote_text(name)} kw={float(kw)!r} kvar={float(kvar)!r}"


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


def _format_ders(circuit: Circuit, solution: FeederSolution) -> Iterator[str]:
    ders = circuit.ders
    for index, name in enumerate(ders.name):
        ports = ders.port[ders.offset[index] : ders.offset[index + 1]]
        kva = np.full(len(ports), complex(solution.der_p_kw[index], solution.der_q_kvar[index]) / len(ports))
        yield f"edit {quote_text(name.decode())} enabled=no"
        yield from _format_generators(name.decode(), ports, kva, circuit.nodes, solution.voltage_pu).values()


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
        before += [_format_power(name, 0, 0), *generators.values()]
        if index not in below_vlow:
            after += [_format_power(generator, 0, 0) for generator in generators]
            after.append(_format_power(name, conditions.load_kw[index], conditions.load_kvar[index]))
    return [*before, SOLVE_WITHOUT_CONTROLS, *after]


def write_opendss_scripts(model_path: Path | str, setpoint_script: str, output_directory: Path) -> Path:
    """Write a self-contained copy of the model with its setpoints, and return the path of the entry file."""
    script = read_script(locate_model(model_path))
    output_directory.mkdir(parents=True, exist_ok=True)
    script.write_data_files(output_directory)
    (output_directory / "model.dss").write_text("\n".join(script.commands) + "\n", encoding="utf-8")
    (output_directory / "setpoints.dss").write_text(setpoint_script, encoding="utf-8")
    master_path = output_directory / "master.dss"
    master_path.write_text("clear\nredirect model.dss\nredirect setpoints.dss\n", encoding="utf-8")
    return master_path
