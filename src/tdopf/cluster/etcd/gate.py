"""The start-up gate: the only way in which an etcd member is started.

An old copy of a data directory looks valid, and a member that votes from one can silently erase acknowledged writes.
A stopped member therefore never restarts on its own authority:

1. If the other members have a quorum, it discards its directory and rejoins as a learner.
2. Otherwise it requests a recovery, which compares the logs of all members (see ``recovery``).
3. If some member's supervisor is unreachable, it waits.
"""

import asyncio
import logging
import shutil
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from tdopf.cluster.config.schema import Address, NodeConfig, Role
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.membership import (
    fetch_peer_urls,
    get_peer_url,
    lock_membership,
    promote_learner,
    replace_with_learner,
)
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.process import get_data_directory, run_etcd
from tdopf.cluster.etcd.recovery import REQUEST_RECOVERY, GateRequest, MemberActivity, MemberDisk, StartMode
from tdopf.cluster.etcd.wal import read_log_position
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.process import ProcessState, RestartBackoff
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.filesystem.durability import create_directory, remove_durably, write_durably

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.05
_RETRY_SECONDS = 0.25
_READ_TIMEOUT_SECONDS = 1.0
_ELECTION_OVERDUE_SECONDS = 15.0
_RECOVERY_TIMEOUT_SECONDS = 5.0
_CATCH_UP_TIMEOUT_SECONDS = 600.0


class EtcdGate:
    def __init__(self, context: ClusterContext, member: NodeConfig, binary: Path, state: ProcessState) -> None:
        self._context = context
        self._member = member
        self._binary = binary
        self._state = state
        self._data_directory = get_data_directory(context.directory, member.name)
        self._bootstrap_marker = context.directory.get_bootstrap_marker_path(member.name)
        # Exists while the data directory is not that of a voting member.
        self._rejoin_marker = self._data_directory.with_name("rejoining")
        self._peers = EtcdClient(self._get_peer_addresses, context.directory.create_tls_context(server_side=False))
        # Holds at most one task, which owns the etcd process. _lock serialises its replacement.
        self._activity = BackgroundTasks()
        self._lock = asyncio.Lock()
        # The recovery that stopped this member and read its log, if the directory is unchanged since.
        self._recovery_id: str | None = None
        self._is_permitted = False  # A recovery has chosen this member, which is starting or running.
        self._is_closed = False

    async def run(self) -> None:
        """Keep the member running until cancelled."""
        create_directory(self._data_directory.parent)
        self._activity.start(self._keep_running())
        try:
            await asyncio.Event().wait()
        finally:
            async with self._lock:
                self._is_closed = True
                await self._activity.cancel_all()
                await self._peers.close()

    async def probe_member(self) -> MemberActivity:
        is_running = self._is_permitted or self._state.pid is not None
        return MemberActivity(is_running, is_serving=is_running and await self._is_serving(self._member.address))

    async def stop_member(self, request: GateRequest) -> MemberDisk:
        async with self._lock:
            await self._activity.cancel_all()
            try:
                position = await asyncio.to_thread(read_log_position, self._data_directory)
                self._recovery_id = request.recovery_id
                is_rejoining = self._rejoin_marker.exists()
                return MemberDisk(None if is_rejoining else position, self._bootstrap_marker.exists(), is_rejoining)
            finally:
                self._activity.start(self._keep_running(delay=_RETRY_SECONDS))

    async def start_member(self, request: GateRequest) -> None:
        async with self._lock:
            if request.recovery_id != self._recovery_id:
                raise EtcdError(f"recovery {request.recovery_id} of {self._member.name} has been superseded")
            self._recovery_id = None
            await self._activity.cancel_all()
            self._activity.start(self._keep_running(request))

    async def _keep_running(self, permission: GateRequest | None = None, delay: float = 0.0) -> None:
        await asyncio.sleep(delay)
        backoff = RestartBackoff()
        while not self._is_closed:
            try:
                if permission is not None:
                    self._is_permitted = True
                    exit_status = await self._run_recovered(permission.mode)
                else:
                    await self._wait_for_quorum()
                    exit_status = await self._rejoin_cluster()
                self._state.record_exit(exit_status)
            except EtcdError as error:
                self._state.record_problem(f"cannot join etcd: {error}")
            except Exception as error:
                self._state.record_failure(f"cannot start etcd: {error!r}")
            finally:
                permission, self._is_permitted = None, False
            await backoff.wait()

    async def _wait_for_quorum(self) -> None:
        """Return when the other members serve. A recovery that this requests cancels the calling task."""
        start_time = time.monotonic()
        while not any(await asyncio.gather(*map(self._is_serving, self._get_peer_addresses()))):
            config = self._context.config
            coordinator = config.get_host(config.get_nodes(Role.ETCD)[0].host).address
            is_overdue = time.monotonic() - start_time > _ELECTION_OVERDUE_SECONDS
            call = self._context.rpc.call(coordinator, REQUEST_RECOVERY, is_overdue, timeout=_RECOVERY_TIMEOUT_SECONDS)
            call.add_done_callback(self._report_blocked_recovery)
            await asyncio.wait([call])
            await asyncio.sleep(_RETRY_SECONDS)

    def _report_blocked_recovery(self, call: asyncio.Future[None]) -> None:
        if (error := call.exception()) and self._state.pid is None and not self._is_closed:
            self._state.record_problem(f"etcd has no quorum, and recovery is blocked: {error}")

    async def _run_recovered(self, mode: StartMode) -> int:
        members = self._context.config.get_nodes(Role.ETCD)
        peer_urls = {member.name: get_peer_url(member) for member in members}
        if mode is StartMode.EMPTY:
            peer_urls = await fetch_peer_urls(self._peers, self._member, members)
        if mode is not StartMode.RESUME:
            self._discard_data(is_rejoining=False)
        log_path = self._context.directory.get_log_path(self._member.name)
        log_offset = log_path.stat().st_size if log_path.exists() else 0
        async with self._run_process(peer_urls, bootstrap=mode is StartMode.BOOTSTRAP) as process:
            while process.returncode is None and self._bootstrap_marker.exists():
                if await self._is_serving(self._member.address):
                    remove_durably(self._bootstrap_marker)
                await asyncio.sleep(_POLL_SECONDS)
            exit_status = await process.wait()
        # A copy from before a rejoin holds an identity that the cluster has removed; only etcd's log says so.
        if b"permanently removed" in log_path.read_bytes()[log_offset:]:
            self._discard_data(is_rejoining=mode is StartMode.EMPTY)
        return exit_status

    async def _rejoin_cluster(self) -> int:
        async with AsyncExitStack() as process_scope:
            async with lock_membership(self._peers, self._member.name), asyncio.timeout(_CATCH_UP_TIMEOUT_SECONDS):
                self._recovery_id = None
                self._discard_data(is_rejoining=True)
                remove_durably(self._bootstrap_marker)
                learner_id, peer_urls = await replace_with_learner(self._peers, self._member)
                process = await process_scope.enter_async_context(self._run_process(peer_urls, bootstrap=False))
                while not await promote_learner(self._peers, learner_id):
                    if process.returncode is not None:
                        return process.returncode
                    await asyncio.sleep(_POLL_SECONDS)
                remove_durably(self._rejoin_marker)
            logger.info("etcd member rejoined", extra={"node": self._member.name})
            return await process.wait()

    @asynccontextmanager
    async def _run_process(
        self, peer_urls: Mapping[str, str], bootstrap: bool
    ) -> AsyncIterator[asyncio.subprocess.Process]:
        try:
            async with run_etcd(self._binary, self._context.directory, self._member, peer_urls, bootstrap) as process:
                self._state.record_start(process.pid)
                yield process
        finally:
            self._state.pid = None

    def _discard_data(self, *, is_rejoining: bool) -> None:
        """Delete the data directory. This runs on the event loop, so that no recovery reads a partly deleted log."""
        create_directory(self._rejoin_marker.parent)
        write_durably(self._rejoin_marker)
        if self._data_directory.exists():
            shutil.rmtree(self._data_directory)
        # etcd does not fsync the parents of the directories that it creates.
        create_directory(self._data_directory / "member" / "snap")
        if not is_rejoining:
            remove_durably(self._rejoin_marker)

    async def _is_serving(self, address: Address) -> bool:
        return await self._peers.is_member_serving(address, timeout=_READ_TIMEOUT_SECONDS)

    def _get_peer_addresses(self) -> list[Address]:
        members = self._context.config.get_nodes(Role.ETCD)
        return [member.address for member in members if member.name != self._member.name]
