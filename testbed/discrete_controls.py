"""Discrete controls for a grid that was imported without them."""

from dataclasses import replace

import numpy as np

from tdopf.model.conditions import compute_device_bounds
from tdopf.model.grid import Grid


def enable_discrete_controls(grid, **move_limits):
    """Return ``grid`` with every device optimized; ``move_limits`` are fields of ``GridSettings``."""
    settings = replace(grid.header.settings, optimize_discrete_controls=True, **move_limits)
    feeders = []
    for feeder in grid.feeders:
        setting = feeder.conditions.device_setting
        lowest, highest = compute_device_bounds(feeder.circuit, setting, np.ones(len(setting), bool), settings)
        conditions = replace(feeder.conditions, device_setting_min=lowest, device_setting_max=highest)
        feeders.append(replace(feeder, conditions=conditions))
    return Grid(replace(grid.header, settings=settings), tuple(feeders))
