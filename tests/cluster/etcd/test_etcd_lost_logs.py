"""Recoveries from logs that are missing, unusable or behind, and the return of the members that they left out."""

import shlex
import time
from contextlib import suppress

import pytest

from tdopf.cluster.etcd.database import read_applied_index
from tdopf.cluster.etcd.directories import get_database_path
from tdopf.cluster.etcd.wal import read_log_state
from tdopf.cluster.supervisor.status import ClusterError
from tdopf.filesystem.origin import mark_as_original
from testbed.cluster import start_cluster, wait_until
from testbed.deployment import start_deployment
from testbed.service import run_tdopf
from tests.cluster.etcd.test_etcd_availability import get_value, put_value, read_replica
from tests.cluster.etcd.test_etcd_rejoin import list_kept_directories
from tests.cluster.etcd.test_etcd_repair import wait_until_marked


def test_log_with_writes_that_two_disk_images_lost_is_never_resumed_or_deleted(tmp_path):
    settings = {"etcd": {"absent_member_timeout_seconds": 0}}
    with start_cluster(tmp_path, roles=["etcd"], replica_count=5, settings=settings) as cluster:
        wait_until_marked(cluster)
        images = {name: cluster.copy_disk(name) for name in ("etcd-0", "etcd-1")}
        for name in ("etcd-3", "etcd-4"):
            cluster.stop_node(name)
        for _ in range(3):
            put_value(cluster, b"lost")
        cluster.stop()
        node_directory = cluster.directory.get_node_directory("etcd-2")
        late_disk = node_directory.rename(tmp_path / "late")
        for name, image in images.items():
            cluster.restore_disk(name, image)
            mark_as_original(cluster.directory.get_node_directory(name) / "data")
        cluster.start()
        cluster.stop_node("etcd-2")
        for _ in range(10):
            put_value(cluster, b"later")
        cluster.restore_disk("etcd-2", late_disk)
        cluster.start_node("etcd-2")
        assert read_replica(cluster, "etcd-2") == b"later"

        for _ in range(4):
            wait_until_marked(cluster)
            cluster.stop_node("etcd-2")
            (node_directory / "data" / "origin").touch()
            cluster.start_node("etcd-2")
        assert list_kept_directories(cluster) == [
            "etcd-2/diverged/1",
            *(f"etcd-2/replaced/{number}" for number in "234"),
        ]
        assert any(b"lost" in path.read_bytes() for path in node_directory.glob("diverged/1/member/wal/*.wal"))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two disk images cannot be told from a power loss when they were taken"
)
def test_write_survives_two_disk_images_and_a_late_host(tmp_path):
    settings = {"etcd": {"absent_member_timeout_seconds": 0}}
    with start_cluster(tmp_path, roles=["etcd"], replica_count=5, settings=settings) as cluster:
        put_value(cluster, b"old")
        wait_until_marked(cluster)
        for name in ("etcd-3", "etcd-4"):
            cluster.stop_node(name)
        images = {name: cluster.copy_disk(name) for name in ("etcd-0", "etcd-1")}
        put_value(cluster, b"saved")
        for name in ("etcd-2", *images):
            cluster.stop_node(name)
        for name, image in images.items():
            cluster.restore_disk(name, image)
            mark_as_original(cluster.directory.get_node_directory(name) / "data")
        for name in (*images, "etcd-3", "etcd-4"):
            cluster.start_node(name, wait=False)
        with suppress(ClusterError):  # A cluster that waits for the late host loses nothing.
            cluster.wait_until_ready("etcd-0", timeout=60)
        cluster.start_node("etcd-2")
        assert get_value(cluster) == b"saved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a power loss cannot be told from a restored disk image")
def test_one_of_three_hosts_loses_power_while_another_is_down(tmp_path):
    settings = {"etcd": {"absent_member_timeout_seconds": 0}}
    with start_deployment(tmp_path, "abc", roles=["etcd"], settings=settings) as cluster:
        cluster.get_host("a").kill_all()
        put_value(cluster, b"saved")
        cluster.get_host("b").kill_all()
        cluster.start_host("b")

        def is_recovery_blocked():
            return "recovery is blocked" in cluster.get_process_state("etcd-1").problem

        wait_until(lambda: is_recovery_blocked() or cluster.get_process_state("etcd-1").pid)
        assert not is_recovery_blocked()
        assert get_value(cluster) == b"saved"


def test_stopped_member_does_not_resume_a_log_whose_loss_the_operator_has_accepted(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        wait_until_marked(cluster)
        cluster.stop_node("etcd-0")
        # Nothing follows the write, so its commit may be recorded only in the database.
        data_directory = cluster.directory.get_node_directory("etcd-2") / "data"

        def write_last_entry():
            """A later entry that changes nothing leaves the stored index behind, so the write is repeated."""
            put_value(cluster, b"lost")
            time.sleep(1)
            return (
                read_applied_index(data_directory) == read_log_state(data_directory).position.log_index
                and b"lost" in get_database_path(data_directory).read_bytes()
            )

        wait_until(write_last_entry)
        for name in ("etcd-1", "etcd-2"):
            cluster.stop_node(name)
        cluster.erase_disk("etcd-1")
        for name in ("etcd-0", "etcd-1"):
            cluster.start_node(name, wait=False)
        run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:])
        put_value(cluster, b"later")
        cluster.start_node("etcd-2")
        assert read_replica(cluster, "etcd-2") == b"later"
        assert list_kept_directories(cluster) == ["etcd-2/diverged/1"]


@pytest.mark.parametrize(("member_count", "empty_count"), [(5, 2), (5, 4)])
def test_several_members_with_empty_disks_start_together(tmp_path, member_count, empty_count):
    with start_cluster(tmp_path, roles=["etcd"], replica_count=member_count) as cluster:
        put_value(cluster, b"saved")
        names = cluster.get_node_names("etcd")
        wait_until(lambda: read_replica(cluster, names[-1]) == b"saved")
        for name in names[:empty_count]:
            cluster.stop_node(name)
            cluster.erase_disk(name)
        for name in names[:empty_count]:
            cluster.start_node(name, wait=False)
        if empty_count > member_count // 2:
            run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:])
        cluster.wait_until_ready()
        assert [read_replica(cluster, name) for name in names] == [b"saved"] * member_count


def test_recovery_leaves_out_a_member_on_whose_files_etcd_exits(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        cluster.stop_node("etcd-2")  # It lags, so a recovery prefers the other two.
        put_value(cluster, b"saved")
        cluster.stop()
        database_path = cluster.directory.get_node_directory("etcd-0") / "data" / "member" / "snap" / "db"
        database_path.write_bytes(b"corrupt" * 10_000)
        cluster.start(timeout=120)
        assert get_value(cluster) == b"saved"


def test_recovery_leaves_out_a_member_whose_log_is_unreadable(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        put_value(cluster, b"saved")
        cluster.stop()
        (segment_path,) = cluster.directory.get_node_directory("etcd-0").glob("data/member/wal/*.wal")
        segment_path.unlink()
        segment_path.mkdir()  # Reading it raises an OSError, as reading a bad sector does.
        cluster.start(timeout=60)
        assert get_value(cluster) == b"saved"
