"""An orderly stop of a host whose vote the quorum needs, and images of its disk from during that stop."""

import shutil

import msgspec
import pytest

from tdopf.cluster.etcd.evidence import read_log_fingerprint
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor.operations import resume_cluster
from tdopf.filesystem.origin import mark_as_original
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment
from tests.cluster.etcd.test_etcd_availability import get_value, put_value


def reboot_between_write_and_read(cluster, name):
    put_value(cluster, name.encode())
    ref = cluster.run(lambda context: context.blobs.put(name.encode()))
    cluster.get_host(name).stop()
    cluster.get_host(name).clear_memory()
    cluster.start_host(name)
    cluster.wait_until_ready(*(node.name for node in cluster.config.get_host_nodes(name)), timeout=60)
    assert get_value(cluster) == cluster.run(lambda context: context.blobs.get(ref)) == name.encode()


def stop_and_image_host_b(cluster):
    """Return a function that restores the member's directory as a disk image would: no file shows the copy."""
    cluster.stop_node("etcd-0")
    put_value(cluster, b"old")
    cluster.get_host("b").stop()
    node_directory = cluster.get_host("b").directory.get_node_directory("etcd-1")
    image = shutil.copytree(node_directory, cluster.path / "image")

    def restore_image():
        shutil.rmtree(node_directory)
        image.rename(node_directory)
        mark_as_original(node_directory / "data")
        path = node_directory / "restart-tokens.json"
        record = msgspec.json.decode(path.read_bytes()) | {"fingerprint": read_log_fingerprint(node_directory / "data")}
        path.write_bytes(msgspec.json.encode(record))

    return restore_image


def wait_until_blocked(cluster, member_name):
    def has_decided():
        state = cluster.get_process_state(member_name)
        return state.pid or "recovery is blocked" in state.problem

    wait_until(has_decided)
    assert cluster.get_process_state(member_name).pid is None


@pytest.mark.parametrize(("host_names", "dead_names"), [("abc", "a"), ("abcde", "ae")])
def test_each_remaining_host_reboots_in_turn_beside_dead_ones(tmp_path, host_names, dead_names):
    with start_deployment(tmp_path, host_names, 0, INFRASTRUCTURE_ROLES) as cluster:
        for name in dead_names:
            cluster.get_host(name).kill_all()
        for name in "bc":
            reboot_between_write_and_read(cluster, name)


@pytest.mark.parametrize("start_method", ["redemption", "rejoin", "resume"])
def test_image_from_an_orderly_stop_does_not_vote_after_the_member_has_started(tmp_path, start_method):
    settings = {"etcd": {"restart_token_lifetime_seconds": 12 if start_method == "resume" else 600}}
    with start_deployment(tmp_path, "abc", 0, ["etcd"], settings) as cluster:
        restore_image = stop_and_image_host_b(cluster)
        if start_method == "resume":
            cluster.stop_node("etcd-2")
        if start_method != "redemption":
            cluster.start_node("etcd-0", wait=start_method == "rejoin")
        cluster.start_host("b")
        if start_method == "resume":
            wait_until_blocked(cluster, "etcd-1")
            cluster.run(lambda context: resume_cluster(context, Assurance.DISKS_ARE_CURRENT))
        cluster.wait_until_ready("etcd-1")
        assert ("redeemed the restart tokens" in cluster.get_host("b").read_log("supervisor")) == (
            start_method == "redemption"
        )
        cluster.start_node("etcd-0")
        cluster.stop_node("etcd-2")  # Its supervisor keeps its memory, as in a partition.
        put_value(cluster, b"saved")
        cluster.stop_node("etcd-0")
        cluster.get_host("b").kill_all()
        restore_image()
        cluster.start_node("etcd-2", wait=False)
        cluster.get_pid("etcd-2")
        cluster.start_host("b")
        wait_until_blocked(cluster, "etcd-1")
        cluster.start_node("etcd-0")
        assert get_value(cluster) == b"saved"


def test_image_from_an_orderly_stop_votes_if_the_member_has_not_started_since(tmp_path):
    with start_deployment(tmp_path, "abc", 0, ["etcd"]) as cluster:
        stop_and_image_host_b(cluster)()
        cluster.start_host("b")
        cluster.wait_until_ready("etcd-1", timeout=60)
        assert get_value(cluster) == b"old"


def test_log_that_has_changed_since_the_stop_does_not_vote(tmp_path):
    with start_deployment(tmp_path, "abc", 0, ["etcd"]) as cluster:
        stop_and_image_host_b(cluster)
        (segment_path,) = cluster.get_host("b").path.glob("nodes/etcd-1/data/member/wal/*.wal")
        segment_path.write_bytes(segment_path.read_bytes()[:512])
        cluster.start_host("b")
        wait_until_blocked(cluster, "etcd-1")


def test_two_of_three_trusted_disks_resume_after_a_power_loss_unless_one_is_a_copy(tmp_path):
    with start_deployment(tmp_path, "abc", 0, ["etcd"], {"etcd": {"trust_disks": True}}) as cluster:
        put_value(cluster, b"saved")
        for name in "abc":
            cluster.get_host(name).kill_all()
        for name in "bc":
            cluster.start_host(name)
        cluster.wait_until_ready("etcd-1", "etcd-2", timeout=60)
        assert get_value(cluster) == b"saved"
        cluster.get_host("b").kill_all()
        (cluster.get_host("b").path / "nodes/etcd-1/data/origin").touch()
        cluster.start_host("b")
        wait_until_blocked(cluster, "etcd-1")
