import os
import socket
from unittest import mock

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.provisioning import provision_host
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.daemon import spawn_supervisor
from tdopf.cluster.supervisor.messages import ADOPT_CONFIG
from tdopf.cluster.supervisor.status import ClusterError
from testbed.cluster import INFRASTRUCTURE_ROLES, RunningCluster, wait_until
from testbed.deployment import create_loopback_host, start_deployment

pytestmark = pytest.mark.anyio


@pytest.fixture
def cluster(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as deployment:
        yield deployment


async def replace_host(cluster, context, replica_index):
    await operations.add_host(context, create_loopback_host("d"), worker_count=0)
    cluster.start_host("d")
    for role in INFRASTRUCTURE_ROLES:
        await operations.move_node(context, f"{role}-{replica_index}", "d")
    cluster.wait_until_ready()


async def test_lost_host_is_replaced_while_serving_and_stays_out_when_it_returns(cluster, context):
    data = os.urandom(100_000)
    ref = await context.blobs.put(data)
    await context.etcd.put("key", b"value")
    cluster.get_host("a").kill_all()
    surviving_pids = [cluster.get_pid(name) for name in ("etcd-1", "etcd-2")]

    await replace_host(cluster, context, replica_index=0)
    assert [cluster.get_pid(name) for name in ("etcd-1", "etcd-2")] == surviving_pids
    wait_until(cluster.get_host("d").get_blob_copy("storage-0", ref).exists)

    cluster.start_host("a")
    wait_until(lambda: cluster.get_host("a").config == cluster.config)
    assert len(cluster.get_host("a").list_processes()) == 1

    cluster.get_host("b").kill_all()
    cluster.stop_node("storage-2")
    assert (await context.etcd.get("key", timeout=60)).value == b"value"
    assert await context.blobs.get(ref) == data


async def test_full_outage_waits_for_a_missing_host_until_it_is_replaced(cluster, context):
    await context.etcd.put("key", b"value")
    for name in "abc":
        cluster.get_host(name).kill_all()
    cluster.start_host("a")
    cluster.start_host("b")
    wait_until(lambda: "recovery is blocked" in cluster.get_process_state("etcd-1").problem)
    with pytest.raises(EtcdUnavailableError):
        await context.etcd.get("key", timeout=1)

    await replace_host(cluster, context, replica_index=2)
    assert (await context.etcd.get("key", timeout=60)).value == b"value"


def test_node_that_cannot_start_on_another_host_is_reported_with_that_host(cluster):
    cluster.stop_node("storage-2")
    with (
        socket.create_server(cluster.config.get_node("storage-2").address),
        pytest.raises(ClusterError, match=r"storage-2 fails to start.*see the logs on host c"),
    ):
        cluster.start_node("storage-2")


async def test_returning_host_does_not_run_the_etcd_member_of_a_successor_with_its_name(cluster, context):
    former_processes = cluster.get_host("a").list_processes()
    for process in former_processes:
        process.suspend()
    former_address, former_path = context.config.get_host("a").address, cluster.get_host("a").path
    authority = ClusterDirectory(cluster.path)
    await replace_host(cluster, context, replica_index=0)
    await operations.remove_host(context, "a")
    await update_config(context, lambda config: layout.add_host(config, create_loopback_host("a"), 0))
    with mock.patch.object(authority, "path", cluster.path / "successor"):
        successor = RunningCluster(provision_host(authority, context.config, "a", cluster.tokens))
    spawn_supervisor(successor.directory, stop_with_caller=True)
    try:
        await operations.move_node(context, "etcd-0", "a")
        cluster.wait_until_ready()
        pid = cluster.get_pid("etcd-0")
        for process in former_processes:
            process.resume()
        await context.rpc.call(former_address, ADOPT_CONFIG, context.config, timeout=60)
        wait_until(lambda: "this machine is retired" in RunningCluster(former_path).read_log("supervisor"))
        assert cluster.get_pid("etcd-0") == pid
    finally:
        successor.destroy()


async def test_host_runs_its_etcd_member_after_a_change_of_its_address(cluster, context):
    def change_address(config):
        nodes = [replace(node, hostname=host.hostname) for node in config.get_host_nodes("c")]
        return layout.replace_nodes(replace(config, hosts=(*config.hosts[:2], host)), nodes)

    await context.etcd.put("key", b"value")
    host = create_loopback_host("c")
    await update_config(context, change_address)
    cluster.get_host("c").stop()
    cluster.start_host("c")
    cluster.wait_until_ready()
    cluster.get_host("a").kill_all()
    assert (await context.etcd.get("key", timeout=60)).value == b"value"
