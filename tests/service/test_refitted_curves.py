"""The screening and export of a machine that ramps from a published output above its share of a unit."""

import pytest

from tdopf.formats.matpower.reader import parse_matpower
from testbed.service import publish_forecast
from tests.formats.powsybl.test_cgmes_generators import create_model_with_curve

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl")


def test_screening_and_export_use_the_limits_of_the_solve(client, tmp_path):
    pytest.importorskip("pypowsybl")
    model, grid = create_model_with_curve((0, 200), [(0, 100), (100, 90), (200, 20)]), "refitted-curve"
    model.add_machine("G4", "B", unit="UNIT_G3")
    model.update("G4", {"minQ": -10, "maxQ": 10}, "EQ")
    model.update("LOAD", {"q": 160})
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,50\nG3,10\nG4,90\n")
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.3,10\ngen.4,10\n")
    (tmp_path / "grid.toml").write_text(
        f'name = "{grid}"\ntransmission = "model.zip"\ngenerator_costs = "costs.csv"\ngenerator_ramps = "ramps.csv"\n'
    )
    client.add_grid(tmp_path)
    try:
        client.update_policy(grid, screens_contingencies=True)
        publish_forecast(client, grid, 0, b"element,measured_p_mw\ngen.3,180\ngen.4,0\n")
        result = publish_forecast(client, grid, 1, b"element,scale\nbus.*,1\n")
        statuses = {row.outage: row.status for row in result.get_contingencies(wait=60).outages}
        assert statuses.get("gen.2") == "not_converged"
        assert parse_matpower(result.export_matpower(), "export").generators.p_max_mw[2] > 190
    finally:
        client.delete_grid(grid)
