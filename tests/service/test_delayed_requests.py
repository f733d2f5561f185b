"""A paused gateway holds a write that the client completes on another one. Resuming it must not undo a later write."""

import itertools
import time
import zlib
from contextlib import closing, contextmanager
from http.client import HTTPConnection

import pytest
from msgspec import json

from tdopf.api.errors import NotFoundError
from tdopf.api.types import REQUEST_ID_HEADER, TokenUpdate
from tdopf.client import Client
from tdopf.cluster.config.directory import generate_tokens
from tdopf.cluster.config.schema import Role
from tdopf.formats.grid.bundle import pack_grid_bundle
from testbed.cluster import wait_until
from testbed.service import FEEDER_ROWS, encode_forecast, format_interval, open_http, publish_forecast, write_grid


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


def send_head(cluster, method, path, body_size=0, token=None):
    """Return a plain HTTP connection to the first gateway, on which a request's headers have been sent."""
    connection = HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=120)
    connection.putrequest(method, f"/v1/{path}")
    connection.putheader("Authorization", f"Bearer {token or cluster.tokens.admin}")
    connection.putheader("Content-Length", body_size)
    connection.endheaders()
    return closing(connection)


@contextmanager
def delay_plain_write(cluster, method, path, body=b""):
    """Send a write without a request ID to a paused gateway, and yield a client of the other. On exit it is refused."""
    cluster.pause_node("gateway-0")
    with send_head(cluster, method, path, len(body)) as connection:
        try:
            connection.send(body)
            time.sleep(0.5)  # The timeout of its client.
            with Client(cluster.urls[1:], cluster.tokens.admin, timeout=60) as other_client:
                yield other_client
        finally:
            cluster.resume_node("gateway-0")
        assert connection.getresponse().status == 503


def test_uncancelled_deletion_keeps_the_next_grid_of_that_name(cluster, client, grid, tmp_path):
    with delay_plain_write(cluster, "DELETE", f"grids/{grid}") as other_client:
        other_client.delete_grid(grid)
        other_client.add_grid(tmp_path / "grid")
    assert client.get_grid(grid).name == grid


def test_uncancelled_deletion_keeps_a_later_forecast(cluster, client, grid):
    with delay_plain_write(cluster, "DELETE", f"grids/{grid}") as other_client:
        other_client.submit_forecast(grid, encode_forecast(), format_interval(0))
    assert len(client.list_cases(grid)) == 1


def test_uncancelled_forecast_is_not_accepted_by_the_next_grid_of_that_name(cluster, client, grid, tmp_path):
    with delay_plain_write(cluster, "PUT", f"grids/{grid}/forecasts/{format_interval(9)}", encode_forecast()) as other:
        other.delete_grid(grid)
        other.add_grid(tmp_path / "grid")
    assert client.list_cases(grid) == []


def test_uncancelled_policy_update_yields_to_a_later_one_that_changed_nothing(cluster, client, grid):
    with delay_plain_write(cluster, "PATCH", f"grids/{grid}/policy", b'{"result_retention_seconds": 60}') as other:
        other.update_policy(grid, result_retention_seconds=None)
    assert client.get_grid(grid).policy.result_retention_seconds is None


def test_uncancelled_rotation_does_not_restore_a_revoked_token(cluster):
    token = generate_tokens().read
    with delay_plain_write(cluster, "PUT", "tokens/read", json.encode(TokenUpdate(token, 0))) as other_client:
        other_client.rotate_token("read", token, overlap_seconds=5)
        other_client.rotate_token("read", overlap_seconds=0)
    with open_http(cluster, token) as http:
        assert http.get("/v1/grids").status_code == 401


def test_model_whose_upload_was_delayed_does_not_replace_a_later_one(cluster, client, grid, tmp_path):
    pack_grid_bundle(write_grid(tmp_path / "earlier", grid, FEEDER_ROWS[:1]), tmp_path / "bundle")
    bundle = (tmp_path / "bundle").read_bytes()
    with send_head(cluster, "PUT", f"grids/{grid}", len(bundle)) as connection:
        wait_until(lambda: any((cluster.directory.get_node_directory("gateway-0") / "uploads").iterdir()))
        client.add_grid(tmp_path / "grid")
        connection.send(bundle)
        assert connection.getresponse().status == 503
    assert client.get_grid(grid).model.number == 1


def test_write_that_arrives_with_the_end_of_its_connection_changes_nothing(cluster, client, grid):
    """Both arrive together after a partition between a gateway and a client that has given up."""
    cluster.pause_node("gateway-0")
    try:
        with send_head(cluster, "DELETE", f"grids/{grid}"):
            pass
    finally:
        cluster.resume_node("gateway-0")
    wait_until(lambda: f'"method":"DELETE","path":"/v1/grids/{grid}"' in cluster.read_log("gateway-0"))
    assert client.get_grid(grid).name == grid


def test_body_that_follows_a_revocation_changes_nothing(cluster, client, grid):
    token, table = client.rotate_token("submit"), encode_forecast()
    path = f"grids/{grid}/forecasts/{format_interval(0)}"
    with send_head(cluster, "PUT", path, len(table), token) as connection:
        client.rotate_token("submit", overlap_seconds=0)
        connection.send(table)
        assert connection.getresponse().status == 401
    assert client.list_cases(grid) == []


def test_upload_outlasts_a_rotation_that_keeps_its_token_valid(cluster, client, grid):
    token, table = client.rotate_token("submit"), encode_forecast()
    with send_head(cluster, "PUT", f"grids/{grid}/forecasts/{format_interval(0)}", len(table), token) as connection:
        with Client(cluster.urls[1:], cluster.tokens.admin, timeout=60) as other_client:
            other_client.rotate_token("submit")
        connection.send(table)
        assert connection.getresponse().status == 202


def test_long_poll_returns_nothing_after_its_token_is_revoked(cluster, client, grid):
    with send_head(cluster, "GET", f"grids/{grid}/latest?wait=100", token=client.rotate_token("read")) as connection:
        client.rotate_token("read", overlap_seconds=0)
        publish_forecast(client, grid, 0)
        assert connection.getresponse().status == 401


@pytest.mark.parametrize("time_suffix", ["T12:10:00+02:00", "T10:10:00Z-r0"])
def test_delayed_forecast_yields_to_a_withdrawal_that_spells_its_time_differently(cluster, client, grid, time_suffix):
    path = f"grids/{grid}/forecasts/2025-06-21{time_suffix}"
    with delay_plain_write(cluster, "PUT", path, encode_forecast()) as other_client, pytest.raises(NotFoundError):
        other_client.withdraw_case(grid, "2025-06-21T10:10:00Z")
    assert client.list_cases(grid) == []


@pytest.mark.parametrize(
    ("method", "path", "case_id"),
    [
        ("POST", "studies?request_id=x", "study-x"),
        ("POST", "forecasts/latest/replays?request_id=x", "study-x"),
        ("PUT", "batches/a/studies/1", "study-a.0001"),
    ],
)
class TestDelayedStudy:
    @pytest.fixture(autouse=True)
    def prepare_grid(self, client, http, grid):
        publish_forecast(client, grid, 0)
        http.put(f"/v1/grids/{grid}/batches/a", json={"study_count": 2}).raise_for_status()

    def test_submission_yields_to_a_later_withdrawal(self, cluster, client, grid, method, path, case_id):
        with (
            delay_plain_write(cluster, method, f"grids/{grid}/{path}", encode_forecast()) as other_client,
            pytest.raises(NotFoundError),
        ):
            other_client.withdraw_case(grid, case_id)
        with pytest.raises(NotFoundError):
            client.get_case(grid, case_id)

    def test_withdrawal_yields_to_a_later_submission(self, cluster, client, http, grid, method, path, case_id):
        with delay_plain_write(cluster, "DELETE", f"grids/{grid}/forecasts/{case_id}"):
            url = f"{cluster.urls[1]}/v1/grids/{grid}/{path}"
            http.request(method, url, content=encode_forecast()).raise_for_status()
        assert client.get_case(grid, case_id).status != "withdrawn"


def test_batch_study_does_not_conflict_with_the_upload_of_another_grid(cluster, client, http, grid, tmp_path):
    study_path = f"/v1/grids/{grid}/batches/a/studies/0"
    names = (f"other-{index}" for index in itertools.count())
    name = next(
        name
        for name in names
        if zlib.crc32(f"/v1/grids/{name}".encode()) % 1024 == zlib.crc32(study_path.encode()) % 1024
    )
    pack_grid_bundle(write_grid(tmp_path / "other", name), tmp_path / "bundle")
    bundle = (tmp_path / "bundle").read_bytes()
    with send_head(cluster, "PUT", f"grids/{name}", len(bundle)) as connection:
        wait_until(lambda: any((cluster.directory.get_node_directory("gateway-0") / "uploads").iterdir()))
        time.sleep(0.5)  # Writes within 0.3 s count as concurrent.
        client.submit_batch(grid, [encode_forecast()], batch_id="a")
        connection.send(bundle)
        assert connection.getresponse().status == 200


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a gateway cannot tell a request that a proxy has held from a new one"
)
def test_write_that_a_proxy_holds_on_an_open_connection_does_not_undo_a_later_one(cluster, client, grid):
    body, headers = b'{"result_retention_seconds": 60}', {"Authorization": f"Bearer {cluster.tokens.admin}"}
    with closing(HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=120)) as proxy_connection:
        proxy_connection.connect()
        time.sleep(0.5)  # The timeout of its client.
        client.update_policy(grid, result_retention_seconds=None)
        proxy_connection.request("PATCH", f"/v1/grids/{grid}/policy", body, headers)
        proxy_connection.getresponse().read()
    assert client.get_grid(grid).policy.result_retention_seconds is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gateway cannot order the events during its pause")
def test_sole_writer_can_move_to_a_paused_gateway(cluster, grid):
    with send_head(cluster, "GET", "grids") as connection:
        connection.getresponse().read()
        cluster.pause_node("gateway-0")
        try:
            with Client(cluster.urls[1:], cluster.tokens.admin, timeout=60) as other_client:
                other_client.update_policy(grid, interval_seconds=10)
            headers = {"Authorization": f"Bearer {cluster.tokens.admin}"}
            connection.request("PATCH", f"/v1/grids/{grid}/policy", b"{}", headers)
            time.sleep(0.5)  # Writes within 0.3 s count as concurrent.
        finally:
            cluster.resume_node("gateway-0")
        assert connection.getresponse().status == 200
