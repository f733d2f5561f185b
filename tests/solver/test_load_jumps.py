"""A load for which neither side of a jump has a power flow."""

import json
from contextlib import suppress

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import SolveError
from testbed.grids import write_grid_directory

FIXED_VOLTAGE_BUS = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 69 1 1 1; 2 1 1 0 0 0 1 1 0 69 1 1.1 0.9];
mpc.gen = [1 0 0 100 -100 1 100 1 100 0];
mpc.branch = [1 2 0.001 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""
# Above vmaxpu the load draws less P, but also supplies less Q, which lowers its voltage.
FEEDER = """New Circuit.example basekv=12.47 mvasc3=1e5 mvasc1=1e5
New Line.main bus1=sourcebus bus2=town r1=0.01 x1=8 r0=0.01 x0=8 c1=0 c0=0 length=1
New Load.town bus1=town kv=12.47 kw=5000 kvar=-1200 model=4 cvrwatts=0.8 cvrvars=3 vmaxpu={edge_pu}
Set VoltageBases=[12.47] MaxIterations=100
CalcVoltageBases
Edit Vsource.source pu=0.97
"""


@pytest.mark.parametrize("edge_pu", [1.030, 1.031])
def test_load_rests_on_its_edge(tmp_path, edge_pu):
    (tmp_path / "case.m").write_text(FIXED_VOLTAGE_BUS)
    (tmp_path / "f.dss").write_text(FEEDER.format(edge_pu=edge_pu))
    write_grid_directory(tmp_path, "case.m", [{"feeder": "f", "bus": 1, "model": "f.dss", "source_ratio": 1}])
    files = solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1)
    assert json.loads(files["summary.json"])["master_iterations"] <= 30
    np.testing.assert_allclose(np.sort(decode_table(files["nodes.parquet"])["vm_pu"])[-3:], edge_pu, atol=1e-4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the release check accepts a power between the sides")
def test_no_power_between_the_sides_is_published(tmp_path):
    (tmp_path / "case.m").write_text(FIXED_VOLTAGE_BUS)
    (tmp_path / "f.dss").write_text(FEEDER.format(edge_pu=1.031))
    write_grid_directory(tmp_path, "case.m", [{"feeder": "f", "bus": 1, "model": "f.dss", "source_ratio": 1}])
    with suppress(SolveError):
        files = solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1)
        (p_mw,) = np.array(decode_table(files["boundaries.parquet"])["p_mw"])
        assert min(abs(p_mw - 5), abs(p_mw - 5 * 1.031**0.8)) < 0.005  # The line's losses are below 0.002 MW.
