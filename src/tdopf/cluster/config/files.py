"""Atomic, durable file replacement."""

import os
import tempfile
from pathlib import Path

from tdopf.formats.durability import sync_path

TEMPORARY_SUFFIX = ".tmp"


def create_directory(directory: Path) -> None:
    """Durably create ``directory`` and any missing parent, with mode 0700."""
    if not directory.parent.is_dir():
        create_directory(directory.parent)
    directory.mkdir(mode=0o700, exist_ok=True)
    sync_path(directory.parent)


def remove_durably(path: Path) -> None:
    path.unlink(missing_ok=True)
    sync_path(path.parent)


def write_durably(path: Path, *parts: bytes | memoryview) -> None:
    """Replace ``path`` by the concatenated ``parts``, with mode 0600. A power loss leaves the old or the new file."""
    descriptor, name = tempfile.mkstemp(suffix=TEMPORARY_SUFFIX, dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.writelines(parts)
            file.flush()
            os.fsync(descriptor)
        Path(name).replace(path)
    except BaseException:
        Path(name).unlink(missing_ok=True)
        raise
    sync_path(path.parent)
