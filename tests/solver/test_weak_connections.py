"""A balance residual that is negligible for a large feeder can be a large voltage error behind a weak branch."""

import json

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from testbed.grids import write_grid_directory

FEEDER = """
New Circuit.city basekv=12.47 mvasc3=900 mvasc1=800
New Line.main bus1=sourcebus bus2=a r1=0.06 x1=0.15 r0=0.2 x0=0.5 length=1 units=km
New Load.city bus1=a kv=12.47 kw=25000 pf=0.95
{connection}
Set VoltageBases=[12.47 0.48]
CalcVoltageBases
"""
GENERATOR = "New Generator.small bus1=plant kv=0.48 kw=20 kvar=0 minkvar=-1.5 maxkvar=1.5"
CONNECTIONS = {
    "transformer": f"New Transformer.t buses=[a plant] kvs=[12.47 0.48] kvas=[30 30] xhl=6 %loadloss=1.4\n{GENERATOR}",
    "cable": (
        "New Transformer.t buses=[a b] kvs=[12.47 0.48] kvas=[1000 1000] xhl=5 %loadloss=1\n"
        f"New Line.cable bus1=b bus2=plant r1=0.11 x1=0.45 r0=0.3 x0=1 c1=0 c0=0 length=1 units=km\n{GENERATOR}"
    ),
}
TRANSMISSION = """
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.05 0.95; 2 1 200 10 0 0 1 1 0 115 1 1.001 0.999];
mpc.gen = [1 0 0 500 -500 1 100 1 900 0];
mpc.branch = [1 2 0.0001 0.001 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.001 30 0];
"""


@pytest.mark.parametrize("connection", CONNECTIONS)
def test_voltage_of_a_small_der_without_current_limits_passes_the_release_check(tmp_path, connection):
    """The load scales pass the one at which the DER's optimal Q reaches its bound."""
    (tmp_path / "feeder.dss").write_text(FEEDER.format(connection=CONNECTIONS[connection]))
    (tmp_path / "network.m").write_text(TRANSMISSION)
    rows = [{"feeder": "f", "bus": 2, "model": "feeder.dss"}]
    grid = read_grid_directory(write_grid_directory(tmp_path, "network.m", rows, ampacity_scale=0), process_count=1)
    for scale in np.arange(0.1, 0.6, 0.01):
        with LocalSolver(grid, process_count=1) as solver:
            files = solver.solve_forecast(
                parse_forecast(f"feeder,element,scale\nf,load.*,{scale}".encode(), solver.index)
            )
        assert json.loads(files["summary.json"])["max_voltage_error_pu"] < 1e-6
