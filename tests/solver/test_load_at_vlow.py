"""The optimum can lie on the kink of a load's model at vlowpu."""

import json

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from testbed.grids import write_grid_directory
from tests.solver.test_load_jumps import FIXED_VOLTAGE_BUS

# Load low is at its vlowpu of 0.5 at 1 pu. Only above that does its power rise faster than the line's losses fall.
FEEDER = """New Circuit.example basekv=12.47 mvasc3=1e6 mvasc1=1e6
New Line.main bus1=sourcebus bus2=town r1=1 x1=0.01 r0=1 x0=0.01 c1=0 c0=0 length=1
New Load.town bus1=town kv=12.47 kw=4000 kvar=0
New Load.low bus1=sourcebus kv=24.94 kw={load_kw} kvar=0
Set VoltageBases=[12.47]
CalcVoltageBases
"""


@pytest.mark.parametrize("load_kw", [420, 435, 450])
def test_first_run_converges_on_the_kink(tmp_path, load_kw):
    (tmp_path / "case.m").write_text(FIXED_VOLTAGE_BUS.replace("69 1 1 1;", "69 1 1.04 0.96;"))
    (tmp_path / "f.dss").write_text(FEEDER.format(load_kw=load_kw))
    feeders = [{"feeder": "f", "bus": 1, "model": "f.dss", "source_ratio": 1}]
    write_grid_directory(tmp_path, "case.m", feeders, secondary_cost_scale=0)
    files = solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1)
    assert json.loads(files["summary.json"])["master_iterations"] <= 30
    assert decode_table(files["buses.parquet"])["vm_pu"][0].as_py() == pytest.approx(1, abs=1e-4)
