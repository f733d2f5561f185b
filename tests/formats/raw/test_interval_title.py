"""A forecast has no element named interval, so such a line above its header is a title."""

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.element_index import index_grid
from tests.support.raw_files import format_raw_text


def test_interval_title_is_ignored(tmp_path):
    (tmp_path / "case.raw").write_text(format_raw_text())
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    index = index_grid(read_grid_directory(tmp_path, process_count=1))
    assert parse_forecast(b"Interval,5\nelement,scale\nbus.*,0.5\n", index).transmission.buses.load_mw.sum() == 100
