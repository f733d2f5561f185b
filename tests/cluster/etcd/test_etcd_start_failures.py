"""Moves and recoveries with a host on which etcd does not start."""

import shutil
from functools import partial

import pytest

from tdopf.cluster.etcd.binary import find_etcd
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor import operations, replica_moves
from tdopf.cluster.supervisor.host import Supervisor
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.transport.method import RefusedError
from testbed.cluster import start_cluster, wait_until
from testbed.deployment import start_deployment
from tests.cluster.etcd.test_etcd_availability import get_value, put_value


@pytest.fixture
def fault_path(tmp_path, monkeypatch):
    """A shell script that runs before each start of etcd, with its arguments."""
    path, executable = tmp_path / "fault", tmp_path / "etcd"
    path.touch()
    executable.write_text(f'#!/bin/sh\n. {path}\nexec {find_etcd().path} "$@"\n')
    executable.chmod(0o755)
    monkeypatch.setenv("TDOPF_ETCD", str(executable))
    return path


def move_member(cluster, member_name, host_name):
    cluster.run(lambda context: operations.move_node(context, member_name, host_name))


def test_member_is_not_moved_to_a_host_that_cannot_run_etcd(tmp_path, fault_path, monkeypatch):
    with start_deployment(tmp_path, "abcd", roles=["etcd"], replica_count=3) as cluster:
        fault_path.write_text('case "$*" in */hosts/d/*) exit 1;; esac')
        monkeypatch.setattr(replica_moves, "_READY_TIMEOUT_SECONDS", 3.0)
        with pytest.raises(ClusterError, match=r"host d cannot run it: .* exited with status 1"):
            move_member(cluster, "etcd-0", "d")
        assert cluster.get_host("a").config.get_node("etcd-0").host == "a"


def test_host_with_a_full_disk_refuses_a_replica(tmp_path, monkeypatch):
    with start_cluster(tmp_path, roles=["storage"]) as cluster:
        usage = shutil.disk_usage(tmp_path)._replace(free=0)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
        with pytest.raises(RefusedError, match="0 bytes free"):
            cluster.run(lambda context: Supervisor(context)._check_move_target(context.config.get_node("storage-0")))


def test_serving_member_is_not_moved_before_an_earlier_successor_has_joined(tmp_path, monkeypatch):
    with start_deployment(tmp_path, "abcdefg", roles=["etcd"], replica_count=5) as cluster:
        for name in "af":
            cluster.get_host(name).stop()
        move_member(cluster, "etcd-0", "f")
        with monkeypatch.context() as patch, pytest.raises(ClusterError, match="etcd-0 has not joined"):
            patch.setattr(replica_moves, "_READY_TIMEOUT_SECONDS", 3.0)
            move_member(cluster, "etcd-1", "g")
        cluster.start_host("f")
        cluster.wait_until_ready("etcd-0")
        move_member(cluster, "etcd-1", "g")
        cluster.wait_until_ready()


def test_resume_repeats_a_recovery_in_which_a_member_fails_to_start(tmp_path, fault_path, monkeypatch):
    settings = {"etcd": {"restart_token_lifetime_seconds": 3}}  # Host b leaves one with host c.
    with start_deployment(tmp_path, "abc", roles=["etcd"], settings=settings) as cluster:
        put_value(cluster, b"saved")
        for name in "abc":
            cluster.get_host(name).stop()
        fault_path.write_text(f'case "$*" in *--name=etcd-0*) : > {fault_path}; exit 1;; esac')
        for name in "ab":
            cluster.start_host(name)
        wait_until(lambda: cluster.get_status().resume_command)
        monkeypatch.setattr(operations, "wait_until_ready", partial(operations.wait_until_ready, timeout=60))
        cluster.run(partial(operations.resume_cluster, assurance=Assurance.DISKS_ARE_CURRENT))
        assert not fault_path.read_text()
        assert get_value(cluster) == b"saved"
