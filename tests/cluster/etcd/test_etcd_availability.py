"""etcd serves whenever a majority of hosts is up and there is evidence that their disks are current."""

import shlex
import shutil

import pytest

from tdopf.cluster.etcd.binary import find_etcd
from tdopf.cluster.etcd.messages import EtcdUnavailableError, Get
from tdopf.cluster.etcd.recovery import READ_REPLICA, ReplicaRequest
from tdopf.cluster.transport.tasks import map_concurrently
from testbed.cluster import start_cluster, wait_until
from testbed.deployment import start_deployment
from testbed.service import run_tdopf


def put_value(cluster, value):
    cluster.run(lambda context: context.etcd.put("key", value, timeout=60))


def get_value(cluster, timeout=60):
    return cluster.run(lambda context: context.etcd.get("key", timeout=timeout)).value


def read_replica(cluster, name):
    address = cluster.config.get_host(cluster.config.get_node(name).host).address
    request = ReplicaRequest(name, [Get("key")])
    return cluster.run(lambda context: context.rpc.call(address, READ_REPLICA, request, timeout=60))[0][0].value


def wait_until_blocked(cluster, name):
    wait_until(lambda: "recovery is blocked" in cluster.get_process_state(name).problem)
    with pytest.raises(EtcdUnavailableError):
        get_value(cluster, timeout=1)


def install_wrapper(tmp_path, monkeypatch):
    """Return a shell script that runs before every start of etcd."""
    hook_path, wrapper_path = tmp_path / "hook", tmp_path / "etcd"
    hook_path.touch()
    wrapper_path.write_text(f'#!/bin/sh\n[ "$1" = --version ] || . {hook_path}\nexec {find_etcd().path} "$@"\n')
    wrapper_path.chmod(0o700)
    monkeypatch.setenv("TDOPF_ETCD", str(wrapper_path))
    return hook_path


def test_with_one_of_three_hosts_dead_a_member_restarts_on_evidence_or_on_the_printed_command(tmp_path):
    with start_deployment(tmp_path, "abc", roles=["etcd"]) as cluster:
        wait_until(lambda: len(list(cluster.path.glob("hosts/*/nodes/*/data/etcd-version"))) == 3)  # Seen serving.
        cluster.get_host("a").kill_all()
        for names in (["etcd-1"], ["etcd-1", "etcd-2"]):
            put_value(cluster, str(names).encode())
            cluster.kill_node(*names)
            assert get_value(cluster) == str(names).encode()
        cluster.stop_node("etcd-2")
        cluster.start_node("etcd-2")
        assert cluster.get_status().resume_command is None

        put_value(cluster, b"saved")
        put_value(cluster, b"saved")  # Makes the commit index of the first write durable.
        cluster.get_host("b").kill_all()
        cluster.start_host("b")
        wait_until_blocked(cluster, "etcd-1")
        assert [read_replica(cluster, name) for name in ("etcd-1", "etcd-2")] == [b"saved"] * 2
        command = run_tdopf("cluster", "status", "--json", "--data-dir", cluster.path)["resume_command"]
        assert command in run_tdopf("cluster", "status", "--data-dir", cluster.path)
        assert "--accept-data-loss" not in command
        run_tdopf(*shlex.split(command)[1:])
        assert get_value(cluster) == b"saved"
        wait_until(lambda: not any((cluster.get_host("b").path / "etcd-scratch").iterdir()))

        cluster.start_host("a")
        cluster.wait_until_ready()


@pytest.mark.parametrize("method", ["replaced while paused", "overwritten while stopped"])
def test_old_copy_under_a_living_supervisor_is_no_evidence(tmp_path, method):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        put_value(cluster, b"old")
        old_copy = cluster.copy_disk("etcd-1")
        cluster.stop_node("etcd-2")
        put_value(cluster, b"new")
        cluster.stop_node("etcd-0")
        if method == "replaced while paused":
            cluster.pause_node("etcd-1")
            cluster.restore_disk("etcd-1", old_copy)
            cluster.kill_node("etcd-1")
        else:
            cluster.stop_node("etcd-1")
            shutil.copytree(old_copy, cluster.directory.get_node_directory("etcd-1"), dirs_exist_ok=True)
            cluster.start_node("etcd-1", wait=False)
        cluster.start_node("etcd-2", wait=False)
        wait_until_blocked(cluster, "etcd-1")
        cluster.start_node("etcd-0")
        assert get_value(cluster) == b"new"


def test_loss_of_two_disks_resumes_only_with_the_option_that_accepts_it(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        cluster.stop_node("etcd-0")
        put_value(cluster, b"saved")
        cluster.stop_node("etcd-1")
        for name in ("etcd-0", "etcd-1"):
            cluster.erase_disk(name)
            cluster.start_node(name, wait=False)
        command = wait_until(lambda: cluster.get_status().resume_command)
        assert "--accept-data-loss" in run_tdopf("cluster", "resume", "--data-dir", cluster.path, expected_status=1)
        run_tdopf(*shlex.split(command)[1:])
        assert get_value(cluster) == b"saved"


def test_four_of_five_hosts_resume_after_a_power_loss_and_outvote_an_old_disk(tmp_path):
    settings = {"etcd": {"snapshot_count": 100, "absent_member_timeout_seconds": 5}}
    with start_deployment(tmp_path, "abcde", roles=["etcd"], settings=settings) as cluster:
        put_value(cluster, b"old")
        old_copy = cluster.get_host("b").copy_disk("etcd-1")
        for name in "de":
            cluster.get_host(name).kill_all()
        put_value(cluster, b"new")
        # The members that are behind then rejoin from a snapshot: etcd keeps only 5,000 entries before its last one.
        cluster.run(
            lambda context: map_concurrently(lambda _: context.etcd.put("other", b"", timeout=60), range(5300), 32)
        )
        for name in "abc":
            cluster.get_host(name).kill_all()
        cluster.get_host("b").restore_disk("etcd-1", old_copy)

        for name in "bde":
            cluster.start_host(name)
        wait_until_blocked(cluster, "etcd-1")
        cluster.start_host("c")
        assert get_value(cluster) == b"new"
        cluster.wait_until_ready("etcd-1", "etcd-2", "etcd-3", "etcd-4")


def test_recovery_waits_for_members_that_start_slowly(tmp_path, monkeypatch):
    hook_path = install_wrapper(tmp_path, monkeypatch)
    with start_cluster(tmp_path, roles=["etcd"], settings={"etcd": {"recovery_timeout_seconds": 1}}) as cluster:
        cluster.stop_node("etcd-0")  # It falls behind, so it waits for the others and coordinates their recovery.
        put_value(cluster, b"saved")
        hook_path.write_text("/bin/sleep 3\n")
        cluster.kill_all()
        cluster.start(timeout=120)
        assert get_value(cluster) == b"saved"


def test_directory_is_kept_if_etcd_cannot_start_and_replaced_if_it_is_corrupt(tmp_path, monkeypatch):
    hook_path = install_wrapper(tmp_path, monkeypatch)
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        put_value(cluster, b"saved")
        member_directory = cluster.directory.get_node_directory("etcd-0") / "data" / "member"
        cluster.stop_node("etcd-0")
        segments = {path: path.stat().st_mtime_ns for path in member_directory.glob("wal/*.wal")}
        hook_path.write_text("echo flag provided but not defined; exit 2\n")
        cluster.start_node("etcd-0", wait=False)
        wait_until(lambda: "flag provided but not defined" in cluster.get_process_state("etcd-0").problem)
        assert segments and segments == {path: path.stat().st_mtime_ns for path in segments}

        cluster.stop_node("etcd-0")
        hook_path.write_text("")
        (member_directory / "snap" / "db").write_bytes(b"corrupt" * 10_000)
        cluster.start_node("etcd-0")
        assert read_replica(cluster, "etcd-0") == b"saved"
        assert "etcd member rejoined" in cluster.read_log("supervisor")
