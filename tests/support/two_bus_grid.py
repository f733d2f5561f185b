"""A grid of two buses and two parallel lines, of which the second is stored in reverse."""

import json

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from testbed.grids import write_grid_directory

# The lines have no losses. gen.1 and gen.2 offer 100 MW each at bus 1, and gen.3 at the load of 150 MW.
CASE = """mpc.version = '2'; mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.95; 2 1 150 10 0 0 1 1 0 138 1 1.05 0.95];
mpc.gen = [1 0 0 99 -99 1 100 1 100 0; 1 0 0 99 -99 1 100 1 100 0; 2 0 0 99 -99 1 100 1 100 0];
mpc.branch = [1 2 0 0.05 0 0 0 0 0 0 1; 2 1 0 0.05 0 0 0 0 0 0 1];
mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 30 0; 2 0 0 2 50 0];
"""


def read_two_bus_grid(directory, fields="", tables=None, **settings):
    """``fields`` continues the case, and ``tables`` has the text of each table by its key in grid.toml."""
    (directory / "case.m").write_text(CASE + fields)
    for key, text in (tables or {}).items():
        (directory / f"{key}.csv").write_text(text)
    settings |= {key: f"{key}.csv" for key in tables or ()}
    return read_grid_directory(write_grid_directory(directory, "case.m", secondary_cost_scale=0, **settings))


def parse_rows(grid, text):
    return parse_forecast(text.encode(), index_grid(grid)) if text else None


def solve_rows(grid, text=""):
    """Return the files of the forecast ``text``, which have passed ``tdopf verify``."""
    with LocalSolver(grid, process_count=1) as solver:
        files = solver.solve_forecast(forecast := parse_rows(grid, text))
    assert verify_result(grid, forecast, files).violations == ()
    return files


def read_column(files, table, column):
    return decode_table(files[f"{table}.parquet"])[column].to_pylist()


def read_summary(files):
    return json.loads(files["summary.json"])
