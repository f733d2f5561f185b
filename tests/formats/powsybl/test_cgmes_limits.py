"""The operational limits of CGMES models."""

import io
import math
import zipfile

import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.archive import read_archive
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.branch_ratings import compute_end_limits
from tdopf.model.errors import InputError
from tests.formats.powsybl.test_powsybl import build_archive, format_object
from tests.support.cgmes_files import CgmesModel, find_row

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

RATING_MVA = math.sqrt(3) * 220 * 0.3  # Of 300 A.


def get_rating(model, identifier="L1"):
    converted = model.convert()
    return compute_end_limits(converted.network.branches)[find_row(converted, identifier)].min()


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
        ({"name": "TATL", "acceptableDuration": 600}, RATING_MVA),
        ({"name": "Short", "acceptableDuration": 600}, RATING_MVA),
        ({"name": "Alarm", "limitType": ":LimitTypeKind.patlt"}, math.inf),
        ({"name": "Summer", "limitType": ":LimitTypeKind.patl", "acceptableDuration": 45000}, RATING_MVA),
        ({"name": "Normal", "isInfiniteDuration": True}, RATING_MVA),
    ],
)
def test_only_limit_of_a_terminal_is_its_rating_unless_it_is_an_alarm(limit_type, expected_mva):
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


def is_locked_out(model, identifier):
    converted = model.convert()
    flags = converted.network.branches.is_locked_out
    return flags is not None and flags[find_row(converted, identifier)]


@pytest.mark.parametrize("has_generator_bay", [False, True])
def test_limit_of_an_open_tie_breaker_does_not_rate_a_line_in_service(has_generator_bay):
    model = CgmesModel()
    model.add_line("L2", "A", "C")
    model.add_breaker("K", "C", "C1", is_open=True)
    if has_generator_bay:
        model.add_machine("G3", "C1")
    else:
        model.add_line("L3", "C1", "B")
        model.add_line("L4", "C1", "B")
    model.add_limit("K_T1", 100)
    converted = model.convert(c=3)
    branches, row = converted.network.branches, find_row(converted, "L2")
    assert branches.in_service[row] and compute_end_limits(branches)[row].min() == math.inf
    assert (converted.network.generators.is_locked_out is not None) == has_generator_bay


@pytest.mark.parametrize("are_disconnectors_open", [False, True])
@pytest.mark.parametrize("bypass_amps", [100, None])
def test_line_returns_by_the_open_switches_with_the_highest_limit(are_disconnectors_open, bypass_amps):
    model = CgmesModel(is_node_breaker=True)
    model.add_breaker("D1", "A", "A1", is_open=are_disconnectors_open)
    model.add_breaker("K", "A1", "A2", is_open=True)
    model.add_breaker("D2", "A2", "A3", is_open=are_disconnectors_open)
    model.add_breaker("BYPASS", "A", "A3", is_open=True)
    model.add_line("L2", "A3", "B")
    model.add_limit("K_T1", 3000)
    model.add_limit("K_T2", 300)
    if bypass_amps:
        model.add_limit("BYPASS_T1", bypass_amps)
    assert get_rating(model, "L2") == pytest.approx(RATING_MVA)


@pytest.mark.parametrize("is_first_line_connected", [False, True])
@pytest.mark.parametrize("has_own_breaker", [False, True])
def test_line_cannot_return_behind_a_breaker_that_it_could_overload_with_another(
    is_first_line_connected, has_own_breaker
):
    model = CgmesModel(is_node_breaker=has_own_breaker)
    model.add_breaker("K", "A", "A1")
    model.add_line("L2", "A1", "B")
    model.update("L2_T1", {"ACDCTerminal.connected": is_first_line_connected})
    if has_own_breaker:
        model.add_breaker("K3", "A1", "A3", is_open=True)
    model.add_line("L3", "A3" if has_own_breaker else "A1", "B")
    model.update("L3_T1", {"ACDCTerminal.connected": has_own_breaker})
    model.add_limit("K_T1", 300)
    assert is_locked_out(model, "L3")
    for terminal in ("L2_T1", "L3_T1"):
        model.add_limit(terminal, 140)
    assert not is_locked_out(model, "L3")


@pytest.mark.parametrize("end", ["1", "2"])
def test_line_that_is_open_at_either_end_shares_a_breaker(end):
    model = CgmesModel()
    model.add_breaker("K", "A", "A1")
    model.add_line("L2", "A1", "B")
    model.add_line("L3", "A1", "B")
    model.update(f"L3_T{end}", {"ACDCTerminal.connected": False})
    model.add_limit("K_T1", 300)
    if end == "1":
        assert is_locked_out(model, "L3") and get_rating(model, "L2") == pytest.approx(RATING_MVA)
    else:
        with pytest.raises(InputError, match="a permanent limit on a closed switch"):
            model.convert()


def convert_with_converter_limit(powsybl, converter_id, limit_mva):
    network = powsybl.create_four_substations_node_breaker_network()
    with zipfile.ZipFile(network.save_to_binary_buffer("CGMES")) as file:
        files = {name: file.read(name).decode() for name in file.namelist()}
    terminals = read_archive(build_archive(files)).terminals[converter_id]
    limit = {"OperationalLimit.OperationalLimitSet": "#_SET", "OperationalLimit.OperationalLimitType": "#_TYPE"}
    objects = [
        format_object("OperationalLimitType", "_TYPE", {"IdentifiedObject.name": "PATL"}),
        format_object("OperationalLimitSet", "_SET", {"OperationalLimitSet.Terminal": f"#_{terminals[0].id}"}),
        format_object("ApparentPowerLimit", "_LIMIT", limit | {"ApparentPowerLimit.value": str(limit_mva)}),
    ]
    eq_name = next(name for name in files if name.endswith("_EQ.xml"))
    files[eq_name] = files[eq_name].replace("</rdf:RDF>", f"{''.join(objects)}</rdf:RDF>")
    return convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1))).network.dc_lines


def test_limit_of_a_voltage_source_converter_narrows_its_reactive_range(powsybl):
    lines = convert_with_converter_limit(powsybl, "VSC1", 12)
    largest_mvar = math.sqrt(12**2 - lines.p_max_mw[0] ** 2)
    assert (lines.q_min_mvar[0, 0], lines.q_max_mvar[0, 0]) == pytest.approx((-largest_mvar, largest_mvar))


def test_limit_of_a_line_commutated_converter_counts_its_reactive_power(powsybl):
    lines = convert_with_converter_limit(powsybl, "LCC1", 1000)
    power_mw, power_mva = lines.p_max_mw[1], math.hypot(lines.p_max_mw[1], lines.q_max_mvar[1, 0])
    with pytest.raises(InputError, match="'LCC1' can reach"):
        convert_with_converter_limit(powsybl, "LCC1", (power_mw + power_mva) / 2)


@pytest.mark.parametrize("has_line_bay", [False, True])
def test_limit_of_a_closed_switch_before_an_open_one_does_not_rate_a_line_in_service(has_line_bay):
    model = CgmesModel()
    model.add_line("L2", "A", "C")
    model.add_breaker("D", "C", "C1")
    model.add_breaker("K", "C1", "C2", is_open=True)
    model.add_line("L3", "C2", "B")
    if not has_line_bay:
        model.add_line("L4", "C2", "B")
    model.add_limit("D_T1", 300)
    converted = model.convert(c=3)
    assert compute_end_limits(converted.network.branches)[find_row(converted, "L2")].min() == math.inf
    if has_line_bay:
        assert compute_end_limits(converted.network.branches)[find_row(converted, "L3")].min() == pytest.approx(
            RATING_MVA
        )
    converted = model.convert(c1=3)
    assert compute_end_limits(converted.network.branches)[find_row(converted, "L2")].min() == pytest.approx(RATING_MVA)


def test_limit_of_a_closed_breaker_between_open_disconnectors_rates_its_line():
    model = CgmesModel(is_node_breaker=True)
    model.add_breaker("D1", "A", "A1", is_open=True)
    model.add_breaker("K", "A1", "A2")
    model.add_breaker("D2", "A2", "A3", is_open=True)
    model.add_line("L2", "A3", "B")
    model.add_limit("K_T1", 300)
    assert (get_rating(model, "L2"), get_rating(model, "L1")) == pytest.approx((RATING_MVA, math.inf))
