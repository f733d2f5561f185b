"""The descents of a small secured solve."""

import numpy as np
import pytest

from benchmarks.security import compute_total_cost, read_case, scale_loads
from tdopf.model.security import OVERLOAD_THRESHOLD, SecurityPolicy
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master import security
from tdopf.solver.master.security_search import Beginning, Descent, PassResult, continue_descent
from tdopf.solver.options import SecurityOptions, SolverOptions
from tdopf.solver.transmission_only import solve_transmission
from testbed.security import evaluate_security, solve_secured
from tests.support.known_failures import mark_known_failure
from tests.support.transmission_networks import create_network

OPTIONS = SecurityOptions()
UNSETTLED = PassResult(100.0, np.zeros(2), False, 0.0, 0.01, has_binding_rows=True, has_binding_cuts=False)
SETTLED = UNSETTLED._replace(is_settled=True)


def test_pass_that_raises_the_cost_is_damped_toward_the_cheaper_one():
    first = continue_descent(Descent(), UNSETTLED, OPTIONS)
    second = continue_descent(first, UNSETTLED._replace(cost=150.0, output=np.array([3.0, 4.0])), OPTIONS)
    assert (first.curvature, second.cost, second.center.tolist()) == (0.0, 100.0, [0.0, 0.0])
    assert second.curvature == pytest.approx(OPTIONS.secant_damping * 50 / 25)
    third = continue_descent(second, SETTLED._replace(cost=90.0), OPTIONS)
    assert (third.beginning, third.cost) == (Beginning.PRESENT_ROWS, 90.0)
    assert third.curvature < second.curvature


def test_descent_counts_collapses_before_the_cost():
    first = continue_descent(Descent(), UNSETTLED._replace(collapse_count=1), OPTIONS)
    moved = UNSETTLED._replace(output=np.ones(2))
    hidden = continue_descent(first, moved._replace(cost=50.0, collapse_count=2), OPTIONS)
    restored = continue_descent(first, moved._replace(cost=150.0, collapse_count=0), OPTIONS)
    assert (hidden.cost, hidden.curvature > 0) == (100.0, True)
    assert (restored.cost, restored.curvature) == (150.0, 0.0)


def test_settled_descents_drop_the_cuts_and_then_try_inexact_rows():
    descent, plans = Descent(), []
    while descent := continue_descent(descent, SETTLED._replace(has_binding_cuts=True), OPTIONS):
        plans.append((descent.keeps_cuts, descent.has_exact_rows(OPTIONS)))
    assert plans == [(False, True), (True, False), (True, False), (True, True)]
    assert continue_descent(Descent(), SETTLED._replace(has_binding_rows=False), OPTIONS) is None


def test_descent_that_gains_drops_its_cuts_again():
    result, plans = SETTLED._replace(has_binding_cuts=True), []
    descent = continue_descent(Descent(), result, OPTIONS)
    for cost in (90.0, 80.0, 80.0):
        descent = continue_descent(descent, result._replace(cost=cost), OPTIONS)
        plans.append(descent.beginning)
    assert plans == [Beginning.WITHOUT_CUTS, Beginning.WITHOUT_CUTS, Beginning.INEXACT_ROWS]


def test_collapse_in_a_discarded_descent_does_not_displace_a_solution_without_one(monkeypatch):
    """From the first pass with inexact rows on, one outage has no power flow, with or without the reserve."""
    network, policy = create_network(), SecurityPolicy(rating_scale=1.2)
    expected, screen_iterate, has_collapsed = solve_secured(network, policy)[0], security.screen_iterate, False

    def screen_with_collapse(*arguments, **keywords):
        nonlocal has_collapsed
        screening = screen_iterate(*arguments, **keywords)
        has_collapsed |= not screening.state.is_exact.all()
        return screening._replace(unsolved=np.append(screening.unsolved, np.full(int(has_collapsed), -1)))

    monkeypatch.setattr(security, "screen_iterate", screen_with_collapse)
    result = solve_secured(network, policy)[0]
    assert has_collapsed
    assert not result.solution.security_rows.has_reactive_reserve
    assert result.statistics.objective == pytest.approx(expected.statistics.objective, rel=1e-4)


def test_warm_results_have_no_more_collapses_than_their_plain_optima():
    """Several of these intervals have more, so the outcome does not depend on one solve's rounding errors."""
    (original, policy), rng, warm_start = read_case("179_goc"), np.random.default_rng(93811), None
    for index in range(8):
        noise = 1 + 0.01 * rng.standard_normal(len(original.buses.number)) * (index > 0)
        network = scale_loads(original, (1 - 0.005 * index) * noise)
        result = solve_secured(network, policy, warm_start)[0]
        secured, plain = (
            evaluate_security(network, policy, each.solution) for each in (result, solve_transmission(network))
        )
        assert secured.collapse_count <= plain.collapse_count
        assert secured.unpriced_excess <= OVERLOAD_THRESHOLD
        warm_start = result.warm_start


@pytest.mark.parametrize(("closing_pass_limit", "is_priced"), [(0, False), (4, True)])
def test_closing_passes_price_what_a_failed_pass_has_left(monkeypatch, closing_pass_limit, is_priced):
    network, policy, complete_run, calls = create_network(), SecurityPolicy(rating_scale=1.2), security.complete_run, []

    def fail_once(*arguments):
        calls.append(arguments)
        if len(calls) == 1:
            raise ConvergenceError("did not converge")
        complete_run(*arguments)

    monkeypatch.setattr(security, "complete_run", fail_once)
    options = SolverOptions(security=SecurityOptions(coarse_pass_limit=0, closing_pass_limit=closing_pass_limit))
    solution = solve_secured(network, policy, options=options)[0].solution
    assert (evaluate_security(network, policy, solution).unpriced_excess < OVERLOAD_THRESHOLD) == is_priced


@mark_known_failure("which outages a solve restores depends on its start")
def test_warm_and_cold_solves_restore_the_same_outages():
    (original, policy), warm_start = read_case("57_ieee"), None
    for scale in (0.9, 0.95):
        network = scale_loads(original, scale)
        warm = solve_secured(network, policy, warm_start)[0]
        warm_start = warm.warm_start
    expected = compute_total_cost(network, policy, solve_secured(network, policy)[0])
    assert compute_total_cost(network, policy, warm) == pytest.approx(expected, rel=0.01)


def test_passes_of_a_medium_network_end_after_one_descent():
    network, policy = read_case("118_ieee")
    one, several = (
        solve_secured(network, policy, options=SolverOptions(security=SecurityOptions(repeated_descent_size=size)))[0]
        for size in (100, 150)
    )
    assert one.statistics.master_iterations < 0.7 * several.statistics.master_iterations
    costs = [compute_total_cost(network, policy, each) for each in (one, several)]
    assert costs[0] == pytest.approx(costs[1], rel=1e-3)
