"""Bounds on the sum of a unit's machines, and capability polygons, against Ipopt."""

from itertools import pairwise

import numpy as np
import pytest

from tdopf.model.island_balance import has_feasible_power_flow
from tdopf.model.transmission import UnitRange
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.transmission.constraints.segments import CurveSegments
from tdopf.solver.transmission.polygons import list_side_inequalities
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.start import build_cold_start
from tdopf.solver.transmission.steps import reset_piece_slacks
from tdopf.solver.transmission_only import solve_transmission
from testbed.oracle.monolithic import solve_monolithic
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network, replace_generator_fields, update_rows
from tests.verification.test_transmission_check import check_solution

NONCONVEX_POLYGONS = {
    "reflex_corner": [[0, -60, 60], [100, -4, 4], [160, -4, 4]],
    "no_range_at_low_output": [[0, 0, 0], [20, 0, 0], [30, -9, 9], [160, -9, 9]],
}


def create_network_with_unit(rows, p_min_mw, p_max_mw):
    return replace_generator_fields(create_network(), unit_ranges=(UnitRange(np.array(rows), p_min_mw, p_max_mw),))


def create_network_with_polygon(row, name):
    return replace_generator_fields(create_network(), curve_points={row: np.array(NONCONVEX_POLYGONS[name], float)})


@pytest.mark.parametrize(("rows", "range_mw"), [([0, 3], (170, 170)), ([1, 4], (0, 20)), ([2, 3], (200, 300))])
def test_unit_without_an_interior_matches_ipopt(rows, range_mw):
    network = update_rows(create_network_with_unit(rows, *range_mw), "generators", rows, p_max_mw=100)
    result = solve_transmission(network)
    assert result.statistics.objective == pytest.approx(solve_monolithic(network).objective, rel=1e-7)
    assert check_solution(network, result.solution).violations == []


def test_unit_below_the_load_is_infeasible():
    network = create_network_with_unit(range(5), 0, 300)
    with pytest.raises(InfeasibleError, match="active power deficit"):
        solve_transmission(network)
    assert not has_feasible_power_flow(network, network.buses.in_service)


@pytest.mark.parametrize(("q_mvar", "expected"), [(40, True), (-30, False)])
def test_balance_of_an_island_respects_polygons(q_mvar, expected):
    points = np.array([[10, -60, -40], [30, -60, q_mvar], [160, -60, q_mvar]], float)
    network = replace_generator_fields(create_network(), curve_points=dict.fromkeys(range(5), points))
    assert has_feasible_power_flow(network, network.buses.in_service) == expected


@pytest.mark.parametrize(
    ("variant", "element", "limit"),
    [
        ("unit_maximum", "gen.1", "unit_p_max"),
        ("unit_minimum", "gen.4", "unit_p_min"),
        ("polygons", "gen.3", "capability_max"),
    ],
)
def test_release_check_refuses_the_optimum_without_the_limit(variant, element, limit):
    network = NETWORK_VARIANTS[variant](create_network())
    violations = check_solution(network, solve_transmission(create_network()).solution).violations
    assert (element, limit) in {(violation.element, violation.limit) for violation in violations}
    binding = check_solution(network, solve_transmission(network).solution).get_binding_limits()
    assert (element.encode(), limit.encode()) in zip(binding["element"], binding["limit"], strict=True)


@pytest.mark.parametrize("row", [0, 4])
@pytest.mark.parametrize("name", NONCONVEX_POLYGONS)
def test_nonconvex_polygon_matches_the_best_of_its_convex_parts(row, name):
    network = NETWORK_VARIANTS["unlimited_branches"](create_network_with_polygon(row, name))
    parts = pairwise(network.generators.curve_points[row][:, 0].clip(10))
    expected = min(
        solve_monolithic(update_rows(network, "generators", row, p_min_mw=start, p_max_mw=end)).objective
        for start, end in parts
    )
    result = solve_transmission(network)
    assert result.statistics.objective == pytest.approx(expected, rel=1e-7)
    assert check_solution(network, result.solution).violations == []


def test_inequalities_of_a_random_side_describe_it_exactly():
    rng = np.random.default_rng(0)
    for corner_count in rng.integers(2, 10, 200):
        power, limit = rng.uniform(0.1, 1, corner_count).cumsum(), rng.random(corner_count)
        samples = np.linspace(power[0], power[-1], 200)
        rows = list_side_inequalities(power, limit, np.diff(limit) / np.diff(power), np.inf)
        values = np.min([(lines[:, :1] * samples + lines[:, 1:]).max(axis=0) for lines in rows], axis=0)
        np.testing.assert_allclose(values, np.interp(samples, power, limit), atol=1e-12)


def test_slack_follows_its_segment_across_a_reflex_corner():
    problem = MasterProblem(create_network_with_polygon(0, "reflex_corner"))
    start, rows = build_cold_start(problem), problem.constraints.get_family(CurveSegments)[1]
    start.generation[0, :2] = 0.9, 0.0
    start.s[rows] = problem.evaluate_point(start).inequality[rows]
    point, end = problem.evaluate_point(start), start.copy()
    end.generation[0, 0] += 0.15
    end.s[rows] -= 0.15 * point.constraints.get_family(CurveSegments)[0].lines.slope[:, 0]
    np.testing.assert_allclose(reset_piece_slacks(problem.evaluate_point(end)).slack_residual[rows], [0, 0], atol=1e-12)


@pytest.mark.parametrize("range_mw", [(118, 122), (10, 160)])
def test_reactive_power_at_a_second_peak_of_a_polygon_is_found(range_mw):
    network = NETWORK_VARIANTS["unlimited_branches"](create_network())
    network = update_rows(network, "generators", slice(1, None), q_max_mvar=0)
    network = update_rows(network, "generators", 0, p_min_mw=range_mw[0], p_max_mw=range_mw[1], q_max_mvar=150)
    points = np.array([[0, -9, 9], [80, -9, 12], [115, -9, 5], [120, -9, 150], [125, -9, 5], [160, -9, 9]], float)
    network = replace_generator_fields(network, curve_points={0: points})
    assert check_solution(network, solve_transmission(network).solution).violations == []
