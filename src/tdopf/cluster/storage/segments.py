"""One replica's segment files: appending, recovery and compaction. Every method blocks; any thread may call it.

Invariants:

- The index in memory names only durable records.
- Records are appended only to the segment with the highest number, so the last copy of a blob is its newest.
- No segment is appended to after a restart or a failed write.
- A segment is deleted only when the index names none of its records.
"""

import logging
import os
import shutil
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from tdopf.cluster.storage import segment_format
from tdopf.cluster.storage.blob_files import get_blob_path, iterate_blob_files
from tdopf.cluster.storage.blob_index import BlobIndex, Location
from tdopf.cluster.storage.digest import HASH_BYTES, BlobRef, CorruptBlobError, verify_chunks
from tdopf.cluster.storage.segment_format import (
    BLOCK_BYTES,
    HEADER_BYTES,
    INDEX_SUFFIX,
    SEGMENT_SUFFIX,
    Record,
    compute_record_size,
)
from tdopf.filesystem.durability import TEMPORARY_SUFFIX, create_directory, sync_path

logger = logging.getLogger(__name__)

# A quarter of the default reserve of free space, so that a full disk has room to compact a segment.
_SEGMENT_BYTES = 64 << 20
# Compaction copies at most four bytes for each that it frees.
_MAX_GARBAGE_FRACTION = 0.2
_COMPACTION_STEP_BYTES = 4 << 20
_WRITE_BUFFER_BYTES = 1 << 18
_MAX_CACHED_PAGE_BYTES = 2 << 20  # The kernel drops a large page only if the range covers all of it.
# The number of the pseudo-segment that stands for all files of version 1.
_BLOB_FILES = 0


class VerifiedBlob(NamedTuple):
    ref: BlobRef
    hash_list: bytes
    data: bytes | memoryview


@dataclass(slots=True)
class _Segment:
    size: int = 0
    digests: bytearray = field(default_factory=bytearray)  # Concatenated. Some may be deleted, or stored elsewhere now.
    live_bytes: int = 0  # Of the records that the index names.
    garbage_bytes: int = 0  # Of the other records. The padding between commits counts as neither.


class SegmentLog:
    def __init__(self, node_directory: Path) -> None:
        self.directory = node_directory / "blobs-v2"
        self.index = BlobIndex()
        # Held during every change. Reads do not take it.
        self.write_lock = threading.RLock()
        self._blob_file_directory = node_directory / "blobs-v1"
        self._segments: dict[int, _Segment] = {}
        self._unindexed_numbers: set[int] = set()  # The segments whose index file is missing or out of date.
        self._open_number: int | None = None
        self._last_number = _BLOB_FILES
        self._recover_segments()

    def find_location(self, ref: BlobRef) -> Location | None:
        location = self.index.find_location(bytes.fromhex(ref.digest))
        return location if location and location.size == ref.size else None

    def read_range(self, ref: BlobRef, start: int, end: int) -> tuple[bytes, bytes]:
        """Return the hash list and the bytes [``start``, ``end``), both unverified."""
        previous = None
        while (location := self.find_location(ref)) and location != previous:
            previous = location
            # Compaction may have moved the blob since the lookup.
            with suppress(FileNotFoundError), self._get_file_path(location).open("rb") as file:
                file.seek(location.offset + start)
                data = file.read(end - start)
                file.seek(location.offset + ref.size)
                return file.read(segment_format.compute_hash_list_size(ref.size)), data
        raise FileNotFoundError(f"this replica has no copy of blob {ref.digest}")

    def read_intact_blob(self, ref: BlobRef) -> VerifiedBlob | None:
        try:
            hash_list, data = self.read_range(ref, 0, ref.size)
            verify_chunks(ref, hash_list, 0, ref.size, data)
        except (OSError, CorruptBlobError):
            return None
        return VerifiedBlob(ref, hash_list, data)

    def drop_cached_pages(self, ref: BlobRef) -> None:
        """Make the next read of ``ref`` come from the disk."""
        if location := self.find_location(ref):
            start = location.offset - location.offset % _MAX_CACHED_PAGE_BYTES
            length = location.offset - start + compute_record_size(ref.size) + _MAX_CACHED_PAGE_BYTES
            with suppress(OSError), self._get_file_path(location).open("rb") as file:
                os.posix_fadvise(file.fileno(), start, length, os.POSIX_FADV_DONTNEED)

    def append_blobs(self, blobs: Sequence[VerifiedBlob]) -> None:
        """Store ``blobs`` durably with one fsync, replacing any existing copies."""
        if not blobs:
            return
        with self.write_lock:
            number = self._select_segment()
            segment, path = self._segments[number], self._get_segment_path(number)
            # A failed fsync marks the pages clean, so a later one would succeed without writing them.
            self._open_number = None
            try:
                records, segment.size = _append_records(path, segment.size, blobs)
            except OSError:
                with suppress(OSError):
                    os.truncate(path, segment.size)
                raise
            self._add_records(number, records)
            self._open_number = number

    def adopt_file(self, path: Path, ref: BlobRef) -> None:
        """Make ``path``, a durable file that holds only the record of ``ref``, a segment."""
        with self.write_lock:
            number = self._allocate_number()
            path.replace(self._get_segment_path(number))
            self._register_segment(number, compute_record_size(ref.size))
            self._add_records(number, [Record(bytes.fromhex(ref.digest), ref.size, HEADER_BYTES)])

    def delete_blob(self, ref: BlobRef) -> None:
        """A restart before ``write_indexes`` undoes the deletion."""
        with self.write_lock:
            if location := self.index.remove_location(bytes.fromhex(ref.digest)):
                self._release_record(location)
                if location.segment_number == self._open_number:
                    self._open_number = None

    def write_indexes(self) -> None:
        """Update the index files of the closed segments. A failure is only logged, because nothing depends on them."""
        with self.write_lock:
            numbers = self._unindexed_numbers - {self._open_number}
        for number in sorted(numbers):
            with self.write_lock:
                if number in self._unindexed_numbers:
                    records = [Record(*location[:3]) for location in self._iterate_locations(number)]
                    try:
                        segment_format.write_index(self._get_segment_path(number), self._segments[number].size, records)
                    except OSError as error:
                        logger.warning("cannot write a segment's index", extra={"error": str(error)})
                        return
                    self._unindexed_numbers.remove(number)

    def drop_missing_segments(self) -> None:
        """Remove the blobs of externally deleted files from the index, so that repair copies them again."""
        expected_numbers = set(self._segments)
        missing_numbers = expected_numbers.difference(self._list_numbers(SEGMENT_SUFFIX))
        if self._blob_file_directory.exists():
            missing_numbers.discard(_BLOB_FILES)
        with self.write_lock:
            for number in missing_numbers & self._segments.keys():
                logger.error("a segment file is missing", extra={"segment_number": number})
                for location in self._iterate_locations(number):
                    self.delete_blob(location.ref)
                self._remove_segment(number)

    def count_garbage_bytes(self) -> int:
        return sum(segment.garbage_bytes for segment in self._segments.copy().values())

    def compact_segments(self, *, is_disk_full: bool) -> Iterator[int]:
        """Delete the segments with much garbage or, if ``is_disk_full``, with any, after copying their other records.

        Yields a segment's number after each short step, during which writes wait. Run one compaction at a time.
        """
        max_fraction = 0.0 if is_disk_full else _MAX_GARBAGE_FRACTION
        with self.write_lock:
            live_bytes = {
                number: segment.live_bytes
                for number, segment in self._segments.items()
                if segment.garbage_bytes > max_fraction * (segment.live_bytes + segment.garbage_bytes)
                or not segment.live_bytes
                or number == _BLOB_FILES
            }
            if self._open_number in live_bytes:
                self._open_number = None
        # The cheapest segments come first, and make room for the copies from the others.
        for number in sorted(live_bytes, key=live_bytes.__getitem__):
            locations = self._iterate_locations(number)
            while self._copy_records(number, locations):
                yield number
            with self.write_lock:
                if number in self._segments and not any(self._iterate_locations(number)):
                    self._remove_segment(number)
            yield number

    def _copy_records(self, number: int, locations: Iterator[Location]) -> bool:
        """Copy the next of ``locations``; return whether any were. A corrupt record stays until it is repaired."""
        with self.write_lock:
            blobs, copied_bytes = [], 0
            while copied_bytes < _COMPACTION_STEP_BYTES and (location := next(locations, None)):
                if blob := self.read_intact_blob(location.ref):
                    blobs.append(blob)
                    copied_bytes += location.size + BLOCK_BYTES
            if not blobs:
                return False
            required_bytes = copied_bytes if number == _BLOB_FILES else self._segments[number].live_bytes
            if 2 * required_bytes > shutil.disk_usage(self.directory).free:  # The other half is left to etcd.
                return False
            self.append_blobs(blobs)
            return True

    def _recover_segments(self) -> None:
        create_directory(self.directory.parent)
        create_directory(self.directory)
        for path in self.directory.glob(f"*{TEMPORARY_SUFFIX}"):
            path.unlink()
        sync_path(self.directory)  # An earlier process may have been killed between a rename and its fsync.
        if self._blob_file_directory.exists():
            self._segments[_BLOB_FILES] = _Segment()
            self._add_records(_BLOB_FILES, iterate_blob_files(self._blob_file_directory))
        for number in self._list_numbers(SEGMENT_SUFFIX):
            path = self._get_segment_path(number)
            segment = self._segments[number] = _Segment(path.stat().st_size)
            records = segment_format.read_index(path, segment.size)
            if records is None:
                records = list(segment_format.scan_records(segment_format.read_durable_contents(path)))
                self._unindexed_numbers.add(number)
            records = sorted(set(records), key=lambda record: record.offset)
            segment.garbage_bytes = segment_format.count_unlisted_bytes(records, segment.size)
            self._add_records(number, records)
        self._last_number = max([_BLOB_FILES, *self._segments, *self._list_numbers(INDEX_SUFFIX)])

    def _select_segment(self) -> int:
        """Return the open segment's number or, if its file is full, truncated or deleted, that of a new one."""
        if (number := self._open_number) is not None:
            with suppress(FileNotFoundError):
                if self._get_segment_path(number).stat().st_size == self._segments[number].size < _SEGMENT_BYTES:
                    return number
        number = self._allocate_number()
        self._get_segment_path(number).touch(0o600, exist_ok=False)
        self._register_segment(number, 0)
        return number

    def _allocate_number(self) -> int:
        if not self.directory.is_dir():
            create_directory(self.directory)
        self._open_number = None
        self._last_number += 1
        return self._last_number

    def _register_segment(self, number: int, size: int) -> None:
        self._segments[number] = _Segment(size)
        self._unindexed_numbers.add(number)
        sync_path(self.directory)

    def _remove_segment(self, number: int) -> None:
        if number == _BLOB_FILES:
            shutil.rmtree(self._blob_file_directory, ignore_errors=True)
        else:
            # In this order, because a segment without its index would be recovered with its deleted records.
            self._get_segment_path(number).unlink(missing_ok=True)
            self._get_segment_path(number).with_suffix(INDEX_SUFFIX).unlink(missing_ok=True)
        del self._segments[number]
        self._unindexed_numbers.discard(number)
        if number == self._open_number:
            self._open_number = None

    def _add_records(self, number: int, records: Iterable[Record]) -> None:
        segment = self._segments[number]
        for record in records:
            segment.digests += record.digest
            segment.live_bytes += compute_record_size(record.size)
            if previous := self.index.set_location(Location(*record, number)):
                self._release_record(previous)

    def _release_record(self, location: Location) -> None:
        segment, size = self._segments[location.segment_number], compute_record_size(location.size)
        segment.live_bytes -= size
        if location.segment_number == _BLOB_FILES:
            with suppress(OSError):  # The whole directory is removed in the end.
                self._get_file_path(location).unlink()
        else:
            segment.garbage_bytes += size
            self._unindexed_numbers.add(location.segment_number)

    def _iterate_locations(self, number: int) -> Iterator[Location]:
        """Yield the records of a closed segment that the index names at that moment."""
        digests = self._segments.get(number, _Segment()).digests
        for start in range(0, len(digests), HASH_BYTES):
            location = self.index.find_location(bytes(digests[start : start + HASH_BYTES]))
            if location and location.segment_number == number:
                yield location

    def _list_numbers(self, suffix: str) -> list[int]:
        if not self.directory.exists():
            return []
        with os.scandir(self.directory) as entries:
            stems = [entry.name.removesuffix(suffix) for entry in entries if entry.name.endswith(suffix)]
        return sorted(int(stem) for stem in stems if stem.isdecimal())

    def _get_segment_path(self, number: int) -> Path:
        return self.directory / f"{number:010d}{SEGMENT_SUFFIX}"

    def _get_file_path(self, location: Location) -> Path:
        if location.segment_number == _BLOB_FILES:
            return get_blob_path(self._blob_file_directory, location.ref)
        return self._get_segment_path(location.segment_number)


def _append_records(path: Path, file_size: int, blobs: Sequence[VerifiedBlob]) -> tuple[list[Record], int]:
    """Return the durable records, and the new size of the file."""
    records, position = [], file_size + -file_size % BLOCK_BYTES
    with path.open("r+b", buffering=_WRITE_BUFFER_BYTES) as file:
        file.seek(position)
        for ref, hash_list, data in blobs:
            file.writelines((segment_format.encode_header(ref), data, hash_list))
            records.append(Record(bytes.fromhex(ref.digest), ref.size, position + HEADER_BYTES))
            position += compute_record_size(ref.size)
        file.flush()
        os.fdatasync(file.fileno())
    return records, position
