"""Which contributions a failed case loses, and when an attempt with them is given up."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from msgspec import defstruct

from tdopf.client import Client
from tdopf.cluster.catalog.contributions import MAX_TIMES_PER_FEEDER, MergeRecord, add_contribution
from tdopf.cluster.catalog.records import Contribution
from tdopf.cluster.catalog.transitions import count_interruptions, mark_restarted, mark_solving
from tdopf.cluster.coordinator.cases.exclusion import TIMEOUT_FAILURE, compute_attempt_timeout, select_exclusions
from tdopf.cluster.inputs.contributions import find_named_feeders
from tdopf.formats.forecast.reader import compute_forecast_digest
from testbed.cluster import start_cluster
from testbed.patching import patch_nodes
from testbed.service import encode_forecast, format_interval, publish_forecast, write_grid
from tests.support.contribution_faults import install_endless_attempts


def create_contribution(feeder, minute=0):
    return Contribution(feeder, datetime(2025, 6, 21, 10, minute, tzinfo=UTC), None, 1, "token", 0.0, minute)


def list_merged(record):
    return "".join(each.feeder for each in record.merged)


def test_each_failure_excludes_its_causes_and_the_third_excludes_all():
    record, remaining = MergeRecord(tuple(map(create_contribution, "abcde"))), []
    assert list_merged(select_exclusions(record, "reason", {"other", None})) == ""
    for cause in "abc":
        remaining.append(list_merged(record := select_exclusions(record, cause, {cause})))
    assert remaining == ["bcde", "cde", ""]
    assert (len(record.excluded), record.failures) == (5, ("a", "b", "c"))


def test_feeders_are_found_in_reasons_and_in_problems():
    texts = ["infeasible: feeder north: line.a; of feeder f-2, and", "data row 3 (feeder 'Elm Road', element 'x')"]
    assert find_named_feeders(texts) == {"north", "f-2", "elm road"}


@pytest.mark.parametrize(
    ("count", "previous_seconds", "now", "expected"),
    [(1, 5, 1000, 45), (1, 5, 1030, 30), (1, 31, 1000, None), (1, 5, 1080, None), (0, 5, 1000, None)],
)
def test_attempt_is_given_up_only_while_another_would_be_in_time(count, previous_seconds, now, expected):
    previous = SimpleNamespace(received_at=0.0, restarted_at=700.0, finished_at=700.0 + previous_seconds)
    case = SimpleNamespace(contribution_count=count, received_at=1000.0, deadline_seconds=90.0)
    assert compute_attempt_timeout(SimpleNamespace(latest=SimpleNamespace(case=previous)), case, now) == expected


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


def test_case_whose_attempt_times_out_is_published_without_its_contributions(tmp_path):
    with (
        patch_nodes(tmp_path, install_endless_attempts),
        start_cluster(tmp_path / "cluster", worker_count=1) as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):
        client.add_grid(write_grid(tmp_path / "grid", "grid"))
        client.contribute_rows("grid", b"feeder,element,scale\nradial,load.*,0.5\n", format_interval(0))
        result = publish_forecast(client, "grid", 0)
        assert result.summary.forecast_digest == compute_forecast_digest(encode_forecast())
        reply = client.list_contributions("grid", "latest")
        assert ([each.status for each in reply.contributions], reply.failures) == (["excluded"], (TIMEOUT_FAILURE,))
