"""The minimum of a unit with a derated machine."""

import pytest

from tests.formats.powsybl.test_cgmes_terminal_limits import create_limited_unit
from tests.formats.powsybl.test_cgmes_topology import apply_forecast

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("cells", ["0,", ",0", "10,"])
def test_unit_keeps_its_minimum_with_a_derated_machine(tmp_path, cells):
    model = create_limited_unit(500, limits_mw=(60, 200))
    generators = apply_forecast(model, tmp_path, f"element,p_mw,scale\ngen.G4,{cells}\n").generators
    assert generators.p_min_mw[2:].sum() == pytest.approx(60)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a derated machine's share of the maximum is not moved")
def test_unit_keeps_a_minimum_above_the_remaining_share_of_its_maximum(tmp_path):
    model = create_limited_unit(500, limits_mw=(150, 200))
    generators = apply_forecast(model, tmp_path, "element,p_mw\ngen.G4,0\n").generators
    assert generators.p_min_mw[2:].sum() == pytest.approx(150)
