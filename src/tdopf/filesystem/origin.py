"""Recognizes a directory that a program has copied."""

from pathlib import Path

from tdopf.filesystem.durability import write_durably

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
    """Record that the replica has caught up in this very directory."""
    record_path = data_directory / _ORIGIN_CTIME_FILE_NAME
    if not record_path.exists() or is_copied_directory(data_directory):
        write_durably(data_directory / _ORIGIN_FILE_NAME)
        write_durably(record_path, _read_origin_ctime(data_directory))


def mark_as_copied(data_directory: Path) -> None:
    """Make ``is_copied_directory`` true until the next ``mark_as_original``."""
    write_durably(data_directory / _ORIGIN_CTIME_FILE_NAME)


def _read_origin_ctime(data_directory: Path) -> bytes:
    return b"%d\n" % (data_directory / _ORIGIN_FILE_NAME).stat().st_ctime_ns
