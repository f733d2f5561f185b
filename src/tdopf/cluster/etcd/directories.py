"""The origin of a member's database, and keeping a directory that is replaced."""

import shutil
from pathlib import Path

from tdopf.filesystem.durability import create_directory, remove_durably, sync_path, write_durably

KEPT_DIRECTORY_COUNT = 3
# The inode number of the database that was verified. etcd installs the leader's snapshot as another file.
_WITNESS_FILE_NAME = "verified-inode"


def get_database_path(data_directory: Path) -> Path:
    return data_directory / "member" / "snap" / "db"


def is_witness(data_directory: Path) -> bool:
    """Return whether the database is the file that ``mark_as_witness`` recorded, and so no unverified copy."""
    try:
        inode = get_database_path(data_directory).stat().st_ino
        return (data_directory / _WITNESS_FILE_NAME).read_bytes() == b"%d\n" % inode
    except OSError:
        return False


def mark_as_witness(data_directory: Path, inode: int | None) -> None:
    """Record that the database file ``inode`` agreed with independent ones. None removes the record."""
    path = data_directory / _WITNESS_FILE_NAME
    if inode is not None:
        write_durably(path, b"%d\n" % inode)
    elif path.exists():
        remove_durably(path)


def archive_directory(data_directory: Path, has_diverged: bool = False) -> Path:
    """Move ``data_directory`` to ``replaced/N`` beside it, with the next number N, and delete the oldest ones.

    A directory that ``has_diverged`` holds committed writes that the cluster lacks. It moves to ``diverged/N``, from
    which nothing is deleted.
    """
    parent = data_directory.with_name("diverged" if has_diverged else "replaced")
    create_directory(parent)
    destination = data_directory.rename(parent / str(max(_list_numbers(parent), default=0) + 1))
    sync_path(parent)
    for preallocated_path in destination.glob("member/wal/*.tmp"):
        preallocated_path.unlink()
    delete_replaced_directories(data_directory, KEPT_DIRECTORY_COUNT)
    return destination


def delete_replaced_directories(data_directory: Path, kept_count: int) -> list[Path]:
    """Delete all but the newest ``kept_count`` directories in ``replaced``, and return the deleted paths."""
    parent = data_directory.with_name("replaced")
    paths = [parent / str(number) for number in sorted(_list_numbers(parent), reverse=True)[kept_count:]]
    for path in paths:
        shutil.rmtree(path)
    return paths


def _list_numbers(parent: Path) -> list[int]:
    return [int(path.name) for path in parent.glob("*") if path.name.isdecimal()]
