"""A case that needs the reactive power beyond a reflex corner of a capability curve."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tests.formats.powsybl.test_cgmes_generators import create_model_with_curve
from tests.formats.powsybl.test_powsybl import write_grid

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("cost_per_mwh", [0, 90])
@pytest.mark.parametrize(
    ("points", "available_mw"), [([(0, 5), (20, 5), (40, 66), (200, 66)], 36), ([(0, 30), (100, 30), (200, 88)], 170)]
)
def test_feasibility_does_not_depend_on_the_offer(tmp_path, points, available_mw, cost_per_mwh):
    model = create_model_with_curve((0, 200), points)
    model.update("LOAD", {"q": 240})
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    table = f"element,p_mw,cost_per_mwh\ngen.G1,,50\ngen.G2,,50\ngen.G3,{available_mw},{cost_per_mwh}\n"
    assert solve_grid(grid, parse_forecast(table.encode(), index_grid(grid)), process_count=1)
