import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest.mock import Mock

import httpx
import pytest

from tdopf.api.errors import InvalidRequestError, ServiceError, UnavailableError
from tdopf.client import Client


@contextmanager
def run_recording_server():
    """Yield a loopback server's port, and the list of the requests that it has received."""
    requests = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append((self.command, self.headers.get("Authorization")))
            self.send_response(200 if self.command == "GET" else 502)
            self.end_headers()
            self.wfile.write(b"[]")

        do_CONNECT = do_GET  # noqa: N815

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server.server_port, requests
        finally:
            server.shutdown()


@pytest.fixture
def proxy_requests(monkeypatch):
    with run_recording_server() as (port, requests):
        for name in ("http_proxy", "https_proxy", "all_proxy"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{port}")
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        yield requests


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_plain_http_bypasses_the_proxy(proxy_requests, host):
    with run_recording_server() as (port, requests), Client(f"http://{host}:{port}", "secret") as client:
        assert client.list_grids() == []
    assert (requests, proxy_requests) == ([("GET", "Bearer secret")], [])


def test_https_to_another_host_is_tunnelled_without_the_token(proxy_requests):
    with Client("https://gateway.invalid", "secret") as client, pytest.raises(UnavailableError):
        client.list_grids()
    assert set(proxy_requests) == {("CONNECT", None)}


@pytest.mark.parametrize("status_code", [200, 301, 304, 308])
def test_response_of_a_proxy_is_no_success(monkeypatch, status_code):
    def respond(_, request):
        return httpx.Response(status_code, headers={"Location": "https://gateway.invalid"})

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", respond)
    with Client("http://127.0.0.1:8000", "secret") as client:
        for method in (client.delete_grid, client.acknowledge_metadata_loss, client.rotate_token, client.get_latest):
            with pytest.raises(ServiceError, match=str(status_code) if status_code != 200 else "tdopf gateway"):
                method("admin")


def test_unconfirmed_rotation_names_the_token_that_may_be_in_effect(monkeypatch):
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", Mock(side_effect=httpx.ReadTimeout("timed out")))
    with Client("http://127.0.0.1:8000", "secret") as client, pytest.raises(UnavailableError, match="is now admin-"):
        client.rotate_token("admin", overlap_seconds=0)


@pytest.mark.parametrize(
    ("name", "value"), [("all_proxy", "socks://127.0.0.1:1"), ("no_proxy", "fd00::/8"), ("no_proxy", "[::1]")]
)
def test_proxy_variable_that_does_not_apply_is_ignored(proxy_requests, monkeypatch, name, value):
    monkeypatch.setenv(name, value)
    with run_recording_server() as (port, _), Client(f"http://127.0.0.1:{port}", "secret") as client:
        assert client.list_grids() == []


def test_unusable_proxy_is_bad_input_unless_it_is_bypassed(proxy_requests, monkeypatch):
    monkeypatch.setenv("https_proxy", "socks://127.0.0.1:1")
    with pytest.raises(InvalidRequestError, match="https_proxy"):
        Client("https://gateway.invalid", "secret")
    monkeypatch.setenv("no_proxy", "fd00::/8,.invalid")
    Client("https://gateway.invalid", "secret").close()


def test_ca_file_without_a_certificate_is_bad_input():
    with pytest.raises(InvalidRequestError, match="PEM certificate"):
        Client("https://127.0.0.1:8000", "secret", ca_file=__file__)
