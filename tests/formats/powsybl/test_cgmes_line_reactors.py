"""Equipment between a line or generator and its breaker."""

from dataclasses import replace

import pytest

from tdopf.model.contingency import OperatingPoint, Outage
from tdopf.model.errors import InputError
from tdopf.solver.transmission_only import solve_transmission
from testbed.screening import SingleOutageScreener
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def create_model_with_line_reactor(*, is_open, switched_node=None):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A1", "B1", bch=1e-3)
    model.add_breaker("CB_A", "A", "A1")
    model.add_breaker("CB_B", "B", "B1", is_open=is_open)
    properties = {
        "bPerSection": -1e-3,
        "gPerSection": 0,
        "ShuntCompensator.maximumSections": 1,
        "ShuntCompensator.normalSections": 1,
        "ShuntCompensator.nomU": 220,
    }
    state = {"ShuntCompensator.sections": 1, "RegulatingCondEq.controlEnabled": False}
    model.add_equipment("LinearShuntCompensator", "REACTOR", ["B2" if switched_node else "B1"], properties, state)
    if switched_node:
        model.add_breaker("CB_REACTOR", switched_node, "B2")
    return model


@pytest.mark.parametrize(("switched_node", "remaining_mvar"), [(None, 0), ("B1", 0), ("B", -48.4)])
def test_line_outage_disconnects_only_its_own_reactor(tmp_path, switched_node, remaining_mvar):
    model = create_model_with_line_reactor(is_open=False, switched_node=switched_node)
    for line, expected_mvar in (("L1", -48.4), ("L2", remaining_mvar)):
        network = apply_forecast(model, tmp_path, f"element,in_service\nbranch.{line},false\n")
        assert network.buses.shunt_mvar.sum() == pytest.approx(expected_mvar)


def test_screened_outage_disconnects_the_reactor(tmp_path):
    model = create_model_with_line_reactor(is_open=False)
    network = apply_forecast(model, tmp_path, "element,in_service\ngen.G2,false\n")
    solution, buses = solve_transmission(network).solution, network.buses
    network = replace(network, buses=replace(buses, voltage_min_pu=buses.voltage_max_pu))  # Reports each voltage.
    without_reactor = replace(
        network,
        buses=replace(network.buses, shunt_mvar=0 * buses.shunt_mvar),
        branches=replace(network.branches, bus_shunt_mva=None),
    )
    actual, expected = (
        SingleOutageScreener(OperatingPoint(each, solution)).screen_outage(Outage(False, 1)).violations[0].value
        for each in (network, without_reactor)
    )
    assert actual == pytest.approx(expected)


def test_return_of_a_line_with_a_reactor_is_refused(tmp_path):
    model = create_model_with_line_reactor(is_open=True)
    assert apply_forecast(model, tmp_path, "element,in_service\nbranch.L1,true\n").branches.in_service.all()
    with pytest.raises(InputError, match=r"branch\.2 cannot return to service"):
        apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,true\n")


def test_return_of_a_generator_with_its_station_supply_is_refused(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.add_machine("G3", "B1")
    model.add_equipment("StationSupply", "SUPPLY", ["B1"], {}, {"EnergyConsumer.p": 0, "EnergyConsumer.q": 0})
    model.add_breaker("CB", "B", "B1", is_open=True)
    with pytest.raises(InputError, match=r"gen\.3 cannot return to service"):
        apply_forecast(model, tmp_path, "element,in_service\ngen.G3,true\n")


def test_open_breaker_of_a_station_supply_leaves_its_transformer_in_service(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.add_transformer("T", "B", "C1")
    for node in ("C2", "C3"):
        model.add_equipment("StationSupply", f"S{node}", [node], {}, {"EnergyConsumer.p": 0, "EnergyConsumer.q": 0})
        model.add_breaker(f"CB{node}", "C1", node, is_open=node == "C3")
    assert apply_forecast(model, tmp_path, "element,in_service\nbranch.T,true\n").branches.in_service.all()


def test_line_outage_disconnects_a_reactor_beside_a_station_supply(tmp_path):
    model = create_model_with_line_reactor(is_open=False)
    model.add_equipment("StationSupply", "SUPPLY", ["B1"], {}, {"EnergyConsumer.p": 0, "EnergyConsumer.q": 0})
    network = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,false\n")
    assert network.buses.shunt_mvar.sum() == pytest.approx(0)


def test_line_outage_disconnects_its_station_supply(tmp_path):
    model = create_model_with_line_reactor(is_open=False)
    model.add_equipment("StationSupply", "SUPPLY", ["B1"], {}, {"EnergyConsumer.p": 1, "EnergyConsumer.q": 0})
    assert apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,false\n").buses.load_mw.sum() == 300


def create_model_with_line_load():
    model = create_model_with_line_reactor(is_open=False)
    model.add_equipment("EnergyConsumer", "TAP", ["B1"], {}, {"p": 20, "q": 10})
    return model


@pytest.mark.parametrize(("cells", "expected_mva"), [("0.5,", 150 + 15j), (",250", 250 + 30j)])
def test_line_outage_removes_a_scaled_load_but_keeps_a_stated_one(tmp_path, cells, expected_mva):
    table = f"element,scale,p_mw,in_service\nbus.1000002,{cells},\nbranch.L2,,,false\n"
    buses = apply_forecast(create_model_with_line_load(), tmp_path, table).buses
    assert complex(buses.load_mw.sum(), buses.load_mvar.sum()) == pytest.approx(expected_mva)
    assert buses.shunt_mvar.sum() == pytest.approx(0)


@pytest.mark.parametrize("cells", ["0.5,,", ",160,20"])
def test_screened_outage_disconnects_the_load(tmp_path, cells):
    table = f"element,scale,p_mw,q_mvar,in_service\nbus.1000002,{cells},\ngen.G2,,,,false\n"
    network = apply_forecast(create_model_with_line_load(), tmp_path, table)
    solution = solve_transmission(network).solution
    buses = replace(network.buses, voltage_min_pu=network.buses.voltage_max_pu + 1)  # Reports each voltage.
    without_load = replace(
        network,
        buses=replace(buses, load_mw=150.0 * (buses.load_mw > 0), load_mvar=15.0 * (buses.load_mw > 0)),
        branches=replace(network.branches, bus_load_mva=None),
    )
    actual, expected = (
        SingleOutageScreener(OperatingPoint(each, solution)).screen_outage(Outage(False, 1))
        for each in (replace(network, buses=buses), without_load)
    )
    assert actual.lost_load_mw == pytest.approx(10)
    assert [item.value for item in actual.violations] == pytest.approx([item.value for item in expected.violations])


@pytest.mark.parametrize("class_name", ["EnergyConsumer", "StationSupply"])
def test_outage_that_isolates_a_radial_load_is_refused(tmp_path, class_name):
    model = CgmesModel(is_node_breaker=True)
    model.add_transformer("T", "B", "C1")
    model.add_equipment(class_name, "TOWN", ["C1"], {}, {"EnergyConsumer.p": 20, "EnergyConsumer.q": 10})
    with pytest.raises(InputError, match="20 MW of load but no generator"):
        apply_forecast(model, tmp_path, "element,in_service\nbranch.T,false\n")


def test_bus_without_a_busbar_section_keeps_its_load(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.add_transformer("T", "B", "C1")
    model.add_line("L2", "A", "C2")
    model.add_breaker("CB", "C1", "C2")
    model.add_equipment("EnergyConsumer", "TOWN", ["C1"], {}, {"p": 20, "q": 10})
    assert apply_forecast(model, tmp_path, "element,in_service\nbranch.T,false\n").buses.load_mw.sum() == 320


def test_line_outage_disconnects_a_source_with_its_load(tmp_path):
    model = create_model_with_line_load()
    model.add_injection("WIND", "B1", -15)
    network = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,false\n")
    assert (network.buses.load_mw.sum(), network.generators.in_service.tolist()) == (300, [True, True, False])
    network = apply_forecast(model, tmp_path, "element,scale\n")
    screener = SingleOutageScreener(OperatingPoint(network, solve_transmission(network).solution))
    lost_mw = [screener.screen_outage(Outage(False, row)).lost_generation_mw for row in (0, 1)]
    assert lost_mw == pytest.approx([0, 15])


@pytest.mark.parametrize(("class_name", "expected_mw"), [("Breaker", 300), ("Disconnector", 320)])
def test_line_outage_reaches_across_a_disconnector_to_the_breaker(tmp_path, class_name, expected_mw):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A", "B1")
    for switch_class, node, next_node in (("Disconnector", "B1", "B2"), (class_name, "B2", "B")):
        model.add_equipment(
            switch_class, f"SWITCH_{node}", [node, next_node], {"Switch.normalOpen": False}, {"Switch.open": False}
        )
        model.add_equipment("EnergyConsumer", f"LOAD_{node}", [node], {}, {"p": 20, "q": 0})
    network = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,false\n")
    assert network.buses.load_mw.sum() == expected_mw
