"""Recognizing a copy of a member's data directory, and keeping a directory that is replaced."""

import shutil
from pathlib import Path

from tdopf.filesystem.durability import create_directory, sync_path, write_durably

KEPT_DIRECTORY_COUNT = 3
# The second file holds the first one's st_ctime_ns, which no copy of a file can preserve.
_ORIGIN_FILE_NAME, _ORIGIN_CTIME_FILE_NAME = "origin", "origin-ctime"


def is_copied_directory(data_directory: Path) -> bool:
    """Return whether the files were copied since ``mark_as_original``. A restored disk image is not recognized."""
    record_path = data_directory / _ORIGIN_CTIME_FILE_NAME
    try:
        return record_path.read_bytes() != _read_origin_ctime(data_directory)
    except FileNotFoundError:
        return record_path.exists()


def mark_as_original(data_directory: Path) -> None:
    """Record that the member has caught up in this very directory."""
    record_path = data_directory / _ORIGIN_CTIME_FILE_NAME
    if not record_path.exists() or is_copied_directory(data_directory):
        write_durably(data_directory / _ORIGIN_FILE_NAME)
        write_durably(record_path, _read_origin_ctime(data_directory))


def archive_directory(data_directory: Path) -> Path:
    """Move ``data_directory`` to ``replaced/N`` beside it, with the next number N, and delete the oldest ones."""
    parent = data_directory.with_name("replaced")
    create_directory(parent)
    numbers = sorted(int(path.name) for path in parent.iterdir() if path.name.isdecimal())
    numbers.append(max(numbers, default=0) + 1)
    destination = data_directory.rename(parent / str(numbers[-1]))
    sync_path(parent)
    for preallocated_path in destination.glob("member/wal/*.tmp"):
        preallocated_path.unlink()
    for number in numbers[:-KEPT_DIRECTORY_COUNT]:
        shutil.rmtree(parent / str(number))
    return destination


def _read_origin_ctime(data_directory: Path) -> bytes:
    return b"%d\n" % (data_directory / _ORIGIN_FILE_NAME).stat().st_ctime_ns
