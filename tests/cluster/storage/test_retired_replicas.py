"""A storage node that has been moved, but still runs, does not count for a majority."""

import os
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.evidence import read_current_marks
from tdopf.cluster.config import layout
from tdopf.cluster.config.schema import Role
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import MAX_WRITE_BYTES, StorageUnavailableError
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.messages import TRUST_MACHINE
from testbed.cluster import wait_until
from testbed.deployment import start_deployment

pytestmark = pytest.mark.anyio


@pytest.fixture
def cluster(tmp_path):
    with start_deployment(tmp_path, "abcde", 0, [Role.STORAGE], replica_count=3) as deployment:
        yield deployment


@pytest.fixture
def pause_supervisor(cluster):
    """The host's nodes keep running with their configuration."""

    def pause_supervisor(host_name):
        supervisor = cluster.get_host(host_name).list_processes()[0]
        supervisor.suspend()
        stack.callback(supervisor.resume)

    with ExitStack() as stack:
        yield pause_supervisor


async def test_outdated_writer_needs_a_majority_of_the_current_replicas(cluster, context, pause_supervisor):
    initial_config = context.config
    blobs = BlobClient(lambda: initial_config, context.rpc)
    pause_supervisor("a")
    await operations.move_node(context, "storage-0", "d")
    cluster.wait_until_ready()
    ref = await blobs.put(b"data")  # Two of its replicas are current.
    assert cluster.get_host("b").get_blob_copy("storage-1", ref).exists()
    assert cluster.get_host("c").get_blob_copy("storage-2", ref).exists()

    pause_supervisor("b")
    await operations.move_node(context, "storage-1", "e")
    cluster.wait_until_ready()
    cluster.stop_node("storage-2")
    for operation in (
        lambda: blobs.put(b"small"),
        lambda: blobs.put(os.urandom(MAX_WRITE_BYTES + 1)),
        lambda: blobs.retain([ref]),
        lambda: blobs.advance_mark("main", 1),
        blobs.read_marks,
        lambda: read_current_marks(
            SimpleNamespace(config=initial_config, rpc=context.rpc, blobs=blobs, directory=context.directory)
        ),
    ):
        with pytest.raises(StorageUnavailableError, match="revision 1 of the configuration is outdated"):
            await operation()
    await blobs.close()


def test_successor_is_not_ready_before_its_peers_know_of_the_move(cluster, pause_supervisor):
    def get_status():
        return cluster.run(lambda context: context.get_node_statuses([node]))[node.name]

    ref = cluster.run(lambda context: context.blobs.put(b"data"))
    config = replace(layout.move_node(cluster.config, "storage-0", "d"), revision=2)
    node = config.get_node("storage-0")
    pause_supervisor("b")
    for name in "cd":
        cluster.get_host(name).directory.write_config(config)
    # Host b cannot register the machine for this group either, which would keep the node from starting at all.
    cluster.run(lambda context: context.rpc.call(config.get_host("d").address, TRUST_MACHINE, True, timeout=60))
    wait_until(cluster.get_host("d").get_blob_copy("storage-0", ref).exists)
    wait_until(lambda: "repair pass finished" in cluster.get_host("d").read_log("storage-0"))
    wait_until(lambda: (status := get_status()) and status.details["is_copying"])
    cluster.get_host("b").directory.write_config(config)
    wait_until(lambda: (status := get_status()) and status.is_ready)
