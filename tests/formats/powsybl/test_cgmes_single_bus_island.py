"""A bus that supplies its own load."""

import pytest

from tdopf.model.islands import describe_unserved_load
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize(
    ("scheduled_mw", "p_min_mw", "is_running"),
    [(40, 0, True), (35, 0, True), (50, 0, True), (0, 0, False), (300, 0, False), (40, 100, False)],
)
def test_generator_runs_only_if_it_is_scheduled_to_supply_its_node(tmp_path, scheduled_mw, p_min_mw, is_running):
    model = CgmesModel(is_node_breaker=True)
    model.add_machine("G3", "C1", (p_min_mw, 400))
    model.update("G3", {"RotatingMachine.p": -scheduled_mw})
    model.add_equipment("EnergyConsumer", "PLANT", ["C1"], {}, {"p": 40, "q": 0})
    assert apply_forecast(model, tmp_path, "element,scale\n").generators.in_service[2] == is_running


def test_generator_supplies_a_consuming_equivalent(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.add_machine("G3", "C1")
    model.update("G3", {"RotatingMachine.p": -40})
    model.add_injection("PLANT", "C1", 40)
    assert apply_forecast(model, tmp_path, "element,scale\n").generators.in_service.all()


def test_equivalent_of_a_stopped_plant_has_a_warning_until_a_forecast_starts_the_plant(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.add_machine("G3", "C1")
    model.add_injection("PLANT", "C1", 40)
    (warning,) = describe_unserved_load(apply_forecast(model, tmp_path, "element,scale\n"))
    assert warning.startswith("40 MW of scheduled consumption are not served")
    network = apply_forecast(model, tmp_path, "element,in_service\ngen.G3,true\n")
    assert network.generators.in_service.all() and not describe_unserved_load(network)
