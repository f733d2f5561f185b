"""The electrical meaning of RAW records."""

import numpy as np
import pytest

from tdopf.formats.grid.transmission_model import convert_model_file
from tdopf.model.branch_ratings import compute_end_limits, select_rating
from testbed.grids import RAW_TRANSMISSION
from testbed.oracle.powsybl import compute_largest_mismatch_mva
from tests.support.raw_files import convert_raw_case, convert_raw_text, format_raw_text


@pytest.fixture(scope="module")
def five_bus_model():
    return convert_model_file(RAW_TRANSMISSION.read_bytes(), "case.RAW")


def test_file_keeps_its_numbers_limits_and_identifiers(five_bus_model):
    network = five_bus_model.network
    buses, generators = network.buses, network.generators
    assert buses.number.tolist() == [10, 20, 30, 40, 50, 60, 1_000_001]
    assert buses.number[~buses.in_service].tolist() == [60] and buses.number[buses.is_reference].tolist() == [10]
    assert (buses.voltage_min_pu[:2].tolist(), buses.voltage_max_pu[:2].tolist()) == ([0.96, 0.95], [1.06, 1.05])
    assert buses.load_mw.tolist() == [0, 0, 70, 45, 5, 0, 0]
    assert generators.in_service.tolist() == [True, True, False]
    assert (generators.p_min_mw[0], generators.p_max_mw[0], generators.q_min_mvar[0]) == (10, 180, -60)
    assert compute_end_limits(network.branches).min(axis=1).tolist() == [120, 120, 80, 110, 100, 90, 30]
    assert [name.id for name in five_bus_model.names[6:]] == [
        *("T-20-40-50-1 -Star-Bus", "B10-G1", "B20-G1", "B20-G2", "L-10-20-1", "L-10-20-2", "L-30-40-1", "T-10-30-1"),
        *(f"T-20-40-50-1 -Leg{leg}" for leg in (1, 2, 3)),
    ]


@pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl")
def test_network_balances_at_the_power_flow_of_another_reader(five_bus_model):
    reference = pytest.importorskip("pypowsybl.network").load(RAW_TRANSMISSION)
    assert compute_largest_mismatch_mva(reference, five_bus_model.network, five_bus_model.names) < 2e-3


def test_line_between_base_voltages_has_no_ratio():
    branches = convert_raw_text(format_raw_text().replace("'BUS 3',230", "'BUS 3',220")).network.branches
    assert (branches.tap_ratio.tolist(), branches.reactance_pu.tolist()) == ([1] * 3, [0.08] * 3)


def test_per_unit_values_are_converted_to_100_mva():
    line = "1,3,'2',0.02,0.1,0.3,''" + ",0" * 12 + ",0.01,0.02,0.03,-0.5"
    branches = convert_raw_case(version=35, base_mva=200, branch=line, switch="1,2,'1',0.0004,500").network.branches
    assert (branches.reactance_pu[3:].tolist(), branches.rating_mva[3:].tolist()) == ([0.05, 0.0002], [np.inf, 500])
    assert (branches.charging_pu[3], *branches.end_shunt_pu[3]) == (0.6, 0.02 + 0.04j, 0.06 - 1j)


def test_branches_with_one_identifier_are_all_imported_with_a_warning():
    model = convert_raw_case(branch="3,1,'1',0,0.2")
    assert len(model.network.branches.in_service) == 4
    assert [warning.partition(": an")[0] for warning in model.warnings] == ["line 17: branch '3-1-1'"]


@pytest.mark.parametrize(("flag", "expected"), [(0, (200, 60)), (1, (120, 50))])
def test_distributed_generation_in_service_reduces_the_load(flag, expected):
    buses = convert_raw_case(version=34, load=f"3,'2',1,1,1,0,0,0,0,0,0,1,1,0,80,10,{flag}").network.buses
    assert (buses.load_mw[2], buses.load_mvar[2]) == expected


@pytest.mark.parametrize(
    ("version", "template"),
    [
        (33, "{},1,0,{},1.05,0.95,0,100,'',100,2,-50,3,50"),
        (35, "{},'1',1,0,{},1.05,0.95,0,0,100,'',100,1,2,-50,1,3,50"),
    ],
)
def test_switched_shunt_in_service_is_fixed_at_its_initial_susceptance(version, template):
    shunts = f"{template.format(2, 0)}\n{template.format(3, 1)}"
    buses = convert_raw_case(
        version=version, switched_shunt=shunts, fixed_shunt="3,'1',1,2,-7\n1,'1',0,5,5"
    ).network.buses
    assert (buses.shunt_mw.tolist(), buses.shunt_mvar.tolist()) == ([0, 0, 2], [0, 0, 93])


def test_shunt_facts_device_is_a_generator_without_cost():
    model = convert_raw_case(facts="'STATCOM',3,0,1,0,0,1.0,100")
    generators = model.network.generators
    assert (generators.p_max_mw[2], *generators.nominal_q_mvar[2], model.requires_cost[2]) == (0, -100, 100, False)


@pytest.mark.parametrize(
    ("codes", "magnetizing", "impedance", "first_winding", "second_winding"),
    [
        ("1,1,1", "0.0015,-0.002", "0.06,0.08", "1.05", "0.9"),
        ("2,2,1", "0.0015,-0.002", "0.03,0.04,50", "241.5", "103.5"),
        ("3,3,2", "37500,0.00125", "1.5e6,0.05,50", "2.1,115", "1.0,103.5"),
    ],
)
def test_transformer_is_the_same_in_every_unit(codes, magnetizing, impedance, first_winding, second_winding):
    record = f"3,4,0,'1',{codes},{magnetizing}\n{impedance}\n{first_winding}\n{second_winding}"
    branches = convert_raw_case(bus="4,'LOW',115", transformer=record).network.branches
    actual = (branches.tap_ratio[3], branches.resistance_pu[3], branches.reactance_pu[3], *branches.end_shunt_pu[3])
    assert actual == pytest.approx((1.05 / 0.9, 0.06 * 0.81, 0.08 * 0.81, 0.0015 - 0.002j, 0))


@pytest.mark.parametrize(
    ("status", "expected"), list(enumerate([[0, 0, 0], [1, 1, 1], [1, 0, 1], [1, 1, 0], [0, 1, 1]]))
)
def test_three_winding_status_opens_its_winding(status, expected):
    three_windings = f"1,2,3,'1',1,1,1,0,0,2,'',{status}\n0,0.3,100,0,0.5,100,0,0.4,100\n1\n1\n1"
    branches = convert_raw_case(transformer=f"{three_windings}\n1,2,0,'T'\n0,0.7\n1\n1").network.branches
    assert branches.in_service[4:].tolist() == expected
    assert branches.reactance_pu[3:] == pytest.approx([0.7, 0.1, 0.2, 0.3])  # Two-winding transformers come first.


@pytest.mark.parametrize(
    ("schedule", "taken_mw"),
    [("1,40,-50,250", 51.6), ("1,40,51.6,250", 51.6), ("2,40,200,250", 51.6), ("1,40,50,250,0,40", 50)],
)
def test_line_commutated_schedule_gives_the_current(schedule, taken_mw):
    lines = convert_raw_case(lcc=f"'L',{schedule}\n1,2,20,15,0,5,230,0.45\n3,2,20,15,0,5,230,0.45").network.dc_lines
    assert (*lines.p_min_mw, *lines.p_max_mw, *lines.loss_mw) == pytest.approx((taken_mw, taken_mw, 1.6))


@pytest.mark.parametrize(
    ("converter", "expected_mvar"),
    [
        ("2,18,18,0,0,230,0.44", 100 * np.tan(np.radians(18))),
        ("2,18,18,0,8,230,0.44", 39.85),
        ("2,90,5,0,0,230,0.44", 100 * np.tan(np.arccos(250 / (2 * 1.35047 * 230 * 0.44)))),
        ("2,20,5,0,0,230,0.6,1,1.1", 100 * np.tan(np.arccos(250 * 1.1 / (2 * 1.35047 * 230 * 0.6)))),
    ],
    ids=["no overlap", "overlap", "stored tap", "tap at its limit"],
)
def test_line_commutated_converter_consumes_reactive_power(converter, expected_mvar):
    lines = convert_raw_case(lcc=f"'L',1,0,100,250\n1,{converter}\n3,{converter}").network.dc_lines
    assert [*lines.q_min_mvar[0], *lines.q_max_mvar[0]] == pytest.approx([-expected_mvar] * 4, abs=0.01)


@pytest.mark.parametrize(
    ("converter", "from_index", "taken_mw", "loss_mw"),
    [
        ("198,1,0,0,0", 0, 200, 2),  # 500 A at 400 kV lose 2 MW in 8 ohms.
        ("-202,1,0,0,0", 2, 202, 2),
        ("196.5,1,500,2,0", 0, 200, 3.5),
        ("-203.5,1,500,2,0", 2, 203.5, 3.5),
        ("195,1,500,2,3000", 0, 200, 5),
    ],
)
def test_voltage_source_line_has_its_losses_and_ratings(converter, from_index, taken_mw, loss_mw):
    lines = convert_raw_case(vsc=f"'V',1,8\n3,2,1,{converter}\n1,1,1,400,1,0,0,0,250,0,1,170,-90").network.dc_lines
    assert (*lines.from_index, *lines.p_min_mw, *lines.loss_mw) == pytest.approx((from_index, taken_mw, loss_mw))
    end = int(from_index != 0)
    assert (lines.q_min_mvar[0, end], lines.q_max_mvar[0, end]) == pytest.approx((-90, 150))


@pytest.mark.parametrize(("header", "line_factor", "transformer_factor"), [("0, 1", 0.9, 1), ("1, -1", 1, 0.9)])
def test_header_declares_which_ratings_are_currents(header, line_factor, transformer_factor):
    text = RAW_TRANSMISSION.read_text().replace("33, 0, 1,", f"33, {header},", 1)
    branches = convert_raw_text(text).network.branches
    for name, ratings_mva in {"A": (120, 110), "B": (130, 120), "C": (140, 130)}.items():
        limits_mva = compute_end_limits(select_rating(branches, name), np.full(7, 0.9))[[0, 3]]
        assert limits_mva == pytest.approx(
            np.outer(np.multiply(ratings_mva, [line_factor, transformer_factor]), [1, 1])
        )


@pytest.mark.parametrize("version", [33, 35])
def test_branch_without_an_emergency_rating_uses_the_preceding_one(version):
    lines = "1,2,'2',0,0.1,0,{name}100,0,150\n1,2,'3',0,0.1,0,{name}100,120"
    branches = convert_raw_case(version=version, branch=lines).network.branches
    assert branches.emergency_rating_mva[2:].tolist() == [[250, 250], [100, 150], [120, 120]]
