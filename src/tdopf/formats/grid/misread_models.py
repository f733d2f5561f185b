"""Stored models that show that an earlier importer misread them, but lack the data for a migration."""

import numpy as np

from tdopf.model.conditions import get_device_ranges, is_whole_position
from tdopf.model.element_index import DEVICE_SECTION, ElementClass, GridIndex
from tdopf.model.grid import Feeder
from tdopf.model.transmission import find_negative_losses


def describe_misreading(format_version: int, index: GridIndex, has_misread_tap: bool = False) -> str | None:
    """Return what is wrong with a model of ``MODEL_FORMAT_VERSION`` ``format_version``, or None if it shows nothing."""
    if format_version < 3:
        return "lacks limits such as those of load voltages and delta coils"
    if has_misread_tap:
        return "counts a regulator's positions from MinTap, although its tap does not"
    lines = index.header.transmission.dc_lines
    if format_version < 4 and lines is not None and (lines.in_service & find_negative_losses(lines)).any():
        return "has a DC line whose losses are negative in reverse flow"
    return None


def list_offset_tap_feeders(format_version: int, index: GridIndex) -> list[int]:
    """Return the feeders for ``moves_tap_between_positions``: those with a tap range that lacks the ratio 1."""
    if format_version != 3 or not index.header.settings.optimize_discrete_controls:
        return []
    targets = index.list_targets(DEVICE_SECTION)
    is_regulator = index.target_kind[targets] == ElementClass.TRANSFORMER
    lowest, highest, step = index.device_range[is_regulator].T
    is_offset = (lowest < highest) & ~is_whole_position((1 - lowest) / step)
    owners = np.searchsorted(index.sections[:, 0], targets[is_regulator][is_offset], "right") - 1
    return sorted(set(owners.tolist()))


def moves_tap_between_positions(feeder: Feeder) -> bool:
    """Return whether an optimized device's stored positions are not whole steps from its imported setting."""
    conditions, (lowest, _, step) = feeder.conditions, get_device_ranges(feeder.circuit).T
    is_optimized = conditions.device_setting_min < conditions.device_setting_max
    return bool((is_optimized & ~is_whole_position((conditions.device_setting - lowest) / step)).any())
