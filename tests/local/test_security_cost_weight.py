"""A secured run has the larger cost weight only after a solution in which every outage had a power flow."""

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.solver.master.security import SecurityPasses
from testbed.grids import write_grid_directory
from tests.support.engine_results import BASE_MODEL
from tests.support.opendss import write_model
from tests.support.two_bus_grid import read_summary

# One line can supply about 100 MW, and both lines twice that.
CASE = """mpc.version = '2'; mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.95; 2 1 {load_mw} 0 0 0 1 1 0 138 1 1.1 0.8];
mpc.gen = [1 0 0 300 -300 1 100 1 300 0; 1 0 0 300 -300 1 100 1 300 0];
mpc.branch = [1 2 0 0.5 0 0 0 0 0 0 1; 1 2 0 0.5 0 0 0 0 0 0 1];
mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 30 0];
"""


@pytest.mark.parametrize(("load_mw", "expected_status", "warm_ratio"), [(30, "secure", 10 / 3), (130, "unresolved", 1)])
def test_larger_cost_weight_needs_a_preceding_solution_without_collapses(
    tmp_path, monkeypatch, load_mw, expected_status, warm_ratio
):
    weights, choose_largest_weight = [], SecurityPasses.choose_largest_weight

    def record_weight(passes, problem, **options):
        """Record the weight relative to that without priced limits."""
        weight = choose_largest_weight(passes, problem, **options)
        weights.append(weight / choose_largest_weight(passes, problem))
        return weight

    monkeypatch.setattr(SecurityPasses, "choose_largest_weight", record_weight)
    (tmp_path / "case.m").write_text(CASE.format(load_mw=load_mw))
    rows = [{"feeder": "f", "bus": 1, "model": write_model(tmp_path, "Set VoltageBases=[12.47]\nCalcV\n", BASE_MODEL)}]
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.5}
    write_grid_directory(tmp_path, "case.m", feeder_rows=rows, emergency_limits=limits, security={})
    with LocalSolver(read_grid_directory(tmp_path, process_count=1), process_count=1) as solver:
        statuses = [read_summary(solver.solve_forecast(None))["security"] for _ in range(2)]
    assert statuses == [expected_status] * 2
    assert weights == pytest.approx([1, warm_ratio])
