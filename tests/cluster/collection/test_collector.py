"""Collections against real etcd members and storage nodes."""

import asyncio
import re
import signal
import time
from functools import partial
from unittest.mock import AsyncMock

import pytest
from msgspec import json

from tdopf.cluster.catalog import keys, transitions
from tdopf.cluster.catalog.archive import decode_root
from tdopf.cluster.catalog.case_sweep import CaseSweep
from tdopf.cluster.collection import collector, schedule
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.collection.report import CollectionReport, CollectionStatus, read_collection_status
from tdopf.cluster.collection.schedule import collect_garbage_if_due, is_collection_due
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd import endpoints
from tdopf.cluster.etcd.messages import Delete, EtcdUnavailableError, KeyValue, encode_bytes
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, UNBOUNDED_RANGE
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import (
    LIST_BUCKET,
    READ_CLOCK,
    SWEEP_BUCKET,
    StorageUnavailableError,
    SweepRequest,
    get_bucket,
)
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK
from testbed.cluster import wait_until_async
from testbed.stored_blobs import flip_bit
from tests.cluster.catalog.test_catalog import publish_history, use_small_archive_pages

pytestmark = pytest.mark.anyio


def list_copies(cluster, ref):
    return [copy for name in cluster.get_node_names("storage") if (copy := cluster.get_blob_copy(name, ref)).exists()]


async def call_storage_nodes(cluster, context, method, request):
    nodes = cluster.config.get_nodes(Role.STORAGE)
    return await asyncio.gather(*(context.rpc.call(node.address, method, request, timeout=60) for node in nodes))


async def count_indexed_copies(cluster, context, ref):
    listings = await call_storage_nodes(cluster, context, LIST_BUCKET, get_bucket(ref.digest))
    return sum(ref in listing for listing in listings)


async def wait_for_copies(cluster, ref):
    """A copy is in its segment file before its fsync, but a sweep deletes only those that are indexed, after it."""

    async def is_replicated():
        return await count_indexed_copies(cluster, context, ref) == len(list_copies(cluster, ref)) == 3

    async with cluster.connect() as context:
        await wait_until_async(is_replicated)
    return list_copies(cluster, ref)


async def lose_blob(cluster, context, ref):
    """Delete every copy of ``ref``, and nothing else. Repairs are paused, since they would restore the first copy."""
    await wait_for_copies(cluster, ref)
    await call_storage_nodes(cluster, context, PAUSE_BACKGROUND_WORK, 60.0)
    bucket = get_bucket(ref.digest)
    for node in cluster.config.get_nodes(Role.STORAGE):
        call = partial(context.rpc.call, node.address, timeout=60)
        others = {other.digest for other in await call(LIST_BUCKET, bucket) if other != ref}
        await call(SWEEP_BUCKET, SweepRequest(bucket, others, await call(READ_CLOCK, None)))
    await call_storage_nodes(cluster, context, PAUSE_BACKGROUND_WORK, 0.0)
    assert await count_indexed_copies(cluster, context, ref) == 0


def damage_member(monkeypatch, member, rewrite_value):
    """Have ``member`` return ``rewrite_value(item)`` for each key, and omit the key if that is None."""
    decode_response = endpoints._decode_response

    def decode_damaged_response(address, data):
        response = decode_response(address, data)
        for result in response.get("responses", ()) if address == member.address else ():
            items = result.get("response_range", {}).get("kvs", [])
            pairs = [(item, rewrite_value(KeyValue.from_json(item))) for item in items]
            items[:] = [item | {"value": encode_bytes(value)} for item, value in pairs if value is not None]
        return response

    monkeypatch.setattr(endpoints, "_decode_response", decode_damaged_response)


@pytest.mark.parametrize("damage", ["digest", "policy", "missing case", "missing grid", "syntax"])
async def test_one_damaged_member_neither_deletes_nor_archives_a_wrong_value(cluster, grid, monkeypatch, damage):
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1000.0)
    cases = await publish_history(grid, range(4))
    rewrite_value = {
        "digest": lambda item: item.value.replace(cases[0].tables.digest.encode(), b"0" * 64),
        "policy": lambda item: item.value.replace(b":1000.0", b":0.0001"),
        "missing case": lambda item: None if item.key == keys.format_list_key(cases[0]) else item.value,
        "missing grid": lambda item: None if item.key == keys.GRIDS + grid.name else item.value,
        "syntax": lambda item: item.value[1:],
    }[damage]
    with monkeypatch.context() as patch, use_small_archive_pages():
        damage_member(patch, cluster.config.get_node("etcd-0"), rewrite_value)  # A new client asks this one first.
        report = await collect_garbage(grid.context, 0.0)
    assert (report.divergent_members, report.lost_blob_counts) == (("etcd-0",), {})
    for case in cases:
        assert await grid.reload_case(case) == case
        assert await grid.create_catalog().read_result_file(case, "summary.json") == b"tables"


async def test_flipped_bit_in_the_database_file_of_one_member_deletes_no_result(cluster, grid):
    case, *_ = await publish_history(grid, range(2))
    copies = await wait_for_copies(cluster, case.tables)
    path = cluster.directory.get_node_directory("etcd-0") / "data/member/snap/db"
    digest = case.tables.digest.encode()

    async def is_damage_found():
        for match in re.finditer(digest, path.read_bytes()):
            flip_bit(path, match.start() + re.search(rb"\d", digest).start())
        await grid.etcd.put("unrelated", b"")  # etcd reads from a buffer until the write after its next flush.
        return (await collect_garbage(grid.context, 0.0)).divergent_members == ("etcd-0",)

    try:
        await wait_until_async(is_damage_found)
    finally:
        cluster.stop_node("etcd-0")
        cluster.erase_disk("etcd-0")
        cluster.start_node("etcd-0")
    assert all(copy.exists() for copy in copies)
    assert await grid.create_catalog().read_result_file(await grid.reload_case(case), "summary.json") == b"tables"


async def test_record_from_a_damaged_member_is_neither_served_nor_written_back(cluster, grid, monkeypatch):
    case = await grid.publish_case(await grid.submit_case(0))
    members = map(cluster.config.get_node, cluster.get_node_names("etcd"))
    [preferred] = (member for member in members if member.address == grid.etcd.endpoints.get_addresses()[0])
    with monkeypatch.context() as patch:
        damage_member(patch, preferred, lambda item: item.value.replace(case.tables.digest.encode(), b"0" * 64))
        assert await grid.reload_case(case) == case
        assert await grid.catalog.store.read_cases(grid.id, studies=False, before=None, limit=1) == [case]
        await grid.catalog.update_policy(grid.name, interval_seconds=60.0)
    assert (await grid.catalog.store.read_grid(grid.name)).record.latest.case == case


async def test_nothing_is_deleted_unless_a_majority_agrees(cluster, grid, monkeypatch):
    copies = await wait_for_copies(cluster, await grid.put_text("unreferenced"))
    with monkeypatch.context() as patch, pytest.raises(EtcdUnavailableError, match="fewer than 2 of 3"):
        damage_member(patch, cluster.config.get_node("etcd-0"), lambda item: None)
        damage_member(patch, cluster.config.get_node("etcd-1"), lambda item: item.value + b" ")
        await collect_garbage(grid.context, 0.0)
    assert all(copy.exists() for copy in copies)


@pytest.mark.parametrize("field", ["result", "tables", "model"])
async def test_lost_blob_is_reported_and_does_not_stop_the_collection(cluster, grid, field):
    old, *_, latest = await publish_history(grid, range(2))
    (nodes,) = (await grid.catalog.read_result_manifest(old)).files["nodes.parquet"].blobs
    named = await wait_for_copies(cluster, nodes)
    named += await wait_for_copies(cluster, (await grid.catalog.read_model_manifest(old.model)).header)
    await lose_blob(cluster, grid.context, old.model.manifest if field == "model" else getattr(old, field))
    first_report = await collect_garbage(grid.context, 0.0)
    assert (first_report.lost_blob_counts, first_report.error) == ({grid.name: 1}, None)
    # A lost manifest may have named any blob that is older than the loss.
    unreferenced = await wait_for_copies(cluster, await grid.put_text("unreferenced"))
    report = await collect_garbage(grid.context, 0.0)
    assert report.lost_blob_counts == {grid.name: 1}
    assert not any(copy.exists() for copy in unreferenced)
    assert all(copy.exists() for copy in named)
    assert await grid.catalog.read_result_file(latest, "nodes.parquet") == b"desno"


async def test_results_under_a_lost_archive_index_are_kept_until_they_expire(cluster, grid):
    oldest, *_, recent = await publish_history(grid, range(4))
    with use_small_archive_pages():
        await collect_garbage(grid.context, 0.0)
    await lose_blob(cluster, grid.context, decode_root(await grid.etcd.get(keys.ARCHIVES + grid.name)).index)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1000.0)
    for _ in range(2):
        assert (await collect_garbage(grid.context, 0.0)).lost_blob_counts == {grid.name: 1}
    assert list_copies(cluster, oldest.tables) and list_copies(cluster, recent.tables)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    await collect_garbage(grid.context, 0.0)
    assert not list_copies(cluster, oldest.tables) and not list_copies(cluster, recent.tables)


async def test_results_that_expire_in_the_collection_that_finds_a_loss_are_deleted(cluster, grid):
    old, *_ = await publish_history(grid, range(2))
    (nodes,) = (await grid.catalog.read_result_manifest(old)).files["nodes.parquet"].blobs
    copies = await wait_for_copies(cluster, nodes) + await wait_for_copies(cluster, old.tables)
    await lose_blob(cluster, grid.context, old.model.manifest)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    await collect_garbage(grid.context, 0.0)
    assert not any(copy.exists() for copy in copies)


async def test_lost_blob_stays_reported_while_a_storage_node_is_down(cluster, grid):
    old, *_ = await publish_history(grid, range(2))
    await lose_blob(cluster, grid.context, old.tables)
    await grid.etcd.put(keys.COLLECTION_REPORT, json.encode(await collect_garbage(grid.context, 0.0)))
    cluster.stop_node("storage-2")
    assert (await collect_garbage(grid.context, 0.0)).lost_blob_counts == {grid.name: 1}


async def test_study_that_ended_after_the_latest_forecast_is_deleted_when_it_expires(cluster, grid):
    await publish_history(grid, [0])
    study = await grid.publish_case(await grid.submit_case(1, accept=grid.catalog.accept_study))
    copies = await wait_for_copies(cluster, study.tables)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    await collect_garbage(grid.context, 0.0)
    assert not any(copy.exists() for copy in copies)


async def test_results_are_deleted_although_no_archive_page_can_be_written(cluster, grid, monkeypatch):
    oldest, *_ = await publish_history(grid, range(4))
    copies = await wait_for_copies(cluster, oldest.tables)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    monkeypatch.setattr(BlobClient, "put_using_reserve", AsyncMock(side_effect=StorageUnavailableError("disk is full")))
    with use_small_archive_pages():
        assert "could not be updated: disk is full" in (await collect_garbage(grid.context, 0.0)).error
    assert not any(copy.exists() for copy in copies)


async def test_archive_that_a_concurrent_collection_replaces_is_not_lost(grid, monkeypatch):
    cases, read_snapshots = await publish_history(grid, range(4)), collector.read_grid_snapshots

    async def read_then_collect(*arguments):
        snapshots = await read_snapshots(*arguments)
        monkeypatch.undo()
        await publish_history(grid, [9])
        await collect_garbage(grid.context, 0.0)
        return snapshots

    monkeypatch.setattr(collector, "read_grid_snapshots", read_then_collect)
    with use_small_archive_pages():
        report = await collect_garbage(grid.context, 0.0)
    assert (report.error, report.lost_blob_counts) == (None, {})
    assert await grid.blobs.retain(case.tables for case in cases) == []


async def test_one_of_several_nodes_collects_when_it_is_due_although_there_is_no_grid(cluster, context):
    async def count_collections(interval_seconds, grace_seconds):
        async with NodeContext(cluster.directory, "storage-0") as node:
            await asyncio.gather(*(collect_garbage_if_due(node, interval_seconds, grace_seconds) for _ in range(3)))
        return (await context.etcd.get(keys.LAST_COLLECTION)).version - initial.version

    await context.etcd.put(keys.LAST_COLLECTION, json.encode(time.time() - 7200))
    initial, garbage = await context.etcd.get(keys.LAST_COLLECTION), await context.blobs.put(b"of a deleted grid")
    await wait_for_copies(cluster, garbage)
    assert await count_collections(86400, 0.0) == await count_collections(3600, 86400) == 0
    assert await count_collections(3600, 0.0) == 1
    assert not list_copies(cluster, garbage)
    assert list((await read_collection_status(context.etcd)).find_problems()) == []


@pytest.mark.parametrize("is_archived", [False, True])
async def test_screening_that_is_committed_during_a_collection_is_kept(grid, monkeypatch, is_archived):
    async def attach_then_commit(*arguments):
        await grid.apply_transition(transitions.attach_contingencies, case_id=case.case_id, report=report)
        await commit(*arguments)

    case, report, commit = await grid.submit_case(0), await grid.put_text("report"), CaseSweep._commit
    with monkeypatch.context() as patch:  # A collection rewrites a case that ended without an upper bound of the time.
        patch.setattr(CLUSTER_CLOCK, "get_bounds", lambda: UNBOUNDED_RANGE)
        await grid.publish_case(case)
    for minute in range(1, 4 * is_archived):
        await grid.submit_case(minute)
    monkeypatch.setattr(CaseSweep, "_commit", attach_then_commit)
    with use_small_archive_pages():
        await collect_garbage(grid.context, 600.0)
    await grid.apply_transition(transitions.attach_contingencies, case_id=case.case_id, report=report)
    await grid.publish_case(await grid.submit_case(9))
    assert (await grid.reload_case(case)).contingencies == report


async def test_failed_collection_is_first_repeated_by_another_node(cluster, context, monkeypatch):
    async def is_collection_started(node_name, elapsed_seconds):
        monkeypatch.setattr(CLUSTER_CLOCK, "get_time", lambda: start_time + elapsed_seconds)
        run_process.reset_mock()
        async with NodeContext(cluster.directory, node_name) as node:
            await collect_garbage_if_due(node, 21_600, 0.0)
        return run_process.called

    start_time, run_process = time.time() + 86_400, AsyncMock(return_value="no majority is reachable")
    monkeypatch.setattr(schedule, "_run_process", run_process)
    polls = [("storage-0", 0), ("storage-0", 601), ("storage-1", 650), ("storage-1", 1400)]
    assert [await is_collection_started(*poll) for poll in polls] == [True, False, True, True]
    await context.etcd.transact([], [Delete(keys.COLLECTION_REPORT)])


def test_failed_collection_is_a_problem_and_is_repeated_before_the_interval_ends():
    status = CollectionStatus(1000.0, CollectionReport(attempted_at=50_000.0, error="no quorum"))
    assert list(status.find_problems()) == ["garbage collection failed: no quorum"]
    assert [is_collection_due(status, 21_600, now) for now in (50_599, 50_600)] == [False, True]


async def test_collection_whose_process_is_paused_ends_with_an_error(cluster, context, monkeypatch):
    async def start_paused_process(*arguments, **options):
        child = await start_process(*arguments, **options)
        child.send_signal(signal.SIGSTOP)
        return child

    start_process = asyncio.create_subprocess_exec
    monkeypatch.setattr(asyncio, "create_subprocess_exec", start_paused_process)
    monkeypatch.setattr("tdopf.cluster.runtime.process.ACTIVITY_POLL_SECONDS", 0.01)
    async with NodeContext(cluster.directory, "storage-0") as node, asyncio.timeout(60):
        await collect_garbage_if_due(node, 0.0, 0.0)
    assert "exited with status -9" in (await read_collection_status(context.etcd)).report.error
    await context.etcd.transact([], [Delete(keys.COLLECTION_REPORT)])
