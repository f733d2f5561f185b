"""gen.BUS:K and branch.FROM-TO:K where switches decide which rows a bus has."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def import_grid(model, directory, bus_rows, ramp_rows="gen.*,500"):
    (directory / "model.zip").write_bytes(model.build_archive())
    (directory / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (directory / "numbers.csv").write_text(f"id,bus\n{bus_rows}\n")
    (directory / "ramps.csv").write_text(f"element,ramp_mw\n{ramp_rows}\n")
    (directory / "grid.toml").write_text(
        'name = "g"\ntransmission = "model.zip"\ngenerator_costs = "costs.csv"\nbus_numbers = "numbers.csv"\n'
        'generator_ramps = "ramps.csv"\n'
    )
    return index_grid(read_grid_directory(directory, process_count=1))


def list_removed_names(index, element):
    header, is_generator = index.header, element.startswith("gen.")
    field, names = ("generators", header.generator_names) if is_generator else ("branches", header.branch_names)
    network = parse_forecast(f"element,in_service\n{element},false\n".encode(), index).transmission
    is_removed = getattr(header.transmission, field).in_service & ~getattr(network, field).in_service
    return [names[row] for row in is_removed.nonzero()[0]]


def test_name_that_depends_on_counting_an_open_bay_is_refused(tmp_path):
    model = CgmesModel(is_node_breaker=True)
    model.add_line("L0", "A1", "B1")
    model.add_machine("G0", "B2")
    model.add_machine("G3", "A2")
    for node in ("A1", "B1", "B2", "A2"):
        model.add_breaker(f"CB_{node}", node[0], node, is_open=True)
    index = import_grid(model, tmp_path, bus_rows := "BUSBAR_A,1\nBUSBAR_B,2")
    for element in ("gen.2:1", "branch.1-2:1", "branch.2-1:1"):
        with pytest.raises(InputError, match=rf"{element}.*ambiguous"):
            list_removed_names(index, element)
    for element, name in {"gen.2:2": "g2", "branch.2-1:2": "l1", "gen.1:1": "g1"}.items():
        assert list_removed_names(index, element) == [name]
    with pytest.raises(InputError, match=r"gen\.2:1.*ambiguous"):
        import_grid(model, tmp_path, bus_rows, "gen.2:1,5")


def test_joined_buses_have_positional_names_only_for_their_single_rows(tmp_path):
    model = CgmesModel()
    model.add_breaker("COUPLER", "B", "B2")
    model.add_machine("G0", "B2")
    index = import_grid(model, tmp_path, "A,1\nB,2\nB2,3")
    for element in ("gen.2:1", "gen.3:1"):
        with pytest.raises(InputError, match=rf"{element}.*ambiguous"):
            list_removed_names(index, element)
    for element in ("branch.1-2", "branch.3-1:1"):
        assert list_removed_names(index, element) == ["l1"]


@pytest.mark.parametrize(
    ("node", "expected"),
    [
        ("B", {"gen.2:1": "g0", "gen.2:2": "g2", "branch.1-2:1": "l0", "branch.1-2:2": "l1"}),
        ("B2", {"gen.3:1": "g0", "branch.1-3": "l0", "gen.2:1": "gen.g2", "branch.2-1": "branch.l1"}),
    ],
)
def test_name_keeps_its_row_or_is_refused_when_equipment_moves_to_a_second_busbar(tmp_path, node, expected):
    model = CgmesModel()
    model.add_line("COUPLER", "B", "B2")
    model.add_line("L0", "A", node)
    model.add_machine("G0", node)
    index = import_grid(model, tmp_path, "A,1\nB,2\nB2,3")
    for element, name in expected.items():
        if "." in name:
            with pytest.raises(InputError, match=rf"{element}.*ambiguous.*use an identifier: {name}$"):
                list_removed_names(index, element)
        else:
            assert list_removed_names(index, element) == [name]
    with pytest.raises(InputError, match="unknown element"):
        list_removed_names(index, "gen.2:3")
