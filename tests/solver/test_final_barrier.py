"""The final barrier is low enough for a feeder whose duality gap is many times the barrier."""

import pytest

from tests.support.two_bus_grid import read_column, read_summary, read_two_bus_grid, solve_rows

MODEL = """\
New Circuit.f basekv=69 r1=1e-4 x1=0.1 r0=1e-4 x0=0.1
New Line.main bus1=sourcebus bus2=a r1=0.001 x1=0.1 r0=0.001 x0=0.1 c1=0 c0=0 normamps=6000
New Load.a bus1=a kv=69 kw=1000 kvar=0
New Storage.a bus1=a kv=69 kwrated=10000 kva=12000 kwhrated=2000 kwhstored=1055 %reserve=10 %idlingkw=0
Set VoltageBases=[69]
CalcVoltageBases
"""


def test_plan_for_a_later_shortage_is_kept_with_a_large_battery_in_a_small_feeder(tmp_path):
    """The opportunity costs make the objective large and the cost weight small."""
    (tmp_path / "f.dss").write_text(MODEL)
    grid = read_two_bus_grid(
        tmp_path,
        tables={"generator_ramps": "element,ramp_mw\ngen.3,3"},
        feeder_rows=[{"feeder": "f", "bus": 2, "model": "f.dss"}],
        shortage={},
        security={"outages": ["branch.*"]},
    )
    rows = ",gen.3,,49\n5,bus.2,280\n20,bus.2,130\n,storage.a,,,25,f"
    files = solve_rows(grid, f"offset_minutes,element,p_mw,measured_p_mw,cost_per_mwh,feeder\n{rows}")
    assert read_summary(files)["warnings"] == []
    assert read_column(files, "ders", "p_kw") == pytest.approx([-10000], abs=10)
