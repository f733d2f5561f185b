"""Several capability curves with reflex corners."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tdopf.solver.interface import InfeasibleError
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]
CURVES = {
    "G3": [(0, 31), (140, 21), (150, 98), (180, 123), (200, 100)],
    "G4": [(0, 93), (70, 88), (200, 73)],
    "G5": [(0, 107), (90, 62), (110, 26), (120, 140), (200, 130)],
}
TABLE = b"element,p_mw,q_mvar,cost_per_mwh,measured_p_mw\nbus.1000002,540,351,,\ngen.*,,,30,\ngen.G1,,,10,\n"


@pytest.fixture
def grid(tmp_path):
    model = CgmesModel()
    model.update("G1", {"minQ": -1, "maxQ": 1}, "EQ")
    for name, points in CURVES.items():
        model.add_machine(name, "B", (0, 200))
        model.define("ReactiveCapabilityCurve", f"C{name}")
        model.update(name, {"InitialReactiveCapabilityCurve": f"#C{name}"}, "EQ")
        for p_mw, q_mvar in points:
            properties = {"Curve": f"#C{name}", "xvalue": p_mw, "y1value": -q_mvar, "y2value": q_mvar}
            model.define("CurveData", f"{name}_{p_mw}", properties)
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    write_grid(tmp_path, "model.zip")
    (tmp_path / "grid.toml").write_text('generator_ramps = "ramps.csv"\n' + (tmp_path / "grid.toml").read_text())
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.G3,5\ngen.G5,5\n")
    return read_grid_directory(tmp_path, process_count=1)


def test_reactive_load_within_the_curves_is_feasible(grid):
    assert solve_grid(grid, parse_forecast(TABLE, index_grid(grid)), process_count=1)


def test_verdict_names_the_ramp_limits(grid):
    forecast = parse_forecast(TABLE + b"gen.G3,,,,0\ngen.G5,,,,0\n", index_grid(grid))
    with pytest.raises(InfeasibleError, match="ramp limits are the cause"):
        solve_grid(grid, forecast, process_count=1)
