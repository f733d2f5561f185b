"""A paused gateway holds a write that the client completes on another one. Resuming it must not undo a later write."""

from contextlib import contextmanager

from tdopf.api.types import REQUEST_ID_HEADER
from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.cluster import wait_until
from testbed.service import encode_forecast, format_interval, open_http


@contextmanager
def delay_first_write(cluster, method, path):
    """Yield a client whose first write also reaches a paused gateway. On exit, that gateway has handled it."""
    name = cluster.get_node_names(Role.GATEWAY)[0]
    with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
        cluster.pause_node(name)
        try:
            yield client
        finally:
            cluster.resume_node(name)
        wait_until(lambda: f'"method":"{method}","path":"/v1/{path}' in cluster.read_log(name))


def test_delayed_deletion_keeps_the_next_grid_of_that_name(cluster, client, grid, tmp_path):
    with delay_first_write(cluster, "DELETE", f"grids/{grid}") as delayed_client:
        delayed_client.delete_grid(grid)
        delayed_client.add_grid(tmp_path / "grid")
    assert client.get_grid(grid).name == grid


def test_delayed_forecast_is_not_accepted_by_the_next_grid_of_that_name(cluster, client, grid, tmp_path):
    with delay_first_write(cluster, "PUT", f"grids/{grid}/forecasts") as delayed_client:
        delayed_client.submit_forecast(grid, encode_forecast(), format_interval(9))
        delayed_client.delete_grid(grid)
        delayed_client.add_grid(tmp_path / "grid")
    assert client.list_cases(grid) == []


def test_delayed_policy_update_does_not_restore_a_retention_period(cluster, client, grid):
    with delay_first_write(cluster, "PATCH", f"grids/{grid}/policy") as delayed_client:
        delayed_client.update_policy(grid, result_retention_seconds=60)
        delayed_client.update_policy(grid, result_retention_seconds=None)
    assert client.get_grid(grid).policy.result_retention_seconds is None


def test_delayed_rotation_does_not_restore_a_revoked_admin_token(cluster):
    """The first rotation revokes the token of the client that has to cancel it."""
    with delay_first_write(cluster, "PUT", "tokens/admin") as delayed_client:
        revoked_token = delayed_client.rotate_token("admin", overlap_seconds=0)
        with Client(cluster.urls[1:], revoked_token, timeout=60) as next_client:
            next_client.rotate_token("admin", cluster.tokens.admin, overlap_seconds=0)
    for token, expected_status in ((revoked_token, 401), (cluster.tokens.admin, 200)):
        with open_http(cluster, token) as http:
            assert http.get("/v1/grids").status_code == expected_status


def test_cancellation_affects_only_its_request_id(http, client, grid):
    def set_interval(request_id, seconds):
        headers = {REQUEST_ID_HEADER: request_id}
        return http.patch(f"/v1/grids/{grid}/policy", json={"interval_seconds": seconds}, headers=headers).status_code

    assert http.delete("/v1/requests/cancelled").status_code == 204
    assert [set_interval("other", 10), set_interval("cancelled", 20), set_interval("../a", 30)] == [200, 409, 422]
    assert set_interval(b"\xff", 40) == 422
    assert client.get_grid(grid).policy.interval_seconds == 10
