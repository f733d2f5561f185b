"""The blobs that list the other blobs of a model or a result, as JSON."""

from typing import Any

from msgspec import Struct

from tdopf.cluster.catalog.records import IterationRecord


class FeederEntry(Struct, frozen=True):
    name: str
    digest: str  # Of the encode_feeder blob.
    node_count: int
    source_digest: str = ""  # Identifies the source files, so that an unchanged feeder is not imported again.


class ModelManifest(Struct, frozen=True, tag_field="format", tag="model/1"):
    grid: str
    model_digest: str
    header_digest: str  # Of the encode_header blob.
    bus_count: int
    feeders: tuple[FeederEntry, ...]  # In the order of header.feeder_names.
    attachments: dict[str, str] = {}  # Digests of further blobs by name, such as the index of element names.


class StoredFile(Struct, frozen=True):
    """A file whose content is the concatenation of blobs."""

    size: int
    part_digests: tuple[str, ...]


class ResultManifest(Struct, frozen=True, tag_field="format", tag="result/1"):
    summary: dict[str, Any]  # The content of summary.json.
    files: dict[str, StoredFile]  # By file name, summary.json included.
    iterations: tuple[IterationRecord, ...]
    phase_seconds: dict[str, float]
    counters: dict[str, int]  # Hedged requests, discarded replies and feeders that started cold.
