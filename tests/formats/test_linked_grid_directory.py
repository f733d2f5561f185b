"""References with ``..`` behind a symbolic link."""

from pathlib import Path

import pytest

from tdopf.formats.file_tree import FileTree
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.model.errors import InputError


def test_linked_grid_directory_finds_the_models_beside_its_target(tmp_path):
    (tmp_path / "current").symlink_to(Path(__file__).parents[1] / "fixtures" / "small_grid")
    assert read_grid_definition(tmp_path / "current").feeders
    assert read_grid_definition(tmp_path / "current" / "grid.toml").feeders


@pytest.mark.parametrize("reference", ["../codes.dss", "..\\Codes.DSS"])
def test_parent_of_a_linked_model_directory_is_refused(tmp_path, reference):
    (tmp_path / "releases" / "new").mkdir(parents=True)
    (tmp_path / "current").symlink_to(tmp_path / "releases" / "new")
    for directory in (tmp_path, tmp_path / "releases"):
        (directory / "codes.dss").touch()
    with pytest.raises(InputError, match=r"follows a symbolic link, so it means .*releases/codes\.dss"):
        FileTree().resolve_reference(str(tmp_path / "current"), reference)
