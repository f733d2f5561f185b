"""N-1 screening compares voltages with the forecast's limits."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from tdopf.cluster.coordinator.screening.runner import ScreeningRunner
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tdopf.results.case_forecast import resolve_result_forecast
from tests.support.raw_files import format_raw_text


def test_bus_of_a_compensator_keeps_the_lowered_voltage_limit(tmp_path):
    text = format_raw_text(
        bus="4,'BUS 4',230,1,1,1,1,1.0,0.0,1.05,0.95",
        branch="3,4,'1 ',0.01,0.08,0.0,30",
        load="4,'1 ',1,1,1,10,120",
        facts="'S4',4,0,1,0,0,1.0,100",
    )
    (tmp_path / "case.raw").write_text(text)
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    grid = read_grid_directory(tmp_path, process_count=1)
    forecast = parse_forecast(b"element,voltage_min_pu\nbus.*,0.8\n", index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1)
    runner = AsyncMock()
    runner._inputs.load_model.return_value = SimpleNamespace(header=grid.header)
    runner._inputs.load_result_forecast.return_value = resolve_result_forecast(index_grid(grid), forecast, None)
    runner._catalog.read_result_file.side_effect = lambda _, name: files[name]
    network = asyncio.run(ScreeningRunner._load_operating_point(runner, AsyncMock())).network
    assert network.generators.nominal_q_mvar[-1, 1] == 100
    assert set(network.buses.voltage_min_pu) == {0.8}
