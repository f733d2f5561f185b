"""Capability curves beyond a machine's range in the model."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.element_index import index_grid
from tdopf.model.ramps import apply_ramp_limits
from tests.formats.powsybl.test_cgmes_generators import create_model_with_curve
from tests.formats.powsybl.test_cgmes_terminal_limits import compute_ramped_ranges
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.generator_ranges import compute_reactive_maximum

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

POINTS = [(-200, 0), (-100, 90), (0, 100), (100, 90), (200, 0)]


def test_machine_with_a_curve_keeps_its_ramp_limit_above_its_share(tmp_path):
    model = create_model_with_curve((0, 200), [(0, 100), (200, 60)])
    model.add_machine("G4", "B", unit="UNIT_G3")
    assert compute_ramped_ranges(tmp_path, model, "gen.G3,150\ngen.G4,0") == pytest.approx([140, 0, 160, 10])


def test_share_beyond_a_curve_goes_to_the_other_machine(tmp_path):
    model = create_model_with_curve((0, 200), [(0, 100), (40, 60)])
    model.add_machine("G4", "B", unit="UNIT_G3")
    assert compute_ramped_ranges(tmp_path, model, "gen.G3,40\ngen.G4,150") == pytest.approx([30, 140, 40, 160])


@pytest.mark.parametrize(
    ("unit_mw", "rows", "origins_mw", "expected_mw"),
    [
        ((0, 200), "gen.G3,150\ngen.G4,0", (np.nan, np.nan), (140, 160)),
        ((0, 200), "gen.G4,0", (150, np.nan), (140, 160)),
        ((0, 200), "gen.G4,0", (50, np.nan), (40, 60)),
        ((-200, 200), "", (-150, 0), (-160, -140)),
        ((0, 200), "gen.G4,,false", (150, 0), (140, 160)),
        ((0, 200), "gen.G4,,false", (np.nan, np.nan), (0, 200)),
        ((120, 200), "gen.G4,,false", (np.nan, np.nan), (120, 200)),
        ((0, 100), "gen.G3,,,190", (150,), (140, 160)),
        ((0, 100), "gen.G3,,,190", (95,), (85, 105)),
    ],
)
def test_reactive_limits_follow_the_curve_in_the_ramp_window(tmp_path, unit_mw, rows, origins_mw, expected_mw):
    model = create_model_with_curve(unit_mw, POINTS)
    if len(origins_mw) > 1:
        model.add_machine("G4", "B", unit_mw, "UNIT_G3")
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    origin_mw = np.array([np.nan, np.nan, *origins_mw])
    settings = replace(grid.header.settings, generator_ramp_mw=np.full(len(origin_mw), 10.0))
    grid = replace(grid, header=replace(grid.header, settings=settings))
    forecast = parse_forecast(f"element,measured_p_mw,in_service,p_mw\n{rows}\n".encode(), index_grid(grid))
    generators = apply_ramp_limits(forecast, grid.header, origin_mw).transmission.generators
    assert (generators.p_min_mw[2], generators.p_max_mw[2]) == pytest.approx(expected_mw)
    q_max_mvar = compute_reactive_maximum(generators, 2, expected_mw)
    assert q_max_mvar == pytest.approx(np.interp(expected_mw, *np.transpose(POINTS)))


def test_available_power_above_the_model_follows_a_corner_of_the_curve(tmp_path):
    model = create_model_with_curve((0, 160), [(0, 150), (160, 120), (190, 60), (200, 0)])
    assert apply_forecast(model, tmp_path, "element,p_mw\ngen.G3,190\n").generators.p_max_mw[2] == 190


def test_machine_with_a_nonconvex_curve_keeps_its_ramp_limit(tmp_path):
    model = create_model_with_curve((0, 160), [(-150, 40), (0, 100), (100, 20), (200, 20)])
    model.add_machine("G4", "B")
    p_min_mw, *_ = compute_ramped_ranges(tmp_path, model, "gen.G3,155,,")
    assert p_min_mw >= 145 - 1e-6
