"""The choice of a reader for a transmission model that is not a MATPOWER case."""

from collections import defaultdict
from pathlib import PurePath

from tdopf.formats.bus_branch.bus_numbers import read_bus_numbers
from tdopf.formats.bus_branch.elements import Interval
from tdopf.formats.bus_branch.network import ConversionTask, ConvertedModel
from tdopf.formats.powsybl.reader import convert_cgmes_archive
from tdopf.formats.raw.reader import convert_raw_file
from tdopf.formats.tables.reader import Table
from tdopf.model.errors import InputError
from tdopf.model.identifiers import normalize_name

_CONVERTERS = {".raw": convert_raw_file, ".zip": convert_cgmes_archive}
_DEFAULT_LIMITS_PU = (0.9, 1.1)  # As in PSS/E.


def is_raw_or_cgmes(path: str) -> bool:
    return PurePath(path).suffix.lower() in _CONVERTERS


def convert_model_file(
    data: bytes, source: str, bus_numbers: Table | None = None, voltage_limits_pu: Interval | None = None
) -> ConvertedModel:
    """Convert ``data``, whose format the suffix of ``source`` gives."""
    numbers = {} if bus_numbers is None else read_bus_numbers(bus_numbers)
    task = ConversionTask(data, numbers, voltage_limits_pu or _DEFAULT_LIMITS_PU)
    try:
        return _CONVERTERS[PurePath(source).suffix.lower()](task)
    except InputError as error:
        raise InputError(*(f"{source}: {problem}" for problem in error.problems)) from error


def list_joined_numbers(model: ConvertedModel, bus_numbers: Table) -> tuple[tuple[int, ...], ...]:
    """Return ``GridHeader.joined_bus_numbers``."""
    numbers, groups = read_bus_numbers(bus_numbers), defaultdict[str, set[int]](set)
    for bus in model.select_names("bus"):
        groups[bus.element].update(numbers[key] for key in map(normalize_name, (bus.id, bus.name)) if key in numbers)
    return tuple(tuple(sorted(group)) for group in groups.values() if len(group) > 1)
