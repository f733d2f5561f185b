"""The reserve that N-1 screening gives a unit whose machine runs above its share."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.contingency import create_operating_point
from tdopf.model.element_index import index_grid
from tdopf.model.ramps import remove_ramp_limits
from tests.formats.powsybl.test_cgmes_terminal_limits import create_limited_unit
from tests.formats.powsybl.test_powsybl import write_grid

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other machine keeps its whole share")
@pytest.mark.parametrize("rows", ["", "gen.G3,180\ngen.G4,0\n"])
def test_reserve_stays_within_the_maximum_of_the_unit(tmp_path, rows):
    (tmp_path / "model.zip").write_bytes(create_limited_unit(500, limits_mw=(0, 200)).build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    header = replace(grid.header, settings=replace(grid.header.settings, generator_ramp_mw=np.full(4, 10.0)))
    forecast = parse_forecast(f"element,measured_p_mw\n{rows}".encode(), index_grid(replace(grid, header=header)))
    solution = SimpleNamespace(boundary_p_mw=[], boundary_q_mvar=[], generator_p_mw=np.array([3.0, 107, 190, 0]))
    point = create_operating_point(header, remove_ramp_limits(forecast), solution)
    assert point.network.generators.p_max_mw[2:].sum() == pytest.approx(200)
