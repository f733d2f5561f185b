"""A multi-host deployment on this machine: one supervisor, directory and loopback address per host."""

import socket
import time
from contextlib import ExitStack, contextmanager, nullcontext

from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.config.provisioning import initialize_deployment
from tdopf.cluster.config.schema import Role
from tdopf.cluster.config.sites import assign_sites
from tdopf.cluster.supervisor.daemon import spawn_supervisor
from tdopf.cluster.supervisor.messages import GET_PROCESSES
from tdopf.cluster.supervisor.ports import choose_loopback_hostname
from tdopf.cluster.supervisor.status_tokens import read_current_tokens
from testbed.cluster import RunningCluster, wait_until


class RunningDeployment(RunningCluster):
    """The administrator's view of the cluster. With a ``VirtualNetwork``, each host runs in its namespace."""

    def __init__(self, path, network=None):
        super().__init__(path)
        self.network = network

    @property
    def tokens(self):
        self.wait_for_tokens()
        return super().tokens

    def wait_for_tokens(self):
        """The gateways create the first tokens, and ``cluster status`` saves them in the administrator's directory."""
        if self.config.get_nodes(Role.GATEWAY):
            wait_until(lambda: self.directory.read_tokens().admin or self.run(read_current_tokens))

    def get_host(self, name):
        return RunningCluster(self.path / "hosts" / name)

    def start_host(self, name):
        with self.network.enter_namespace(name) if self.network else nullcontext():
            spawn_supervisor(self.get_host(name).directory, stop_with_caller=True)

    def wait_for_supervisors(self):
        """``wait_until_ready`` does not wait for a host without nodes."""

        async def count_replies(context):
            return len(await context.rpc.gather_replies(addresses, GET_PROCESSES, None, timeout=60))

        addresses = [host.address for host in self.config.hosts]
        wait_until(lambda: self.run(count_replies) == len(addresses))

    @contextmanager
    def isolate_host(self, name):
        """Point a host without replicas at sockets that never answer, in place of etcd and the storage nodes."""
        directory = self.get_host(name).directory
        config = directory.read_config()
        replicas = [*config.get_nodes(Role.ETCD), *config.get_nodes(Role.STORAGE)]
        with ExitStack() as stack:
            listeners = {node: stack.enter_context(socket.create_server((node.hostname, 0))) for node in replicas}
            silent = [replace(node, port=listener.getsockname()[1]) for node, listener in listeners.items()]
            stack.callback(directory.write_config, config)
            directory.write_config(layout.replace_nodes(config, silent))
            time.sleep(1.0)  # A node caches the configuration this long.
            yield

    def destroy(self):
        for path in self.path.glob("hosts/*"):
            self.get_host(path.name).destroy()


def create_loopback_host(name):
    return layout.parse_host(f"{name}={choose_loopback_hostname()}")


@contextmanager
def start_deployment(
    parent_directory,
    host_names="abc",
    workers_per_host=1,
    roles=tuple(Role),
    settings=None,
    network=None,
    sites=None,
    witness_name=None,
    **options,
):
    hosts = [
        layout.parse_host(f"{name}={network.addresses[name]}") if network else create_loopback_host(name)
        for name in host_names
    ]
    config = layout.plan_deployment(
        assign_sites(hosts, sites or {}, witness_name), workers_per_host, gateway_port=7380, **options
    )
    config = layout.remove_nodes(config, {node.name for node in config.nodes if node.role not in roles})
    config = layout.merge_settings(config, settings or {})
    deployment = RunningDeployment(parent_directory / "deployment", network)
    initialize_deployment(deployment.directory, config)
    try:
        for name in host_names:
            deployment.start_host(name)
        deployment.wait_until_ready(timeout=900)
        deployment.wait_for_supervisors()
        deployment.wait_for_tokens()
        yield deployment
    finally:
        deployment.destroy()
