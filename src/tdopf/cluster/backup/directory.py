"""A backup directory: numbered snapshots that share one set of blobs. Nothing in it is ever changed or deleted.

A snapshot is written after its blobs are durable, so every snapshot that exists is complete.
"""

import fcntl
import gzip
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from tdopf.cluster.backup.snapshot import Snapshot
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.storage.digest import BlobRef, compute_blob_ref
from tdopf.filesystem.durability import TEMPORARY_SUFFIX, create_directory, sync_path, write_durably
from tdopf.model.errors import InputError

_SNAPSHOT_SUFFIX = ".json.gz"


class BackupDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._snapshot_directory, self._blob_directory = path / "snapshots", path / "blobs"

    @contextmanager
    def open_for_writing(self) -> Iterator[None]:
        """Create the directory, exclude other writers, and finish what an interrupted one has left."""
        create_directory(self._snapshot_directory)
        with (self.path / "lock").open("w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError as error:
                raise InputError(f"another backup is writing to {self.path}") from error
            for bucket_directory in self._blob_directory.glob("*"):
                for path in bucket_directory.glob(f"*{TEMPORARY_SUFFIX}"):
                    path.unlink()
                sync_path(bucket_directory)
            yield

    def list_snapshot_numbers(self) -> list[int]:
        paths = self._snapshot_directory.glob(f"{'[0-9]' * 6}{_SNAPSHOT_SUFFIX}")
        return sorted(int(path.name.removesuffix(_SNAPSHOT_SUFFIX)) for path in paths)

    def add_snapshot(self, snapshot: Snapshot) -> int:
        number = max(self.list_snapshot_numbers(), default=0) + 1
        write_durably(self._get_snapshot_path(number), gzip.compress(msgspec.json.encode(snapshot)))
        return number

    def read_snapshot(self, number: int | None) -> tuple[int, Snapshot]:
        """Return the snapshot ``number``, by default the newest, with its number."""
        numbers = self.list_snapshot_numbers()
        if not numbers:
            raise InputError(f"{self.path} holds no completed backup")
        number = number or numbers[-1]
        if number not in numbers:
            raise InputError(f"{self.path} has no snapshot {number}; it has {numbers[0]} to {numbers[-1]}")
        path = self._get_snapshot_path(number)
        try:
            snapshot = msgspec.json.decode(gzip.decompress(path.read_bytes()), type=Snapshot)
        except (gzip.BadGzipFile, EOFError, zlib.error, msgspec.DecodeError) as error:
            raise InputError(f"{path} is damaged, or of a newer release: {error}") from error
        if (version := snapshot.directory_format_version) > DIRECTORY_FORMAT_VERSION:
            raise InputError(
                f"{path}: directory_format_version is {version}; expected at most {DIRECTORY_FORMAT_VERSION}"
            )
        return number, snapshot

    def has_blob(self, ref: BlobRef) -> bool:
        """Return whether the blob's file exists with the right size. Its contents are not read."""
        path = self._get_blob_path(ref)
        return path.exists() and path.stat().st_size == ref.size

    def write_blob(self, ref: BlobRef, data: bytes) -> None:
        path = self._get_blob_path(ref)
        if not path.parent.is_dir():
            create_directory(path.parent)
        write_durably(path, data)

    def read_blob(self, ref: BlobRef) -> bytes:
        path = self._get_blob_path(ref)
        if compute_blob_ref(data := path.read_bytes()) != ref:
            raise InputError(
                f"{path} is damaged: its contents do not match its name. If its cluster still runs, delete the file "
                "and back up again"
            )
        return data

    def _get_snapshot_path(self, number: int) -> Path:
        return self._snapshot_directory / f"{number:06d}{_SNAPSHOT_SUFFIX}"

    def _get_blob_path(self, ref: BlobRef) -> Path:
        return self._blob_directory / ref.digest[:2] / ref.digest
