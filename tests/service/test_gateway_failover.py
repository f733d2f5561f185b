"""Which timeouts the client gives each gateway."""

import httpx
import pytest

from tdopf.api.errors import UnavailableError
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
