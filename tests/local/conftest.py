import pytest

from tdopf.formats.grid.directory import read_grid_directory
from testbed.grids import SMALL_GRID_DIRECTORY


@pytest.fixture(scope="session")
def grid():
    return read_grid_directory(SMALL_GRID_DIRECTORY, process_count=1)
