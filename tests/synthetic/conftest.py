from types import SimpleNamespace

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.synthetic.generate import generate_grid


@pytest.fixture(scope="session")
def generated(tmp_path_factory):
    directory = tmp_path_factory.mktemp("generated")
    summary = generate_grid(directory, bus_count=300, feeder_count=24, node_range=(30, 400), forecast_count=2, seed=3)
    return SimpleNamespace(directory=directory, summary=summary, grid=read_grid_directory(directory, process_count=1))
