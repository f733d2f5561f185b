from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from tdopf.formats.codec import encode_value
from tdopf.formats.opendss.importer import import_circuit
from tdopf.formats.opendss.reference import find_power_flow_problem
from tdopf.model.circuit import GROUND
from tdopf.model.conditions import get_device_names
from tdopf.model.errors import InputError
from tdopf.model.solution import FeederSolution
from tdopf.verification.loads import compute_port_voltages
from tdopf.verification.power_flow import solve_power_flow
from testbed.grids import FEEDER_FIXTURES, PUBLIC_FEEDERS
from testbed.public_data import requires_public_data
from tests.support.opendss import decode_names, import_in_process, write_model

TRANSFORMER = "New Transformer.t buses=[a low] kvs=[12.47 0.48] kvas=[500 500] xhl=4\n"


@cache
def import_fixture(name):
    return import_in_process(FEEDER_FIXTURES[name])


def get_engine_solution(imported):
    power = imported.der_kva
    return FeederSolution(imported.voltage_pu, power.real.copy(), power.imag.copy(), imported.conditions.device_setting)


def compute_voltage_error(imported):
    conditions, solution = imported.conditions, get_engine_solution(imported)
    flow = solve_power_flow(imported.circuit, conditions.load_kw, conditions.load_kvar, solution, imported.source_pu)
    return flow.voltage_error_pu.max()


def describe_ports(circuit, ports):
    return {"-".join(circuit.nodes.name[node].decode() for node in port if node != GROUND) for port in ports}


@pytest.mark.parametrize("name", FEEDER_FIXTURES)
def test_fixture_equations_match_the_engine(name):
    assert compute_voltage_error(import_fixture(name)) < 1e-7


@requires_public_data
@pytest.mark.parametrize(
    ("name", "node_count", "limit_count", "voltage_range", "device_count"),
    [
        ("ieee13", 41, 46, (0.9608, 1.0560), 3),
        ("ieee34", 95, 120, (0.9231, 1.0500), 6),
        ("ieee37", 117, 117, (0.9232, 1.0294), 2),
        ("ieee123", 278, 285, (0.9792, 1.0500), 7),
        ("european_lv", 2721, 2721, (1.0264, 1.0495), 0),
        ("ieee8500", 8531, 8531, (0.9257, 1.0503), 21),
        ("ckt5", 3437, 3437, (0.9429, 1.0500), 4),
        ("smart_ds", 851, 863, (0.9561, 1.0300), 0),
    ],
)
def test_public_feeder_matches_the_engine(name, node_count, limit_count, voltage_range, device_count):
    imported = import_in_process(PUBLIC_FEEDERS[name])
    limits = imported.circuit.voltage_limits
    magnitude = np.abs(compute_port_voltages(limits.port, imported.voltage_pu)) / limits.nominal_pu
    assert (len(imported.circuit.nodes.name), len(magnitude)) == (node_count, limit_count)
    magnitude = magnitude[:node_count]  # The buses' limits precede those of loads and DERs.
    assert (magnitude.min(), magnitude.max()) == pytest.approx(voltage_range, abs=6e-5)
    assert len(imported.conditions.device_setting) == device_count
    assert compute_voltage_error(imported) < 1e-6
    assert not imported.warnings


def test_import_does_not_depend_on_the_process_or_on_earlier_models():
    import_in_process(FEEDER_FIXTURES["neutrals"])  # Sets 50 Hz, which survives Clear in one engine context.
    path = FEEDER_FIXTURES["passive"]
    assert encode_value(import_in_process(path)) == encode_value(import_circuit(path))


def test_der_limits_follow_the_model():
    imported = import_fixture("radial")
    ders, conditions = imported.circuit.ders, imported.conditions
    assert decode_names(ders.name) == ["pvsystem.roof", "generator.diesel", "storage.battery"]
    assert conditions.der_p_min_kw.tolist() == [0, 0, -400]
    assert conditions.der_p_max_kw.tolist() == [240, 600, 400]
    assert ders.q_min_kvar.tolist() == [-120, -200, -250]
    assert ders.q_max_kvar.tolist() == [140, 300, 250]
    assert ders.rating_kva.tolist() == [320, np.inf, 450]


@pytest.mark.parametrize(
    ("der", "expected_bounds"),
    [
        ("PVSystem.x pmpp=100 kva=200 irradiance=1.1 %pmpp=90", (0, 90)),
        ("PVSystem.x pmpp=100 kva=80", (0, 80)),
        ("PVSystem.x pmpp=100 kva=100 irradiance=0.05 %cutin=0 %cutout=0", (0, 5)),
        ("Storage.x kwrated=300 kva=300 kwhrated=100 %stored=30 %reserve=20 %effdischarge=80", (-300, 93)),
        ("Storage.x kwrated=300 kva=250 kwhrated=100 %stored=94 %effcharge=90", (-83, 250)),
        ("Storage.x kwrated=300 kva=300 kwhrated=100 %stored=10 %reserve=20", (-300, -3)),
    ],
)
def test_der_power_bounds(tmp_path, der, expected_bounds):
    conditions = import_in_process(write_model(tmp_path, f"New {der} bus1=a kv=12.47")).conditions
    assert (conditions.der_p_min_kw[0], conditions.der_p_max_kw[0]) == pytest.approx(expected_bounds)


def test_generator_with_leading_power_factor_has_ordered_limits(tmp_path):
    ders = import_in_process(write_model(tmp_path, "New Generator.g bus1=a kv=12.47 kw=80 kvar=-30")).circuit.ders
    assert (ders.q_min_kvar[0], ders.q_max_kvar[0]) == (-60, 60)


def test_load_multiplier_follows_status_and_model():
    imported = import_fixture("load_models")
    conditions = imported.conditions
    power = dict(zip(imported.circuit.loads.name, conditions.load_kw + 1j * conditions.load_kvar, strict=True))
    assert power[b"load.wye1"] == pytest.approx(108 + 36j)
    assert power[b"load.wye6"] == pytest.approx(108 + 40j)
    assert power[b"load.fixed"].real == 100


def test_ground_is_always_the_second_node_of_a_port(tmp_path):
    circuit = import_in_process(write_model(tmp_path, "Edit Load.a phases=1 bus1=a.0.2 kv=7.2")).circuit
    assert circuit.loads.port.tolist() == [[decode_names(circuit.nodes.name).index("a.2"), GROUND]]


def test_neutrals_have_no_voltage_limit():
    circuit = import_fixture("neutrals").circuit
    unlimited = set(decode_names(circuit.nodes.name)) - describe_ports(circuit, circuit.voltage_limits.port)
    assert unlimited == {"head.4", "a.4", "b.4"}


def test_only_ungrounded_sections_have_line_to_line_limits():
    circuit = import_fixture("transformers").circuit
    limits = circuit.voltage_limits
    buses = ("yd", "dd", "pump", "open_delta", "tertiary")
    expected = {f"{bus}.{first}-{bus}.{second}" for bus in buses for first, second in ("12", "13", "23")}
    assert describe_ports(circuit, limits.port[limits.nominal_pu == np.sqrt(3)]) == expected
    assert {"house.1", "house.2", "dy.1"} <= describe_ports(circuit, limits.port[limits.nominal_pu == 1])


def test_open_and_disabled_elements_are_omitted():
    imported = import_fixture("switches")
    circuit, lines = imported.circuit, imported.circuit.lines
    assert not {"d.2", "island.1", "island_end.1"} & set(decode_names(circuit.nodes.name))
    assert decode_names(circuit.loads.name) == ["load.b", "load.c", "load.d1"]
    assert "load.d2, load.island" in imported.warnings[0]
    conductor_counts = dict(zip(decode_names(lines.name), np.diff(lines.offset), strict=True))
    assert conductor_counts == {"line.breaker": 3, "line.head_a": 3, "line.stiff": 3, "line.b_c": 3, "line.cutout": 2}
    assert decode_names(circuit.elements.name) == ["line.open_cable"]  # Its charging current remains.


def test_line_ratings_are_per_unit_and_zero_means_unlimited():
    lines = import_fixture("radial").circuit.lines
    base_amps = 1000 / (12.47 / np.sqrt(3))
    assert lines.current_max_pu * base_amps == pytest.approx([500, 500, 230, np.inf])


def test_devices_keep_the_settings_that_their_controls_choose():
    imported = import_fixture("regulators")
    circuit = imported.circuit
    names = decode_names(get_device_names(circuit))
    settings = dict(zip(names, imported.conditions.device_setting, strict=True))
    assert (settings["capacitor.stepped"], settings["capacitor.tripped"]) == (2, 0)
    assert settings["transformer.reg1"] > 1
    substation = circuit.regulators[0]
    assert (substation.tap_min, substation.tap_max, substation.tap_step) == pytest.approx((0.92, 1.08, 0.01))
    assert describe_ports(circuit, substation.winding_port) == {"head.1", "head.2", "head.3"}
    open_delta = import_fixture("open_delta").circuit
    assert describe_ports(open_delta, open_delta.regulators[1].winding_port) == {"r.3-r.2"}


def test_regulator_on_another_winding_cannot_move(tmp_path):
    control = "New RegControl.t transformer=t winding=2 tapwinding=1 vreg=120 band=20 ptratio=2.3"
    (regulator,) = import_in_process(write_model(tmp_path, TRANSFORMER + control)).circuit.regulators
    assert regulator.is_locked and regulator.winding == 1


@pytest.mark.parametrize("name", ["transformers", "regulators", "open_delta", "neutrals"])
@pytest.mark.parametrize("replacement", ["", "Set VoltageBases=[500]\nCalcVoltageBases"])
def test_missing_or_unfitting_voltage_bases_are_inferred(tmp_path, name, replacement):
    path = FEEDER_FIXTURES[name]
    text = path.read_text().partition("Set VoltageBases")[0].replace("Redirect ", f"Redirect {path.parent}/")
    imported, expected = import_in_process(write_model(tmp_path, replacement, text)), import_fixture(name)
    # A 120 V winding gives 0.12 kV, where the listed base of 0.208 kV gives 0.12009 kV.
    np.testing.assert_allclose(imported.circuit.nodes.base_kv, expected.circuit.nodes.base_kv, rtol=1e-3)
    np.testing.assert_array_equal(imported.circuit.voltage_limits.port, expected.circuit.voltage_limits.port)


@pytest.mark.parametrize(
    "commands",
    [
        "Disable Load.a",
        "Disable Line.main",
        "Vsource.source.basekv=12.6\nSet VoltageBases=[12.47]\nCalcVoltageBases",
        "Edit Vsource.source sequence=negative angle=-75",
        "Edit Vsource.source z1=[0.1 0.5] z2=[0.1 0.3] z0=[0.3 1]",
        "Edit Vsource.source phases=1 basekv=7.2 bus1=sourcebus.1",
        "Open Line.main 1 2",
        "Edit Load.a bus1=a.1.2.3.4 model=2",
        "New Load.reversed phases=1 bus1=a.0.2 kv=7.2 kw=50",
        "New Line.x phases=4 bus1=a.1.2.3.0 bus2=b.1.2.3.4\nNew Load.b phases=1 bus1=b.1.4 kv=7.2 kw=100",
        "New Line.jumper phases=1 bus1=a.1 bus2=a.5 switch=yes\nNew Load.b phases=1 bus1=a.5 kv=7.2 kw=100",
        "New Capacitor.series bus1=a bus2=b cuf=2000\nNew Load.b bus1=b kv=12.47 kw=100",
        "New Generator.g bus1=a kv=12.47 kw=500 model=3 vpu=1 maxkvar=300 minkvar=-300",
        "New Storage.s bus1=a kv=12.47 conn=delta kwrated=100 kva=100 kwhrated=500 %stored=50 state=charging",
        "New Fault.f bus1=a enabled=no",
        "New Fuse.f monitoredobj=line.main ratedcurrent=400\nNew EnergyMeter.m line.main\nNew Monitor.m line.main",
        "New AutoTrans.t buses=[a low] conns=[series wye] kvs=[12.47 4.16] kvas=[900 900] xhx=3\n"
        "New RegControl.t transformer=t winding=2 vreg=123 band=2 ptratio=20\nNew Load.b bus1=low kv=4.16 kw=100",
        "Set Mode=daily\nSolve",
    ],
)
def test_unusual_model_matches_the_engine(tmp_path, commands):
    assert compute_voltage_error(import_in_process(write_model(tmp_path, commands))) < 1e-7


@pytest.mark.parametrize(
    ("commands", "message"),
    [
        ("New Isource.i bus1=a amps=5", "isource.i: class 'isource' is not supported"),
        ("New IndMach012.motor bus1=a kv=12.47", "indmach012.motor: class"),
        ("New Vsource.second bus1=a basekv=12.47", "exactly one enabled Vsource.*vsource.second"),
        ("Edit Vsource.source bus2=sourcebus.4.4.4", "vsource.source: .*bus2 must be ground"),
        ("New Line.short bus1=a bus2=b r1=0 x1=0 r0=0 x0=0", "(?i)short"),
        ("New Line.x bus1=a bus2=b linecode=absent", "master.dss, line 4: .*absent"),
        ("New Load.a bus1=a", "master.dss, line 4: .*Load.a"),
        ("Edit Load.a vminpu=1.1 vmaxpu=0.9", "load.a: vminpu=1.1 exceeds vmaxpu=0.9"),
        ("Edit Load.a kw=NaN", "line 4: .*kw.*NaN"),
        ("New Line.x bus1=a bus2=b length=nan", "line 4: .*length.*nan"),
        ("Edit Load.a kv=0", "load.a: kv=0"),
        ("Edit Load.a model=8", "load.a: .*ZIPV"),
        ("New Generator.g bus1=a kv=12.47 kw=10 minkvar=5 maxkvar=1", "generator.g: minkvar=5 exceeds maxkvar=1"),
        ("New Generator.g bus1=a kv=12.47 kw=-10", "generator.g: kw=-10"),
        ("New Storage.s bus1=a kv=12.47 %effcharge=120", "storage.s: %effcharge=120"),
        ("New PVSystem.p bus1=a kv=12.47 pmpp=5 kva=5\nOpen Line.main 2 3", "pvsystem.p: a phase is de-energised"),
        ("Edit Load.a kw=1e7 vminpu=0 vlowpu=0", "does not converge"),
        ("Set CktModel=positive", "CktModel"),
        ("Set Year=4 %Growth=3", "Year=4"),
        ("New Capacitor.c bus1=a kv=12.47\nOpen Line.main 2 3", "load.a: a phase is de-energised"),
        ("New Load.b phases=2 bus1=a.1.2.4 kv=12.47 kw=50 rneut=0", "set Rneut.*load.b"),
        ("Edit Load.a phases=4", "load.a: phases=4"),
        ("Clear", "no 'New Circuit'"),
    ],
)
def test_invalid_model_is_refused_by_name(tmp_path, commands, message):
    with pytest.raises(InputError, match=message) as raised:
        import_in_process(write_model(tmp_path, commands))
    assert "master.dss" in str(raised.value)


def test_rounding_error_of_the_engine_on_a_very_stiff_line_is_accepted(tmp_path):
    commands = "Line.main.length=10\nNew Line.short bus1=a bus2=b length=1e-10\nLoad.a.bus1=b"
    assert 1e-6 < compute_voltage_error(import_in_process(write_model(tmp_path, commands))) < 1e-3


def test_unconnected_conductor_beside_an_open_switch_is_accepted(tmp_path):
    # The line's third conductor gets node 3 by default, and only capacitance holds its voltage.
    commands = (
        "New Line.tap phases=1 bus1=a.2 bus2=b.2\n"
        "New Line.span phases=3 bus1=b.2 bus2=c.2 c1=17 c0=3.7 length=0.07\n"
        "New Line.tie bus1=a bus2=b switch=yes\nOpen Line.tie 1\n"
        "New Load.c phases=1 bus1=c.2 kv=7.2 kw=10"
    )
    circuit = import_in_process(write_model(tmp_path, commands)).circuit
    limited_names = set(circuit.nodes.name[circuit.voltage_limits.port[:, 0]].tolist())
    assert limited_names & {b"b.2", b"b.3", b"c.2", b"c.3"} == {b"b.2", b"c.2"}


def test_power_flow_check_detects_a_misread_load():
    imported = import_fixture("radial")
    conditions = replace(imported.conditions, load_kw=imported.conditions.load_kw * [1, 1, 1.01, 1])
    solution = get_engine_solution(imported)
    assert "at node c.3" in find_power_flow_problem(imported.circuit, conditions, solution, imported.source_pu, True)


def test_model_with_a_load_on_a_jump_is_checked_at_a_lower_source_voltage(tmp_path):
    """Below vminpu the load draws less, which raises its voltage above vminpu."""
    commands = """\
Edit Vsource.source mvasc3=1e6 mvasc1=1e6
Edit Line.main r1=0 r0=0 x1=8.55 x0=8.55 c1=0 c0=0
Edit Load.a kw=0.001 kvar=900 model=4 cvrvars=-2 vminpu=0.945
"""
    assert 0.99 <= import_in_process(write_model(tmp_path, commands)).source_pu < 1
