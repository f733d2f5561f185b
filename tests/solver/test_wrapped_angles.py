"""A large generator behind a weak branch, across which the diagnosis can rotate the angle by whole turns."""

import pytest

from tdopf.formats.matpower.reader import read_matpower
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.transmission_only import solve_transmission


@pytest.mark.parametrize("capacity_mw", range(250, 1300, 50))
def test_reason_names_the_overloaded_branch_and_no_wrapped_angle(tmp_path, capacity_mw):
    (tmp_path / "case.m").write_text(f"""mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 2000 0 0 0 1 1 0 230 1 1.1 0.9; 2 1 70 2 0 0 1 1 0 230 1 1.1 0.9;
            3 2 0 0 0 0 1 1 0 230 1 1.1 0.9];
        mpc.gen = [1 0 0 500 -500 1 100 1 4000 0; 3 0 0 200 -4 1 100 1 {capacity_mw} 6];
        mpc.branch = [1 2 0.001 0.01 0 60 0 0 0 0 1 -30 30; 3 1 1.1 1.5 0 10 0 0 0 0 1 -30 30];
        mpc.gencost = [2 0 0 2 30 0; 2 0 0 2 20 0];
    """)
    with pytest.raises(InfeasibleError, match=r"branch\.1 ") as caught:
        solve_transmission(read_matpower(tmp_path / "case.m"))
    assert "branch.2" not in str(caught.value)
