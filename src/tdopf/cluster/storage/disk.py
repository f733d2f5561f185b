"""One replica's blobs: what is admitted to its segments, and what a sweep may delete.

Every method may block, and may be called from any thread.
"""

import errno
import mmap
import os
import shutil
import threading
import time
from collections import OrderedDict
from collections.abc import Iterator, Sequence, Set
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from uuid import UUID

from tdopf.cluster.storage.digest import BlobRef, CorruptBlobError, verify_blob
from tdopf.cluster.storage.messages import BUCKET_COUNT, MAX_WRITE_BYTES
from tdopf.cluster.storage.segment_format import HEADER_BYTES, encode_header
from tdopf.cluster.storage.segments import SegmentLog, VerifiedBlob
from tdopf.cluster.storage.tombstones import TombstoneStore
from tdopf.filesystem.durability import create_directory

_MAX_USE_TIMES = 100_000
_UPLOAD_TIMEOUT_SECONDS = 600.0


class BlobWrite(NamedTuple):
    ref: BlobRef
    data: bytes | memoryview
    reserve_fraction: float = 0.0  # How much of the reserve of free space the write may use.


class BlobStore:
    def __init__(self, node_directory: Path, min_free_bytes: int = 0) -> None:
        self.log = SegmentLog(node_directory)
        self._node_directory = node_directory
        self._upload_directory = node_directory / "uploads"
        self._tombstones = TombstoneStore(node_directory / "tombstones-v1")
        self.sweep_counts = [0] * BUCKET_COUNT  # Only a sweep changes a bucket's tombstones.
        self._min_free_bytes = min_free_bytes
        self._use_lock = threading.Lock()
        # When each blob was last written or retained, oldest first. Any other blob was last used no later than
        # _default_use_time.
        self._use_times: OrderedDict[str, float] = OrderedDict()
        self._default_use_time = time.monotonic()
        shutil.rmtree(self._upload_directory, ignore_errors=True)

    def measure_free_bytes(self) -> int:
        """Return the space that blobs may still take, which excludes the reserve."""
        return max(0, self._measure_disk_space() - self._min_free_bytes)

    def is_full(self) -> bool:
        return self.measure_free_bytes() < MAX_WRITE_BYTES

    def check_free_space(self, size: int, reserve_fraction: float = 0.0) -> None:
        self._check_reserve(self._measure_disk_space(), size, reserve_fraction)

    def write_blobs(self, writes: Sequence[BlobWrite]) -> list[Exception | None]:
        """Verify ``writes`` and store them with one fsync. Return each one's error, or None if it is durable."""
        errors: dict[int, Exception] = {}
        blobs: dict[BlobRef, VerifiedBlob] = {}
        free_bytes = self._measure_disk_space()
        for index, (ref, data, reserve_fraction) in enumerate(writes):
            try:
                self._check_reserve(free_bytes, ref.size, reserve_fraction)
                hash_list = verify_blob(ref, data)
            except (OSError, CorruptBlobError) as error:
                errors[index] = error
            else:
                if not self.is_intact(ref):
                    blobs[ref] = VerifiedBlob(ref, hash_list, data)
                    free_bytes -= ref.size
        try:
            self.log.append_blobs(list(blobs.values()))
        except OSError as error:
            return [error] * len(writes)
        return [errors.get(index) for index in range(len(writes))]

    def write_part(self, upload_id: UUID, offset: int, data: bytes | memoryview) -> None:
        self.check_free_space(len(data))
        self._upload_directory.mkdir(mode=0o700, exist_ok=True)
        path = self._upload_directory / str(upload_id)
        try:
            with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.seek(HEADER_BYTES + offset)
                file.write(data)
                file.flush()
                os.fdatasync(file.fileno())
        except OSError:
            path.unlink(missing_ok=True)  # Its cached pages might pass verification although the disk lacks them.
            raise

    def complete_upload(self, upload_id: UUID, ref: BlobRef) -> None:
        """Verify the uploaded parts and make them the durable copy of ``ref``, as a segment of its own."""
        path = self._upload_directory / str(upload_id)
        try:
            with path.open("r+b") as file:
                contents = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
                hash_list = verify_blob(ref, memoryview(contents)[HEADER_BYTES:])
                contents.close()
                file.write(encode_header(ref))
                file.seek(HEADER_BYTES + ref.size)
                file.write(hash_list)
                file.flush()
                os.fsync(file.fileno())
            self.log.adopt_file(path, ref)
        finally:
            path.unlink(missing_ok=True)

    def remove_abandoned_uploads(self) -> None:
        """Delete the uploads to which no part has been written for ``_UPLOAD_TIMEOUT_SECONDS``."""
        for path in self._upload_directory.glob("*"):
            with suppress(FileNotFoundError):
                if abs(time.time() - path.stat().st_mtime) > _UPLOAD_TIMEOUT_SECONDS:
                    path.unlink()

    def has_blob(self, ref: BlobRef) -> bool:
        """Return whether a copy is stored, intact or not. This does not block."""
        return self.log.find_location(ref) is not None

    def is_intact(self, ref: BlobRef) -> bool:
        return self.has_blob(ref) and self.log.read_intact_blob(ref) is not None

    def record_use(self, ref: BlobRef) -> None:
        """Protect ``ref`` from every sweep whose cutoff is before now."""
        with self._use_lock:
            self._use_times[ref.digest] = time.monotonic()
            self._use_times.move_to_end(ref.digest)
            if len(self._use_times) > _MAX_USE_TIMES:
                _, self._default_use_time = self._use_times.popitem(last=False)

    def get_use_age(self, ref: BlobRef) -> float | None:
        """Return the seconds since a client last wrote or retained ``ref``, if this process remembers that."""
        use_time = self._use_times.get(ref.digest)
        return None if use_time is None else time.monotonic() - use_time

    def retain_blob(self, ref: BlobRef) -> bool:
        """Record a use of ``ref``, and return whether an intact copy is durably stored."""
        self.record_use(ref)
        return self.is_intact(ref)

    def sweep_bucket(self, bucket: int, live_digests: Set[str], cutoff_time: float) -> list[str]:
        """Delete the blobs that are not live and were last used before ``cutoff_time``; return their digests."""
        deletions = self._delete_unused_blobs(bucket, live_digests, cutoff_time)
        deleted = self._tombstones.record_sweep(bucket, live_digests, deletions)
        self.sweep_counts[bucket] += 1
        return deleted

    def list_tombstones(self, bucket: int) -> Set[str]:
        """Return the digests that a recent sweep has deleted, and that no later one has found live."""
        return self._tombstones.list_digests(bucket)

    def read_deletion_times(self, bucket: int) -> dict[str, float]:
        return self._tombstones.read_deletion_times(bucket)

    def _delete_unused_blobs(self, bucket: int, live_digests: Set[str], cutoff_time: float) -> Iterator[str]:
        unreferenced = [ref for ref in self.log.index.list_bucket(bucket) if ref.digest not in live_digests]
        with self.log.write_lock:  # Taken once, because each acquisition may wait for a commit.
            for ref in unreferenced:
                with self._use_lock:
                    if self._use_times.get(ref.digest, self._default_use_time) < cutoff_time:
                        self.log.delete_blob(ref)
                        yield ref.digest

    def _measure_disk_space(self) -> int:
        if not self._node_directory.is_dir():
            with self.log.write_lock:
                create_directory(self._node_directory)
        return shutil.disk_usage(self._node_directory).free

    def _check_reserve(self, free_bytes: int, size: int, reserve_fraction: float) -> None:
        reserved_bytes = int(self._min_free_bytes * (1.0 - reserve_fraction))
        if free_bytes - size < reserved_bytes:
            raise OSError(errno.ENOSPC, f"disk is full: {free_bytes} bytes free, {reserved_bytes} reserved")
