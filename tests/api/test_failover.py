"""When the client leaves a gateway. A pending request here ends only with its test, so no timeout can be the cause."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from tdopf.api import failover, gateways
from tdopf.api.errors import UnavailableError
from tdopf.api.types import REQUEST_ID_HEADER
from testbed.cluster import wait_until

TRANSPORT_ERRORS = {"stopped": httpx.ConnectError, "timed out": httpx.ReadTimeout}


class SimulatedGateways:
    """The port of each gateway is 8000 plus its index in ``states``."""

    def __init__(self, states):
        self.states = states
        self.may_respond = threading.Event()
        self.requests, self.cancelled_ids, self.probe_counts = [], [], Counter()
        urls = [f"http://127.0.0.1:{8000 + index}" for index in range(len(states))]
        self.pool = gateways.GatewayPool(urls, "token", None, 10.0)

    def handle_request(self, request):
        index, is_probe = request.url.port - 8000, request.url.path == "/readyz"
        state = self.states[index]
        if is_probe:
            self.probe_counts[index] += 1
        elif request.method == "DELETE":
            self.cancelled_ids.append(request.url.path.removeprefix("/v1/requests/"))
        else:
            self.requests.append(request)
        if state == "silent" or (state in ("isolated", "busy") and not is_probe):
            assert self.may_respond.wait(60)
        if state in TRANSPORT_ERRORS:
            raise TRANSPORT_ERRORS[state](state)
        if is_probe:
            return httpx.Response(503 if state in ("isolated", "read-only") else 200)
        return httpx.Response({"refusing": 429, "failing": 503}.get(state, 200), text=str(index))

    def send_request(self, **options):
        return int(self.pool.send_request("PUT", "/v1/table", httpx.Response.read, body=b"table", **options))

    def list_attempts(self):
        return [request.url.port - 8000 for request in self.requests]


@pytest.fixture
def simulate_gateways(monkeypatch, request):
    def create_gateways(*states):
        simulated = SimulatedGateways(states)
        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", staticmethod(simulated.handle_request))
        request.addfinalizer(simulated.pool.close)
        request.addfinalizer(simulated.may_respond.set)
        return simulated

    return create_gateways


@pytest.mark.parametrize(
    "states",
    [("silent", "ready"), ("isolated", "ready"), ("silent", "isolated", "silent", "ready"), ("silent", "read-only")],
)
def test_request_moves_directly_to_a_better_gateway_and_stays_there(simulate_gateways, states):
    simulated, last_index = simulate_gateways(*states), len(states) - 1
    assert [simulated.send_request() for _ in range(2)] == [last_index] * 2
    assert simulated.list_attempts() == [0, last_index, last_index]


def test_repeated_long_poll_waits_only_for_the_remaining_time(simulate_gateways):
    simulated = simulate_gateways("silent", "ready")
    simulated.send_request(wait_seconds=30)
    first_wait, second_wait = (float(request.url.params["wait"]) for request in simulated.requests)
    assert 30 >= first_wait > second_wait


@pytest.mark.parametrize("states", [("busy", "ready"), ("silent", "silent"), ("isolated", "isolated")])
def test_overload_repeats_no_request(simulate_gateways, states):
    simulated = simulate_gateways(*states)
    with ThreadPoolExecutor(20) as executor:
        calls = [executor.submit(simulated.send_request) for _ in range(20)]
        time.sleep(1.5)
        probe_count = wait_until(simulated.probe_counts.total)
        attempts = simulated.list_attempts()
        simulated.may_respond.set()
    assert all(call.result() in (0, 1) for call in calls)
    assert attempts == [0] * 20
    assert probe_count <= 2 or states[0] != "silent"


def test_first_attempt_still_counts_when_the_other_gateway_refuses(simulate_gateways):
    simulated = simulate_gateways("isolated", "refusing")
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(simulated.send_request)
        wait_until(lambda: simulated.list_attempts() == [0, 1, 1, 1])
        simulated.may_respond.set()
    assert call.result() == 0


def test_request_fails_after_three_passes(simulate_gateways):
    simulated = simulate_gateways("refusing", "refusing")
    with pytest.raises(UnavailableError) as raised:
        simulated.send_request()
    assert (raised.value.status_code, simulated.list_attempts()) == (429, [0, 1] * 3)


@pytest.mark.parametrize(
    ("state", "is_cancelled"),
    [
        ("silent", True),
        ("timed out", True),
        ("failing", True),
        ("ready", False),
        ("refusing", False),
        ("stopped", False),
    ],
)
def test_only_a_write_with_an_unanswered_attempt_is_cancelled(simulate_gateways, state, is_cancelled):
    simulated = simulate_gateways(state, "ready")
    simulated.send_request()
    [request_id] = {request.headers[REQUEST_ID_HEADER] for request in simulated.requests}
    assert simulated.cancelled_ids == [request_id] * is_cancelled


def test_every_failed_write_is_cancelled_before_the_next_write(simulate_gateways, monkeypatch):
    monkeypatch.setattr(failover, "_RETRY_DELAYS_SECONDS", (0.0,))
    simulated = simulate_gateways("timed out")
    for _ in range(20):
        with pytest.raises(UnavailableError):
            simulated.send_request()
    simulated.states, simulated.cancelled_ids = ["ready"], []
    failed_ids = [request.headers[REQUEST_ID_HEADER] for request in simulated.requests]
    cancelled_ids = simulated.pool.send_request("PUT", "/v1/table", lambda _: list(simulated.cancelled_ids))
    simulated.send_request()
    assert sorted(cancelled_ids) == sorted(simulated.cancelled_ids) == sorted(failed_ids)


@pytest.mark.parametrize("states", [("refusing", "failing"), ("failing", "refusing")])
def test_full_queue_is_reported_beside_a_gateway_without_a_quorum(simulate_gateways, states):
    with pytest.raises(UnavailableError) as error:
        simulate_gateways(*states).send_request()
    assert error.value.status_code == 429
