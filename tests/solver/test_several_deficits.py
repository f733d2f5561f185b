"""Each of several independent deficits is listed once, with its size."""

import pytest

from tdopf.formats.matpower.reader import read_matpower
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.transmission_only import solve_transmission

CASE = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.95; 2 1 120 0 0 0 1 1 0 138 1 1.05 0.95;
    3 1 230 0 0 0 1 1 0 138 1 1.05 0.95; 4 1 55 0 0 0 1 1 0 138 1 1.05 0.95];
mpc.gen = [1 0 0 500 -500 1 100 1 2000 0];
mpc.branch = [1 2 0.0001 0.005 0 20 0 0 0 0 1 -360 360; 1 3 0.0001 0.005 0 200 0 0 0 0 1 -360 360;
    1 4 0.0001 0.005 0 50 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""


def test_deficits_behind_unequal_ratings_are_the_shortages(tmp_path):
    (tmp_path / "case.m").write_text(CASE)
    with pytest.raises(InfeasibleError) as raised:
        solve_transmission(read_matpower(tmp_path / "case.m"))
    limits = raised.value.violations[""]
    assert limits.value[limits.limit == b"p_balance"].tolist() == pytest.approx([100, 30, 5], rel=0.1)
