"""The load that N-1 screening reports as lost."""

import pytest

from tdopf.model.contingency import OperatingPoint, Outage
from tdopf.solver.transmission_only import solve_transmission
from testbed.screening import SingleOutageScreener
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def compute_lost_load(network, row):
    point = OperatingPoint(network, solve_transmission(network).solution)
    return SingleOutageScreener(point).screen_outage(Outage(False, row)).lost_load_mw


def test_stated_load_is_divided_among_connected_loads(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.update("LOAD", {"p": 0, "q": 0})
    for number in (2, 3):
        model.add_line(f"L{number}", "A", f"B{number}")
        model.add_breaker(f"CB{number}", "B", f"B{number}")
        model.add_equipment("EnergyConsumer", f"TAP{number}", [f"B{number}"], {}, {"p": 100, "q": 0})
    network = apply_forecast(model, tmp_path, "element,p_mw,in_service\nbranch.L2,,false\nbus.1000002,100,\n")
    assert compute_lost_load(network, 2) == pytest.approx(100)


def test_consuming_equivalent_is_lost_load(tmp_path):
    model = CgmesModel()
    model.add_line("L2", "B", "C")
    model.add_injection("TOWN", "C", 80)
    assert compute_lost_load(apply_forecast(model, tmp_path, "element,scale\n"), 1) == pytest.approx(80)


def test_pump_is_lost_load(tmp_path):
    model = CgmesModel()
    model.add_line("L2", "B", "C")
    model.add_machine("PUMP", "C", (0, 100))
    model.update("PUMP", {"RotatingMachine.p": 80, "operatingMode": ":SynchronousMachineOperatingMode.motor"})
    assert compute_lost_load(apply_forecast(model, tmp_path, "element,scale\n"), 1) == pytest.approx(80)
