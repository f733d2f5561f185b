import asyncio
import socket
from contextlib import aclosing, asynccontextmanager
from types import SimpleNamespace
from unittest import mock

import pytest

from tdopf.cluster.config.schema import Address, Role
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.confirmations import ConfirmationPolicy
from tdopf.cluster.etcd.messages import Compare, Delete, EtcdError, EtcdUnavailableError, Get, Put, get_prefix_end
from testbed.cluster import find_etcd_leader, wait_until_async
from tests.support.simulated_cluster import simulate

pytestmark = pytest.mark.anyio


async def read_until_values(watch, expected):
    async with asyncio.timeout(60):
        async for snapshot in watch:
            if {key: item.value for key, item in snapshot.items()} == expected:
                return


async def test_range_reads(context):
    etcd = context.etcd
    revisions = [await etcd.put(key, key.encode()) for key in ("range/a", "range/b", "range/é", "range0")]
    item = await etcd.get("range/b")
    assert item.value == b"range/b"
    assert item.mod_revision >= revisions[1] > revisions[0]
    assert await etcd.get("range/") is None
    assert [item.key for item in (await etcd.get_prefix("range/")).items] == ["range/a", "range/b", "range/é"]
    first = await etcd.get_range(Get("range/", get_prefix_end("range/"), limit=1))
    assert [(item.key, item.value) for item in first.items] == [("range/a", b"range/a")]
    await etcd.transact([], [Delete("range/", get_prefix_end("range/"))])
    assert [item.key for item in (await etcd.get_prefix("range")).items] == ["range0"]


async def test_transaction_runs_exactly_one_branch(context):
    etcd = context.etcd
    created = await etcd.transact([Compare.create_revision("cas", 0)], [Put("cas", b"5"), Get("cas")], [Get("cas")])
    assert created.succeeded or created.was_retried
    [[item]] = created.reads
    for comparison, expected in (
        (Compare.create_revision("cas", 0), False),
        (Compare.mod_revision("cas", item.mod_revision), True),
        (Compare.mod_revision("cas", item.mod_revision, "GREATER"), False),
        (Compare.value("cas", b"6", "LESS"), True),
        (Compare.value("absent", b"6", "LESS"), False),
    ):
        result = await etcd.transact([comparison], [Get("absent")], [Get("cas")])
        assert (result.succeeded, result.reads) == (expected, [[]] if expected else [[item]])


async def test_reads_of_a_key_that_keeps_changing_never_go_back(context):
    etcd, acknowledged_revisions = context.etcd, [await context.etcd.put("changing", b"", timeout=60)]

    async def write_key():
        for _ in range(100):
            acknowledged_revisions.append(await etcd.put("changing", b"", timeout=60))

    writes = asyncio.gather(*(write_key() for _ in range(4)))
    while not writes.done():
        revision = max(acknowledged_revisions)
        result = await etcd.get_range(Get("changing"), timeout=60)
        assert revision <= result.items[0].mod_revision <= result.revision
        acknowledged_revisions.append(result.items[0].mod_revision)
    await writes


async def test_large_transaction_is_accepted(context):
    await context.etcd.transact([], [Put(f"large/{index}", bytes(1000)) for index in range(2400)], timeout=60)
    assert len((await context.etcd.get_prefix("large/", timeout=60)).items) == 2400


async def test_rejected_request_is_not_reported_as_unavailable(context):
    with pytest.raises(EtcdError, match="lease not found") as failure:
        await context.etcd.put("key", b"", lease=12345)
    assert not isinstance(failure.value, EtcdUnavailableError)


async def test_expired_lease_fences_its_holder(context):
    etcd = context.etcd
    lease = await etcd.grant_lease(2)
    revision = await etcd.put("leader", b"", lease=lease)

    async def is_expired():
        return await etcd.get("leader") is None

    await wait_until_async(is_expired)
    assert not (await etcd.transact([Compare.create_revision("leader", revision)], [Put("fenced", b"")])).succeeded
    assert not await etcd.renew_lease(lease)
    await etcd.revoke_lease(lease)


async def test_held_lease_outlives_its_time_to_live_until_revoked(context):
    lease = await context.etcd.grant_lease(3)
    await context.etcd.put("held", b"", lease=lease)
    holder = asyncio.create_task(context.etcd.hold_lease(lease, 3))
    await asyncio.sleep(4)
    assert (await context.etcd.get("held")).lease == lease
    await context.etcd.revoke_lease(lease)
    await asyncio.wait_for(holder, 60)
    assert await context.etcd.get("held") is None


@asynccontextmanager
async def connect_to_one_member(policy, cluster, context):
    """Yield a client for which two of the three members are silent."""
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        silent_addresses = [Address(*each.getsockname()) for each in (first, second)]
        addresses = [*silent_addresses, context.etcd.endpoints.get_addresses()[0]]
        etcd = EtcdClient(lambda: addresses, cluster.directory.create_tls_context(server_side=False), policy=policy)
        try:
            yield etcd
        finally:
            await etcd.close()


async def test_client_that_reaches_one_member_reads_writes_and_keeps_its_lease(cluster, context):
    async with connect_to_one_member(ConfirmationPolicy.REACHABLE_MEMBERS, cluster, context) as etcd:
        lease = await etcd.grant_lease(3, timeout=30)
        holder = asyncio.create_task(etcd.hold_lease(lease, 3))
        is_absent = Compare.create_revision("reachable", 0)
        await etcd.transact([is_absent], [Put("reachable", b"first", lease)], timeout=30)
        await asyncio.sleep(4)
        result = await etcd.transact([is_absent], [Put("reachable", b"second")], [Get("reachable")], timeout=30)
        assert (result.succeeded, result.reads[0][0].value) == (False, b"first")
        assert (await etcd.get("reachable", timeout=30)).lease == lease
        await etcd.revoke_lease(lease, timeout=30)
        await asyncio.wait_for(holder, 60)


async def test_majority_client_that_reaches_one_member_neither_keeps_nor_gets_a_lease(cluster, context):
    lease = await context.etcd.grant_lease(3, timeout=60)
    await context.etcd.put("minority", b"", lease=lease, timeout=60)
    async with connect_to_one_member(ConfirmationPolicy.MAJORITY, cluster, context) as etcd:
        await asyncio.wait_for(etcd.hold_lease(lease, 3), 30)
        with pytest.raises(EtcdUnavailableError):
            await etcd.grant_lease(3, timeout=1)

    async def is_expired():
        return await context.etcd.get("minority") is None

    await wait_until_async(is_expired)


async def test_requests_continue_while_the_leader_is_paused(cluster, context):
    cluster.pause_node(await find_etcd_leader(context))
    assert await context.etcd.get("after-pause", timeout=60) is None
    await context.etcd.put("after-pause", b"1", timeout=60)
    assert (await context.etcd.get("after-pause", timeout=60)).value == b"1"


async def test_leader_without_a_quorum_answers_no_read(cluster, context):
    leader = await find_etcd_leader(context)
    for name in set(cluster.get_node_names(Role.ETCD)) - {leader}:
        cluster.pause_node(name)
    with pytest.raises(EtcdUnavailableError):
        await context.etcd.get("any", timeout=1.5)


async def test_watch_follows_changes_and_leaves_a_paused_member(cluster, context):
    etcd = context.etcd
    await etcd.put("watch/a", b"1")
    async with aclosing(etcd.watch_prefix("watch/")) as watch:
        assert list(await anext(watch)) == ["watch/a"]
        await etcd.transact([], [Delete("watch/a"), Put("watch/b", bytes(500_000))])
        await read_until_values(watch, {"watch/b": bytes(500_000)})
        watched_address = etcd.endpoints.get_addresses()[0]
        cluster.pause_node(next(node.name for node in cluster.config.nodes if node.address == watched_address))
        await etcd.put("watch/b", b"2", timeout=60)
        await read_until_values(watch, {"watch/b": b"2"})


async def test_requests_leave_no_warning_in_the_log_of_etcd(cluster, context):
    await context.etcd.put("key", b"value", timeout=60)
    assert not any("ignoring common name" in cluster.read_log(name) for name in cluster.get_node_names("etcd"))


@pytest.mark.parametrize("change", [Put("silent/a", b"new"), Put("silent/b", b"new"), Delete("silent/a")])
async def test_watch_whose_own_connection_is_silent_is_restarted(context, monkeypatch, change):
    etcd, stream_count = context.etcd, 0

    async def stream_nothing(*_):
        nonlocal stream_count
        stream_count += 1
        yield await asyncio.Event().wait()

    monkeypatch.setattr(etcd.endpoints, "stream_from_member", stream_nothing)
    await etcd.transact([], [Put("silent/a", b"old"), Delete("silent/b")])
    async with aclosing(etcd.watch_prefix("silent/")) as watch:
        await read_until_values(watch, {"silent/a": b"old"})
        await wait_until_async(lambda: stream_count)
        await etcd.transact([], [change])
        await read_until_values(watch, {item.key: item.value for item in (await etcd.get_prefix("silent/")).items})


@simulate
async def test_watch_is_compared_only_once_another_read_shows_a_new_revision():
    etcd, revision, comparison_count = EtcdClient(list, None), 1, 0

    async def send_read(comparisons, *_):
        nonlocal comparison_count
        comparison_count += bool(comparisons)
        return SimpleNamespace(revision=revision, counts=[revision - 1], reads=[[]])

    async def read_other_key(seconds):
        for _ in range(seconds):
            await etcd.get_range(Get("other"))
            await asyncio.sleep(1)

    with mock.patch.object(etcd._transactions, "send_read", send_read):
        comparison = asyncio.create_task(etcd._wait_for_missed_change("silent/", {}))
        await read_other_key(60)
        assert (comparison_count, comparison.done()) == (1, False)
        revision += 1
        await read_other_key(5)
        assert comparison.done()
