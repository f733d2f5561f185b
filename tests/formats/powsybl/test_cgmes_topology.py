"""The boundary points of CGMES models, and the return of disconnected equipment to service."""

import io

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.model.islands import label_islands
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.cgmes_files import CgmesModel, find_row

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

DISCONNECTED = {"ACDCTerminal.connected": False}


def apply_forecast(model, directory, text):
    (directory / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(directory, "model.zip"), process_count=1)
    return parse_forecast(text.encode(), index_grid(grid)).transmission


def sum_served_load(network):
    return network.buses.load_mw[network.buses.in_service].sum()


def create_importing_model():
    model = CgmesModel()
    model.add_line("TIE", "A", "X", bch=2e-4)
    model.add_injection("IMPORT", "X", -100)
    return model


@pytest.mark.parametrize(("second_area", "second_export_mw"), [("first", -50), ("second", -50), ("second", -45)])
def test_lines_that_meet_at_a_boundary_point_are_joined(second_area, second_export_mw):
    model = CgmesModel(has_line=False)
    model.add_line("TIE1", "A", "X")
    model.add_injection("EXPORT1", "X", 50)
    model.area = second_area
    model.add_line("TIE2", "B", "X")
    model.add_injection("EXPORT2", "X", second_export_mw)
    network = model.convert().network
    assert label_islands(network).tolist() == [0, 0, 0] and sum_served_load(network) == 300


def test_parallel_lines_to_a_boundary_point_share_its_exchange():
    model = create_importing_model()
    model.add_line("TIE2", "B", "X")
    assert model.convert().network.buses.load_mw.tolist() == [0, 300, -100]


def test_line_to_a_boundary_point_is_a_pi_section(powsybl):
    model = create_importing_model()
    parameters = {"iidm.import.cgmes.convert-boundary": "true", "iidm.import.cgmes.cgm-with-subnetworks": "false"}
    line = powsybl.load_from_binary_buffer(io.BytesIO(model.build_archive()), parameters).get_lines().loc["TIE"]
    branches = model.convert().network.branches
    assert branches.end_shunt_pu is None
    assert [branches.charging_pu[1] / 2 * 100 / 220**2] * 2 == pytest.approx([line.b1, line.b2])


def test_line_that_is_open_at_its_boundary_point_draws_its_charging_current():
    model = create_importing_model()
    model.update("TIE_T2", DISCONNECTED)
    network = model.convert().network
    assert not network.branches.in_service[1] and network.buses.shunt_mvar[0] == pytest.approx(2e-4 * 220**2, rel=2e-3)


def test_transformer_at_a_boundary_point_is_like_one_inside_the_model():
    def convert_transformer(node):
        model = CgmesModel()
        model.add_transformer("T", "A", node, rated_kv=(220, 400))
        model.define("BaseVoltage", "KV400", {"nominalVoltage": 400})
        model.add_equipment("EnergyConsumer", "OTHER", ["C"], {}, {"p": 0, "q": 0})
        model.update("LEVEL_C", {"BaseVoltage": "#KV400", "Substation": "#STATION_A"}, "EQ")
        branches = model.convert().network.branches
        return branches.reactance_pu[1], branches.tap_ratio[1], *branches.end_shunt_pu[1]

    assert convert_transformer("X") == pytest.approx(convert_transformer("C"))


def test_tap_of_a_transformer_in_a_tie_is_applied():
    model = create_importing_model()
    model.add_transformer("T", "B", "X")
    steps = {"lowStep": 0, "highStep": 4, "neutralStep": 2, "normalStep": 3, "ltcFlag": False}
    properties = {f"TapChanger.{name}": value for name, value in steps.items()}
    model.define("RatioTapChanger", "TAP", properties | {"TransformerEnd": "#T_END1", "stepVoltageIncrement": 1})
    assert model.convert().network.branches.tap_ratio == pytest.approx([1, 1.01, 1])


def test_class_rows_do_not_scale_a_schedule(tmp_path):
    model = create_importing_model()
    model.add_injection("EQUIVALENT", "A", -40)
    network = apply_forecast(model, tmp_path, "element,scale\nbus.*,1.2\ngen.*,0.8\n")
    assert network.buses.load_mw.tolist() == [0, 360, -100]
    assert network.generators.p_max_mw.tolist() == [40, 320, 320] and network.generators.p_min_mw[0] == 40


def test_exchange_follows_the_service_state_of_its_line(tmp_path):
    model = create_importing_model()
    assert sum_served_load(apply_forecast(model, tmp_path, "element,in_service\nbranch.TIE,false\n")) == 300
    model.update("TIE_T1", DISCONNECTED)
    assert sum_served_load(apply_forecast(model, tmp_path, "element,in_service\nbranch.L1,true\n")) == 300
    assert sum_served_load(apply_forecast(model, tmp_path, "element,in_service\nbranch.TIE,true\n")) == 200


@pytest.mark.parametrize("is_node_breaker", [False, True])
def test_equipment_behind_open_breakers_returns_to_its_buses(tmp_path, is_node_breaker):
    model = CgmesModel(is_node_breaker=is_node_breaker)
    model.add_line("L2", "A2", "B1", bch=2e-4)
    model.add_machine("G3", "B2")
    for number, nodes in enumerate([("A", "A1"), ("A1", "A2"), ("B", "B1"), ("B", "B2")]):
        model.add_breaker(f"K{number}", *nodes, is_open=True)
    own = model.convert().network
    assert not (own.branches.in_service[1] or own.generators.in_service[2])
    network = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,true\ngen.G3,true\n")
    branches, generators = network.branches, network.generators
    assert branches.in_service.all() and generators.in_service.all()
    assert np.ptp(branches.from_index) == np.ptp(branches.to_index) == np.ptp(generators.bus_index[1:]) == 0


def test_disconnected_terminals_of_a_node_breaker_model_return_to_their_nodes():
    model = CgmesModel(is_node_breaker=True)
    for identifier, *nodes in (("L2", "A", "C1"), ("L3", "C1", "B")):
        model.add_line(identifier, *nodes)
        model.update(f"{identifier}_T1", DISCONNECTED)
        model.update(f"{identifier}_T2", DISCONNECTED)
    branches = model.convert().network.branches
    assert branches.in_service.tolist() == [True, False, False] and branches.is_locked_out is None
    assert [branches.from_index[1], *branches.to_index[1:]] == [
        branches.from_index[0],
        branches.from_index[2],
        branches.to_index[0],
    ]


@pytest.mark.parametrize("has_load", [False, True])
def test_returning_line_energises_the_equipment_at_its_node(tmp_path, has_load):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L2", "A", "C1")
    for terminal in ("L2_T1", "L2_T2"):
        model.update(terminal, DISCONNECTED)
    if has_load:
        model.add_equipment("EnergyConsumer", "RADIAL", ["C1"], {}, {"p": 20, "q": 0})
    else:
        model.add_line("L3", "C1", "B", bch=2e-4)
    assert sum_served_load(apply_forecast(model, tmp_path, "element,in_service\nbranch.L1,true\n")) == 300
    network = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,true\n")
    assert network.branches.in_service.all() and sum_served_load(network) == 300 + 20 * has_load


def test_generator_returns_behind_its_step_up_transformer():
    model = CgmesModel(is_node_breaker=True)
    model.add_transformer("T", "A", "C1")
    model.add_machine("G3", "C2")
    model.add_breaker("K", "C1", "C2", is_open=True)
    converted = model.convert()
    branches, generators, row = converted.network.branches, converted.network.generators, find_row(converted, "T")
    assert branches.in_service[row] and not generators.in_service[2]
    assert generators.bus_index[2] == branches.to_index[row]


@pytest.mark.parametrize(("class_name", "identifier"), [("branch", "L2"), ("gen", "G3")])
def test_equipment_between_two_buses_cannot_return(tmp_path, class_name, identifier):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L3", "A1", "B")
    model.add_machine("G4", "A1")
    if class_name == "branch":
        model.add_line(identifier, "A2", "B")
    else:
        model.add_machine(identifier, "A2")
    model.add_breaker("K1", "A", "A2", is_open=True)
    model.add_breaker("K2", "A1", "A2", is_open=True)
    with pytest.raises(InputError, match=rf"{class_name}\.\d cannot return to service"):
        apply_forecast(model, tmp_path, f"element,in_service\n{class_name}.{identifier},true\n")


def test_listed_bus_at_the_end_of_a_line_stays_energised():
    model = CgmesModel()
    model.add_line("L2", "A", "B1")
    model.add_breaker("K", "B", "B1", is_open=True)
    assert model.convert(b1=7).network.branches.in_service.all()


@pytest.mark.parametrize("is_open", [False, True])
def test_breaker_at_a_boundary_point_switches_the_exchange(is_open):
    model = CgmesModel()
    model.add_breaker("K", "A", "X", is_open=is_open)
    model.add_injection("IMPORT", "X", -100)
    converted = model.convert()
    assert converted.network.branches.in_service[find_row(converted, "K")] != is_open


def test_plant_that_only_exports_keeps_running(tmp_path):
    model = CgmesModel()
    model.add_line("TIE", "A", "X")
    model.add_injection("EXPORT", "X", 100)
    network = apply_forecast(model, tmp_path, "element,in_service\nbranch.L1,false\n")
    assert network.generators.in_service.all() and sum_served_load(network) == 400
