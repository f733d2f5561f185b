"""The reasons of infeasible cases, and the limits that `grid check` proposes."""

import json
import re
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.check import check_grid
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.model.forecast import FeederOverrides, create_empty_forecast
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import minimize_violations
from tdopf.solver.transmission.problem import MasterProblem
from testbed.infeasible_grids import DEFECTS, list_missing_phrases, write_infeasible_grid
from testbed.random_grids import create_random_grid
from tests.support.solving import RecordingPool, select_feeder, update_conditions
from tests.support.transmission_networks import update_rows


@pytest.fixture(scope="module", params=DEFECTS)
def defective_grid(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    feeder_names = write_infeasible_grid(directory, request.param)
    return read_grid_directory(directory, process_count=1), request.param, feeder_names


@pytest.fixture(scope="module")
def pinned_grid(grid):
    """Return a feeder without controls on a bus fixed at 1 pu, and its lowest voltage."""
    grid = select_feeder(grid, "passive")
    network = update_rows(grid.header.transmission, "buses", 1, voltage_min_pu=1.0, voltage_max_pu=1.0)
    grid = replace(grid, header=replace(grid.header, transmission=network))
    pool = RecordingPool(grid)
    pool.solve_grid()
    return grid, abs(pool.solvers[0].get_solution().voltage_pu).min()


def get_reason(grid):
    with pytest.raises(InfeasibleError) as raised:
        RecordingPool(grid).solve_grid()
    return str(raised.value)


def apply_findings(grid, findings):
    for finding in findings:
        limits = {name: getattr(finding, name) for name in ("voltage_min_pu", "voltage_max_pu", "ampacity_scale")}
        grid = update_conditions(grid, finding.feeder, **limits)
    return grid


def test_reason_names_the_defect_and_no_other_feeder(defective_grid):
    grid, defect, feeder_names = defective_grid
    reason = get_reason(grid)
    assert list_missing_phrases(reason, defect, feeder_names) == [], reason
    assert {name for name in grid.header.feeder_names if name in reason} == set(feeder_names)


@pytest.mark.parametrize("amount", [1e-2, 1e-3, 1e-4, 1e-5])
def test_reason_gives_the_amount(pinned_grid, amount):
    grid, lowest_pu = pinned_grid
    reason = get_reason(update_conditions(grid, "passive", voltage_min_pu=lowest_pu + amount))
    match = re.fullmatch(
        r"infeasible: feeder passive: node \S+ is at (\S+) pu, (\S+) pu below voltage_min_pu \S+", reason
    )
    assert match, reason
    assert float(match[1]) == pytest.approx(lowest_pu, abs=1e-6)
    assert float(match[2]) == pytest.approx(amount, rel=1e-2)


@pytest.mark.parametrize("margin", [1e-3, 1e-5, 1e-7])
def test_barely_feasible_feeder_has_no_finding(pinned_grid, margin):
    grid, lowest_pu = pinned_grid
    assert check_grid(update_conditions(grid, "passive", voltage_min_pu=lowest_pu - margin)) == []


@pytest.mark.parametrize("seed", [0, 1, 2, 3])
def test_feasible_forecast_is_not_diagnosed_infeasible(tmp_path, seed):
    grid, forecast = create_random_grid(tmp_path, seed)
    attachment = Attachment(forecast.transmission, grid.header.feeder_names, np.array(grid.header.feeder_bus_numbers))
    with LocalSolver(grid, process_count=1) as pool:
        pool.call_shards("begin_case", forecast.feeders)
        assert not minimize_violations(CoupledIterate(MasterProblem(forecast.transmission), attachment, pool))


def test_check_finds_the_faulty_feeders_and_limits_that_admit_them(defective_grid):
    grid, _, feeder_names = defective_grid
    findings = check_grid(grid)
    assert [finding.feeder for finding in findings] == feeder_names
    if findings:
        assert solve_grid(apply_findings(grid, findings), None)


def test_check_finds_a_small_violation_beside_a_large_one_and_widens_only_those_limits(grid):
    grid = update_conditions(update_conditions(grid, "radial", ampacity_scale=0.02), "loops", voltage_min_pu=1.045)

    radial, loops, *neighbours = findings = check_grid(grid)

    assert (radial.feeder, radial.voltage_min_pu, radial.voltage_max_pu) == ("radial", 0.95, 1.05)
    assert (loops.feeder, loops.ampacity_scale) == ("loops", 1.2)
    assert {finding.feeder for finding in neighbours} <= {"neutrals", "switches"}  # At the bus of "loops".
    assert check_grid(apply_findings(grid, findings)) == []


def test_failed_case_leaves_the_warm_start_intact(grid):
    overrides = FeederOverrides({"ampacity_scale": np.array([0.1])})
    infeasible = replace(create_empty_forecast(grid.header), feeders=(overrides,) * len(grid.feeders))
    with LocalSolver(grid, process_count=1) as solver:
        solver.solve_forecast(None)
        expected = json.loads(solver.solve_forecast(None)["summary.json"])
    with LocalSolver(grid, process_count=1) as solver:
        solver.solve_forecast(None)
        with pytest.raises(InfeasibleError):
            solver.solve_forecast(infeasible)
        summary = json.loads(solver.solve_forecast(None)["summary.json"])
    assert summary["warm_started"]
    assert summary["digest"] == expected["digest"]
