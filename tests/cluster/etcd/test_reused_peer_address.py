from functools import partial

from tdopf.cluster.supervisor import operations
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import create_loopback_host, start_deployment


def test_moved_member_joins_after_another_has_taken_its_former_address(tmp_path):
    with start_deployment(tmp_path, "abcde", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.run(partial(operations.add_host, host=create_loopback_host("f"), worker_count=0))
        for name in ("etcd-0", "etcd-1"):  # A serving member does not move until etcd-0 has joined.
            cluster.stop_node(name)
        cluster.run(partial(operations.move_node, node_name="etcd-0", host_name="f"))
        cluster.run(partial(operations.move_node, node_name="etcd-1", host_name="a"))
        cluster.wait_until_ready("etcd-1")
        cluster.start_host("f")
        cluster.wait_until_ready("etcd-0")
