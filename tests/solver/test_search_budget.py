"""The searches for a cheaper solution share one iteration budget, and its end loses no result."""

import json
from dataclasses import replace

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tdopf.solver.options import DEFAULT_OPTIONS
from testbed.grids import write_grid_directory
from testbed.stressed_feeders import EMERGENCY_LIMITS, create_stressed_case
from tests.solver import test_load_jumps
from tests.solver.test_degraded_results import set_limits
from tests.solver.test_documented_costs import create_device_grid
from tests.solver.test_load_below_its_edge import CASE, SINGLE_LOAD_FEEDER


def create_holding_case(directory):
    return create_device_grid(directory, 0), None


def create_band_case(directory):
    (directory / "case.m").write_text(CASE.replace("1.05 1;", "1 0.95;").replace("1.05 1]", "1.1 0.9]"))
    (directory / "f.dss").write_text(SINGLE_LOAD_FEEDER)
    write_grid_directory(directory, "case.m", [{"feeder": "f", "bus": 1, "model": "f.dss"}])
    return set_limits(read_grid_directory(directory, process_count=1)), b"feeder,element,scale\n*,load.*,1.17\n"


def create_load_side_case(directory):
    test_load_jumps.create_grid(directory, (0.95, 1.05), 30)
    (directory / "b.dss").write_text(test_load_jumps.NEIGHBOUR)
    feeders = [{"feeder": name, "bus": 1, "model": f"{name}.dss", "source_ratio": 1} for name in "fb"]
    write_grid_directory(directory, "case.m", feeders)
    return set_limits(read_grid_directory(directory, process_count=1)), None


def test_only_the_first_confinement_exceeds_the_budget(tmp_path):
    grid, table = create_load_side_case(tmp_path)
    forecast = parse_forecast(table, index_grid(grid)) if table else None

    def list_iteration_counts(iteration_budget):
        options = replace(DEFAULT_OPTIONS, search_work_limit=iteration_budget * len(grid.feeders))
        files = solve_grid(grid, forecast, process_count=1, options=options)
        return [int(entry.split(":")[-1]) for entry in json.loads(files["summary.json"])["solve_path"]]

    run_count, *confinement_counts = list_iteration_counts(0)
    required_count, unlimited_count = run_count + sum(confinement_counts), sum(list_iteration_counts(10_000))
    assert required_count < unlimited_count
    for iteration_budget in (run_count + 1, unlimited_count - 1):
        assert sum(list_iteration_counts(iteration_budget)) <= iteration_budget + sum(confinement_counts)


def test_result_warns_if_the_budget_omits_a_search(tmp_path):
    grid, table = create_load_side_case(tmp_path)
    forecast = parse_forecast(table, index_grid(grid)) if table else None

    def solve_with_budget(iteration_budget):
        options = replace(DEFAULT_OPTIONS, search_work_limit=iteration_budget * len(grid.feeders))
        summary = json.loads(solve_grid(grid, forecast, process_count=1, options=options)["summary.json"])
        return summary["master_iterations"], any("search budget" in warning for warning in summary["warnings"])

    (_, is_omitted), (_, is_unlimited_cut_short) = solve_with_budget(0), solve_with_budget(10_000)
    assert is_omitted and not is_unlimited_cut_short


def test_result_warns_if_the_budget_interrupts_the_run_without_shedding(tmp_path):
    create_stressed_case(115).write_grid(tmp_path, is_short=False, emergency_limits=EMERGENCY_LIMITS, shortage={})
    grid = read_grid_directory(tmp_path, process_count=1)
    options = replace(DEFAULT_OPTIONS, stall_limit=8)  # The search begins only if this many iterations remain.

    def solve_with_budget(iteration_budget):
        limited_options = replace(options, search_work_limit=iteration_budget * len(grid.feeders))
        summary = json.loads(solve_grid(grid, None, process_count=1, options=limited_options)["summary.json"])
        return summary["solve_path"][-1], summary["master_iterations"], summary["warnings"]

    stage, iteration_count, warnings = solve_with_budget(10_000)
    assert stage.startswith("without_shedding") and not any("search budget" in warning for warning in warnings)
    stage, _, warnings = solve_with_budget(iteration_count - 1)
    assert stage.startswith("without_shedding") and any("search budget" in warning for warning in warnings)


def test_dearer_run_without_shedding_ends_early_with_the_same_result(tmp_path, monkeypatch):
    create_stressed_case(1044).write_grid(tmp_path, is_short=False, emergency_limits=EMERGENCY_LIMITS, shortage={})
    grid = read_grid_directory(tmp_path, process_count=1)
    abandoned = json.loads(solve_grid(grid, None, process_count=1)["summary.json"])
    monkeypatch.setattr("tdopf.solver.master.run.cannot_reach_cost", lambda *_: False)
    completed = json.loads(solve_grid(grid, None, process_count=1)["summary.json"])
    assert abandoned["solve_path"][-1].startswith("without_shedding:rejected")
    assert abandoned["objective"] == completed["objective"]
    assert abandoned["master_iterations"] < completed["master_iterations"]
