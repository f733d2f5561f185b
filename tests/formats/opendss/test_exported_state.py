"""The setpoint script reproduces a result when the engine runs it after the model's own files."""

import json
from dataclasses import replace

import pytest

from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.opendss.replay import replay_setpoints
from tdopf.formats.opendss.spellings import add_spellings, restore_spellings
from tdopf.results.pipeline import VerificationError
from tests.support.original_models import SolvedModel, solve_original

AUTOTRANS = """\
New AutoTrans.t phases=3 windings=2 xhx=5 buses=[a b] conns=[s w] kvs=[12.47 4.16] kvas=[5000 5000]
New RegControl.t transformer=t winding=2 vreg=123 band=2 ptratio=20
New Load.b bus1=b kv=4.16 kw=1500 kvar=400 model=2
Set VoltageBases=[12.47 4.16]
CalcVoltageBases
"""
CVR_CURVE = """\
New Loadshape.cvr npts=3 interval=1 mult=[.3 .3 .3] qmult=[1 1 1]
New Load.c bus1=a kv=12.47 kw=2000 kvar=700 model=4 cvrwatts=1.2 cvrvars=3 vminpu=.85 cvrcurve=cvr
Solve mode=yearly number=3"""
ACTUAL_SHAPE = """\
New Loadshape.measured npts=3 interval=1 mult=[400 900 600] useactual=yes
New Generator.g bus1=a kv=12.47 kw=1000 {mode}=measured
Solve mode={mode} number=2"""
CONTROLLED_LOAD = """\
New Loadshape.s npts=2 interval=1 mult=[.02 .02]
New Transformer.t buses=[a c] kvs=[12.47 12.47] kvas=[4000 4000] xhl=8
New Load.x bus1=c kv=12.47 kw=600 kvar=600 daily=s
New Load.y bus1=c kv=12.47 kw=300 kvar=0
New Capacitor.c bus1=c kv=12.47 kvar=400
Set maxcontroliter=100 VoltageBases=[12.47]
CalcVoltageBases"""
STORAGE = "New Storage.s bus1=a kv=12.47 kwrated=2000 kva=2000 kwhrated=4000 %stored=20"
SCALED_LOADS = "feeder,element,scale\nf,load.*,0.5"
CASES = {
    "autotrans": (AUTOTRANS, SCALED_LOADS),
    "empty_storage_out_of_service": (STORAGE, "feeder,element,in_service\nf,storage.s,false"),
    "used_fuel": (
        "New Generator.g bus1=a kv=12.47 kw=500 usefuel=yes fuelkwh=900\nSet Mode=Daily number=24\nSolve",
        SCALED_LOADS,
    ),
    "recloser_opened_after_the_mode": (
        "New Line.l bus1=sourcebus bus2=a\nNew Recloser.r monitoredobj=line.l phasetrip=900 groundtrip=900\n"
        "Set Mode=Daily\nOpen Line.l 1",
        SCALED_LOADS,
    ),
    "cvr_curve": (CVR_CURVE, SCALED_LOADS),
    "cvr_curve_before_a_snapshot": (f"{CVR_CURVE}\nSet Mode=Snapshot", SCALED_LOADS),
    "actual_shape": (ACTUAL_SHAPE.format(mode="daily"), SCALED_LOADS),
    "actual_shape_before_a_snapshot": (ACTUAL_SHAPE.format(mode="yearly") + "\nSet Mode=Snapshot", SCALED_LOADS),
    "disabled_invcontrol": (
        "New XYCurve.vw npts=3 xarray=[.5 .9 1.02] yarray=[1 1 0]\nNew PVSystem.p bus1=a kv=12.47 pmpp=900 kva=1000\n"
        "New InvControl.i mode=voltwatt voltwatt_curve=vw\nSet maxcontroliter=100\nSolve\nDisable InvControl.i",
        SCALED_LOADS,
    ),
    "disabled_regcontrol": (
        f"{CONTROLLED_LOAD}\nNew RegControl.t transformer=t winding=2 vreg=120 band=1 ptratio=60\n"
        "Solve mode=daily number=2 stepsize=1h\nDisable RegControl.t",
        SCALED_LOADS,
    ),
    "disabled_capcontrol": (
        f"{CONTROLLED_LOAD}\nNew CapControl.c capacitor=c element=transformer.t type=kvar onsetting=200 offsetting=-290"
        "\nSolve mode=daily number=2 stepsize=1h\nDisable CapControl.c",
        SCALED_LOADS,
    ),
    "growth_shape": (
        "New GrowthShape.g npts=1 year=[0] mult=[1.1]\nNew Load.g bus1=a kv=12.47 kw=0 kvar=0 growth=g\nSet Year=1",
        "feeder,element,p_mw\nf,load.g,0.9",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_script_reproduces_the_result(tmp_path, name):
    assert SolvedModel(tmp_path, *CASES[name]).compute_export_error() < 1e-6


def test_script_of_a_stored_model_without_autotrans_taps_lets_the_control_act(tmp_path):
    solved = SolvedModel(tmp_path, *CASES["autotrans"])
    solved.feeder = replace(solved.feeder, circuit=replace(solved.feeder.circuit, autotrans_taps=None))
    assert solved.compute_export_error() < 1e-6


@pytest.mark.parametrize("encoding", ["cp1252", "utf-8"])
def test_script_names_the_elements_and_buses_of_the_model(tmp_path, encoding):
    commands = (
        "! école\nNew Line.l bus1=a bus2=École\nNew Load.Bäckerei bus1=École kv=12.47 kw=900\n"
        'New "Load.Café Süd" bus1=École kv=12.47 kw=300\nNew PVSystem.École bus1=École kv=12.47 kva=1000 pmpp=900\n'
        "New PVSystem.Über bus1=École.1.2.3 kv=12.47 kva=1000 pmpp=900 %pminkvarmax=10"
    )
    solved = SolvedModel(tmp_path, commands, f"{SCALED_LOADS}\nf,pvsystem.*,0.3", encoding=encoding)
    volts = solve_original(solved.path, solved.write_export()).volts  # The engine's names are not UTF-8.
    circuit = solved.feeder.circuit
    assert volts / (1000 * circuit.nodes.base_kv) == pytest.approx(solved.solution.voltage_pu, abs=1e-6)
    script = format_setpoint_script(solved.feeder, solved.conditions, solved.solution, solved.bus_voltage_pu)
    replay = replay_setpoints(solved.path, script)
    assert replay.get_voltage_pu(circuit) == pytest.approx(solved.solution.voltage_pu, abs=1e-6)


@pytest.mark.parametrize("terminal", [1, 2])
@pytest.mark.parametrize("load", ["", "New Load.d phases=1 bus1=c.3 kv=7.2 kw=0.001"])
def test_unsupplied_conductor_beside_an_open_switch_has_the_voltage_of_the_engine(tmp_path, terminal, load):
    commands = (
        "New Line.tap phases=1 bus1=a.2 bus2=b.2\nNew Line.span phases=3 bus1=b.2 bus2=c.2 c1=17 c0=3.7 length=0.07\n"
        f"New Line.tie bus1=a bus2=b switch=yes\nOpen Line.tie {terminal}\n"
        f"New Load.c phases=1 bus1=c.2 kv=7.2 kw=10\n{load}"
    )
    forecast = "feeder,element,voltage_min_pu\nf,limits,0.5"  # The load on the unsupplied conductor has a limit.
    assert SolvedModel(tmp_path, commands, forecast).compute_export_error() < 1e-6


@pytest.mark.parametrize("conductors", [[3], [1, 3]])
def test_unsupplied_conductor_beside_a_partly_open_switch_has_the_voltage_of_the_engine(tmp_path, conductors):
    commands = (
        "New Line.tap bus1=a bus2=b switch=yes normamps=10\nNew Line.span bus1=b bus2=c c1=10 c0=8 length=0.07\n"
        "New Generator.c phases=1 bus1=c.2 kv=7.2 kw=200 minkvar=0 maxkvar=0\n"
    )
    solved = SolvedModel(tmp_path, commands + "\n".join(f"Open Line.tap 1 {index}" for index in conductors))
    assert solved.solution.der_p_kw == pytest.approx([72], rel=0.06)  # The closed conductor keeps its rating.
    assert solved.compute_export_error() < 1e-6


def test_script_keeps_a_setpoint_above_the_present_bound(tmp_path):
    solved = SolvedModel(tmp_path, "New Generator.g bus1=a kv=12.47 kw=900 kva=1500")
    assert solved.solution.der_p_kw[0] > 800
    solved.conditions = replace(solved.conditions, der_p_max_kw=solved.conditions.der_p_max_kw / 2)
    assert solved.compute_export_error() < 1e-6


def test_script_omits_the_byte_order_mark_of_a_windows_1252_model():
    spellings = {}
    add_spellings(spellings, b"\xef\xbb\xbfSet DefaultBaseFrequency=60\n! 25\xb0C\n")
    assert restore_spellings("set loadmult=1", spellings) == "set loadmult=1"


def test_load_on_a_jump_replays_in_the_engine(tmp_path):
    commands = (
        "Edit Line.main r1=0.01 x1=8 r0=0.01 x0=8 c1=0 c0=0\nEdit Vsource.source pu=0.97 mvasc3=1e5 mvasc1=1e5\n"
        "Edit Load.a kw=5000 kvar=-1200 model=4 cvrwatts=0.8 cvrvars=3 vmaxpu=1.031"
    )
    with pytest.raises(VerificationError, match=r"failed: feeder f, load\.a: load_jump"):  # No power flow at 1 pu.
        SolvedModel(tmp_path, commands, "element,voltage_min_pu,voltage_max_pu\nbus.2,1,1")
    solved = SolvedModel(tmp_path, commands, "element,voltage_min_pu,voltage_max_pu\nbus.2,1,1.004")
    assert json.loads(solved.files["summary.json"])["solve_path"][-1].startswith("loads_confined:converged")
    assert solved.compute_export_error() < 1e-6
