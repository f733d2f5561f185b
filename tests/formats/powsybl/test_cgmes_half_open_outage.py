"""The outage of a branch that is open at one end."""

import pytest

from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def test_outage_of_a_half_open_line_removes_its_charging(tmp_path):
    model = CgmesModel()
    model.add_line("L2", "A", "B", bch=2e-3)
    model.update("L2_T1", {"ACDCTerminal.connected": False})
    assert apply_forecast(model, tmp_path, "element,in_service\nbranch.L1,true\n").buses.shunt_mvar.sum() > 96
    network = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,false\n")
    assert network.buses.shunt_mvar.sum() == pytest.approx(0, abs=1e-9)
