"""A paused gateway or a proxy holds a write, or loses its response. It must not undo a later write."""

from contextlib import closing, contextmanager
from http.client import HTTPConnection

import httpx
import pytest

from tdopf.api.errors import PreconditionFailedError
from tdopf.api.types import REQUEST_ID_HEADER
from tdopf.client import Client
from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.config.directory import generate_tokens
from tdopf.formats.grid.bundle import pack_grid_bundle
from testbed.cluster import wait_until
from testbed.service import (
    FEEDER_ROWS,
    encode_forecast,
    format_interval,
    open_http,
    publish_forecast,
    read_if_match,
    write_grid,
)


def send_head(cluster, method, path, body_size=0, token=None, headers=None):
    """Return a plain HTTP connection to the first gateway, on which a request's headers have been sent."""
    connection = HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=120)
    connection.putrequest(method, f"/v1/{path}")
    connection.putheader("Authorization", f"Bearer {token or cluster.tokens.admin}")
    connection.putheader("Content-Length", body_size)
    for name, value in (headers or {}).items():
        connection.putheader(name, value)
    connection.endheaders()
    return closing(connection)


def read_token_status(cluster, token):
    with open_http(cluster, token) as http:
        return http.get("/v1/grids").status_code


@pytest.fixture
def intercept_write(monkeypatch):
    """Return a function that passes the next write of any client to ``handle(send)``, as a proxy would."""
    handlers, handle_request = [], httpx.HTTPTransport.handle_request

    def forward_request(transport, request):
        def send():
            (response := handle_request(transport, request)).read()
            return response

        if handlers and request.method not in ("GET", "HEAD"):
            request.read()
            return handlers.pop()(send)
        return handle_request(transport, request)

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", forward_request)
    return handlers.append


@pytest.fixture
def hold_write(intercept_write):
    """Return a function after which the next write reaches its gateway only once ``run_meanwhile`` has returned."""
    return lambda run_meanwhile: intercept_write(lambda send: (run_meanwhile(), send())[1])


@pytest.fixture
def lose_response(intercept_write):
    def lose_next_response(run_meanwhile=lambda: None):
        def handle_write(send):
            assert send().is_success
            run_meanwhile()
            raise httpx.ReadError("the proxy lost the response")

        intercept_write(handle_write)

    return lose_next_response


@pytest.fixture
def abandon_write(intercept_write):
    """Return a context manager that holds the write of a client that exits without cancelling it, and then sends it."""

    @contextmanager
    def hold_until_exit(write):
        def handle_write(send):
            sends.append(send)
            raise InterruptedError

        sends = []
        intercept_write(handle_write)
        with pytest.raises(InterruptedError):
            write()
        yield
        response = sends[0]()
        assert b'"status_code":412' in response.content

    return hold_until_exit


@pytest.fixture
def add_again(client, grid, tmp_path):
    return lambda: (client.delete_grid(grid), client.add_grid(tmp_path / "grid"))


def test_paused_gateway_applies_no_write_that_another_one_has_completed(cluster, client, grid, tmp_path):
    path = f"grids/{grid}/forecasts/{format_interval(9)}"
    with Client(cluster.urls, cluster.tokens.admin, timeout=60) as delayed_client:
        delayed_client.submit_study(grid, encode_forecast())  # The next submission needs no request for a tag.
        cluster.pause_node("gateway-0")
        try:
            delayed_client.submit_forecast(grid, encode_forecast(), format_interval(9))
            delayed_client.delete_grid(grid)
            delayed_client.add_grid(tmp_path / "grid")
        finally:
            cluster.resume_node("gateway-0")
        wait_until(lambda: f'"method":"PUT","path":"/v1/{path}' in cluster.read_log("gateway-0"))
    assert client.list_cases(grid) == []


def test_abandoned_writes_leave_the_next_grid_of_that_name_unchanged(client, grid, add_again, abandon_write):
    publish_forecast(client, grid, 0)
    with (
        abandon_write(lambda: client.delete_grid(grid)),
        abandon_write(lambda: client.submit_forecast(grid, encode_forecast(), format_interval(9))),
        abandon_write(lambda: client.submit_study(grid, encode_forecast())),
        abandon_write(lambda: client.replay_case(grid, format_interval(0))),
        abandon_write(lambda: client.submit_batch(grid, [encode_forecast()])),
        abandon_write(lambda: client.withdraw_case(grid, format_interval(0))),
        abandon_write(lambda: client.update_policy(grid, is_priority=False)),
        abandon_write(lambda: client.acknowledge_metadata_loss(grid)),
    ):
        add_again()
    assert client.list_cases(grid) + client.list_cases(grid, studies=True) + client.list_batches(grid) == []
    assert client.get_grid(grid).policy.is_priority


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the client knows the state that it was based on")
def test_delayed_submission_without_a_tag_leaves_the_next_grid_unchanged(client, http, grid, add_again, hold_write):
    hold_write(add_again)
    http.put(f"/v1/grids/{grid}/forecasts/{format_interval(9)}", content=encode_forecast())
    assert client.list_cases(grid) == []


def test_abandoned_overwrites_yield_to_later_writes(client, grid, tmp_path, abandon_write):
    with abandon_write(lambda: client.delete_grid(grid)):
        client.submit_forecast(grid, encode_forecast(), format_interval(0))
    with abandon_write(lambda: client.update_policy(grid, result_retention_seconds=60)):
        client.update_policy(grid, result_retention_seconds=None)  # It changes nothing.
    with abandon_write(lambda: client.add_grid(write_grid(tmp_path / "earlier", grid, FEEDER_ROWS[:1]))):
        client.add_grid(tmp_path / "grid")
    info = client.get_grid(grid)
    assert (len(client.list_cases(grid)), info.policy.result_retention_seconds, info.model.number) == (1, None, 1)


def test_delayed_rotation_does_not_restore_a_revoked_token(cluster, client, abandon_write, hold_write, lose_response):
    def replace_token():
        client.rotate_token("read", token, overlap_seconds=5)
        client.rotate_token("read", overlap_seconds=0)

    token = generate_tokens().read
    with abandon_write(lambda: client.rotate_token("read", token)):
        replace_token()
    for delay_write in (hold_write, lose_response):
        delay_write(replace_token)
        with pytest.raises(PreconditionFailedError, match="conflicting write to /v1/tokens/read"):
            client.rotate_token("read", token)
    assert read_token_status(cluster, token) == 401


def test_waiting_client_repeats_no_write_for_the_next_grid(client, grid, add_again, hold_write, lose_response):
    for delay_write in (hold_write, lose_response):
        delay_write(add_again)
        with pytest.raises(PreconditionFailedError):
            client.delete_grid(grid)
    hold_write(lambda: client.update_policy(grid, result_retention_seconds=None))
    with pytest.raises(PreconditionFailedError):
        client.update_policy(grid, result_retention_seconds=60)
    assert client.get_grid(grid).policy.result_retention_seconds is None


def test_waiting_client_completes_its_writes_to_the_same_grid(cluster, client, grid, add_again, hold_write):
    with Client(cluster.urls, cluster.tokens.submit, timeout=60) as submitter:
        submitter.submit_study(grid, encode_forecast())
        add_again()  # This outdates the tag that the submitter reuses.
        submitter.submit_study(grid, encode_forecast())
        hold_write(lambda: client.update_policy(grid, interval_seconds=10))
        assert not client.update_policy(grid, is_priority=False).policy.is_priority
        hold_write(lambda: submitter.submit_study(grid, encode_forecast()))
        client.delete_grid(grid)
    assert grid not in [each.name for each in client.list_grids()]


def test_write_whose_response_was_lost_succeeds(client, grid, tmp_path, lose_response):
    lose_response(lambda: client.submit_study(grid, encode_forecast()))
    assert client.update_policy(grid, result_retention_seconds=60).policy.result_retention_seconds == 60
    lose_response()
    client.delete_grid(grid)
    lose_response()
    assert client.add_grid(tmp_path / "grid").grid.model.number == 1


def test_rotation_whose_lost_response_revoked_its_own_token_succeeds(cluster, lose_response):
    with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
        lose_response()
        token = client.rotate_token("admin", overlap_seconds=0)
    assert [read_token_status(cluster, each) for each in (cluster.tokens.admin, token)] == [401, 200]
    with Client(cluster.urls, token, timeout=60) as client:
        client.rotate_token("admin", cluster.tokens.admin, overlap_seconds=0)


def test_destructive_writes_require_the_etag_of_their_own_resource(http, client, grid):
    path, token = f"/v1/grids/{grid}", generate_tokens().read
    for method, url, body, etag_url in (
        ("PUT", "/v1/tokens/read", {"token": token}, "/v1/tokens/read"),
        ("PATCH", f"{path}/policy", {"nodes_retention_seconds": None}, path),
        ("DELETE", path, None, path),
    ):
        etag, other_etag = (http.get(each).headers["ETag"] for each in (etag_url, "/v1/grids/other/etag"))
        future_etag = etag[:-1] + '000"'
        for if_match, expected_status in ((None, 428), ("*", 428), ("x", 412), (other_etag, 412), (future_etag, 412)):
            response = http.request(method, url, json=body, headers={"If-Match": if_match} if if_match else {})
            assert response.status_code == expected_status
            assert f"GET {etag_url}" in response.json()["error"]
        assert http.get(etag_url).headers["ETag"] == etag
        statuses = [http.request(method, url, json=body, headers={"If-Match": f"W/{etag}"}).status_code for _ in "12"]
        assert statuses == [200 if method == "PATCH" else 204, 412]


def test_etag_outlasts_the_writes_that_do_not_conflict(http, client, grid):
    headers = read_if_match(http, grid)
    publish_forecast(client, grid, 0)
    client.submit_batch(grid, [encode_forecast()])
    assert http.patch(f"/v1/grids/{grid}/policy", json={"result_retention_seconds": 60}, headers=headers).is_success
    url = f"/v1/grids/{grid}/forecasts/{format_interval(1)}"
    assert http.put(url, content=encode_forecast(), headers=headers).status_code == 202


def test_submission_and_withdrawal_of_one_case_conflict(client, http, grid):
    def send_request(method, path, headers=None):
        return http.request(method, f"/v1/grids/{grid}/{path}", content=encode_forecast(), headers=headers).status_code

    publish_forecast(client, grid, 0)
    http.put(f"/v1/grids/{grid}/batches/a", json={"study_count": 2}).raise_for_status()
    for method, path, case_id in (
        ("PUT", "forecasts/2025-06-21T12:10:00+02:00", "2025-06-21T10:10:00Z"),
        ("PUT", "forecasts/2025-06-21T10:15:00Z-r0", "2025-06-21T10:15:00Z"),
        ("POST", "studies?request_id=x", "study-x"),
        ("POST", "forecasts/latest/replays?request_id=y", "study-y"),
        ("PUT", "batches/a/studies/1", "study-a.0001"),
    ):
        earlier_headers = read_if_match(http, grid)
        assert send_request("DELETE", f"forecasts/{case_id}") == 404
        assert send_request(method, path, earlier_headers) == 412
        assert send_request("GET", f"forecasts/{case_id}") == 404
        earlier_headers = read_if_match(http, grid)
        assert send_request(method, path, earlier_headers) == 202
        assert send_request("DELETE", f"forecasts/{case_id}", earlier_headers) == 412
        assert client.get_case(grid, case_id).status != "withdrawn"


@pytest.mark.parametrize("is_deleted", [False, True], ids=["replaced", "deleted"])
def test_transaction_refuses_a_model_whose_tag_was_outdated_during_its_upload(
    cluster, client, http, grid, tmp_path, is_deleted
):
    """The deletion bypasses the gateways, as that of an earlier release does, so only its tombstone shows it."""
    pack_grid_bundle(write_grid(tmp_path / "earlier", grid, FEEDER_ROWS[:1]), tmp_path / "bundle")
    bundle = (tmp_path / "bundle").read_bytes()
    with send_head(cluster, "PUT", f"grids/{grid}", len(bundle), headers=read_if_match(http, grid)) as connection:
        wait_until(lambda: any((cluster.directory.get_node_directory("gateway-0") / "uploads").iterdir()))
        if is_deleted:
            cluster.run(lambda context: GridStore(context.etcd, context.blobs).delete_grid(grid))
        else:
            client.add_grid(tmp_path / "grid")
        connection.send(bundle)
        assert connection.getresponse().status == 412
    assert [each.model.number for each in client.list_grids() if each.name == grid] == ([] if is_deleted else [1])


def test_write_that_arrives_with_the_end_of_its_connection_changes_nothing(cluster, client, http, grid):
    """Both arrive together after a partition between a gateway and a client that has given up."""
    headers = read_if_match(http, grid)
    cluster.pause_node("gateway-0")
    try:
        with send_head(cluster, "DELETE", f"grids/{grid}", headers=headers):
            pass
    finally:
        cluster.resume_node("gateway-0")
    wait_until(lambda: f'"method":"DELETE","path":"/v1/grids/{grid}"' in cluster.read_log("gateway-0"))
    assert client.get_grid(grid).name == grid


def test_sole_writer_can_move_to_a_paused_gateway(cluster, grid):
    cluster.pause_node("gateway-0")
    try:
        with open_http(cluster, gateway_index=1) as http:
            http.patch(f"/v1/grids/{grid}/policy", json={"interval_seconds": 10}).raise_for_status()
            request = send_head(cluster, "DELETE", f"grids/{grid}", headers=read_if_match(http, grid))
    finally:
        cluster.resume_node("gateway-0")
    with request as connection:
        assert connection.getresponse().status == 204


def test_cancellation_affects_only_its_request_id(http, client, grid):
    def set_interval(request_id, seconds):
        headers = {REQUEST_ID_HEADER: request_id}
        return http.patch(f"/v1/grids/{grid}/policy", json={"interval_seconds": seconds}, headers=headers).status_code

    assert http.delete("/v1/requests/cancelled").status_code == 204
    assert [set_interval("other", 10), set_interval("cancelled", 20), set_interval("../a", 30)] == [200, 409, 422]
    assert set_interval(b"\xff", 40) == 422
    assert client.get_grid(grid).policy.interval_seconds == 10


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
