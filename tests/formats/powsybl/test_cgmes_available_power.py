"""The ramp limits of a unit's machine whose available power a forecast states."""

import pytest

from tests.formats.powsybl.test_cgmes_terminal_limits import compute_ramped_ranges, create_limited_unit

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("cells", ["100,", ",0.98"])
@pytest.mark.parametrize(("minimum_mw", "origins_mw"), [(-150, (-140, 0)), (60, (0, 195))])
def test_available_power_does_not_raise_the_minimum(tmp_path, cells, minimum_mw, origins_mw):
    model = create_limited_unit(500, limits_mw=(minimum_mw, 200))
    bounds_mw = compute_ramped_ranges(tmp_path, model, f"gen.G3,{origins_mw[0]},{cells}\ngen.G4,{origins_mw[1]}")
    assert bounds_mw == pytest.approx(origins_mw * 2, abs=10 + 1e-6)
