"""The reserve that N-1 screening and the export give a unit whose machine runs above its share."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.matpower.reader import read_matpower
from tdopf.formats.matpower.writer import format_matpower
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.local.export import export_matpower
from tdopf.local.solve import solve_grid
from tdopf.model.contingency import Outage, create_operating_point
from tdopf.model.element_index import index_grid
from tdopf.model.ramps import remove_ramp_limits
from tdopf.solver.transmission_only import solve_transmission
from testbed.screening import SingleOutageScreener
from tests.formats.powsybl.test_cgmes_generators import create_model_with_curve
from tests.formats.powsybl.test_cgmes_terminal_limits import create_limited_unit
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.transmission_networks import create_network, replace_generator_fields
from tests.verification.test_transmission_check import check_solution

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("rows", ["", "gen.G3,180\ngen.G4,0\n"])
def test_reserve_stays_within_the_maximum_of_the_unit(tmp_path, rows):
    """G1 has 50 MW and the unit 200 MW, so only the outage of G2 leaves less than the load of 300 MW."""
    (tmp_path / "model.zip").write_bytes(create_limited_unit(500, limits_mw=(0, 200)).build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    header = replace(grid.header, settings=replace(grid.header.settings, generator_ramp_mw=np.full(4, 10.0)))
    table = f"element,measured_p_mw,p_mw\ngen.G1,,50\ngen.G2,,110\n{rows}".encode()
    forecast = parse_forecast(table, index_grid(replace(grid, header=header)))
    solution = solve_transmission(forecast.transmission).solution
    screener = SingleOutageScreener(create_operating_point(header, remove_ramp_limits(forecast), solution))
    bounds_mw = [
        [each.bound for each in screener.screen_outage(Outage(True, row)).violations if each.limit == "p_max"]
        for row in range(4)
    ]
    assert bounds_mw == [[], [pytest.approx(250)], [], []]


def test_export_contains_the_setpoints_within_the_unit_and_the_curve(tmp_path):
    points = [(0, 100), (100, 90), (200, 10)]
    model = create_model_with_curve((60, 200), points)
    model.add_machine("G4", "A", unit="UNIT_G3")
    model.update("LOAD", {"q": 280})
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    forecast = parse_forecast(b"element,cost_per_mwh,p_mw\ngen.G3,1,130\n", index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1)
    (tmp_path / "case.m").write_text(export_matpower(grid.header, forecast.transmission, files))
    network = read_matpower(tmp_path / "case.m")
    assert check_solution(network, decode_transmission_solution(grid.header, files)).violations == []
    generators = network.generators
    assert generators.p_min_mw[2:].sum() >= 60 - 1e-9 and generators.p_max_mw[2:].sum() == pytest.approx(200)
    p_mw, curve = np.linspace(generators.p_min_mw[2], generators.p_max_mw[2]), generators.capability_curve[2]
    assert (np.interp(p_mw, curve[:2], curve[3::2]) <= np.interp(p_mw, *np.transpose(points)) + 1e-9).all()


@pytest.mark.parametrize("q_mvar", [0, 16])
def test_export_of_a_curve_without_a_reactive_range_contains_the_setpoint(tmp_path, q_mvar):
    network = replace_generator_fields(
        create_network(), curve_points={2: np.array([[0.0, 0, 0], [160, q_mvar, q_mvar]])}
    )
    solution = solve_transmission(network).solution
    (tmp_path / "case.m").write_text(format_matpower(network, "case", solution))
    assert check_solution(read_matpower(tmp_path / "case.m"), solution).violations == []
