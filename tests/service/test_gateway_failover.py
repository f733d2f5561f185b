"""When the client leaves a gateway."""

import threading

import httpx
import pytest

from tdopf.api.errors import UnavailableError
from tdopf.api.gateways import GatewayPool
from tdopf.client import Client


def list_timeouts(monkeypatch, gateway_count, call):
    """Return the connection and read timeouts of the first three attempts, with every gateway silent."""
    timeouts = []

    def handle_request(_, request):
        timeouts.append((request.extensions["timeout"]["connect"], request.extensions["timeout"]["read"]))
        raise httpx.ReadTimeout("silent")

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    urls = [f"http://127.0.0.1:{8000 + index}" for index in range(gateway_count)]
    with Client(urls, "token") as client, pytest.raises(UnavailableError):
        call(client)
    return timeouts[:3]


def test_read_of_latest_leaves_only_the_first_gateway_early(monkeypatch):
    assert list_timeouts(monkeypatch, 3, lambda client: client.get_latest("a")) == [(0.5, 0.5), (0.5, 10), (2, 10)]


def test_only_gateway_gets_the_whole_timeout(monkeypatch):
    assert list_timeouts(monkeypatch, 1, lambda client: client.get_latest("a")) == [(2, 10)] * 3


def test_other_requests_get_the_whole_timeout_for_their_reply(monkeypatch):
    assert list_timeouts(monkeypatch, 2, Client.list_grids) == [(0.5, 10), (2, 10), (2, 10)]


@pytest.mark.parametrize(("answers_probes", "expected_port"), [(True, b"8000"), (False, b"8001")])
def test_pending_write_leaves_only_a_gateway_that_fails_a_probe(monkeypatch, answers_probes, expected_port):
    may_respond = threading.Event()

    def handle_request(_, request):
        if request.url.path == "/healthz":
            if not answers_probes:
                raise httpx.ConnectTimeout("silent")
            may_respond.set()
        elif request.url.port == 8000:
            may_respond.wait(request.extensions["timeout"]["read"])
        return httpx.Response(200, text=str(request.url.port))

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    pool = GatewayPool(["http://127.0.0.1:8000", "http://127.0.0.1:8001"], "token", None, 10.0)
    assert pool.send_request("PUT", "/v1/table", httpx.Response.read, body=b"table") == expected_port
    may_respond.set()
    pool.close()


def test_request_also_leaves_a_second_gateway_that_is_lost(monkeypatch):
    may_respond = threading.Event()

    def handle_request(_, request):
        if request.url.port == 8000 or request.url.path == "/healthz":
            raise httpx.ConnectTimeout("silent")
        if request.url.port == 8001:
            may_respond.wait(request.extensions["timeout"]["read"])
        return httpx.Response(200, text=str(request.url.port))

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    pool = GatewayPool([f"http://127.0.0.1:{port}" for port in (8000, 8001, 8002)], "token", None, 10.0)
    assert pool.send_request("GET", "/v1/latest", httpx.Response.read, is_urgent=True) == b"8002"
    may_respond.set()
    pool.close()
