"""Commands whose effect depends on state that the import does not keep."""

import numpy as np
import pytest

from tdopf.model.errors import InputError
from tests.support.opendss import decode_names, import_in_process, write_model
from tests.support.original_models import TIGHT_SOLVE, solve_original

NETWORK = """\
New Transformer.u windings=3 buses=[a e f] kvs=[12.47 4.16 4.16] kvas=[900 900 900]
New Load.e bus1=e kv=4.16 kw=300
New Load.f bus1=f kv=4.16 kw=200
New Line.tap bus1=a bus2=b
New Load.b bus1=b kv=12.47 kw=100
Set VoltageBases=[12.47 4.16]
CalcVoltageBases
"""


@pytest.mark.parametrize(
    "commands",
    [
        "Open Transformer.u",
        "Select Transformer.u 2\nOpen Transformer.u",
        "Select Transformer.u\nOpen Transformer.u",
        "Select object=Transformer.u terminal=2\nOpen Transformer.u 0",
        "Select Transformer.u 2\nOpen Transformer.u 7",
        "Select Transformer.u 2\nSolve\nOpen Transformer.u",
        "Open Transformer.u 2\nSolve\nClose Transformer.u",
        "Open Line.tap 1\nSelect Line.tap 2\nClose Line.tap",
        "Open Line.tap 1\nMakeBusList\nBusCoords buses.csv\nClose Line.tap",
        "New Fuse.x line.main ratedcurrent=900\nSolve\nOpen Line.tap 1\nSolve\nClose Line.tap",
        "New Capacitor.c bus1=a kv=12.47\nNew SwtControl.s capacitor.c\nSolve\nOpen Line.tap 1\nSolve\nClose Line.tap",
        "Solve\nSummary\nShow Voltages\nExport Currents\nOpen Transformer.u",
        "New Line.tie bus1=e bus2=f switch=yes\nSolve\nExport Powers\nOpen Line.tie",
        "Solve\nExport Powers\nClose Line.tap",
        "Solve\nExport Powers\nSelect Transformer.u 2\nOpen Transformer.u",
        "Solve\nExport Powers\nNew Line.tie bus1=a bus2=c\nNew Load.c bus1=c kv=12.47\nOpen Line.tie",
    ],
)
def test_switch_command_without_a_terminal_gives_the_engines_topology(tmp_path, commands):
    (tmp_path / "buses.csv").write_text("a,0,0\n")
    path = write_model(tmp_path, NETWORK + commands)
    # Without Init, the engine starts the nodes that were added after a Solve from uninitialised memory.
    replay, imported = solve_original(path, "Init", TIGHT_SOLVE), import_in_process(path)
    energised = {name for name, volts in zip(replay.node_names, replay.volts, strict=True) if abs(volts) > 100}
    assert set(decode_names(imported.circuit.nodes.name)) == energised
    np.testing.assert_allclose(replay.get_voltage_pu(imported.circuit), imported.voltage_pu, atol=1e-6)


@pytest.mark.parametrize(
    ("commands", "cause"),
    [
        ("Open Line.tap 1\nSolve\nExport Powers\nClose Line.tap", r"'export' \(.*line 13\)"),
        ("Open Line.tap 1\nSolve\nShow Losses\nClose Line.tap 0", r"'show' \(.*line 13\)"),
        ("Edit Line.tap switch=yes\nSolve\nShow Losses\nOpen Line.tap\nClose Line.tap 1", r"'show' \(.*line 13\)"),
        ("Solve\nSelect Line.tap\nSet Terminal=2\nOpen Line.tap", r"'set terminal' \(.*line 13\)"),
        ("Solve\nOpen Line.tap 1\nSolve mode=daily\nClose Line.tap", r"the time series \(.*line 13\)"),
        ("New SwtControl.s line.tap state=open\nSolve\nSelect Line.tap 2\nClose Line.tap", "its switching devices"),
    ],
)
def test_switch_command_whose_terminal_is_unknown_is_refused_with_its_line(tmp_path, commands, cause):
    with pytest.raises(InputError, match=rf"master.dss, line 14: .*Line\.tap.* depends on {cause}.*Line\.tap 1'"):
        import_in_process(write_model(tmp_path, NETWORK + commands))


def test_allocation_by_a_meters_action_is_run(tmp_path):
    commands = "New Load.x bus1=a kv=12.47 xfkva=900\nNew EnergyMeter.m line.main peakcurrent=[90 90 90]\nSolve\n"
    path = write_model(tmp_path, f"{commands}AllocateLoads\nEdit EnergyMeter.m action=allocate")
    imported = import_in_process(path)
    replay = solve_original(path, TIGHT_SOLVE)
    np.testing.assert_allclose(replay.get_voltage_pu(imported.circuit), imported.voltage_pu, atol=1e-8)


def test_reduction_by_a_meters_action_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"line 4: energymeter\.m: action=reduce"):
        import_in_process(write_model(tmp_path, "New EnergyMeter.m line.main action=reduce"))
