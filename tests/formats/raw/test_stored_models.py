"""RAW models that an earlier release stored."""

from dataclasses import replace

import pytest

from tdopf.formats.grid.model_blobs import decode_header, encode_header
from tests.formats.raw.test_class_rows import THREE_WINDINGS
from tests.formats.raw.test_raw_grids import read_raw_grid
from tests.support.raw_files import format_raw_text


@pytest.mark.parametrize(("transformer", "expected"), [(THREE_WINDINGS, [False, False, False, True]), ("", None)])
def test_version_3_header_gains_its_internal_buses(tmp_path, transformer, expected):
    header = read_raw_grid(tmp_path, format_raw_text(transformer=transformer)).header
    network = replace(header.transmission, buses=replace(header.transmission.buses, is_internal=None))
    blob = encode_header(replace(header, transmission=network))
    flags = decode_header(blob[:8] + bytes([3]) + blob[9:]).transmission.buses.is_internal
    assert (flags if flags is None else flags.tolist()) == expected


@pytest.mark.parametrize(("labels", "expected"), [(None, [False, False, False, True]), ((), None)])
def test_version_3_header_has_assigned_numbers_only_with_labels(tmp_path, labels, expected):
    header = read_raw_grid(tmp_path, format_raw_text(transformer=THREE_WINDINGS)).header
    network = replace(header.transmission, buses=replace(header.transmission.buses, is_assigned=None))
    labels = header.generator_labels if labels is None else labels
    blob = encode_header(replace(header, transmission=network, generator_labels=labels))
    flags = decode_header(blob[:8] + bytes([3]) + blob[9:]).transmission.buses.is_assigned
    assert (flags if flags is None else flags.tolist()) == expected
