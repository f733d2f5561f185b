"""The load that a client puts on slow members, which are loopback servers here."""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack

import pytest
from aiohttp import web

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd import admission
from tdopf.cluster.etcd.admission import CONCURRENCY, RequestQueue, TrafficClass
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import EtcdOverloadedError, EtcdUnavailableError, Put
from testbed.cluster import wait_until_async

pytestmark = pytest.mark.anyio

ORDINARY_CONCURRENCY = CONCURRENCY[TrafficClass.ORDINARY]


class SlowMembers:
    """Holds every write of the value ``slow`` until ``is_released`` is set, and answers any other request at once."""

    def __init__(self):
        self.addresses = []
        self.connections = set()
        self.request_counts = Counter()
        self.is_released = asyncio.Event()

    async def answer_request(self, request):
        self.connections.add(request.transport)
        body = await request.json()
        is_slow = body.get("success") == [Put("key", b"slow").to_json()]
        self.request_counts["slow" if is_slow else "other"] += 1
        if is_slow:
            await self.is_released.wait()
        responses = [{"response_range": {}} for _ in body.get("success", ())]
        return web.json_response({"header": {"revision": "1"}, "TTL": "2", "succeeded": True, "responses": responses})


@pytest.fixture
def members():
    return SlowMembers()


@pytest.fixture
async def etcd(members, create_identity):
    directory = create_identity("cluster")
    application = web.Application()
    application.router.add_post("/{path:.*}", members.answer_request)
    async with AsyncExitStack() as cleanup:
        runner = web.AppRunner(application, shutdown_timeout=0.1)
        await runner.setup()
        cleanup.push_async_callback(runner.cleanup)
        for _ in range(3):
            await web.TCPSite(
                runner, "127.0.0.1", 0, ssl_context=directory.create_tls_context(server_side=True)
            ).start()
        addresses = [Address(*address) for address in runner.addresses]
        client = EtcdClient(lambda: addresses, directory.create_tls_context(server_side=False))
        cleanup.push_async_callback(client.close)
        yield client


def start_slow_writes(etcd, count):
    return asyncio.gather(*(etcd.put("key", b"slow", timeout=60) for _ in range(count)), return_exceptions=True)


async def test_slow_members_receive_a_bounded_load_whatever_the_backlog(etcd, members):
    writes = start_slow_writes(etcd, 500)
    await asyncio.sleep(1.5)  # Past both hedges and the first resend.
    assert members.request_counts["slow"] <= 3 * 2 * ORDINARY_CONCURRENCY
    members.is_released.set()
    assert await writes == [1] * 500
    assert len(members.connections) <= 3 * 2 * ORDINARY_CONCURRENCY


async def test_leases_reads_and_priority_writes_pass_a_full_queue(etcd, members, monkeypatch):
    monkeypatch.setattr(admission, "MAX_QUEUE_LENGTH", 100)
    writes = start_slow_writes(etcd, 100)
    await asyncio.sleep(0)
    with pytest.raises(EtcdOverloadedError):
        await etcd.put("key", b"")
    assert await etcd.renew_lease(1)
    assert await etcd.get("key") is None
    assert (await etcd.transact([], [Put("key", b"")], traffic_class=TrafficClass.PRIORITY)).succeeded
    members.is_released.set()
    assert await writes == [1] * 100


async def test_connection_survives_a_request_that_timed_out(etcd, members):
    await etcd.put("key", b"")
    with pytest.raises(EtcdUnavailableError):
        await etcd.put("key", b"slow", timeout=0.2)
    response_times = dict(etcd.endpoints.response_times)
    members.is_released.set()

    async def has_answered():
        return etcd.endpoints.response_times != response_times

    await wait_until_async(has_answered, 10)
    assert not any(connection.is_closing() for connection in members.connections)


async def test_concurrent_reads_share_requests(etcd, members):
    assert await asyncio.gather(*(etcd.get(f"key{index % 200}") for index in range(2000))) == [None] * 2000
    assert members.request_counts["other"] <= 6  # One batch, with its hedges on a slow machine.


def test_hedge_budget_allows_a_burst_and_then_a_fixed_rate():
    queue, now = RequestQueue(concurrency=4), 1e9
    assert sum(queue.take_hedge_token(now) for _ in range(100)) == 8
    assert sum(queue.take_hedge_token(now + 0.55) for _ in range(100)) == 5
