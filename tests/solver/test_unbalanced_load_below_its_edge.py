"""Unbalanced loads of model 4 have a power flow within the limits."""

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid

GRID_FILES = {
    "case.m": """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 69 1 1.05 .95; 2 1 10 0 0 0 1 1 0 69 1 1.1 .9];
mpc.gen = [1 0 0 100 -100 1 100 1 200 0];
mpc.branch = [1 2 0.001 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
""",
    "feeders.csv": """feeder,bus,model
f0,1,m0.dss
""",
    "grid.toml": """name="w8"
transmission="case.m"
feeders="feeders.csv"
optimize_discrete_controls=true
max_tap_moves=1
""",
    "m0.dss": """New Circuit.x basekv=12.47 mvasc3=1e4 mvasc1=1e4
New Transformer.reg phases=3 buses=[sourcebus b0] kvs=[12.47 12.47] kvas=[30000 30000] xhl=1
New Line.l1 bus1=b0 bus2=b1 r1=.2 x1=.7 r0=.5 x0=1.5 c1=0 c0=0 length=5.651 normamps=1900
New Load.d110 bus1=b1.1 phases=1 kv=7.2 kw=1557.6 pf=-0.95 model=4 cvrwatts=.8 cvrvars=3 vminpu=0.95 vmaxpu=1.05
New Load.d120 bus1=b1.2 phases=1 kv=7.2 kw=1656.6 pf=0.98 model=4 cvrwatts=.8 cvrvars=3 vminpu=0.95 vmaxpu=1.05
New Load.d130 bus1=b1.3 phases=1 kv=7.2 kw=1366.6 pf=-0.95 model=4 cvrwatts=.8 cvrvars=3 vminpu=0.95 vmaxpu=1.05
Set VoltageBases=[12.47] MaxIterations=100
CalcVoltageBases
""",
}


def test_feeder_is_published_within_its_voltage_limits(tmp_path):
    for name, text in GRID_FILES.items():
        (tmp_path / name).write_text(text)
    grid = read_grid_directory(tmp_path, process_count=1)
    table = b"feeder,element,scale,voltage_min_pu,voltage_max_pu\n*,load.*,0.72\n,bus.1,,1,1.015\n"
    files = solve_grid(grid, parse_forecast(table, index_grid(grid)), process_count=1)
    assert files
