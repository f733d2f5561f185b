"""The supervisor: keeps the processes of one host equal to the nodes that the configuration assigns to it."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig, Role
from tdopf.cluster.runtime.clock_exchange import GET_CLOCK_STATE, READ_CLOCKS, ClockKeeper
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.logs import rotate_logs
from tdopf.cluster.runtime.process import ProcessState, RestartBackoff
from tdopf.cluster.runtime.roles import FORK_GROUPS
from tdopf.cluster.runtime.upgrade import GET_COMMON_FORMAT_VERSION, GET_FORMAT_VERSION, confirm_upgrade
from tdopf.cluster.supervisor import messages
from tdopf.cluster.supervisor.config_exchange import adopt_config, pull_config
from tdopf.cluster.supervisor.etcd_members import EtcdMembers
from tdopf.cluster.supervisor.fork_client import ForkClient
from tdopf.cluster.supervisor.study_coordinators import run_study_coordinators
from tdopf.cluster.transport.server import Handlers, RpcServer
from tdopf.cluster.transport.tasks import cancel_tasks

logger = logging.getLogger(__name__)

_RECONCILE_INTERVAL_SECONDS = 1.0
_CONFIG_PULL_INTERVAL_SECONDS = 15.0
_LOG_ROTATION_INTERVAL_SECONDS = 60.0


class Supervisor:
    def __init__(self, context: ClusterContext) -> None:
        self._context = context
        self._directory = context.directory
        self._host_name = context.directory.read_host_name()
        self._fork_clients = {roles: ForkClient(context.directory, roles) for roles in FORK_GROUPS}
        self._clock = ClockKeeper(context, self._host_name)
        self._tasks: dict[NodeConfig, asyncio.Task[None]] = {}
        self._states: dict[str, ProcessState] = {}
        self._etcd_members = EtcdMembers(context, self._host_name)
        self._stopped_names: frozenset[str] = frozenset()
        self._reconciled: tuple[ClusterConfig, frozenset[str]] | None = None
        self._reconcile_lock = asyncio.Lock()

    async def run(self) -> None:
        """Supervise until cancelled, then stop every node."""
        host = self._context.config.get_host(self._host_name)
        address = Address(host.listen_host or host.hostname, host.port)
        # A host that was replaced while it was down must not start the nodes that have moved.
        await asyncio.gather(pull_config(self._context), self._confirm_upgrade())
        server = RpcServer(address, self._directory.create_tls_context(server_side=True), self._get_handlers())
        logger.info("supervisor started", extra={"host": host.name, "address": str(address)})
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(_run_periodically(self._reconcile_nodes, _RECONCILE_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(lambda: pull_config(self._context), _CONFIG_PULL_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(self._rotate_logs, _LOG_ROTATION_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(self._confirm_upgrade, _RECONCILE_INTERVAL_SECONDS))
                tasks.create_task(self._clock.compare_clocks_periodically())
                tasks.create_task(_run_periodically(self._run_study_coordinators, _RECONCILE_INTERVAL_SECONDS))
                tasks.create_task(server.serve())
        finally:
            # etcd stops last, so that the other nodes can release their leases.
            await cancel_tasks(task for node, task in self._tasks.items() if node.role is not Role.ETCD)
            await cancel_tasks(self._tasks.values())
            await asyncio.gather(*(client.close() for client in self._fork_clients.values()))
            logger.info("supervisor stopped")

    def _get_handlers(self) -> Handlers:
        return {
            messages.GET_PROCESSES: lambda _: list(self._states.values()),
            messages.STOP_NODE: lambda name: self._set_stopped_names(self._stopped_names | {name}),
            messages.START_NODE: lambda name: self._set_stopped_names(self._stopped_names - {name}),
            GET_FORMAT_VERSION: lambda _: DIRECTORY_FORMAT_VERSION,
            GET_COMMON_FORMAT_VERSION: lambda _: self._directory.read_common_format_version(),
            messages.GET_CONFIG_REVISION: lambda _: self._context.config.revision,
            messages.GET_CONFIG: lambda _: self._context.config,
            messages.ADOPT_CONFIG: lambda config: adopt_config(self._directory, config),
            READ_CLOCKS: lambda _: self._clock.read_clocks(),
            GET_CLOCK_STATE: lambda _: self._clock.get_state(),
            **self._etcd_members.get_handlers(),
        }

    def _set_stopped_names(self, names: frozenset[str]) -> Awaitable[None]:
        self._stopped_names = names
        # A node that started from a cached configuration would be restarted a moment after it reports ready.
        self._directory.get_config(max_age_seconds=0.0)
        return self._reconcile_nodes()

    def _get_state(self, node_name: str) -> ProcessState:
        return self._states.get(node_name) or ProcessState(
            node_name, str(self._directory.get_node_directory(node_name))
        )

    async def _reconcile_nodes(self) -> None:
        async with self._reconcile_lock:
            config, stopped_names = self._context.config, self._stopped_names
            if self._reconciled == (config, stopped_names):
                return
            # Any change to a node other than draining restarts it.
            assigned = [replace(node, draining=False) for node in config.get_host_nodes(self._host_name)]
            enabled = [node for node in assigned if node.name not in stopped_names]
            await cancel_tasks([self._tasks.pop(node) for node in self._tasks.keys() - set(enabled)])
            self._states = {node.name: self._get_state(node.name) for node in assigned}
            self._etcd_members.drop_evidence_except(assigned)
            for name in stopped_names & self._states.keys():
                self._states[name].record_problem("stopped by the operator")
            for node in enabled:
                if node not in self._tasks:
                    self._tasks[node] = asyncio.create_task(self._keep_running(node, self._states[node.name]))
            self._reconciled = (config, stopped_names)

    async def _keep_running(self, node: NodeConfig, state: ProcessState) -> None:
        backoff = RestartBackoff()
        state.problem = ""
        while True:
            try:
                if node.role is Role.ETCD:
                    await self._etcd_members.run_member(node, state)
                else:
                    state.record_exit(await self._get_fork_client(node.role).run_node(state))
            except Exception as error:
                state.record_failure(f"cannot start: {error}")
            await backoff.wait()

    def _get_fork_client(self, role: Role) -> ForkClient:
        return next(client for roles, client in self._fork_clients.items() if role in roles)

    async def _run_study_coordinators(self) -> None:
        await run_study_coordinators(self._context, self._host_name, self._get_fork_client(Role.COORDINATOR))

    async def _confirm_upgrade(self) -> None:
        await confirm_upgrade(self._context, self._host_name)

    async def _rotate_logs(self) -> None:
        await asyncio.to_thread(rotate_logs, self._directory.log_directory)


async def _run_periodically(function: Callable[[], Awaitable[None]], interval_seconds: float) -> None:
    while True:
        try:
            await function()
        except Exception:
            logger.exception("periodic task failed")
        await asyncio.sleep(interval_seconds)
