"""Limits that are 0 or absent."""

import io

import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.errors import InputError
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def test_external_injection_with_zero_limits_keeps_its_schedule(tmp_path):
    model = CgmesModel()
    properties = dict.fromkeys(("minP", "maxP", "minQ", "maxQ", "governorSCD"), 0)
    state = {"p": -80, "q": 5, "referencePriority": 0, "RegulatingCondEq.controlEnabled": False}
    model.add_equipment("ExternalNetworkInjection", "EXTERNAL", ["B"], properties, state)
    generators = apply_forecast(model, tmp_path, "element,scale\ngen.*,0.9\n").generators
    assert (generators.p_min_mw[0], generators.p_max_mw[0]) == (80, 80)
    assert (generators.q_min_mvar[0], generators.q_max_mvar[0]) == (-5, -5)


@pytest.mark.parametrize(("target", "value"), [("L1_T1", 0), ("L1_T1", -1), ("LOAD_T1", 0), ("CB_T1", 0)])
def test_limit_that_allows_no_flow_is_refused(target, value):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A", "B1")
    model.add_breaker("CB", "B", "B1")
    identifier = model.add_limit(target, value)
    with pytest.raises(InputError, match=identifier):
        model.convert()


@pytest.mark.parametrize("target", ["L2_T1", "CB_T1"])
@pytest.mark.parametrize("value", [0, -1])
def test_open_line_with_a_zero_limit_cannot_return(target, value):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A", "B1")
    model.add_breaker("CB", "B", "B1", is_open=True)
    model.add_limit(target, value)
    model.add_limit("L1_T1", 0, name="TATL")
    assert model.convert().network.branches.is_locked_out.tolist() == [False, True]


def test_only_a_converter_without_a_curve_is_reported_as_unlimited(powsybl):
    network = powsybl.load_from_binary_buffer(io.BytesIO(CgmesModel().build_archive()))
    for node in "AB":
        properties = {"loss_factor": 0, "voltage_regulator_on": False, "target_q": 0}
        network.create_vsc_converter_stations(
            id=f"VSC_{node}", voltage_level_id=f"LEVEL_{node}", bus_id=node, **properties
        )
    network.create_curve_reactive_limits(id=["VSC_A"] * 2, p=[-300, 300], min_q=[-50, -50], max_q=[60, 60])
    properties = {
        "r": 1,
        "nominal_v": 400,
        "max_p": 300,
        "target_p": 200,
        "converters_mode": "SIDE_1_RECTIFIER_SIDE_2_INVERTER",
    }
    network.create_hvdc_lines(id="DC", converter_station1_id="VSC_A", converter_station2_id="VSC_B", **properties)
    converted = convert_model(ConversionTask(network.save_to_binary_buffer("CGMES").getvalue(), {}, (0.9, 1.1)))
    assert converted.network.dc_lines.q_max_mvar[0, 0] == 60
    (warning,) = converted.warnings
    assert "converter 'VSC_B' has no capability curve" in warning
