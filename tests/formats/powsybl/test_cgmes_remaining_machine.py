"""The maximum of a unit's remaining machine, without ramp limits."""

import pytest

from tests.formats.powsybl.test_cgmes_generators import create_model_with_curve
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.generator_ranges import compute_total_range

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize(
    ("points", "cells"), [([(0, 100), (100, 90), (200, 50)], "false,"), ([(0, 100), (200, 100)], ",0")]
)
def test_remaining_machine_gets_the_maximum_of_its_unit(tmp_path, points, cells):
    model = create_model_with_curve((0, 200), points)
    model.add_machine("G4", "B", unit="UNIT_G3")
    generators = apply_forecast(model, tmp_path, f"element,in_service,p_mw\ngen.G4,{cells}\n").generators
    assert compute_total_range(generators, [2])[1] == pytest.approx(200)


def test_scale_does_not_multiply_the_limit_of_a_terminal(tmp_path):
    model = create_model_with_curve((0, 200), [(0, 100), (200, 100)])
    model.add_machine("G4", "B", unit="UNIT_G3")
    model.add_limit("G4_T1", 110, "ActivePowerLimit")
    generators = apply_forecast(model, tmp_path, "element,scale\ngen.*,0.8\n").generators
    assert compute_total_range(generators, [3]) == pytest.approx([0, 110])
