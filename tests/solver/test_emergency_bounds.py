"""Nothing outside a feeder takes it beyond its emergency limits, or further beyond them than it is by itself."""

import itertools
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.emergency_limits import ALLOWANCE_MARGIN_PU, ALLOWANCE_RELATIVE_MARGIN
from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.solver.feeder import emergency_bounds, standalone
from tdopf.solver.feeder.emergency_bounds import Allowance, EmergencyBounds
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.feeder.state import get_appended_iterate
from tdopf.solver.interface import ConvergenceError, FeederCommand, InfeasibleError, Operation
from tdopf.solver.protocol import StartParameters
from testbed.grids import write_grid_directory
from tests.solver.test_excess_prices import read_rows
from tests.support.solving import RecordingPool

CAPACITY_MW = 100
TRANSMISSION = f"""mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 {{1}} {{0}}; 2 1 50 0 0 0 1 1 0 138 1 1.1 0.85];
mpc.gen = [1 0 0 100 -100 1 100 1 {CAPACITY_MW} 0];
mpc.branch = [1 2 0 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""
FEEDER = """New Circuit.example basekv=12.47 bus1=head mvasc3=5000 mvasc1=5000
New Transformer.head buses=[head top] kvs=[12.47 12.47] kvas=[30000 30000] xhl=0.1 %loadloss=0.01
New Line.trunk bus1=top bus2=town r1={ohms} x1={ohms} r0={ohms} x0={ohms} c1=0 c0=0 length=1 normamps={amps}
New Load.town bus1=town kv=12.47 kw=6000 kvar=1000 model=2
{commands}
Set VoltageBases=[12.47]
CalcVoltageBases
"""
REGULATOR = "New RegControl.head transformer=head winding=2 vreg=120 ptratio=60 band=2"
CAPACITOR = """New Capacitor.bank bus1=town kv=12.47 kvar=3000
New CapControl.bank capacitor=bank element=line.trunk type=voltage ptratio=60 on=118 off=130"""
INVERTER = "New PVSystem.roof bus1=town kv=12.47 pmpp=10 kva=6000"
PLANT = "New Generator.plant bus1=town kv=12.47 kw=15000 pf=1"
PUMP = "New Load.pump bus1=town kv=12.47 kw=3000 pf=1 vminpu=0.6"
FIXED_BUS, FREE_BUS = (1, 1), (0.85, 1.05)
SHORTAGES = [{}, {"shortage": {"lost_load_price_per_mwh": 10_000}}, {"shortage": {"lost_load_price_per_mwh": 200_000}}]


def create_grid(directory, bus_limits, commands="", ohms=0.3, amps=2000, **settings):
    (directory / "case.m").write_text(TRANSMISSION.format(*bus_limits))
    (directory / "f.dss").write_text(FEEDER.format(commands=commands, ohms=ohms, amps=amps))
    settings |= {"optimize_discrete_controls": True, "max_tap_moves": 32}
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25, "voltage_price_per_pu_h": 1e4}
    rows = [{"feeder": "f", "bus": 2, "model": "f.dss"}]
    write_grid_directory(directory, "case.m", rows, emergency_limits=limits, **settings)
    return read_grid_directory(directory, process_count=1)


def solve_load(solver, load_mw):
    """Return the result at that load of bus 2, and the MW that it sheds; or None and the deficit of the verdict."""
    try:
        files = solver.solve_forecast(parse_forecast(f"element,p_mw\nbus.2,{load_mw}\n".encode(), solver.index))
    except InfeasibleError as error:
        limits = error.violations[""]
        return None, limits.value[limits.limit == b"p_balance"].sum()
    return files, sum(row["p_mw"] for row in read_rows(files, "shedding.parquet"))


def find_worst_row(files, limit):
    rows = [row for row in read_rows(files) if row["limit"] == limit]
    return max(rows, key=lambda row: abs(row["value"] / row["bound"] - 1))


MIXED_LOADS = f"Edit Load.town bus1=top kw=9000\n{PUMP}"
HEALTHY_FEEDERS = [
    pytest.param(FREE_BUS, {}, "voltage_min", id="bus_voltage"),
    pytest.param(FIXED_BUS, {"commands": REGULATOR}, "voltage_min", id="tap"),
    pytest.param(FIXED_BUS, {"commands": INVERTER, "ohms": 1.5}, "voltage_min", id="reactive_power"),
    pytest.param(FIXED_BUS, {"commands": PLANT, "amps": 200}, "current_max", id="export"),
    pytest.param(FREE_BUS, {"commands": MIXED_LOADS, "amps": 120}, "current_max", id="current_by_bus_voltage"),
]


@pytest.mark.parametrize(("bus_limits", "feeder", "limit"), HEALTHY_FEEDERS)
def test_deficit_is_what_keeps_the_feeder_within_its_emergency_limits(tmp_path, bus_limits, feeder, limit):
    # Only the verdict has fractional taps, and one step changes the draw by 0.07 MW.
    tolerance_mw = 0.07 if feeder.get("commands") == REGULATOR else 0.002
    with LocalSolver(create_grid(tmp_path, bus_limits, **feeder), 1) as solver:
        files, deficit_mw = solve_load(solver, 110)
        assert files is None
        files = solve_load(solver, 110 - deficit_mw - tolerance_mw)[0]
        row = find_worst_row(files, limit)
        assert not any(row["exceeds_emergency"] for row in read_rows(files))
        assert row["value"] == pytest.approx(row["emergency_bound"], rel=0.01)
        assert solve_load(solver, 110 - deficit_mw + 0.1) == (None, pytest.approx(0.1, abs=0.01))  # A warm start.


@pytest.mark.parametrize("settings", SHORTAGES[1:])
@pytest.mark.parametrize(("bus_limits", "feeder", "limit"), HEALTHY_FEEDERS)
def test_load_is_shed_before_an_emergency_limit_is_exceeded(tmp_path, bus_limits, feeder, limit, settings):
    with LocalSolver(create_grid(tmp_path, bus_limits, **feeder, **settings), 1) as solver:
        for load_mw in (110, 112, 50, 110):
            files, shed_mw = solve_load(solver, load_mw)
            assert (shed_mw > 0) == (load_mw > CAPACITY_MW)
            assert not any(row["exceeds_emergency"] for row in read_rows(files))


def test_shortage_opens_a_capacitor_only_if_shed_load_keeps_the_emergency_limit(tmp_path):
    with LocalSolver(create_grid(tmp_path, FIXED_BUS, CAPACITOR, ohms=3, **SHORTAGES[2]), 1) as solver:
        ordinary = solve_load(solver, 50)[0]
        solver.warm_start = None
        files, shed_mw = solve_load(solver, 100)
    assert [row["setting"] for row in read_rows(ordinary, "devices.parquet")] == [1]
    assert 1 < shed_mw <= read_rows(ordinary, "boundaries.parquet")[0]["p_mw"] + 1e-3
    is_closed = read_rows(files, "devices.parquet")[0]["setting"] == 1
    assert is_closed or "f" in {row["feeder"] for row in read_rows(files, "shedding.parquet")}
    assert not any(row["exceeds_emergency"] for row in read_rows(files))


@pytest.mark.parametrize("settings", SHORTAGES)
@pytest.mark.parametrize(
    ("bus_limits", "feeder", "limit"),
    [
        (FREE_BUS, {"ohms": 5}, "voltage_min"),
        ((0.96, 0.97), {"ohms": 5}, "voltage_min"),
        (FIXED_BUS, {"commands": REGULATOR, "ohms": 7}, "voltage_min"),
    ],
    ids=["bus_voltage", "low_supply", "tap"],
)
def test_shortage_does_not_deepen_an_unavoidable_excess(tmp_path, bus_limits, feeder, limit, settings):
    with LocalSolver(create_grid(tmp_path, bus_limits, **feeder, **settings), 1) as solver:
        files = solve_load(solver, 50)[0]
        ordinary, draw_mw = find_worst_row(files, limit), read_rows(files, "boundaries.parquet")[0]["p_mw"]
        assert ordinary["exceeds_emergency"]
        for shortfall_mw, warm_start in ((0.2, solver.warm_start), (0.2, None), (5, None)):
            solver.warm_start = warm_start
            files, deficit_mw = solve_load(solver, CAPACITY_MW - draw_mw + shortfall_mw)
            assert deficit_mw == pytest.approx(shortfall_mw, abs=0.07)
            assert not files or find_worst_row(files, limit)["value"] >= ordinary["value"] - 2 * ALLOWANCE_MARGIN_PU


@pytest.mark.parametrize("settings", SHORTAGES)
def test_shortage_does_not_raise_an_unavoidable_overload(tmp_path, settings):
    """The line carries a constant power, and the regulator could reduce the draw of the other load."""
    commands = f"{REGULATOR}\nEdit Load.town bus1=top\n{PUMP}"
    with LocalSolver(create_grid(tmp_path, FIXED_BUS, commands, amps=50, **settings), 1) as solver:
        files = solve_load(solver, 50)[0]
        ordinary, draw_mw = find_worst_row(files, "current_max"), read_rows(files, "boundaries.parquet")[0]["p_mw"]
        files, deficit_mw = solve_load(solver, CAPACITY_MW - draw_mw + 0.4)
    assert deficit_mw > (0.1 if settings else 0.2)  # Shedding the constant power lets the tap fall further.
    if files:  # The current can rest on its bound, whose margin is relative to the standalone solve's current.
        assert find_worst_row(files, "current_max")["value"] <= ordinary["value"] * (
            1.00005 + ALLOWANCE_RELATIVE_MARGIN
        )


def create_shared_bus_grid(directory, feeders, resistance_pu=0.0, **settings):
    """Return a grid at the default prices, with a feeder for each name and keyword arguments of ``FEEDER``."""
    network = TRANSMISSION.format(*FREE_BUS).replace("[1 2 0 0.01", f"[1 2 {resistance_pu} 0.01")
    (directory / "case.m").write_text(network)
    for name, values in feeders.items():
        (directory / f"{name}.dss").write_text(FEEDER.format(amps=2000, **values))
    rows = [{"feeder": name, "bus": 2, "model": f"{name}.dss"} for name in feeders]
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
    write_grid_directory(directory, "case.m", rows, emergency_limits=limits, **settings)
    return read_grid_directory(directory, process_count=1)


@pytest.mark.parametrize(
    ("settings", "ranges_mw"),
    [
        (SHORTAGES[0], {80: (0.9, 1.3), 81: (1.9, 2.3), 85: (5.9, 6.3)}),
        # The weak feeder sheds a part of its 0.3 MW, so that the bus voltage can fall until the load is served.
        # At 85 MW, only the higher price takes the large feeder from its normal limit to its emergency limit.
        (SHORTAGES[1], {80: (0.06, 0.08), 81: (0.12, 0.13), 85: (1.5, 3.4)}),
        (SHORTAGES[2], {80: (0.06, 0.08), 81: (0.12, 0.13), 85: (1.5, 1.6)}),
    ],
)
def test_shortage_keeps_a_feeder_within_the_limit_that_it_meets_only_above_1_pu(tmp_path, settings, ranges_mw):
    """A lower bus voltage would reduce the draw of its large neighbour."""
    feeders = {
        "weak": {"commands": "Edit Load.town kw=300 kvar=50", "ohms": 60},
        "large": {"commands": "Edit Load.town kw=20000", "ohms": 0.01},
    }
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, **settings), 1) as solver:
        assert not any(row["exceeds_emergency"] for row in read_rows(solve_load(solver, 50)[0]))
        for load_mw, warm_start in itertools.product(ranges_mw, (solver.warm_start, None)):
            solver.warm_start = warm_start
            files, deficit_mw = solve_load(solver, load_mw)
            assert ranges_mw[load_mw][0] < deficit_mw < ranges_mw[load_mw][1]
            assert not files or not any(row["exceeds_emergency"] for row in read_rows(files))


def test_normal_limit_of_a_neighbour_buys_no_emergency_overvoltage(tmp_path):
    feeders = {
        "low": {"commands": "Edit Load.town kw=8000", "ohms": 1.5},
        "high": {"commands": "Edit Load.town kw=200 kvar=50\nEdit Transformer.head wdg=2 tap=1.105", "ohms": 0.3},
    }
    rows = read_rows(solve_grid(create_shared_bus_grid(tmp_path, feeders), None, process_count=1))
    assert {row["feeder"] for row in rows} == {"low", "high"}
    assert not any(row["exceeds_emergency"] for row in rows)


def create_tiny_feeder_grid(directory, ohms):
    """At 90 MW, the bus is at 0.975 pu. The feeder meets its limit at 1 pu with 275 ohms, and not with 350."""
    feeders = {"tiny": {"commands": "Edit Load.town kw=50 kvar=10", "ohms": ohms}}
    return create_shared_bus_grid(directory, feeders, resistance_pu=0.08, **SHORTAGES[1])


def test_feeder_beyond_its_limit_by_itself_causes_no_shedding(tmp_path):
    with LocalSolver(create_tiny_feeder_grid(tmp_path, 350), 1) as solver:
        assert [solve_load(solver, load_mw)[1] > 0 for load_mw in (90, 110, 90, 90)] == [False, True, False, False]


def test_tiny_feeder_at_its_limit_causes_no_more_shedding_than_its_load(tmp_path):
    with LocalSolver(create_tiny_feeder_grid(tmp_path, 275), 1) as solver:
        assert solve_load(solver, 90)[1] <= 0.05


@pytest.mark.parametrize("settings", SHORTAGES[:2])
def test_voltage_drop_is_no_shortage_and_the_network_gives_its_highest_voltage(tmp_path, settings):
    grid = create_shared_bus_grid(tmp_path, {"f": {"commands": "", "ohms": 3}}, resistance_pu=0.1, **settings)
    with LocalSolver(grid, 1) as solver:
        files, shed_mw = solve_load(solver, 80)
    assert shed_mw == 0
    assert read_rows(files, "buses.parquet")[0]["vm_pu"] == pytest.approx(FREE_BUS[1], abs=1e-6)


def test_deficit_beside_opposite_excesses_is_what_must_be_shed(tmp_path):
    feeders = {
        "low": {"commands": "Edit Load.town kw=8000", "ohms": 3},
        "high": {"commands": "Edit Load.town kw=200 kvar=50\nEdit Transformer.head wdg=2 tap=1.16", "ohms": 0.3},
    }
    amounts_mw = []
    for settings in SHORTAGES[:2]:
        with LocalSolver(create_shared_bus_grid(tmp_path, feeders, **settings), 1) as solver:
            amounts_mw.append(solve_load(solver, 96)[1])
    assert amounts_mw[0] == pytest.approx(amounts_mw[1], abs=0.2)


@pytest.mark.xfail(strict=True, raises=(ConvergenceError, AssertionError), reason="it assumes fractional taps")
def test_case_without_its_stated_deficit_is_published(tmp_path):
    with LocalSolver(create_grid(tmp_path, FIXED_BUS, REGULATOR), 1) as solver:
        deficit_mw = solve_load(solver, 100)[1]
        assert solve_load(solver, 100 - deficit_mw - 0.002)[0]


def test_unavoidable_overload_permits_no_undervoltage(tmp_path):
    commands = f"Edit Load.town bus1=top\n{PUMP.replace('3000', '100 model=2')}"
    with LocalSolver(create_grid(tmp_path, FREE_BUS, commands, amps=1, **SHORTAGES[2]), 1) as solver:
        files = solve_load(solver, 100)[0]
    assert find_worst_row(files, "current_max")["exceeds_emergency"]
    assert find_worst_row(files, "voltage_min")["value"] == pytest.approx(0.9, abs=1e-6)


def test_feeder_without_a_limited_voltage_has_a_verdict(tmp_path):
    """The reactor has no second bus, so it connects the head to ground."""
    grid = create_grid(tmp_path, FIXED_BUS, "New Reactor.fault bus1=head r=0.001 x=0.001")
    assert not len(grid.feeders[0].circuit.voltage_limits.port)
    with pytest.raises(InfeasibleError, match="deficit"):
        solve_grid(grid, None, process_count=1)


def test_release_check_refuses_an_emergency_excess_that_the_idle_feeder_avoids(tmp_path):
    grid = create_grid(tmp_path, FREE_BUS)
    limits = grid.header.settings.emergency_limits
    wider = replace(grid.header.settings, emergency_limits=replace(limits, voltage_min_pu=0.8))
    with LocalSolver(replace(grid, header=replace(grid.header, settings=wider)), 1) as solver:
        forecast = parse_forecast(b"element,p_mw\nbus.2,95.4\n", solver.index)
        files = solver.solve_forecast(forecast)
    assert find_worst_row(files, "voltage_min")["value"] < 0.89
    assert ("f", "emergency_limit") in {
        (each.feeder, each.limit) for each in verify_result(grid, forecast, files).violations
    }


@pytest.mark.parametrize(("ohms", "is_exceeded"), [(3.0, False), (9.0, True)])
def test_standalone_solve_searches_positions_only_if_the_nearest_ones_fail(tmp_path, monkeypatch, ohms, is_exceeded):
    grid = create_grid(tmp_path, FIXED_BUS, REGULATOR, ohms=ohms)
    (feeder,), settings = grid.feeders, grid.header.settings
    formulation, conditions = Formulation(feeder), apply_overrides(feeder, FeederOverrides(), settings)
    formulation.update_network(conditions)
    monkeypatch.setattr(standalone, "round_devices", search := Mock(wraps=standalone.round_devices))
    assert standalone.solve_power_flow(formulation, conditions, 1.0).values.voltage_min.min() < 0.9
    bounds = EmergencyBounds(formulation, conditions, settings.emergency_limits, FIXED_BUS)
    assert bounds.exceeded_kinds.tolist() == [is_exceeded, False, False]
    assert search.called == is_exceeded


def compute_consecutive_bounds(grid, load_factors):
    """Yield the bounds at each factor of the loads, without and with the warm start of the previous one."""
    (feeder,), settings, warm_start = grid.feeders, grid.header.settings, None
    formulation, nominal = Formulation(feeder), apply_overrides(feeder, FeederOverrides(), settings)
    for factor in load_factors:
        conditions = replace(nominal, load_kw=factor * nominal.load_kw, load_kvar=factor * nominal.load_kvar)
        formulation.update_network(conditions)
        inputs = (formulation, conditions, settings.emergency_limits, FIXED_BUS)
        yield EmergencyBounds(*inputs), (warm := EmergencyBounds(*inputs, warm_start))
        warm_start = warm.get_warm_start()


@pytest.mark.parametrize(("commands", "ohms", "amps"), [(REGULATOR, 9.0, 2000), (INVERTER, 0.3, 100)])
def test_warm_standalone_solve_gives_the_cold_bounds_without_a_search(tmp_path, monkeypatch, commands, ohms, amps):
    grid = create_grid(tmp_path, FIXED_BUS, commands, ohms=ohms, amps=amps)
    monkeypatch.setattr(emergency_bounds, "minimize_excesses", search := Mock(wraps=standalone.minimize_excesses))
    for index, (cold, warm) in enumerate(compute_consecutive_bounds(grid, [1.0, 1.03, 0.98])):
        expected = cold.compute_bounds(Allowance(1.0))
        search.reset_mock()
        for bounds, expected_bounds in zip(warm.compute_bounds(Allowance(1.0)), expected, strict=True):
            assert bounds == pytest.approx(expected_bounds, rel=1e-3)
        assert warm.exceeded_kinds.any()
        assert search.called == (index == 0)


def test_warm_standalone_solve_with_a_clear_excess_needs_no_idle_power_flow(tmp_path, monkeypatch):
    grid = create_grid(tmp_path, FIXED_BUS, INVERTER, ohms=0.3, amps=100)
    monkeypatch.setattr(emergency_bounds, "solve_power_flow", power_flow := Mock(wraps=standalone.solve_power_flow))
    for _, warm in compute_consecutive_bounds(grid, [1.0, 1.03, 0.98]):
        assert warm.exceeded_kinds.tolist() == [False, False, True]
    assert power_flow.call_count == 1


def test_warm_standalone_solve_moves_a_tap_that_avoids_the_excess(tmp_path):
    grid = create_grid(tmp_path, FIXED_BUS, REGULATOR, ohms=3.0)
    for cold, warm in compute_consecutive_bounds(grid, [0.9, 1.2, 3.0, 1.0]):
        assert warm.exceeded_kinds.tolist() == cold.exceeded_kinds.tolist()


def test_cold_start_ignores_the_standalone_warm_start(tmp_path):
    grid = create_grid(tmp_path, FIXED_BUS, INVERTER, amps=100)
    (feeder,), settings = grid.feeders, grid.header.settings
    conditions, solver = apply_overrides(feeder, FeederOverrides(), settings), FeederSolver(feeder)

    def start_run(is_warm):
        command = FeederCommand(Operation.START, 0.1, 1e6, StartParameters(is_warm, 0.01, 0.0))
        return solver.execute_command(command, np.array([1.0, 0.3, 0.0, 0.0, *FIXED_BUS, 0.0]))

    solver.begin_case(conditions, None, settings.emergency_limits)
    expected = start_run(False), solver.get_warm_start()
    assert get_appended_iterate(expected[1]) is not None
    solver.begin_case(conditions, expected[1], settings.emergency_limits)
    start_run(True)
    assert start_run(False).tobytes() == expected[0].tobytes()
    assert solver.get_warm_start().tobytes() == expected[1].tobytes()


def test_diverged_iterate_has_no_avoidable_excess(tmp_path):
    pool = RecordingPool(grid := create_grid(tmp_path, FIXED_BUS, amps=200))
    [solver], limits = pool.solvers, grid.header.settings.emergency_limits
    solver.begin_case(apply_overrides(grid.feeders[0], FeederOverrides({}), grid.header.settings), None, limits)
    pool.solve_grid(has_priced_limits=True)
    command, rows, _ = pool.exchanges[-1]
    assert not np.isfinite(pool.exchange(command, np.full_like(rows, np.nan))).all()
