"""The partial screenings of a large network, which a small one gets with ``exact_bus_limit = 0``."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.security import read_case, scale_loads
from tdopf.model.security import OVERLOAD_THRESHOLD, SecurityPolicy
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.master.security_screening import _subtract_imbalances
from tdopf.solver.master.security_warm_start import attach_rows, detach_rows
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.options import RefreshOptions, SecurityOptions, SolverOptions
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission_only import solve_transmission
from testbed.security import NetworkScreening, evaluate_security, solve_secured

OPTIONS = SolverOptions(security=SecurityOptions(exact_bus_limit=0, relative_gap=0.01))  # A large grid's gap.


class RecordingScreening(NetworkScreening):
    def __init__(self, network, policy):
        super().__init__(network, policy)
        self.kinds = []

    def screen_outages(self, point, query, *, may_be_final):
        if len(query.outages):
            self.kinds.append("complete" if len(query.outages) == len(self.outages) else "partial")
        return super().screen_outages(point, query, may_be_final=may_be_final)


@pytest.fixture(scope="module")
def case():
    network, policy = read_case("73_ieee_rts__api")
    return scale_loads(network, 0.8), policy


def solve_recorded(network, policy, warm_start=None, options=OPTIONS):
    task = RecordingScreening(network, policy)
    result = solve_two_stage(network, (), (), SerialPool(()), warm_start=warm_start, security=task, options=options)
    assert evaluate_security(network, policy, result.solution).unpriced_excess < OVERLOAD_THRESHOLD
    return result, task


@pytest.mark.parametrize(("is_trusted", "expected"), [(False, "partial"), (True, "complete")])
def test_warm_run_is_screened_early_only_after_a_solve_whose_first_rows_were_wrong(case, is_trusted, expected):
    (network, policy), (result, task) = case, solve_recorded(*case)
    warm_start, carried = detach_rows(result.warm_start, MasterProblem(network), task)
    warm_start = attach_rows(warm_start, carried._replace(is_trusted=is_trusted, damped_solve_count=0))
    options = replace(OPTIONS, security=replace(OPTIONS.security, refresh=RefreshOptions(late_barrier=0.0)))
    assert solve_recorded(scale_loads(network, 1.01), policy, warm_start, options)[1].kinds[0] == expected


def test_carried_proximal_term_does_not_keep_the_dispatch_of_another_forecast(case):
    def compute_cost(result):
        return result.statistics.objective + evaluate_security(network, policy, result.solution).penalty

    network, policy = case
    output_mw = solve_secured(*case, options=OPTIONS)[0].solution.generator_p_mw
    largest = np.isin(np.arange(len(output_mw)), np.argsort(-output_mw)[:3])
    generators = replace(network.generators, in_service=network.generators.in_service & ~largest)
    tripped, task = solve_recorded(replace(network, generators=generators), policy)
    warm_start, carried = detach_rows(tripped.warm_start, MasterProblem(network), task)
    options = replace(OPTIONS, security=replace(OPTIONS.security, refresh=RefreshOptions(carried_damping=100.0)))
    undamped, damped = (
        solve_recorded(*case, attach_rows(warm_start, carried._replace(damped_solve_count=count)), options)[0]
        for count in (0, 5)
    )
    assert any(entry.startswith("pricing") for entry in damped.statistics.solve_path)
    assert compute_cost(damped) == pytest.approx(compute_cost(undamped), rel=0.01)


def test_warm_run_corrects_its_rows_without_a_further_complete_screening(case):
    network, policy = case
    warm_start = solve_recorded(network, policy, solve_recorded(network, policy)[0].warm_start)[0].warm_start
    result, task = solve_recorded(scale_loads(network, 1.05), policy, warm_start)
    assert result.statistics.solve_path[0].startswith("screening:rows_added")
    assert not any(entry.startswith("secured") for entry in result.statistics.solve_path)
    assert task.kinds.count("complete") == 1


def test_warm_start_without_rows_is_screened_completely_before_it_converges(case):
    result, task = solve_recorded(*case, solve_transmission(case[0]).warm_start)
    assert task.kinds[0] == "complete" and result.statistics.solve_path[0].startswith("screening:rows_added")


def test_inaccurate_pricing_run_damps_a_limited_count_of_later_solves(case):
    def create_options(nonlinear_gap, relative_gap=1e-4):
        refresh = RefreshOptions(nonlinear_gap=nonlinear_gap, undamped_correction_limit=1, damped_solve_count=3)
        security = replace(OPTIONS.security, relative_gap=relative_gap, refresh=refresh)
        return replace(OPTIONS, security=security)

    def detach_state(result):
        return detach_rows(result.warm_start, MasterProblem(case[0]), task)[1]

    accurate, task = solve_recorded(*case, options=create_options(1.0))
    assert accurate.statistics.solve_path[-1].startswith("pricing:converged")
    assert (detach_state(accurate).damped_solve_count, detach_state(accurate).rows.is_exact.any()) == (0, False)
    result, states = solve_recorded(*case, options=create_options(1e-9))[0], []
    for _ in range(3):
        states.append((detach_state(result).damped_solve_count, detach_state(result).rows.is_exact.any()))
        result = solve_recorded(*case, result.warm_start, create_options(1.0, relative_gap=0.01))[0]
    assert states == [(2, True), (1, True), (0, False)]


def test_solve_records_whether_its_first_rows_were_accurate(case):
    is_trusted, warm_start = [], None
    for _ in range(3):
        result, task = solve_recorded(*case, warm_start)
        warm_start = result.warm_start
        is_trusted.append(detach_rows(warm_start, MasterProblem(case[0]), task)[1].is_trusted)
    assert (is_trusted[0], is_trusted[-1]) == (False, True)


@pytest.mark.parametrize("seed", range(2))
def test_outage_that_collapses_under_its_own_rows_ends_without_an_unpriced_excess(seed):
    """The inexact gradients of the undervoltages after the outage of gen.67 point toward its collapse."""
    network, policy = read_case("793_goc")[0], SecurityPolicy(rating_scale=1.5)
    network = scale_loads(network, 0.9 * (1 + 0.01 * np.random.default_rng(seed).standard_normal(793)))
    solution = solve_secured(network, policy, shortage=ShortagePolicy())[0].unpriced_solution
    outcome = evaluate_security(network, policy, solution)
    assert outcome.unpriced_excess < OVERLOAD_THRESHOLD and outcome.collapse_count == 1


def test_warm_start_keeps_outages_that_have_left_their_limits(case):
    network, policy = case
    first, task = solve_recorded(scale_loads(network, 0.9), policy)
    smaller = scale_loads(network, 0.8)
    results = first, solve_recorded(smaller, policy)[0], solve_recorded(smaller, policy, first.warm_start)[0]
    earlier, cold, warm = (
        set(detach_rows(each.warm_start, MasterProblem(network), task)[1].near_outages) for each in results
    )
    assert earlier - cold and earlier <= warm


def test_screened_point_of_an_unbalanced_iterate_has_the_loads_that_its_voltages_serve(case):
    network, policy = case
    solution = solve_secured(network, policy, options=OPTIONS)[0].solution
    change_mva = np.random.default_rng(0).standard_normal((len(network.buses.number), 2))
    buses = network.buses
    buses = replace(buses, load_mw=buses.load_mw + change_mva[:, 0], load_mvar=buses.load_mvar + change_mva[:, 1])
    point = NetworkScreening(replace(network, buses=buses), policy).create_point(solution)
    served = _subtract_imbalances(point, change_mva / network.base_mva).network.buses
    np.testing.assert_allclose(
        [served.load_mw, served.load_mvar], [network.buses.load_mw, network.buses.load_mvar], atol=1e-9
    )
