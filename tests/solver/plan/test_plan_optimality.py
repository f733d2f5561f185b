"""Plans of transmission networks against the monolithic reference, and the binding case with their transfer."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.plan import Plan
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.plan.solve import solve_plan
from tdopf.solver.transmission_only import solve_transmission
from testbed.oracle.horizon import solve_horizon
from tests.support.horizons import (
    BATTERY_ROW,
    add_battery,
    create_horizon,
    create_one_bus_horizon,
    solve_binding_case,
    update_interval,
)
from tests.support.transmission_networks import NETWORK_VARIANTS, add_reserves, create_network

VARIANTS = ["base", "piecewise_costs", "quartic_costs", "capability_curves", "reactive_costs", "dc_lines"]
VARIANTS += ["voltage_dependent_limits", "reserves", "interfaces", "current_limits", "outages", "two_islands"]


def create_variant(variant):
    return create_horizon(NETWORK_VARIANTS[variant](create_network()))


def check_against_reference(horizon, **arguments):
    """Return the plan, whose cost, binding dispatch and binding prices must be those of the reference."""
    plan, reference = solve_plan(horizon), solve_horizon(horizon, **arguments)
    assert isinstance(plan, Plan), plan
    assert plan.cost == pytest.approx(reference.cost, rel=2e-6)
    in_service = horizon.networks[0].buses.in_service
    np.testing.assert_allclose(plan.price_per_mwh[:, in_service], reference.price_per_mwh, rtol=2e-3, atol=0.02)

    binding = solve_binding_case(horizon, plan.transfer)
    binding_mw = binding.generator_p_mw, binding.generator_p_mw[horizon.batteries.generator_index]
    assert solve_horizon(horizon, binding_mw=binding_mw, **arguments).cost == pytest.approx(reference.cost, rel=1e-5)
    np.testing.assert_allclose(binding.price_per_mwh[in_service], reference.price_per_mwh[0], rtol=2e-3, atol=0.02)
    return plan


@pytest.mark.parametrize("variant", VARIANTS)
def test_ramps_match_the_reference(variant):
    horizon = create_variant(variant)
    plan = check_against_reference(horizon)
    assert abs(plan.generator_p_mw[0] - solve_transmission(horizon.networks[0]).solution.generator_p_mw).max() > 0.1


@pytest.mark.parametrize("ramp_mw_per_hour", [np.inf, 150.0])
@pytest.mark.parametrize("stored_mwh", [1.5, 4.0, 10.0])
def test_battery_matches_the_reference(stored_mwh, ramp_mw_per_hour):
    horizon = create_horizon(create_network(), ramp_mw_per_hour=(100, 150, 120, np.inf, ramp_mw_per_hour))
    plan = check_against_reference(add_battery(horizon, stored_mwh=stored_mwh))
    assert plan.battery_p_mw.max() > 0.1
    assert (plan.battery_stored_mwh > 1 - 1e-3).all()


def test_reserves_and_battery_match_the_reference():
    check_against_reference(add_battery(create_horizon(add_reserves(create_network(), (150.0, 60.0))), idle_mw=0.2))


def test_binding_price_includes_the_opportunity_cost_of_a_ramp():
    """Each MW of the slow generator at 20 $/MWh now saves a MW at 50 $/MWh in the next interval."""
    horizon = create_one_bus_horizon([100, 140], [20, 50], [40.0])
    binding = solve_binding_case(horizon, check_against_reference(horizon).transfer)
    assert binding.price_per_mwh[0] == pytest.approx(20 - (50 - 20), abs=0.01)


def test_binding_price_includes_the_opportunity_cost_of_energy():
    """Only the battery can supply the last 10 MW now, and each of its MWh saves one at 50 $/MWh later."""
    horizon = update_interval(create_one_bus_horizon([170, 200], [10, 50]), 0, "generators", 1, p_max_mw=0)
    horizon = add_battery(horizon, stored_mwh=6.0)
    binding = solve_binding_case(horizon, check_against_reference(horizon).transfer)
    assert binding.price_per_mwh[0] == pytest.approx(50, abs=0.01)


def test_battery_does_not_dissipate_energy_at_negative_prices():
    """Charging and discharging at once would let a full battery earn in every interval."""
    horizon = add_battery(create_one_bus_horizon([100] * 3, [-40]), stored_mwh=9.0, discharge_cost_per_mwh=60.0)
    horizon = replace(horizon, batteries=replace(horizon.batteries, charge_value_per_mwh=np.full((3, 1), 55.0)))
    plan = solve_plan(horizon)
    change_mwh = -0.25 * np.maximum(plan.battery_p_mw / 0.92, plan.battery_p_mw * 0.9)
    stored_mwh = 9 + change_mwh.cumsum()
    assert stored_mwh.max() < 10 + 1e-3
    assert stored_mwh[-1] == pytest.approx(10, abs=0.02)
    np.testing.assert_allclose(plan.battery_stored_mwh[1:, 0], stored_mwh[:-1], atol=1e-3)
    assert solve_horizon(horizon).cost < plan.cost - 10
    assert plan.cost == pytest.approx(solve_horizon(horizon, charging=plan.battery_p_mw < 0).cost, abs=1.0)


def test_battery_discharges_to_make_room_for_negative_prices():
    horizon = update_interval(create_one_bus_horizon([100, 100], [15]), 1, "generators", 0, cost_polynomial=[0, -30, 0])
    horizon = add_battery(horizon, stored_mwh=10.0)
    plan, reference = solve_plan(horizon), solve_horizon(horizon, charging=np.array([[False], [True]]))
    np.testing.assert_allclose(plan.battery_p_mw, reference.battery_p_mw, atol=0.05)
    assert solve_binding_case(horizon, plan.transfer).generator_p_mw[BATTERY_ROW] == pytest.approx(
        30 * 0.9 * 0.92, abs=0.05
    )


def test_shortage_matches_the_reference():
    horizon = add_battery(create_horizon(create_network(), (0.9, 1.0, 1.2, 1.9, 1.0)), stored_mwh=1.0)
    plan = check_against_reference(replace(horizon, shortage=ShortagePolicy(1000.0)))
    assert plan.unserved_mw[3] > 1
    assert plan.battery_p_mw[0, 0] < -1
