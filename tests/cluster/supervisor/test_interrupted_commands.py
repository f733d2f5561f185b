"""An interrupted or mistaken command blocks no later one, and costs no availability."""

from contextlib import suppress
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.messages import REQUEST_VOTE, ClusterError, VoteRequest
from tdopf.model.errors import InputError
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import create_loopback_host, start_deployment

pytestmark = pytest.mark.anyio


@pytest.fixture
def cluster(tmp_path):
    with start_deployment(tmp_path, "abc", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as deployment:
        yield deployment


async def test_interrupted_addition_of_a_host_can_be_repeated(context, monkeypatch):
    host = create_loopback_host("d")
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(operations, "provision_host", Mock(side_effect=InterruptedError))
        await operations.add_host(context, host, 1)
    directory = ClusterDirectory(await operations.add_host(context, host, 1))
    assert [node.role for node in directory.read_config().get_host_nodes("d")] == [Role.WORKER]
    with pytest.raises(InputError, match="host name d is used 2 times"):
        await operations.add_host(context, host, 1)


async def test_accepted_move_to_a_lost_host_blocks_no_later_change(context):
    await operations.add_host(context, create_loopback_host("d"), 0)
    config = context.config
    proposal = replace(layout.move_node(config, "storage-0", "d"), revision=config.revision + 1)
    request = VoteRequest(config, 1 << 40, proposal)
    for name in "abc":
        await context.rpc.call(config.get_host(name).address, REQUEST_VOTE, request, timeout=60)
    with suppress(ClusterError):  # This one completes the move instead, unless a supervisor has.
        await update_config(context, lambda current: current)
    assert context.config.get_node("storage-0").host == "d"
    await operations.move_node(context, "storage-0", "a")


async def test_last_running_gateway_is_not_moved_to_an_unreachable_host(context):
    await operations.add_host(context, create_loopback_host("d"), 0)
    *others, last = context.config.get_nodes(Role.GATEWAY)
    for gateway in others:
        await operations.move_node(context, gateway.name, "d")
    with pytest.raises(ClusterError, match=f"{last.name} was not moved.*host d is not reachable"):
        await operations.move_node(context, last.name, "d")
