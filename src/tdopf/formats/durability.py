"""Flushing of files and directories to disk."""

import os
from pathlib import Path


def sync_path(path: Path) -> None:
    """Make a file's contents durable, or the creation, renaming and removal of a directory's entries."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
