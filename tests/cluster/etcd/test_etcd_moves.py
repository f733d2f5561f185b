"""Changes of etcd's membership, which only a member that has moved to another host makes."""

import shlex
import shutil

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.etcd.membership import replace_identity
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.recovery import survey_members
from testbed.cluster import start_cluster, wait_until
from testbed.deployment import start_deployment
from testbed.service import run_tdopf
from tests.cluster.etcd.test_etcd_availability import get_value, put_value, read_replica
from tests.cluster.etcd.test_etcd_rejoin import list_voter_ids


def move_member(cluster, member_name, host_name):
    run_tdopf("cluster", "move-node", member_name, host_name, "--data-dir", cluster.path)
    cluster.wait_until_ready(member_name)


def start_with_spare_hosts(tmp_path, host_names):
    return start_deployment(tmp_path, host_names, roles=["etcd"], replica_count=3)


def test_host_with_an_outdated_configuration_neither_removes_its_successor_nor_stands_in_for_it(tmp_path):
    with start_with_spare_hosts(tmp_path, "abcd") as cluster:
        old_config = cluster.config
        move_member(cluster, "etcd-0", "d")
        put_value(cluster, b"saved")
        voter_ids = list_voter_ids(cluster)
        cluster.stop_node("etcd-0")  # A successor that does not serve is protected too.
        with pytest.raises(EtcdError, match="newer configuration"):
            cluster.run(lambda context: replace_identity(context.etcd, old_config, old_config.get_node("etcd-0")))
        assert list_voter_ids(cluster) == voter_ids
        survey = cluster.run(lambda context: survey_members(old_config, context.rpc))
        assert not survey.probes and "other addresses" in survey.errors["etcd-1"]


def test_no_voter_is_removed_while_it_serves_or_another_move_is_unfinished(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"], replica_count=5) as cluster:

        def replace_member(name):
            """Replace the identity by one at another peer port, on which nothing starts."""
            member = replace(cluster.config.get_node(name), peer_port=7900 + int(name[-1]))
            config = layout.replace_nodes(cluster.config, [member])
            cluster.run(lambda context: replace_identity(context.etcd, config, member))

        with pytest.raises(EtcdError, match="etcd-0 still serves"):
            replace_member("etcd-0")
        for name in ("etcd-0", "etcd-1"):
            cluster.stop_node(name)
        put_value(cluster, b"saved")
        replace_member("etcd-0")
        voter_ids = list_voter_ids(cluster)
        with pytest.raises(EtcdError, match="etcd-0 has not finished joining"):
            replace_member("etcd-1")
        assert len(voter_ids) == 5 and list_voter_ids(cluster) == voter_ids

        cluster.start_node("etcd-0")  # It has moved back, and replaces the identity that never started.
        assert len(list_voter_ids(cluster)) == 5 and get_value(cluster) == b"saved"


def test_directory_from_before_a_move_is_resumed_at_any_addresses(tmp_path):
    with start_with_spare_hosts(tmp_path, "abcde") as cluster:

        def restore_directory():
            """Follow docs/reference/recovery.md, and return the arguments of the last step."""
            for name in "abcde":
                cluster.get_host(name).stop()
            for path in cluster.path.glob("hosts/*/nodes/etcd-*/data"):
                shutil.rmtree(path)
            shutil.copytree(tmp_path / "kept", data_directory)
            for name in "abcde":
                cluster.start_host(name)
            wait_until(lambda: not cluster.run(lambda context: survey_members(context.config, context.rpc)).errors)
            return shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:]

        for _ in range(2):
            put_value(cluster, b"saved")
        wait_until(lambda: read_replica(cluster, "etcd-1") == b"saved")
        cluster.stop_node("etcd-1")
        data_directory = cluster.get_host("b").directory.get_node_directory("etcd-1") / "data"
        shutil.copytree(data_directory, tmp_path / "kept")
        cluster.start_node("etcd-1")
        move_member(cluster, "etcd-0", "d")
        put_value(cluster, b"overwritten")
        run_tdopf(*restore_directory())
        assert get_value(cluster) == b"saved"

        move_member(cluster, "etcd-2", "e")
        put_value(cluster, b"overwritten")
        run_tdopf(*restore_directory())
        assert [read_replica(cluster, name) for name in cluster.get_node_names("etcd")] == [b"saved"] * 3


def test_former_host_sets_the_directory_of_a_moved_member_aside(tmp_path):
    with start_with_spare_hosts(tmp_path, "abcd") as cluster:
        move_member(cluster, "etcd-0", "d")
        directory = cluster.get_host("a").directory.get_node_directory("etcd-0")
        wait_until(lambda: not (directory / "data").exists())
        assert list(directory.glob("replaced/*/member/wal/*.wal"))
