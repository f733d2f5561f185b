"""The uninitialized currents that the engine injects for an open load reach neither an import nor an export."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.opendss.replay import Replay
from tdopf.model.grid import Feeder
from tdopf.model.solution import FeederSolution
from tests.support.opendss import BASE_MODEL, assert_same_solution, import_in_process, write_model

# Each load has its own buffer, so with this many, some buffer holds harmful values in nearly every run.
LOAD_COUNT, REPEAT_COUNT = 60, 10
NETWORK = """\
New Fuse.main line.main ratedcurrent=200
New Line.spur bus1=a bus2=b
Open Line.spur 1
New Transformer.t buses=[a c] kvs=[12.47 12.47] kvas=[2000 2000] xhl=8
New RegControl.t transformer=t winding=2 vreg=120 band=1 ptratio=60
"""
LOAD = "New Load.x{0} bus1=c kv=12.47 kw=10 kvar=10\n"
OPEN_LOADS = {
    "command": LOAD + "Open Load.x{0} 1\n",
    "switch": LOAD + "New SwtControl.x{0} load.x{0} state=open\n",
    "fuse": LOAD + "New Fuse.x{0} load.x{0} ratedcurrent=100 state=[open open open]\n",
    "de-energised": "New Load.x{0} bus1=b kv=12.47\nOpen Load.x{0} 1\n",
}


def format_model(load_template):
    return NETWORK + "".join(map(load_template.format, range(LOAD_COUNT)))


@pytest.mark.parametrize("last_command", ["", "Solve\n"])
@pytest.mark.parametrize("kind", OPEN_LOADS)
def test_open_loads_trip_no_fuse_and_move_no_tap_in_the_import(tmp_path, kind, last_command):
    expected = import_in_process(write_model(tmp_path, NETWORK))
    path = write_model(tmp_path, format_model(OPEN_LOADS[kind]) + last_command)
    for _ in range(REPEAT_COUNT):
        np.testing.assert_allclose(import_in_process(path).voltage_pu, expected.voltage_pu, atol=1e-9)


def test_regulator_responds_to_loads_that_a_control_closes(tmp_path):
    expected = import_in_process(write_model(tmp_path, format_model(LOAD)))
    model = format_model(OPEN_LOADS["switch"] + "SwtControl.x{0}.action=close\n")
    assert_same_solution(import_in_process(write_model(tmp_path, model)), expected)


def test_relay_measures_the_voltage_at_an_open_load(tmp_path):
    relay = "New Relay.r monitoredobj=load.a switchedobj=line.main type=voltage kvbase=12.47 undervoltcurve=uv1547\n"
    expected = import_in_process(write_model(tmp_path, "Open Load.a 1"))
    assert_same_solution(import_in_process(write_model(tmp_path, relay + "Open Load.a 1")), expected)


@pytest.mark.parametrize("in_service", [True, False])
@pytest.mark.parametrize("last_command", ["", "Solve controlmode=off\nSet controlmode=static\n"], ids=["", "solved"])
@pytest.mark.parametrize("kind", OPEN_LOADS)
def test_export_with_open_loads_gives_the_same_voltages_in_every_run(tmp_path, kind, last_command, in_service):
    model = format_model(OPEN_LOADS[kind]) + last_command
    imported = import_in_process(write_model(tmp_path, model))
    circuit, conditions = imported.circuit, replace(imported.conditions, in_service=in_service)
    solution = FeederSolution(imported.voltage_pu, np.empty(0), np.empty(0), conditions.device_setting)
    script = format_setpoint_script(Feeder("f", 1, 1.0, circuit, conditions), conditions, solution, imported.source_pu)
    for _ in range(REPEAT_COUNT):
        with Engine() as engine:  # Without the repairs of session.py, which a user's engine lacks.
            for command in (BASE_MODEL + model + script).splitlines():
                engine.run_command(command)
            replay = Replay(engine.get_node_names(), engine.get_node_voltages(), 0, 0)
        assert np.abs(replay.volts).max() < 8000
        np.testing.assert_allclose(replay.get_voltage_pu(circuit), in_service * imported.voltage_pu, atol=1e-8)
