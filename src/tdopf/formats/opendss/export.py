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
from tdopf.model.circuit import GROUND, Circuit
from tdopf.model.conditions import get_device_names
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution


def format_setpoint_script(
    feeder: Feeder, conditions: FeederConditions, solution: FeederSolution, bus_voltage_pu: float
) -> str:
    """Return the commands that take the feeder's compiled model to ``solution``.

    ``conditions`` includes the forecast, and ``bus_voltage_pu`` is the voltage of the transmission bus.
    """
    circuit = feeder.circuit
    loads = zip(circuit.loads.name, conditions.load_kw.tolist(), conditions.load_kvar.tolist(), strict=True)
    lines = [
        f"! Setpoints of feeder {feeder.name}. Run this script after the feeder's model.",
        SOLVE_AS_WRITTEN,
        "set controlmode=off loadmult=1",
        f"batchedit vsource..* pu={float(bus_voltage_pu * feeder.source_ratio)!r}",
        "! Taps and capacitor steps.",
        *_format_devices(circuit, solution),
        "! Forecast loads.",
        *(f"edit {quote_text(name.decode())} kw={kw!r} kvar={kvar!r}" for name, kw, kvar in loads),
        "! Each DER becomes one constant-power generator per phase, free of the engine's own dispatch rules.",
        *_format_ders(circuit, solution),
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


def _format_ders(circuit: Circuit, solution: FeederSolution) -> Iterator[str]:
    ders, nodes = circuit.ders, circuit.nodes
    voltage_kv = np.append(solution.voltage_pu * nodes.base_kv, 0)
    for index, name in enumerate(np.strings.decode(ders.name, "utf-8").tolist()):
        yield f"edit {quote_text(name)} enabled=no"
        ports = ders.port[ders.offset[index] : ders.offset[index + 1]]
        kw, kvar = float(solution.der_p_kw[index]) / len(ports), float(solution.der_q_kvar[index]) / len(ports)
        for phase, port in enumerate(ports, 1):
            bus = nodes.name[port.max()].decode().rpartition(".")[0]
            numbers = ["0" if node == GROUND else nodes.name[node].decode().rpartition(".")[2] for node in port]
            generator = quote_text(f"generator.{name.replace('.', '_')}_phase{phase}")
            yield (
                f"new {generator} phases=1 bus1={quote_text('.'.join([bus, *numbers]))} "
                f"kv={abs(voltage_kv[port[0]] - voltage_kv[port[1]]):.6g} kw={kw!r} kvar={kvar!r} "
                "model=1 vminpu=0.5 vmaxpu=2"
            )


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
