import shutil

import pytest

from testbed.grids import FIXTURE_DIRECTORY


@pytest.fixture
def grid_directory(tmp_path):
    """An editable grid with the feeders radial and regulators, whose models are in ../feeders."""
    for name in ("feeders", "small_grid"):
        shutil.copytree(FIXTURE_DIRECTORY / name, tmp_path / "source" / name)
    directory = tmp_path / "source" / "small_grid"
    rows = "feeder,bus,model\nradial,2,../feeders/radial.dss\nregulators,3,../feeders/regulators.dss\n"
    (directory / "feeders.csv").write_text(rows)
    return directory
