"""Finds and damages a blob's copy in a storage node's files, whether or not the node is running."""

import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.storage.segment_format import SEGMENT_SUFFIX, read_index, scan_records


class StoredCopy(NamedTuple):
    node_directory: Path
    ref: BlobRef

    def find_record(self):
        """Return the path and data offset that a restart would use, or None."""
        while True:
            with suppress(FileNotFoundError):  # Compaction has deleted a listed segment.
                paths = self._list_segments()
                for path in paths:
                    records = read_index(path, path.stat().st_size)
                    for record in scan_records(path.read_bytes()) if records is None else records:
                        if record.digest.hex() == self.ref.digest:
                            return path, record.offset
                if paths == self._list_segments():
                    return None

    def exists(self):
        return self.find_record() is not None

    def read_bytes(self):
        while location := self.find_record():
            with suppress(FileNotFoundError), location[0].open("rb") as file:
                return os.pread(file.fileno(), self.ref.size, location[1])
        return None

    def corrupt_byte(self, offset=0):
        path, data_offset = self.find_record()
        flip_bit(path, data_offset + offset)

    def _list_segments(self):
        return sorted(self.node_directory.glob(f"blobs-v2/*{SEGMENT_SUFFIX}"), reverse=True)


def flip_bit(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
