"""The supervisor: keeps the processes of one host equal to the nodes that the configuration assigns to it."""

import asyncio
import logging
import shutil
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from tdopf.cluster.config.certificates import read_expiry_times
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig, Role
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.etcd.recovery import CONFIRM_STOP, START_MEMBER, STOP_MEMBER
from tdopf.cluster.runtime.clock_exchange import GET_CLOCK_STATE, READ_CLOCKS, ClockKeeper
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.logs import rotate_logs
from tdopf.cluster.runtime.process import ProcessState, RestartBackoff
from tdopf.cluster.runtime.roles import FORK_GROUPS
from tdopf.cluster.runtime.status import GET_CERTIFICATE_EXPIRY, PROBE_GATEWAY
from tdopf.cluster.runtime.token_replacement import (
    GET_TOKEN_REPLACEMENT,
    MIN_OBSOLETE_AGE_SECONDS,
    SET_TOKEN_REPLACEMENT,
    TOKEN_REPLACEMENT_PROBLEM,
    is_etcd_awaiting_token_replacement,
    is_token_replacement_pending,
)
from tdopf.cluster.runtime.upgrade import GET_COMMON_FORMAT_VERSION, GET_FORMAT_VERSION, RECORD_UPGRADE, confirm_upgrade
from tdopf.cluster.supervisor import messages
from tdopf.cluster.supervisor.config_changes import finish_interrupted_change
from tdopf.cluster.supervisor.config_exchange import (
    adopt_config,
    adopt_newest_config,
    compute_config_digest,
    list_conflicting_hosts,
)
from tdopf.cluster.supervisor.config_voter import ConfigVoter
from tdopf.cluster.supervisor.etcd_members import EtcdMembers
from tdopf.cluster.supervisor.fork_client import ForkClient
from tdopf.cluster.supervisor.hardware import watch_vm_generation
from tdopf.cluster.supervisor.host_monitor import HostMonitor
from tdopf.cluster.supervisor.machine_registry import MachineRegistry
from tdopf.cluster.supervisor.study_coordinators import run_study_coordinators
from tdopf.cluster.transport.method import Method, RefusedError
from tdopf.cluster.transport.server import Handlers, RpcServer
from tdopf.cluster.transport.tasks import cancel_tasks, run_until_first_completes, wait_for_event
from tdopf.filesystem.durability import remove_durably, write_durably
from tdopf.filesystem.volatile_record import VolatileRecord

logger = logging.getLogger(__name__)

_RECONCILE_INTERVAL_SECONDS = 1.0
_CONFIG_PULL_INTERVAL_SECONDS = 15.0
_MACHINE_EXCHANGE_INTERVAL_SECONDS = 2.0
_MIN_REGISTRATION_DELAY_SECONDS = 0.05
_LOG_ROTATION_INTERVAL_SECONDS = 60.0
_MIN_REPLICA_BYTES = 128 << 20  # etcd preallocates this much.
# An earlier release could add a host of its own release, and lacks checks that protect a majority's data.
_UNSAFE_LEGACY_METHODS = (messages.REQUEST_VOTE, messages.ADOPT_CONFIG, STOP_MEMBER, CONFIRM_STOP, START_MEMBER)


class Supervisor:
    def __init__(self, context: ClusterContext) -> None:
        self._context = context
        self._directory = context.directory
        self._host_name = context.directory.read_host_name()
        self._fork_clients = {roles: ForkClient(context.directory, roles) for roles in FORK_GROUPS}
        self._clock = ClockKeeper(context, self._host_name)
        self._servers: dict[Address, asyncio.Task[None]] = {}
        self._tasks: dict[NodeConfig, asyncio.Task[None]] = {}
        self._states: dict[str, ProcessState] = {}
        self._etcd_members = EtcdMembers(context, self._host_name)
        self._registry = MachineRegistry(context, self._host_name)
        self._monitor = HostMonitor(context, self._host_name)
        self._voter = ConfigVoter(context)
        self._config_conflict = (0, "")  # A revision with two contents, and its description.
        self._has_new_config = asyncio.Event()
        self._stopped_names: frozenset[str] = frozenset()
        self._reconciled: tuple[ClusterConfig, dict[str, str]] | None = None
        self._reconcile_lock = asyncio.Lock()
        self._token_record_time = time.monotonic()  # Not before the last write of the token replacement record.

    async def run(self) -> None:
        """Supervise until cancelled, then stop every node."""
        host = self._context.config.get_host(self._host_name)
        if not self._directory.has_adopted_config() and await is_token_replacement_pending(self._context):
            write_durably(self._directory.token_replacement_path)  # This host was rebuilt after the others.
        self._directory.reserve_config_space()
        # A host that was replaced while it was down must not start the nodes that have moved.
        await asyncio.gather(adopt_newest_config(self._context), self._exchange_first_states())
        await confirm_upgrade(self._context, self._host_name)
        host = next((other for other in self._context.config.hosts if other.name == host.name), host)
        if self._directory.has_unapplied_edit(self._context.config):
            logger.warning("cluster.toml has an edit that is not in effect; see `tdopf cluster apply`")
        self._listen_at(host.address, host.listen_host)
        logger.info("supervisor started", extra={"host": host.name, "address": str(host.address)})
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(_run_periodically(self._reconcile_nodes, _RECONCILE_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(self._refresh_config, _CONFIG_PULL_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(self._rotate_logs, _LOG_ROTATION_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(self._confirm_upgrade, _RECONCILE_INTERVAL_SECONDS))
                tasks.create_task(self._clock.compare_clocks_periodically())
                tasks.create_task(_run_periodically(self._run_study_coordinators, _RECONCILE_INTERVAL_SECONDS))
                tasks.create_task(
                    _run_periodically(self._etcd_members.archive_moved_members, _RECONCILE_INTERVAL_SECONDS)
                )
                tasks.create_task(self._keep_registered())
                tasks.create_task(_run_periodically(self._monitor.monitor_hosts, _RECONCILE_INTERVAL_SECONDS))
                tasks.create_task(_run_periodically(self._reset_after_retirement, _MIN_REGISTRATION_DELAY_SECONDS))
                tasks.create_task(watch_vm_generation(lambda: self._registry.retire_machine("it was rolled back")))
                tasks.create_task(_run_periodically(self._remove_obsolete_token_record, _RECONCILE_INTERVAL_SECONDS))
        finally:
            await cancel_tasks(self._servers.values())
            # etcd stops last, so that the other nodes can release their leases.
            await cancel_tasks(task for node, task in self._tasks.items() if node.role is not Role.ETCD)
            await cancel_tasks(self._tasks.values())
            await self._etcd_members.leave_restart_tokens()
            await asyncio.gather(*(client.close() for client in self._fork_clients.values()))
            await self._monitor.close()
            logger.info("supervisor stopped")

    def _listen_at(self, host_address: Address, listen_host: str | None) -> None:
        address = Address(listen_host or host_address.host, host_address.port)
        if address not in self._servers:
            tls_context = self._directory.create_tls_context(server_side=True)
            server = RpcServer(address, tls_context, self._get_handlers(), self._admits_legacy_call)
            self._servers[address] = asyncio.create_task(server.serve())

    def _get_handlers(self) -> Handlers:
        return {
            messages.GET_PROCESSES: lambda _: self._list_states(),
            messages.STOP_NODE: lambda name: self._set_stopped(name, is_stopped=True),
            messages.START_NODE: lambda name: self._set_stopped(name, is_stopped=False),
            messages.RESTART_NODE: self._restart_node,
            GET_FORMAT_VERSION: lambda _: DIRECTORY_FORMAT_VERSION,
            GET_COMMON_FORMAT_VERSION: lambda _: self._directory.read_common_format_version(),
            RECORD_UPGRADE: self._directory.raise_common_format_version,
            messages.GET_CONFIG_REVISION: lambda _: self._context.config.revision,
            messages.GET_CONFIG: lambda _: self._context.config,
            messages.GET_CONFIG_DIGEST: lambda _: compute_config_digest(self._context.config),
            messages.TRUST_MACHINE: self._trust_machine,
            messages.ADOPT_CONFIG: lambda config: adopt_config(self._directory, config),
            messages.REQUEST_VOTE: self._voter.cast_vote,
            messages.LISTEN_AT: lambda address: self._listen_at(
                address, self._context.config.get_host(self._host_name).listen_host
            ),
            messages.CHECK_MOVE_TARGET: self._check_move_target,
            messages.GET_FILE_TOKENS: lambda _: self._directory.read_tokens(),
            messages.GET_CERTIFICATE: lambda _: self._directory.certificate_path.read_bytes(),
            messages.SET_CERTIFICATE: partial(self._write_certificate, self._directory.certificate_path),
            messages.SET_AUTHORITY: partial(self._write_certificate, self._directory.authority_certificate_path),
            GET_CERTIFICATE_EXPIRY: lambda _: read_expiry_times(self._directory),
            PROBE_GATEWAY: lambda request: self._probe_gateway(*request),
            GET_TOKEN_REPLACEMENT: lambda _: self._directory.has_token_replacement_record(),
            SET_TOKEN_REPLACEMENT: self._set_token_replacement,
            READ_CLOCKS: lambda _: self._clock.read_clocks(),
            GET_CLOCK_STATE: lambda _: self._clock.get_state(),
            **self._etcd_members.get_handlers(),
            **self._registry.get_handlers(),
            **self._monitor.get_handlers(),
        }

    def _list_states(self) -> list[ProcessState]:
        revision, conflict = self._config_conflict
        problems = dict.fromkeys(self._states, conflict if revision == self._context.config.revision else "")
        problems |= self._get_token_problems()
        return [replace(state, problem=state.problem or problems[name]) for name, state in self._states.items()]

    def _get_token_problems(self) -> dict[str, str]:
        is_pending = self._directory.has_token_replacement_record()
        gateways = self._context.config.get_nodes(Role.GATEWAY)
        problem = messages.TAKEOVER_PROBLEM if self._directory.has_pending_takeover() else TOKEN_REPLACEMENT_PROBLEM
        return {node.name: problem for node in gateways if is_pending}

    def _admits_legacy_call(self, method: Method[Any, Any], superseding_version: int) -> bool:
        return method not in _UNSAFE_LEGACY_METHODS or not self._directory.have_hosts_reached(superseding_version)

    def _set_stopped(self, node_name: str, *, is_stopped: bool) -> Awaitable[None]:
        # A node that started from a cached configuration would be restarted a moment after it reports ready.
        config = self._directory.get_config(max_age_seconds=0.0)
        if node_name not in (node.name for node in config.get_host_nodes(self._host_name)):
            raise RefusedError(f"host {self._host_name} has no node {node_name} at revision {config.revision}")
        self._stopped_names = self._stopped_names | {node_name} if is_stopped else self._stopped_names - {node_name}
        return self._reconcile_nodes()

    async def _restart_node(self, node_name: str) -> None:
        """Leave a node alone that the operator has stopped."""
        if node_name not in self._stopped_names:
            try:
                await self._set_stopped(node_name, is_stopped=True)
            finally:
                self._stopped_names -= {node_name}
            await self._reconcile_nodes()

    def _set_token_replacement(self, is_pending: bool) -> Awaitable[None]:
        self._token_record_time = time.monotonic()
        with self._directory.release_config_space():
            (write_durably if is_pending else remove_durably)(self._directory.token_replacement_path)
        if not is_pending and len(self._context.config.hosts) > 1:  # The other hosts returned before it took effect.
            remove_durably(self._directory.pending_takeover_path)
        return self._reconcile_nodes()

    async def _remove_obsolete_token_record(self) -> None:
        """Catch up with a ``resume`` that has removed the record from a majority, but did not reach this host."""
        record_time = self._token_record_time
        if time.monotonic() - record_time > MIN_OBSOLETE_AGE_SECONDS and self._directory.has_token_replacement_record():
            with suppress(EtcdUnavailableError):
                is_obsolete = not await is_etcd_awaiting_token_replacement(self._context)
                if is_obsolete and record_time == self._token_record_time:
                    await self._set_token_replacement(False)

    async def _probe_gateway(self, node_name: str, path: str, timeout: float) -> int:
        gateway = self._context.config.get_node(node_name)
        return await self._context.probe_gateway_directly(gateway, f"/{path.lstrip('/')}", timeout) or 0

    def _write_certificate(self, path: Path, pem: bytes) -> None:
        with self._directory.release_config_space():
            write_durably(path, pem)

    async def _check_move_target(self, node: NodeConfig) -> None:
        """Raise unless this host can store a new configuration, and start the replica ``node`` without data."""
        if (free_bytes := shutil.disk_usage(self._directory.path).free) < _MIN_REPLICA_BYTES:
            raise RefusedError(f"its disk has {free_bytes} bytes free; expected at least {_MIN_REPLICA_BYTES}")
        write_durably(self._directory.adopted_config_path, self._directory.adopted_config_path.read_bytes())
        if node.role is Role.ETCD:
            await self._etcd_members.check_join(node)

    def _get_state(self, node_name: str) -> ProcessState:
        return self._states.get(node_name) or ProcessState(
            node_name, str(self._directory.get_node_directory(node_name))
        )

    async def _reconcile_nodes(self) -> None:
        async with self._reconcile_lock:
            config = self._context.config
            # A later node of the same name is another node.
            self._stopped_names &= {node.name for node in config.get_host_nodes(self._host_name)}
            stop_reasons = dict.fromkeys(self._stopped_names, messages.STOPPED_PROBLEM)
            # A running gateway refuses every token itself, and its memory may hold the only copy of a lost mark.
            running_names = {node.name for node in self._tasks}
            stop_reasons |= {
                name: text for name, text in self._get_token_problems().items() if name not in running_names
            }
            for node in config.get_host_nodes(self._host_name):
                if node.name not in stop_reasons and (problem := self._registry.find_problem(node)):
                    stop_reasons[node.name] = problem
            needs_reset = self._registry.needs_reset.is_set()
            if self._reconciled == (config, stop_reasons) and not needs_reset:
                return
            if self._reconciled and self._reconciled[0] != config:
                self._has_new_config.set()
            # Any change to a node other than ``draining`` or ``failure_domain`` restarts it.
            assigned = [
                replace(node, draining=False, failure_domain=node.host)
                for node in config.get_host_nodes(self._host_name)
            ]
            enabled = [node for node in assigned if node.name not in stop_reasons]
            await cancel_tasks([self._tasks.pop(node) for node in self._tasks.keys() - set(enabled)])
            self._remove_marks_of_moved_nodes(config)
            self._states = {node.name: self._get_state(node.name) for node in assigned}
            # Another machine, or this one before a rollback, may have acknowledged writes that the log and marks lack.
            self._etcd_members.drop_evidence_except([] if needs_reset else assigned)
            if needs_reset:
                for node in assigned:
                    VolatileRecord(self._get_marks_path(node)).remove_checksums()
                self._registry.needs_reset.clear()
            for name in stop_reasons.keys() & self._states.keys():
                self._states[name].record_problem(stop_reasons[name])
            for node in enabled:
                if node not in self._tasks:
                    self._states[node.name].problem = ""
                    self._tasks[node] = asyncio.create_task(self._keep_running(node, self._states[node.name]))
            self._reconciled = (config, stop_reasons)

    def _remove_marks_of_moved_nodes(self, config: ClusterConfig) -> None:
        """Make a storage node that is moved back catch up as from an empty disk. Its blobs stay."""
        for node in config.get_nodes(Role.STORAGE):
            if node.host != self._host_name and (path := self._get_marks_path(node)).exists():
                remove_durably(path)

    def _get_marks_path(self, node: NodeConfig) -> Path:
        return self._directory.get_node_directory(node.name) / "marks-v1"

    async def _keep_running(self, node: NodeConfig, state: ProcessState) -> None:
        backoff = RestartBackoff()
        while True:
            try:
                if node.role is Role.ETCD:
                    await self._etcd_members.run_member(node, state)
                else:
                    state.record_exit(await self._get_fork_client(node.role).run_node(state))
            except Exception as error:
                state.record_failure(f"cannot start: {error}")
            await backoff.wait()

    async def _exchange_first_states(self) -> None:
        with suppress(OSError):  # The periodic exchange reports a failed disk.
            await self._registry.exchange_states()

    async def _keep_registered(self) -> None:
        """Exchange the machines' states: at short intervals at first, while the registration or the vote lags."""
        delay_seconds = _MIN_REGISTRATION_DELAY_SECONDS
        while True:
            try:
                await self._registry.exchange_states()
                await self._registry.register_machine()
                is_complete = await self._voter.catch_up() and self._registry.is_complete
                await self._reconcile_nodes()
            except Exception:
                logger.exception("cannot register this machine")
                is_complete = False
            delay_seconds = min(1.25 * delay_seconds, _MACHINE_EXCHANGE_INTERVAL_SECONDS)
            await wait_for_event(
                self._has_new_config, _MACHINE_EXCHANGE_INTERVAL_SECONDS if is_complete else delay_seconds
            )
            if is_complete or self._has_new_config.is_set():
                delay_seconds = _MIN_REGISTRATION_DELAY_SECONDS
            self._has_new_config.clear()

    async def _reset_after_retirement(self) -> None:
        await self._registry.needs_reset.wait()
        await self._reconcile_nodes()

    async def _trust_machine(self, accepts_data_loss: bool) -> None:
        self._directory.get_config(max_age_seconds=0.0)  # The caller may just have moved a node here.
        await self._reconcile_nodes()
        self._registry.force_registration(accepts_data_loss)
        self._voter.trust_vote(accepts_data_loss)
        await self._reconcile_nodes()
        # The caller's survey would count a member as absent until its executable has been found.
        for name in [node.name for node in self._tasks if node.role is Role.ETCD]:
            while not (self._etcd_members.is_enabled(name) or self._get_state(name).problem) and name in self._states:
                await asyncio.sleep(_MIN_REGISTRATION_DELAY_SECONDS)

    def _get_fork_client(self, role: Role) -> ForkClient:
        return next(client for roles, client in self._fork_clients.items() if role in roles)

    async def _run_study_coordinators(self) -> None:
        async def wait_for_retirement() -> None:
            while not self._registry.find_problem():
                await asyncio.sleep(_RECONCILE_INTERVAL_SECONDS)

        fork_client = self._get_fork_client(Role.COORDINATOR)
        await run_until_first_completes(
            wait_for_retirement(), run_study_coordinators(self._context, self._host_name, fork_client)
        )

    async def _refresh_config(self) -> None:
        await adopt_newest_config(self._context)
        revision = self._context.config.revision
        if names := await list_conflicting_hosts(self._context):
            conflict = (
                f"revision {revision} of the configuration differs between hosts {self._host_name} and "
                f"{', '.join(names)}: run `tdopf cluster apply` with the correct cluster.toml"
            )
            logger.error(conflict)
        self._config_conflict = (revision, conflict if names else "")
        await finish_interrupted_change(self._context)

    async def _confirm_upgrade(self) -> None:
        if not self._directory.are_hosts_upgraded():
            await adopt_newest_config(self._context)  # A missed revision may have added a host of an earlier release.
            await confirm_upgrade(self._context, self._host_name)

    async def _rotate_logs(self) -> None:
        await asyncio.to_thread(rotate_logs, self._directory.log_directory)


async def _run_periodically(function: Callable[[], Awaitable[object]], interval_seconds: float) -> None:
    while True:
        try:
            await function()
        except Exception:
            logger.exception("periodic task failed")
        await asyncio.sleep(interval_seconds)
