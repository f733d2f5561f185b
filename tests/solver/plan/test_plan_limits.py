"""Ranges, energy limits and duties that change within a horizon."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.plan.solve import solve_plan
from tests.support.horizons import (
    BATTERY_ROW,
    add_battery,
    create_horizon,
    create_one_bus_horizon,
    solve_binding_case,
    update_interval,
)
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network


def test_returning_generator_ramps_toward_its_minimum_load():
    horizon = create_one_bus_horizon([100] * 5, [20, 10], [np.inf, 80.0])
    horizon = update_interval(horizon, 0, "generators", 1, in_service=False)
    for interval in range(1, 5):
        horizon = update_interval(horizon, interval, "generators", 1, p_min_mw=50)
    np.testing.assert_allclose(solve_plan(horizon).generator_p_mw[:, 1], [0, 20, 40, 60, 80], atol=0.01)


def test_generator_leaves_service_from_any_output():
    horizon = update_interval(
        create_one_bus_horizon([100] * 2, [20, 10], [np.inf, 4.0]), 1, "generators", 1, in_service=False
    )
    np.testing.assert_allclose(solve_plan(horizon).generator_p_mw[:, 1], [100, 0], atol=0.01)


def test_maximum_takes_precedence_over_the_ramp_limit():
    horizon = create_one_bus_horizon([100] * 3, [20, 10], [np.inf, 40.0])
    horizon = update_interval(horizon, 0, "generators", 1, p_min_mw=80, p_max_mw=100)
    horizon = update_interval(horizon, 2, "generators", 1, p_max_mw=30)
    np.testing.assert_allclose(solve_plan(horizon).generator_p_mw[:, 1], [100, 100, 30], atol=0.05)


@pytest.mark.parametrize("variant", ["unit_maximum", "unit_minimum", "units_with_polygons"])
def test_machines_with_ramp_limits_stay_within_their_unit(variant):
    horizon = create_horizon(NETWORK_VARIANTS[variant](create_network()), (0.9, 1.0, 1.05), durations=[0.1] * 3)
    p_mw = solve_plan(horizon).generator_p_mw
    assert (abs(np.diff(p_mw, axis=0)) < 0.1 * horizon.ramp_mw_per_hour + 0.01).all()
    for unit in horizon.networks[0].generators.unit_ranges:
        total_mw = p_mw[:, unit.generator_index].sum(axis=1)
        assert unit.p_min_mw - 0.01 < total_mw.min() <= total_mw.max() < unit.p_max_mw + 0.01


def test_battery_keeps_the_energy_for_a_later_duty():
    horizon = update_interval(create_one_bus_horizon([100] * 2, [40]), 1, "generators", 0, cost_polynomial=[0, 30, 0])
    horizon = add_battery(horizon, p_min_mw=[[-30], [8]])
    plan, remaining_mw = solve_plan(horizon), (4 - 1) * 0.92 / 0.25 - 8
    np.testing.assert_allclose(plan.battery_p_mw[:, 0], [remaining_mw, 8], atol=0.01)
    assert solve_binding_case(horizon, plan.transfer).generator_p_mw[BATTERY_ROW] == pytest.approx(
        remaining_mw, abs=0.01
    )


def test_duty_beyond_the_energy_is_met_as_far_as_possible():
    plan = solve_plan(add_battery(create_one_bus_horizon([100] * 2, [40]), p_min_mw=[[0], [25]]))
    assert plan.battery_p_mw[1, 0] == pytest.approx((4 - 1) * 0.92 / 0.25, rel=0.011)


@pytest.mark.parametrize(("floor_mwh", "expected_mwh"), [([6, 6, 6], 4), ([1, 8, 8], 8), ([1, 99, 99], 10)])
def test_battery_charges_only_for_a_later_floor(floor_mwh, expected_mwh):
    plan = solve_plan(add_battery(create_one_bus_horizon([100] * 3, [40]), floor_mwh=np.array(floor_mwh)[:, None]))
    assert plan.battery_stored_mwh[2, 0] == pytest.approx(expected_mwh, abs=0.02)


def test_battery_out_of_service_keeps_its_energy():
    horizon = update_interval(create_one_bus_horizon([100] * 3, [40]), 0, "generators", BATTERY_ROW, in_service=False)
    plan = solve_plan(add_battery(horizon))
    assert (plan.battery_p_mw[0, 0], plan.battery_stored_mwh[1, 0]) == (0, 4)
    assert 0.25 * plan.battery_p_mw.sum() == pytest.approx((4 - 1) * 0.92, abs=0.01)


@pytest.mark.parametrize("offer", [10.0, 19.0])
def test_battery_does_not_cycle_on_less_than_its_losses(offer):
    """Its energy is worth 20 $/MWh, and the price then rises to 21 $/MWh."""
    horizon = update_interval(
        create_one_bus_horizon([100] * 2, [offer]), 1, "generators", 0, cost_polynomial=[0, 21, 0]
    )
    horizon = add_battery(horizon, stored_mwh=1.0, charge_value_per_mwh=20 * 0.9, discharge_cost_per_mwh=20 / 0.92)
    np.testing.assert_allclose(solve_plan(horizon).battery_p_mw[:, 0], [-30 * (offer < 18), 0], atol=0.01)


def test_plan_prepares_for_a_shortage_that_the_grid_does_not_permit():
    horizon = add_battery(create_one_bus_horizon([100, 200], [40]), stored_mwh=1.0)
    plan = solve_plan(replace(horizon, shortage=None))
    np.testing.assert_allclose(plan.unserved_mw, [0, 40 - 30 * 0.9 * 0.92], atol=0.01)
    assert solve_binding_case(horizon, plan.transfer).generator_p_mw[BATTERY_ROW] == pytest.approx(-30, abs=0.01)


def test_binding_case_sheds_no_load_for_a_later_shortage():
    horizon = add_battery(create_one_bus_horizon([170, 200], [40]))
    horizon = replace(horizon, shortage=ShortagePolicy())
    assert solve_binding_case(horizon, solve_plan(horizon).transfer).shed_mva is None
