"""Fuses, reclosers and relays keep the state that the model gives them."""

import pytest

from tests.support.opendss import assert_same_solution, decode_names, import_in_process, write_model
from tests.support.original_models import SolvedModel

NETWORK = """\
New Line.tap bus1=a bus2=b length=0.5 units=km
New Load.b bus1=b kv=12.47 kw=900
New PVSystem.p bus1=b kv=12.47 pmpp=300 kva=300
New Generator.g bus1=b kv=12.47 kw=200
New Capacitor.c bus1=b kv=12.47 kvar=300
New CapControl.c capacitor=c element=line.tap type=voltage ptratio=60 onsetting=125 offsetting=140
New EnergyMeter.m line.main
Set VoltageBases=[12.47]
CalcVoltageBases
"""
# The engine's solution trips each of them.
DEVICES = [
    "Fuse.x line.tap",
    "Fuse.x line.tap monitoredterm=2",
    "Fuse.x load.b",
    "Fuse.x pvsystem.p",
    "Fuse.x generator.g",
    "Fuse.x capacitor.c",
    "Recloser.x line.tap",
    "Relay.x line.tap phasetrip=1 phasecurve=definite shots=1",
    "Relay.x line.tap monitoredterm=2 type=reversepower",
    "Relay.x line.tap type=voltage kvbase=30 undervoltcurve=uv1547",
]


@pytest.mark.parametrize("commands", ["", "Solve", "Solve mode=snap\nSolve", "Solve\nAllocateLoads"])
@pytest.mark.parametrize("device", DEVICES)
def test_overloaded_device_does_not_trip(tmp_path, device, commands):
    expected = import_in_process(write_model(tmp_path, NETWORK + commands))
    imported = import_in_process(write_model(tmp_path, f"{NETWORK}New {device}\n{commands}"))
    assert_same_solution(imported, expected)
    assert imported.warnings == expected.warnings
    assert imported.der_kva == pytest.approx(expected.der_kva)


@pytest.mark.parametrize("commands", ["", "Solve", "Solve\nBatchEdit {}..* enabled=no"])
@pytest.mark.parametrize("device", DEVICES[:7])
def test_export_reverses_a_trip_in_the_models_own_solution(tmp_path, device, commands):
    commands = f"{NETWORK}New {device} {'shots=1' * device.startswith('Rec')}\n{commands.format(device.split('.')[0])}"
    solved = SolvedModel(tmp_path, commands, "feeder,element,scale\nf,load.*,0.8")
    assert decode_names(solved.feeder.circuit.loads.name) == ["load.a", "load.b"]
    assert solved.compute_export_error() < 1e-6


@pytest.mark.parametrize(
    "commands",
    [
        "New Fuse.x line.tap state=[open open open]\nSolve",
        "New Recloser.x line.tap state=open\nSolve",
        "New Relay.x line.tap action=open",
        "New Relay.x line.tap type=voltage kvbase=12.47\nOpen Line.tap 1\nSolve",
        "New Fuse.x line.tap\nOpen Line.tap 1\nSolve\nEdit Fuse.x ratedcurrent=100",
        "New Recloser.x line.tap\nOpen Line.tap 1\nSolve\nDisable Recloser.x",
        "New Relay.x line.tap\nOpen Line.tap 1\nSolve\nEdit Relay.x phasetrip=100",
    ],
)
def test_device_that_the_model_opens_stays_open(tmp_path, commands):
    imported = import_in_process(write_model(tmp_path, NETWORK + commands))
    assert decode_names(imported.circuit.loads.name) == ["load.a"]


def test_open_device_that_is_normally_closed_is_named(tmp_path):
    warnings = import_in_process(write_model(tmp_path, f"{NETWORK}New Fuse.x line.tap\nOpen Line.tap 1")).warnings
    assert "1 normally closed protective devices are open in the model: fuse.x" in warnings
