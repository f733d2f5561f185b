"""The minimum of a unit with a derated machine."""

from dataclasses import replace

import pytest

from tdopf.model.unit_ranges import list_unit_ranges
from tests.formats.powsybl.test_cgmes_terminal_limits import create_limited_unit
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel
from tests.support.generator_ranges import compute_total_range

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("cells", ["0,", ",0", "10,"])
def test_unit_keeps_its_minimum_with_a_derated_machine(tmp_path, cells):
    model = create_limited_unit(500, limits_mw=(60, 200))
    generators = apply_forecast(model, tmp_path, f"element,p_mw,scale\ngen.G4,{cells}\n").generators
    assert compute_total_range(generators, [2, 3])[0] == pytest.approx(60)


def test_unit_keeps_a_minimum_above_the_remaining_share_of_its_maximum(tmp_path):
    model = create_limited_unit(500, limits_mw=(150, 200))
    generators = apply_forecast(model, tmp_path, "element,p_mw\ngen.G4,0\n").generators
    assert compute_total_range(generators, [2, 3])[0] == pytest.approx(150)


def test_unit_keeps_its_minimum_if_a_terminal_limits_one_of_the_remaining_machines(tmp_path):
    model = create_limited_unit(500, limits_mw=(180, 210))
    model.add_machine("G5", "B", unit="PLANT")
    model.add_limit("G3_T1", 75, "ActivePowerLimit")
    generators = apply_forecast(model, tmp_path, "element,in_service\ngen.G5,false\n").generators
    assert compute_total_range(generators, [2, 3]) == pytest.approx([180, 210])
    assert generators.p_max_mw[2] == 75


@pytest.mark.parametrize(("rows", "expected_mw"), [("gen.G3,150", 200), ("gen.G3,150\ngen.G4,120", 270)])
def test_unit_exceeds_its_maximum_only_if_the_stated_powers_do(tmp_path, rows, expected_mw):
    generators = apply_forecast(create_limited_unit(500), tmp_path, f"element,p_mw\n{rows}\n").generators
    assert compute_total_range(generators, [2, 3]) == pytest.approx([0, expected_mw])


@pytest.mark.parametrize(("second_node", "expected_mw"), [("C", [0, 0]), ("B", [60, 200])])
def test_machine_of_a_unit_with_a_minimum_stops_in_an_island_without_load(tmp_path, second_node, expected_mw):
    model = CgmesModel()
    model.add_line("L2", "B", "C")
    model.add_machine("G3", "C", (60, 200), "PLANT")
    model.add_machine("G4", second_node, unit="PLANT")
    generators = apply_forecast(model, tmp_path, "element,in_service\nbranch.L2,false\n").generators
    assert not generators.in_service[2]
    assert (
        compute_total_range(replace(generators, unit_ranges=tuple(list_unit_ranges(generators))), [2, 3]) == expected_mw
    )
