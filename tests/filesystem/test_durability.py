"""The order of fsync calls. A file's fsync does not make its directory entry durable."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tdopf.cluster.storage.disk import BlobStore
from tdopf.cluster.storage.marks import MarkStore
from tdopf.filesystem.durability import write_durably
from tdopf.formats.result.files import write_result_directory


@pytest.fixture
def fsync_calls(monkeypatch, tmp_path):
    """Record the path of each fsync, with the entries that ``tmp_path`` had at that time."""
    calls = []

    def record_fsync(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        calls.append((os.path.relpath(path, tmp_path), {entry.name for entry in tmp_path.iterdir()}))

    monkeypatch.setattr(os, "fsync", record_fsync)
    return calls


def test_summary_appears_only_after_the_result_is_durable(tmp_path, fsync_calls):
    (tmp_path / "summary.json").write_bytes(b"old")
    write_result_directory(tmp_path, {"summary.json": b"new", "buses.parquet": b"new"})
    before_summary = [path for path, entries in fsync_calls if "summary.json" not in entries]
    assert before_summary == [".", "summary.json.tmp", "buses.parquet", "."]
    assert fsync_calls[-1] == (".", {"summary.json", "buses.parquet"})


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_file_that_root_replaces_keeps_its_owner(tmp_path):
    write_durably(path := tmp_path / "tokens.json", b"old")
    os.chown(path, 65534, 65533)
    write_durably(path, b"new")
    status = path.stat()
    assert (path.read_bytes(), status.st_uid, status.st_gid, status.st_mode & 0o777) == (b"new", 65534, 65533, 0o600)


def test_restarted_blob_store_syncs_existing_directories(tmp_path, fsync_calls):
    (tmp_path / "node" / "blobs-v1" / "00").mkdir(parents=True)
    BlobStore(tmp_path / "node")
    assert {path for path, _ in fsync_calls} == {".", "node", "node/blobs-v1", "node/blobs-v1/00", "node/blobs-v2"}


def test_restarted_mark_store_syncs_the_existing_file_entry(tmp_path, fsync_calls):
    asyncio.run(MarkStore(tmp_path / "marks").advance_marks({}))
    fsync_calls.clear()
    assert MarkStore(tmp_path / "marks").is_persisted
    assert fsync_calls == [(".", {"marks"})]


def test_directory_under_an_unreadable_parent_is_accepted(tmp_path):
    (tmp_path / "data").mkdir()
    tmp_path.chmod(0o111)
    script = """
import os, pathlib
from tdopf.filesystem.durability import create_directory
if os.geteuid() == 0:  # Root can read any directory.
    os.setuid(65534)
os.sync = lambda: print("synced")
create_directory(pathlib.Path("data"))
"""
    try:
        assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True) == "synced\n"
    finally:
        tmp_path.chmod(0o700)
