"""What ``tdopf grid check`` reports about a feeder that cannot meet its rating."""

from testbed.service import run_tdopf
from tests.support.engine_results import read_grid


def test_check_does_not_claim_that_priced_limits_hold(tmp_path):
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
    read_grid(tmp_path, "Edit Line.main normamps=20", emergency_limits=limits)
    output = run_tdopf("grid", "check", tmp_path)
    assert "can hold." not in output and "check a copy without [emergency_limits]" in output
