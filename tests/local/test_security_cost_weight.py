"""A secured run has the larger cost weight only after a solution without collapses and without shortage prices."""

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.solver.master import starts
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
SERIES_CASE = """mpc.version = '2'; mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.95; {bus_rows}];
mpc.gen = [1 0 0 300 -300 1 100 1 300 0; 1 0 0 300 -300 1 100 1 300 0];
mpc.branch = [{branch_rows}];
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


@pytest.mark.parametrize(("section_count", "expected_weight"), [(1, 0.1), (2, 0.01)])
def test_warm_start_above_the_shortage_trigger_price_has_the_shortage_weight(
    tmp_path, monkeypatch, section_count, expected_weight
):
    """Each double line in series has two N-1 overloads, which add 4,000 $/MWh to the price at the last bus."""
    buses = range(2, section_count + 2)
    bus_rows = "; ".join(f"{bus} 1 {30 * (bus == buses[-1])} 0 0 0 1 1 0 138 1 1.1 0.8" for bus in buses)
    branch_rows = "; ".join(f"{bus - 1} {bus} 0 0.05 0 20 20 20 0 0 1" for bus in buses for _ in range(2))
    (tmp_path / "case.m").write_text(SERIES_CASE.format(bus_rows=bus_rows, branch_rows=branch_rows))
    rows = [{"feeder": "f", "bus": 1, "model": write_model(tmp_path, "Set VoltageBases=[12.47]\nCalcV\n", BASE_MODEL)}]
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.5}
    write_grid_directory(tmp_path, "case.m", feeder_rows=rows, emergency_limits=limits, security={}, shortage={})
    weights, start_warm = [], starts.start_warm

    def record_weight(iterate, warm, cost_weight):
        weights.append(cost_weight)
        return start_warm(iterate, warm, cost_weight)

    with LocalSolver(read_grid_directory(tmp_path, process_count=1), process_count=1) as solver:
        cold = read_summary(solver.solve_forecast(None))
        monkeypatch.setattr(starts, "start_warm", record_weight)
        warm = read_summary(solver.solve_forecast(None))
    assert weights == pytest.approx([expected_weight])
    assert warm["objective"] == pytest.approx(cold["objective"], rel=1e-4)
    assert warm["penalty_cost"] == pytest.approx(cold["penalty_cost"], rel=1e-4)
