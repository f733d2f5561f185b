"""The price of a current limit that bounds only the voltage."""

import io

import pyarrow.parquet as pq
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tests.support.raw_files import format_raw_text


def test_current_limit_of_a_converter_with_fixed_q_has_its_price(tmp_path):
    text = format_raw_text(
        bus="4,'BUS 4',230,1,1,1,1,1.0,0.0,1.05,0.95",
        branch="3,4,'1 ',0.01,0.08,0.0,0",
        fixed_shunt="4,'1 ',1,100,0",
        vsc="'V',1,0.5\n1,1,1,300,1,0,0,0,0,0,1,999,-999\n4,2,1,80,1,0,0,0,0,204,1,10,10",
    )
    (tmp_path / "case.raw").write_text(text)
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    grid = read_grid_directory(tmp_path, process_count=1)
    forecast = parse_forecast(b"element,scale\n", index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1)
    limits = pq.read_table(io.BytesIO(files["limits.parquet"])).to_pylist()
    (price,) = (row["shadow_price"] for row in limits if row["limit"] == "apparent_power_to_max")
    assert price == pytest.approx(24.4, abs=0.2)
