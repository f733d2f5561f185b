"""The network delivers a write after a conflicting one, and the FIN of its client arrives later still."""

import ctypes
import shutil
import socket
import struct
import subprocess
import time
from contextlib import closing
from http.client import HTTPConnection

import pytest

from testbed.cluster import wait_until
from testbed.service import encode_forecast, format_interval

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6


def create_connection(cluster):
    return closing(HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=120))


def send_request(cluster, connection, method, path, body=b""):
    connection.request(method, f"/v1/{path}", body, {"Authorization": f"Bearer {cluster.tokens.admin}"})


def read_status(connection):
    response = connection.getresponse()
    response.read()
    return response.status


def count_handled_requests(cluster, method, path):
    return cluster.read_log("gateway-0").count(f'"method":"{method}","path":"/v1/{path}"')


def send_abandoned_request(cluster, connection, method, path, body=b""):
    """The client's kernel answers no packet until the socket is closed, and its FIN follows the request by 1 s."""
    handled_count, client_socket = count_handled_requests(cluster, method, path), connection.sock
    drop_instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_instruction))
    client_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    send_request(cluster, connection, method, path, body)
    time.sleep(1)
    client_socket.shutdown(socket.SHUT_RDWR)  # For TCP, the same as close.
    client_socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    wait_until(lambda: count_handled_requests(cluster, method, path) > handled_count)


@pytest.fixture(params=["new", "reused"])
def connection(request, cluster, grid):
    with create_connection(cluster) as connection:
        connection.connect()
        for _ in range(2 if request.param == "reused" else 0):  # The second write is probed.
            send_request(cluster, connection, "PATCH", f"grids/{grid}/policy", b"{}")
            assert read_status(connection) == 200
        yield connection


@pytest.mark.parametrize("blank_row_count", [0, 70_000])
def test_abandoned_forecast_is_not_accepted_by_the_next_grid(
    cluster, client, grid, connection, tmp_path, blank_row_count
):
    client.delete_grid(grid)
    client.add_grid(tmp_path / "grid")
    table = encode_forecast() + b"\n" * blank_row_count
    send_abandoned_request(cluster, connection, "PUT", f"grids/{grid}/forecasts/{format_interval(9)}", table)
    assert client.list_cases(grid) == []


def test_abandoned_forecast_yields_to_its_withdrawal(cluster, client, http, grid, connection):
    path = f"grids/{grid}/forecasts/{format_interval(9)}"
    assert http.delete(f"/v1/{path}").status_code == 404
    send_abandoned_request(cluster, connection, "PUT", path, encode_forecast())
    assert client.list_cases(grid) == []


def test_abandoned_deletion_keeps_the_next_grid(cluster, client, grid, connection, tmp_path):
    client.delete_grid(grid)
    client.add_grid(tmp_path / "grid")
    send_abandoned_request(cluster, connection, "DELETE", f"grids/{grid}")
    assert grid in [each.name for each in client.list_grids()]


def test_abandoned_policy_update_yields_to_a_later_one(cluster, client, grid, connection):
    client.update_policy(grid, result_retention_seconds=None)
    send_abandoned_request(cluster, connection, "PATCH", f"grids/{grid}/policy", b'{"result_retention_seconds": 60}')
    assert client.get_grid(grid).policy.result_retention_seconds is None


def test_open_connections_alternate_in_conflicting_writes(cluster, grid):
    with create_connection(cluster) as first, create_connection(cluster) as second:
        for body, expected_status in [(b"{}", 200), (b'{"interval_seconds": 10}', 200), (b"[", 422), (b"{}", 200)]:
            for connection in (first, second):
                send_request(cluster, connection, "PATCH", f"grids/{grid}/policy", body)
                assert read_status(connection) == expected_status


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
@pytest.mark.parametrize("option", ["--http1.0", "-HExpect:100-continue", "-HExpect:"])
def test_curl_submits_a_large_table_after_a_conflicting_write(cluster, client, grid, tmp_path, option):
    client.delete_grid(grid)
    client.add_grid(tmp_path / "grid")
    (tmp_path / "table.csv").write_bytes(encode_forecast() + b"\n" * 2_000_000)
    url = f"{cluster.urls[0]}/v1/grids/{grid}/forecasts/{format_interval(0)}"
    options = ["--fail", "--noproxy", "*", option, "--oauth2-bearer", cluster.tokens.admin]
    subprocess.run(["curl", *options, "--upload-file", tmp_path / "table.csv", url], check=True, capture_output=True)
    assert len(client.list_cases(grid)) == 1
