import hashlib

import pytest

from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import stream_feeder_blobs
from tdopf.formats.grid.model_blobs import (
    compute_grid_digest,
    compute_model_digest,
    decode_feeder,
    decode_header,
    encode_header,
)
from tdopf.model.grid import Grid


def import_blobs(directory, known_blobs=()):
    known = {blob.name: blob.source_digest for blob in known_blobs}
    return list(stream_feeder_blobs(read_grid_definition(directory), known_source_digests=known, process_count=1))


def test_digest_of_the_blobs_equals_the_digest_of_the_decoded_grid(grid_directory):
    header_blob, blobs = encode_header(read_grid_definition(grid_directory).header), import_blobs(grid_directory)
    grid = Grid(decode_header(header_blob), tuple(decode_feeder(blob.data) for blob in blobs))
    header_digest = hashlib.sha256(header_blob).hexdigest()
    assert compute_grid_digest(grid) == compute_model_digest(header_digest, [blob.digest for blob in blobs])
    assert compute_grid_digest(grid) != compute_grid_digest(Grid(grid.header, grid.feeders[::-1]))


def test_blob_of_another_kind_or_version_is_refused(grid_directory):
    blob = encode_header(read_grid_definition(grid_directory).header)
    with pytest.raises(ValueError, match="not an encoded Feeder"):
        decode_feeder(blob)
    with pytest.raises(ValueError, match="version 99"):
        decode_header(blob[:8] + bytes([99]) + blob[9:])


@pytest.mark.parametrize(
    ("path", "old", "new", "is_same_circuit"),
    [
        ("../feeders/radial.dss", "length=1.5", "length=1.6", False),
        ("der_costs.csv", "diesel,18", "diesel,19", True),
        ("feeders.csv", "radial,2", "radial,10", True),
    ],
)
def test_only_the_changed_feeder_is_imported_again(grid_directory, path, old, new, is_same_circuit):
    before = import_blobs(grid_directory)
    (grid_directory / path).write_text((grid_directory / path).read_text().replace(old, new))
    changed, unchanged = import_blobs(grid_directory, before)
    assert changed.data is not None and changed.digest != before[0].digest
    assert (changed.circuit_digest == before[0].circuit_digest) == is_same_circuit
    assert unchanged.data is None and unchanged.source_digest == before[1].source_digest


def test_shared_file_changes_every_feeder_and_a_comment_changes_none(grid_directory):
    before = import_blobs(grid_directory)
    shared_path = grid_directory.parent / "feeders" / "line_codes.dss"
    shared_path.write_text("! A comment\n" + shared_path.read_text())
    assert all(blob.data is None for blob in import_blobs(grid_directory, before))
    shared_path.write_text(shared_path.read_text().replace("normamps=500", "normamps=510"))
    assert all(blob.data is not None for blob in import_blobs(grid_directory, before))
