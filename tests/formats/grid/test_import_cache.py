import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest

from tdopf.filesystem.disk_cache import open_user_cache
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import import_grid_directory
from tdopf.formats.grid.feeder_import import FeederTask, import_feeder
from tdopf.formats.grid.model_blobs import compute_grid_digest


@pytest.fixture
def cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return open_user_cache("feeders")


def import_first_feeder(directory, cache=None, index=0):
    return import_feeder(FeederTask(index, read_grid_definition(directory).feeders[0], None, cache))


def test_cached_feeder_is_not_compiled_and_takes_its_new_index(grid_directory, cache, monkeypatch):
    expected = replace(import_first_feeder(grid_directory, cache), index=7)
    monkeypatch.delattr("tdopf.formats.grid.feeder_import._compile_feeder")
    assert import_first_feeder(grid_directory, cache, index=7) == expected


@pytest.mark.parametrize(
    ("path", "old", "new"),
    [
        ("../feeders/radial.dss", "length=1.5", "length=1.6"),
        ("../feeders/line_codes.dss", "normamps=500", "normamps=510"),
        ("der_costs.csv", "diesel,18", "diesel,19"),
        ("feeders.csv", "radial,2", "radial,1"),
    ],
)
def test_edit_that_keeps_the_size_and_time_of_a_file_is_imported(grid_directory, cache, path, old, new):
    before = import_first_feeder(grid_directory, cache)
    path = grid_directory / path
    status = path.stat()
    path.write_text(path.read_text().replace(old, new))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    after = import_first_feeder(grid_directory, cache)
    assert after.data != before.data and after == import_first_feeder(grid_directory)


def test_concurrent_imports_and_a_later_one_give_the_digest_of_the_grid(grid_directory, cache):
    def import_grid(disk_cache):
        return import_grid_directory(grid_directory, process_count=1, disk_cache=disk_cache)

    with ThreadPoolExecutor() as executor:
        imports = list(executor.map(import_grid, [None, cache, cache]))
    assert len(list(Path(cache.directory).iterdir())) == 2
    imports.append(import_grid(cache))
    assert len({value for grid, digest in imports for value in (digest, compute_grid_digest(grid))}) == 1


def test_damaged_or_renamed_entry_is_a_miss(cache):
    cache.write_entry("first", b"value")
    assert cache.read_entry("first") == b"value"
    data = Path(cache.directory, "first").read_bytes()
    for key, content in (("first", b""), ("first", data[:-1]), ("first", data[:-1] + b"x"), ("second", data)):
        Path(cache.directory, key).write_bytes(content)
        assert cache.read_entry(key) is None


def test_eviction_keeps_the_most_recently_used_entries(cache):
    for seconds, key in enumerate("abc"):
        cache.write_entry(key, bytes(1000))
        os.utime(Path(cache.directory, key), (seconds, seconds))
    cache.read_entry("a")
    cache.evict_entries(max_bytes=2500)
    assert {path.name for path in Path(cache.directory).iterdir()} == {"a", "c"}


def test_directory_that_is_shared_or_cannot_be_created_is_not_used(cache, caplog):
    Path(cache.directory).chmod(0o770)
    assert open_user_cache("feeders") is None and "mode 700" in caplog.text
    Path(cache.directory).with_name("file").touch()
    assert open_user_cache("file") is None
