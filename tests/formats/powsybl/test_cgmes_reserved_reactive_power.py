"""A permanent limit that cannot bind leaves a machine its whole capability curve."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tdopf.solver.transmission_only import solve_transmission
from tests.formats.powsybl.test_cgmes_generators import create_model_with_curve
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.formats.powsybl.test_powsybl import write_grid

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize(
    ("target", "class_name"),
    [("G3_T1", "CurrentLimit"), ("G3_T1", "ActivePowerLimit"), ("UNIT_G3", "ApparentPowerLimit")],
)
def test_machine_above_its_share_has_the_reactive_power_of_its_curve(tmp_path, target, class_name):
    model = create_model_with_curve((0, 200), [(0, 0), (200, 100)])
    model.add_machine("G4", "B", unit="UNIT_G3")
    model.add_limit(target, 5000, class_name)
    model.update("LOAD", {"q": 270})
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    assert solve_grid(grid, parse_forecast(b"element,in_service\ngen.G4,false\n", index_grid(grid)), process_count=1)


@pytest.mark.parametrize(
    ("target", "limit_mva", "expected_mw", "expected_mvar"),
    [("G3_T1", 80 * 5**0.5, 160, 80), ("UNIT_G3", 40 * 41**0.5, 200, 60)],  # G4 has 100 Mvar.
)
def test_ranges_fill_a_limit_that_binds(tmp_path, target, limit_mva, expected_mw, expected_mvar):
    model = create_model_with_curve((0, 200), [(0, 0), (200, 100)])
    model.add_machine("G4", "B", unit="UNIT_G3")
    model.add_limit(target, limit_mva, "ApparentPowerLimit")
    generators = apply_forecast(model, tmp_path, "element,scale\n").generators
    actual = generators.p_max_mw[2], -generators.q_min_mvar[2], generators.q_max_mvar[2]
    assert actual == pytest.approx((expected_mw, expected_mvar, expected_mvar))


def test_scale_applies_to_the_share_beside_a_stated_power(tmp_path):
    model = create_model_with_curve((0, 200), [(0, 0), (200, 100)])
    model.add_machine("G4", "B", unit="UNIT_G3")
    generators = apply_forecast(model, tmp_path, "element,scale,p_mw\ngen.G3,0.2,\ngen.G4,,100\n").generators
    assert generators.p_max_mw[2:] == pytest.approx([20, 100])


def test_machine_without_reactive_margin_stays_on_its_curve(tmp_path):
    model = create_model_with_curve((0, 200), [(0, 0), (100, 0), (200, 60)])
    model.update("POINT2", {"y2value": -60}, "EQ")
    model.add_machine("G4", "B", unit="UNIT_G3")
    model.add_limit("UNIT_G3", 180, "ApparentPowerLimit")
    network = apply_forecast(model, tmp_path, "element,cost_per_mwh\ngen.*,50\ngen.G3,1\n")
    assert solve_transmission(network).solution.generator_p_mw[2] == pytest.approx(100, abs=0.01)
