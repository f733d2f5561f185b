"""A recovery does not return to a history whose loss the operator has accepted."""

import shlex

import pytest

from tdopf.cluster.etcd.recovery_plan import Assurance, MemberDisk, RecoveryBlockedError, exclude_abandoned_logs
from tdopf.cluster.etcd.wal import LogPosition
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster, wait_until
from testbed.deployment import start_deployment
from testbed.service import run_tdopf
from tests.cluster.etcd.test_etcd_availability import put_value, read_replica
from tests.cluster.etcd.test_etcd_rejoin import list_kept_directories
from tests.cluster.etcd.test_etcd_repair import wait_until_marked


def test_write_after_a_lossy_resume_survives_a_recovery_with_the_abandoned_log(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        wait_until_marked(cluster)
        cluster.stop_node("etcd-0")
        for _ in range(4):  # The abandoned log gets a higher term than the resumed one reaches.
            cluster.run(transfer_leadership)
        for _ in range(100):
            put_value(cluster, b"lost")
        for name in ("etcd-1", "etcd-2"):
            cluster.stop_node(name)
        cluster.erase_disk("etcd-1")
        for name in ("etcd-0", "etcd-1"):
            cluster.start_node(name, wait=False)
        run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:])
        for _ in range(3):
            put_value(cluster, b"later")
        cluster.stop()
        cluster.start(timeout=120)
        wait_until(lambda: [read_replica(cluster, name) for name in cluster.get_node_names("etcd")] == [b"later"] * 3)
        assert list_kept_directories(cluster) == ["etcd-2/diverged/1"]


async def transfer_leadership(context):
    """Move the leadership between etcd-1 and etcd-2."""
    await context.etcd.put("other", b"", timeout=60)  # One of them now leads.
    post, addresses = (
        context.etcd.endpoints.post_to_member,
        [context.config.get_node(f"etcd-{index}").address for index in (1, 2)],
    )
    statuses = {address: await post(address, "maintenance/status", {}) for address in addresses}
    follower, leader = sorted(
        addresses, key=lambda each: statuses[each].get("leader") == statuses[each]["header"]["member_id"]
    )
    await post(leader, "maintenance/transfer-leadership", {"targetID": statuses[follower]["header"]["member_id"]})


def test_two_conflicting_logs_wait_for_the_third_or_for_the_operator():
    disks = {"a": MemberDisk(LogPosition(3, 200)), "b": MemberDisk(LogPosition(3, 500))}
    with pytest.raises(RecoveryBlockedError, match="a and b have committed different entries"):
        exclude_abandoned_logs(disks, {("a", "b")}, 3, Assurance.DISKS_ARE_CURRENT)
    remaining = exclude_abandoned_logs(disks, {("a", "b")}, 3, Assurance.LOSS_IS_ACCEPTED)
    assert [name for name, disk in remaining.items() if disk.has_entries] == ["b"]


def test_moved_members_log_with_lost_writes_is_kept_as_diverged(tmp_path):
    with start_deployment(tmp_path, "abcd", 0, INFRASTRUCTURE_ROLES, replica_count=3) as cluster:
        cluster.stop_node("etcd-2")
        for _ in range(3):
            put_value(cluster, b"lost")
        cluster.get_host("a").stop()
        cluster.stop_node("etcd-1")
        directory = cluster.get_host("a").directory.get_node_directory("etcd-0")
        cluster.get_host("b").erase_disk("etcd-1")
        for name in ("etcd-1", "etcd-2"):
            cluster.start_node(name, wait=False)
        run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:])
        run_tdopf("cluster", "move-node", "etcd-0", "d", "--data-dir", cluster.path)
        cluster.wait_until_ready("etcd-0")
        cluster.start_host("a")
        wait_until(lambda: not (directory / "data").exists())
        assert any(b"lost" in path.read_bytes() for path in directory.glob("diverged/1/member/wal/*.wal"))
