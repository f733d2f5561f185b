"""One replica's published high-water marks: evidence, independent of etcd, of how far each grid has advanced."""

import asyncio
from pathlib import Path

import msgspec
from blake3 import blake3

from tdopf.cluster.storage.digest import HASH_BYTES
from tdopf.cluster.storage.messages import Marks, merge_marks
from tdopf.filesystem.durability import create_directory, sync_path, write_durably


class MarkStore:
    """The file holds a checksum, then the marks as JSON. ``marks`` changes only after the file has."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = asyncio.Lock()
        contents = path.read_bytes() if path.exists() else b""
        checksum, body = contents[:HASH_BYTES], contents[HASH_BYTES:]
        self.is_persisted = checksum == blake3(body).digest()
        self.marks: Marks = msgspec.json.decode(body, type=Marks) if self.is_persisted else {}
        if self.is_persisted:  # An earlier process may have been killed between the rename and its fsync.
            sync_path(path.parent)

    async def advance_marks(self, marks: Marks) -> None:
        async with self._lock:
            merged = merge_marks(self.marks, marks)
            if merged != self.marks or not (self.is_persisted and self._path.exists()):
                await asyncio.to_thread(self._write_marks, merged)
                self.marks, self.is_persisted = merged, True

    def _write_marks(self, marks: Marks) -> None:
        if not self._path.parent.is_dir():
            create_directory(self._path.parent)
        body = msgspec.json.encode(marks)
        write_durably(self._path, blake3(body).digest(), body)
