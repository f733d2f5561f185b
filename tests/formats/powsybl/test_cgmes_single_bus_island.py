"""A bus that supplies its own load."""

import pytest

from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def test_generator_of_a_single_bus_island_runs(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.add_machine("G3", "C1")
    model.add_equipment("EnergyConsumer", "PLANT", ["C1"], {}, {"p": 40, "q": 0})
    assert apply_forecast(model, tmp_path, "element,scale\n").generators.in_service.all()


@pytest.mark.parametrize(("class_name", "p_min_mw"), [("StationSupply", 0), ("EnergyConsumer", 100)])
def test_stopped_plant_stays_out_of_service(tmp_path, class_name, p_min_mw):
    model = CgmesModel(is_node_breaker=True)
    model.add_machine("G3", "C1", (p_min_mw, 400))
    model.add_equipment(class_name, "PLANT", ["C1"], {}, {"EnergyConsumer.p": 4, "EnergyConsumer.q": 0})
    assert apply_forecast(model, tmp_path, "element,scale\n").generators.in_service.tolist() == [True, True, False]
