from functools import partial

import pytest
from msgspec.structs import replace

from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.supervisor.operations import add_storage_group
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment


@pytest.mark.parametrize("is_group_lost", [False, True])
def test_accepted_loss_of_etcd_data_gives_every_group_the_marks(tmp_path, monkeypatch, is_group_lost):
    async def advance_mark_in_second_group(context):
        config = replace(context.config, nodes=tuple(context.config.storage_groups[1]))
        await BlobClient(lambda: config, context.rpc).advance_mark("main", 1)

    resume = partial(operations.resume_cluster, assurance=Assurance.LOSS_IS_ACCEPTED)
    settings = {"storage": {"repair_interval_seconds": 3600}}
    with start_deployment(tmp_path, "abcdef", 0, INFRASTRUCTURE_ROLES, settings, replica_count=3) as cluster:
        cluster.run(add_storage_group)
        second_group = cluster.config.storage_groups[1]
        cluster.run(advance_mark_in_second_group)
        for node in second_group:
            cluster.stop_node(node.name)
        members = cluster.config.get_nodes(Role.ETCD)
        for member in members:
            cluster.stop_node(member.name)
        for member in members[1:]:
            cluster.get_host(member.host).erase_disk(member.name)
        for member in members:
            cluster.start_node(member.name, wait=False)
        wait_until(lambda: cluster.get_status().resume_command)
        with monkeypatch.context() as patch, pytest.raises(ClusterError, match="storage group 1"):
            patch.setattr(operations, "_STORAGE_TIMEOUT_SECONDS", 0.0, raising=False)
            cluster.run(resume)

        other_hosts = sorted(set("abcdef") - {node.host for node in second_group})
        for node, host_name in zip(second_group, other_hosts, strict=True):
            if is_group_lost:
                move = partial(operations.move_node, node_name=node.name, host_name=host_name)
                cluster.run(partial(move, accepts_data_loss=True))
            else:
                cluster.start_node(node.name, wait=False)
        cluster.run(resume)
        for node in second_group:
            cluster.stop_node(node.name)
        assert "main" in cluster.run(lambda context: context.blobs.read_marks()) or is_group_lost
