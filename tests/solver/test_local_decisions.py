"""Feeders confine their loads and settle their bands within ordinary rounds."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.solver.feeder.kernels.newton import recenter_iterate
from tdopf.solver.feeder.local_decisions import get_network_model, settle_bands, solve_locally
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import FeederCommand, Operation
from tdopf.solver.master.side_tolerance import choose_largest_side_cost
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import NO_SIDE_DECISIONS, Action, Reply, StartParameters
from testbed.grids import write_grid_directory
from tests.solver.test_degraded_results import set_limits
from tests.solver.test_load_below_its_edge import CASE, FEEDER
from tests.solver.test_load_jumps import assert_load_is_on_side, create_grid
from tests.solver.test_replay import scale_step
from tests.support.solving import RecordingPool, update_conditions

# As in a grid that costs 20,000 times as much as the feeder, no saving is worth a trial of other sides.
LARGE_GRID_OPTIONS = replace(DEFAULT_OPTIONS, side_search_gain=1.0)


def list_stages(files):
    return [entry.rpartition(":")[0] for entry in json.loads(files["summary.json"])["solve_path"]]


@pytest.mark.parametrize("options", [DEFAULT_OPTIONS, LARGE_GRID_OPTIONS])
def test_load_is_confined_without_a_further_run(tmp_path, options):
    files = solve_grid(create_grid(tmp_path, (0.95, 1), -30), None, process_count=1, options=options)
    assert_load_is_on_side(files, is_above=False)
    assert not {"loads_confined:converged", "loads_confined:rejected", "cold:failed"} & set(list_stages(files))


def test_trial_does_not_choose_a_side_that_needs_a_distant_bus_voltage(tmp_path):
    """The upper side is cheaper, but needs 1.003 pu. The network's model does not show the bus's limit of 1 pu."""
    grid = create_grid(tmp_path, (0.95, 1), -30, "New PVSystem.pv bus1=town kv=12.47 kva=30 pmpp=30")
    assert list_stages(solve_grid(grid, None, process_count=1))[0] == "cold:converged"


@pytest.mark.parametrize("has_emergency_limits", [False, True])
@pytest.mark.parametrize("options", [DEFAULT_OPTIONS, LARGE_GRID_OPTIONS])
def test_side_that_the_bus_limits_exclude_does_not_fail_the_run(tmp_path, options, has_emergency_limits):
    grid = create_grid(tmp_path, (1, 1.05), 30)
    files = solve_grid(set_limits(grid) if has_emergency_limits else grid, None, process_count=1, options=options)
    assert list_stages(files)[0] == "cold:converged"


@pytest.mark.parametrize("options", [DEFAULT_OPTIONS, LARGE_GRID_OPTIONS])
@pytest.mark.parametrize("bus_min_pu", [0.999, 0.9995])
def test_side_that_is_barely_infeasible_loses_no_result(tmp_path, bus_min_pu, options):
    """The inner side needs 0.9989995 pu. With priced limits, the run can fail before the bounds' price shows that."""
    grid = create_grid(tmp_path, (bus_min_pu, 1.05), 30)
    results = (solve_grid(each, None, process_count=1, options=options) for each in (grid, set_limits(grid)))
    expected, actual = (json.loads(files["summary.json"])["objective"] for files in results)
    assert actual == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize(("bus_limits_pu", "price_per_mwh"), [((0.95, 1), -30), ((1, 1.05), 30)])
def test_decisions_keep_the_tag_and_survive_checkpoints_and_rejections(tmp_path, bus_limits_pu, price_per_mwh):
    pool = RecordingPool(grid := create_grid(tmp_path, bus_limits_pu, price_per_mwh))
    pool.solve_grid()
    solver, step_decision_count, port_count = FeederSolver(feeder := grid.feeders[0]), 0, 0
    for command, rows, (expected,) in pool.exchanges:
        if command.operation is Operation.ADVANCE and command.parameters[0] == Action.STEP:
            step_decision_count += expected[Reply.CONFINED_PORT_COUNT] != port_count
            solver.execute_command(scale_step(command, Action.STEP, 0.9), rows[0])
            command = scale_step(command, Action.RETRY, 1.0)
            state, solver = solver.export_state(), FeederSolver(feeder)
            solver.import_state(state)
        np.testing.assert_array_equal(solver.execute_command(command, rows[0]), expected)
        assert expected[Reply.LINEARIZED_BARRIER] == command.barrier
        port_count = expected[Reply.CONFINED_PORT_COUNT]
    assert step_decision_count


def test_run_after_a_diagnosis_has_the_stated_ratings(tmp_path):
    """The diagnosis of a feeder with an unavoidable overload has a formulation with a wider rating."""
    commands = "Edit Line.main normamps=100\nNew Line.spur bus1=town bus2=end length=0.1 normamps=400"
    pool = RecordingPool(grid := create_grid(tmp_path, (0.99, 0.99), 30, commands))
    (solver,), case = pool.solvers, (grid.feeders[0].conditions, None, EmergencyLimits(0.9, 1.1, 1.5))
    solver.begin_case(*case)
    pool.solve_grid(has_priced_limits=True)
    start, rows, _ = pool.exchanges[0]
    parameters = StartParameters(*start.parameters)._replace(price_scale=0.0, softness=1e-3)
    solver.begin_case(*case)
    solver.execute_command(FeederCommand(start.operation, start.barrier, start.penalty, tuple(parameters)), rows[0])
    for command, rows, expected in pool.exchanges:
        np.testing.assert_array_equal(solver.execute_command(command, rows[0]), expected[0])


def test_band_far_above_its_excess_settles_within_one_round(tmp_path):
    grid = update_conditions(create_grid(tmp_path, (0.99, 0.99), 30), "f", voltage_max_pu=1.015)
    (solver,) = (pool := RecordingPool(grid)).solvers
    solver.begin_case(grid.feeders[0].conditions, None, EmergencyLimits(0.9, 1.1, 1.5))
    pool.solve_grid(has_priced_limits=True)
    subproblem = solver._load_state()
    network, bands = get_network_model(subproblem, 1e-15), subproblem.pricing.groups["band"]
    expected = bands.tolist()
    assert any(expected)
    bands *= DEFAULT_OPTIONS.largest_band_decrease**2
    subproblem.import_iterate(subproblem.export_iterate())
    recenter_iterate(subproblem.arrays, DEFAULT_OPTIONS.rounding_barrier)
    solve_locally(subproblem, network)
    assert bands.tolist() != expected
    settle_bands(subproblem, 1e-15)
    assert bands.tolist() == expected


def test_added_port_limits_equal_those_of_a_compiled_network(tmp_path):
    (tmp_path / "case.m").write_text(CASE)
    (tmp_path / "f.dss").write_text(FEEDER)
    write_grid_directory(tmp_path, "case.m", [{"feeder": "f", "bus": 1, "model": "f.dss"}])
    (feeder,) = read_grid_directory(tmp_path, process_count=1).feeders
    formulation = Formulation(feeder)
    ports = np.random.default_rng(0).permutation(formulation.discontinuous_ports)[:12]
    confined = formulation.confine_ports(np.column_stack((ports, np.full_like(ports, 2))))
    actual, expected = confined.compiled, Formulation(replace(feeder, circuit=confined.circuit)).compiled
    assert len(actual.voltage_order) == formulation.own_limit_count + 12
    np.testing.assert_array_equal(actual.voltage_order, expected.voltage_order)
    for name in ("chunks", "voltage_ports", "voltage_scale"):
        np.testing.assert_array_equal(getattr(actual.network, name), getattr(expected.network, name))
    for name in ("port_count", "is_regular"):
        np.testing.assert_array_equal(actual.network.screens[name], expected.network.screens[name])


@pytest.mark.parametrize(
    ("columns", "arguments", "expected"),
    [
        ({}, {}, 50.0),
        ({}, {"scaled_cost": -1e6}, 50.0),
        ({}, {"scaled_cost": 0.0}, NO_SIDE_DECISIONS),
        ({}, {"barrier": 1e-3}, NO_SIDE_DECISIONS),
        ({Reply.RELAXED_DEVICE_COUNT: [0, 0, 1]}, {}, NO_SIDE_DECISIONS),
        ({Reply.EXCEEDED_GROUP_COUNT: [1, 0, 0], Reply.CONFINED_PORT_COUNT: [0, 1, 0]}, {}, 0.0),
        ({Reply.EXCEEDED_GROUP_COUNT: [1, 0, 1], Reply.BAND_PORT_COUNT: [1, 0, 1]}, {}, 0.0),
        ({Reply.EXCEEDED_GROUP_COUNT: [1, 0, 1], Reply.BAND_PORT_COUNT: [1, 0, 0]}, {}, 50.0),
    ],
)
def test_largest_side_cost(columns, arguments, expected):
    replies = np.zeros((3, len(Reply)))
    for column, values in columns.items():
        replies[:, column] = values
    arguments = {"barrier": 1e-5, "scaled_cost": 1e6} | arguments
    cost = choose_largest_side_cost(replies, np.array([4, 4, 7]), options=DEFAULT_OPTIONS, **arguments)
    assert cost == pytest.approx(expected)
