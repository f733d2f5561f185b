"""The prices of secured solves, against differences of the cost and against Ipopt."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.security import PRICE_TARGET, draw_stressed_case, read_case, scale_loads
from tdopf.model.security import SecurityPolicy
from tdopf.solver.options import SolverOptions
from testbed.random_transmission import draw_network
from testbed.secured_prices import compare_prices
from testbed.security import solve_secured
from tests.support.known_failures import mark_known_failure
from tests.support.security_options import DAMPED_PASS
from tests.support.transmission_networks import create_network


@pytest.mark.parametrize("has_series_capacitors", [False, True])
def test_prices_of_random_networks_are_the_derivatives_of_the_cost(has_series_capacitors):
    networks = [draw_network(50, index, has_series_capacitors=has_series_capacitors) for index in range(24)]
    comparisons = [each for network in networks for each in compare_prices(network, SecurityPolicy(), [2])]
    assert sum(each.is_smooth for each in comparisons) >= 8
    assert [each for each in comparisons if each.is_wrong] == []


def test_price_is_right_where_small_terms_of_a_gradient_decide_the_voltage_level():
    [comparison] = compare_prices(draw_network(1, 207, has_series_capacitors=False), SecurityPolicy(), [2])
    assert comparison.is_smooth and not comparison.is_wrong


def test_secured_price_at_a_kink_is_that_of_ipopt():
    """``testbed.security.solve_reference`` gave the price of bus 6. It takes minutes, so it does not run here."""
    _, network, policy = draw_stressed_case(93812, 4)
    assert solve_secured(network, policy)[0].solution.price_per_mwh[5] == pytest.approx(584.4, rel=PRICE_TARGET)


def test_prices_of_a_damped_solution_are_those_without_its_proximal_term():
    network, policy = create_network(), SecurityPolicy(rating_scale=1.2)

    undamped, damped, unpriced = (
        solve_secured(network, policy, options=SolverOptions(security=replace(DAMPED_PASS, **changes)))[0]
        for changes in (
            {"first_damping": 1e-9},
            {"first_damping": 10.0},
            {"first_damping": 10.0, "pricing_iteration_limit": 0},
        )
    )
    expected = undamped.solution.price_per_mwh
    assert damped.statistics.solve_path[-1].startswith("pricing:converged")
    np.testing.assert_array_equal(damped.solution.generator_q_mvar, unpriced.solution.generator_q_mvar)
    np.testing.assert_allclose(damped.solution.price_per_mwh, expected, rtol=1e-3)
    assert not np.allclose(unpriced.solution.price_per_mwh, expected, rtol=PRICE_TARGET)


@mark_known_failure("the descents reach their pass limit beside the optimum")
def test_price_is_right_where_the_descents_do_not_settle():
    [comparison] = compare_prices(draw_network(7001, 107), SecurityPolicy(), [2])
    assert not comparison.is_wrong


def test_price_omits_the_shortfall_of_a_margin_that_is_out_of_reach():
    """The outage of branch 10 has a power flow, but no dispatch gives it the required margin."""
    network = scale_loads(read_case("24_ieee_rts")[0], 0.963)
    [comparison] = compare_prices(network, SecurityPolicy(), [5], step_per_load=4e-5)
    assert comparison.error <= PRICE_TARGET
