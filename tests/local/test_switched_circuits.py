"""What depends on a feeder's switch states, beyond the comparisons of test_random_switch_states.py."""

import lzma
from dataclasses import replace

import pytest
from dss import DSS

from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.model_blobs import decode_feeder
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.conditions import get_device_names
from tdopf.model.errors import InputError
from tdopf.results.feeder_case import prepare_feeder
from testbed.grids import FIXTURE_DIRECTORY, write_csv, write_grid_directory
from testbed.switch_states import solve_in_engine
from tests.local.test_feeder_switching import read_column, read_rows, read_summary
from tests.support.random_switching import SECTIONS, TRUNK
from tests.support.replay import assert_replay_agrees
from tests.support.switching_grid import read_switching_grid

BASES = "Set VoltageBases=[12.47 4.8 0.48 0.416 0.208]\nCalcVoltageBases\n"
CAPACITOR = """\
New Capacitor.c bus1=a kv=12.47 kvar=600 numsteps=2 states=[1 1]
New CapControl.c capacitor=c element=line.trunk type=voltage ptratio=60 on=90 off=150
"""


def format_section(kind):
    return SECTIONS[kind].replace("#", "").replace("@", "a").replace("CONNECTION", "wye")


def read_grid(directory, commands, last_commands="", **settings):
    (directory / "f.dss").write_text(f"{TRUNK}{commands}\n{BASES}{last_commands}\n")
    rows = [{"feeder": "f", "bus": 2, "model": "f.dss", "voltage_min_pu": 0.8, "voltage_max_pu": 1.2}]
    return read_grid_directory(write_grid_directory(directory, feeder_rows=rows, **settings), process_count=1)


@pytest.mark.parametrize("last_commands", ["", "Solve"])
@pytest.mark.parametrize("opening_command", ["Open Line.sw 1", "Disable Line.sw"])
def test_de_energised_devices_keep_their_stated_settings(tmp_path, opening_command, last_commands):
    commands = f"Edit Transformer.reg taps=[1 1.025]\nEdit Capacitor.c states=[0]\n{opening_command}"
    (feeder,) = read_grid(tmp_path, format_section("devices") + commands, last_commands).feeders
    assert get_device_names(feeder.circuit).tolist() == [b"transformer.reg", b"capacitor.c"]
    assert feeder.conditions.device_setting.tolist() == [1.025, 0]


def test_setting_applies_to_the_winding_that_the_control_moves(tmp_path):
    grid = read_grid(
        tmp_path,
        "New Transformer.reg buses=[b a] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1\n"
        "New RegControl.reg transformer=reg vreg=124 band=2 ptratio=60\nNew Load.b bus1=b kv=12.47 kw=200",
        optimize_discrete_controls=True,
    )
    assert read_column(solve_grid(grid, None, process_count=1), "devices", "setting")["transformer.reg"] > 1.02
    forecast = read_rows(tmp_path, grid, "transformer.reg,,0.975")
    files = solve_grid(grid, forecast, process_count=1)
    assert read_column(files, "devices", "setting") == {"transformer.reg": pytest.approx(0.975)}
    source_pu = read_column(files, "boundaries", "vm_pu", "feeder")["f"]
    engine = solve_in_engine(
        tmp_path / "f.dss", ["edit transformer.reg taps=[0.975 1]", f"vsource.source.pu={source_pu}"]
    )
    expected = dict(zip(engine.AllNodeNames, engine.AllBusVmagPu, strict=True))
    assert read_column(files, "nodes", "vm_pu", "node") == pytest.approx(expected, abs=1e-6)
    assert_replay_agrees(tmp_path, grid, files, forecast)


@pytest.mark.parametrize("opening_command", ["Open Line.sw 1", "Disable Line.sw"])
def test_export_gives_energised_buses_their_voltage_bases(tmp_path, opening_command):
    grid = read_grid(tmp_path, format_section("fuses") + opening_command)
    forecast = read_rows(tmp_path, grid, "line.sw,true")
    files = solve_grid(grid, forecast, process_count=1)
    case = prepare_feeder(grid.feeders[0], forecast.feeders[0], grid.header.settings)
    source_pu = read_column(files, "boundaries", "vm_pu", "feeder")["f"]
    script = format_setpoint_script(case.feeder, case.conditions, decode_feeder_solution(case.feeder, files), source_pu)
    engine = DSS.NewContext()
    engine.Text.Commands((tmp_path / "f.dss").read_text() + script)
    actual = dict(zip(engine.ActiveCircuit.AllNodeNames, engine.ActiveCircuit.AllBusVmagPu, strict=True))
    assert actual == pytest.approx(read_column(files, "nodes", "vm_pu", "node"), abs=1e-6)


@pytest.mark.parametrize(
    ("commands", "rows", "message"),
    [
        (format_section("fuses"), ["line.fuse2_,false"], "'line.fuse2_'.*node b.2 without supply"),
        (
            format_section("fuses") + "New Line.tie phases=1 bus1=a.1 bus2=n.1 switch=y enabled=no",
            ["line.sw,false", "line.tie,true"],
            "data row 2 .*'line.tie'.*node n.2 without supply",
        ),
        (
            "New Line.sw bus1=a bus2=n switch=y enabled=no\nNew Line.b bus1=n bus2=b linecode=o\nOpen Line.b 1 2\n"
            "New Load.b bus1=b kv=12.47 kw=100 conn=delta model=2",
            ["line.sw,true"],
            "'line.sw'.*only some phases of load.b",
        ),
        ("New Line.earth bus1=a bus2=a.0.0.0 switch=y enabled=no", ["line.earth,true"], "'line.earth'.*shorts it"),
        (
            format_section("grounding bank") + "New Generator.e bus1=e kv=4.8 kw=50",
            ["line.swbank,false"],
            "'line.swbank'.*generator.e in wye on a floating neutral",
        ),
    ],
)
def test_unsolvable_state_is_refused_by_its_row(tmp_path, commands, rows, message):
    grid = read_grid(tmp_path, commands)
    with pytest.raises(InputError, match=message):
        read_rows(tmp_path, grid, *rows)


def test_switching_elsewhere_adds_no_limit_behind_a_conductor_that_the_model_opens(tmp_path):
    commands = "New Line.b bus1=a bus2=b linecode=o\nOpen Line.b 1 2\nNew Load.b bus1=b kv=12.47 kw=100 model=2\n"
    grid = read_grid(tmp_path, commands + "New Line.sw bus1=a bus2=n switch=y")
    forecast = read_rows(tmp_path, grid, "line.sw,false")
    assert_replay_agrees(tmp_path, grid, solve_grid(grid, forecast, process_count=1), forecast)


def test_islanded_feeder_sheds_only_the_load_that_its_switches_connect(tmp_path):
    grid = read_grid(tmp_path, format_section("fuses"), shortage={})
    branches = grid.header.transmission.branches
    numbers = [k + 1 for k, ends in enumerate(zip(branches.from_index, branches.to_index, strict=True)) if 1 in ends]
    rows = "".join(f",branch.{number},false\n" for number in numbers)
    forecast = read_rows(tmp_path, grid, f"line.sw,false\n{rows}")
    files = solve_grid(grid, forecast, process_count=1)
    assert read_column(files, "shedding", "p_mw", "feeder")["f"] == pytest.approx(0.96)
    assert read_column(files, "boundaries", "disconnected_mw", "feeder") == {"f": pytest.approx(0.15)}
    assert verify_result(grid, forecast, files).passed


def test_head_measurement_scales_the_disconnected_load(tmp_path):
    grid = read_grid(tmp_path, format_section("fuses"))
    rows = [{"element": "line.sw", "in_service": False}, {"element": "feeder", "measured_p_mw": 1.2}]
    write_csv(tmp_path / "measured.csv", [{"feeder": "f"} | row for row in rows])
    files = solve_grid(grid, read_forecast(tmp_path / "measured.csv", grid), process_count=1)
    scale = read_column(files, "boundaries", "load_scale", "feeder")["f"]
    assert scale > 1.2
    assert read_column(files, "boundaries", "disconnected_mw", "feeder") == {"f": pytest.approx(0.15 * scale)}


@pytest.mark.parametrize(
    "rows", [["line.sectionalizer,false", "line.tie,true"], ["line.spare,true"], ["line.cable,true", "line.west,false"]]
)
def test_model_of_version_5_is_still_switched(tmp_path, rows):
    """Release b9ffad89 stored the fixture, from the model of ``read_switching_grid``."""
    grid = read_switching_grid(tmp_path)
    feeder = decode_feeder(
        lzma.decompress((FIXTURE_DIRECTORY / "stored_feeders" / "switching-version-5.xz").read_bytes())
    )
    earlier = replace(grid, feeders=(feeder,))
    forecast = read_rows(tmp_path, earlier, *rows)
    files = solve_grid(earlier, forecast, process_count=1)
    assert_replay_agrees(tmp_path, earlier, files, forecast)
    expected = read_summary(solve_grid(grid, read_rows(tmp_path, grid, *rows), process_count=1))["objective"]
    assert read_summary(files)["objective"] == pytest.approx(expected, rel=1e-5)
    with pytest.raises(InputError, match=r"node p\.2 without supply"):
        read_rows(tmp_path, earlier, "line.p2,false")


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        (["false", "false", None, None], [0, 0, 2, 2]),
        ([",1", "false", None], [1, 0, 1]),
        ([",0", "true", None], [0, 2, 0]),
    ],
)
@pytest.mark.parametrize("is_slow", [False, True])
def test_fixed_capacitor_returns_after_its_in_service_row(tmp_path, is_slow, rows, expected):
    write_csv(tmp_path / "held.csv", [{"feeder": "f", "element": "capacitor.c"}])
    commands, settings = ("Edit CapControl.c deadtime=900", {}) if is_slow else ("", {"held_devices": "held.csv"})
    grid = read_grid(tmp_path, CAPACITOR + commands, optimize_discrete_controls=True, **settings)
    with LocalSolver(grid, 1) as solver:
        results = [solver.solve_forecast(row and read_rows(tmp_path, grid, f"capacitor.c,{row}")) for row in rows]
    assert [read_column(files, "devices", "setting")["capacitor.c"] for files in results] == expected


@pytest.mark.parametrize("opening_command", ["Open Line.sw 1", "Disable Line.sw", "Disable Line.drop"])
def test_ungrounded_single_phase_secondary_has_the_limits_of_an_import(tmp_path_factory, opening_command):
    commands = (
        "New Line.sw bus1=a bus2=n switch=y\n"
        "New Transformer.t phases=1 buses=[n.1.0 p.1.2] kvs=[7.2 0.48] kvas=[50 50] xhl=2\n"
        "New Line.drop phases=2 bus1=p.1.2 bus2=q.1.2 length=0.02\nNew Load.q phases=1 bus1=q.1.2 kv=0.48 kw=8\n"
    )
    (imported,) = read_grid(tmp_path_factory.mktemp("closed"), commands).feeders
    grid = read_grid(directory := tmp_path_factory.mktemp("open"), commands, opening_command)
    forecast = read_rows(directory, grid, f"{opening_command.split()[1]},true")
    switched = prepare_feeder(grid.feeders[0], forecast.feeders[0], grid.header.settings).feeder

    def get_nominal_kv(circuit):
        nodes, limits = circuit.nodes, circuit.voltage_limits
        ports = [tuple(sorted(nodes.name[port[port >= 0]].tolist())) for port in limits.port]
        return dict(zip(ports, (limits.nominal_pu * nodes.base_kv[limits.port[:, 0]]).round(6).tolist(), strict=True))

    # Without its load, the import gives the secondary another base, and limits its first bus too.
    expected = get_nominal_kv(imported.circuit) | ({(b"p.1", b"p.2"): 0.48} if "drop" in opening_command else {})
    assert get_nominal_kv(switched.circuit) == expected and expected[b"q.1", b"q.2"] == 0.48
