"""One replica's blobs on disk. Every method blocks and may be called from any thread.

A blob is the file ``<first byte of digest>/<digest>-<size>``, which holds the data and then its hash list. The file
system is the only index, so memory does not grow with the blob count and a deleted file is noticed.
"""

import errno
import mmap
import os
import re
import shutil
import threading
import time
from collections import OrderedDict
from collections.abc import Iterator, Set
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from uuid import UUID

from tdopf.cluster.storage.digest import BlobRef, CorruptBlobError, verify_blob, verify_chunks
from tdopf.cluster.storage.messages import BUCKET_COUNT, get_bucket
from tdopf.cluster.storage.tombstones import TombstoneStore
from tdopf.filesystem.durability import TEMPORARY_SUFFIX, create_directory, sync_path, write_durably

_FILE_NAME = re.compile(r"([0-9a-f]{64})-([0-9]+)")
_MAX_USE_TIMES = 100_000
_UPLOAD_TIMEOUT_SECONDS = 600.0


class BucketSummary(NamedTuple):
    checksum: int = 0
    blob_count: int = 0
    stored_bytes: int = 0


class BlobStore:
    def __init__(self, directory: Path, min_free_bytes: int = 0) -> None:
        self._bucket_directories = [directory / f"{bucket:02x}" for bucket in range(BUCKET_COUNT)]
        self._file_system_path = directory.parent
        self._upload_directory = directory / "uploads"
        self._tombstones = TombstoneStore(directory / "tombstones-v1")
        self.sweep_counts = [0] * BUCKET_COUNT  # Only a sweep changes a bucket's tombstones.
        self._min_free_bytes = min_free_bytes
        self._lock = threading.Lock()
        # When each blob was last written or retained, oldest first. Any other blob was last used no later than
        # _default_use_time.
        self._use_times: OrderedDict[str, float] = OrderedDict()
        self._default_use_time = time.monotonic()
        # A summary is valid while the directory's modification time and the count of our own changes stay the same.
        self._change_counts = [0] * BUCKET_COUNT
        self._summaries: dict[int, tuple[tuple[int, int], BucketSummary]] = {}
        for path in directory.glob(f"*/*{TEMPORARY_SUFFIX}"):
            path.unlink()
        if directory.is_dir():  # An earlier process may have been killed between a mkdir and its fsync.
            sync_path(directory)
            sync_path(directory.parent)

    def get_path(self, ref: BlobRef) -> Path:
        return self._bucket_directories[get_bucket(ref.digest)] / f"{ref.digest}-{ref.size}"

    def measure_free_bytes(self) -> int:
        """Return the space that blobs may still take, which excludes the reserve."""
        return max(0, shutil.disk_usage(self._file_system_path).free - self._min_free_bytes)

    def check_free_space(self, ref: BlobRef) -> None:
        self._prepare_write(self.get_path(ref), ref.size)

    def write_blob(self, ref: BlobRef, data: bytes | memoryview, uses_reserve: bool = False) -> None:
        """Verify ``data`` and store it durably, replacing any existing copy."""
        self._prepare_write(self.get_path(ref), ref.size, uses_reserve)
        write_durably(self.get_path(ref), data, verify_blob(ref, data))
        self._record_change(ref)

    def write_part(self, upload_id: UUID, offset: int, data: bytes | memoryview) -> None:
        path = self._upload_directory / f"{upload_id}{TEMPORARY_SUFFIX}"
        self._prepare_write(path, len(data))
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.seek(offset)
            file.write(data)
            file.flush()
            os.fdatasync(file.fileno())

    def complete_upload(self, upload_id: UUID, ref: BlobRef) -> None:
        """Verify the uploaded parts and make them the durable copy of ``ref``."""
        upload_path, path = self._upload_directory / f"{upload_id}{TEMPORARY_SUFFIX}", self.get_path(ref)
        self._prepare_write(path, 0)
        with upload_path.open("r+b") as file:
            with mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ) as data:
                hash_list = verify_blob(ref, data)
            file.seek(ref.size)
            file.write(hash_list)
            file.flush()
            os.fsync(file.fileno())
        upload_path.replace(path)
        sync_path(path.parent)
        self._record_change(ref)

    def remove_abandoned_uploads(self) -> None:
        """Delete the uploads to which no part has been written for ``_UPLOAD_TIMEOUT_SECONDS``."""
        for path in self._upload_directory.glob("*"):
            with suppress(FileNotFoundError):
                if abs(time.time() - path.stat().st_mtime) > _UPLOAD_TIMEOUT_SECONDS:
                    path.unlink()

    def read_range(self, ref: BlobRef, start: int, end: int) -> tuple[bytes, bytes]:
        """Return the hash list and the bytes [``start``, ``end``), both unverified."""
        with self.get_path(ref).open("rb") as file:
            file.seek(start)
            data = file.read(end - start)
            file.seek(ref.size)
            return file.read(), data

    def is_intact(self, ref: BlobRef) -> bool:
        try:
            hash_list, data = self.read_range(ref, 0, ref.size)
            verify_chunks(ref, hash_list, 0, ref.size, data)
        except (OSError, CorruptBlobError):
            return False
        return True

    def record_use(self, ref: BlobRef) -> None:
        """Protect ``ref`` from every sweep whose cutoff is before now."""
        with self._lock:
            self._use_times[ref.digest] = time.monotonic()
            self._use_times.move_to_end(ref.digest)
            if len(self._use_times) > _MAX_USE_TIMES:
                _, self._default_use_time = self._use_times.popitem(last=False)

    def retain_blob(self, ref: BlobRef) -> bool:
        """Record a use of ``ref``, and return whether an intact copy is durably stored."""
        self.record_use(ref)
        if not self.is_intact(ref):
            return False
        sync_path(self.get_path(ref).parent)
        return True

    def list_bucket(self, bucket: int) -> list[BlobRef]:
        try:
            with os.scandir(self._bucket_directories[bucket]) as entries:
                matches = [_FILE_NAME.fullmatch(entry.name) for entry in entries]
        except FileNotFoundError:
            return []
        return [BlobRef(match[1], int(match[2])) for match in matches if match]

    def summarize_buckets(self) -> list[BucketSummary]:
        return [self._summarize_bucket(bucket) for bucket in range(BUCKET_COUNT)]

    def sweep_bucket(self, bucket: int, live_digests: Set[str], cutoff_time: float) -> list[str]:
        """Delete the blobs that are not live and were last used before ``cutoff_time``; return their digests."""
        deletions = self._delete_unused_blobs(bucket, live_digests, cutoff_time)
        deleted = self._tombstones.record_sweep(bucket, live_digests, deletions)
        self.sweep_counts[bucket] += 1
        return deleted

    def list_tombstones(self, bucket: int) -> Set[str]:
        """Return the digests that a recent sweep has deleted, and that no later one has found live."""
        return self._tombstones.list_digests(bucket)

    def _delete_unused_blobs(self, bucket: int, live_digests: Set[str], cutoff_time: float) -> Iterator[str]:
        for ref in self.list_bucket(bucket):
            if ref.digest not in live_digests:
                with self._lock, suppress(FileNotFoundError):
                    if self._use_times.get(ref.digest, self._default_use_time) < cutoff_time:
                        self.get_path(ref).unlink()
                        self._change_counts[bucket] += 1
                        yield ref.digest

    def _prepare_write(self, path: Path, size: int, uses_reserve: bool = False) -> None:
        with self._lock:
            if not path.parent.is_dir():
                create_directory(path.parent)
        free_bytes = shutil.disk_usage(path.parent).free
        reserved_bytes = self._min_free_bytes // 2 if uses_reserve else self._min_free_bytes
        if free_bytes - size < reserved_bytes:
            raise OSError(errno.ENOSPC, f"disk is full: {free_bytes} bytes free, {reserved_bytes} reserved")

    def _record_change(self, ref: BlobRef) -> None:
        with self._lock:
            self._change_counts[get_bucket(ref.digest)] += 1

    def _summarize_bucket(self, bucket: int) -> BucketSummary:
        try:
            version = (self._bucket_directories[bucket].stat().st_mtime_ns, self._change_counts[bucket])
        except FileNotFoundError:
            return BucketSummary()
        if bucket not in self._summaries or self._summaries[bucket][0] != version:
            refs = self.list_bucket(bucket)
            checksum = sum(int(ref.digest, 16) for ref in refs) % (1 << 63)
            self._summaries[bucket] = (version, BucketSummary(checksum, len(refs), sum(ref.size for ref in refs)))
        return self._summaries[bucket][1]
