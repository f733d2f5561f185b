"""The network delivers a write after a conflicting one, and the FIN of its client arrives later still."""

import ctypes
import select
import shutil
import socket
import ssl
import struct
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection, HTTPSConnection

import psutil
import pytest

from tdopf.cluster.config.schema import Role
from tdopf.formats.grid.bundle import pack_grid_bundle
from tdopf.service import import_process
from testbed.cluster import wait_until
from testbed.service import encode_forecast, format_interval, use_https

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6
SCHEMES = ("http", "https")  # Of gateway-0 and gateway-1.


@pytest.fixture(scope="module", autouse=True)
def https_gateway(cluster):
    with use_https(cluster):
        yield


@pytest.fixture(params=range(len(SCHEMES)), ids=SCHEMES)
def gateway_index(request):
    return request.param


def create_connection(cluster, gateway_index):
    scheme, address = cluster.urls[gateway_index].split("://")
    if scheme == "http":
        return closing(HTTPConnection(address, timeout=120))
    context = ssl.create_default_context(cafile=cluster.directory.authority_certificate_path)
    return closing(HTTPSConnection(address, timeout=120, context=context))


def send_request(cluster, connection, method, path, body=b""):
    connection.request(method, f"/v1/{path}", body, {"Authorization": f"Bearer {cluster.tokens.admin}"})


def read_status(connection):
    response = connection.getresponse()
    response.read()
    return response.status


def count_handled_requests(cluster, method, path):
    logs = "".join(cluster.read_log(f"gateway-{index}") for index in range(len(SCHEMES)))
    return logs.count(f'"method":"{method}","path":"/v1/{path}"')


def send_abandoned_request(cluster, connection, method, path, body=b""):
    handled_count = count_handled_requests(cluster, method, path)
    send = send_with_delayed_fin if isinstance(connection, HTTPSConnection) else send_with_queued_fin
    send(cluster, connection, method, path, body)
    wait_until(lambda: count_handled_requests(cluster, method, path) > handled_count)


def send_with_queued_fin(cluster, connection, method, path, body):
    """Loopback delays no packet, but the FIN waits behind the body of a second request, which fills the buffers."""
    cluster.pause_node("gateway-0")
    try:
        send_request(cluster, connection, method, path, body)
        connection.sock.sendall(b"GET /healthz HTTP/1.1\r\nHost: gateway\r\nContent-Length: 1000000000\r\n\r\n")
        connection.sock.setblocking(False)
        with suppress(BlockingIOError):
            while True:
                connection.sock.send(bytes(1 << 20))
        connection.close()
    finally:
        cluster.resume_node("gateway-0")


def drop_incoming_packets(client_socket):
    drop_instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_instruction))
    client_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def send_with_delayed_fin(cluster, connection, method, path, body):
    """The client's kernel answers no packet until the socket is closed, and its FIN follows the request by 1 s."""
    client_socket = connection.sock
    drop_incoming_packets(client_socket)
    send_request(cluster, connection, method, path, body)
    time.sleep(1)
    client_socket.shutdown(socket.SHUT_RDWR)  # For TCP, the same as close.
    client_socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


@pytest.fixture(params=["new", "reused"])
def connection(request, cluster, grid, gateway_index):
    with create_connection(cluster, gateway_index) as connection:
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


def test_open_connections_alternate_in_conflicting_writes(cluster, grid, gateway_index):
    with create_connection(cluster, gateway_index) as first, create_connection(cluster, gateway_index) as second:
        for body, expected_status in [(b"{}", 200), (b'{"interval_seconds": 10}', 200), (b"[", 422), (b"{}", 200)]:
            for connection in (first, second):
                send_request(cluster, connection, "PATCH", f"grids/{grid}/policy", body)
                assert read_status(connection) == expected_status


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
@pytest.mark.parametrize("option", ["--http1.0", "-HExpect:100-continue", "-HExpect:"])
def test_curl_submits_a_large_table_after_a_conflicting_write(cluster, client, grid, tmp_path, gateway_index, option):
    client.delete_grid(grid)
    client.add_grid(tmp_path / "grid")
    (tmp_path / "table.csv").write_bytes(encode_forecast() + b"\n" * 2_000_000)
    url = f"{cluster.urls[gateway_index]}/v1/grids/{grid}/forecasts/{format_interval(0)}"
    options = ["--fail", "--noproxy", "*", option, "--oauth2-bearer", cluster.tokens.admin]
    options += ["--cacert", cluster.directory.authority_certificate_path]
    subprocess.run(["curl", *options, "--upload-file", tmp_path / "table.csv", url], check=True, capture_output=True)
    assert len(client.list_cases(grid)) == 1


def find_import_process(gateway):
    for child in gateway.children():
        with suppress(psutil.NoSuchProcess):
            if import_process.__name__ in child.cmdline():
                return child
    return None


def test_gateway_that_dies_during_a_write_has_sent_no_part_of_a_response(cluster, grid, tmp_path, gateway_index):
    """Perl's LWP reads any incomplete status line as an HTTP/0.9 response with status 200."""
    pack_grid_bundle(tmp_path / "grid", tmp_path / "bundle")
    gateway, received = psutil.Process(cluster.get_pid(f"gateway-{gateway_index}")), b""
    with create_connection(cluster, gateway_index) as connection, ExitStack() as resumptions:
        for name in cluster.get_node_names(Role.STORAGE):
            cluster.pause_node(name)
            resumptions.callback(cluster.resume_node, name)
        send_request(cluster, connection, "PUT", f"grids/{grid}", (tmp_path / "bundle").read_bytes())
        # The import starts after the probe, and cannot finish while the storage nodes are paused.
        child = wait_until(lambda: find_import_process(gateway))
        gateway.kill()
        with suppress(psutil.NoSuchProcess):
            child.kill()
        with suppress(ConnectionError, ssl.SSLError):
            received = connection.sock.recv(100)
    cluster.wait_until_ready()
    assert received == b""


def test_gateway_sends_nothing_before_the_end_of_the_body(cluster, grid, gateway_index):
    """socat forwards no data while it waits for the rest of a TLS record."""
    path, table = f"grids/{grid}/forecasts/{format_interval(9)}", encode_forecast()
    with create_connection(cluster, gateway_index) as connection:
        send_request(cluster, connection, "DELETE", path)
        assert read_status(connection) == 404
        headers = {"Authorization": f"Bearer {cluster.tokens.admin}", "Content-Length": len(table)}
        connection.request("PUT", f"/v1/{path}", headers=headers)
        assert not select.select([connection.sock], [], [], 1)[0]
        connection.send(table)
        assert read_status(connection) == 202
