"""One compensator needs a lower voltage limit, and another its range at the model's limit."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tests.support.raw_files import format_raw_text


@pytest.mark.parametrize(("load_mvar", "limit_pu"), [(40, 0.9), (60, 0.8), (60, 0.01)])
def test_lower_voltage_limit_at_every_bus_is_feasible(tmp_path, load_mvar, limit_pu):
    text = format_raw_text(
        bus="4,'BUS 4',230,1,1,1,1,1.0,0.0,1.05,0.95\n5,'BUS 5',230,1,1,1,1,1.0,0.0,1.05,0.95",
        branch="3,4,'1 ',0.01,0.08,0.0,30\n1,5,'1 ',0.01,0.3,0.0,72",
        load=f"4,'1 ',1,1,1,10,120\n5,'1 ',1,1,1,10,{load_mvar}",
        facts="'S4',4,0,1,0,0,1.0,100\n'S5',5,0,1,0,0,1.0,5",
    )
    (tmp_path / "case.raw").write_text(text)
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    grid = read_grid_directory(tmp_path, process_count=1)
    forecast = parse_forecast(f"element,voltage_min_pu\nbus.*,{limit_pu}\n".encode(), index_grid(grid))
    assert not verify_result(grid, forecast, solve_grid(grid, forecast, process_count=1)).violations


def test_lower_voltage_limit_is_feasible_with_voltage_dependent_load(tmp_path):
    text = format_raw_text(
        bus="4,'BUS 4',230,1,1,1,1,1.0,0.0,1.05,0.95\n5,'BUS 5',230,1,1,1,1,1.0,0.0,1.05,0.95",
        branch="3,4,'1 ',0.01,0.08,0.0,30\n1,5,'1 ',0.01,0.3,0.0,72",
        load="4,'1 ',1,1,1,10,120\n5,'1 ',1,1,1,10,40",
        fixed_shunt="2,'1 ',1,20,0",
        facts="'S4',4,0,1,0,0,1.0,100\n'S5',5,0,1,0,0,1.0,5",
    )
    (tmp_path / "case.raw").write_text(text)
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    grid = read_grid_directory(tmp_path, process_count=1)
    assert solve_grid(grid, parse_forecast(b"element,voltage_min_pu\nbus.*,0.85\n", index_grid(grid)), process_count=1)
