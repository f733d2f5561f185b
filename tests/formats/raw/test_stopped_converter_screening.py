"""A stopped converter needs no voltage."""

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.local.solve import solve_grid
from tdopf.model.contingency import Outage, create_operating_point
from tdopf.model.element_index import index_grid
from testbed.screening import SingleOutageScreener
from tests.support.raw_files import format_raw_text


def test_stopped_converter_does_not_raise_the_voltage_limit(tmp_path):
    text = format_raw_text(
        bus="4,'BUS 4',230,2,1,1,1,1.0,0.0,1.05,0.95",
        branch="3,4,'1 ',0.001,0.01,0.0,0",
        load="3,'2 ',1,1,1,50,120",
        generator="4,'1 ',0,0,200,-200,1.0,0,100,0,1,0,0,1,1,100,100,0",
        vsc="'V',1,0.5\n3,1,1,300,1,0,0,0,0,201,1,20,-20\n4,2,1,80,1,0,0,0,0,0,1,20,-20",
    )
    (tmp_path / "case.raw").write_text(text)
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    grid = read_grid_directory(tmp_path, process_count=1)
    forecast = parse_forecast(b"element,scale\n", index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1)
    point = create_operating_point(grid.header, forecast.transmission, decode_transmission_solution(grid.header, files))
    assert not SingleOutageScreener(point).screen_outage(Outage(False, 3)).violations
