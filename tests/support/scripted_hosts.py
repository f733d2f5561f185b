"""Supervisors in the test's event loop that answer calls, and take no step by themselves."""

import asyncio
import shutil
from contextlib import asynccontextmanager

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.provisioning import initialize_deployment
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.host import Supervisor
from tdopf.cluster.transport.server import RpcServer
from tdopf.cluster.transport.tasks import cancel_tasks
from testbed.cluster import RunningCluster
from testbed.deployment import create_loopback_host


class ScriptedHost:
    def __init__(self, path):
        self.path = path
        self._server = None

    @property
    def record(self):
        return self.context.directory.machine.record

    async def start(self):
        self.context = ClusterContext(ClusterDirectory(self.path))
        supervisor = Supervisor(self.context)
        self.registry, self.voter, self._handlers = supervisor._registry, supervisor._voter, supervisor._get_handlers()
        await self.connect()

    async def connect(self):
        directory = self.context.directory
        address = self.context.config.get_host(directory.read_host_name()).address
        server = RpcServer(address, directory.create_tls_context(server_side=True), self._handlers)
        self._server = asyncio.create_task(server.serve())
        await asyncio.sleep(0)

    async def disconnect(self):
        """Answer no further call. The supervisor keeps its memory."""
        await cancel_tasks(filter(None, [self._server]))
        await self.context.close()
        await asyncio.sleep(0.01)  # The callers' connections read their end of file.

    async def reboot(self):
        await self.disconnect()
        RunningCluster(self.path).clear_memory()
        await self.start()

    async def register(self):
        self.registry.needs_reset.clear()
        await self.registry.exchange_states()
        await self.registry.register_machine()


class ScriptedCluster(dict):
    """The hosts by machine name. ``context`` is the administrator's."""

    def __init__(self, path):
        super().__init__()
        self.path, self.context = path, ClusterContext(ClusterDirectory(path))

    async def start_machine(self, name, source_name=None):
        """Start the machine ``name``, by default from the directory of the host with that name."""
        if source_name:
            shutil.copytree(self[source_name].path, self.path / "hosts" / name)
        self[name] = ScriptedHost(self.path / "hosts" / name)
        await self[name].start()
        return self[name]


@asynccontextmanager
async def run_scripted_cluster(path, host_names="abc"):
    """Yield hosts that have registered, and whose votes have caught up."""
    cluster = ScriptedCluster(path)
    config = layout.plan_deployment(list(map(create_loopback_host, host_names)), 0, gateway_port=7380)
    initialize_deployment(cluster.context.directory, config)
    try:
        for name in host_names:
            await cluster.start_machine(name)
        for host in cluster.values():
            await host.register()
        for host in cluster.values():
            assert host.registry.is_complete and await host.voter.catch_up()
        yield cluster
    finally:
        await cluster.context.close()
        for host in cluster.values():
            await host.disconnect()
            RunningCluster(host.path).clear_memory()
