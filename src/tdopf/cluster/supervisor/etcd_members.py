"""The etcd members of one host, and the RPC methods that reach their gates."""

import asyncio
import logging
import shutil
from collections.abc import Collection
from contextlib import aclosing, suppress
from typing import NamedTuple

from tdopf.cluster.catalog.checksums import is_damaged
from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.etcd import recovery
from tdopf.cluster.etcd.directories import archive_directory, delete_replaced_directories, is_witness
from tdopf.cluster.etcd.evidence import DiskEvidence
from tdopf.cluster.etcd.forwarded_reads import FORWARD_READ
from tdopf.cluster.etcd.gate import EtcdGate
from tdopf.cluster.etcd.isolated import delete_scratch_copies
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.process import get_data_directory
from tdopf.cluster.etcd.rejoin import has_log_diverged
from tdopf.cluster.etcd.replica_reads import ReplicaReader
from tdopf.cluster.etcd.restart_tokens import HOLD_TOKEN, REDEEM_TOKEN, HoldRequest, RedeemRequest, leave_tokens
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.process import ProcessState
from tdopf.cluster.storage.settings import StorageSettings
from tdopf.cluster.transport.method import RefusedError
from tdopf.cluster.transport.server import Handlers

logger = logging.getLogger(__name__)

_SPACE_CHECK_INTERVAL_SECONDS = 2.0
_MARGIN_BYTES = 64 << 20  # A storage node refuses a write that would reach its reserve, so it stays above that.


class _EnabledMember(NamedTuple):
    gate: EtcdGate
    reader: ReplicaReader


class EtcdMembers:
    def __init__(self, context: ClusterContext, host_name: str) -> None:
        self._context = context
        self._host_name = host_name
        self._enabled: dict[str, _EnabledMember] = {}
        self._evidence: dict[NodeConfig, DiskEvidence] = {}  # Outlives `cluster stop-node`.
        delete_scratch_copies(context.directory)

    def get_handlers(self) -> Handlers:
        return {
            recovery.PROBE_MEMBER: lambda request: self._get_member(request).gate.probe_member(),
            recovery.STOP_MEMBER: lambda request: self._get_member(request).gate.stop_member(request),
            recovery.CONFIRM_STOP: lambda request: self._get_member(request).gate.confirm_stop(request),
            recovery.START_MEMBER: lambda request: self._get_member(request).gate.start_member(request),
            recovery.READ_ENTRY_DIGESTS: lambda request: self._get_member(request).gate.read_entry_digests(request),
            recovery.START_ALONE: lambda request: self._get_member(request).gate.start_member(request, is_alone=True),
            recovery.LIST_VOTER_URLS: lambda request: self._get_member(request).gate.list_voter_urls(),
            recovery.READ_REPLICA: lambda request: self._get_member(request).reader.read_ranges(request.ranges),
            HOLD_TOKEN: lambda request: self._get_member(request).gate.hold_token(request),
            REDEEM_TOKEN: lambda request: self._get_member(request).gate.redeem_token(request),
            FORWARD_READ: lambda read: self._context.etcd.answer_forwarded_read(read),
        }

    async def run_member(self, config: NodeConfig, state: ProcessState) -> None:
        """Keep the member running until cancelled."""
        directory = self._context.directory
        evidence = self._evidence.setdefault(config, DiskEvidence(get_data_directory(directory, config.name)))
        async with (
            aclosing(EtcdMember(self._context, config, state, evidence, is_damaged)) as member,
            aclosing(ReplicaReader(directory, member)) as reader,
        ):
            await member.find_binary()  # Without one, the member must count as absent in a recovery.
            gate = EtcdGate(self._context, member, state)
            self._enabled[config.name] = _EnabledMember(gate, reader)
            cleanup = asyncio.create_task(self._free_space_periodically(member))
            try:
                await gate.run()
            finally:
                cleanup.cancel()
                del self._enabled[config.name]

    async def leave_restart_tokens(self) -> None:
        """Call this once the members have stopped for good."""
        directory, rpc = self._context.directory, self._context.rpc
        await asyncio.gather(*(leave_tokens(directory, rpc, *item) for item in self._evidence.items()))

    def is_enabled(self, member_name: str) -> bool:
        return member_name in self._enabled

    async def check_join(self, config: NodeConfig) -> None:
        """Raise unless this host has free ports for the member, and an executable that its peers accept."""
        async with self._open_unassigned_member(config) as member:
            await member.find_binary_for_join()

    def drop_evidence_except(self, assigned: Collection[NodeConfig]) -> None:
        for config in self._evidence.keys() - assigned:
            self._evidence.pop(config).clear()

    async def archive_moved_members(self) -> None:
        """Set a moved member's directory aside once its successor is verified. After a move back, it would be old."""
        context = self._context
        for member in context.config.get_nodes(Role.ETCD):
            path = get_data_directory(context.directory, member.name)
            if member.host != self._host_name and path.exists():
                probe = (await recovery.survey_members(context.config, context.rpc, [member.name])).probes.get(
                    member.name
                )
                if probe and probe.activity.is_serving and probe.disk.is_witness:
                    await self._archive_member(member)

    async def _archive_member(self, successor: NodeConfig) -> None:
        async with self._open_unassigned_member(successor) as member:
            has_diverged = await has_log_diverged(member, self._context.config, self._context.rpc)
        if successor in self._context.config.nodes and successor.name not in self._enabled:
            path = archive_directory(member.data_directory, has_diverged)
            if has_diverged:
                logger.error("kept an etcd directory with writes that the cluster lacks", extra={"path": str(path)})

    def _open_unassigned_member(self, config: NodeConfig) -> aclosing[EtcdMember]:
        """Return this host's directory and clients for a member that it does not run."""
        evidence = DiskEvidence(get_data_directory(self._context.directory, config.name))
        return aclosing(EtcdMember(self._context, config, ProcessState(config.name), evidence, is_damaged))

    async def _free_space_periodically(self, member: EtcdMember) -> None:
        """Delete the member's replaced directories before they take the reserve that garbage collection needs."""
        while True:
            with suppress(OSError):
                reserve_bytes = self._context.config.get_settings("storage", StorageSettings).min_free_bytes
                if shutil.disk_usage(member.data_directory.parent).free < reserve_bytes + _MARGIN_BYTES:
                    is_verified = member.has_served and is_witness(member.data_directory)
                    for path in delete_replaced_directories(member.data_directory, kept_count=0 if is_verified else 1):
                        logger.warning("deleted a replaced etcd directory from a full disk", extra={"path": str(path)})
            await asyncio.sleep(_SPACE_CHECK_INTERVAL_SECONDS)

    def _get_member(
        self,
        request: recovery.GateRequest | recovery.EntryRequest | recovery.ReplicaRequest | HoldRequest | RedeemRequest,
    ) -> _EnabledMember:
        if request.member_name not in self._enabled:
            raise RefusedError(f"etcd member {request.member_name} is not enabled on host {self._host_name}")
        return self._enabled[request.member_name]
