"""The known issues of CGMES models. Each test asserts the right behaviour."""

from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.model_blobs import decode_header, encode_header
from tdopf.model.element_index import index_grid
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored model does not show that it was misread")
def test_version_3_model_keeps_the_schedule_of_an_equivalent(tmp_path):
    model = CgmesModel()
    model.add_injection("EQUIVALENT", "A", -40)
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    network = grid.header.transmission
    network = replace(network, generators=replace(network.generators, is_scheduled=None))
    blob = encode_header(replace(grid.header, transmission=network))
    index = index_grid(replace(grid, header=decode_header(blob[:8] + bytes([3]) + blob[9:])))
    assert parse_forecast(b"element,scale\ngen.*,0.8\n", index).transmission.generators.p_max_mw[0] == 40
