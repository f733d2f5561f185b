from dataclasses import replace

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.misread_models import describe_misreading, list_offset_tap_feeders, moves_tap_between_positions
from tdopf.model.element_index import index_grid


@pytest.mark.parametrize(
    ("format_version", "tap_count", "mode", "expected"),
    [
        (2, 32, "off", "limits"),
        (3, 33, "optimized", "MinTap"),
        (3, 33, "held", ""),
        (3, 33, "off", ""),
        (3, 32, "optimized", ""),
        (4, 33, "optimized", ""),
    ],
)
def test_only_an_affected_model_is_reported(grid_directory, format_version, tap_count, mode, expected):
    with (grid_directory / "grid.toml").open("a") as file:
        file.write(f"optimize_discrete_controls = {str(mode != 'off').lower()}\n")
    grid = read_grid_directory(grid_directory, process_count=1)
    *other_feeders, feeder = grid.feeders
    first, *others = feeder.circuit.regulators
    regulators = (replace(first, tap_min=0.9, tap_max=1.1, tap_step=0.2 / tap_count), *others)
    feeder = replace(feeder, circuit=replace(feeder.circuit, regulators=regulators))
    if mode == "held":
        bounds = dict.fromkeys(("device_setting_min", "device_setting_max"), feeder.conditions.device_setting)
        feeder = replace(feeder, conditions=replace(feeder.conditions, **bounds))
    grid = replace(grid, feeders=(*other_feeders, feeder))
    index = index_grid(grid)
    candidates = [grid.feeders[feeder_index] for feeder_index in list_offset_tap_feeders(format_version, index)]
    problem = describe_misreading(format_version, index, any(map(moves_tap_between_positions, candidates)))
    assert expected in problem if expected else problem is None
