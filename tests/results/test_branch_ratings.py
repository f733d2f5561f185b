"""Current limits and emergency ratings of transmission branches, at points that the oracle computes."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.matpower.writer import format_matpower
from tdopf.model.branch_ratings import compute_end_limits, override_ratings, select_rating
from tdopf.model.contingency import OperatingPoint, Outage
from tdopf.model.errors import InputError
from tdopf.model.island_balance import has_feasible_power_flow
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission, compute_branch_flows
from testbed.oracle.monolithic import solve_monolithic
from testbed.oracle.outages import StateReader
from testbed.screening import SingleOutageScreener
from tests.support.transmission_networks import LEAF_BRANCH, LEAF_BUS, add_current_limits, create_network, update_rows

INF, NAN = np.inf, np.nan


@pytest.fixture(scope="module")
def point():
    network = add_current_limits(create_network())
    return OperatingPoint(network, solve_monolithic(network).transmission)


def compute_currents(network, solution):
    ends = np.array([network.branches.from_index, network.branches.to_index])
    return (np.abs(compute_branch_flows(network, solution)) / solution.voltage_pu[ends]).T


def check_point(network, solution):
    findings = Findings(None)
    check_transmission(findings, network, solution, np.empty(0, int))
    return findings


def replace_branches(network, **fields):
    return replace(network, branches=replace(network.branches, **fields))


def test_current_limit_binds_at_the_solved_voltage(point):
    loading = compute_currents(point.network, point.solution) / point.network.branches.max_mva_per_pu
    assert loading.max() == pytest.approx(1, abs=1e-6)
    row, end = np.unravel_index(loading.argmax(), loading.shape)
    findings = check_point(point.network, point.solution)
    assert not findings.violations
    limits = findings.get_binding_limits()
    (index,) = np.flatnonzero(limits["element"] == f"branch.{row + 1}".encode())
    flow_mva = abs(compute_branch_flows(point.network, point.solution)[end][row])
    assert (limits["limit"][index], limits["bound"][index]) == (b"apparent_power_max", pytest.approx(flow_mva))


@pytest.mark.parametrize("end", [0, 1])
def test_release_check_refuses_excess_current_at_either_end(point, end):
    current = compute_currents(point.network, point.solution)[3, end]
    network = update_rows(point.network, "branches", (3, end), max_mva_per_pu=current - 1e-3)
    (violation,) = check_point(network, point.solution).violations
    assert (violation.element, violation.limit) == ("branch.4", "apparent_power_max")


def test_screening_limits_the_current_at_the_post_outage_voltage(point):
    outage, branches = Outage(False, 1), point.network.branches
    unrated = replace(point, network=replace_branches(point.network, max_mva_per_pu=None))
    voltage_pu, _ = StateReader(unrated).solve_outage(outage)
    limits = np.column_stack([np.full(len(branches.rating_mva), INF)] * 2)
    limits[LEAF_BRANCH, 1] = 10.0
    network = replace_branches(point.network, rating_mva=limits[:, 0], max_mva_per_pu=limits)
    result = SingleOutageScreener(replace(point, network=network)).screen_outage(outage)
    (violation,) = (each for each in result.violations if each.element.startswith("branch"))
    assert (violation.element, violation.bound) == ("branch.1", pytest.approx(10 * voltage_pu[LEAF_BUS]))
    assert voltage_pu[LEAF_BUS] != pytest.approx(1, abs=1e-2)


@pytest.mark.parametrize(("voltage_max_pu", "is_feasible"), [(0.97, False), (1.06, True)])
def test_island_balance_needs_the_voltage_that_a_current_limit_requires(voltage_max_pu, is_feasible):
    network = update_rows(create_network(), "buses", LEAF_BUS, voltage_max_pu=voltage_max_pu, shunt_mw=0, shunt_mvar=0)
    limits = np.full((len(network.branches.rating_mva), 2), INF)
    limits[LEAF_BRANCH, 1] = np.hypot(network.buses.load_mw, network.buses.load_mvar)[LEAF_BUS]
    network = replace_branches(network, max_mva_per_pu=limits)
    assert has_feasible_power_flow(network, network.buses.in_service) == is_feasible


def test_export_has_ratings_that_contain_the_published_flows(point):
    flows = compute_branch_flows(point.network, point.solution)
    exported = parse_matpower(format_matpower(point.network, "case", point.solution, flows), "case.m")
    limits_mva = compute_end_limits(point.network.branches, point.solution.voltage_pu)
    assert (np.abs(flows).max(axis=0) <= exported.branches.rating_mva + 1e-5).all()
    assert (exported.branches.rating_mva <= np.maximum(limits_mva.min(axis=1), np.abs(flows).max(axis=0))).all()


def parse_ratings(*rows):
    """Return a case whose first branches have these rateA, rateB and rateC."""
    text = format_matpower(create_network(), "case")
    for row in rows:
        text = text.replace("\t65\t0\t0\t", "\t{}\t{}\t{}\t".format(*row), 1)
    return parse_matpower(text, "case.m")


def list_ratings(branches, row):
    return [compute_end_limits(select_rating(branches, name))[row].min() for name in "ABC"]


def test_matpower_branch_without_a_rating_uses_the_preceding_one():
    network = parse_ratings((50, 60, 70), (50, 60, 0), (50, 0, 70), (0, 60, 0), (0, 0, 0))
    expected = [[50, 60, 70], [50, 60, 60], [50, 50, 70], [INF, 60, 60], [INF] * 3, [65] * 3]
    for case in (network, parse_matpower(format_matpower(network, "case"), "case.m")):
        assert [list_ratings(case.branches, row) for row in range(6)] == expected
    with pytest.raises(InputError, match="rateC is -1; expected a positive number"):
        parse_ratings((50, 60, -1))


@pytest.mark.parametrize(
    ("ratings", "scale", "rating_mva", "expected"),
    [
        ((50, 60, 70), 0.5, NAN, [25, 60, 70]),
        ((50, 0, 0), NAN, 20, [20, 20, 20]),
        ((50, 60, 70), NAN, 65, [65, 65, 70]),
        ((50, 0, 0), 2, NAN, [100, 100, 100]),
        ((50, 40, 0), 0.9, NAN, [45, 40, 40]),
    ],
)
def test_forecast_raises_emergency_ratings_and_lowers_only_absent_ones(ratings, scale, rating_mva, expected):
    branches = parse_ratings(ratings).branches
    columns = np.full((2, len(branches.rating_mva)), NAN)
    columns[:, 0] = scale, rating_mva
    branches = override_ratings(branches, *columns)
    assert (list_ratings(branches, 0), list_ratings(branches, 1)) == (expected, [65] * 3)


def test_forecast_scales_a_current_limit_or_replaces_it():
    branches = add_current_limits(create_network()).branches
    columns = np.full((2, len(branches.rating_mva)), NAN)
    columns[0, 2], columns[1, 3] = 0.5, 80
    changed, voltage_pu = override_ratings(branches, *columns), np.full(12, 0.9)
    assert compute_end_limits(changed, voltage_pu)[2:4] == pytest.approx(np.array([[23.4, 27], [80, 80]]))
    assert compute_end_limits(select_rating(changed, "C"), voltage_pu)[2] == pytest.approx([23.4, 27])
