from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.export import format_setpoint_script, write_opendss_scripts
from tdopf.formats.opendss.replay import Replay, replay_setpoints
from tdopf.model.conditions import get_device_settings
from tdopf.model.grid import Feeder
from tdopf.model.solution import FeederSolution
from tdopf.verification.power_flow import solve_power_flow
from testbed.grids import FEEDER_FIXTURES
from tests.support.opendss import import_in_process, write_model

BUS_VOLTAGE_PU = 1.01
SOURCE_RATIO = 0.99


def create_random_case(name, seed):
    """Return a feeder with random loads, DER setpoints and device settings; the voltages are only approximate."""
    random = np.random.default_rng(seed)
    imported = import_in_process(FEEDER_FIXTURES[name])
    circuit, own = imported.circuit, imported.conditions
    p_scale, q_scale = random.uniform(0.5, 1.2, (2, len(own.load_kw)))
    settings = [regulator.tap + regulator.tap_step * random.integers(-3, 4) for regulator in circuit.regulators]
    settings += [seed % len(capacitor.admittance_by_setting) for capacitor in circuit.capacitors]
    p_kw = random.uniform(own.der_p_min_kw, own.der_p_max_kw)
    q_reach = np.sqrt(circuit.ders.rating_kva**2 - p_kw**2)
    q_kvar = np.clip(random.uniform(own.der_q_min_kvar, own.der_q_max_kvar), -q_reach, q_reach)
    solution = FeederSolution(imported.voltage_pu, p_kw, q_kvar, np.array(settings, float))
    conditions = replace(own, load_kw=own.load_kw * p_scale, load_kvar=own.load_kvar * q_scale)
    return Feeder(name, 1, SOURCE_RATIO, circuit, own), conditions, solution


@pytest.mark.parametrize(
    ("name", "seed"), [(name, 0) for name in FEEDER_FIXTURES] + [("regulators", seed) for seed in (1, 2, 3)]
)
def test_replay_satisfies_the_imported_equations_away_from_the_imported_point(name, seed):
    feeder, conditions, solution = create_random_case(name, seed)
    script = format_setpoint_script(feeder, conditions, solution, BUS_VOLTAGE_PU)
    replay = replay_setpoints(FEEDER_FIXTURES[name], script)
    solution = replace(solution, voltage_pu=replay.get_voltage_pu(feeder.circuit))
    source_pu = BUS_VOLTAGE_PU * SOURCE_RATIO
    flow = solve_power_flow(feeder.circuit, conditions.load_kw, conditions.load_kvar, solution, source_pu)
    assert flow.voltage_error_pu.max() < 1e-7
    assert complex(replay.draw_mw, replay.draw_mvar) == pytest.approx(flow.draw_mva, abs=1e-5)


def test_replay_reproduces_the_lower_of_two_power_flows(tmp_path):
    # A model 4 load draws more below vminpu, so a solve that comes from a low voltage stays below that edge.
    commands = "Line.main.length=10\nEdit Load.a model=4 kw=3000 kvar=1500\nSolve\n"
    low = import_in_process(write_model(tmp_path, f"Vsource.source.pu=0.9\n{commands}Vsource.source.pu=0.9742"))
    model_path = write_model(tmp_path, f"{commands}Vsource.source.pu=0.9742")
    assert np.abs(import_in_process(model_path).voltage_pu - low.voltage_pu).max() > 1e-3
    solution = FeederSolution(low.voltage_pu, *np.empty((3, 0)))
    script = format_setpoint_script(Feeder("f", 1, 1.0, low.circuit, low.conditions), low.conditions, solution, 0.9742)
    assert replay_setpoints(model_path, script).get_voltage_pu(low.circuit) == pytest.approx(low.voltage_pu, abs=1e-8)


@pytest.mark.parametrize("model", [6, 7])
def test_replay_reproduces_a_fixed_q_load_below_vlow_with_a_load_multiplier(tmp_path, model):
    path = write_model(tmp_path, f"New Load.b bus1=a kv=30 kw=900 kvar=400 model={model}\nSet LoadMult=0.6")
    imported = import_in_process(path)
    circuit, conditions = imported.circuit, imported.conditions
    solution = FeederSolution(imported.voltage_pu, *np.empty((3, 0)))
    script = format_setpoint_script(Feeder("f", 1, 1.0, circuit, conditions), conditions, solution, 1.0)
    assert replay_setpoints(path, script).get_voltage_pu(circuit) == pytest.approx(imported.voltage_pu, abs=1e-8)


def test_exported_directory_runs_in_the_unscreened_engine(tmp_path):
    script = format_setpoint_script(*create_random_case("regulators", 1), BUS_VOLTAGE_PU)
    write_opendss_scripts(FEEDER_FIXTURES["regulators"], script, tmp_path / "export")
    moved_directory = (tmp_path / "export").rename(tmp_path / "moved")
    with Engine() as engine:
        engine.run_command(f'redirect "{moved_directory}/master.dss"')
        assert engine.has_converged()
        volts = engine.get_node_voltages()
    np.testing.assert_allclose(volts, replay_setpoints(FEEDER_FIXTURES["regulators"], script).volts, rtol=1e-9)


REGULATOR = """New Transformer.t buses=[a b] kvs=[12.47 12.47] kvas=[5000 5000] xhl=6
New Load.b bus1=b kv=12.47 kw=2000 kvar=900
New RegControl.t transformer=t winding=2 vreg=124 ptratio=60 """
CONTROLS = {
    "oscillating_regulator": f"{REGULATOR}band=1\nNew RegControl.u transformer=t winding=2 vreg=116 ptratio=60 band=1",
    "primary_tap": f"{REGULATOR}band=2 tapwinding=1",
    "oscillating_capacitor": f"{REGULATOR}band=2\nNew Capacitor.c bus1=b kv=12.47 kvar=2400\n"
    "New CapControl.c capacitor=c element=line.main type=kvar onsetting=300 offsetting=-300 deadtime=0",
    "oscillating_inverter": f"{REGULATOR}band=20\nNew PVSystem.p bus1=b kv=12.47 pmpp=500 kva=4000 %cutin=0 %cutout=0\n"
    "New XYCurve.v npts=4 xarray=[0.5 0.999 1.001 1.5] yarray=[1 1 -1 -1]\n"
    "New InvControl.i mode=voltvar vvc_curve1=v deltaq_factor=1",
    "blown_fuse": "New Line.l bus1=a bus2=b\nNew Load.b bus1=b kv=12.47 kw=2000\n"
    "New Fuse.f monitoredobj=line.l ratedcurrent=5",
    "open_recloser": "New Line.l bus1=sourcebus bus2=a\n"
    "New Recloser.r monitoredobj=line.l phasetrip=900 groundtrip=900\nOpen Line.l 1",
}
SHAPED_LOAD = (
    "New Loadshape.s npts=2 interval=12 mult=[0.3 0.5]\nNew Load.s bus1=a kv=12.47 kw=900 daily=s yearly=s duty=s"
)
CONTROLS |= {
    "recloser_reset_by_mode": f"{CONTROLS['open_recloser']}\nSet Mode=Snap",
    "daily_mode": f"{SHAPED_LOAD}\nSet Mode=Daily",
    "solved_yearly_mode": f"{REGULATOR}band=2\n{SHAPED_LOAD}\nSolve mode=yearly number=3",
    "solved_duty_mode": f"{SHAPED_LOAD}\nSolve mode=dutycycle number=3",
}


@pytest.mark.parametrize("name", CONTROLS)
def test_script_reproduces_the_state_of_the_controls_in_the_unscreened_engine(tmp_path, name):
    path = write_model(tmp_path, f"{CONTROLS[name]}\nSet VoltageBases=[12.47]\nCalcVoltageBases\n")
    imported = import_in_process(path)
    assert any("did not settle" in warning for warning in imported.warnings) == name.startswith("oscillating")
    circuit, own = imported.circuit, imported.conditions
    solution = FeederSolution(imported.voltage_pu, own.der_p_max_kw, 0 * own.der_p_max_kw, get_device_settings(circuit))
    script = format_setpoint_script(Feeder("f", 1, 1.0, circuit, own), own, solution, 1.0)
    (tmp_path / "setpoints.dss").write_text(script)
    with Engine() as engine:
        engine.run_command(f'redirect "{path}"')
        engine.run_command(f'redirect "{tmp_path}/setpoints.dss"')
        replay = Replay(engine.get_node_names(), engine.get_node_voltages(), 0.0, 0.0)
    solution = replace(solution, voltage_pu=replay.get_voltage_pu(circuit))
    assert solve_power_flow(circuit, own.load_kw, own.load_kvar, solution, 1.0).voltage_error_pu.max() < 1e-7
