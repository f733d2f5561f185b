"""A stated load is not shared with the load of a line that the forecast disconnects at its last closed end."""

import pytest

from tests.formats.powsybl.test_cgmes_lost_load import compute_lost_load
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def test_stated_load_is_not_shared_with_a_half_open_line(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.update("LOAD", {"p": 0, "q": 0})
    for number in (2, 3):
        model.add_line(f"L{number}", f"A{number}", f"B{number}")
        model.add_breaker(f"CA{number}", "A", f"A{number}", is_open=number == 2)
        model.add_breaker(f"CB{number}", "B", f"B{number}")
        model.add_equipment("EnergyConsumer", f"TAP{number}", [f"B{number}"], {}, {"p": 100, "q": 0})
    (bus,) = (name.element for name in model.convert().names if name.id == "BUSBAR_B")
    network = apply_forecast(model, tmp_path, f"element,p_mw,in_service\nbranch.L2,,false\n{bus},100,\n")
    assert compute_lost_load(network, 2) == pytest.approx(100)
