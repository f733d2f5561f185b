"""A load of model 4 has a power flow on each side of vminpu, and only the upper one meets the limits."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from testbed.grids import write_grid_directory
from tests.solver.test_degraded_results import set_limits

CASE = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 69 1 1.05 1; 2 1 10 0 0 0 1 1 0 69 1 1.05 1];
mpc.gen = [1 0 0 100 -100 1 100 1 100 0];
mpc.branch = [1 2 0.001 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""
FEEDER = """New Circuit.x basekv=12.47 mvasc3=1e4 mvasc1=1e4
New Transformer.reg phases=3 buses=[sourcebus b0] kvs=[12.47 12.47] kvas=[20000 20000] xhl=1
New Line.l1 bus1=b0 bus2=b1 r1=.2 x1=.9 r0=.5 x0=1.5 c1=0 c0=0 length=0.550 normamps=900
New Load.d110 bus1=b1.1 phases=1 kv=6.93 kw=351.0 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d111 bus1=b1.1 phases=1 kv=6.93 kw=106.9 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Load.d120 bus1=b1.2.3 conn=delta phases=1 kv=12.47 kw=133.9 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d130 bus1=b1.3 phases=1 kv=7.1996 kw=378.1 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d131 bus1=b1.3.1 conn=delta phases=1 kv=12.47 kw=99.1 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New PVSystem.p1 bus1=b1 kv=12.47 kva=900 pmpp=800
New Capacitor.c1 bus1=b1 kv=12.47 kvar=600
New CapControl.c1 capacitor=c1 element=line.l1 type=voltage ptratio=60 on=110 off=135
New Line.l2 bus1=b0 bus2=b2 r1=.2 x1=.9 r0=.5 x0=1.5 c1=0 c0=0 length=0.545 normamps=900
New Load.d210 bus1=b2.1 phases=1 kv=7.3 kw=56.8 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Load.d220 bus1=b2.2.3 conn=delta phases=1 kv=12.47 kw=265.1 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d221 bus1=b2.2 phases=1 kv=7.2 kw=67.3 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d230 bus1=b2.3 phases=1 kv=7.2 kw=96.4 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Load.d231 bus1=b2.3 phases=1 kv=7.1996 kw=143.1 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New PVSystem.p2 bus1=b2 kv=12.47 kva=900 pmpp=800
New Line.l3 bus1=b1 bus2=b3 r1=.2 x1=.9 r0=.5 x0=1.5 c1=0 c0=0 length=1.080 normamps=900
New Load.d310 bus1=b3.1 phases=1 kv=6.93 kw=341.1 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Load.d311 bus1=b3.1 phases=1 kv=7.3 kw=228.9 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Load.d320 bus1=b3.2 phases=1 kv=7.3 kw=329.1 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Load.d330 bus1=b3.3 phases=1 kv=6.93 kw=197.7 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d331 bus1=b3.3 phases=1 kv=7.3 kw=39.0 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Capacitor.c3 bus1=b3 kv=12.47 kvar=600
New CapControl.c3 capacitor=c3 element=line.l3 type=voltage ptratio=60 on=110 off=135
New Line.l4 bus1=b3 bus2=b4 r1=.2 x1=.9 r0=.5 x0=1.5 c1=0 c0=0 length=0.880 normamps=900
New Load.d410 bus1=b4.1.2 conn=delta phases=1 kv=12.47 kw=125.9 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d411 bus1=b4.1 phases=1 kv=7.2 kw=256.6 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Load.d420 bus1=b4.2 phases=1 kv=7.1996 kw=215.3 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Load.d430 bus1=b4.3 phases=1 kv=7.2 kw=118.2 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d431 bus1=b4.3 phases=1 kv=7.3 kw=154.7 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Line.l5 bus1=b3 bus2=b5 r1=.2 x1=.9 r0=.5 x0=1.5 c1=0 c0=0 length=1.063 normamps=900
New Load.d510 bus1=b5.1 phases=1 kv=7.2 kw=219.3 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Load.d511 bus1=b5.1 phases=1 kv=7.1996 kw=344.1 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d520 bus1=b5.2 phases=1 kv=7.3 kw=250.0 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Load.d521 bus1=b5.2 phases=1 kv=7.1996 kw=187.9 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Load.d530 bus1=b5.3 phases=1 kv=7.1996 kw=172.1 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Capacitor.c5 bus1=b5 kv=12.47 kvar=600
New CapControl.c5 capacitor=c5 element=line.l5 type=voltage ptratio=60 on=110 off=135
New Line.l6 bus1=b5 bus2=b6 r1=.2 x1=.9 r0=.5 x0=1.5 c1=0 c0=0 length=0.928 normamps=900
New Load.d610 bus1=b6.1 phases=1 kv=7.2 kw=385.0 pf=0.85 model=4 cvrwatts=.8 cvrvars=3
New Load.d620 bus1=b6.2 phases=1 kv=7.2 kw=389.3 pf=0.95 model=4 cvrwatts=.8 cvrvars=3
New Load.d630 bus1=b6.3 phases=1 kv=7.1996 kw=192.1 pf=-0.9 model=4 cvrwatts=.8 cvrvars=3
New Capacitor.c6 bus1=b6 kv=12.47 kvar=600
New CapControl.c6 capacitor=c6 element=line.l6 type=voltage ptratio=60 on=110 off=135
Set VoltageBases=[12.47] MaxIterations=100
CalcVoltageBases
"""


@pytest.mark.parametrize("scale", [1.46, 1.49, 1.5])
@pytest.mark.parametrize("voltage_min_pu", [0.9502, 0.95])
def test_case_is_published_with_either_voltage_minimum(tmp_path, scale, voltage_min_pu):
    (tmp_path / "case.m").write_text(CASE)
    (tmp_path / "f.dss").write_text(FEEDER)
    write_grid_directory(
        tmp_path, "case.m", [{"feeder": "f", "bus": 2, "model": "f.dss"}], voltage_min_pu=voltage_min_pu
    )
    grid, table = read_grid_directory(tmp_path, process_count=1), f"feeder,element,scale\n*,load.*,{scale}\n"
    assert solve_grid(grid, parse_forecast(table.encode(), index_grid(grid)), process_count=1)


SINGLE_LOAD_FEEDER = """New Circuit.x basekv=12.47 mvasc3=1e4 mvasc1=1e4
New Line.l1 bus1=sourcebus bus2=b1 r1=.2 x1=.7 r0=.5 x0=1.5 c1=0 c0=0 length=4 normamps=900
New Load.town bus1=b1 kv=12.47 kw=3000 pf=0.9 model=4 cvrwatts=.8 cvrvars=3
Set VoltageBases=[12.47] MaxIterations=100
CalcVoltageBases
"""


@pytest.mark.parametrize("has_emergency_limits", [False, True])
@pytest.mark.parametrize(("scale", "voltage_min_pu"), [(1.12, 0.95), (1.17, 0.95), (1.2, 0.95), (1.21, 0.946)])
def test_large_load_meets_the_normal_limits_inside_its_band(tmp_path, scale, voltage_min_pu, has_emergency_limits):
    (tmp_path / "case.m").write_text(CASE.replace("1.05 1;", "1 0.95;").replace("1.05 1]", "1.1 0.9]"))
    (tmp_path / "f.dss").write_text(SINGLE_LOAD_FEEDER)
    write_grid_directory(
        tmp_path, "case.m", [{"feeder": "f", "bus": 1, "model": "f.dss"}], voltage_min_pu=voltage_min_pu
    )
    grid, table = read_grid_directory(tmp_path, process_count=1), f"feeder,element,scale\n*,load.*,{scale}\n"
    grid = set_limits(grid) if has_emergency_limits else grid
    files = solve_grid(grid, parse_forecast(table.encode(), index_grid(grid)), process_count=1)
    assert "violations.parquet" not in files


@pytest.mark.parametrize("third_scale", [0.5, 1.3])
def test_feeder_meets_its_limits_beside_others_that_cannot(tmp_path, third_scale):
    """Feeder g is overloaded. At a scale of 1.3, the load of feeder h cannot reach its band."""
    (tmp_path / "case.m").write_text(CASE.replace("1.05 1;", "1 0.95;").replace("1.05 1]", "1.1 0.9]"))
    (tmp_path / "f.dss").write_text(SINGLE_LOAD_FEEDER)
    (tmp_path / "g.dss").write_text(SINGLE_LOAD_FEEDER.replace("length=4 normamps=900", "length=0.5 normamps=200"))
    rows = [("f", 1, "f.dss"), ("g", 2, "g.dss"), ("h", 2, "f.dss")]
    write_grid_directory(tmp_path, "case.m", [{"feeder": name, "bus": bus, "model": path} for name, bus, path in rows])
    grid = set_limits(read_grid_directory(tmp_path, process_count=1))
    for scale in (1.14, 1.16, 1.2):
        table = f"feeder,element,scale\nf,load.*,{scale}\ng,load.*,1.5\nh,load.*,{third_scale}\n"
        files = solve_grid(grid, parse_forecast(table.encode(), index_grid(grid)), process_count=1)
        assert "f" not in decode_table(files["violations.parquet"])["feeder"].to_pylist()
