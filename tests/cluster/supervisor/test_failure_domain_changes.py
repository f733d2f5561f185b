from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.supervisor.config_changes import update_config
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import start_deployment


def test_renaming_the_failure_domains_keeps_the_quorum_while_a_host_is_down(tmp_path):
    def rename_domains(config):
        nodes = [replace(node, failure_domain=f"rack-{node.host}") for node in config.nodes]
        return layout.replace_nodes(config, nodes)

    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.run(lambda context: context.etcd.put("key", b"value"))
        cluster.get_host("a").kill_all()
        cluster.run(lambda context: update_config(context, rename_domains))
        for name in ("etcd-1", "etcd-2"):  # Returns once the supervisor has applied its configuration.
            cluster.start_node(name, wait=False)
        assert cluster.run(lambda context: context.etcd.get("key", timeout=20)).value == b"value"
