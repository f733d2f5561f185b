"""The blobs that list the other blobs of a model or a result, as JSON."""

from typing import Any, NamedTuple

from msgspec import Struct

from tdopf.cluster.catalog.records import IterationRecord
from tdopf.cluster.storage.digest import BlobRef


class FeederEntry(Struct, frozen=True, omit_defaults=True):
    name: str
    blob: BlobRef  # The output of encode_feeder.
    digest: str  # The blob's SHA-256, an input of the model digest.
    circuit_digest: str  # A warm start stays valid for as long as this does not change.
    source_digest: str  # Identifies the source files, so that an unchanged feeder is not imported again.
    node_count: int
    warnings: tuple[str, ...] = ()  # Of its import, for a later one that reuses it. Recorded since directory version 4.


class ModelManifest(Struct, frozen=True, tag_field="format", tag="model/1"):
    grid: str
    model_digest: str
    header: BlobRef  # The output of encode_header.
    index: BlobRef  # An encoded tuple[FeederIndex, ...].
    bus_count: int
    feeders: tuple[FeederEntry, ...]  # In the order of header.feeder_names.
    blob_format_version: int = 1  # The MODEL_FORMAT_VERSION of the header and of every feeder.
    # Recorded since directory version 5.
    bundle: tuple[BlobRef, ...] = ()  # The parts of the uploaded bundle.
    build: str = ""  # The BUILD_ID that imported it.

    def list_blobs(self) -> list[BlobRef]:
        return [self.header, self.index, *(feeder.blob for feeder in self.feeders), *self.bundle]

    def needs_reimport(self, build: str) -> bool:
        return bool(self.bundle) and self.build != build


class Extent(NamedTuple):
    blob_index: int  # In StoredFile.blobs.
    offset: int
    length: int


class StoredFile(Struct, frozen=True):
    """A file whose content is the concatenation of ``extents``. Extent k of the node voltages is feeder k's part."""

    blobs: tuple[BlobRef, ...]
    extents: tuple[Extent, ...]

    @property
    def size(self) -> int:
        return sum(extent.length for extent in self.extents)


class ResultManifest(Struct, frozen=True, tag_field="format", tag="result/1"):
    summary: dict[str, Any]  # The content of summary.json.
    files: dict[str, StoredFile]  # By file name, summary.json included.
    iterations: tuple[IterationRecord, ...]
    phase_seconds: dict[str, float]
    counters: dict[str, int]  # Hedged requests, discarded replies and feeders that started cold.
