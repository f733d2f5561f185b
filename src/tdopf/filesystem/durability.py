"""File operations that survive a power loss."""

import errno
import os
import tempfile
from contextlib import suppress
from pathlib import Path

TEMPORARY_SUFFIX = ".tmp"


def sync_path(path: Path) -> None:
    """Make a file's contents durable, or the creation, renaming and removal of a directory's entries."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Durably create ``directory`` and any missing parent, with mode 0700."""
    if not directory.parent.is_dir():
        create_directory(directory.parent)
    directory.mkdir(mode=0o700, exist_ok=True)
    try:
        sync_path(directory.parent)
    except PermissionError:  # Only a readable directory can be opened for fsync; one of mode 0711 is not.
        os.sync()


def remove_durably(path: Path) -> None:
    path.unlink(missing_ok=True)
    sync_path(path.parent)


def write_durably(path: Path, *parts: bytes | memoryview) -> None:
    """Replace ``path`` by the concatenated ``parts``, with mode 0600. A power loss leaves the old or the new file.

    A file that root replaces keeps its owner, so that a command with sudo leaves it readable for the nodes.
    """
    descriptor, name = tempfile.mkstemp(suffix=TEMPORARY_SUFFIX, dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            if os.geteuid() == 0:
                with suppress(FileNotFoundError, PermissionError):  # A network file system can map root to nobody.
                    status = path.stat()
                    os.fchown(descriptor, status.st_uid, status.st_gid)
            file.writelines(parts)
            file.flush()
            os.fsync(descriptor)
        Path(name).replace(path)
    except BaseException:
        Path(name).unlink(missing_ok=True)
        raise
    sync_path(path.parent)


def is_disk_full_error(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)
