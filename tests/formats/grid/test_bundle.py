import io
import random
import shutil
import tarfile
from contextlib import suppress

import pyarrow as pa
import pytest

from tdopf.formats.grid import bundle as grid_bundle
from tdopf.formats.grid.bundle import pack_grid_bundle, unpack_grid_bundle
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import stream_feeder_blobs
from tdopf.formats.opendss.script import ModelLocation, read_script
from tdopf.model.errors import InputError
from testbed.grids import SMALL_TRANSMISSION


def encode_archive(files, member_type=tarfile.REGTYPE):
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for name, data in files.items():
            member = tarfile.TarInfo(name)
            member.size, member.type, member.linkname = len(data), member_type, "../outside"
            archive.addfile(member, io.BytesIO(data))
    return buffer.getvalue()


def unpack_archive(directory, archive):
    (directory / "bundle").write_bytes(pa.compress(archive, "zstd", asbytes=True))
    return unpack_grid_bundle(directory / "bundle", directory / "output")


def test_bundle_gives_the_same_blobs_without_the_source_files(grid_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(grid_bundle, "_FRAME_BYTES", 1024)
    monkeypatch.setattr(grid_bundle, "_BUFFER_BYTES", 1024)
    feeders = grid_directory / "feeders.csv"
    feeders.write_text(feeders.read_text().replace("../feeders/radial", f"{grid_directory.parent}/FEEDERS/radial"))
    expected = list(stream_feeder_blobs(read_grid_definition(grid_directory), process_count=1))
    assert pack_grid_bundle(grid_directory, tmp_path / "bundle") == "small"
    shutil.rmtree(grid_directory.parent)
    root = tmp_path / "output"
    definition = read_grid_definition(unpack_grid_bundle(tmp_path / "bundle", root), root=root)
    assert list(stream_feeder_blobs(definition, process_count=1)) == expected
    assert {path.stem for path in root.rglob("*.dss")} == {"radial", "regulators", "line_codes"}


def test_packing_reports_a_missing_file_with_its_feeder(grid_directory, tmp_path):
    (grid_directory.parent / "feeders" / "line_codes.dss").unlink()
    with pytest.raises(InputError, match=r"feeder 'radial': .*radial.dss, line 4: file 'line_codes.dss'"):
        pack_grid_bundle(grid_directory, tmp_path / "bundle")


def test_plain_archive_of_a_directory_is_accepted(tmp_path):
    files = {"./grid.toml": b'name = "plain"\ntransmission = "case.m"', "./case.m": SMALL_TRANSMISSION.read_bytes()}
    path = unpack_archive(tmp_path, encode_archive(files))
    assert read_grid_definition(path, root=tmp_path / "output").header.name == "plain"


@pytest.mark.parametrize("reference", ["../case.m", "{directory}/case.m"])
def test_uploaded_grid_cannot_reference_a_file_outside_the_bundle(tmp_path, reference):
    shutil.copy(SMALL_TRANSMISSION, tmp_path / "case.m")
    configuration = f'name = "a"\ntransmission = "{reference.format(directory=tmp_path)}"'
    path = unpack_archive(tmp_path, encode_archive({"grid.toml": configuration.encode()}))
    with pytest.raises(InputError, match="was not found"):
        read_grid_definition(path, root=tmp_path / "output")


@pytest.mark.parametrize("name", ["../outside", "a/../../outside", "{directory}/outside", "a/" * 100 + "b"])
def test_member_with_an_invalid_path_is_refused(tmp_path, name):
    with pytest.raises(InputError, match="invalid path"):
        unpack_archive(tmp_path, encode_archive({name.format(directory=tmp_path): b"text"}))
    assert not (tmp_path / "outside").exists()


@pytest.mark.parametrize("member_type", [tarfile.SYMTYPE, tarfile.LNKTYPE, tarfile.FIFOTYPE])
def test_special_member_is_refused(tmp_path, member_type):
    with pytest.raises(InputError, match="not a regular file"):
        unpack_archive(tmp_path, encode_archive({"link": b""}, member_type))


@pytest.mark.parametrize(
    ("limit", "value"), [("MAX_BUNDLE_BYTES", 10), ("MAX_UNPACKED_BYTES", 1500), ("MAX_MEMBER_COUNT", 1)]
)
def test_bundle_above_a_limit_is_refused(tmp_path, monkeypatch, limit, value):
    monkeypatch.setattr(grid_bundle, limit, value)
    with pytest.raises(InputError, match="limit"):
        unpack_archive(tmp_path, encode_archive({"first": bytes(1000), "second": bytes(1000)}))
    assert not (tmp_path / "output" / "second").exists()


def test_oversized_header_is_refused(tmp_path):
    with pytest.raises(InputError, match="a header in the bundle exceeds"):
        unpack_archive(tmp_path, encode_archive({"x" * 1_000_000: b""}))


def test_data_that_is_not_a_bundle_is_refused(tmp_path):
    (tmp_path / "bundle").write_text("not a bundle")
    with pytest.raises(InputError, match="cannot be unpacked"):
        unpack_grid_bundle(tmp_path / "bundle", tmp_path / "output")


def test_mutated_archive_is_unpacked_or_refused(tmp_path):
    original = encode_archive({".tdopf-bundle": b"/a/grid.toml", "é" * 80: b"text", "a/grid.toml": b"text"})
    generator = random.Random(1)
    unpacked_count = 0
    for _ in range(300):
        mutated = bytearray(original[: generator.choice([len(original), generator.randrange(1, 5000)])])
        mutated[generator.randrange(min(len(mutated), 4096))] = generator.randrange(256)
        with suppress(InputError):
            assert unpack_archive(tmp_path, mutated).is_relative_to(tmp_path / "output")
            unpacked_count += 1
        shutil.rmtree(tmp_path / "output")
    assert 0 < unpacked_count < 300


def test_directory_without_a_packed_file_still_resolves_relative_paths(grid_directory, tmp_path):
    feeder_directory = grid_directory.parent / "feeders"
    (feeder_directory / "results").mkdir()
    (feeder_directory / "more.dss").write_text("New Load.more bus1=sourcebus kw=1\n")
    with (feeder_directory / "radial.dss").open("a") as file:
        file.write("\nSet DataPath=results\nRedirect ..\\more.dss\n")
    pack_grid_bundle(grid_directory, tmp_path / "bundle", process_count=1)
    root = tmp_path / "unpacked"
    definition = read_grid_definition(unpack_grid_bundle(tmp_path / "bundle", root), root=root)
    script = read_script(ModelLocation(definition.feeders[0].tree, definition.feeders[0].model_path))
    assert "load.more" in script.list_defined_names()
