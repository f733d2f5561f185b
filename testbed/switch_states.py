"""A forecast's switch states against two references: an import of the model in those states, and the OpenDSS engine.

The engine runs the edited model's own file, so it shares neither the switching code nor the export with the result.
"""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from dss import DSS

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.model.circuit import GROUND
from tdopf.model.conditions import get_device_names
from tdopf.model.errors import InputError
from tdopf.model.feeder_limits import get_voltage_limits
from tdopf.results.feeder_case import prepare_feeder
from testbed.grids import write_csv, write_grid_directory
from tests.support.replay import compute_replay_errors

_BASE_COMMANDS = ("calcv", "setkvbase", "solve")
_MIN_LIVE_PU = 0.3  # Below it are neutrals, and the conductors that only a neutral couples to the source.
_MIN_PHASE_PU = 0.7
_MIN_FAULT_KVA = 20_000
_WIDE_LIMITS = {"voltage_min_pu": 0.5, "voltage_max_pu": 1.4, "ampacity_scale": 0}


@dataclass(frozen=True)
class SwitchingCase:
    commands: list[str]  # The model, with its voltage bases last.
    opening_commands: dict[str, str]  # By the name of each line that the model opens.
    states: dict[str, bool]  # The forecast's in_service, by line name.


@dataclass(frozen=True)
class Comparison:
    refusal: str | None = None
    differences: tuple[str, ...] = ()  # From the import, or between a refusal and the engine's voltages.
    import_error_pu: float = 0.0
    engine_error_pu: float = 0.0
    export_error_pu: float = 0.0
    node_change: int = 0  # The count of nodes that the states energise or de-energise.


def _write_model(path, case, switch_commands):
    """The switch commands follow the last line's definition, and precede the voltage bases that come after it."""
    commands = case.commands
    last_line = max(index for index, text in enumerate(commands) if text.lower().startswith("new line."))
    later = (index for index, text in enumerate(commands) if text.lower().startswith(_BASE_COMMANDS))
    index = next((index for index in later if index > last_line), len(commands))
    path.write_text("\n".join([*commands[:index], *switch_commands, *commands[index:]]) + "\n")
    return path


def _import_model(directory, model_path):
    levels = [{"min_kv": 0.1, "max_kv": 1.0, "voltage_min_pu": 0.45}]
    rows = [{"feeder": "f", "bus": 2, "model": model_path} | _WIDE_LIMITS]
    directory.mkdir(exist_ok=True)
    write_csv(directory / "levels.csv", levels)
    return read_grid_directory(
        write_grid_directory(directory, feeder_rows=rows, voltage_levels="levels.csv"), process_count=1
    )


def _read_rows(directory, grid, rows):
    write_csv(directory / "forecast.csv", [{"element": "bus.*", "scale": 1}, *({"feeder": "f"} | row for row in rows)])
    return read_forecast(directory / "forecast.csv", grid)


def solve_in_engine(model_path, commands):
    """Return the engine's circuit after ``commands``, without controls and DERs."""
    engine = DSS.NewContext()
    engine.AllowChangeDir = False
    engine.Text.Command = "set defaultbasefrequency=60"
    engine.DataPath = str(model_path.parent)
    engine.Text.Commands([text for text in model_path.read_text().splitlines() if not text.lower().startswith("solve")])
    for class_name in ("pvsystem", "generator", "storage", "monitor", "energymeter"):
        engine.Text.Command = f"disable {class_name}.*"
    engine.Text.Commands(["set mode=snapshot controlmode=off tolerance=1e-9 maxiterations=300", *commands, "solve"])
    return engine.ActiveCircuit


def _read_engine_voltages(circuit):
    return dict(zip(circuit.AllNodeNames, np.nan_to_num(circuit.AllBusVmagPu).tolist(), strict=True))


def _has_open_phase(model_path):
    """Return whether a bus or a transformer has a live and a dead phase at light load, or the source is shorted."""
    circuit, voltages_by_bus = solve_in_engine(model_path, ["set loadmult=0.01"]), defaultdict(list)
    for node, voltage_pu in _read_engine_voltages(circuit).items():
        if node.endswith((".1", ".2", ".3")):
            voltages_by_bus[node.rpartition(".")[0]].append(voltage_pu)
    groups = list(voltages_by_bus.values())
    for _ in circuit.Transformers:
        buses = [name.lower().partition(".")[0] for name in circuit.ActiveCktElement.BusNames]
        groups.append([max(voltages_by_bus[bus], default=0) for bus in buses])
    is_shorted = np.hypot(*circuit.TotalPower) > _MIN_FAULT_KVA
    return is_shorted or any(min(each) < _MIN_PHASE_PU and max(each) > _MIN_LIVE_PU for each in groups)


def _list_limits(feeder, conditions):
    circuit = feeder.circuit
    names, limits = np.append(circuit.nodes.name, b"ground"), circuit.voltage_limits
    lowest_pu = np.broadcast_to(get_voltage_limits(conditions)[0], len(limits.port))
    rows = zip(names[limits.port].tolist(), limits.nominal_pu.round(6).tolist(), lowest_pu.tolist(), strict=True)
    return {(*sorted(ends), *values) for ends, *values in rows}


def _list_floating_ports(circuit):
    if circuit.floating_neutral_index is None:
        return set()
    ports = np.vstack([circuit.loads.port, circuit.ders.port])[circuit.floating_neutral_index >= 0]
    return set(circuit.nodes.name[ports[ports != GROUND]].tolist())


def _list_differences(actual, expected, live_names):
    """Compare two ``FeederCase``s."""
    differences = []
    for title, list_items in {
        "limits": lambda case: _list_limits(case.feeder, case.conditions),
        "floating neutrals": lambda case: _list_floating_ports(case.feeder.circuit),
        "bases": lambda case: {
            (name, round(kv, 9))
            for name, kv in zip(
                case.feeder.circuit.nodes.name.tolist(), case.feeder.circuit.nodes.base_kv.tolist(), strict=True
            )
            if name.decode() in live_names
        },
    }.items():
        first, second = list_items(actual), list_items(expected)
        if first != second:
            differences.append(f"{title}: {sorted(first - second)[:4]} instead of {sorted(second - first)[:4]}")
    return differences


def _read_voltages(files):
    nodes = decode_table(files["nodes.parquet"]).to_pydict()
    return dict(zip(nodes["node"], nodes["vm_pu"], strict=True))


def _compute_error(voltages, reference):
    live_names = {name for each in (voltages, reference) for name, value in each.items() if value > _MIN_LIVE_PU}
    return max(abs(voltages.get(name, 0.0) - reference.get(name, 0.0)) for name in live_names)


def _format_settings(feeder):
    circuit, names = feeder.circuit, [name.decode() for name in get_device_names(feeder.circuit)]
    commands = [
        f"edit {name} wdg={each.winding} tap={each.tap}" for name, each in zip(names, circuit.regulators, strict=False)
    ]
    for name, capacitor in zip(names[len(circuit.regulators) :], circuit.capacitors, strict=True):
        states = [int(step < capacitor.closed_step_count) for step in range(len(capacitor.admittance_by_setting) - 1)]
        commands += [f"close {name} 1", f"edit {name} states={states}"]
    return commands


def compare_switch_states(case, directory):
    """Solve both grids without DERs, at the device settings of the edited model."""
    kept = [command for name, command in case.opening_commands.items() if name not in case.states]
    changes = [f"disable {name}" for name, in_service in case.states.items() if not in_service]
    model_path = _write_model(directory / "model.dss", case, case.opening_commands.values())
    edited_path = _write_model(directory / "edited.dss", case, kept + changes)
    grid = _import_model(directory / "model", model_path)
    rows = [{"element": name, "in_service": in_service} for name, in_service in case.states.items()]
    try:
        _read_rows(directory, grid, rows)
    except InputError as error:
        return Comparison(str(error), () if _has_open_phase(edited_path) else (f"refused: {error}",))

    edited = _import_model(directory / "edited", edited_path)
    (stored,), (expected,) = grid.feeders, edited.feeders
    pairs = zip(get_device_names(expected.circuit), expected.conditions.device_setting, strict=True)
    rows += [{"element": name.decode(), "setting": setting} for name, setting in pairs]
    forecast, edited_forecast = (
        _read_rows(
            directory,
            each,
            [
                *own_rows,
                *({"element": name.decode(), "in_service": False} for name in each.feeders[0].circuit.ders.name),
            ],
        )
        for each, own_rows in ((grid, rows), (edited, []))
    )
    files = solve_grid(grid, forecast, process_count=1)
    voltages, imported = _read_voltages(files), _read_voltages(solve_grid(edited, edited_forecast, process_count=1))
    source_pu = decode_table(files["boundaries.parquet"])["vm_pu"][0].as_py()
    engine = solve_in_engine(edited_path, [*_format_settings(expected), f"edit vsource.source pu={source_pu}"])
    actual = prepare_feeder(stored, forecast.feeders[0], grid.header.settings)
    reference = prepare_feeder(expected, edited_forecast.feeders[0], edited.header.settings)
    return Comparison(
        differences=tuple(
            _list_differences(actual, reference, {name for name, value in imported.items() if value > _MIN_LIVE_PU})
        ),
        import_error_pu=_compute_error(voltages, imported),
        engine_error_pu=_compute_error(voltages, _read_engine_voltages(engine)),
        export_error_pu=compute_replay_errors(directory / "model", grid, files, forecast)["f"][0],
        node_change=len(np.setxor1d(stored.circuit.nodes.name, actual.feeder.circuit.nodes.name)),
    )


def draw_opening_command(name, generator):
    return str(generator.choice([f"disable {name}", f"open {name} 1", f"open {name} 2"]))
