"""Separate charge and discharge offers of a feeder's batteries, and their energy floors."""

import json

import numpy as np
import pytest

from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from testbed.oracle.monolithic import resolve_forecast, solve_monolithic
from tests.support.engine_results import read_grid
from tests.support.two_bus_grid import parse_rows, read_column, solve_rows

BATTERY = "New Storage.{} bus1=a kv=12.47 kwrated=600 kva=650 kwhrated=2000 kwhstored=1000 %reserve=10 %idlingkw=0"
HEADER = "feeder,element,charge_cost_per_mwh,discharge_cost_per_mwh,min_stored_kwh\n"
NAMES = ("a", "b", "c", "d")


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    commands = "\n".join(map(BATTERY.format, NAMES))
    return read_grid(tmp_path_factory.mktemp("grid"), commands, secondary_cost_scale=0)


@pytest.fixture(scope="module")
def price(grid):
    files = solve_rows(grid, f"{HEADER}f,storage.*,-1000,1000,")
    assert read_column(files, "ders", "p_kw") == pytest.approx([0] * 4, abs=1e-3)
    return read_column(files, "ders", "price_per_mwh")[0]


def format_offers(offers):
    return HEADER + "".join(
        f"f,storage.{name},{low},{high},\n" for name, (low, high) in zip(NAMES, offers, strict=True)
    )


def test_battery_idles_between_its_offers(grid, price):
    factors = np.array([[0.9, 1.1], [0.7, 0.9], [1.1, 1.3], [0.95, 1.05]])
    files = solve_rows(grid, format_offers(price * factors))
    assert read_column(files, "ders", "p_kw") == pytest.approx([0, 600, -600, 0], abs=0.01)


def test_warm_solves_match_ipopt_while_the_offers_cross_the_price(grid, price):
    rng = np.random.default_rng(0)
    with LocalSolver(grid, process_count=1) as solver:
        for _ in range(6):
            forecast = parse_rows(grid, format_offers(np.sort(price * rng.uniform(0.9, 1.1, (4, 2)))))
            solver.initial_state = None
            files = solver.solve_forecast(forecast)
            assert verify_result(grid, forecast, files).violations == ()
            expected = solve_monolithic(*resolve_forecast(grid, forecast)).objective
            assert json.loads(files["summary.json"])["objective"] == pytest.approx(expected, rel=1e-6)


@pytest.mark.parametrize(("floor_kwh", "expected_kw"), [(0, 600), (980, 216), (1500, 0)])
def test_floor_limits_the_discharge(grid, floor_kwh, expected_kw):
    files = solve_rows(grid, f"{HEADER}f,storage.a,,,{floor_kwh}")
    assert decode_table(files["ders.parquet"])["p_kw"][0].as_py() == pytest.approx(expected_kw, abs=0.01)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("f,storage.*,50,,\nf,storage.b,,40,", "is 50 in feeder f; expected at most its discharge_cost_per_mwh of 40"),
        ("f,storage.a,,,2001", "min_stored_kwh is 2001 in feeder f; expected at most its capacity of 2000"),
        ("f,load.a,5,,", "it applies only to: storage, gen"),
    ],
)
def test_bad_row_is_refused(grid, rows, message):
    with pytest.raises(InputError, match=message):
        parse_rows(grid, HEADER + rows)


@pytest.mark.parametrize("spread", [1e-9, 1e-6, 1e-3, 0.1])
@pytest.mark.parametrize("offer", [-20, 0, 15, 60])
def test_cold_start_at_the_kink_converges(grid, price, offer, spread):
    files = solve_rows(grid, f"{HEADER}f,storage.*,{offer},{offer + spread},")
    assert read_column(files, "ders", "p_kw") == pytest.approx([600 if offer < price else -600] * 4, abs=0.01)
