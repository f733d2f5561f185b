"""Corrections, withdrawals, the deletion of a grid and the rotation of tokens."""

import time
from datetime import UTC, datetime, timedelta

import pytest

from tdopf.api.errors import AccessDeniedError, ConflictError, InvalidRequestError, NotFoundError
from tdopf.client import Client
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.config.schema import Role
from tdopf.cluster.protocol.replication import GET_INVENTORY, GridVersion
from testbed.cluster import wait_until
from testbed.service import (
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    open_http,
    publish_forecast,
    run_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
)
from testbed.solving_cluster import suspend_nodes


def test_correction_becomes_latest_and_the_original_stays_readable(cluster, client, http, grid, tmp_path):
    publish_forecast(client, grid, 0)
    forecast_time = format_interval(1)
    original = publish_forecast(client, grid, 1, encode_forecast(0.5))
    original_file, previous = original.read_file("buses.parquet"), client.get_latest(grid)
    with pytest.raises(ConflictError, match="different forecast"):
        client.submit_forecast(grid, encode_forecast(0.9), forecast_time)

    (tmp_path / "corrected.csv").write_bytes(encode_forecast(0.9))
    options = ("--time", forecast_time, "--correct", "--wait", "--json")
    case = run_tdopf("submit", grid, tmp_path / "corrected.csv", *options, cluster=cluster)
    assert (case["case_id"], case["revision"], case["status"]) == (f"{forecast_time}-r1", 1, "published")
    latest = client.wait_for_latest(grid, previous, timeout=0)
    assert (latest.revision, latest.stale, latest.forecast_time) == (1, False, previous.forecast_time)
    assert latest.objective == case["objective"] > previous.objective
    assert client.read_initial_state(grid, case["case_id"]) == client.read_initial_state(grid, forecast_time)
    assert client.submit_forecast(grid, encode_forecast(0.9), case["case_id"]).status == "published"

    failed = client.wait_for_case(client.correct_forecast(grid, INFEASIBLE_FORECAST, forecast_time))
    assert (failed.revision, failed.status) == (2, "failed")
    assert f"{forecast_time}-r2 failed" in client.get_latest(grid).stale_reason

    publish_forecast(client, grid, 2)
    assert client.get_result(grid, forecast_time).case.case_id == case["case_id"]
    assert original.read_file("buses.parquet") == original_file
    assert http.get(f"/v1/grids/{grid}/results/{forecast_time}-r0/buses.parquet").content == original_file
    assert [case.revision for case in client.list_cases(grid)] == [0, 2, 1, 0, 0]
    with pytest.raises(ConflictError, match="not after the newest"):
        client.correct_forecast(grid, encode_forecast(0.8), forecast_time)
    with pytest.raises(ConflictError, match="has no case"):
        client.submit_forecast(grid, encode_forecast(0.8), f"{format_interval(2)}-r2")


def test_limit_on_future_times_follows_the_grids_interval(client, grid):
    forecast_time = datetime.now(UTC) + timedelta(minutes=55)
    with pytest.raises(InvalidRequestError, match="max_future_seconds = 600"):
        client.submit_forecast(grid, encode_forecast(), forecast_time)
    client.update_policy(grid, interval_seconds=3600)
    wait_for_result(client, client.submit_forecast(grid, encode_forecast(), forecast_time))


def test_withdrawn_pending_forecast_is_never_published_and_frees_its_time(cluster, client, grid):
    publish_forecast(client, grid, 0)
    with suspend_nodes(cluster, cluster.get_node_names(Role.WORKER)):
        mistyped = client.submit_forecast(grid, encode_forecast(0.5), format_interval(11))
        with pytest.raises(ConflictError, match="not after the newest"):
            client.submit_forecast(grid, encode_forecast(), format_interval(1))
        assert client.withdraw_case(grid, mistyped.case_id).status == "withdrawn"
    assert run_tdopf("withdraw", grid, mistyped.case_id, "--json", cluster=cluster)["status"] == "withdrawn"
    publish_forecast(client, grid, 1)
    assert client.submit_forecast(grid, encode_forecast(0.5), format_interval(11)).status == "withdrawn"

    replacement = publish_forecast(client, grid, 11).case
    assert client.submit_forecast(grid, encode_forecast(), format_interval(11)) == replacement
    assert client.get_result(grid, format_interval(11)).case == replacement
    with pytest.raises(ConflictError, match="is published"):
        client.withdraw_case(grid, replacement.case_id)


def test_withdrawn_failure_keeps_its_status_and_no_longer_makes_latest_stale(client, grid):
    publish_forecast(client, grid, 0)
    first, second = (run_forecast(client, grid, index, INFEASIBLE_FORECAST) for index in (5, 9))
    assert client.withdraw_case(grid, second.case_id).status == "failed"
    assert first.case_id in client.get_latest(grid).stale_reason
    client.withdraw_case(grid, first.case_id)
    assert not client.get_latest(grid).stale
    with pytest.raises(ConflictError, match="not after the newest"):
        client.submit_forecast(grid, encode_forecast(), format_interval(-1))
    publish_forecast(client, grid, 1)


def test_deleted_grid_frees_its_data_and_its_name(cluster, client, grid, tmp_path):
    epoch = publish_forecast(client, grid, 5).info.counters["epoch"]
    study = client.wait_for_case(client.submit_study(grid, encode_forecast()))
    record = cluster.run(lambda context: Catalog(context.etcd, context.blobs).get_grid(grid))
    wait_until(lambda: grid in cluster.run(lambda context: context.blobs.read_marks()))

    run_tdopf("grid", "delete", grid, "--yes", cluster=cluster)
    client.delete_grid(grid)
    assert grid not in [other.name for other in client.list_grids()]
    for request in (lambda: client.get_latest(grid), lambda: client.delete_grid("never-added")):
        with pytest.raises(NotFoundError, match="no grid is named"):
            request()
    for worker in cluster.config.get_nodes(Role.WORKER):

        async def read_inventory(context, address=worker.address):
            return await context.rpc.call(address, GET_INVENTORY, GridVersion(grid, epoch, 0), timeout=30)

        wait_until(lambda: not cluster.run(read_inventory))

    def is_result_collected():
        cluster.run(lambda context: collect_garbage(context, 0.5))
        nodes = cluster.get_node_names(Role.STORAGE)
        return not any(cluster.get_blob_copy(name, record.latest.case.result).exists() for name in nodes)

    wait_until(is_result_collected)
    assert client.add_grid(write_grid(tmp_path / "again", grid)).grid.model.number == 1
    assert client.list_cases(grid) == client.list_cases(grid, studies=True) == []
    with pytest.raises(NotFoundError):
        client.get_case(grid, study.case_id)
    publish_forecast(client, grid, 0)
    wait_until(lambda: f"{grid}/1" in cluster.run(lambda context: context.blobs.read_marks()))
    publish_forecast(client, grid, 1)


def get_statuses(cluster, token):
    statuses = set()
    for index in range(len(cluster.urls)):
        with open_http(cluster, token, index) as session:
            statuses.add(session.get("/v1/grids").status_code)
    return statuses


def test_rotated_token_overlaps_with_the_earlier_one_on_every_gateway(cluster, client):
    first = cluster.tokens.read
    second = run_tdopf("token", "rotate", "read", "--overlap", "1h", "--json", cluster=cluster)["token"]
    assert get_statuses(cluster, first) == get_statuses(cluster, second) == {200}
    assert cluster.get_status().tokens.read == second
    with Client(cluster.urls, second) as reader, pytest.raises(AccessDeniedError, match="needs the admin token"):
        reader.rotate_token("read")
    with pytest.raises(ConflictError, match="another scope"):
        client.rotate_token("read", cluster.tokens.submit)
    with pytest.raises(InvalidRequestError):
        client.rotate_token("read", "short")

    third = client.rotate_token("read", overlap_seconds=0.5)
    time.sleep(0.5)
    wait_until(lambda: get_statuses(cluster, first) == get_statuses(cluster, second) == {401})
    gateways = cluster.get_node_names(Role.GATEWAY)
    with suspend_nodes(cluster, cluster.get_node_names(Role.ETCD)):
        cluster.kill_node(*gateways)
        cluster.wait_until_ready(*gateways)
        with open_http(cluster, first) as revoked, open_http(cluster, third) as current:
            assert (revoked.get("/v1/health").status_code, current.get("/v1/health").status_code) == (401, 200)


@pytest.mark.parametrize("copy", ["absent", "damaged", "outdated"])
def test_revoked_token_stays_revoked_on_a_gateway_that_starts_without_a_quorum(cluster, client, copy):
    def read_statuses():
        with open_http(cluster, cluster.tokens.submit) as revoked, open_http(cluster, token) as current:
            return tuple(session.get("/v1/grids/-/results/-").status_code for session in (revoked, current))

    copy_path = cluster.directory.get_node_directory("gateway-0") / "token-rotations.json"
    token = client.rotate_token("submit", overlap_seconds=0)
    wait_until(lambda: get_statuses(cluster, cluster.tokens.submit) == {401})
    expected = read_statuses()
    assert expected[1] not in (401, 503)
    for name in ("gateway-0", "etcd-0", "etcd-1"):
        cluster.stop_node(name)
    if copy == "absent":
        copy_path.unlink()
    else:
        copy_path.write_text("{}" if copy == "outdated" else "{")
    cluster.start_node("gateway-0")
    try:
        # The stopped members may answer from their directories, and so complete a majority.
        assert read_statuses() in [expected, *([] if copy == "outdated" else [(503, 503), (503, expected[1])])]
    finally:
        for name in ("etcd-0", "etcd-1"):
            cluster.start_node(name, wait=False)
        cluster.wait_until_ready()
    wait_until(lambda: read_statuses() == expected)


def test_admin_token_without_overlap_can_be_repeated_by_the_client_that_it_revoked(cluster, client):
    token = client.rotate_token("admin", overlap_seconds=0)
    wait_until(lambda: get_statuses(cluster, cluster.tokens.admin) == {401})
    assert client.rotate_token("admin", token, overlap_seconds=0) == token
    with pytest.raises(AccessDeniedError):
        client.rotate_token("admin")
    with Client(cluster.urls, token) as administrator:
        administrator.rotate_token("admin", cluster.tokens.admin)
