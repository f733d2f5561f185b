"""Published taps and capacitor steps are positions that the device can have."""

import numpy as np
import pytest

from tdopf.formats.forecast.initial_state import (
    encode_initial_state,
    list_model_settings,
    list_undecided_feeders,
    resolve_initial_state,
    set_model_settings,
)
from tdopf.formats.opendss.engine import Engine
from tdopf.model.element_index import index_grid
from tests.support.opendss import import_in_process
from tests.support.original_models import TIGHT_SOLVE, SolvedModel

OPTIMIZED = {"optimize_discrete_controls": True}
REGULATOR = """\
New Transformer.t buses=[a b] kvs=[12.47 12.47] kvas=[8000 8000] xhl=0.1 %loadloss=0.01
New Load.b bus1=b kv=12.47 kw=1500 kvar=400 model=2
New RegControl.t transformer=t winding=2 vreg=122 band=2 ptratio=60
"""
PARALLEL_REGULATORS = (
    f"{REGULATOR}New Transformer.u like=t buses=[a b]\nNew RegControl.u like=t transformer=u\nSet ControlMode=off\n"
)
CAPACITOR = """\
Line.main.length=20
Load.a.kvar=1500
New Capacitor.c bus1=a kv=12.47 kvar=1200
New CapControl.c capacitor=c element=line.main type=voltage ptratio=60 onsetting=100 offsetting=140
"""
FUSE = "New Fuse.f monitoredobj=capacitor.c"


@pytest.mark.parametrize("properties", ["numtaps=33", "mintap=0.95", "tap=1.003"])
def test_tap_moves_by_whole_steps_from_that_of_the_engine(tmp_path, properties):
    commands = f"{REGULATOR}Edit Transformer.t wdg=2 {properties}"
    solved = SolvedModel(tmp_path, commands, **OPTIMIZED)
    with Engine() as engine:
        for command in (f'redirect "{solved.path}"', "solve"):
            engine.run_command(command)
        engine_tap = engine.get_batch("transformer").get_float_arrays("taps")[1]
    step_count = (solved.solution.device_setting[0] - engine_tap) / solved.feeder.circuit.regulators[0].tap_step
    assert round(step_count) != 0 and step_count == pytest.approx(round(step_count), abs=1e-6)
    held = SolvedModel(tmp_path, commands, f"feeder,element,setting,hold\nf,transformer.t,{engine_tap},1", **OPTIMIZED)
    assert held.solution.device_setting == pytest.approx([engine_tap])


def test_tap_that_the_solver_cannot_represent_stays_between_positions(tmp_path):
    commands = f"{PARALLEL_REGULATORS}BatchEdit Transformer..* wdg=2 tap=1.006"
    assert SolvedModel(tmp_path, commands, **OPTIMIZED).solution.device_setting == pytest.approx([1.006, 1.006])


@pytest.mark.parametrize(
    "switch",
    [
        f"{FUSE} ratedcurrent=100 state=[open open open]",
        f"CapControl.c.onsetting=135\n{FUSE} ratedcurrent=100 state=[open open open]",
        f"Capacitor.c.states=[0]\n{FUSE} ratedcurrent=100 state=[open open open]",
        "New SwtControl.s switchedobj=capacitor.c action=open delay=0\nSolve",
        "New SwtControl.s switchedobj=capacitor.c state=open lock=yes",
        "New Recloser.r monitoredobj=capacitor.c phasetrip=900 groundtrip=900 state=open",
        "Open Capacitor.c 2",
    ],
)
def test_isolated_capacitor_stays_open(tmp_path, switch):
    closed = SolvedModel(tmp_path, CAPACITOR, **OPTIMIZED)
    assert closed.solution.device_setting.tolist() == [1]
    solved = SolvedModel(tmp_path, CAPACITOR + switch, previous=closed, **OPTIMIZED)
    assert solved.solution.device_setting.tolist() == [0]
    assert any("capacitor.c" in warning for warning in solved.warnings)
    assert any("setting 0: capacitor.c" in warning for warning in import_in_process(solved.path).warnings)
    source_command = f"vsource.source.pu={solved.bus_voltage_pu}"
    assert solved.compute_voltage_error("set controlmode=off", source_command, TIGHT_SOLVE) < 1e-6
    assert solved.compute_export_error() < 1e-6


@pytest.mark.parametrize("opening", ["Edit CapControl.c onsetting=90 offsetting=95", "Open Capacitor.c 1"])
def test_open_capacitor_behind_a_closed_fuse_is_optimized(tmp_path, opening):
    solved = SolvedModel(
        tmp_path, f"{CAPACITOR}{FUSE} ratedcurrent=100 state=[closed closed closed]\n{opening}", **OPTIMIZED
    )
    assert (solved.conditions.device_setting[0], solved.conditions.device_setting_max[0]) == (0, 1)


@pytest.mark.parametrize("properties", ["bus2=a.4.4.4", "bus2=star.1.1.1", "bus2=a.4.4.4 numsteps=2"])
@pytest.mark.parametrize(("scale", "is_closed"), [(0.05, False), (1, True)])
def test_ungrounded_capacitor_switches_on_an_unbalanced_feeder(tmp_path, properties, scale, is_closed):
    commands = f"{CAPACITOR}Edit Capacitor.c {properties}\nNew Load.u phases=1 bus1=a.1 kv=7.2 kw=300 status=fixed"
    forecast = f"feeder,element,scale\nf,load.a,{scale}"
    solved = SolvedModel(tmp_path, commands, forecast, max_capacitor_moves=2, **OPTIMIZED)
    assert (solved.solution.device_setting[0] > 0) == is_closed
    assert solved.compute_export_error() < 1e-6


@pytest.mark.parametrize(
    ("commands", "change", "element", "expected"),
    [
        (f"{REGULATOR}~ maxtapchange=0\n", "Edit Transformer.t wdg=2 tap=1.025", "transformer.t", [1.025]),
        (PARALLEL_REGULATORS, "BatchEdit Transformer..* wdg=2 tap=1.00625", "transformer.t", [1.00625] * 2),
        (f"{CAPACITOR}~ deadtime=900\n", "Capacitor.c.states=[0]", "capacitor.c", [0]),
    ],
)
def test_fixed_device_takes_the_setting_of_a_new_model(tmp_path, commands, change, element, expected):
    first = SolvedModel(tmp_path, commands, **OPTIMIZED)
    second = SolvedModel(tmp_path, commands + change, previous=first, **OPTIMIZED)
    assert second.solution.device_setting == pytest.approx(expected)
    assert len(second.warnings) == len(expected) and element in second.warnings[0]
    third = SolvedModel(tmp_path, commands + change, previous=second, **OPTIMIZED)
    assert (third.solution.device_setting, third.warnings) == (pytest.approx(expected), [])


def test_device_that_becomes_fixed_keeps_its_last_position(tmp_path):
    commands = f"{REGULATOR}Set ControlMode=off\n"
    first = SolvedModel(tmp_path, commands, **OPTIMIZED)
    assert not np.allclose(first.solution.device_setting, first.conditions.device_setting)
    second = SolvedModel(tmp_path, f"{commands}RegControl.t.maxtapchange=0", previous=first, **OPTIMIZED)
    assert (second.solution.device_setting, second.warnings) == (pytest.approx(first.solution.device_setting), [])


@pytest.mark.parametrize(("forecast", "warning_count"), [("scale\nf,load.*,1", 1), ("setting\nf,transformer.t,1", 0)])
def test_lost_origin_is_reported_unless_the_forecast_states_the_setting(tmp_path, forecast, warning_count):
    commands = f"{REGULATOR}Set ControlMode=off\n"
    first = SolvedModel(tmp_path, commands, **OPTIMIZED)
    commands += "Edit Transformer.t wdg=2 numtaps=2"
    second = SolvedModel(tmp_path, commands, f"feeder,element,{forecast}", first, **OPTIMIZED)
    assert sum("transformer.t" in warning for warning in second.warnings) == warning_count


@pytest.mark.parametrize("scale", [0.02, 0.05, 0.4, 1])
def test_banks_that_share_a_star_point_switch_on_an_unbalanced_feeder(tmp_path, scale):
    commands = (
        f"{CAPACITOR}Edit Capacitor.c bus2=a.4.4.4 kvar=600\nNew Capacitor.d bus1=a bus2=a.4.4.4 kv=12.47 kvar=600\n"
        "New CapControl.d like=c capacitor=d\nNew Load.u phases=1 bus1=a.1 kv=7.2 kw=300 status=fixed"
    )
    solved = SolvedModel(tmp_path, commands, f"feeder,element,scale\nf,load.a,{scale}", **OPTIMIZED)
    assert solved.solution.device_setting.any() == (scale == 1)
    assert solved.compute_export_error() < 1e-6


@pytest.mark.parametrize("edit", ["", "BatchEdit Capacitor..* states=[1]"])
def test_capacitor_that_its_control_opened_is_optimized_beside_an_intact_fuse(tmp_path, edit):
    commands = f"{CAPACITOR}{FUSE} ratedcurrent=1000\nEdit CapControl.c onsetting=90 offsetting=95\nSolve\n{edit}"
    solved = SolvedModel(tmp_path, commands, **OPTIMIZED)
    assert (solved.conditions.device_setting[0], solved.conditions.device_setting_max[0]) == (0, 1)
    assert not import_in_process(solved.path).warnings
    assert solved.compute_export_error() < 1e-6


@pytest.mark.parametrize(("change", "warning_count"), [("", 0), ("Edit Transformer.t wdg=2 tap=1.025", 1)])
def test_previous_model_decides_for_a_result_without_model_settings(tmp_path, change, warning_count):
    commands = f"{REGULATOR}~ maxtapchange=0\n"
    first = SolvedModel(tmp_path, commands, "feeder,element,setting\nf,transformer.t,1.0125", **OPTIMIZED)
    state = set_model_settings(encode_initial_state(first.grid.header.settings, first.files), {})
    index = index_grid(SolvedModel(tmp_path, commands + change, **OPTIMIZED).grid)
    assert list_undecided_feeders(index, state, 300) == {"f"}
    state = set_model_settings(state, list_model_settings(first.feeder))
    assert not list_undecided_feeders(index, state, 300)
    assert len(resolve_initial_state(index, state).device_warnings) == warning_count
