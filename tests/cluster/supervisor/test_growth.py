"""A serving cluster gets further hosts and replicas."""

import asyncio
import itertools
import math
import os
import shutil
from contextlib import suppress
from functools import partial

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.growth_plan import plan_replica_step
from tdopf.cluster.config.schema import Address, Role
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.recovery_plan import MemberDisk, RecoveryBlockedError, plan_recovery
from tdopf.cluster.etcd.wal import LogPosition
from tdopf.cluster.storage.group_call import GroupCall
from tdopf.cluster.storage.messages import LocateReply, StorageError
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.config_exchange import check_transition
from tdopf.cluster.supervisor.growth import set_host_address, set_replica_count
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.supervisor.operations import add_host
from tdopf.cluster.supervisor.ports import choose_loopback_hostname
from tdopf.cluster.supervisor.status import wait_until_ready
from tdopf.cluster.transport.method import UnavailableError
from tdopf.model.errors import InputError
from testbed.cluster import INFRASTRUCTURE_ROLES, RunningCluster, start_cluster
from testbed.deployment import RunningDeployment, create_loopback_host, start_deployment
from testbed.network import create_network
from testbed.service import run_tdopf


def run_beside_writes(cluster, operation, expected_errors=()):
    """Return the blobs that were saved during ``operation``, by the etcd key that was saved with each."""

    async def write_until_done(context):
        task, refs = asyncio.create_task(asyncio.to_thread(cluster.run, operation)), {}
        for index in itertools.count():
            with suppress(*expected_errors):
                ref = await context.blobs.put(key := b"key-%d" % index)
                await context.etcd.put(key.decode(), key)
                refs[key] = ref
            if (await asyncio.wait([task], timeout=0.1))[0]:
                await task
                return refs

    return cluster.run(write_until_done)


def check_writes(cluster, refs):
    async def read_values(context):
        return [((await context.etcd.get(key.decode())).value, await context.blobs.get(refs[key])) for key in refs]

    assert len(refs) > 1
    assert cluster.run(read_values) == [(key, key) for key in refs]


def test_three_replicas_become_five_and_survive_the_loss_of_two_former_ones(tmp_path):
    with start_deployment(tmp_path, "abcde", 0, INFRASTRUCTURE_ROLES, replica_count=3) as cluster:
        refs = run_beside_writes(cluster, lambda context: set_replica_count(context, 5))
        for name in "ab":
            cluster.get_host(name).kill_all()
        check_writes(cluster, refs)
        cluster.run(lambda context: context.blobs.put(b"later"))


@pytest.mark.parametrize("replica_count", [1, 3])
def test_one_machine_becomes_three_hosts_and_can_then_be_lost(tmp_path, replica_count):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES, replica_count=replica_count) as first_machine:
        cluster, hostname = RunningDeployment(first_machine.path), choose_loopback_hostname()

        async def grow_cluster(context):
            if replica_count > 1:
                await set_host_address(context, "local", hostname, moves_gateways=False)
                assert context.config.list_hostnames("local") == {hostname}
            for name in "ab":
                await add_host(context, create_loopback_host(name), 0)
                cluster.start_host(name)
            await set_replica_count(context, 3)

        try:
            # A majority of two replicas includes the new one, so writes fail until that has started.
            refs = run_beside_writes(cluster, grow_cluster, (EtcdError, StorageError) if replica_count == 1 else ())
            first_machine.stop()
            check_writes(cluster.get_host("a"), refs)
        finally:
            cluster.destroy()


def test_storage_calls_succeed_after_every_replica_has_left_a_cached_configuration(tmp_path, monkeypatch):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES, replica_count=3) as cluster:
        ref = cluster.run(lambda context: context.blobs.put(b"before"))
        cluster.run(lambda context: context.blobs.advance_mark("main", 7))
        monkeypatch.setattr(ClusterDirectory.get_config, "__defaults__", (math.inf,))
        calls = [
            (lambda blobs: blobs.put(b"before"), ref),
            (lambda blobs: blobs.put_stripe(b"before", "case"), ref),
            (lambda blobs: blobs.get(ref), b"before"),
            (lambda blobs: blobs.get_many([ref]), [b"before"]),
            (lambda blobs: blobs.retain([ref]), []),
            (lambda blobs: blobs.read_marks(), {"main": 7}),
            (lambda blobs: blobs.read_marks_of_every_group(), {"main": 7}),
        ]

        async def call_after_moves(context, index=0):
            if index == len(calls):
                return await set_host_address(context, "local", choose_loopback_hostname(), moves_gateways=False)
            revision, (call, expected) = context.directory.get_config().revision, calls[index]
            await asyncio.to_thread(cluster.run, partial(call_after_moves, index=index + 1))
            assert context.directory.get_config().revision == revision
            assert await call(context.blobs) == expected

        cluster.run(call_after_moves)


def test_address_that_the_host_lacks_and_a_host_that_cannot_reach_it_are_refused(tmp_path):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        config = cluster.config
        with pytest.raises(ClusterError, match=r"nothing was changed.* 192\.0\.2\.1:.*Cannot assign"):
            cluster.run(lambda context: set_host_address(context, "local", "192.0.2.1", moves_gateways=False))
        with pytest.raises(InputError, match="cluster set-address local ADDRESS"):
            cluster.run(lambda context: add_host(context, layout.parse_host("a=192.0.2.1"), 0))
        assert cluster.config == config


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("ip"), reason="requires root and iproute2")
def test_gateway_that_has_stayed_on_loopback_is_probed_through_its_host(tmp_path):
    roles = (*INFRASTRUCTURE_ROLES, Role.GATEWAY)
    with create_network("abc") as network, start_deployment(tmp_path, "abc", 0, roles, network=network) as cluster:
        gateway = replace(cluster.config.get_node("gateway-0"), hostname="127.0.0.1")
        cluster.run(lambda context: update_config(context, lambda config: layout.replace_nodes(config, [gateway])))
        cluster.wait_until_ready(gateway.name, timeout=30)
        cluster.stop_node(gateway.name)
        assert cluster.run(lambda context: context.get_node_statuses([gateway])) == {gateway.name: None}


def test_steps_are_valid_transitions_that_end_with_the_roles_of_a_new_cluster():
    hosts = [layout.parse_host(f"h{index}=10.0.0.{index + 1}") for index in range(7)]
    config = layout.add_storage_group(layout.plan_deployment(hosts, 1, replica_count=3, gateway_port=7380))
    with pytest.raises(InputError, match="add or move one etcd node at a time"):
        check_transition(config, plan_replica_step(plan_replica_step(config, 7), 7))
    while (updated := plan_replica_step(config, 7)) != config:
        assert not updated.find_problems()
        check_transition(config, updated)
        config = updated
    expected = layout.add_storage_group(layout.plan_deployment(hosts, 1, gateway_port=7380))
    for role in Role:
        assert len({node.host for node in config.get_nodes(role)}) == len(
            {node.host for node in expected.get_nodes(role)}
        )
    with pytest.raises(InputError, match="cannot be reduced to 5"):
        plan_replica_step(config, 5)


def test_growth_from_a_copy_of_a_host_directory_fails_while_a_storage_node_is_down(tmp_path):
    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        copy = RunningCluster(tmp_path / "copy")
        shutil.copytree(cluster.get_host("a").path, copy.path, ignore=shutil.ignore_patterns("nodes", "*.tmp"))
        cluster.get_host("c").stop()
        with pytest.raises(ClusterError, match="not ready after"):
            copy.run(lambda context: wait_until_ready(context, [context.config.get_node("storage-2")], 0.0))
        output = run_tdopf("cluster", "set-replicas", 3, "--data-dir", copy.path, expected_status=1)
        assert "may lack blobs: storage-2" in output


def test_added_gateways_get_the_usual_port():
    hosts = [layout.parse_host(f"h{index}=10.0.0.{index + 1}") for index in range(7)]
    config = layout.plan_deployment(hosts, 1, replica_count=3, gateway_port=8443)
    config = layout.replace_nodes(config, [replace(config.get_nodes(Role.GATEWAY)[0], port=28490)])
    lone_config = layout.reduce_to_host(config, "h4", None, 1)
    assert [node.port for node in lone_config.get_nodes(Role.GATEWAY)] == [8443]
    while (updated := plan_replica_step(config, 5)) != config:
        config = updated
    assert [node.port for node in config.get_nodes(Role.GATEWAY)] == [28490, *[8443] * 6]


@pytest.mark.parametrize("voter_count", [3, 5])
def test_recovery_before_the_new_member_has_a_vote_loses_no_write_to_an_old_disk(voter_count):
    names, majority = [str(index) for index in range(voter_count)], voter_count // 2 + 1
    for holder_count in range(majority - 1, voter_count + 1):
        disks = {name: MemberDisk(LogPosition(1, 9 if name in names[:holder_count] else 5)) for name in names}
        with suppress(RecoveryBlockedError):
            started = plan_recovery(disks | {"new": MemberDisk(None)})
            assert all(set(quorum) & set(names[:holder_count]) for quorum in itertools.combinations(started, majority))


def test_client_of_an_earlier_revision_needs_a_majority_of_the_enlarged_group():
    async def call_three_of_four_replicas():
        replicas, loop = tuple(Address("127.0.0.1", port) for port in range(1, 5)), asyncio.get_running_loop()
        calls, queries = ({address: loop.create_future() for address in replicas[:3]} for _ in range(2))
        for address in replicas[:2]:
            calls[address].set_result(None)
            queries[address].set_result(LocateReply([], 1, 2, replicas))
        calls[replicas[2]].set_exception(UnavailableError("no reply"))
        await GroupCall(1, calls, queries).gather_majority()

    with pytest.raises(StorageError, match="fewer than 3"):
        asyncio.run(call_three_of_four_replicas())
