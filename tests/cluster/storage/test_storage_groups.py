import asyncio
import os
from collections import Counter
from contextlib import asynccontextmanager
from unittest import mock

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.schema import Role
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import BULK_CHANNEL, CHECK_WRITABLE, BlobNotFoundError, StorageUnavailableError
from tdopf.cluster.storage.sweep import DigestSet
from tdopf.cluster.storage.writer import rank_groups
from tdopf.cluster.supervisor.config_exchange import check_transition
from tdopf.cluster.supervisor.operations import add_storage_group
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.formats.codec import encode_value
from tdopf.model.errors import InputError
from testbed.cluster import start_cluster, wait_until_async
from tests.cluster.conftest import FREQUENT_REPAIR

pytestmark = pytest.mark.anyio


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("groups"), roles=[Role.STORAGE], settings=FREQUENT_REPAIR) as cluster:
        for _ in range(2):
            cluster.run(add_storage_group)
        yield cluster


@pytest.fixture
def without_hedging(monkeypatch):
    monkeypatch.setattr("tdopf.cluster.storage.writer._HEDGE_SECONDS", 60.0)


def list_holding_groups(cluster, ref):
    """Return the group of each node that has a copy."""
    nodes = cluster.config.get_nodes(Role.STORAGE)
    return [node.storage_group for node in nodes if cluster.get_blob_copy(node.name, ref).exists()]


@asynccontextmanager
async def connect_writer(blobs, writer_index):
    task = asyncio.create_task(blobs.keep_connected(writer_index))
    await asyncio.sleep(0)
    try:
        yield blobs
    finally:
        await cancel_tasks([task])


async def put_as_writer(context, writer_index, data, config=None):
    async with connect_writer(BlobClient(lambda: config or context.config, context.rpc), writer_index) as blobs:
        return await blobs.put_stripe(data, "case")


def list_names(context, *numbers):
    return [node.name for number in numbers for node in context.config.storage_groups[number]]


def plan_hosts(host_count):
    hosts = [layout.parse_host(f"h{index}=127.0.0.{index + 1}") for index in range(host_count)]
    return layout.plan_deployment(hosts, 1, replica_count=3, gateway_port=7380)


def test_writers_of_a_failed_group_spread_evenly_over_the_others():
    rankings = [rank_groups([1, 2, 3, 4], index) for index in range(24)]
    assert all(sorted(ranking) == [1, 2, 3, 4] for ranking in rankings)
    assert list(Counter(tuple(ranking[:2]) for ranking in rankings).values()) == [2] * 12


def test_groups_are_added_on_the_emptiest_hosts_and_keep_their_nodes():
    initial = plan_hosts(6)
    assert b"storage_group" not in encode_value(initial)  # The previous release decodes it.
    config = layout.add_storage_group(initial)
    assert [node.host for node in config.storage_groups[1]] == ["h3", "h4", "h5"]
    check_transition(initial, config)
    check_transition(config, layout.move_node(config, "storage-3", "h0"))
    with pytest.raises(InputError, match="already runs storage-4"):
        layout.move_node(config, "storage-3", "h4")
    with pytest.raises(InputError, match="requires 3 different hosts"):
        layout.add_storage_group(config, ["h1", "h1", "h2"])
    swapped = [replace(config.get_node("storage-0"), storage_group=1), replace(config.nodes[-1], storage_group=0)]
    assert layout.replace_nodes(config, swapped[:1]).find_problems() == ["storage group 1 has 4 nodes; expected 2"]
    for updated in (initial, layout.replace_nodes(config, swapped)):
        with pytest.raises(InputError, match="not removed or renamed"):
            check_transition(config, updated)


async def test_writer_connects_to_its_own_group_before_any_write(context):
    async with connect_writer(context.blobs, 2):
        channels = await wait_until_async(lambda: context.rpc._current_channels)
        assert set(channels) == {(address, BULK_CHANNEL) for address in context.config.get_storage_addresses(2)}


@pytest.mark.usefixtures("without_hedging")
async def test_blobs_are_striped_read_repaired_and_collected_within_their_groups(cluster, context):
    blobs = [os.urandom(1000) for _ in range(3)]
    refs = [await put_as_writer(context, index, data) for index, data in enumerate(blobs)]
    for node in context.config.get_nodes(Role.STORAGE):  # A write that arrives after the cutoff is spared.
        await context.rpc.call(node.address, CHECK_WRITABLE, None, timeout=60, channel=BULK_CHANNEL)
    cluster.stop_node("storage-4")
    cluster.erase_disk("storage-4")
    cluster.start_node("storage-4")
    await wait_until_async(lambda: [list_holding_groups(cluster, ref) for ref in refs] == [[0] * 3, [1] * 3, [2] * 3])
    assert await context.blobs.get_many(refs * 2) == blobs * 2
    assert await context.blobs.get_range(refs[2], 5, 10) == blobs[2][5:15]

    sweep, live_digests = await context.blobs.begin_sweep(0), DigestSet()
    live_digests.add_blobs(refs[:2])
    await sweep.delete_unreferenced(live_digests)
    assert [list_holding_groups(cluster, ref) for ref in refs] == [[0] * 3, [1] * 3, []]
    live_digests.add_blobs(refs)
    assert await sweep.find_missing_digests(live_digests) == {refs[2].digest}
    with pytest.raises(BlobNotFoundError):
        await context.blobs.get(refs[2])


@pytest.mark.usefixtures("without_hedging")
async def test_one_group_per_case_is_a_setting(cluster, context):
    config = layout.merge_settings(context.config, {"storage": {"use_one_group_per_case": True}})
    refs = [await put_as_writer(context, index, os.urandom(100), config) for index in range(2)]
    assert len({group for ref in refs for group in list_holding_groups(cluster, ref)}) == 1


@pytest.mark.parametrize("fault", ["stop_node", "pause_node"])
async def test_write_moves_on_from_groups_without_a_majority(cluster, context, fault):
    for name in ("storage-3", "storage-4", "storage-6", "storage-7"):
        getattr(cluster, fault)(name)
    data = os.urandom(100)
    ref = await put_as_writer(context, 1, data)
    assert list_holding_groups(cluster, ref).count(0) >= 2
    assert await context.blobs.get(ref) == data


@pytest.mark.usefixtures("without_hedging")
async def test_blob_in_an_unknown_or_unreachable_group_is_unavailable_but_not_lost(cluster, context):
    ref = await put_as_writer(context, 2, os.urandom(100))
    names = [node.name for node in context.config.storage_groups[2]]
    stale_config = layout.remove_nodes(context.config, names)
    with pytest.raises(StorageUnavailableError, match="lacks a newer storage group"):
        await BlobClient(lambda: stale_config, context.rpc).get(ref)
    for name in names:
        cluster.stop_node(name)
    with pytest.raises(StorageUnavailableError):
        await context.blobs.get(ref)


@pytest.mark.usefixtures("without_hedging")
async def test_reader_that_knows_a_single_group_does_not_take_a_blob_of_another_for_lost(context):
    ref = await put_as_writer(context, 1, os.urandom(100))
    stale_config = layout.remove_nodes(context.config, list_names(context, 1, 2))
    with pytest.raises(StorageUnavailableError, match="lacks a newer storage group"):
        await BlobClient(lambda: stale_config, context.rpc).get(ref)


@pytest.mark.usefixtures("without_hedging")
async def test_blobs_are_spread_over_pairs_of_groups_and_survive_the_loss_of_any_one(cluster, context):
    blobs = [f"blob {index}".encode() for index in range(30)] + [os.urandom(5_000_000)]
    refs = await context.blobs.put_many(blobs)
    await context.blobs.put_many(blobs)
    await context.blobs.wait_for_mirrors()
    assert {tuple(sorted(set(list_holding_groups(cluster, ref)))) for ref in refs} == {(0, 1), (0, 2), (1, 2)}
    for name in list_names(context, 0):
        cluster.pause_node(name)
    assert await context.blobs.get_many(refs) == blobs
    assert await context.blobs.retain(refs) == []
    await context.blobs.check_writable()


@pytest.mark.usefixtures("without_hedging")
async def test_collection_deletes_a_blob_with_its_mirror(cluster, context):
    ref = await context.blobs.put(os.urandom(100))
    await wait_until_async(lambda: len(list_holding_groups(cluster, ref)) >= 6)
    await (await context.blobs.begin_sweep(0)).delete_unreferenced(DigestSet())
    assert list_holding_groups(cluster, ref) == []


@pytest.mark.usefixtures("without_hedging")
async def test_missing_mirror_is_repaired_from_a_single_surviving_node(cluster, context):
    ref = await put_as_writer(context, 0, os.urandom(100))
    await wait_until_async(lambda: list_holding_groups(cluster, ref) == [0] * 3)
    for name in list_names(context, 0)[:2]:
        cluster.stop_node(name)
    assert await context.blobs.retain([ref]) == [ref]
    assert [await context.blobs.repair_mirrors([ref], mock.AsyncMock()) for _ in range(3)] == [False, False, True]
    assert set(list_holding_groups(cluster, ref)) == {0, 1, 2}


@pytest.mark.usefixtures("without_hedging")
async def test_writer_returns_to_its_group_after_an_outage(cluster, context, monkeypatch):
    async def find_used_groups():
        return set(list_holding_groups(cluster, await context.blobs.put_stripe(os.urandom(100), "case")))

    async def is_group_used():
        return await find_used_groups() == {number}

    monkeypatch.setattr("tdopf.cluster.storage.writer._RETRY_INTERVAL_SECONDS", 0.1)
    [number] = await find_used_groups()
    for name in list_names(context, number):
        cluster.stop_node(name)
    assert not await is_group_used()
    for name in list_names(context, number):
        cluster.start_node(name, wait=False)
    await wait_until_async(is_group_used)


async def test_group_that_missed_a_mark_does_not_answer_until_it_has_heard_from_another(cluster, context):
    def switch_groups(stopped, started):
        for name in list_names(context, *stopped):
            cluster.stop_node(name)
        for name in list_names(context, *started):
            cluster.start_node(name, wait=False)

    async def is_first_group_serving():
        return all((await context.get_node_statuses(context.config.storage_groups[0])).values())

    switch_groups(stopped=[0, 1], started=[])
    await context.blobs.advance_mark("missed", 7)
    cluster.kill_node("storage-8")
    cluster.wait_until_ready("storage-8")
    assert (await context.blobs.read_marks())["missed"] == 7

    switch_groups(stopped=[2], started=[0])
    await wait_until_async(is_first_group_serving)
    await asyncio.sleep(0.5)
    with pytest.raises(StorageUnavailableError, match="not yet merged"):
        await context.blobs.read_marks()

    switch_groups(stopped=[], started=[2])
    cluster.wait_until_ready(*list_names(context, 0))
    switch_groups(stopped=[2], started=[])
    assert (await context.blobs.read_marks())["missed"] == 7
