"""A multi-host deployment on this machine: one supervisor, directory and loopback address per host."""

from contextlib import contextmanager

from tdopf.cluster.config import layout
from tdopf.cluster.config.provisioning import initialize_deployment
from tdopf.cluster.config.schema import Role
from tdopf.cluster.supervisor.daemon import spawn_supervisor
from tdopf.cluster.supervisor.ports import choose_loopback_hostname
from testbed.cluster import RunningCluster


class RunningDeployment(RunningCluster):
    """The administrator's view of the cluster."""

    def get_host(self, name):
        return RunningCluster(self.path / "hosts" / name)

    def start_host(self, name):
        spawn_supervisor(self.get_host(name).directory, stop_with_caller=True)

    def destroy(self):
        for path in self.path.glob("hosts/*"):
            self.get_host(path.name).destroy()


def create_loopback_host(name):
    return layout.parse_host(f"{name}={choose_loopback_hostname()}")


@contextmanager
def start_deployment(
    parent_directory, host_names="abc", workers_per_host=1, roles=tuple(Role), settings=None, **options
):
    hosts = [create_loopback_host(name) for name in host_names]
    config = layout.plan_deployment(hosts, workers_per_host, gateway_port=7380, **options)
    config = layout.remove_nodes(config, {node.name for node in config.nodes if node.role not in roles})
    config = layout.merge_settings(config, settings or {})
    deployment = RunningDeployment(parent_directory / "deployment")
    initialize_deployment(deployment.directory, config)
    try:
        for name in host_names:
            deployment.start_host(name)
        deployment.wait_until_ready(timeout=900)
        yield deployment
    finally:
        deployment.destroy()
