"""Import of a whole grid directory, with its feeder models compiled in parallel."""

import hashlib
import logging
from collections.abc import Callable, Generator, Mapping
from contextlib import closing
from pathlib import Path

from tdopf.filesystem.disk_cache import DiskCache
from tdopf.formats.grid.definition import GridDefinition, raise_problems, read_grid_definition
from tdopf.formats.grid.feeder_definition import list_named_elements
from tdopf.formats.grid.feeder_import import FeederBlob, FeederTask, import_feeder
from tdopf.formats.grid.model_blobs import compute_model_digest, decode_feeder, encode_header
from tdopf.formats.opendss.process_pool import map_in_subprocesses
from tdopf.model.errors import InputError
from tdopf.model.grid import Grid

_FEEDERS_PER_EVICTION = 1000

_logger = logging.getLogger(__name__)


def stream_feeder_blobs(
    definition: GridDefinition,
    *,
    known_source_digests: Mapping[str, str] | None = None,
    process_count: int | None = None,
    disk_cache: DiskCache | None = None,
) -> Generator[FeederBlob, None, None]:
    """Yield the blob of each valid feeder in order, then raise an ``InputError`` if any feeder is invalid.

    A feeder whose source digest equals its entry in ``known_source_digests`` is not compiled, and its blob has no data.
    """
    names = definition.header.feeder_names
    known = known_source_digests or {}
    tasks = [
        FeederTask(index, feeder, known.get(names[index]), disk_cache)
        for index, feeder in enumerate(definition.feeders)
    ]
    problems: list[str] = []
    matched_elements: set[str] = set()
    with closing(map_in_subprocesses(import_feeder, tasks, process_count)) as results:
        for name, result in zip(names, results, strict=True):
            if isinstance(result, InputError):
                problems += [f"feeder {name!r}: {problem}" for problem in result.problems]
            else:
                matched_elements.update(result.matched_elements)
                if disk_cache and (result.index + 1) % _FEEDERS_PER_EVICTION == 0:
                    disk_cache.evict_entries()
                yield result
    if disk_cache:
        disk_cache.evict_entries()
    raise_problems(problems or _find_unmatched_rows(definition, matched_elements))


def _find_unmatched_rows(definition: GridDefinition, matched_elements: set[str]) -> list[str]:
    return [
        f"{rules.source}: feeder '*': no feeder has the element {element!r}"
        for feeder in definition.feeders[:1]  # Every feeder has the same shared rows.
        for rules in (feeder.der_costs, feeder.held_devices)
        for element in list_named_elements(rules.shared)
        if element not in matched_elements
    ]


def import_grid_directory(
    path: Path | str,
    *,
    process_count: int | None = None,
    disk_cache: DiskCache | None = None,
    report_progress: Callable[[int, int], None] | None = None,
    report_warning: Callable[[str], None] = _logger.warning,
) -> tuple[Grid, str]:
    """Return the grid at ``path`` and its model digest. ``report_progress`` gets the done and total feeder counts."""
    definition = read_grid_definition(path)
    for warning in definition.warnings:
        report_warning(warning)
    feeders, feeder_digests = [], []
    for blob in stream_feeder_blobs(definition, process_count=process_count, disk_cache=disk_cache):
        assert blob.data is not None
        feeders.append(decode_feeder(blob.data))
        feeder_digests.append(blob.digest)
        for warning in blob.warnings:
            report_warning(f"feeder {blob.name!r}: {warning}")
        if report_progress:
            report_progress(blob.index + 1, len(definition.feeders))
    header_digest = hashlib.sha256(encode_header(definition.header)).hexdigest()
    return Grid(definition.header, tuple(feeders)), compute_model_digest(header_digest, feeder_digests)


def read_grid_directory(path: Path | str, *, process_count: int | None = None) -> Grid:
    """Read, validate and import the grid at ``path``."""
    return import_grid_directory(path, process_count=process_count)[0]
