from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.misread_models import describe_misreading
from tdopf.model.element_index import index_grid


@pytest.mark.parametrize(
    ("format_version", "tap_count", "is_optimized", "expected"),
    [(2, 32, False, "limits"), (3, 33, True, "MinTap"), (3, 33, False, ""), (3, 32, True, ""), (4, 33, True, "")],
)
def test_only_an_affected_model_is_reported(grid_directory, format_version, tap_count, is_optimized, expected):
    with (grid_directory / "grid.toml").open("a") as file:
        file.write(f"optimize_discrete_controls = {str(is_optimized).lower()}\n")
    index = index_grid(read_grid_directory(grid_directory, process_count=1))
    device_range = index.device_range.copy()
    device_range[0] = np.array([0.9, 1.1, 0.2 / tap_count])
    problem = describe_misreading(format_version, replace(index, device_range=device_range))
    assert expected in problem if expected else problem is None
