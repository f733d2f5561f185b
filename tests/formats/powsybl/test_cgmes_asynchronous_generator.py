"""Sources that pypowsybl imports as loads."""

import pytest

from tdopf.model.contingency import OperatingPoint, Outage
from tdopf.solver.transmission_only import solve_transmission
from testbed.screening import SingleOutageScreener
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def test_load_scale_does_not_scale_an_asynchronous_generator(tmp_path):
    model = CgmesModel()
    model.define("GeneratingUnit", "WIND", {"minOperatingP": 0, "maxOperatingP": 100})
    state = {"RotatingMachine.p": -80, "RotatingMachine.q": 0, "RegulatingCondEq.controlEnabled": False}
    state["asynchronousMachineType"] = ":AsynchronousMachineKind.generator"
    model.add_equipment("AsynchronousMachine", "W", ["B"], {"RotatingMachine.GeneratingUnit": "#WIND"}, state)
    network = apply_forecast(model, tmp_path, "element,scale\nbus.*,1.5\n")
    assert network.buses.load_mw.sum() - model.convert().network.buses.load_mw.sum() == pytest.approx(150)
    assert network.generators.p_min_mw[-1] == network.generators.p_max_mw[-1] == 80


def test_energy_source_has_its_own_forecast(tmp_path):
    model = CgmesModel()
    model.add_equipment("EnergySource", "E", ["B"], {}, {"activePower": -80, "reactivePower": 5})
    network = apply_forecast(model, tmp_path, "element,p_mw\nbus.1000002,310\ngen.E,60\n")
    assert network.buses.load_mw.sum() == 310
    assert network.generators.p_min_mw.tolist() == [0, 0, 60] and network.generators.q_max_mvar[-1] == -5


@pytest.mark.parametrize("outage", [Outage(False, 0), Outage(True, 0)], ids=["line", "generator"])
def test_fixed_source_does_not_keep_an_island_supplied_in_screening(tmp_path, outage):
    model = CgmesModel()
    model.add_line("L2", "B", "C", bch=2e-4)
    model.add_equipment("EnergySource", "E", ["C"], {}, {"activePower": -1, "reactivePower": 0})
    network = apply_forecast(model, tmp_path, "element,in_service\ngen.G2,false\n")
    result = SingleOutageScreener(OperatingPoint(network, solve_transmission(network).solution)).screen_outage(outage)
    assert (result.status, result.lost_load_mw, result.violations) == ("islanding", 300, ())
