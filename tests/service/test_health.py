"""Health names each condition that stops a grid, or that leaves the cluster less redundant than configured."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tdopf.api.types import NodeHealth
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.transitions import Change
from tdopf.cluster.config.schema import Role
from tdopf.cluster.runtime.status import NodeStatus
from tdopf.service import health
from testbed.cluster import wait_until
from testbed.service import INFEASIBLE_FORECAST, encode_forecast, format_interval, publish_forecast, run_forecast
from testbed.solving_cluster import suspend_nodes


def find_entries(entries, *texts):
    return [entry for entry in entries if all(text in entry for text in texts)]


def test_infeasible_forecast_has_a_warning_until_the_next_publication(client, grid):
    assert run_forecast(client, grid, 0, INFEASIBLE_FORECAST).status == "failed"
    wait_until(lambda: find_entries(client.get_health().warnings, grid, "is infeasible"))
    publish_forecast(client, grid, 1)
    wait_until(lambda: not find_entries(client.get_health().warnings, grid))


def test_forecast_that_is_pending_past_half_of_its_deadline_and_then_misses_it_is_a_problem(cluster, client, grid):
    with suspend_nodes(cluster, cluster.get_node_names(Role.WORKER)):
        client.submit_forecast(grid, encode_forecast(), format_interval(0), deadline=20)
        wait_until(lambda: find_entries(client.get_health().problems, grid, "half of its deadline"))
        wait_until(lambda: find_entries(client.get_health().problems, grid, "missed its deadline"))


def test_grid_without_forecasts_for_two_intervals_has_a_warning(client, grid):
    publish_forecast(client, grid, 0)
    client.update_policy(grid, interval_seconds=1)
    wait_until(lambda: find_entries(client.get_health().warnings, grid, "two intervals"))


def test_grid_whose_latest_result_was_lost_is_a_problem_and_stale(cluster, client, http, grid):
    publish_forecast(client, grid, 0)

    async def remove_latest(context):
        catalog = Catalog(context.etcd, context.blobs)
        await catalog.store.update_grid(
            (await catalog.get_grid(grid)).id,
            lambda record: Change(replace(record, latest=None, lost_until=record.latest.case.sequence_time)),
        )

    cluster.run(remove_latest)
    wait_until(lambda: find_entries(client.get_health().problems, grid, "lost its latest result"))
    assert f'tdopf_latest_stale{{grid="{grid}"}} 1.0' in http.get("/metrics").text


@pytest.mark.parametrize(
    ("details", "expected"),
    [
        ({"lacks_storage": True}, "no storage group"),
        ({"collection_error": "OSError()"}, "garbage collection: OSError()"),
    ],
)
def test_fault_that_a_node_reports_is_a_problem(details, expected):
    assert find_entries(health._find_node_problems((NodeHealth("node-0", "worker", "a", True, details),)), expected)


def test_etcd_member_without_a_vote_is_a_problem(cluster, client):
    assert not find_entries(client.get_health().problems, "voters")

    async def remove_member(context):
        async def post(operation, body):
            path = f"cluster/member/{operation}"
            return (await context.etcd.endpoints.post(path, body, hedge_delay=5, timeout=10))[0]

        members = (await post("list", {}))["members"]
        await post("remove", {"ID": next(member["ID"] for member in members if member["name"] == "etcd-2")})
        return True

    cluster.stop_node("etcd-2")
    cluster.run(remove_member)
    wait_until(lambda: find_entries(client.get_health().problems, "2 of 3", "voters", "etcd-2"))


@pytest.mark.parametrize(
    ("coordinator_builds", "expected_problem", "expected_warning"),
    [(["old", "old"], False, False), (["new", "old"], False, True), (["new", "new"], True, False)],
)
def test_upgrade_that_leaves_the_workers_without_a_coordinator_is_announced(
    coordinator_builds, expected_problem, expected_warning
):
    builds = {f"coordinator-{index}": build for index, build in enumerate(coordinator_builds)} | {"worker-0": "old"}
    nodes = [SimpleNamespace(name=name, role=Role(name.partition("-")[0])) for name in builds]
    statuses = {name: NodeStatus(1, build=build) for name, build in builds.items()}
    problems, warnings = health._check_worker_builds(nodes, statuses)
    assert (bool(problems), bool(find_entries(warnings, "coordinator-1"))) == (expected_problem, expected_warning)
