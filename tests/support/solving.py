"""In-process solves of a grid, and changed copies of it."""

import json
from dataclasses import replace

import numpy as np

from tdopf.formats.result.files import decode_table
from tdopf.model.grid import Grid
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.serial_pool import SerialPool


class RecordingPool(SerialPool):
    """Keeps the command, rows and replies of each exchange. ``intercept(index, replies)`` can inject a fault."""

    def __init__(self, grid, intercept=lambda index, replies: None, options=DEFAULT_OPTIONS):
        self._options = options
        super().__init__([FeederSolver(feeder, options) for feeder in grid.feeders])
        self._header, self._intercept, self.exchanges = grid.header, intercept, []

    def exchange(self, command, rows):
        replies = super().exchange(command, rows)
        self.exchanges.append((command, rows.copy(), replies.copy()))
        self._intercept(len(self.exchanges) - 1, replies)
        return replies

    def solve_grid(self, **options):
        header = self._header
        return solve_two_stage(
            header.transmission, header.feeder_names, header.feeder_bus_numbers, self, options=self._options, **options
        )


def select_feeder(grid, name):
    """Return ``grid`` with only the feeder ``name``."""
    feeder = grid.feeders[grid.header.feeder_names.index(name)]
    return Grid(replace(grid.header, feeder_names=(name,), feeder_bus_numbers=(feeder.bus_number,)), (feeder,))


def update_conditions(grid, name, **values):
    """Return ``grid`` with fields of the conditions of the feeder ``name`` replaced."""
    feeders = [
        replace(feeder, conditions=replace(feeder.conditions, **values)) if feeder.name == name else feeder
        for feeder in grid.feeders
    ]
    return replace(grid, feeders=tuple(feeders))


def assert_results_close(files, expected_files):
    """Compare the objectives and every column of two results, and return the tables of ``files``."""
    assert files.keys() == expected_files.keys()
    objectives = (json.loads(each["summary.json"])["objective"] for each in (files, expected_files))
    np.testing.assert_allclose(*objectives, rtol=1e-7)
    tables = {name: decode_table(data).to_pydict() for name, data in files.items() if name.endswith(".parquet")}
    for name, table in tables.items():
        for column, values in decode_table(expected_files[name]).to_pydict().items():
            if np.asarray(values).dtype.kind == "f":
                np.testing.assert_allclose(table[column], values, rtol=1e-4, atol=1e-3, err_msg=f"{name} {column}")
            else:
                assert table[column] == values, f"{name} {column}"
    return tables
