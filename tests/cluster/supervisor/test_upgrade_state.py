from contextlib import aclosing, suppress
from functools import partial
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.checksums import is_damaged
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.evidence import DiskEvidence
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.membership import find_voter_id, list_members
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.process import get_data_directory
from tdopf.cluster.etcd.rejoin import prepare_rejoin
from tdopf.cluster.runtime.process import ProcessState
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.supervisor.config_exchange import send_config
from tdopf.cluster.supervisor.messages import REQUEST_VOTE, VoteRequest
from tdopf.cluster.transport.method import RemoteError
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until, wait_until_async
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


@pytest.mark.parametrize(("peer_version", "is_tagged"), [(4, False), (5, True)])
def test_new_machine_tags_its_voter_unless_a_host_cannot_read_that(tmp_path, monkeypatch, peer_version, is_tagged):
    async def rejoin_as_new_machine(context):
        node = context.config.get_node("etcd-2")
        voter_id = find_voter_id(await list_members(context.etcd), node)
        context.directory.machine.update_record(voter_tag=None)
        monkeypatch.setattr(context.directory, "have_hosts_reached", lambda version: False)
        monkeypatch.setattr(context.rpc, "gather_replies", AsyncMock(return_value={node.address: peer_version}))
        evidence = DiskEvidence(get_data_directory(context.directory, node.name))
        async with aclosing(EtcdMember(context, node, ProcessState(node.name), evidence, is_damaged)) as member:
            plan = await wait_until_async(partial(try_rejoin, member, context))
        assert ("@" in plan.peer_urls[node.name]) == is_tagged
        assert find_voter_id(await list_members(context.etcd), node) not in (None, voter_id)

    async def try_rejoin(member, context):
        with suppress(EtcdError):  # etcd changes no member within 5 s of a peer's connection.
            return await prepare_rejoin(member, context.config, context.rpc)

    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        cluster.stop_node("etcd-2")
        cluster.get_host("c").run(rejoin_as_new_machine)
