"""A grid's files are read, and uploaded, only from its own directories."""

import shutil

import pytest

from tdopf.formats.grid.bundle import pack_grid_bundle, unpack_grid_bundle
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import read_grid_directory, stream_feeder_blobs
from tdopf.model.errors import InputError
from testbed.grids import SMALL_TRANSMISSION, write_grid_directory
from tests.support.opendss import write_model

CURVE = "0,1\n1,1\n"


def write_grid(tmp_path, commands="", **settings):
    """The grid is in ``grid``, its model in ``models``, and nothing names ``private``."""
    for name in ("grid", "models", "private", "grid-private"):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / "curve.csv").write_text(CURVE)
    (tmp_path / "private" / "values.txt").write_text("1\n1\n")
    (tmp_path / "private" / "values.bin").write_bytes(bytes(32))
    (tmp_path / "private" / "notes.txt").write_text("! Only a comment.\n")
    write_model(tmp_path / "models", commands.format(tmp_path))
    rows = [{"feeder": "f", "bus": 2, "model": "../models/master.dss"}]
    return write_grid_directory(tmp_path / "grid", feeder_rows=rows, **settings)


def assert_refused(directory, pattern):
    """``grid add`` packs a bundle, and the other commands read the directory."""
    with pytest.raises(InputError, match=f"{pattern}.* outside the directories.* data_roots") as packing:
        pack_grid_bundle(directory, directory.parent / "bundle", process_count=1)
    with pytest.raises(InputError) as reading:
        read_grid_directory(directory, process_count=1)
    assert reading.value.problems == packing.value.problems


def assert_imported_from_bundle(directory):
    bundle_path, root = directory.parent / "bundle", directory.parent / "unpacked"
    pack_grid_bundle(directory, bundle_path, process_count=1)
    definition = read_grid_definition(unpack_grid_bundle(bundle_path, root), root=root)
    assert [blob.name for blob in stream_feeder_blobs(definition, process_count=1)] == ["f"]


@pytest.mark.parametrize(
    ("commands", "name"),
    [
        ("New XYCurve.c npts=2 csvfile=../private/curve.csv", "curve.csv"),
        ("New XYCurve.c npts=2 csvfile=../grid-private/curve.csv", "curve.csv"),
        ("New XYCurve.c npts=2 csv={}/private/curve.csv", "curve.csv"),
        (r"New XYCurve.c npts=2 dblfile=..\PRIVATE\values.bin", "values.bin"),
        ("New XYCurve.c npts=2 yarray=(file=../private/values.txt)", "values.txt"),
        ("New LoadShape.s npts=2 useactual=yes mult=(sngfile=../private/values.bin)", "values.bin"),
        ("CD ../private\nNew XYCurve.c npts=2 csvfile=curve.csv", "curve.csv"),
        ("Set DataPath=../private\nNew XYCurve.c npts=2 csvfile=curve.csv", "curve.csv"),
        ("Redirect ../private/notes.txt", "notes.txt"),
        ("Compile ../private/values.txt", "values.txt"),
    ],
)
def test_reference_to_another_directory_is_refused_with_its_line(tmp_path, commands, name):
    assert_refused(write_grid(tmp_path, commands), rf"master\.dss, line [45]: \S+private/{name}")


@pytest.mark.parametrize(
    ("link", "target", "commands"),
    [
        ("linked.csv", "private/curve.csv", "New XYCurve.c npts=2 csvfile=linked.csv"),
        ("linked", "private", "New XYCurve.c npts=2 csvfile=linked/curve.csv"),
        ("linked.dss", "private/notes.txt", "Redirect linked.dss"),
    ],
)
def test_symbolic_link_to_another_directory_is_refused(tmp_path, link, target, commands):
    directory = write_grid(tmp_path, commands)
    (tmp_path / "models" / link).symlink_to(tmp_path / target)
    assert_refused(directory, rf"models/{link}\S* leads to \S+/{target}")


@pytest.mark.parametrize("is_link", [False, True])
@pytest.mark.parametrize("name", ["network.m", "feeders.csv"])
def test_transmission_model_or_table_that_the_grid_names_may_be_anywhere(tmp_path, name, is_link):
    directory = write_grid(tmp_path, transmission="network.m")
    shutil.copyfile(SMALL_TRANSMISSION, directory / "network.m")
    configuration, path = (directory / "grid.toml").read_text(), shutil.move(directory / name, tmp_path / "private")
    if is_link:
        (directory / name).symlink_to(path)
    else:
        configuration = configuration.replace(name, f"../private/{name}")
    (directory / "grid.toml").write_text(configuration)
    assert_imported_from_bundle(directory)


@pytest.mark.parametrize(
    ("commands", "data_roots"),
    [
        ("New XYCurve.c npts=2 csvfile=curve.csv", []),
        ("New XYCurve.c npts=2 csvfile=../grid/curve.csv", []),
        ("New XYCurve.c npts=2 csvfile=../private/curve.csv\nRedirect ../private/codes.dss", []),
        ("New LoadShape.s npts=2 mult=(file=../private/values.txt)", []),  # A snapshot does not read it.
        ("New XYCurve.c npts=2 csvfile=../private/curve.csv", ["../private", "../grid-private"]),
    ],
)
def test_file_in_a_readable_directory_is_imported(tmp_path, commands, data_roots):
    directory = write_grid(tmp_path, commands, data_roots=data_roots)
    (tmp_path / "private" / "codes.dss").write_text("New LineCode.c\n")
    assert_imported_from_bundle(directory)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="public models redirect to outside scripts")
def test_model_cannot_open_another_directory_through_one_of_its_scripts(tmp_path):
    directory = write_grid(tmp_path, "Redirect ../private/codes.dss\nNew XYCurve.c npts=2 csvfile=../private/curve.csv")
    (tmp_path / "private" / "codes.dss").write_text("New LineCode.c\n")
    assert_refused(directory, "private")


def test_missing_root_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"grid\.toml: data_roots: file '\.\./profiles' was not found"):
        read_grid_definition(write_grid(tmp_path, data_roots=["../profiles"]))
