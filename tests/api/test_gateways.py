import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from tdopf.api.errors import UnavailableError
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
