"""Members that stay behind, have a corrupt database, or start from a copied directory."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from tdopf.cluster.etcd.directories import archive_directory
from tdopf.cluster.etcd.member_client import MemberStatus
from tdopf.cluster.etcd.repair import RepairMonitor
from tdopf.cluster.etcd.repair_plan import LagSample, Repair, StoreHash, is_store_corrupt, plan_lag_repair
from tdopf.filesystem.origin import is_copied_directory, mark_as_original
from testbed.cluster import start_cluster, wait_until
from testbed.service import run_tdopf
from tests.cluster.etcd.test_etcd_availability import get_value, put_value, read_replica
from tests.support.simulated_cluster import simulate


@pytest.mark.parametrize(
    ("earlier", "later", "repair_count", "expected"),
    [
        pytest.param((50, 50), (50, 50), 0, None, id="idle"),
        pytest.param((40, 50), (50, 900), 0, None, id="burst of writes"),
        pytest.param((100, 900), (600, 950), 1, None, id="catching up"),
        pytest.param((100, 900), (110, 950), 0, Repair.RESTART, id="growing lag"),
        pytest.param((100, 900), (100, 900), 0, Repair.RESTART, id="leader cannot commit without it"),
        pytest.param((100, 900), (110, 950), 1, Repair.REJOIN, id="restart had no effect"),
    ],
)
def test_lag_repair(earlier, later, repair_count, expected):
    assert plan_lag_repair(LagSample(*earlier), LagSample(*later), repair_count) is expected


@pytest.mark.parametrize(
    ("peer_hashes", "member_count", "expected"),
    [
        pytest.param([(5, 1), (5, 1)], 3, False, id="equal"),
        pytest.param([(5, 2), (5, 2)], 3, True, id="outvoted"),
        pytest.param([(5, 1), (5, 2)], 3, False, id="corrupt peer"),
        pytest.param([(5, 2), (5, 3)], 3, False, id="no agreement"),
        pytest.param([(5, 2), (5, 2)], 5, False, id="minority"),
        pytest.param([(6, 2), (6, 2)], 3, False, id="other compaction"),
    ],
)
def test_only_a_majority_shows_corruption(peer_hashes, member_count, expected):
    assert is_store_corrupt(StoreHash(5, 1), map(StoreHash._make, peer_hashes), member_count) == expected


@pytest.mark.parametrize(
    ("has_leader", "reachable_count", "is_restarted"), [(False, 2, True), (False, 1, False), (True, 4, False)]
)
@simulate
async def test_member_without_a_leader_is_restarted_if_it_reaches_a_majority(has_leader, reachable_count, is_restarted):
    status = MemberStatus("3.5.30", 1, 1, is_leader=False, has_leader=has_leader)
    client = SimpleNamespace(read_status=lambda index: asyncio.sleep(0 if index < reachable_count else 1000, status))
    peers = [SimpleNamespace(address=index) for index in range(4)]
    monitor = RepairMonitor(SimpleNamespace(name="etcd-0"), lambda: peers, client)
    monitor.record_status(status)
    finished, _ = await asyncio.wait([asyncio.create_task(monitor.wait_for_stalled_election(0.5))], timeout=60)
    assert [task.result() for task in finished] == [Repair.RESTART] * is_restarted


def test_copy_is_recognized_until_it_is_marked_and_a_renamed_directory_is_no_copy(tmp_path):
    (original := tmp_path / "data").mkdir()
    assert not is_copied_directory(original)
    mark_as_original(original)
    # A file system's timestamps may be as coarse as the scheduler's tick.
    copy = tmp_path / "copy"
    wait_until(lambda: is_copied_directory(shutil.copytree(original, copy, dirs_exist_ok=True)), timeout=5)
    mark_as_original(copy)
    assert not is_copied_directory(copy) and not is_copied_directory(original.rename(tmp_path / "renamed"))


def test_newest_replaced_directories_are_kept(tmp_path):
    for index in range(11):
        (tmp_path / "data" / f"content-{index}").mkdir(parents=True)
        archive_directory(tmp_path / "data")
    assert {path.name for path in tmp_path.glob("replaced/*/*")} == {"content-8", "content-9", "content-10"}


def wait_until_marked(cluster):
    paths = [cluster.directory.get_node_directory(name) / "data" for name in cluster.get_node_names("etcd")]
    wait_until(lambda: all((path / "etcd-version").exists() for path in paths))


def test_member_that_stays_behind_is_restarted_and_completes_a_majority(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        wait_until_marked(cluster)
        cluster.pause_node("etcd-0")
        put_value(cluster, b"saved")
        cluster.wait_until_ready()
        assert "stays behind the leader" in cluster.read_log("supervisor")
        cluster.stop_node("etcd-1")
        assert get_value(cluster) == b"saved"


def test_member_with_a_changed_value_is_replaced(tmp_path):
    settings = {"etcd": {"corruption_check_interval_seconds": 0.5}}
    with start_cluster(tmp_path, roles=["etcd"], settings=settings) as cluster:
        put_value(cluster, b"saved value")
        database_path = cluster.directory.get_node_directory("etcd-0") / "data" / "member" / "snap" / "db"
        wait_until(lambda: b"saved value" in database_path.read_bytes())
        with database_path.open("r+b") as database:
            database.seek(database.read().index(b"saved value"))
            database.write(b"wrong")
        wait_until(lambda: "etcd member rejoined" in cluster.read_log("supervisor"))
        cluster.wait_until_ready()
        assert read_replica(cluster, "etcd-0") == b"saved value"
        assert [path.parent.name for path in cluster.directory.nodes_directory.glob("*/replaced")] == ["etcd-0"]


def test_two_copied_directories_wait_for_the_only_member_with_the_write(tmp_path):
    settings = {"etcd": {"absent_member_timeout_seconds": 0}}
    with start_cluster(tmp_path, roles=["etcd"], replica_count=5, settings=settings) as cluster:
        wait_until_marked(cluster)
        copies = {name: cluster.copy_disk(name) for name in ("etcd-0", "etcd-1")}
        for name in ("etcd-3", "etcd-4"):
            cluster.stop_node(name)
        put_value(cluster, b"saved")
        for name in ("etcd-2", *copies):
            cluster.stop_node(name)
        for name, copy in copies.items():
            cluster.restore_disk(name, copy)
        for name in (*copies, "etcd-3", "etcd-4"):
            cluster.start_node(name, wait=False)
        expected = "4 reachable logs of 5 etcd members cannot outvote the copied directories of etcd-0, etcd-1"
        wait_until(lambda: expected in cluster.get_process_state("etcd-0").problem)
        cluster.start_node("etcd-2")
        assert get_value(cluster) == b"saved"


def test_cluster_is_restored_from_a_directory_that_a_rejoin_replaced(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        put_value(cluster, b"saved")
        wait_until_marked(cluster)
        copy = cluster.copy_disk("etcd-0")
        cluster.stop_node("etcd-0")
        cluster.restore_disk("etcd-0", copy)
        put_value(cluster, b"overwritten")
        cluster.start_node("etcd-0")

        names, node_directory = cluster.get_node_names("etcd"), cluster.directory.get_node_directory("etcd-0")
        for name in names:
            cluster.stop_node(name)
            shutil.rmtree(cluster.directory.get_node_directory(name) / "data")
        shutil.copytree(node_directory / "replaced" / "1", node_directory / "data")
        for name in names:
            cluster.start_node(name, wait=False)
        wait_until(lambda: cluster.get_status().resume_command)
        run_tdopf("cluster", "resume", "--accept-data-loss", "--data-dir", cluster.path)
        assert get_value(cluster) == b"saved"
