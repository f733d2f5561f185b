"""The operational limits of CGMES models."""

import io
import math

import pytest

from tdopf.model.errors import InputError
from tests.support.cgmes_files import CgmesModel, find_row

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

RATING_MVA = math.sqrt(3) * 220 * 0.3  # Of 300 A.


def get_rating(model, identifier="L1"):
    converted = model.convert()
    return converted.network.branches.rating_mva[find_row(converted, identifier)]


def test_lowest_permanent_limit_of_all_sets_is_the_rating(powsybl):
    model = CgmesModel()
    for amps in (500, 300, 400):
        model.add_limit("L1_T1", amps)
    limits = powsybl.load_from_binary_buffer(io.BytesIO(model.build_archive())).get_loading_limits(
        show_inactive_sets=True
    )
    assert limits["value"].min() == 300 and get_rating(model) == pytest.approx(RATING_MVA)
    model.add_limit("L1_T1", 100, "ApparentPowerLimit")
    assert get_rating(model) == 100


@pytest.mark.parametrize(
    ("limit_type", "expected_mva"),
    [
        ({"name": "TATL", "acceptableDuration": 600}, math.inf),
        ({"name": "Short", "acceptableDuration": 600}, math.inf),
        ({"name": "Alarm", "limitType": ":LimitTypeKind.patlt"}, math.inf),
        ({"name": "Summer", "limitType": ":LimitTypeKind.patl", "acceptableDuration": 45000}, RATING_MVA),
        ({"name": "Normal", "isInfiniteDuration": True}, RATING_MVA),
    ],
)
def test_only_a_permanent_limit_is_a_rating(limit_type, expected_mva):
    model = CgmesModel()
    model.add_limit("L1_T2", 300, **limit_type)
    assert get_rating(model) == pytest.approx(expected_mva)


def test_limit_in_the_steady_state_replaces_that_of_the_equipment_profile():
    model = CgmesModel()
    model.update(model.add_limit("L1_T1", 200), {"value": 300})
    model.add_limit("L1_T1", 900)
    assert get_rating(model) == pytest.approx(RATING_MVA)


def test_limit_at_a_boundary_terminal_is_the_rating():
    model = CgmesModel()
    model.add_line("TIE", "A", "X")
    model.add_limit("TIE_T2", 300)
    assert get_rating(model, "TIE") == pytest.approx(RATING_MVA)


def test_limit_on_a_whole_transformer_needs_to_be_a_power():
    model = CgmesModel()
    model.add_transformer("T", "A", "C")
    model.add_limit("T", 80, "ApparentPowerLimit")
    assert get_rating(model, "T") == 80
    model.add_limit("T", 300)
    with pytest.raises(InputError, match=r"of PowerTransformer 'T': .* needs OperationalLimitSet\.Terminal"):
        model.convert()


@pytest.mark.parametrize("is_node_breaker", [False, True])
@pytest.mark.parametrize(("target", "is_open"), [("K1_T1", False), ("K2", False), ("K2_T2", True)])
def test_limit_of_a_breaker_in_series_is_the_rating(is_node_breaker, target, is_open):
    model = CgmesModel(is_node_breaker=is_node_breaker)
    model.add_breaker("K1", "A", "A1", is_open=is_open)
    model.add_breaker("K2", "A1", "A2")
    model.add_line("L2", "A2", "B")
    model.add_limit(target, 300)
    assert (get_rating(model, "L2"), get_rating(model, "L1")) == pytest.approx((RATING_MVA, math.inf))


def test_line_of_zero_impedance_keeps_its_limit():
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A1", "B")
    model.add_equipment("ACLineSegment", "JUMPER", ["A", "A1"], {"r": 0, "x": 0, "bch": 0})
    model.add_limit("JUMPER_T1", 300)
    assert get_rating(model, "JUMPER") == pytest.approx(RATING_MVA)


def test_limit_of_a_closed_bus_coupler_is_refused():
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A1", "B")
    model.add_line("L3", "A1", "B")
    model.add_breaker("K", "A", "A1")
    model.add_limit("K_T1", 300)
    with pytest.raises(InputError, match=r"CurrentLimit .* of Breaker 'K': a permanent limit on a closed switch"):
        model.convert()
    model.update("K_T1", {"ACDCTerminal.connected": False})
    assert get_rating(model, "L2") == math.inf


@pytest.mark.parametrize("identifier", ["G1", "LOAD"])
def test_limit_of_an_injection_is_refused_if_it_can_be_exceeded(identifier):
    model = CgmesModel()
    model.add_line("L2", "A", "B")
    model.add_limit(f"{identifier}_T1", 2000)
    assert get_rating(model) == math.inf
    model.add_limit(f"{identifier}_T1", 300)
    with pytest.raises(InputError, match=rf"'{identifier}' can reach .* above this limit of 114\.315 MVA"):
        model.convert()


@pytest.mark.parametrize("target", ["K_T1", "K", "G1_T1"])
def test_voltage_limit_applies_at_any_terminal(target):
    model = CgmesModel()
    model.add_breaker("K", "A", "A1")
    model.add_limit(target, 231, "VoltageLimit", "Highest", kind=":LimitKind.highVoltage")
    model.add_limit(target, 187, "VoltageLimit", "Lowest", kind=":LimitKind.lowVoltage")
    buses = model.convert(a=1, b=2).network.buses
    assert [*buses.voltage_min_pu, *buses.voltage_max_pu] == pytest.approx([0.85, 0.9, 1.05, 1.1])


@pytest.mark.parametrize(("target", "is_open"), [("G3_T1", False), ("K_T1", False), ("K_T1", True)])
def test_limit_of_a_generator_goes_to_its_step_up_transformer(target, is_open):
    model = CgmesModel(is_node_breaker=True)
    model.add_machine("G3", "C2")
    model.add_breaker("K", "C2", "C1", is_open=is_open)
    model.add_transformer("T", "A", "C1")
    model.add_limit(target, 300)
    assert get_rating(model, "T") == pytest.approx(RATING_MVA)
    assert model.convert().network.generators.is_locked_out is None


def test_limit_of_a_generating_unit_is_refused_if_it_can_be_exceeded():
    model = CgmesModel()
    model.add_line("L2", "A", "B")
    model.add_limit("UNIT_G1", 300, "ActivePowerLimit")
    with pytest.raises(InputError, match="'G1' can reach 400 MVA, above this limit of 300 MVA"):
        model.convert()
