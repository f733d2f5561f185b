"""Terms that would harm the binding interval are dropped, and others stay."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead import planner
from tests.local.test_followed_plans import EMERGENCY_LIMITS, STORAGE, read_feeder_grid
from tests.support.two_bus_grid import read_column, read_summary, read_two_bus_grid, solve_rows

HEADER = "offset_minutes,feeder,element,scale,cost_per_mwh\n"
LATER_ROW = "5,,bus.2,1"


def replace_terms(monkeypatch, **values):
    def solve_and_replace(*arguments, solve_plan=planner.solve_plan, **options):
        plan = solve_plan(*arguments, **options)
        arrays = {name: np.array(value, float) for name, value in values.items()}
        return replace(plan, transfer=replace(plan.transfer, **arrays))

    monkeypatch.setattr(planner, "solve_plan", solve_and_replace)


def list_plan_warnings(files):
    assert read_summary(files)["look_ahead_minutes"] == 10
    return [each for each in read_summary(files)["warnings"] if "look-ahead" in each]


def test_offers_that_shed_the_load_of_a_feeder_are_dropped(tmp_path, monkeypatch):
    replace_terms(monkeypatch, generator_cost_per_mwh=[2e4] * 3)
    files = solve_rows(read_feeder_grid(tmp_path, fields="mpc.bus(2, 3) = 0;", shortage={}), HEADER + LATER_ROW)
    assert read_summary(files)["unserved_mw"] == 0
    assert list_plan_warnings(files) == [
        "the look-ahead plan's ranges and opportunity costs are not applied: with them, load was shed"
    ]


def test_offers_stay_if_as_much_load_is_shed_without_them(tmp_path, monkeypatch):
    """Bus 2 is short behind its lines, whichever generator of bus 1 supplies them."""
    replace_terms(monkeypatch, generator_cost_per_mwh=[2e3, 0, 0])
    cases, solve_master = [], Case.solve_master
    monkeypatch.setattr(Case, "solve_master", lambda case, *a, **k: cases.append(case) or solve_master(case, *a, **k))
    files = solve_rows(read_two_bus_grid(tmp_path, "mpc.branch(:, 6) = 20;", shortage={}), HEADER + LATER_ROW)
    assert read_column(files, "generators", "p_mw") == pytest.approx([0, 40, 100], abs=0.1)
    (warning,) = list_plan_warnings(files)
    assert "redispatches gen.1" in warning and len(cases) == 2


def test_range_that_sets_a_price_above_the_cap_is_dropped(tmp_path, monkeypatch):
    replace_terms(monkeypatch, generator_p_max_mw=[60, 60, np.inf])
    files = solve_rows(read_two_bus_grid(tmp_path), f"{HEADER},,gen.3,,9000\n{LATER_ROW}")
    assert read_column(files, "buses", "price_per_mwh") == pytest.approx([30, 30], abs=0.01)
    (warning,) = list_plan_warnings(files)
    assert "ranges are not applied" in warning and "price" in warning


@pytest.mark.parametrize(
    ("terms", "expected"),
    [
        ({"battery_p_max_mw": [0]}, "ranges are not applied: with them, an emergency limit was exceeded"),
        ({"battery_discharge_cost_per_mwh": [4500]}, "redispatches the storage of feeder f"),
    ],
    ids=["bound", "offer"],
)
def test_storage_is_not_withheld_from_a_feeder_beyond_its_emergency_limit(tmp_path, monkeypatch, terms, expected):
    replace_terms(monkeypatch, **terms)
    grid = read_feeder_grid(tmp_path, STORAGE, amps=68, emergency_limits=EMERGENCY_LIMITS)
    files = solve_rows(grid, f"{HEADER},f,storage.b,,200\n{LATER_ROW}")
    assert read_summary(files)["emergency_feeders"] == []
    assert expected in list_plan_warnings(files)[0]


def test_bound_of_a_battery_that_makes_its_feeder_infeasible_is_dropped(tmp_path, monkeypatch):
    replace_terms(monkeypatch, battery_p_max_mw=[0])
    files = solve_rows(read_feeder_grid(tmp_path, STORAGE, amps=80), HEADER + LATER_ROW)
    assert "the binding interval was infeasible" in list_plan_warnings(files)[0]


def test_storage_at_a_bus_with_cheap_power_is_not_suspected_of_distant_shedding(tmp_path, monkeypatch):
    """Bus 1 is short behind its lines, and the battery relieves only its own feeder."""
    replace_terms(monkeypatch, battery_discharge_cost_per_mwh=[4500])
    cases, solve_master = [], Case.solve_master
    monkeypatch.setattr(Case, "solve_master", lambda case, *a, **k: cases.append(case) or solve_master(case, *a, **k))
    fields = "mpc.bus(1, 3) = 41; mpc.bus(2, 3) = 0; mpc.gen(1, 9) = 0; mpc.gen(2, 9) = 0; mpc.branch(:, 6) = 20;"
    files = solve_rows(read_feeder_grid(tmp_path, STORAGE, amps=80, fields=fields, shortage={}), HEADER + LATER_ROW)
    assert read_summary(files)["unserved_mw"] == pytest.approx(1, abs=0.1)
    assert sum(bool(case.plan_terms) for case in cases) == 1


def test_secured_case_keeps_the_offers_of_storage_that_cannot_serve_the_shed_load(tmp_path, monkeypatch):
    """Bus 1 sheds load behind its lines because of its generators' offers. The battery is at bus 2."""
    replace_terms(monkeypatch, generator_cost_per_mwh=[2e4, 2e4, 0], battery_discharge_cost_per_mwh=[4500])
    fields = "mpc.bus(1, 3) = 41; mpc.bus(2, 3) = 0; mpc.branch(:, 6) = 20;"
    security = {"outages": ["branch.*"], "rating": "A", "rating_scale": 5}
    grid = read_feeder_grid(tmp_path, STORAGE, fields=fields, shortage={}, security=security)
    files = solve_rows(grid, HEADER + LATER_ROW)
    assert read_summary(files)["unserved_mw"] == 0 and "load was shed" in list_plan_warnings(files)[0]
    assert read_column(files, "ders", "p_kw")[0] < 1
