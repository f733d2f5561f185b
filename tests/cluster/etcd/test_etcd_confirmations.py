"""When a client accepts the answer of fewer than a majority of the members, which are loopback servers here."""

import asyncio
import time
from contextlib import AsyncExitStack, nullcontext
from dataclasses import dataclass

import pytest
from aiohttp import web

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, EtcdUnavailableError, Get, Put, encode_bytes
from testbed.cluster import wait_until_async

pytestmark = pytest.mark.anyio


@dataclass
class MockMember:
    value: str = "current"
    has_leader: bool = True
    read_delay_seconds: float = 0.0  # For reads of ``key`` only.
    round_trip_seconds: float = 0.0
    read_count: int = 0
    write_count: int = 0
    applied_value: str | None = None  # The answer to a serializable read, if the member lags.

    async def answer_request(self, request):
        body = await request.json()
        await asyncio.sleep(self.round_trip_seconds)
        self.write_count += any("request_range" not in each for each in (*body["success"], *body.get("failure", ())))
        is_serializable = body["success"][0].get("request_range", {}).get("serializable")
        value = (is_serializable and self.applied_value) or self.value
        if body["success"] in ([Get("key").to_json()], [Get("key", revision=1).to_json()]):
            self.read_count += 1
            await asyncio.sleep(self.read_delay_seconds)
        if not self.has_leader:
            return web.json_response({"code": 14, "message": "etcdserver: no leader"})
        item = {"key": encode_bytes("key"), "value": encode_bytes(value), "create_revision": 1, "mod_revision": 1}
        responses = [{"response_range": {"kvs": [item]}}]
        return web.json_response({"header": {"revision": "1"}, "succeeded": True, "responses": responses})


@pytest.fixture
def members(request):
    return [MockMember() for _ in range(getattr(request, "param", 3))]


@pytest.fixture
async def etcd(members, create_identity):
    directory, addresses = create_identity("cluster"), []
    async with AsyncExitStack() as cleanup:
        for member in members:
            application = web.Application()
            application.router.add_post("/{path:.*}", member.answer_request)
            runner = web.AppRunner(application, shutdown_timeout=0.1)
            await runner.setup()
            cleanup.push_async_callback(runner.cleanup)
            tls_context = directory.create_tls_context(server_side=True)
            await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=tls_context).start()
            addresses.append(Address(*runner.addresses[0]))
        client = EtcdClient(lambda: addresses, directory.create_tls_context(server_side=False))
        cleanup.push_async_callback(client.close)
        yield client


async def read_value(etcd, timeout=60):
    return (await etcd.get("key", timeout=timeout)).value.decode()


def set_has_leader(members, has_leader):
    for member in members:
        member.has_leader = has_leader


async def test_reads_skip_unreachable_members_until_they_answer_a_probe(etcd, members):
    set_has_leader(members[1:], False)
    assert await read_value(etcd) == "current"
    for member in members[1:]:
        member.read_count = 0
    for _ in range(20):
        assert await read_value(etcd) == "current"
    assert sum(member.read_count for member in members[1:]) < 20  # A loaded machine causes some hedges.

    set_has_leader(members, True)
    await wait_until_async(lambda: len(etcd.endpoints.transaction_times) == len(members))
    members[0].value = "stale"
    assert await read_value(etcd) == "current"


async def test_slow_responses_make_no_member_unreachable(etcd, members):
    members[0].value = "stale"
    members[1].read_delay_seconds = members[2].read_delay_seconds = 2.0
    assert await read_value(etcd) == "current"


async def test_slow_reads_are_not_sent_through_the_log(etcd, members):
    for member in members:
        member.read_delay_seconds = 1.0
    assert await read_value(etcd) == "current"
    assert [member.write_count for member in members] == [0, 0, 0]


async def test_unanimous_members_answer_without_a_linearizable_read(etcd, members):
    for member in members:
        member.read_delay_seconds = 3600.0
    assert (await etcd.get("key")).value == b"current"


@pytest.mark.parametrize("is_current_member_reachable", [True, False])
async def test_lagging_majority_answers_no_read_from_its_applied_state(etcd, members, is_current_member_reachable):
    members[0].applied_value = members[1].applied_value = "stale"
    members[2].has_leader = is_current_member_reachable
    for member in members:
        member.read_delay_seconds = 0.3
    assert (await etcd.get("key")).value == b"current"


@pytest.mark.parametrize(("applied_count", "is_confirmed"), [(2, True), (1, False)])
async def test_write_is_confirmed_by_a_majority_that_has_applied_it(etcd, members, applied_count, is_confirmed):
    for index, member in enumerate(members):
        member.read_delay_seconds, member.applied_value = 3600.0, None if index < applied_count else f"stale-{index}"
    write = etcd.transact([Compare.mod_revision("key", 0)], [Put("key", b"current")], timeout=60 if is_confirmed else 1)
    with nullcontext() if is_confirmed else pytest.raises(EtcdUnavailableError):
        assert (await write).succeeded


async def test_member_that_contradicts_a_majority_is_recorded(etcd, members):
    addresses, members[0].value = etcd.endpoints.get_addresses(), "stale"
    assert await read_value(etcd) == "current"
    assert etcd.divergent_members == {addresses[0]}


async def test_election_makes_no_member_unreachable(etcd, members):
    members[0].value = "stale"
    set_has_leader(members[1:], False)
    read = asyncio.create_task(read_value(etcd))
    await wait_until_async(lambda: etcd.endpoints.transaction_times)
    members[0].has_leader = False
    await asyncio.sleep(2)
    set_has_leader(members, True)
    assert await read == "current"


async def test_stalls_of_the_client_make_no_member_unreachable(etcd, members):
    members[0].value = "stale"
    set_has_leader(members[1:], False)
    read = asyncio.create_task(read_value(etcd))
    for _ in range(8):
        await asyncio.sleep(0.05)
        time.sleep(0.5)
    set_has_leader(members, True)
    assert await read == "current"


@pytest.mark.parametrize("members", [3, 5], indirect=True)
async def test_two_reachable_members_must_agree(etcd, members):
    set_has_leader(members[2:], False)
    assert await read_value(etcd) == "current"
    members[0].value = "stale"
    with pytest.raises(EtcdUnavailableError):
        await read_value(etcd, timeout=3)


async def test_only_reachable_member_serves_no_stale_record(etcd, members, monkeypatch):
    # The supervisor reaches the same members as the process.
    monkeypatch.setattr(etcd._transactions, "_forward_read", lambda _, read: etcd.answer_forwarded_read(read))
    members[0].value = "stale"
    set_has_leader(members[1:], False)
    with pytest.raises(EtcdUnavailableError):
        await read_value(etcd)


async def test_distant_members_get_no_linearizable_read_while_they_are_unanimous(etcd, members):
    for member in members:
        member.round_trip_seconds, member.read_delay_seconds = 0.05, 3600.0

    async def is_read_without_leader():
        counts = [member.read_count for member in members]
        assert (await etcd.get("key")).value == b"current"
        return counts == [member.read_count for member in members] and etcd.endpoints.get_round_trip() >= 0.05

    await wait_until_async(is_read_without_leader)
