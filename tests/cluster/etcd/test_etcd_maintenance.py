"""Members that hang, reach their quota, or share a full disk; and the settings that etcd would refuse."""

import asyncio
import itertools
import os
import shutil
import subprocess
from collections import namedtuple
from types import SimpleNamespace

import msgspec
import pytest

from tdopf.cluster.etcd import isolated
from tdopf.cluster.etcd.binary import find_etcd
from tdopf.cluster.etcd.directories import archive_directory
from tdopf.cluster.etcd.member_client import MemberClient, MemberStatus
from tdopf.cluster.etcd.messages import EtcdError, Get
from tdopf.cluster.etcd.process import EtcdSettings
from tdopf.cluster.etcd.quota import clear_space_alarms
from tdopf.cluster.etcd.repair import RepairMonitor
from tdopf.cluster.etcd.repair_plan import Repair
from tdopf.cluster.etcd.wal import list_segments
from testbed.cluster import start_cluster, wait_until
from tests.cluster.etcd.test_etcd_availability import get_value, put_value, read_replica
from tests.cluster.etcd.test_etcd_rejoin import list_kept_directories
from tests.support.known_failures import mark_known_failure
from tests.support.simulated_cluster import simulate

NamedMember = namedtuple("NamedMember", "name")


@pytest.mark.parametrize(
    "settings",
    [
        {"history_retention": "1d"},
        {"history_retention": "0"},
        {"history_retention": "-5m"},
        {"history_retention": ""},
        {"election_timeout_ms": 499},
        {"election_timeout_ms": 50_001},
        {"heartbeat_interval_ms": 0},
        {"snapshot_count": 0},
    ],
    ids=str,
)
def test_setting_that_etcd_cannot_run_with_is_refused_by_name(settings):
    with pytest.raises(msgspec.ValidationError, match=next(iter(settings))):
        msgspec.convert(settings, EtcdSettings)


@pytest.mark.parametrize("duration", ["1", "10m", "1h30m", "1.5h", "500ms"])
def test_history_retention_accepts_etcd_durations(duration):
    assert msgspec.convert({"history_retention": duration}, EtcdSettings).history_retention == duration


@pytest.mark.parametrize(
    ("answering_names", "is_restarted"), [(["own", "leader"], False), (["own"], False), (["leader"], True), ([], True)]
)
@simulate
async def test_hung_member_is_restarted_with_or_without_a_leader(answering_names, is_restarted):
    own, leader = (NamedMember(name) for name in ("own", "leader"))

    async def read_statuses(members):
        answering = [member for member in members if member.name in answering_names]
        return {member: MemberStatus("3.5.30", 1, 1, member is leader, has_leader=True) for member in answering}

    monitor = RepairMonitor(own, lambda: [leader], SimpleNamespace(read_statuses=read_statuses))
    finished, _ = await asyncio.wait([asyncio.create_task(monitor.wait_for_hang())], timeout=600)
    assert [task.result() for task in finished] == [Repair.RESTART] * is_restarted


@simulate
async def test_member_is_restarted_only_after_its_defragmentation():
    own, leader = (SimpleNamespace(name=name, address=name) for name in ("own", "leader"))
    leader_indices, is_defragmented = itertools.count(10), asyncio.Event()

    async def read_status(address):
        return MemberStatus("3.5.30", next(leader_indices) if address == "leader" else 1, 1, address == "leader", True)

    async def post_to_member(_, path, __):
        if path == "maintenance/defragment":
            await asyncio.sleep(300)
            is_defragmented.set()
        return {"errors": ["NOSPACE"], "alarms": [{"alarm": "NOSPACE"}], "dbSize": "100"}

    monitor = RepairMonitor(own, lambda: [leader], SimpleNamespace(read_status=read_status))
    endpoints = SimpleNamespace(post_to_member=post_to_member)
    defragmentation = asyncio.create_task(clear_space_alarms(endpoints, "own", 100, monitor.suspend_checks))
    assert await monitor.wait_for_lag(lambda: True) is Repair.RESTART
    assert is_defragmented.is_set()
    await defragmentation


def test_space_alarm_ends_once_the_database_has_room(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"], settings={"etcd": {"history_retention": "1s"}}) as cluster:
        address = cluster.config.get_node("etcd-0").address

        def post_request(path, body):
            return cluster.run(lambda context: context.etcd.endpoints.post_to_member(address, path, body))

        def raise_alarm():
            member_id = post_request("maintenance/status", {})["header"]["member_id"]
            post_request("maintenance/alarm", {"action": "ACTIVATE", "memberID": member_id, "alarm": "NOSPACE"})

        def try_clearing_alarm(quota_bytes):
            cluster.run(lambda context: clear_space_alarms(context.etcd.endpoints, address, quota_bytes))
            return not post_request("maintenance/status", {}).get("errors")

        for _ in range(12):
            put_value(cluster, bytes(1 << 20))
        put_value(cluster, b"saved")
        quota_bytes = 4 << 20
        wait_until(lambda: int(post_request("maintenance/status", {})["dbSize"]) > quota_bytes)
        supervisor = cluster.list_processes()[0]
        supervisor.suspend()
        try:
            raise_alarm()
            assert not try_clearing_alarm(quota_bytes=1)
            with pytest.raises(EtcdError, match="space exceeded"):
                put_value(cluster, b"refused")
            wait_until(lambda: try_clearing_alarm(quota_bytes))
            assert int(post_request("maintenance/status", {})["dbSize"]) < quota_bytes
            put_value(cluster, b"accepted")
        finally:
            supervisor.resume()

        raise_alarm()
        wait_until(lambda: not post_request("maintenance/status", {}).get("errors"))
        assert get_value(cluster) == b"accepted"


@pytest.fixture
def small_disk(tmp_path):
    command = ["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", tmp_path]
    if subprocess.run(command, capture_output=True).returncode:
        pytest.skip("needs the permission to mount a file system")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_stopped_member_on_a_full_disk_serves_reads_without_a_quorum(small_disk):
    with start_cluster(small_disk, roles=["etcd"]) as cluster:
        for _ in range(3):  # A later write makes the commit index of the first durable.
            put_value(cluster, b"saved")
        wait_until(lambda: read_replica(cluster, "etcd-0") == b"saved")
        for name in ("etcd-0", "etcd-1", "etcd-2"):
            cluster.stop_node(name)
        for path in list_segments(cluster.directory.get_node_directory("etcd-0") / "data"):
            path.touch()  # This voids the supervisor's evidence, as a reboot does.
        cluster.start_node("etcd-0", wait=False)
        wait_until(lambda: "recovery is blocked" in cluster.get_process_state("etcd-0").problem)
        (filler_path := small_disk / "filler").touch()
        with filler_path.open("r+b") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free)
        try:
            assert read_replica(cluster, "etcd-0") == b"saved"
        finally:
            filler_path.unlink()


@pytest.mark.parametrize(
    "free_bytes",
    [
        64_000_000,
        pytest.param(
            0, marks=mark_known_failure("etcd reads only a copy of the directory, which fits nowhere", OSError)
        ),
    ],
)
def test_stopped_member_serves_reads_with_little_space(small_disk, tmp_path_factory, monkeypatch, free_bytes):
    async def read_copy(_):
        client = MemberClient(cluster.directory.create_tls_context(server_side=False))
        data_directory = cluster.directory.get_node_directory("etcd-0") / "data"
        try:
            async with isolated.run_isolated_etcd(cluster.directory, find_etcd(), client, data_directory) as address:
                return [item.value for item in (await client.read_ranges(address, [Get("\0", "\0")]))[0]]
        finally:
            await client.close()

    with (small_disk / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(small_disk).free - free_bytes)
    with start_cluster(tmp_path_factory.mktemp("cluster"), roles=["etcd"]) as cluster:
        for _ in range(3):  # A later write makes the commit index of the first durable.
            put_value(cluster, b"saved")
        wait_until(lambda: read_replica(cluster, "etcd-0") == b"saved")
        cluster.stop_node("etcd-0")
        monkeypatch.setattr(isolated, "get_scratch_directory", lambda _: small_disk)
        monkeypatch.setattr(isolated, "MEMORY_DIRECTORY", small_disk)
        assert b"saved" in cluster.run(read_copy)


def test_replaced_directories_are_deleted_from_a_full_disk_and_diverged_ones_are_not(tmp_path):
    settings = {"storage": {"min_free_bytes": shutil.disk_usage(tmp_path).total}}
    with start_cluster(tmp_path, roles=["etcd"], settings=settings) as cluster:
        old_directory = cluster.directory.get_node_directory("etcd-0") / "old"
        for has_diverged in (True, False, False):
            old_directory.mkdir()
            archive_directory(old_directory, has_diverged)
        wait_until(lambda: list_kept_directories(cluster) == ["etcd-0/diverged/1"])


@pytest.mark.parametrize(("from_index", "expected_count"), [(0, 3), (0x2F, 3), (0x30, 2), (0x4F, 2), (0x50, 1)])
def test_log_files_before_an_entry_are_skipped(tmp_path, from_index, expected_count):
    (tmp_path / "member" / "wal").mkdir(parents=True)
    for number, index in enumerate((0x10, 0x30, 0x50)):
        (tmp_path / "member" / "wal" / f"{number:016x}-{index:016x}.wal").touch()
    assert list_segments(tmp_path, from_index) == list_segments(tmp_path)[-expected_count:]
