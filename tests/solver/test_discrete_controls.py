"""The choice of tap and capacitor positions: against enumeration, against holding, and after failures."""

import itertools
import json
from contextlib import suppress
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.forecast import FeederOverrides, Forecast, apply_overrides, create_empty_forecast, pack_overrides
from tdopf.solver.feeder import solver as feeder_solver
from tdopf.solver.feeder.devices import DeviceRange
from tdopf.solver.feeder.rounding import round_devices
from tdopf.solver.feeder.trial_problem import minimize_trial_cost
from tdopf.solver.feeder.trials import TrialSolver
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.solver.master import run
from tdopf.solver.protocol import Action, Reply
from tdopf.solver.warmup import load_kernels
from testbed.discrete_controls import enable_discrete_controls
from testbed.grids import SMALL_GRID_DIRECTORY, write_grid_directory
from testbed.secondary_costs import count_device_steps, set_secondary_cost_scale
from tests.support.solving import RecordingPool, select_feeder

# The feeder, the devices that may move, and the move limits of taps and capacitors.
CASES = {
    "substation tap changer": ("regulators", [0], 16, 1),
    "single-phase regulators": ("regulators", [1, 2, 3], 2, 1),
    "wye and delta capacitors": ("regulators", [4, 5], 1, 3),
    "taps and capacitors": ("regulators", [0, 1, 4, 5], 1, 1),
    "open delta": ("open_delta", [0, 1], 4, 1),
}
STIFF_TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 230 1 1 1; 2 1 10 2 0 0 1 1 0 230 1 1.1 0.9];
mpc.gen = [1 0 0 500 -500 1 100 1 500 0];
mpc.branch = [1 2 0.001 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""


def create_forecast(grid, **columns):
    return Forecast(create_empty_forecast(grid.header).transmission, pack_overrides([FeederOverrides(columns)]))


def solve_forecast(solver, forecast):
    """Return the verified objective and device settings."""
    files = solver.solve_forecast(forecast)
    return json.loads(files["summary.json"])["objective"], np.array(decode_table(files["devices.parquet"])["setting"])


def get_step_sizes(circuit):
    return np.array([regulator.tap_step for regulator in circuit.regulators] + [1.0] * len(circuit.capacitors))


@pytest.mark.parametrize("case", CASES)
def test_rounding_matches_enumeration(grid, case):
    name, movable, tap_moves, capacitor_moves = CASES[case]
    grid = set_secondary_cost_scale(select_feeder(grid, name), 0)
    grid = enable_discrete_controls(grid, max_tap_moves=tap_moves, max_capacitor_moves=capacitor_moves)
    steps = get_step_sizes(grid.feeders[0].circuit)
    forecast = create_forecast(grid, hold=1.0 - np.isin(range(len(steps)), movable))
    conditions = apply_overrides(grid.feeders[0], forecast.feeders[0], grid.header.settings)
    lowest = conditions.device_setting_min
    position_counts = 1 + np.rint((conditions.device_setting_max - lowest) / steps).astype(int)

    objectives = {}
    with LocalSolver(grid, process_count=1) as solver:
        objective, settings = solve_forecast(solver, forecast)
        for positions in itertools.product(*map(range, position_counts)):
            fixed = create_forecast(grid, hold=np.ones(len(steps)), setting=lowest + steps * positions)
            with suppress(InfeasibleError):
                objectives[positions] = solve_forecast(solver, fixed)[0]

    assert objective == pytest.approx(objectives[tuple(np.round((settings - lowest) / steps, 6))], rel=1e-6)
    assert objective == pytest.approx(min(objectives.values()), rel=1e-6)


def test_settings_move_by_whole_positions_within_the_limit_and_settle(grid):
    grid = enable_discrete_controls(set_secondary_cost_scale(select_feeder(grid, "regulators"), 0), max_tap_moves=1)
    steps, history = get_step_sizes(grid.feeders[0].circuit), [grid.feeders[0].conditions.device_setting]
    with LocalSolver(grid, process_count=1) as solver:
        held_objective, held_settings = solve_forecast(solver, create_forecast(grid, hold=np.ones(len(steps))))
        for _ in range(16):
            objective, settings = solve_forecast(solver, create_forecast(grid, setting=history[-1]))
            history.append(settings)

    moves = np.round(np.diff(history, axis=0) / steps, 6)
    np.testing.assert_array_equal(held_settings, history[0])
    assert np.isin(moves, [-1, 0, 1]).all()
    assert not moves[-3:].any()
    assert objective < held_objective


def read_summary(files):
    return json.loads(files["summary.json"])


def compute_total_cost(files):
    return read_summary(files)["objective"] + read_summary(files)["secondary_cost"]


@pytest.mark.parametrize("scale", [0, 0.1, 1, 30])
@pytest.mark.parametrize("name", ["regulators", "open_delta"])
def test_total_cost_is_never_above_that_of_holding(grid, name, scale):
    grid = enable_discrete_controls(set_secondary_cost_scale(select_feeder(grid, name), scale))
    hold = np.ones(len(grid.feeders[0].conditions.device_setting))
    held, optimized = (solve_grid(grid, create_forecast(grid, hold=each), process_count=1) for each in (hold, 0 * hold))
    assert compute_total_cost(optimized) <= (1 + 1e-7) * compute_total_cost(held)
    if scale != 1:
        assert (count_device_steps(grid, held, optimized) > 0) == (scale < 1)


@pytest.mark.parametrize("kv", [24.9, 230])
@pytest.mark.parametrize("bank", ["kvar=900", "kvar=900 conn=delta", "numsteps=2 kvar=[300 600]"])
def test_capacitor_is_optimized_at_any_base_voltage(tmp_path, kv, bank):
    (tmp_path / "f.dss").write_text(f"""New Circuit.f basekv={kv} r1=0 x1=0.1 r0=0 x0=0.1
        New Line.l bus1=sourcebus bus2=a
        New Load.a bus1=a kv={kv} kw=3000 kvar=1500
        New Capacitor.c bus1=a kv={kv} {bank}
        New CapControl.c capacitor=c element=line.l type=current onsetting=2 offsetting=1 ctratio=1""")
    rows = [{"feeder": "f", "bus": 2, "model": "f.dss"}]
    directory = write_grid_directory(tmp_path, feeder_rows=rows, optimize_discrete_controls=True)
    files = solve_grid(read_grid_directory(directory, process_count=1), None, process_count=1)
    assert read_summary(files)["held_device_count"] == 0


def read_tap_changer_grid(directory, seed):
    """Return a grid in which the substation's tap and the transmission voltage can substitute for each other."""
    rng = np.random.default_rng(seed)
    (directory / "f.dss").write_text(f"""New Circuit.f basekv=115
        New Transformer.t buses=[sourcebus a] conns=[delta wye] kvs=[115 12.47] kvas=[10000 10000] xhl=7
        New RegControl.t transformer=t winding=2 vreg={rng.uniform(121, 125):.1f} band=2 ptratio=60
        New Line.l bus1=a bus2=b r1=0.3 x1=0.4 length={rng.uniform(2, 5):.2f} normamps=600
        New Load.b bus1=b kv=12.47 kw=5000 kvar=1750 model={rng.choice([1, 5])}
        New Generator.g bus1=b kv=12.47 kw=400 minkvar=-100 maxkvar=150
        New Capacitor.c bus1=b kv=12.47 numsteps=2 kvar=[300 300] states=[1 0]
        New CapControl.c capacitor=c element=line.l type=voltage onsetting=60 offsetting=160
        Set VoltageBases=[115 12.47]
        CalcVoltageBases""")
    rows = {
        "feeder_rows": [{"feeder": "f", "bus": 2, "model": "f.dss", "voltage_min_pu": rng.uniform(0.97, 1.0)}],
        "der_cost_rows": [{"feeder": "f", "element": "generator.g", "cost_per_mwh": 90}],
    }
    return read_grid_directory(
        write_grid_directory(directory, **rows, optimize_discrete_controls=True), process_count=1
    )


@pytest.mark.parametrize("seed", sorted(set(range(21)) - {1, 8}))  # Those two are infeasible at any position.
def test_moves_never_cost_more_than_holding_at_another_bus_voltage(tmp_path, seed):
    grid = read_tap_changer_grid(tmp_path, seed)
    held, optimized = (solve_grid(grid, create_forecast(grid, hold=np.full(2, x)), process_count=1) for x in (1.0, 0.0))
    assert compute_total_cost(optimized) <= (1 + 1e-7) * compute_total_cost(held)


@pytest.mark.parametrize("voltage_min_pu", [0.987, 0.993, 0.995])
def test_gain_of_a_capacitor_does_not_hide_the_loss_of_a_tap(voltage_min_pu):
    grid = read_grid_directory(SMALL_GRID_DIRECTORY.with_name("tap_and_capacitor"), process_count=1)
    limits = {"voltage_min_pu": np.array([voltage_min_pu]), "ampacity_scale": np.array([2.0])}
    held, optimized = (
        solve_grid(grid, create_forecast(grid, hold=np.array([x, 0.0]), **limits), process_count=1) for x in (1.0, 0.0)
    )
    assert compute_total_cost(optimized) <= (1 + 1e-7) * compute_total_cost(held)


def test_moves_that_pay_at_every_bus_voltage_are_not_compared_with_holding(grid):
    """A capacitor's saving does not depend on the bus voltage."""
    grid = enable_discrete_controls(set_secondary_cost_scale(select_feeder(grid, "regulators"), 0), max_tap_moves=0)
    pool = RecordingPool(grid)
    pool.solve_grid()
    assert pool.exchanges[-1][2][0, Reply.MOVED_DEVICE_COUNT] > 0
    assert all(command.parameters[0] != Action.HOLD for command, *_ in pool.exchanges)


def test_trial_does_not_stop_while_its_boundary_voltage_is_displaced(grid):
    """The penalty of that displacement would make holding look dearer than a move."""
    grid = select_feeder(grid, "regulators")
    pool = RecordingPool(grid)
    unlimited = replace(grid.feeders[0].conditions, voltage_min_pu=0.0, voltage_max_pu=100.0, ampacity_scale=np.inf)
    pool.solvers[0].begin_case(unlimited, None)
    pool.solve_grid()
    subproblem = pool.solvers[0]._load_state()
    for voltage in (1.0, 1.0002):
        assert minimize_trial_cost(subproblem.arrays, (voltage, 1e9, 0.0, 0.0), np.inf, np.inf)
        assert subproblem.scalars["voltage"] == pytest.approx(voltage, abs=1e-5)


def test_each_step_adds_its_operation_cost(grid):
    grid = enable_discrete_controls(set_secondary_cost_scale(select_feeder(grid, "regulators"), 0.1))
    own = grid.feeders[0].conditions
    moved = solve_grid(grid, create_forecast(grid), process_count=1)
    setting = np.array(decode_table(moved["devices.parquet"])["setting"])
    forecast = create_forecast(grid, setting=setting, hold=np.ones(len(setting)))
    difference = compute_total_cost(moved) - compute_total_cost(solve_grid(grid, forecast, process_count=1))
    step_count = (abs(setting - own.device_setting) / get_step_sizes(grid.feeders[0].circuit)).sum()
    load_mva = np.hypot(own.load_kw, own.load_kvar).sum() / 1e3
    assert difference == pytest.approx(0.1 * 0.05 * load_mva * step_count, rel=1e-2)


def write_regulator_chain(directory, seed, **settings):
    """Write a grid whose feeder has three regulator banks in series, with long lines and uneven phases."""
    rng = np.random.default_rng(seed)
    lines = ["New Circuit.chain basekv=12.47 bus1=b0 MVAsc3=150 MVAsc1=150"]
    for bank in range(3):
        for phase in (1, 2, 3):
            name = f"r{bank}{phase}"
            lines += [
                f"New Transformer.{name} phases=1 buses=[b{bank}.{phase} r{bank}.{phase}] kvs=[7.2 7.2] "
                "kvas=[5000 5000] xhl=0.1 %loadloss=0.01",
                f"New RegControl.{name} transformer={name} winding=2 vreg=123 band=2 ptratio=60",
                f"New Load.{name} phases=1 bus1=b{bank + 1}.{phase} kV=7.2 kW={rng.uniform(550, 800):.0f} pf=0.93 "
                "vminpu=0.8",
            ]
        lines.append(
            f"New Line.l{bank} bus1=r{bank} bus2=b{bank + 1} r1=0.25 x1=0.42 r0=0.6 x0=1.4 c1=0 c0=0 normamps=600 "
            f"length={(3.3, 6.0, 5.8)[bank]} units=km"
        )
    (directory / "chain.dss").write_text("\n".join([*lines, "Set VoltageBases=[12.47]", "CalcVoltageBases"]))
    (directory / "stiff.m").write_text(STIFF_TRANSMISSION)
    rows = [{"feeder": "chain", "bus": 1, "model": "chain.dss"}]
    return write_grid_directory(directory, "stiff.m", rows, optimize_discrete_controls=True, **settings)


@pytest.mark.parametrize("scale", [0, 1])
@pytest.mark.parametrize("seed", range(4))
def test_infeasible_present_taps_are_left_in_the_first_run(tmp_path, monkeypatch, seed, scale):
    directory = write_regulator_chain(tmp_path, seed, voltage_min_pu=0.95, secondary_cost_scale=scale)
    grid = read_grid_directory(directory, process_count=1)
    with pytest.raises(InfeasibleError):
        solve_grid(grid, create_forecast(grid, hold=np.ones(9)), process_count=1)
    runs = fail_runs(monkeypatch, 0, None)
    solve_grid(grid, None, process_count=1)
    assert len(runs) == 1


@pytest.mark.parametrize(("seed", "voltage_min_pu"), [(0, 0.96), (4, 0.96), (9, 0.96), (10, 0.965), (11, 0.95)])
def test_isolated_feasible_positions_are_found(tmp_path, seed, voltage_min_pu):
    """The widest margin of any positions is between 0.00007 and 0.0022 pu, and a step is 0.00625 pu."""
    grid = read_grid_directory(write_regulator_chain(tmp_path, seed, voltage_min_pu=voltage_min_pu), process_count=1)
    assert read_summary(solve_grid(grid, None, process_count=1))["held_device_count"] == 0


@pytest.mark.parametrize("seed", range(13))  # Seed 13 is in test_known_convergence.py.
def test_regulator_chain_has_results_up_to_a_voltage_minimum_and_verdicts_above_it(tmp_path, seed):
    grid = read_grid_directory(write_regulator_chain(tmp_path, seed), process_count=1)

    def is_solved(voltage_min_pu):
        try:
            files = solve_grid(grid, create_forecast(grid, voltage_min_pu=np.array([voltage_min_pu])), process_count=1)
        except InfeasibleError:
            return False
        assert read_summary(files)["held_device_count"] == 0
        return True

    outcomes = list(map(is_solved, (0.945, 0.95, 0.955, 0.96, 0.965)))
    assert outcomes[0]
    assert outcomes == sorted(outcomes, reverse=True)


def test_holding_starts_from_the_last_solution_and_unprofitable_steps_get_no_trial(grid, monkeypatch):
    grid = enable_discrete_controls(set_secondary_cost_scale(select_feeder(grid, "regulators"), 3))
    pool, conditions = RecordingPool(grid), apply_overrides(grid.feeders[0], FeederOverrides({}), grid.header.settings)
    (solver,) = pool.solvers
    solver.begin_case(conditions, None)
    result = pool.solve_grid()
    trials, solve_trial = [], TrialSolver.solve_trial

    def record_trial(self, positions, start, cutoff):
        expected_merit = solve_trial(self, positions, self.relaxed).merit
        self.trials.clear()
        trials.append(trial := solve_trial(self, positions, start, cutoff))
        assert positions != tuple(map(DeviceRange.find_nearest_position, self.ranges, self.relaxed.values))
        assert start is not self.relaxed
        assert trial.merit == pytest.approx(expected_merit, abs=0.1 * self.operation_cost)
        return trial

    monkeypatch.setattr(TrialSolver, "solve_trial", record_trial)
    solver.begin_case(conditions, solver.get_warm_start())
    pool.solve_grid(warm_start=result.warm_start)
    assert len(trials) == 1
    np.testing.assert_allclose(solver.get_solution().device_setting, conditions.device_setting)


@pytest.mark.parametrize("feeder_name", ["regulators", "open_delta"])
def test_relaxed_cost_is_that_of_a_trial_at_the_relaxed_settings(grid, monkeypatch, feeder_name):
    """Otherwise its tangent plane is too low to end a search, or so high that it ends the search too early."""
    load_kernels()
    errors = []

    def measure_error_and_round(subproblem, ranges, operation_cost, *arguments):
        state, values = subproblem.export_state(), subproblem.control[subproblem.first_ratio :].tolist()
        solver = TrialSolver(subproblem, [SimpleNamespace(values=[each], step_counts=[0]) for each in values], 0.0)
        trial = solver.solve_trial((0,) * len(values), solver.relaxed)
        errors.append(abs(trial.cost - solver.relaxed.cost) / solver.smallest_gain)
        subproblem.import_state(state)
        return round_devices(subproblem, ranges, operation_cost, *arguments)

    monkeypatch.setattr(feeder_solver, "round_devices", measure_error_and_round)
    grid = enable_discrete_controls(select_feeder(grid, feeder_name))
    pool = RecordingPool(grid)
    pool.solvers[0].begin_case(apply_overrides(grid.feeders[0], FeederOverrides({}), grid.header.settings), None)
    pool.solve_grid()
    assert errors[0] < 1


def fail_runs(monkeypatch, failure_count, feeder_index):
    """Fail the first runs at their optimum, with a large residual in that feeder. Return the growing list of runs."""
    load_kernels()  # This solves a grid too.
    runs, follow_central_path = [], run.follow_central_path

    def run_then_fail(iterate, strategy, *arguments, **options):
        runs.append(strategy)
        follow_central_path(iterate, strategy, *arguments, **options)
        if len(runs) <= failure_count:
            if feeder_index is not None:
                iterate.replies[feeder_index, Reply.PRIMAL_RESIDUAL] = 1e-2
            raise ConvergenceError(f"did not converge: run {len(runs)}")

    monkeypatch.setattr(run, "follow_central_path", run_then_fail)
    return runs


@pytest.mark.parametrize(
    ("failure_count", "failing_feeder", "expected_held"),
    [
        (0, "open_delta", set()),
        (1, "open_delta", set()),
        (2, "open_delta", {"open_delta"}),
        (2, None, set()),
        (3, None, {"open_delta", "regulators"}),
        (4, "open_delta", {"regulators"}),
    ],
)
def test_only_failing_feeders_are_held_until_every_strategy_has_failed(
    grid, monkeypatch, failure_count, failing_feeder, expected_held
):
    grid = enable_discrete_controls(set_secondary_cost_scale(grid, 0.1))
    fail_runs(monkeypatch, failure_count, failing_feeder and grid.header.feeder_names.index(failing_feeder))
    files = solve_grid(grid, None, process_count=1)

    devices = decode_table(files["devices.parquet"]).to_pandas()
    present = np.concatenate([feeder.conditions.device_setting for feeder in grid.feeders])
    devices["is_moved"] = ~np.isclose(devices.setting, present)
    assert read_summary(files)["held_device_count"] == devices.held.sum()
    devices = devices[devices.feeder.isin(["open_delta", "regulators"])]
    assert devices.held.tolist() == devices.feeder.isin(expected_held).tolist()
    assert set(devices.feeder[devices.is_moved]) == {"open_delta", "regulators"} - expected_held
    assert verify_result(grid, None, files).passed
