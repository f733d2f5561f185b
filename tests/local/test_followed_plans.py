"""With exact forecasts, the binding intervals can follow their plans, and those do no harm."""

import pytest

from tdopf.formats.forecast.initial_state import set_interval_length
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.model.plan import PlanFailure, PlanFailureCause
from tdopf.results.look_ahead import planner
from tdopf.solver.interface import InfeasibleError
from testbed.grids import write_grid_directory
from testbed.service import format_interval
from tests.support.known_failures import mark_known_failure
from tests.support.two_bus_grid import CASE, parse_rows, read_column, read_summary, read_two_bus_grid, solve_rows

FEEDER = """New Circuit.test basekv=12.47 bus1=head pu=1 MVAsc3=2000 MVAsc1=2000
New Line.trunk bus1=head bus2=a r1=0.3 x1=0.6 r0=0.6 x0=1.8 c1=0 c0=0 length=1 normamps={amps}
New Load.a bus1=a kv=12.47 kw={kw} pf=0.97
New XYCurve.inverter npts=4 xarray=[.1 .2 .4 1.0] yarray=[.86 .9 .93 .97]
{commands}
Solve
"""
STORAGE = "New Storage.b bus1=a kv=12.47 kva=550 kwrated=500 kwhrated=1000 %stored=30 %reserve=10 %idlingkw=0"
LATERAL = """New Line.lateral bus1={} bus2=c r1=0.3 x1=0.6 r0=0.6 x0=1.8 length={}
New Load.c bus1=c kv=12.47 kw=1000 kvar=250
New Storage.b bus1=c kv=12.47 kva=2000 kwrated=2000 kvarmax=0 kvarmaxabs=0 kwhrated=2000
~ %stored=50 %reserve=10 %idlingkw=0
"""
REGULATOR = """New Transformer.reg phases=3 windings=2 buses=[a r] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
New RegControl.reg transformer=reg winding=2 vreg=120 ptratio=60
"""
EMERGENCY_LIMITS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
LOSSES = "mpc.branch(:, 3) = 0.01;"


def read_feeder_grid(directory, commands="", *, amps=900, kw=2000, fields="", ramps="", **settings):
    (directory / "f.dss").write_text(FEEDER.format(amps=amps, kw=kw, commands=commands))
    (directory / "case.m").write_text(CASE + fields)
    if ramps:
        (directory / "ramps.csv").write_text(f"element,ramp_mw\n{ramps}")
        settings["generator_ramps"] = "ramps.csv"
    write_grid_directory(directory, "case.m", [{"feeder": "f", "bus": 2, "model": "f.dss"}], **settings)
    return read_grid_directory(directory, process_count=1)


def run_closed_loop(grid, columns, list_rows, count, offsets=range(9), step=1):
    """Return the verified results, all of which have a plan. ``list_rows`` gives the rows of an interval's index."""
    results, state = [], set_interval_length(None, 300 * step)
    with LocalSolver(grid, 1, state) as solver:
        for index in range(0, count, step):
            rows = [f"{5 * offset},{row}" for offset in offsets for row in list_rows(index + offset)]
            forecast = parse_rows(grid, "\n".join([f"offset_minutes,feeder,element,{columns}", *rows]))
            results.append(files := solver.solve_forecast(forecast, forecast_time=format_interval(index)))
            assert verify_result(grid, forecast, files).passed
            assert (read_summary(files)["look_ahead_minutes"] > 0) == (len(offsets) > 1), read_summary(files)[
                "warnings"
            ]
    return results


def list_peak_rows(scale, start, end):
    """Energy is dearer before the feeder's peak, and worth little after it."""
    return lambda index: [
        f"f,load.*,{scale if start <= index < end else 1}",
        f",gen.*,,{60 if index < start else 50}",
        "f,storage.*,,20",
    ]


def test_generator_ramps_down_in_time(tmp_path):
    """With the default secondary costs, a setpoint ends a few kW beside its plan."""
    (tmp_path / "case.m").write_text(f"{CASE} {LOSSES} mpc.gen(1, 9) = 150; mpc.gen(3, 8) = 0;")
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.1,5")
    grid = read_grid_directory(write_grid_directory(tmp_path, "case.m", generator_ramps="ramps.csv", shortage={}))
    results = run_closed_loop(grid, "p_mw", lambda index: [f",bus.2,{70 if index > 5 else 100}"], 8, range(12))
    assert read_column(results[5], "generators", "p_mw")[0] == pytest.approx(75.6, abs=0.5)  # With the losses.


def test_generator_is_not_curtailed_before_its_maximum_falls(tmp_path):
    grid = read_two_bus_grid(tmp_path, tables={"generator_ramps": "element,ramp_mw\ngen.1,10"})
    results = run_closed_loop(grid, "p_mw", lambda index: [f",gen.1,{10 if index > 3 else 80}"], 5)
    assert [read_column(each, "generators", "p_mw")[0] for each in results] == pytest.approx([80] * 4 + [10], abs=0.01)


def test_slow_unit_covers_the_start_of_a_unit_with_a_fixed_output(tmp_path):
    fields, ramps = "mpc.gen(2, 9) = 40; mpc.gen(2, 10) = 40;", "element,ramp_mw\ngen.2,5\ngen.3,5"
    grid = read_two_bus_grid(tmp_path, LOSSES + fields, {"generator_ramps": ramps})
    rows = lambda index: [f",bus.2,{130 if index > 5 else 95}", f",gen.2,,{index > 4}"]  # noqa: E731
    results = run_closed_loop(grid, "p_mw,in_service", rows, 8)
    assert [read_column(each, "generators", "p_mw")[1] for each in results[4:]] == pytest.approx([0, 5, 10, 15])


def test_unit_ramps_toward_a_later_minimum_that_is_out_of_reach(tmp_path):
    grid = read_two_bus_grid(tmp_path, "mpc.bus(2, 3) = 90;", {"generator_ramps": "element,ramp_mw\ngen.*,5"})
    rows = "offset_minutes,element,p_min_mw,measured_p_mw\n,gen.1,,90\n,gen.2,,0\n,gen.3,,0\n5,gen.3,0\n15,gen.3,45"
    assert read_column(solve_rows(grid, rows), "generators", "p_mw")[2] == pytest.approx(5, abs=0.05)


@pytest.mark.parametrize("origin_row", ["", ",gen.3,,20"], ids=["unknown origin", "measured"])
def test_generator_that_cannot_move_leaves_a_plan(tmp_path, origin_row):
    grid = read_two_bus_grid(tmp_path, tables={"generator_ramps": "element,ramp_mw\ngen.3,0"})
    files = solve_rows(grid, f"offset_minutes,element,p_mw,measured_p_mw\n{origin_row}\n5,bus.2,215")
    assert (read_summary(files)["look_ahead_minutes"], read_summary(files)["warnings"]) == (10, [])
    assert read_column(files, "generators", "p_mw")[2] == pytest.approx(20 if origin_row else 15, abs=0.01)


def test_slow_unit_covers_a_battery_whose_energy_overrides_its_ramp(tmp_path):
    tables = {
        "generator_ramps": "element,ramp_mw\ngen.2,5\ngen.3,1",
        "batteries": "element,capacity_kwh,stored_kwh\ngen.3,20000,8000",
    }
    grid = read_two_bus_grid(tmp_path, "mpc.gen(3, 9) = 20; mpc.gen(3, 10) = -20; mpc.gencost(3, 5) = 0;", tables)
    results = run_closed_loop(grid, "p_mw", lambda index: [f",bus.2,{120 if index > 7 else 95}"], 9, range(6))
    assert read_column(results[8], "generators", "p_mw") == pytest.approx([100, 20, 0], abs=0.05)


def test_ramp_allows_for_the_later_losses_of_a_feeder(tmp_path):
    fields = "mpc.bus(2, 3) = 0; mpc.gen(:, 9) = 0; mpc.gen(1, 9) = 4.2; mpc.gen(2, 9) = 10;"
    grid = read_feeder_grid(tmp_path, kw=4000, fields=fields, ramps="gen.2,0.5")
    results = run_closed_loop(grid, "scale", lambda index: [f"f,load.*,{1.5 if index > 5 else 1}"], 7)
    assert read_column(results[5], "generators", "p_mw")[1] == pytest.approx(1.4, abs=0.06)


@pytest.mark.parametrize(
    ("model", "scale", "start", "end"),
    [
        ({"commands": f"{STORAGE} EffCurve=inverter", "amps": 120}, 1.5, 5, 11),
        (
            {"commands": f"{STORAGE}\n{STORAGE.replace('.b ', '.small ')} kwhrated=50 %stored=50", "amps": 120},
            1.5,
            5,
            11,
        ),
        ({"commands": LATERAL.format("a", 8), "kw": 100}, 2.4, 6, 9),
        ({"commands": REGULATOR + LATERAL.format("r", 10), "kw": 100, "optimize_discrete_controls": True}, 2.5, 5, 9),
    ],
    ids=["efficiency curve", "small second battery", "changing loss factor", "limited tap moves"],
)
def test_battery_has_the_energy_for_the_whole_peak_of_its_feeder(tmp_path, model, scale, start, end):
    grid = read_feeder_grid(tmp_path, fields="mpc.bus(2, 12) = 1;", **model)
    results = run_closed_loop(grid, "scale,cost_per_mwh", list_peak_rows(scale, start, end), end, range(12))
    assert not any(read_summary(each)["degraded"] for each in results)


def test_plan_counts_a_setpoint_for_the_whole_interval_of_the_grid(tmp_path):
    grid = read_feeder_grid(tmp_path, f"{STORAGE} %stored=22", amps=120)
    rows = lambda index: [*list_peak_rows(1.5, 3, 6)(index)[::2], f",gen.*,,{50 if index else 60}"]  # noqa: E731
    first, second = run_closed_loop(grid, "scale,cost_per_mwh", rows, 6, step=3)
    assert read_column(first, "plan_totals", "offset_minutes") == [0, 15, 30, 45]
    assert read_column(second, "ders", "p_kw")[0] > 300


def test_battery_that_is_too_small_for_its_duty_stays_full(tmp_path):
    commands = f"{STORAGE} kwhrated=100 %stored=100 %idlingkw=1"
    grid = read_feeder_grid(tmp_path, commands, amps=120, emergency_limits=EMERGENCY_LIMITS)
    results = run_closed_loop(grid, "scale,cost_per_mwh", list_peak_rows(1.5, 5, 17), 4, range(12))
    assert read_column(results[-1], "ders", "stored_kwh")[0] > 97


@pytest.mark.parametrize("offsets", [range(9), (0, 1, 4, 8)])
def test_battery_has_a_later_floor_when_that_begins(tmp_path, offsets):
    grid = read_feeder_grid(tmp_path, f"{STORAGE} %stored=20")
    rows = lambda index: [f"f,storage.b,{400 if index > 8 else 100},25"]  # noqa: E731
    results = run_closed_loop(grid, "min_stored_kwh,cost_per_mwh", rows, 10, offsets)
    assert read_column(results[9], "ders", "stored_kwh")[0] == pytest.approx(400, abs=1)


@pytest.mark.parametrize("has_plan", [True, False], ids=["later surplus", "failed plan"])
@pytest.mark.parametrize("element", ["f,storage.b", ",gen.3"])
def test_wear_offers_add_to_the_value_of_the_energy(tmp_path, monkeypatch, element, has_plan):
    (tmp_path / "batteries.csv").write_text("element,capacity_kwh,stored_kwh\ngen.3,9000,9000")
    fields = "mpc.gen(1, 10) = 50; mpc.gen(3, 9) = 9; mpc.gen(3, 10) = -9;"
    grid = read_feeder_grid(tmp_path, f"{STORAGE} %stored=100", fields=fields, batteries="batteries.csv")
    if not has_plan:
        monkeypatch.setattr(
            planner, "solve_plan", lambda *_, **__: PlanFailure(PlanFailureCause.NOT_CONVERGED, "", 1, ())
        )
    header = "offset_minutes,feeder,element,cost_per_mwh,charge_cost_per_mwh,discharge_cost_per_mwh,scale"
    files = solve_rows(grid, f"{header}\n,{element},200,-2,3\n5,,bus.2,,,,1\n20,,bus.2,,,,0.1")
    p_mw = (
        read_column(files, "generators", "p_mw")[2] if "gen" in element else read_column(files, "ders", "p_kw")[0] / 1e3
    )
    assert p_mw == pytest.approx(0, abs=1e-3)
    assert ("cannot balance the interval at offset_minutes 20" in read_summary(files)["warnings"][0]) == has_plan


@pytest.mark.parametrize("scale", [0.895, 0.85, 0.5])
def test_price_stays_within_the_cap_before_a_surplus(tmp_path, scale):
    grid = read_two_bus_grid(tmp_path, "mpc.bus(2, 3) = 20;", {"generator_ramps": "element,ramp_mw\ngen.1,2"})
    files = solve_rows(
        grid, f"offset_minutes,element,scale,measured_p_mw\n,gen.1,,20\n,gen.2,0\n,gen.3,0\n5,bus.2,{scale}"
    )
    assert read_summary(files)["look_ahead_minutes"] == 10
    assert 9 < max(read_column(files, "buses", "price_per_mwh")) <= 5010


@pytest.mark.parametrize("scale", [0.87, 0.55])
def test_no_load_of_a_feeder_is_shed_for_a_later_surplus(tmp_path, scale):
    fields = "mpc.bus(2, 3) = 0; mpc.gen(:, 9) = 0; mpc.gen(1, 9) = 10;"
    grid = read_feeder_grid(tmp_path, kw=4000, fields=fields, ramps="gen.1,0.5", shortage={})
    results = run_closed_loop(grid, "scale", lambda index: [f"f,load.*,{scale if index > 1 else 1}"], 2, range(4))
    assert [read_summary(each)["unserved_mw"] for each in results] == [0, 0]


def test_reserve_shortfall_for_a_later_shortage_is_named(tmp_path):
    """gen.3 gives up its reserve to ramp up for the peak."""
    fields = "mpc.reserves.zones = [0 0 1]; mpc.reserves.req = 50; mpc.reserves.cost = 1;"
    grid = read_two_bus_grid(tmp_path, fields, {"generator_ramps": "element,ramp_mw\ngen.3,20"}, shortage={})
    summary = read_summary(solve_rows(grid, "offset_minutes,element,p_mw\n5,bus.2,290"))
    assert summary["reserve_shortfall_mw"] == pytest.approx(20, abs=0.1)
    assert "the look-ahead plan redispatches gen.3" in summary["warnings"][-1]
    assert summary["warnings"][-1].endswith("reserve shortfall")
    summary = read_summary(solve_rows(grid, "offset_minutes,element,requirement_mw\n0,reserve.1,120\n5,reserve.1,120"))
    assert summary["degraded"] and not any("look-ahead" in each for each in summary["warnings"])


def test_shortage_that_the_plan_does_not_cause_keeps_its_terms(tmp_path):
    """Bus 2 is short behind its lines, and gen.2 must rise for a later load at bus 1."""
    ramps = {"generator_ramps": "element,ramp_mw\ngen.2,20"}
    grid = read_two_bus_grid(
        tmp_path, "mpc.branch(:, 6) = 20;", ramps, shortage={"branch_overload_price_per_mvah": 1e6}
    )
    files = solve_rows(grid, "offset_minutes,element,p_mw\n5,bus.1,130\n5,bus.2,140")
    assert read_summary(files)["unserved_mw"] == pytest.approx(10, abs=0.2)
    assert read_column(files, "generators", "p_mw")[1] == pytest.approx(40, abs=0.2)


def test_full_battery_with_an_efficiency_curve_does_not_cycle(tmp_path):
    grid = read_feeder_grid(tmp_path, f"{STORAGE} %stored=100 EffCurve=inverter")
    (files,) = run_closed_loop(grid, "cost_per_mwh", lambda _: [",gen.*,10", "f,storage.b,60"], 1)
    assert read_column(files, "ders", "p_kw") == pytest.approx([0], abs=1)


def test_generator_ramps_early_to_end_below_its_falling_maximum(tmp_path):
    """Its maximum overrides the ramp limit only down to 60 MW, and the load falls to 50 MW."""
    grid = read_two_bus_grid(tmp_path, tables={"generator_ramps": "element,ramp_mw\ngen.1,10"})
    rows = lambda index: [f",gen.1,{60 if index > 3 else 80}", f",bus.2,{50 if index > 3 else 90}"]  # noqa: E731
    results = run_closed_loop(grid, "p_mw", rows, 5)
    assert [read_column(each, "generators", "p_mw")[0] for each in results[2:]] == pytest.approx([70, 60, 50], abs=0.1)


def test_slow_unit_covers_what_a_battery_cannot_export(tmp_path):
    """The trunk carries 650 kW, so the battery of 2 MW lowers the feeder's draw by only 750 kW."""
    commands = f"{STORAGE} kva=2000 kwrated=2000 kwhrated=4000 %stored=90"
    grid = read_feeder_grid(tmp_path, commands, amps=30, kw=100, fields="mpc.gen(3, 9) = 0;", ramps="gen.2,0.5")
    rows = lambda index: [f",bus.2,{102.5 if index > 4 else 99}", "f,storage.b,,20"]  # noqa: E731
    results = run_closed_loop(grid, "p_mw,cost_per_mwh", rows, 6)
    assert read_column(results[5], "generators", "p_mw")[1] == pytest.approx(1.85, abs=0.1)


@pytest.mark.parametrize(("bus_mw", "feeder_mw"), [(102, 2), (98, 6)], ids=["falling feeder", "rising feeder"])
def test_ramp_suffices_whichever_way_a_feeder_moves(tmp_path, bus_mw, feeder_mw):
    commands = "Edit Line.trunk length=0.03"
    grid = read_feeder_grid(tmp_path, commands, kw=4000, fields="mpc.gen(3, 9) = 0;", ramps="gen.2,1")
    rows = lambda index: [f",bus.2,{bus_mw if index > 5 else 90}", f"f,load.a,{feeder_mw if index > 5 else 4}"]  # noqa: E731
    assert read_column(run_closed_loop(grid, "p_mw", rows, 7)[5], "generators", "p_mw")[1] == pytest.approx(3, abs=0.05)


def test_plan_curtails_no_more_than_its_feeder_can_import(tmp_path):
    commands = "New PVSystem.roof bus1=a kv=12.47 kva=2200 pmpp=2000"
    grid = read_feeder_grid(tmp_path, commands, amps=90, kw=3000, ramps="gen.1,2")
    results = run_closed_loop(grid, "p_mw", lambda index: [f",bus.2,{80 if index > 5 else 90}"], 7)
    assert read_column(results[5], "generators", "p_mw")[0] == pytest.approx(84, abs=0.15)


def list_failed_intervals(grid, scales, count=None):
    failed = []
    with LocalSolver(grid, 1) as solver:
        for index in range(count or len(scales)):
            rows = "".join(f"\n{5 * offset},bus.*,{scale}" for offset, scale in enumerate(scales[index:]))
            try:
                solver.solve_forecast(
                    parse_rows(grid, f"offset_minutes,element,scale{rows}"), forecast_time=format_interval(index)
                )
            except InfeasibleError:
                failed.append(index)
    return failed


def test_plan_without_a_shortage_policy_gives_up_no_earlier_interval_for_a_surplus(tmp_path):
    fields = "mpc.bus(2, 3) = 100; mpc.gen(1, 9) = 150; mpc.gen(2, 9) = 20; mpc.gen(3, 9) = 0;"
    grid = read_two_bus_grid(tmp_path, fields, {"generator_ramps": "element,ramp_mw\ngen.1,2"})
    assert min(list_failed_intervals(grid, (1, 1.03, 1.06, 1.09, 1.09, 0.8, 0.8, 0.8))) == 5


def test_infeasible_peak_does_not_cost_an_earlier_drop(tmp_path):
    fields = "mpc.bus(2, 3) = 100; mpc.gen(1, 9) = 130; mpc.gen(2, 9) = 30; mpc.gen(3, 9) = 0;"
    fields += "mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 80 0; 2 0 0 2 80 0];"
    grid = read_two_bus_grid(tmp_path, fields, {"generator_ramps": "element,ramp_mw\ngen.1,5"})
    scales = [1] * 5 + [0.8] * 3 + [0.85] + [0.9] * 20 + [1.24] + [0.8] * 12
    assert list_failed_intervals(grid, scales, count=6) == []


def test_ramped_battery_does_not_prepare_for_a_lost_interval(tmp_path):
    fields = "mpc.bus(2, 3) = 100; mpc.gen(1, 9) = 100; mpc.gen(2, 9) = 20; mpc.gen(2, 10) = -20; mpc.gen(3, 9) = 0;"
    fields += "mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 0 0; 2 0 0 2 80 0];"
    tables = {
        "generator_ramps": "element,ramp_mw\ngen.1,5\ngen.2,2",
        "batteries": "element,capacity_kwh,stored_kwh\ngen.2,80000,60000",
    }
    scales = [1.05] * 6 + [1.1, 1.15] + [0.7] * 6
    assert list_failed_intervals(read_two_bus_grid(tmp_path, fields, tables), scales, count=8) == []


def test_load_that_only_the_margin_sheds_does_not_cost_the_drop_after_it(tmp_path):
    fields = "mpc.bus(2, 3) = 60; mpc.gen(1, 9) = 130; mpc.gen(2, 9) = 20; mpc.gen(3, 9) = 0;"
    fields += "mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 150 0; 2 0 0 2 150 0];"
    (tmp_path / "case.m").write_text(CASE + fields)
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.1,2")
    (tmp_path / "f.dss").write_text(
        "New Circuit.f basekv=34.5 bus1=head MVAsc3=20000 MVAsc1=20000\n"
        "New Line.trunk bus1=head bus2=a r1=0.5 x1=0.5 r0=1 x0=2 c1=0 c0=0 normamps=2000\n"
        "New Load.a bus1=a kv=34.5 kw=40000 pf=0.97\nSolve\n"
    )
    write_grid_directory(tmp_path, "case.m", [{"feeder": "f", "bus": 2, "model": "f.dss"}], generator_ramps="ramps.csv")
    grid, loads_mw = read_grid_directory(tmp_path, process_count=1), [40, 40, 58.9] + [38] * 49
    results = run_closed_loop(grid, "p_mw", lambda index: [f"f,load.a,{loads_mw[index]}"], 4, range(49))
    assert read_column(results[3], "generators", "p_mw")[1] == pytest.approx(0, abs=0.5)


def test_drop_with_a_hundredth_of_a_megawatt_to_spare_is_published(tmp_path):
    fields = "mpc.bus(2, 3) = 100; mpc.gen(1, 9) = 130; mpc.gen(2, 9) = 20; mpc.gen(3, 9) = 0;"
    fields += "mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 300 0; 2 0 0 2 300 0];"
    grid = read_two_bus_grid(tmp_path, fields, {"generator_ramps": "element,ramp_mw\ngen.1,20"})
    assert list_failed_intervals(grid, [1, 1, 1.1999] + [0.8] * 45, count=4) == []


@mark_known_failure("only a battery that runs empty can follow the first drop", AssertionError)
def test_first_drop_is_published_although_the_second_is_lost(tmp_path):
    fields = """
    mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.95; 2 2 140 14 0 0 1 1 0 138 1 1.05 0.95];
    mpc.gen = [1 0 0 60 -60 1 100 1 130 0; 2 0 0 60 -60 1 100 1 80 0; 2 0 0 60 -60 1 100 1 30 0;
        2 0 0 60 -60 1 100 1 20 -20];
    mpc.gencost = [2 0 0 3 0.02 10 0; 2 0 0 3 0.02 30 0; 2 0 0 3 0.02 80 0; 2 0 0 3 0 0 0];
    """
    tables = {
        "generator_ramps": "element,ramp_mw\ngen.1,10\ngen.2,5\ngen.3,5\ngen.4,2",
        "batteries": "element,capacity_kwh,stored_kwh\ngen.4,4000,2000",
    }
    scales = 0.8272, 0.8483, 0.8572, 0.9806, 0.8143, 0.6479, 0.6479
    assert list_failed_intervals(read_two_bus_grid(tmp_path, fields, tables, shortage={}), scales, count=5) == []


def test_unit_that_an_outage_limits_does_not_cost_the_drop_after_a_shortage(tmp_path):
    fields = """
    mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.95; 2 2 40 4 0 0 1 1 0 138 1 1.05 0.95;
        3 2 130 15 0 0 1 1 0 138 1 1.05 0.95];
    mpc.gen = [1 0 0 60 -60 1 100 1 130 0; 2 0 0 60 -60 1 100 1 80 0; 3 0 0 60 -60 1 100 1 30 0];
    mpc.branch = [1 2 0.002 0.06 0 97 107 107 0 0 1; 2 3 0.002 0.06 0 114 125 125 0 0 1;
        1 3 0.002 0.06 0 103 113 113 0 0 1];
    mpc.gencost = [2 0 0 3 0.02 10 0; 2 0 0 3 0.02 30 0; 2 0 0 3 0.02 80 0];
    """
    ramps = {"generator_ramps": "element,ramp_mw\ngen.1,5\ngen.2,1\ngen.3,2"}
    settings = {"shortage": {"lost_load_price_per_mwh": 1000}, "security": {"outages": ["branch.*"]}}
    scales = 0.6353, 0.6366, 0.6371, 0.6336, 0.6373, 0.6782, 0.6196, 0.6202, 0.6174, 0.6199
    assert list_failed_intervals(read_two_bus_grid(tmp_path, fields, ramps, **settings), scales, count=7) == []


def test_high_offer_is_not_mistaken_for_shed_load(tmp_path):
    fields = "mpc.bus(2, 3) = 100; mpc.gen(1, 9) = 130; mpc.gen(2, 9) = 30; mpc.gen(3, 9) = 0;"
    fields += "mpc.gencost = [2 0 0 2 100 0; 2 0 0 2 1800 0; 2 0 0 2 1800 0];"
    ramps = {"generator_ramps": "element,ramp_mw\ngen.1,5"}
    grid = read_two_bus_grid(tmp_path, fields, ramps, shortage={"lost_load_price_per_mwh": 3500})
    assert list_failed_intervals(grid, (1, 1, 1, 1, 1.2, 0.95)) == []


def test_plan_does_not_prepare_for_a_peak_from_which_no_dispatch_returns(tmp_path):
    fields = """
    mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.95; 2 2 40 4 0 0 1 1 0 138 1 1.05 0.95;
        3 2 100 10 0 0 1 1 0 138 1 1.05 0.95];
    mpc.gen = [1 0 0 60 -60 1 100 1 130 0; 2 0 0 60 -60 1 100 1 80 0; 3 0 0 60 -60 1 100 1 10 0];
    mpc.branch = [1 2 0.01 0.06 0 0 0 0 0 0 1; 2 3 0.01 0.06 0 0 0 0 0 0 1; 1 3 0.01 0.06 0 0 0 0 0 0 1];
    mpc.gencost = [2 0 0 3 0.02 10 0; 2 0 0 3 0.02 30 0; 2 0 0 3 0.02 80 0];
    """
    grid = read_two_bus_grid(tmp_path, fields, {"generator_ramps": "element,ramp_mw\ngen.*,5\ngen.2,2"}, shortage={})
    assert list_failed_intervals(grid, (0.887, 0.898, 0.891, 0.988, 0.995, 1.058, 1.111, 1.006, 0.99)) == []


def test_plan_prepares_for_a_large_load_beside_a_curtailable_pv_system(tmp_path):
    pv_system = "New Line.spur bus1=a bus2=pv length=0.1 normamps=40\n"
    pv_system += "New PVSystem.plant bus1=pv kv=12.47 kva=2000 pmpp=2000 irradiance=1"
    grid = read_feeder_grid(tmp_path, pv_system, kw=1000, ramps="gen.1,2")
    rows = "offset_minutes,feeder,element,p_mw,measured_p_mw\n,,gen.1,,86\n,,bus.2,90\n5,f,load.a,10"
    files = solve_rows(grid, rows)
    assert (read_summary(files)["look_ahead_minutes"], read_summary(files)["warnings"]) == (10, [])


def test_look_ahead_minutes_is_at_most_the_horizon_of_the_forecast(tmp_path):
    rows = "offset_minutes,element,scale\n1,bus.2,1.01\n2,bus.2,1.02\n3,bus.2,1.03"
    assert read_summary(solve_rows(read_two_bus_grid(tmp_path), rows))["look_ahead_minutes"] == 4


@mark_known_failure("a plan believes an advisory load that its feeder cannot carry", AssertionError)
@pytest.mark.parametrize(("settings", "load_mw"), [({"emergency_limits": EMERGENCY_LIMITS}, 10), ({}, 3.5), ({}, 10)])
def test_plan_ignores_any_load_beyond_the_limits_of_its_feeder(tmp_path, settings, load_mw):
    grid = read_feeder_grid(tmp_path, amps=90, kw=1000, ramps="gen.1,2", **settings)
    rows = "offset_minutes,feeder,element,p_mw,measured_p_mw\n,,gen.1,,86\n,,bus.2,90\n5,,bus.2,81"
    files = solve_rows(grid, f"{rows}\n5,f,load.a,{load_mw}")
    assert read_column(files, "generators", "p_mw")[0] == pytest.approx(84, abs=0.1)
