"""Limits in amperes, limits with a direction, and temporary limits."""

import math
import random
import zipfile

import numpy as np
import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.branch_ratings import compute_end_limits, select_rating
from tdopf.model.converter_limits import compute_reactive_ranges
from tdopf.model.errors import InputError
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.transmission import compute_branch_flows
from tests.formats.powsybl.test_cgmes_compensators import add_compensator
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.formats.powsybl.test_powsybl import build_archive, format_object
from tests.support.cgmes_files import CgmesModel, find_row

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

MVA_PER_AMP = math.sqrt(3) * 0.22
INF = math.inf


def limit_voltages(model, directory, lowest_pu, highest_pu):
    return apply_forecast(model, directory, f"element,voltage_min_pu,voltage_max_pu\nbus.*,{lowest_pu},{highest_pu}\n")


def compute_ratings(model, name="A", identifier="L1"):
    converted = model.convert()
    return compute_end_limits(select_rating(converted.network.branches, name))[find_row(converted, identifier)]


def add_direction_limit(model, target, value, direction, class_name="ActivePowerLimit"):
    return model.add_limit(target, value, class_name, direction=f":OperationalLimitDirectionKind.{direction}")


@pytest.mark.parametrize("voltage_pu", [0.95, 1.08])
@pytest.mark.parametrize(("target", "end"), [("L2_T1", 0), ("L2_T2", 1), ("K_T1", 0)])
def test_optimum_meets_a_current_limit_at_its_terminal(tmp_path, target, end, voltage_pu):
    model = CgmesModel(has_line=False)
    model.add_breaker("K", "A", "A1")
    model.add_line("L2", "A1", "B", bch=4e-4)
    model.add_limit(target, 300)
    network = limit_voltages(model, tmp_path, 0.9, voltage_pu)
    solution = solve_transmission(network).solution
    amps = abs(compute_branch_flows(network, solution)[end][0]) / solution.voltage_pu[end] / MVA_PER_AMP
    assert amps == pytest.approx(300, rel=1e-4)


def test_each_winding_has_the_current_limit_of_its_own_voltage():
    model = CgmesModel()
    model.define("BaseVoltage", "KV110", {"nominalVoltage": 110})
    model.add_transformer("T", "A", "C", "D", rated_kv=(220, 110, 220))
    for level in ("LEVEL_C", "LEVEL_D"):
        model.update(level, {"Substation": "#STATION_A"} | ({"BaseVoltage": "#KV110"} if "C" in level else {}), "EQ")
    model.add_limit("T_T2", 600)
    assert compute_ratings(model, identifier="T-Leg2") == pytest.approx([300 * MVA_PER_AMP, INF])


def test_load_needs_the_voltage_at_which_it_meets_its_current_limit(tmp_path):
    model, load_mva = CgmesModel(), math.hypot(300, 30)
    model.add_equipment("EnergyConsumer", "OTHER", ["B"], {}, {"p": 5, "q": 0})
    model.add_limit("LOAD_T1", load_mva / 0.96 / MVA_PER_AMP)
    assert limit_voltages(model, tmp_path, 0.8, 1).buses.voltage_min_pu == pytest.approx([0.8, 0.96])
    assert apply_forecast(model, tmp_path, "element,scale\nbus.*,0.5\n").buses.voltage_min_pu[1] == 0.9
    with pytest.raises(InputError, match=r"bus\.1000002 needs at least 0\.96 pu .* limits are 0\.8 to 0\.95 pu"):
        limit_voltages(model, tmp_path, 0.8, 0.95)


@pytest.mark.parametrize("is_unit", [False, True])
def test_generator_needs_a_higher_voltage_or_a_narrower_range(tmp_path, is_unit):
    model = CgmesModel()
    for identifier in ("G3", "G4")[: 1 + is_unit]:
        model.add_machine(identifier, "B", (0, 240), unit="UNIT")
    q_mvar = 200 if is_unit else 100
    limit_mva = math.hypot(240, q_mvar) / 0.98
    model.add_limit("UNIT" if is_unit else "G3_T1", limit_mva / MVA_PER_AMP)
    for highest_pu, lowest_pu, p_mw in ((1.1, 0.98, 240), (0.95, 0.9, math.sqrt((0.9 * limit_mva) ** 2 - q_mvar**2))):
        network = limit_voltages(model, tmp_path, 0.9, highest_pu)
        generators = network.generators
        p_max_mw = generators.unit_ranges[0].p_max_mw if is_unit else generators.p_max_mw[2]
        assert (network.buses.voltage_min_pu[1], p_max_mw) == pytest.approx((lowest_pu, p_mw))


def test_generator_that_can_exceed_its_current_limit_gives_it_to_its_transformer():
    model = CgmesModel()
    model.add_machine("G3", "A1", (0, 240))
    model.add_transformer("T", "A", "A1")
    model.add_limit("G3_T1", 270 / MVA_PER_AMP)
    assert compute_ratings(model, identifier="T") == pytest.approx([INF, 270])


@pytest.mark.parametrize(
    ("class_name", "value"), [("CurrentLimit", 1.04 / MVA_PER_AMP), ("ApparentPowerLimit", 1.04**2)]
)
def test_shunt_limits_the_highest_voltage(tmp_path, class_name, value):
    model = CgmesModel()
    model.add_equipment("EquivalentShunt", "S", ["B"], {"g": 0, "b": 50 / 220**2})
    model.add_limit("S_T1", 50 * value, class_name)
    assert limit_voltages(model, tmp_path, 0.9, 1.2).buses.voltage_max_pu == pytest.approx([1.2, 1.04])


@pytest.mark.parametrize("voltage_pu", [0.96, 1.1])
def test_compensator_stays_within_its_current_limit(tmp_path, voltage_pu):
    model = CgmesModel()
    add_compensator(model, "B")
    model.add_limit("SVC_T1", 85 / MVA_PER_AMP)
    highest_mvar = compute_reactive_ranges(limit_voltages(model, tmp_path, 0.9, 1.1), np.full(2, voltage_pu))[1, 2]
    assert 75 < highest_mvar <= 85 * voltage_pu


def test_converter_has_the_current_limit_of_its_terminal(powsybl):
    with zipfile.ZipFile(powsybl.create_four_substations_node_breaker_network().save_to_binary_buffer("CGMES")) as file:
        files = {name: file.read(name).decode() for name in file.namelist()}
    references = {"OperationalLimit.OperationalLimitSet": "#_SET", "CurrentLimit.value": "200"}
    added = format_object("OperationalLimitSet", "_SET", {"OperationalLimitSet.Equipment": "#_VSC1"})
    added += format_object("CurrentLimit", "_LIMIT", references)
    files = {name: text.replace("</rdf:RDF>", f"{added * ('_EQ' in name)}</rdf:RDF>") for name, text in files.items()}
    lines = convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1))).network.dc_lines
    assert lines.max_mva_per_pu[0] == pytest.approx([math.sqrt(3) * 400 * 0.2, INF])


@pytest.mark.parametrize(
    "limits",
    [
        [("L1_T1", -50, "low")],
        [("L1_T1", 0, "low")],
        [("L1_T1", 50, "high")],
        [("L1_T1", 80, "high"), ("L1_T1", -50, "low")],
        [("L1_T1", 50, "high"), ("L1_T2", -50, "low")],
        [("L1_T1", 20, "low"), ("L1_T1", 90, "absoluteValue")],
        [("L1_T1", 100, "low", "CurrentLimit")],
        [("G1_T1", 50, "high")],
        [("UNIT_G1", 50, "low")],
    ],
)
def test_limit_on_one_direction_or_a_least_flow_is_refused(limits):
    model = CgmesModel()
    for limit in limits:
        add_direction_limit(model, *limit)
    with pytest.raises(InputError, match=r"Limit 'LIMIT\d+' of .*bounds only one of its directions"):
        model.convert()


@pytest.mark.parametrize(
    "limits",
    [
        [("L1_T1", 50, "high"), ("L1_T1", -50, "low")],
        [("L1_T1", 50, "high"), ("L1_T2", 50, "high")],
        [("L1", -50, "low")],
        [("L1_T1", -70, "low"), ("L1_T1", 50, "absoluteValue")],
        [("L1_T1", 50, "high", "ApparentPowerLimit"), ("L1_T1", 0, "low", "CurrentLimit")],
    ],
)
def test_limits_that_bound_both_directions_alike_are_a_rating(limits):
    model = CgmesModel()
    for limit in limits:
        add_direction_limit(model, *limit)
    assert compute_ratings(model).tolist() == [50, 50]


def test_low_limit_at_a_generator_terminal_bounds_its_output():
    model = CgmesModel()
    add_direction_limit(model, "G1_T1", -450, "low")
    assert model.convert().network.generators.terminal_limit_mw.tolist() == [450, INF]


def test_open_branch_with_a_one_way_limit_cannot_return():
    model = CgmesModel()
    model.add_line("L2", "A", "B")
    model.update("L2_T1", {"ACDCTerminal.connected": False})
    add_direction_limit(model, "L2_T1", -50, "low")
    assert model.convert().network.branches.is_locked_out.tolist() == [False, True]


def test_kind_without_a_duration_of_its_own_is_permanent():
    model = CgmesModel()
    model.add_limit("L1_T1", 50, "ApparentPowerLimit", "Transient", kind=":LimitKind.stability")
    add_direction_limit(model, "L1_T1", 231, "high", "VoltageLimit")
    network = model.convert().network
    assert (network.branches.rating_mva[0], network.buses.voltage_max_pu[0]) == (50, 1.05)


@pytest.mark.parametrize(
    ("temporary", "breaker_amps", "expected"),
    [
        ({}, None, [300, 300, 300]),
        ({900: 360}, None, [300, 360, 360]),
        ({1200: 330, 600: 360, 10: 500}, None, [300, 330, 360]),
        ({900: 360, 0: 600}, None, [300, 360, 360]),
        ({600: 330, 1200: 360}, None, [300, 330, 330]),
        ({1200: 330, 600: 360}, 350, [300, 330, 350]),
    ],
)
def test_temporary_limits_are_the_emergency_ratings(temporary, breaker_amps, expected):
    model = CgmesModel(has_line=False)
    model.add_breaker("K", "A", "A1")
    model.add_line("L1", "A1", "B")
    model.add_limit("L1_T1", 300)
    for duration_s, amps in temporary.items():
        model.add_limit("L1_T1", amps, name="TATL", acceptableDuration=duration_s)
    if breaker_amps:
        model.add_limit("K_T1", breaker_amps)
    assert [compute_ratings(model, name).min() / MVA_PER_AMP for name in "ABC"] == pytest.approx(expected)


def test_temporary_limit_that_is_no_rating_leaves_the_permanent_one():
    model = CgmesModel()
    model.add_transformer("T", "A", "A1")
    model.add_limit("T_T1", 100, "ApparentPowerLimit")
    model.add_limit("T", 900, name="TATL", acceptableDuration=900)
    direction = ":OperationalLimitDirectionKind.high"
    model.add_limit("T_T1", 150, "ActivePowerLimit", "TATL", acceptableDuration=900, direction=direction)
    assert compute_ratings(model, "C", "T").tolist() == [100, 100]


@pytest.mark.parametrize("seed", range(12))
def test_each_set_of_limits_is_honoured_by_itself(seed):
    """A set allows its highest value of 300 s or more after an outage, and its lowest value permanently."""
    rng, model, expected = random.Random(seed), CgmesModel(), []
    for set_index in range(rng.randint(1, 3)):
        amps = sorted(rng.sample(range(200, 700, 10), 4))
        limits = dict(zip((None, 1200, 600, 60), amps, strict=True))
        limits = {key: value for key, value in limits.items() if (key is None and seed % 4) or rng.random() < 0.7}
        model.define("OperationalLimitSet", f"SET{set_index}", {"Terminal": "#L1_T1"})
        for duration_s, value in limits.items():
            kind = {"name": "TATL", "acceptableDuration": duration_s} if duration_s else {}
            identifier = model.add_limit("L1_T1", value, **kind)
            model.update(identifier, {"OperationalLimit.OperationalLimitSet": f"#SET{set_index}"}, "EQ")
        if limits:
            lasting = [value for duration_s, value in limits.items() if duration_s != 60]
            expected.append((min(limits.values()), max(lasting, default=INF)))
    rating_a, rating_b, rating_c = (compute_ratings(model, name).min() / MVA_PER_AMP for name in "ABC")
    assert rating_a == pytest.approx(min(lowest for lowest, _ in expected))
    assert rating_a <= rating_b <= rating_c
    if seed % 4:  # Every set has a permanent limit.
        assert rating_c == pytest.approx(min(highest for _, highest in expected))


@pytest.mark.parametrize("has_one_set", [True, False])
@pytest.mark.parametrize(
    ("limits", "expected_mva"),
    [
        ([("Current", 100, None), ("Current", 150, 900), ("ApparentPower", 110, None)], 110),
        ([("Current", 110, None), ("ActivePower", 100, None), ("ActivePower", 150, 900)], 110),
        (
            [("Current", 100, None), ("Current", 150, 900), ("ApparentPower", 110, None), ("ApparentPower", 140, 900)],
            140,
        ),
        ([("Current", 100, None), ("ApparentPower", 150, 900)], 150),
    ],
)
def test_temporary_limit_replaces_the_permanent_limit_of_its_own_class(limits, expected_mva, has_one_set):
    model = CgmesModel()
    model.define("OperationalLimitSet", "SET", {"Terminal": "#L1_T1"})
    for quantity, value_mva, duration_s in limits:
        kind = {"name": "TATL", "acceptableDuration": duration_s} if duration_s else {}
        value = value_mva / MVA_PER_AMP if quantity == "Current" else value_mva
        identifier = model.add_limit("L1_T1", value, f"{quantity}Limit", **kind)
        if has_one_set:
            model.update(identifier, {"OperationalLimit.OperationalLimitSet": "#SET"}, "EQ")
    ratings_mva = [compute_ratings(model, name).min() for name in "ABC"]
    assert ratings_mva == pytest.approx([100, expected_mva, expected_mva])


def test_disconnected_shunt_beside_a_connected_one_needs_the_total_to_return(tmp_path):
    model = CgmesModel()
    properties = {"bPerSection": 1e-3, "gPerSection": 0, "ShuntCompensator.nomU": 220}
    properties |= {"ShuntCompensator.maximumSections": 1, "ShuntCompensator.normalSections": 1}
    state = {"ShuntCompensator.sections": 1, "RegulatingCondEq.controlEnabled": False}
    for name in ("CLOSED", "OPEN"):
        model.add_equipment("LinearShuntCompensator", name, ["B"], properties, state)
    model.update("OPEN_T1", {"ACDCTerminal.connected": False})
    with pytest.raises(InputError, match=r"shunt\.1000002: in_service cannot close .* total q_mvar"):
        apply_forecast(model, tmp_path, "element,in_service\nshunt.1000002,true\n")
