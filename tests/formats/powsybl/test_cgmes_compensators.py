"""A static var compensator's range follows the square of its bus's voltage, within its terminal's limit."""

import numpy as np
import pytest

from tdopf.model.converter_limits import compute_reactive_ranges
from tdopf.model.secondary_costs import GENERATOR_MARGINAL_COSTS, add_generator_costs
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def add_compensator(model, node, inductive_ohm=-968, capacitive_ohm=484):
    properties = {"capacitiveRating": capacitive_ohm, "inductiveRating": inductive_ohm, "slope": 0}
    properties |= {"voltageSetPoint": 220, "sVCControlMode": ":SVCControlMode.voltage"}
    state = {"q": 0, "RegulatingCondEq.controlEnabled": False}
    model.add_equipment("StaticVarCompensator", "SVC", [node], properties, state)


@pytest.mark.parametrize(
    ("voltage_pu", "limit_mva", "expected_mvar"),
    [(0.8, None, [-32, 64]), (1.2, None, [-72, 144]), (0.8, 90, [-32, 64]), (1.1, 90, [-60.5, 90])],
)
def test_range_follows_the_voltage(voltage_pu, limit_mva, expected_mvar):
    model = CgmesModel()
    add_compensator(model, "B")
    if limit_mva:
        model.add_limit("SVC_T1", limit_mva, "ApparentPowerLimit")
    ranges_mvar = compute_reactive_ranges(model.convert().network, np.full(2, voltage_pu))
    assert ranges_mvar[:, 2] == pytest.approx(expected_mvar)


@pytest.mark.parametrize(
    ("ratings_ohm", "expected_mvar"), [((0, 484), [0, 100]), ((-968, 0), [-50, 0]), ((0, 0), [0, 0])]
)
def test_rating_of_zero_gives_no_range_on_its_side(ratings_ohm, expected_mvar):
    model = CgmesModel()
    add_compensator(model, "B", *ratings_ohm)
    assert compute_reactive_ranges(model.convert().network, np.ones(2))[:, 2] == pytest.approx(expected_mvar)


@pytest.mark.parametrize("ratings_ohm", [(968, 968), (-968, -968), (969, 968), (-968, -969)])
def test_narrow_range_has_a_small_marginal_secondary_cost_at_any_voltage(ratings_ohm):
    model = CgmesModel()
    add_compensator(model, "B", *ratings_ohm)
    network = add_generator_costs(model.convert().network, 1.0)
    costs = network.secondary_costs
    for voltage_pu in (0.9, 1.1):
        deviation_mvar = compute_reactive_ranges(network, np.full(2, voltage_pu))[:, 2] - costs.reference[2, 1]
        assert 2 * costs.reference_weight[2, 1] * np.abs(deviation_mvar).max() < 1.25 * GENERATOR_MARGINAL_COSTS[1]


@pytest.mark.parametrize(("in_service", "expected_mvar"), [("false", 121), ("true", 195 - np.hypot(50, 100))])
def test_shared_limit_is_reduced_only_while_the_machine_is_in_service(in_service, expected_mvar, tmp_path):
    model = CgmesModel(is_node_breaker=True)
    add_compensator(model, "B1")
    model.add_breaker("SHARED", "B", "B1")
    model.add_limit("SHARED_T1", 195, "ApparentPowerLimit")
    model.add_breaker("OPEN", "B1", "B2", is_open=True)
    model.add_machine("G3", "B2", (0, 50))
    network = apply_forecast(model, tmp_path, f"element,in_service\ngen.G3,{in_service}\n")
    ranges_mvar = compute_reactive_ranges(network, np.full(len(network.buses.number), 1.1))
    assert ranges_mvar[:, 3] == pytest.approx([-60.5, expected_mvar])
