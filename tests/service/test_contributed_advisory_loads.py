"""A plan believes a contributed advisory load exactly if some result could have it."""

import pytest

from testbed.grids import write_grid_directory
from testbed.service import format_interval, publish_forecast
from tests.support.two_bus_grid import CASE

FEEDER = """New Circuit.f basekv=12.47 bus1=head MVAsc3=20000 MVAsc1=20000
New Line.trunk bus1=head bus2=a r1=0.01 x1=0.02 r0=0.02 x0=0.06 c1=0 c0=0 normamps=90
New Load.a bus1=a kv=12.47 kw=1000 pf=1
{}
Solve
"""
GENERATOR = "New Generator.g bus1=a kv=12.47 kw=30000"
BATTERY = "New Storage.b bus1=a kv=12.47 kva=2000 kwrated=2000 kwhrated=4000 %stored=20"
CURTAILED_PV = "New Line.spur bus1=a bus2=pv normamps=10\nNew PVSystem.p bus1=pv kv=12.47 kva=2000 pmpp=2000"
# gen.1 must fall to 84 MW now to follow the region's own drop.
TABLE = b"offset_minutes,feeder,element,p_mw,measured_p_mw\n,,gen.1,,86\n,,bus.2,90,\n5,,bus.2,81,\n10,,bus.2,81,\n"


@pytest.mark.parametrize(
    ("commands", "shortage", "load_mw", "is_ignored"),
    [
        ("", {}, 20, True),
        ("", {}, 2.5, True),
        ("", {}, 1.9, False),
        (GENERATOR, {}, 20, False),
        (BATTERY, {}, 3.5, False),
        (CURTAILED_PV, {}, 2.05, False),
        ("", {"shortage": {}}, 20, False),
    ],
    ids=["kW as MW", "overload", "within the rating", "generator", "battery", "curtailed PV", "shedding"],
)
def test_plan_ignores_only_a_contributed_load_that_no_dispatch_carries(
    client, tmp_path, commands, shortage, load_mw, is_ignored
):
    (tmp_path / "case.m").write_text(CASE)
    (tmp_path / "f.dss").write_text(FEEDER.format(commands))
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.1,2")
    rows = [{"feeder": "f", "bus": 2, "model": "f.dss"}]
    write_grid_directory(tmp_path, "case.m", rows, generator_ramps="ramps.csv", **shortage)
    grid = client.add_grid(tmp_path).grid.name
    try:
        table = f"offset_minutes,feeder,element,p_mw\n0,f,load.a,1.1\n5,f,load.a,{load_mw}\n"
        client.contribute_rows(grid, table.encode(), format_interval(0))
        result = publish_forecast(client, grid, 0, TABLE)
        assert result.case.contribution_count == 1 and result.summary.look_ahead_minutes
        assert any("cannot carry" in each for each in result.summary.warnings) == is_ignored
        if is_ignored:
            assert result.get_feeder_setpoints("f").p_mw == pytest.approx(1.1, abs=0.01)
            assert result.read_table("generators").p_mw[0] == pytest.approx(84, abs=0.1)
            publish_forecast(client, grid, 1, b"element,p_mw\nbus.2,81.01\n")
    finally:
        client.delete_grid(grid)


@pytest.mark.parametrize(("limits_pu", "is_ignored"), [((0.97, 1.05), False), ((1.05, 0.97), True)])
def test_contributed_load_is_judged_at_the_bus_limits_of_its_own_interval(client, tmp_path, limits_pu, is_ignored):
    """The line's rating carries 1.95 MW only above 1.003 pu."""
    (tmp_path / "case.m").write_text(CASE)
    (tmp_path / "f.dss").write_text(FEEDER.format(""))
    write_grid_directory(tmp_path, "case.m", [{"feeder": "f", "bus": 2, "model": "f.dss"}])
    grid = client.add_grid(tmp_path).grid.name
    try:
        rows = b"offset_minutes,feeder,element,p_mw\n0,f,load.a,1.1\n5,f,load.a,1.95\n"
        client.contribute_rows(grid, rows, format_interval(0))
        table = "offset_minutes,element,voltage_max_pu\n0,bus.2,{}\n5,bus.2,{}\n".format(*limits_pu)
        result = publish_forecast(client, grid, 0, table.encode())
        assert any("cannot carry" in each for each in result.summary.warnings) == is_ignored
    finally:
        client.delete_grid(grid)
