"""Which contributions a failed case loses, and by what evidence."""

from datetime import UTC, datetime
from itertools import cycle
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import defstruct

from tdopf.client import Client
from tdopf.cluster.catalog.contributions import MAX_TIMES_PER_FEEDER, MergeRecord, add_contribution
from tdopf.cluster.catalog.records import Contribution
from tdopf.cluster.catalog.transitions import count_interruptions, mark_restarted, mark_solving
from tdopf.cluster.coordinator.cases.evidence import Causes, FeederEvidence
from tdopf.cluster.coordinator.cases.exclusion import TIMEOUT_FAILURE, has_attempt_timed_out, select_contributions
from tdopf.cluster.inputs.contributions import find_named_feeders
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.interface import InfeasibleError
from tdopf.synthetic.generate import generate_grid
from testbed.cluster import start_cluster
from testbed.patching import patch_nodes
from testbed.service import format_interval, write_grid
from tests.support.contribution_faults import ENDLESS_FILE, STALL_FILE, install_stalling_feeder


def create_contribution(feeder, minute=0):
    return Contribution(feeder, datetime(2025, 6, 21, 10, minute, tzinfo=UTC), None, 1, "token", 0.0, minute)


def list_merged(record):
    return "".join(each.feeder for each in record.merged)


def blame(certain="", probable=""):
    return Causes(frozenset(certain), frozenset(probable))


def test_each_failure_excludes_its_causes_and_the_third_excludes_all():
    record, remaining = MergeRecord(tuple(map(create_contribution, "abcde"))), []
    assert list_merged(select_contributions(record, "reason", blame("z"))) == ""
    for cause in "abc":
        remaining.append(list_merged(record := select_contributions(record, cause, blame(cause))))
    assert remaining == ["bcde", "cde", ""]
    assert (len(record.excluded), record.failures) == (5, ("a", "b", "c"))
    assert select_contributions(record, "a", blame("a")) is None


@pytest.mark.parametrize("first", [blame(), blame("b", "a"), blame("", "ab")])
def test_rows_without_which_their_feeder_fails_return_once(first):
    record = MergeRecord(tuple(map(create_contribution, "abr"))).exclude_feeders({"r": "revoked"})
    record = select_contributions(select_contributions(record, "", first), "", blame("ar"))
    assert list_merged(record) == "a" and len(record.excluded) == 2
    record = select_contributions(record, "", blame("", "a"))
    assert list_merged(record) == "" and select_contributions(record, "", blame("a")) is None


def test_feeder_that_only_resists_the_cause_is_not_blamed():
    def create_limits(value, bound, is_avoidable=True):
        names = np.array([b""])
        return ViolatedLimits("", names, names, *np.array([[value], [bound]], float), names, is_avoidable=is_avoidable)

    violations = {"a": create_limits(14376, 646), "b": create_limits(0.9499992, 0.95), "": create_limits(9, 0)}
    violations |= {"c": create_limits(0.9499, 0.95, False), "d": create_limits(0.8, 0.95)}
    causes = FeederEvidence("abcd").find_causes(InfeasibleError("feeder b", violations))
    assert causes == blame("c", "ad")._replace(involved=frozenset("b"))


@pytest.mark.parametrize(("contributors", "expected"), [("abc", "bc"), ("bc", "c"), ("c", "")])
def test_feeder_with_a_small_excess_is_excluded_before_all_are(contributors, expected):
    record = MergeRecord(tuple(map(create_contribution, contributors)))
    assert list_merged(select_contributions(record, "", blame("", "a")._replace(involved=frozenset("b")))) == expected


@pytest.mark.parametrize(("second", "expected"), [(blame("", "a"), "ac"), (blame("a"), "abc")])
def test_conflict_that_outlasts_an_exclusion_excludes_the_other_feeder(second, expected):
    record = MergeRecord(tuple(map(create_contribution, "abc")))
    for causes in (blame("", "a"), second):
        record = select_contributions(record, "", causes._replace(involved=frozenset("b")))
    assert list_merged(record) == expected


def create_evidence(iteration_count, feeder_indices, barrier_factor=0.9, residual=0.1):
    evidence = FeederEvidence("abcdefghijkl")
    for iteration, index in zip(range(iteration_count), cycle(feeder_indices)):
        details = SimpleNamespace(worst_feeder_index=index, worst_feeder_residual=residual)
        evidence.record_iteration(SimpleNamespace(barrier=barrier_factor**iteration, details=details))
    return evidence


@pytest.mark.parametrize(
    ("barrier_factor", "feeder_indices", "residual", "expected"),
    [(1, [1], 0.1, "b"), (0.9, [1], 0.1, ""), (1, [0, 1], 0.1, "ab"), (1, range(12), 0.1, ""), (1, [1], 1e-6, "")],
    ids=["stall", "progress", "several feeders", "all feeders", "master"],
)
def test_only_a_feeder_whose_own_residual_stalls_the_solve_obstructs_it(
    barrier_factor, feeder_indices, residual, expected
):
    evidence = create_evidence(60, feeder_indices, barrier_factor, residual)
    assert evidence.find_obstructing_feeders() == set(expected)
    evidence.record_solution([])
    assert not evidence.find_obstructing_feeders()


@pytest.mark.parametrize(
    ("previous_seconds", "iteration_count", "feeder_indices", "expected_seconds"),
    [
        (10, 30, [0, 1, 2], 50),
        (10, 30, [3], 75),
        (20, 0, [], 60),
        (38, 20, [3], None),
        (60, 20, [0], None),
        (95, 200, [0], 50),
        (None, 200, [0], 50),
        (None, 30, [0], None),
    ],
    ids=[
        "changed feeders",
        "other feeders",
        "no iteration",
        "no margin",
        "slow hosts",
        "slow plan",
        "first",
        "cold start",
    ],
)
def test_attempt_times_out_only_while_another_would_meet_the_deadline(
    previous_seconds, iteration_count, feeder_indices, expected_seconds
):
    previous = previous_seconds and SimpleNamespace(
        received_at=0.0, restarted_at=None, finished_at=previous_seconds, master_iterations=20
    )
    evidence = create_evidence(iteration_count, feeder_indices)
    timeouts = (each for each in range(100) if has_attempt_timed_out(previous, each, 100, evidence, frozenset("abc")))
    assert next(timeouts, None) == expected_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout cannot tell hard intervals from slow rows")
def test_hard_interval_is_not_restarted_for_slightly_changed_rows():
    """Every feeder has contributed, and the interval would take 60 s of 100 with or without those rows."""
    previous = SimpleNamespace(received_at=0.0, restarted_at=None, finished_at=10.0, master_iterations=20)
    assert not has_attempt_timed_out(previous, 55, 100, create_evidence(110, range(12)), frozenset("abcdefghijkl"))


def test_feeders_are_found_in_reasons_and_in_problems():
    texts = ["infeasible: feeder north: line.a; of feeder f-2, and", "data row 3 (feeder 'Elm Road', element 'x')"]
    names = {"north", "f", "f-2", "elm", "elm road", "elm: 2", "it's"}
    assert find_named_feeders(texts, names) == {"north", "f-2", "elm road"}
    assert find_named_feeders(["feeder elm: 2: x", '(feeder "It\'s", x)', "in feeder f"], names) == {
        "elm: 2",
        "it's",
        "f",
    }


def test_exclusions_do_not_count_as_interruptions():
    case = defstruct("Case", ["status", "start_count", "initial_state", "restarted_at"])(None, 0, None, None)
    for now in (1.0, 2.0, 3.0):
        case = mark_restarted(mark_solving(case, None), now)
        assert count_interruptions(case) == 0
    assert count_interruptions(mark_solving(case, None)) == 1


def test_feeder_keeps_a_bounded_count_of_contributions():
    stored, grid = (), SimpleNamespace(newest_accepted_time=None, latest=None)
    for minute in (*range(30), 29):
        stored = add_contribution(stored, create_contribution("a", minute), grid)
    assert [each.forecast_time.minute for each in stored] == list(range(30 - MAX_TIMES_PER_FEEDER, 30))


@pytest.fixture(scope="module")
def switch_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switches")


@pytest.fixture(scope="module")
def client(tmp_path_factory, switch_directory):
    with (
        patch_nodes(switch_directory, install_stalling_feeder),
        start_cluster(tmp_path_factory.mktemp("exclusion"), worker_count=1) as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as connected,
    ):
        yield connected


@pytest.mark.parametrize(("scale", "status"), [(0.5, "excluded"), (0.7, "merged")], ids=["changed", "harmless"])
def test_stall_excludes_only_rows_that_change_their_feeder(client, tmp_path, switch_directory, scale, status):
    grid = client.add_grid(write_grid(tmp_path / "grid", status)).grid.name
    rows = f"feeder,element,scale\nradial,load.*,{scale}\nregulators,load.*,0.5\n"
    client.contribute_rows(grid, rows.encode(), format_interval(0))
    (switch_directory / STALL_FILE).touch()
    case = client.submit_forecast(grid, b"feeder,element,scale\n*,load.*,0.7\n", format_interval(0), deadline=300)
    assert client.wait_for_case(case).status == "published" and not (switch_directory / STALL_FILE).exists()
    reply = client.list_contributions(grid, "latest")
    assert [each.status for each in reply.contributions] == [status, "merged"]
    assert len(reply.failures) == (status == "excluded")


def test_case_whose_attempt_times_out_is_published_without_its_contributions(client, tmp_path, switch_directory):
    grid = client.add_grid(write_grid(tmp_path / "grid", "timeout")).grid.name
    table = b"feeder,element,scale\n*,load.*,0.7\n"
    client.contribute_rows(grid, b"feeder,element,scale\nradial,load.*,0.5\n", format_interval(0))
    (switch_directory / ENDLESS_FILE).touch()
    case = client.wait_for_case(client.submit_forecast(grid, table, format_interval(0), deadline=300))
    assert case.status == "published" and client.read_forecast(grid, "latest") == table
    reply = client.list_contributions(grid, "latest")
    assert ([each.status for each in reply.contributions], reply.failures) == (["excluded"], (TIMEOUT_FAILURE,))


def test_mistaken_rows_do_not_exclude_a_neighbour_that_the_region_needs(client, tmp_path):
    generate_grid(tmp_path, bus_count=30, feeder_count=8, node_range=(60, 200), forecast_count=0, process_count=1)
    grid = client.add_grid(tmp_path).grid.name
    rows = b"feeder,element,scale,p_mw\nf0004,load.*,0.8,\nf0008,load.ld15,,69.4\n"
    client.contribute_rows(grid, rows, format_interval(0))
    table = b"feeder,element,scale\n,bus.*,0.8\n*,load.*,0.8\nf0004,load.*,2.5\n"
    assert (
        client.wait_for_case(client.submit_forecast(grid, table, format_interval(0), deadline=300)).status
        == "published"
    )
    reply = client.list_contributions(grid, "latest")
    assert [each.status for each in reply.contributions] == ["merged", "excluded"] and len(reply.failures) == 1


def test_rows_return_if_the_regions_own_fail_their_feeder(client, tmp_path, switch_directory):
    grid = client.add_grid(write_grid(tmp_path / "grid", "needed")).grid.name
    client.contribute_rows(grid, b"feeder,element,scale\nradial,load.*,0.5\n", format_interval(0))
    (switch_directory / STALL_FILE).touch()
    case = client.submit_forecast(grid, b"feeder,element,scale\nradial,load.*,20\n", format_interval(0), deadline=300)
    case = client.wait_for_case(case)
    assert (case.status, case.contribution_count, case.excluded_contribution_count) == ("published", 1, 0)
    assert len(client.list_contributions(grid, "latest").failures) == 2
