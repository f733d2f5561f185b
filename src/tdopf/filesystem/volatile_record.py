"""Evidence that a file has not been replaced by an old copy: its checksum, in memory that only a reboot clears."""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

from tdopf.filesystem.cache_directory import is_private_directory

MEMORY_DIRECTORY = Path("/dev/shm")


class VolatileRecord:
    """The checksums that ``path`` may have. Each is the name of an empty file, so the record needs no free space."""

    def __init__(self, path: Path) -> None:
        path_digest = hashlib.sha256(bytes(path.absolute())).hexdigest()
        self.directory = MEMORY_DIRECTORY / f"tdopf-{os.geteuid()}-{path_digest[:32]}"

    def has_checksum(self, checksum: bytes) -> bool:
        return self.directory / checksum.hex() in self._list_entries()

    def add_checksum(self, checksum: bytes) -> None:
        """A failure is ignored, because it only leaves the file without evidence."""
        with suppress(OSError):
            self.directory.mkdir(0o700, exist_ok=True)
            if is_private_directory(self.directory):
                (self.directory / checksum.hex()).touch()

    def remove_other_checksums(self, checksum: bytes) -> None:
        for entry in self._list_entries():
            if entry.name != checksum.hex():
                entry.unlink(missing_ok=True)

    def remove_checksums(self) -> None:
        self.remove_other_checksums(b"")

    def _list_entries(self) -> list[Path]:
        return list(self.directory.iterdir()) if is_private_directory(self.directory) else []
