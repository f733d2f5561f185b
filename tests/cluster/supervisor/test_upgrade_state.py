import pytest
from msgspec.structs import replace

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.supervisor.config_exchange import send_config
from tdopf.cluster.supervisor.messages import REQUEST_VOTE, VoteRequest
from tdopf.cluster.transport.method import RemoteError
from testbed.cluster import wait_until
from testbed.deployment import start_deployment


def test_common_version_of_the_previous_release_stays_in_effect_during_an_upgrade(tmp_path):
    directory = ClusterDirectory(tmp_path)
    directory.raise_common_format_version(4)
    assert directory.have_hosts_reached(4)
    assert not directory.are_hosts_upgraded()
    directory.record_hosts_upgraded()
    assert directory.are_hosts_upgraded()


def test_upgrade_is_confirmed_only_once_every_host_has_answered(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=()) as cluster:
        assert all(cluster.get_host(name).directory.are_hosts_upgraded() for name in "abc")
        for name in "abc":
            wait_until(lambda name=name: "supervisor started" in cluster.get_host(name).read_log("supervisor"))
            cluster.get_host(name).stop()
            cluster.get_host(name).directory.common_format_version_path.unlink()
        for name in "ab":
            cluster.start_host(name)
            wait_until(lambda name=name: cluster.get_host(name).read_log("supervisor").count("supervisor started") == 2)
            assert not cluster.get_host(name).directory.are_hosts_upgraded()

        cluster.start_host("c")
        wait_until(lambda: all(cluster.get_host(name).directory.are_hosts_upgraded() for name in "abc"))

        cluster.get_host("c").stop()
        cluster.get_host("a").stop()
        cluster.get_host("a").directory.common_format_version_path.unlink()
        cluster.start_host("a")
        wait_until(cluster.get_host("a").directory.are_hosts_upgraded)


def test_storage_refuses_an_earlier_release_only_once_every_host_is_upgraded(tmp_path, monkeypatch):
    def read_blob(protocol_name):
        monkeypatch.setattr("tdopf.cluster.transport.client.PROTOCOL_NAMES", [protocol_name])
        return cluster.run(lambda context: context.blobs.get(ref))

    with start_deployment(tmp_path, "abcd", workers_per_host=0, roles=[Role.STORAGE]) as cluster:
        for name in "abcd":
            cluster.get_host(name).stop()
            cluster.get_host(name).directory.common_format_version_path.unlink()
        for name in "abc":
            cluster.start_host(name)
        cluster.wait_until_ready()
        monkeypatch.setattr("tdopf.cluster.transport.client.PROTOCOL_NAMES", ["tdopf/2"])
        ref = cluster.run(lambda context: context.blobs.put(b"data"))
        assert read_blob("tdopf/2") == b"data"

        for name in "abc":
            cluster.get_host(name).directory.raise_common_format_version(4)
        with pytest.raises(StorageUnavailableError, match="another tdopf version"):
            read_blob("tdopf/1")
        assert read_blob("tdopf/2") == b"data"

        cluster.start_host("d")
        wait_until(lambda: all(cluster.get_host(name).directory.are_hosts_upgraded() for name in "abc"))
        for protocol_name in ("tdopf/2", "tdopf/3"):
            with pytest.raises(StorageUnavailableError, match="upgrade the caller's tdopf"):
                read_blob(protocol_name)
        assert cluster.get_status().ready


def test_upgraded_hosts_adopt_no_configuration_from_an_earlier_release(tmp_path, monkeypatch):
    def send_revision(revision):
        config = replace(cluster.config, revision=revision)
        return cluster.run(lambda context: send_config(context, config, config.hosts))

    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=[Role.STORAGE]) as cluster:
        assert send_revision(2) == []
        # A supervisor would complete a proposal that it has voted for.
        predecessor = replace(cluster.config, revision=2)
        request = VoteRequest(predecessor, 1, replace(predecessor, revision=3))
        monkeypatch.setattr("tdopf.cluster.transport.client.PROTOCOL_NAMES", ["tdopf/2"])
        assert send_revision(3) == ["a", "b", "c"]
        address = predecessor.hosts[0].address
        with pytest.raises(RemoteError, match="upgrade the caller's tdopf"):
            cluster.run(lambda context: context.rpc.call(address, REQUEST_VOTE, request, timeout=60))
        assert [cluster.get_host(name).config.revision for name in "abc"] == [2] * 3
