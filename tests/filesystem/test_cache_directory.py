"""A read-only installation, run by a user who has no home directory."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tdopf.filesystem.cache_directory import ensure_cache_home, get_user_cache_directory

MISSING_HOME = "/dev/null/home"  # Not even root can create it.


@pytest.fixture
def temporary_directory(monkeypatch, tmp_path):
    monkeypatch.setenv("HOME", MISSING_HOME)
    monkeypatch.setenv("XDG_CACHE_HOME", "")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", None)
    return tmp_path


def test_kernels_are_compiled_and_cached_without_a_home(temporary_directory, monkeypatch):
    # Numba has only this locator left when it cannot write beside the source files.
    monkeypatch.setenv("NUMBA_CACHE_LOCATOR_CLASSES", "UserWideCacheLocator")
    script = "from tdopf.model.name_hashing import *; import numpy; hash_names(numpy.array([b'a']))"
    subprocess.run([sys.executable, "-c", script], check=True)
    assert list(temporary_directory.rglob("*.name_hashing*.nbc"))


def test_writable_home_is_kept(temporary_directory, monkeypatch):
    monkeypatch.setenv("HOME", str(temporary_directory))
    ensure_cache_home(temporary_directory)
    assert get_user_cache_directory() == temporary_directory / ".cache" / "tdopf"


def test_data_directory_replaces_the_temporary_cache(temporary_directory):
    ensure_cache_home()
    assert get_user_cache_directory().parents[1] == temporary_directory
    (data_directory := temporary_directory / "data").mkdir()
    ensure_cache_home(data_directory)
    ensure_cache_home()  # As each process that the supervisor starts does.
    assert get_user_cache_directory().parents[1] == data_directory


@pytest.mark.parametrize("kind", ["shared directory", "symbolic link"])
def test_cache_that_others_could_write_is_not_used(temporary_directory, kind):
    prepared = temporary_directory / f"tdopf-cache-{os.geteuid()}"
    if kind == "symbolic link":
        prepared.symlink_to(tempfile.mkdtemp())
    else:
        prepared.mkdir()
        prepared.chmod(0o777)
    ensure_cache_home()
    parent = Path(os.environ["XDG_CACHE_HOME"]).parent
    assert parent.parent == temporary_directory
    assert parent.stat().st_mode & 0o777 == 0o700
