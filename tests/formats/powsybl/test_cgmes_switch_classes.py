"""The subclasses of Switch that pypowsybl does not import."""

import pytest

from tdopf.model.errors import InputError
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

CLASS_NAMES = ["DisconnectingCircuitBreaker", "Fuse", "Jumper", "Recloser", "Sectionaliser"]


def add_switch(model, class_name, *, is_open):
    model.add_equipment(class_name, "S", ["B", "B1"], {"Switch.normalOpen": not is_open}, {"Switch.open": is_open})


@pytest.mark.parametrize("is_node_breaker", [False, True])
@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("class_name", CLASS_NAMES)
def test_line_is_in_service_while_its_switch_is_closed(class_name, is_node_breaker, is_open, tmp_path):
    model = CgmesModel(is_node_breaker=is_node_breaker)
    model.add_line("L2", "A", "B1")
    add_switch(model, class_name, is_open=is_open)
    model.add_limit("S_T1", 50, "ApparentPowerLimit")
    assert model.convert().network.branches.in_service.tolist() == [True, not is_open]
    branches = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,true\n").branches
    assert branches.in_service.all()
    assert branches.to_index[0] == branches.to_index[1]
    assert branches.rating_mva[1] == 50


@pytest.mark.parametrize("class_name", CLASS_NAMES)
def test_closed_switch_within_one_topological_node_connects_its_connectivity_nodes(class_name):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A", "B1")
    add_switch(model, class_name, is_open=False)
    for level in "AB":
        properties = {"ConnectivityNodeContainer": f"#LEVEL_{level}", "BaseVoltage": "#KV"}
        model.define("TopologicalNode", f"TN_{level}", properties, "TP")
    for node in ("A", "B", "B1"):
        model.update(node, {"TopologicalNode": f"#TN_{node[0]}"}, "TP")
    for terminal in ("S_T1", "S_T2"):
        model.update(terminal, {"TopologicalNode": "#TN_B"}, "TP")
    assert model.convert().network.branches.in_service.tolist() == [True, True]


def test_only_an_open_cut_in_a_connected_line_is_refused():
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A", "B")
    model.define("Cut", "CUT", {"ACLineSegment": "#L2", "Switch.normalOpen": False})
    assert model.convert().network.branches.in_service.all()
    model.update("CUT", {"Switch.open": True})
    with pytest.raises(InputError, match=r"Cut 'CUT'.*'L2'"):
        model.convert()
    for terminal in ("L2_T1", "L2_T2"):
        model.update(terminal, {"ACDCTerminal.connected": False})
    assert model.convert().network.branches.in_service.tolist() == [True, False]


@pytest.mark.parametrize("other_node", ["B", "B2"])
def test_closed_cut_is_refused_if_it_connects_equipment(other_node):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A", "B")
    properties = {"ACLineSegment": "#L2", "Switch.normalOpen": False}
    model.add_equipment("Cut", "CUT", ["B1", other_node], properties, {"Switch.open": False})
    for level in "AB":
        properties = {"ConnectivityNodeContainer": f"#LEVEL_{level}", "BaseVoltage": "#KV"}
        model.define("TopologicalNode", f"TN_{level}", properties, "TP")
    for node in ("A", "B", "B1", other_node):
        model.update(node, {"TopologicalNode": f"#TN_{node[0]}"}, "TP")
    for terminal in ("CUT_T1", "CUT_T2"):
        model.update(terminal, {"TopologicalNode": "#TN_B"}, "TP")
    if other_node != "B":
        assert model.convert().network.branches.in_service.all()
    model.add_line("L3", "A", "B1")
    with pytest.raises(InputError, match=r"Cut 'CUT'.*is connected"):
        model.convert()
