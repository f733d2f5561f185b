"""A backup directory: numbered snapshots that share one set of blobs. Only a damaged file is ever replaced.

A snapshot is written after its blobs are durable, so every snapshot that exists is complete. A file whose loss would
take others with it has a second copy, at the same relative path under ``copies/``.
"""

import fcntl
import gzip
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from tdopf.cluster.backup.snapshot import Snapshot
from tdopf.cluster.catalog.named_tokens import NamedTokens
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.storage.digest import BlobRef, compute_blob_ref
from tdopf.filesystem.durability import TEMPORARY_SUFFIX, create_directory, sync_path, write_durably
from tdopf.model.errors import InputError

_SNAPSHOT_SUFFIX = ".json.gz"


class BackupDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._roots = (path, path / "copies")

    @contextmanager
    def open_for_writing(self) -> Iterator[None]:
        """Create the directory, exclude other writers, and finish what an interrupted one has left."""
        create_directory(self.path / "snapshots")
        with (self.path / "lock").open("w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError as error:
                raise InputError(f"another backup is writing to {self.path}") from error
            for bucket_directory in self._find_paths("blobs/*"):
                for path in bucket_directory.glob(f"*{TEMPORARY_SUFFIX}"):
                    path.unlink()
                sync_path(bucket_directory)
            yield

    def list_snapshot_numbers(self) -> list[int]:
        paths = self._find_paths(f"snapshots/{'[0-9]' * 6}{_SNAPSHOT_SUFFIX}")
        return sorted({int(path.name.removesuffix(_SNAPSHOT_SUFFIX)) for path in paths})

    def add_snapshot(self, snapshot: Snapshot) -> int:
        number = max(self.list_snapshot_numbers(), default=0) + 1
        data = gzip.compress(msgspec.json.encode(snapshot))
        for path in self._get_snapshot_paths(number):
            _write_file(path, data)
        return number

    def read_snapshot(self, number: int | None) -> tuple[int, Snapshot]:
        """Return the snapshot ``number``, by default the newest, with its number."""
        numbers = self.list_snapshot_numbers()
        if not numbers:
            raise InputError(f"{self.path} holds no completed backup")
        number = number or numbers[-1]
        if number not in numbers:
            raise InputError(f"{self.path} has no snapshot {number}; it has {numbers[0]} to {numbers[-1]}")
        errors = []
        for path in self._get_snapshot_paths(number):
            try:
                snapshot = msgspec.json.decode(gzip.decompress(path.read_bytes()), type=Snapshot)
            except (OSError, EOFError, zlib.error, msgspec.DecodeError) as error:
                errors.append(f"{path} is damaged, or of a newer release: {error}")
                continue
            if (version := snapshot.directory_format_version) > DIRECTORY_FORMAT_VERSION:
                raise InputError(
                    f"{path}: directory_format_version is {version}; expected at most {DIRECTORY_FORMAT_VERSION}"
                )
            return number, snapshot
        raise InputError(errors[0] + ("; --snapshot selects another one" if len(numbers) > 1 else ""))

    def read_newest_tokens(self) -> tuple[dict[str, float], NamedTokens]:
        """Return the newest intact snapshot's revocations and named tokens, which include the earlier revocations."""
        for number in reversed(self.list_snapshot_numbers()):
            with suppress(InputError):
                _, snapshot = self.read_snapshot(number)
                return snapshot.token_revocations, snapshot.named_tokens
        return {}, NamedTokens()

    def read_blob(self, ref: BlobRef) -> bytes | None:
        """Return the blob's verified bytes, or None if each copy is missing, unreadable or damaged."""
        copies = (_read_intact_file(path, ref) for path in self.get_blob_paths(ref))
        return next((data for data in copies if data is not None), None)

    def find_paths_to_write(self, ref: BlobRef, *, is_essential: bool) -> list[Path]:
        """Return those of the blob's files that are missing or damaged. An essential blob has two."""
        paths = self.get_blob_paths(ref)[: 2 if is_essential else 1]
        return [path for path in paths if _read_intact_file(path, ref) is None]

    def write_blob(self, paths: list[Path], data: bytes) -> None:
        for path in paths:
            _write_file(path, data)

    def get_blob_paths(self, ref: BlobRef) -> list[Path]:
        return [root / "blobs" / ref.digest[:2] / ref.digest for root in self._roots]

    def _get_snapshot_paths(self, number: int) -> list[Path]:
        return [root / "snapshots" / f"{number:06d}{_SNAPSHOT_SUFFIX}" for root in self._roots]

    def _find_paths(self, pattern: str) -> list[Path]:
        return [path for root in self._roots for path in root.glob(pattern)]


def _read_intact_file(path: Path, ref: BlobRef) -> bytes | None:
    """A ``PermissionError`` is raised, because it says nothing about the file's contents."""
    try:
        data = path.read_bytes()
    except PermissionError:
        raise
    except OSError:
        return None
    return data if compute_blob_ref(data) == ref else None


def _write_file(path: Path, data: bytes) -> None:
    if not path.parent.is_dir():
        create_directory(path.parent)
    write_durably(path, data)
