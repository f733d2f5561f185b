"""The start-up gate: the only way in which an etcd member is started. docs/design/etcd-safety.md has the argument.

An old copy of a data directory looks valid, and a member that votes from one can silently erase acknowledged writes.
A stopped member therefore starts in one of three ways:

1. If this supervisor has evidence that the directory is current, on that directory (see also ``restart_tokens``).
2. If the other members have a quorum, after they have committed an entry without it (see ``rejoin``).
3. As a recovery tells it to, after comparing the logs of enough members (see ``recovery``).
"""

import asyncio
import logging
import time
from math import inf

from tdopf.cluster.config.machines import UNTAGGED
from tdopf.cluster.etcd.isolated import remove_other_members
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.membership import fetch_peer_urls, fetch_replayed_members, get_peer_urls, parse_voter_url
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.recovery import EntryRequest, GateRequest, MemberProbe, Survey, recover_cluster, survey_members
from tdopf.cluster.etcd.recovery_plan import MemberActivity, MemberDisk, RecoveryBlockedError, StartMode
from tdopf.cluster.etcd.rejoin import is_far_behind, prepare_rejoin
from tdopf.cluster.etcd.repair_plan import Repair
from tdopf.cluster.etcd.restart_tokens import HoldRequest, RedeemRequest, hold_token, redeem_held_token
from tdopf.cluster.etcd.wal import EntryDigest, list_segments, read_entry_digests
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.process import ProcessState, RestartBackoff
from tdopf.cluster.transport.method import RefusedError, RpcError, UnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.filesystem.durability import create_directory

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.25
_RECOVERY_LEASE_SECONDS = 3.0
_VOTER_TIMEOUT_SECONDS = 60.0


class EtcdGate:
    def __init__(self, context: ClusterContext, member: EtcdMember, state: ProcessState) -> None:
        self._context = context
        self._member = member
        self._state = state
        # Holds at most one task, which owns the etcd process. _lock serialises its replacement.
        self._activity = BackgroundTasks()
        self._lock = asyncio.Lock()
        # The recovery that this gate coordinates. It replaces _activity, and so runs outside it.
        self._recovery: asyncio.Task[None] | None = None
        # The recovery that stopped this member and read its log, if the directory is unchanged since.
        self._recovery_id: str | None = None
        self._lease_renewal_time = -inf  # When that recovery last called. It is not superseded during its lease.
        self._is_permitted = False  # A recovery has chosen this member, which is starting or running.
        self._voter_deadline = -inf  # Until then, the others may be joining this member, which has started alone.
        self._is_waiting = False
        self._has_failed = False  # The last start ended by itself, and not by a signal.
        # If not, the member has been stopped for any time, in which a recovery may have discarded the end of its log.
        self._has_run = False
        self._is_closed = False

    async def run(self) -> None:
        """Keep the member running until cancelled."""
        create_directory(self._member.data_directory.parent)
        self._activity.start(self._keep_running())
        try:
            await asyncio.Event().wait()
        finally:
            async with self._lock:
                self._is_closed = True
                if self._recovery:
                    self._recovery.cancel()
                await self._activity.cancel_all()

    async def probe_member(self) -> MemberProbe:
        member = self._member
        is_resuming = member.evidence.exists and not self._has_failed
        is_running = self._is_permitted or is_resuming or self._state.pid is not None
        is_serving = is_running and await member.is_serving(member.config.address)
        is_starting = member.is_starting or (is_running and self._state.pid is None)
        activity = MemberActivity(is_running, is_serving, is_starting, time.monotonic() < self._voter_deadline)
        peer_urls = get_peer_urls(self._context.config)
        machine = member.machine.get_view({peer.name: peer.host for peer in member.get_peers()})
        return MemberProbe(activity, member.describe_disk(), self._is_waiting, peer_urls, member.is_joining, machine)

    async def read_entry_digests(self, request: EntryRequest) -> list[EntryDigest]:
        directory, first_index = self._member.data_directory, request.first_index
        digests = await asyncio.to_thread(
            read_entry_digests, directory, first_index, request.last_index, committed_only=True
        )
        if not digests:
            raise RefusedError(f"the log of {request.member_name} has no committed entry {first_index}")
        return digests

    async def list_voter_urls(self) -> list[str]:
        members = await fetch_replayed_members(self._member.peers, [self._member.config], self._member.timeout_factor)
        return [parse_voter_url(member).url for member in members if not member.get("isLearner")]

    def hold_token(self, request: HoldRequest) -> str:
        if self._state.pid is None or not self._member.evidence.exists:
            raise RefusedError(f"{request.member_name} does not run, or has not caught up")
        return hold_token(self._member.evidence, request)

    async def redeem_token(self, request: RedeemRequest) -> None:
        member = self._member
        if self._state.pid is None:  # Its log may have been replaced since its exit.
            raise RefusedError(f"{request.member_name} does not run")
        await redeem_held_token(member.evidence, member.data_directory, request)

    async def stop_member(self, request: GateRequest) -> MemberDisk:
        async with self._lock:
            await self._activity.cancel_all()
            # The recovery may leave this member out, and then relies on its staying stopped.
            self._member.evidence.clear()
            self._member.tokens.is_redeemable = False
            self._recovery_id = request.recovery_id
            try:
                return await self._member.read_disk()
            finally:
                self._lease_renewal_time = time.monotonic()
                self._activity.start(self._keep_running(delay=_RETRY_SECONDS))

    def confirm_stop(self, request: GateRequest) -> None:
        if request.recovery_id != self._recovery_id:
            raise RefusedError(f"recovery {request.recovery_id} of {request.member_name} has been superseded")
        self._lease_renewal_time = time.monotonic()

    async def start_member(self, request: GateRequest, is_alone: bool = False) -> None:
        async with self._lock:
            self.confirm_stop(request)
            self._recovery_id = None
            await self._activity.cancel_all()
            self._activity.start(self._keep_running(request.mode, is_alone=is_alone))

    async def _keep_running(
        self, permitted_mode: StartMode | None = None, delay: float = 0.0, is_alone: bool = False
    ) -> None:
        await asyncio.sleep(delay)
        backoff = RestartBackoff()
        while not self._is_closed:
            try:
                self._is_permitted = permitted_mode is not None
                exit_status = await (
                    self._run_voter(permitted_mode, is_alone) if permitted_mode else self._run_unprompted()
                )
                self._has_failed, self._has_run = exit_status >= 0, True
                self._state.record_exit(exit_status)
            except EtcdError as error:
                self._state.record_problem(f"cannot join etcd: {error}")
            except Exception as error:
                self._has_failed = True
                self._state.record_failure(f"cannot start etcd: {str(error) or repr(error)}")
            finally:
                permitted_mode, self._is_permitted, self._voter_deadline = None, False, -inf
            await backoff.wait()

    async def _run_unprompted(self) -> int:
        member = self._member
        while not await member.has_current_disk():
            if await self._wait_for_quorum():
                return await self._rejoin_cluster()
        needs_rejoin = (
            self._has_failed
            or not self._has_run
            or member.keeps_exiting
            or member.requested_repair is Repair.REJOIN
            or await is_far_behind(member)
        )
        if needs_rejoin and await member.is_any_peer_serving():
            return await self._rejoin_cluster()
        return await self._run_voter(StartMode.RESUME)

    async def _wait_for_quorum(self) -> bool:
        """Return True when the other members serve, or False with evidence. A recovery cancels the calling task."""
        start_time = blocked_time = time.monotonic()
        self._is_waiting = True
        try:
            while not await self._member.is_any_peer_serving():
                if await self._member.redeem_tokens():
                    return False
                survey = await survey_members(self._context.config, self._context.rpc)
                settings = self._member.get_settings()
                try:
                    if survey.needs_recovery(time.monotonic() - start_time > settings.recovery_timeout_seconds):
                        survey.check_feasibility(settings.assurance)
                        is_overdue = time.monotonic() - blocked_time > settings.absent_member_timeout_seconds
                        if not survey.errors or is_overdue or settings.trust_disks:
                            self._start_recovery(survey)
                    else:
                        blocked_time = time.monotonic()
                except RecoveryBlockedError as error:
                    blocked_time = time.monotonic()
                    reasons = "; ".join([str(error), *(f"{name}: {text}" for name, text in survey.errors.items())])
                    self._state.record_problem(f"etcd has no quorum, and recovery is blocked: {reasons}")
                await asyncio.sleep(_RETRY_SECONDS)
            return True
        finally:
            self._is_waiting = False

    def _start_recovery(self, survey: Survey) -> None:
        async def recover_members() -> None:
            try:
                context, assurance = self._context, self._member.get_settings().assurance
                await recover_cluster(
                    context.config, context.rpc, survey.probes, assurance, self._member.timeout_factor
                )
            except (RpcError, RecoveryBlockedError) as error:
                logger.warning("recovery failed", extra={"error": str(error)})
                if isinstance(error, RpcError):
                    self._member.double_timeouts()

        is_idle = self._recovery is None or self._recovery.done()
        lease_seconds = _RECOVERY_LEASE_SECONDS * self._member.timeout_factor
        has_lease_expired = time.monotonic() - self._lease_renewal_time > lease_seconds
        if is_idle and has_lease_expired and survey.find_coordinator() == self._member.config.name:
            self._recovery = asyncio.create_task(recover_members())

    async def _run_voter(self, mode: StartMode, is_alone: bool = False) -> int:
        member, config = self._member, self._context.config
        if mode is StartMode.EMPTY or (mode is StartMode.RESUME and not list_segments(member.data_directory)):
            try:
                peer_urls = await fetch_peer_urls(
                    member.peers, member.config, member.get_peers(), member.timeout_factor
                )
            except TimeoutError:
                member.double_timeouts()
                raise
            binary = await member.find_binary_for_join()
        else:
            peer_urls, binary = get_peer_urls(config), await member.find_binary()
        if is_alone:
            self._voter_deadline = inf
            await remove_other_members(self._context.directory, binary, member.client, member.config)
            self._voter_deadline = time.monotonic() + _VOTER_TIMEOUT_SECONDS
        elif mode is not StartMode.RESUME:
            member.replace_directory(follows_barrier=False)
        if mode is StartMode.BOOTSTRAP:
            member.machine.update_record(voter_tag=UNTAGGED)
        elif member.machine.record.has_foreign_voter and member.machine.record.generation:  # 0 after a retirement.
            member.machine.update_record(has_inherited_voter=True)
        return await member.run_until_exit(binary, peer_urls, bootstrap=mode is StartMode.BOOTSTRAP)

    async def _rejoin_cluster(self) -> int:
        self._recovery_id = None
        try:
            plan = await prepare_rejoin(self._member, self._context.config, self._context.rpc)
        except UnavailableError as error:
            self._member.double_timeouts()
            raise EtcdError(f"no other member's log could be read: {error}") from error
        logger.info("etcd member rejoined", extra={"node": self._member.config.name})
        return await self._member.run_until_exit(plan.binary, plan.peer_urls, has_lost_log=plan.has_lost_log)
