"""A move never leaves a replica's data on less than a majority."""

import os
import shutil

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.storage.messages import WRITE_BLOB, WriteRequest
from tdopf.cluster.supervisor import operations, replica_moves
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.messages import REQUEST_VOTE, ClusterError, VoteRequest
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import create_loopback_host, start_deployment

pytestmark = pytest.mark.anyio


@pytest.fixture
def cluster(tmp_path):
    settings = {"storage": {"repair_interval_seconds": 3600}}
    with start_deployment(tmp_path, "abcde", 0, INFRASTRUCTURE_ROLES, settings, replica_count=3) as deployment:
        yield deployment


async def test_move_is_refused_without_a_ready_majority_or_a_reachable_target(cluster, context, monkeypatch):
    await operations.add_host(context, create_loopback_host("f"), 0)
    initial = context.config
    for role in INFRASTRUCTURE_ROLES:
        monkeypatch.setattr(replica_moves, "_READY_TIMEOUT_SECONDS", 3.0)
        with pytest.raises(ClusterError, match="supervisor of host f is not reachable"):
            await operations.move_node(context, f"{role}-0", "f")
        cluster.stop_node(f"{role}-1")
        monkeypatch.setattr(replica_moves, "_READY_TIMEOUT_SECONDS", 0.0)
        with pytest.raises(ClusterError, match=f"{role}-0 was not moved.*not ready: .*{role}-1"):
            await operations.move_node(context, f"{role}-0", "d")
    assert cluster.get_host("a").config == initial

    cluster.stop_node("storage-0")
    await operations.move_node(context, "storage-0", "d", accepts_data_loss=True)
    assert cluster.get_host("a").config.get_node("storage-0").host == "d"


async def test_accepting_data_loss_does_not_carry_out_another_interrupted_move(cluster, context, monkeypatch):
    monkeypatch.setattr(replica_moves, "_READY_TIMEOUT_SECONDS", 0.0)
    for name in "bc":
        cluster.get_host(name).kill_all()
    interrupted = replace(layout.move_node(context.config, "storage-0", "d"), revision=context.config.revision + 1)
    request = VoteRequest(context.config, 7, interrupted)
    await context.rpc.call(context.config.get_host("a").address, REQUEST_VOTE, request, timeout=60)

    await operations.move_node(context, "storage-1", "e", accepts_data_loss=True)
    config = cluster.get_host("a").config
    assert [config.get_node(name).host for name in ("storage-0", "storage-1")] == ["a", "e"]


async def test_blob_that_a_ready_replica_has_missed_is_copied_before_the_move(cluster, context):
    ref = await context.blobs.put(os.urandom(1000))
    request = WriteRequest(compute_blob_ref(data := os.urandom(1000)), memoryview(data))
    for name in ("storage-0", "storage-1"):
        await context.rpc.call(context.config.get_node(name).address, WRITE_BLOB, request, timeout=60)
    await operations.move_node(context, "storage-0", "d")
    assert all(cluster.get_host("c").get_blob_copy("storage-2", each).exists() for each in (ref, request.ref))


async def test_node_that_is_moved_back_is_not_ready_after_one_peer(cluster, context):
    await operations.move_node(context, "storage-0", "d")
    cluster.wait_until_ready()
    wait_until(lambda: not (cluster.get_host("a").directory.get_node_directory("storage-0") / "marks-v1").exists())
    cluster.stop_node("storage-1")
    await operations.move_node(context, "storage-0", "a", accepts_data_loss=True)
    node = context.config.get_node("storage-0")
    assert not wait_until(lambda: cluster.run(lambda other: other.get_node_statuses([node]))[node.name]).is_ready
    cluster.start_node("storage-1")
    cluster.wait_until_ready()


async def test_consecutive_moves_keep_the_data(cluster, context):
    ref = await context.blobs.put(data := os.urandom(100_000))
    await context.etcd.put("key", b"value")
    await operations.add_host(context, create_loopback_host("f"), 0)
    cluster.start_host("f")
    for role in INFRASTRUCTURE_ROLES:
        for index, host_name in enumerate("def"):
            await operations.move_node(context, f"{role}-{index}", host_name)
    cluster.wait_until_ready()
    assert await context.blobs.get(ref) == data
    assert (await context.etcd.get("key", timeout=60)).value == b"value"


async def test_full_replicas_use_their_reserve_for_the_blobs_of_a_moving_node(cluster, context):
    min_free_bytes = int(shutil.disk_usage(cluster.path).free * 1.4)  # Half of this reserve is still free.
    settings = {"storage": {"min_free_bytes": min_free_bytes}}
    await update_config(context, lambda config: layout.merge_settings(config, settings))
    for name in ("storage-1", "storage-2"):
        cluster.stop_node(name)
        cluster.start_node(name)
    request = WriteRequest(compute_blob_ref(data := os.urandom(1000)), memoryview(data))
    await context.rpc.call(context.config.get_node("storage-0").address, WRITE_BLOB, request, timeout=60)
    await operations.move_node(context, "storage-0", "d")
    assert cluster.get_host("b").get_blob_copy("storage-1", request.ref).exists()
    assert cluster.get_host("c").get_blob_copy("storage-2", request.ref).exists()
