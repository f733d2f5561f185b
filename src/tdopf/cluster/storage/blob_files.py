"""Version 1 of the blob store, which is read until compaction has moved its blobs into segments.

A blob is the file ``<first byte of digest>/<digest>-<size>``, which holds the data and then its hash list.
"""

import re
from collections.abc import Iterator
from pathlib import Path

from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.segment_format import Record
from tdopf.filesystem.durability import sync_path

_FILE_NAME = re.compile(r"([0-9a-f]{64})-([0-9]+)")


def get_blob_path(directory: Path, ref: BlobRef) -> Path:
    return directory / ref.digest[:2] / f"{ref.digest}-{ref.size}"


def iterate_blob_files(directory: Path) -> Iterator[Record]:
    """Yield only durable files: their writer may have been killed between a rename and its fsync."""
    sync_path(directory)
    for bucket_directory in directory.iterdir():
        if len(bucket_directory.name) == 2:
            sync_path(bucket_directory)
            for path in bucket_directory.iterdir():
                if match := _FILE_NAME.fullmatch(path.name):
                    yield Record(bytes.fromhex(match[1]), int(match[2]), 0)
