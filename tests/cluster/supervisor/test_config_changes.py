"""Only a validated successor of the cluster's own configuration takes effect."""

import asyncio
import re
import shutil
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.messages import GET_CONFIG, REQUEST_VOTE, STOP_NODE, ClusterError, VoteRequest
from tdopf.cluster.transport.method import RemoteError
from tdopf.model.errors import InputError
from testbed.cluster import RunningCluster, wait_until, wait_until_async
from testbed.deployment import create_loopback_host, start_deployment
from testbed.service import run_tdopf

pytestmark = pytest.mark.anyio


@pytest.fixture
def cluster(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=[Role.STORAGE]) as deployment:
        yield deployment


def set_setting(value):
    return lambda config: layout.merge_settings(config, {"storage": {"min_free_bytes": value}})


def read_host_configs(cluster):
    addresses = [host.address for host in cluster.config.hosts]
    return list(cluster.run(lambda context: context.rpc.gather_replies(addresses, GET_CONFIG, None, 60)).values())


def remove_second_group(directory):
    tables = re.split(r"(?m)^(?=\[)", directory.config_path.read_text())
    directory.config_path.write_text("".join(table for table in tables if "storage_group = 1" not in table))


def start_hosts(cluster, names):
    for name in names:
        cluster.start_host(name)
    cluster.wait_until_ready()


@pytest.mark.parametrize("directory_name", [".", "hosts/a"])
@pytest.mark.parametrize("has_adopted_config", [True, False])
def test_refused_edit_is_neither_distributed_nor_discarded(cluster, directory_name, has_adopted_config):
    cluster.run(operations.add_storage_group)
    caller = RunningCluster(cluster.path / directory_name)
    if not has_adopted_config:  # As in a directory of version 3.
        caller.stop()
        caller.directory.adopted_config_path.unlink()
    remove_second_group(caller.directory)
    edited_text = caller.directory.config_path.read_text()
    if not has_adopted_config and directory_name != ".":
        start_hosts(cluster, "a")

    with pytest.raises(InputError, match="not removed or renamed"):
        caller.run(operations.apply_edited_config)
    caller.run(lambda context: update_config(context, set_setting(1)))
    configs = read_host_configs(cluster)
    assert [(len(config.storage_groups), config.revision) for config in configs] == [(2, 3)] * 3
    assert caller.directory.config_path.read_text() == edited_text
    with pytest.raises(InputError, match="has revision 2, but the cluster is at revision 3"):
        caller.run(operations.apply_edited_config)


@pytest.mark.parametrize("step", ["update_config", "wait_until_ready"])
def test_repetition_of_an_interrupted_addition_adds_no_second_storage_group(cluster, step):
    with patch.object(operations, step, side_effect=InterruptedError), pytest.raises(InterruptedError):
        cluster.run(operations.add_storage_group)
    for expected_count in (2, 3):
        run_tdopf("cluster", "add-storage-group", "--data-dir", cluster.path)
        assert [len(config.storage_groups) for config in read_host_configs(cluster)] == [expected_count] * 3


def test_addition_of_a_storage_group_waits_for_its_own_nodes_after_a_concurrent_one(cluster):
    async def update_after_other_addition(context, change):
        await update_config(context, layout.add_storage_group)
        return await update_config(context, change)

    with (
        patch.object(operations, "update_config", update_after_other_addition),
        patch.object(operations, "wait_until_ready") as wait_until_ready,
    ):
        cluster.run(operations.add_storage_group)
    assert wait_until_ready.call_args.args[1] == cluster.config.storage_groups[2]


def test_refused_addition_of_a_storage_group_is_not_taken_for_an_interrupted_one(cluster):
    with pytest.raises(InputError, match="3 different hosts"):
        cluster.run(lambda context: operations.add_storage_group(context, ["a"]))
    cluster.get_host("b").run(operations.add_storage_group)
    cluster.run(operations.add_storage_group)
    assert len(cluster.config.storage_groups) == 3


def test_change_without_a_majority_of_hosts_changes_nothing(cluster):
    initial = cluster.config
    for name in "bc":
        cluster.get_host(name).stop()
    with pytest.raises(ClusterError, match="nothing was changed"):
        cluster.run(lambda context: update_config(context, set_setting(1)))
    start_hosts(cluster, "bc")
    assert [cluster.config, *read_host_configs(cluster)] == [initial] * 4


@pytest.mark.parametrize("revision", [2, 5])
def test_revision_that_no_host_has_is_not_the_base_of_a_change(cluster, revision):
    cluster.directory.write_config(replace(cluster.config, revision=revision))
    cluster.get_host("b").run(operations.add_storage_group)
    cluster.run(lambda context: update_config(context, set_setting(1)))
    assert [len(config.storage_groups) for config in (cluster.config, *read_host_configs(cluster))] == [2] * 4


async def test_concurrent_changes_never_share_a_revision(cluster):
    async def add_host(caller_name, host):
        async with cluster.get_host(caller_name).connect() as context:
            await update_config(context, lambda config: layout.add_host(config, host, 0))

    confirmed_names = set()
    for index in range(5):
        hosts = {name: create_loopback_host(f"{name}{index}") for name in "abc"}
        errors = await asyncio.gather(*map(add_host, hosts, hosts.values()), return_exceptions=True)
        assert None in errors and all(isinstance(error, ClusterError | None) for error in errors)
        confirmed_names |= {host.name for host, error in zip(hosts.values(), errors, strict=True) if error is None}
        first, *others = read_host_configs(cluster)
        assert others == [first] * 2
        assert confirmed_names <= {host.name for host in first.hosts}


async def accept_proposal(context, host_names):
    """Leave the votes of a command that was interrupted before it distributed its change."""
    proposal = replace(set_setting(1)(context.config), revision=2)
    for name in host_names:
        address, request = context.config.get_host(name).address, VoteRequest(context.config, 1 << 40, proposal)
        while not (await context.rpc.call(address, REQUEST_VOTE, request, timeout=60)).is_granted:
            await asyncio.sleep(0.05)
    return proposal


async def test_change_that_only_an_unreachable_host_has_adopted_is_not_replaced(cluster, context):
    proposal = await accept_proposal(context, "ab")
    cluster.get_host("a").stop()
    cluster.get_host("a").directory.write_config(proposal)
    try:
        await update_config(context, set_setting(2))
    except ClusterError as error:
        assert "another command" in str(error)
        assert read_host_configs(cluster) == [proposal] * 2
    else:  # A supervisor completed the proposal first.
        assert context.config.revision == 3


async def test_supervisors_complete_an_interrupted_change(cluster, context):
    proposal = await accept_proposal(context, "ab")
    cluster.get_host("a").stop()
    cluster.start_host("a")
    await wait_until_async(lambda: read_host_configs(cluster) == [proposal] * 3)


def test_outdated_directory_reports_and_stops_a_moved_node(cluster, tmp_path):
    outdated = [
        RunningCluster(shutil.copytree(cluster.path, tmp_path / name, ignore=shutil.ignore_patterns("hosts")))
        for name in ("status", "stop")
    ]
    cluster.run(lambda context: operations.add_host(context, create_loopback_host("d"), 0))
    cluster.start_host("d")
    cluster.run(lambda context: operations.move_node(context, "storage-0", "d"))
    cluster.wait_until_ready()

    assert {node.name: node.host for node in outdated[0].get_status().nodes}["storage-0"] == "d"
    outdated[1].stop_node("storage-0")
    assert cluster.get_process_state("storage-0").pid is None
    former_address = cluster.config.get_host("a").address
    with pytest.raises(RemoteError, match="host a has no node storage-0"):
        cluster.run(lambda context: context.rpc.call(former_address, STOP_NODE, "storage-0", timeout=60))

    def move_back(host_name):
        cluster.run(lambda context: operations.move_node(context, "storage-0", host_name))
        expected = str(cluster.get_host(host_name).directory.get_node_directory("storage-0"))
        wait_until(lambda: (state := cluster.get_process_state("storage-0")).data_directory == expected and state.pid)

    move_back("a")
    move_back("d")  # The host has forgotten that the node was stopped.


async def test_added_host_gets_the_tokens_of_the_running_hosts(cluster, context):
    edited = replace(cluster.tokens, admin="admin-edited")
    for name in "abc":
        cluster.get_host(name).directory.tokens_path.write_bytes(msgspec.json.encode(edited))
    path = await operations.add_host(context, create_loopback_host("d"), 0)
    assert ClusterDirectory(path).read_tokens() == edited
