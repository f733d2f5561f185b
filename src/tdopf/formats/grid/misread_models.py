"""Stored models that show that an earlier importer misread them, but lack the data for a migration."""

from tdopf.model.conditions import is_whole_position
from tdopf.model.element_index import DEVICE_SECTION, ElementClass, GridIndex
from tdopf.model.transmission import find_negative_losses


def describe_misreading(format_version: int, index: GridIndex) -> str | None:
    """Return what is wrong with a model of ``MODEL_FORMAT_VERSION`` ``format_version``, or None if it shows nothing."""
    if format_version < 3:
        return "lacks limits such as those of load voltages and delta coils"
    if format_version < 4 and index.header.settings.optimize_discrete_controls and _has_offset_taps(index):
        return "counts a regulator's positions from MinTap, although its tap does not"
    lines = index.header.transmission.dc_lines
    if format_version < 4 and lines is not None and (lines.in_service & find_negative_losses(lines)).any():
        return "has a DC line whose losses are negative in reverse flow"
    return None


def _has_offset_taps(index: GridIndex) -> bool:
    """Return whether a regulator's range lacks the ratio 1, from which the engine steps by default."""
    is_regulator = index.target_kind[index.list_targets(DEVICE_SECTION)] == ElementClass.TRANSFORMER
    lowest, highest, step = index.device_range[is_regulator].T
    return bool(((lowest < highest) & ~is_whole_position((1 - lowest) / step)).any())
