"""Feeders in a plan: small DERs, the calibration and the voltage windows."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.plan import DerGroups, FeederCalibration, FeederTotals, Plan
from tdopf.solver.plan.reduced_feeders import ReducedFeeders
from tdopf.solver.plan.solve import solve_plan
from tests.support.horizons import create_batteries, create_one_bus_horizon, update_interval


def add_feeder(horizon, battery_count=1, **battery_values):
    """Attach a feeder with 10 MW of load, 4 MW of PV and batteries to the first bus."""
    ones = np.ones((len(horizon.networks), 1))
    return replace(
        horizon,
        feeders=FeederTotals(np.zeros(1, int), np.zeros(1, bool), ones > 0, (10 + 3j) * ones, -ones, ones),
        der_groups=DerGroups(np.zeros(1, int), 0 * ones, 4 * ones, 0 * ones, 0 * ones),
        batteries=create_batteries(len(ones), [0] * battery_count, [-1] * battery_count, **battery_values),
    )


def calibrate_feeder(horizon, **values):
    """The feeder has lost 0.5 MW at a bus price of 40 $/MWh, with its PV at the maximum and an idle battery."""
    values = {
        "load_mva": [10 + 3j],
        "boundary_mva": [6.5 + 3j],
        "der_q_mvar": [0.0],
        "voltage_pu": [1.0],
        "bus_price_per_mwh": [40.0],
        "window_pu": [[0.9], [1.1]],
        "group_p_mw": [4.0],
        "group_p_max_mw": [4.0],
        "group_price_per_mwh": [40.0],
        "battery_p_mw": [0.0],
        "battery_price_per_mwh": [40.0],
    } | values
    return replace(horizon, calibration=FeederCalibration(**{name: np.array(each) for name, each in values.items()}))


def test_many_batteries_of_a_few_kilowatts_are_planned():
    sizes = {"p_min_mw": -0.003, "p_max_mw": 0.003, "stored_mwh": 0.001, "floor_mwh": 0.0, "capacity_mwh": 0.002}
    plan = solve_plan(add_feeder(create_one_bus_horizon([100] * 3, [40]), 40, **sizes))
    assert isinstance(plan, Plan), plan
    np.testing.assert_allclose(0.25 * plan.battery_p_mw.sum(axis=0), 0.001 * 0.92, rtol=0.02)


@pytest.mark.parametrize(
    ("values", "expected_mw"),
    [
        ({}, 6.5),
        ({"group_price_per_mwh": [42.0]}, 6.5),
        ({"group_p_mw": [3.0], "group_price_per_mwh": [0.0], "boundary_mva": [7.5 + 3j]}, 7.5),
        ({"boundary_mva": [np.nan + 0j]}, 6.0),
    ],
)
def test_plan_reproduces_the_draw_of_its_calibration(values, expected_mw):
    horizon = add_feeder(create_one_bus_horizon([100] * 2, [40]), discharge_cost_per_mwh=90.0)
    plan = solve_plan(calibrate_feeder(horizon, **values))
    np.testing.assert_allclose(plan.feeder_p_mw, expected_mw, atol=1e-3)
    np.testing.assert_allclose(plan.generator_p_mw[:, 0], 100 + expected_mw, atol=1e-3)


@pytest.mark.parametrize(("price_per_mwh", "expected_mw"), [(40.0, 0), (44.0, 1)])
def test_battery_is_dispatched_at_its_own_price(price_per_mwh, expected_mw):
    horizon = add_feeder(create_one_bus_horizon([100] * 2, [40]), discharge_cost_per_mwh=42.0, p_max_mw=1.0)
    plan = solve_plan(calibrate_feeder(horizon, battery_price_per_mwh=[price_per_mwh]))
    np.testing.assert_allclose(plan.battery_p_mw, expected_mw, atol=1e-3)


def test_feeder_out_of_service_draws_nothing():
    horizon = add_feeder(create_one_bus_horizon([100] * 2, [40]))
    plan = solve_plan(replace(horizon, feeders=replace(horizon.feeders, in_service=np.array([[True], [False]]))))
    assert (plan.feeder_p_mw[1], plan.group_p_mw[1], plan.battery_p_mw[1]) == (0, 0, 0)
    assert plan.battery_p_mw[0] == pytest.approx((4 - 1) * 0.92 / 0.25, abs=0.01)


def test_window_applies_during_the_first_hour():
    horizon = add_feeder(create_one_bus_horizon([100] * 3, [40], durations=[0.5] * 3))
    feeders = ReducedFeeders(calibrate_feeder(horizon, window_pu=[[0.98], [1.2]], der_q_mvar=[-0.5]))
    windows_pu = [feeders.compute_windows(interval)[0] for interval in range(3)]
    np.testing.assert_allclose(windows_pu, [[0.98 - 0.0075, np.nan]] * 2 + [[np.nan] * 2])


@pytest.mark.parametrize(("lowest_pu", "expected_pu"), [(0.9, 0.94), (1.005, 1.0), (1.2, 1.06)])
def test_window_limits_the_voltage_as_far_as_that_is_feasible(lowest_pu, expected_pu):
    """The bus's shunt makes the lowest voltage the cheapest."""
    horizon = add_feeder(create_one_bus_horizon([100] * 2, [40]), discharge_cost_per_mwh=90.0)
    horizon = update_interval(horizon, 1, "buses", 0, shunt_mw=10)
    plan = solve_plan(calibrate_feeder(horizon, window_pu=[[lowest_pu], [1.3]]))
    assert plan.generator_p_mw[1, 0] == pytest.approx(106.5 + 10 * expected_pu**2, abs=1e-3)


def test_der_that_was_idle_at_a_high_offer_is_available_after_that_falls():
    horizon = add_feeder(create_one_bus_horizon([100] * 2, [40]), discharge_cost_per_mwh=90.0)
    plan = solve_plan(calibrate_feeder(horizon, group_p_mw=[0.0], boundary_mva=[10.5 + 3j]))
    np.testing.assert_allclose(plan.group_p_mw, 4, atol=1e-3)
