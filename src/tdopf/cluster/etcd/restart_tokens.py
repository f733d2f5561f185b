"""Carries a member's evidence across an orderly stop of its supervisor. docs/design/etcd-safety.md has the argument.

The stopping member leaves tokens in its peers' memory. Any later start of that member voids one of them, so a disk that
can redeem them all is the one that it stopped with, and no image from before such a start.
"""

import asyncio
import logging
import time
import uuid
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from types import NoneType

import msgspec

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.etcd.evidence import DiskEvidence, HeldToken, LogFingerprint, read_log_fingerprint
from tdopf.cluster.etcd.membership import format_barrier_key
from tdopf.cluster.etcd.process import EtcdSettings, get_data_directory
from tdopf.cluster.etcd.recovery import get_supervisor_address
from tdopf.cluster.etcd.recovery_plan import count_token_holders
from tdopf.cluster.etcd.wal import LogState, may_have_entry, read_log_state
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, RefusedError, RpcError
from tdopf.filesystem.durability import remove_durably, write_durably

logger = logging.getLogger(__name__)

_HOLD_TIMEOUT_SECONDS = 2.0
_REDEEM_TIMEOUT_SECONDS = 10.0  # The holder reads its log.


class HoldRequest(msgspec.Struct, frozen=True):
    member_name: str
    owner_name: str
    lifetime_seconds: float


class RedeemRequest(msgspec.Struct, frozen=True):
    member_name: str
    owner_name: str
    token: str
    commit_index: int  # The owner's, when it stopped.
    redeemer_id: str  # Random. Only the first redeemer can repeat the request.


HOLD_TOKEN = Method("gate.hold_token", HoldRequest, str)
REDEEM_TOKEN = Method("gate.redeem_token", RedeemRequest, NoneType)


class _StopRecord(msgspec.Struct, frozen=True):
    tokens: dict[str, str]  # By the holder's name.
    stop_time: float  # Unix time, after the holders have replied.
    lifetime_seconds: float
    generation: int
    fingerprint: LogFingerprint
    log: LogState
    applied_index: int


async def leave_tokens(directory: ClusterDirectory, rpc: RpcClient, member: NodeConfig, evidence: DiskEvidence) -> None:
    """Leave tokens for the stopped ``member``, if the others have a quorum with it but none without it."""
    config = directory.get_config()
    settings = config.get_settings("etcd", EtcdSettings)
    peers = [peer for peer in config.get_nodes(Role.ETCD) if peer.host != member.host]
    if not (peers and evidence.exists) or settings.trust_disks:
        return
    lifetime_seconds, tokens = settings.restart_token_lifetime_seconds, {}

    async def request_token(name: str) -> None:
        with suppress(RpcError):
            address, request = get_supervisor_address(config, name), HoldRequest(name, member.name, lifetime_seconds)
            tokens[name] = await rpc.call(address, HOLD_TOKEN, request, timeout=_HOLD_TIMEOUT_SECONDS)

    await asyncio.gather(*(request_token(peer.name) for peer in peers))
    data_directory = get_data_directory(directory, member.name)
    with suppress(OSError):  # The member then starts as after a power loss.
        if len(tokens) == count_token_holders(len(config.get_nodes(Role.ETCD))) and evidence.is_disk_current():
            generation, fingerprint = directory.machine.record.generation, read_log_fingerprint(data_directory)
            log = read_log_state(data_directory)
            record = _StopRecord(
                tokens, time.time(), lifetime_seconds, generation, fingerprint, log, evidence.applied_index
            )
            with directory.release_config_space():
                write_durably(get_stop_record_path(data_directory), msgspec.json.encode(record))
            logger.info("left restart tokens", extra={"node": member.name, "holders": sorted(tokens)})


class OwnTokens:
    """The tokens that an earlier supervisor has left for a member."""

    def __init__(self, directory: ClusterDirectory, rpc: RpcClient, member_name: str) -> None:
        self._directory, self._rpc, self._member_name = directory, rpc, member_name
        self._data_directory = get_data_directory(directory, member_name)
        self._redeemer_id, self._load_time = uuid.uuid4().hex, time.monotonic()
        self._record: _StopRecord | None = None
        with suppress(OSError, msgspec.DecodeError):
            self._record = msgspec.json.decode(
                get_stop_record_path(self._data_directory).read_bytes(), type=_StopRecord
            )
        self.is_redeemable = self._record is not None

    def list_holders(self) -> tuple[str, ...]:
        """Return the members that hold a token, unless it has expired."""
        if record := self._record:
            age_seconds = max(time.time() - record.stop_time, time.monotonic() - self._load_time)
            return tuple(record.tokens) if age_seconds <= record.lifetime_seconds else ()
        return ()

    async def redeem_tokens(self, read_log: Callable[[], Awaitable[LogState | None]]) -> int | None:
        """Return the member's applied index if its log is current. This succeeds at most once."""
        directory, rpc, record = self._directory, self._rpc, self._record
        if not (record and self.is_redeemable):
            return None
        commit_index = max(record.log.commit_index, record.applied_index)
        try:
            for name, token in record.tokens.items():
                request = RedeemRequest(name, self._member_name, token, commit_index, self._redeemer_id)
                address = get_supervisor_address(directory.get_config(), name)
                await rpc.call(address, REDEEM_TOKEN, request, timeout=_REDEEM_TIMEOUT_SECONDS)
        except RpcError as error:
            logger.debug("restart token was not redeemed", extra={"node": self._member_name, "error": str(error)})
            return None
        self.is_redeemable = False
        state = (
            await read_log(),
            read_log_fingerprint(self._data_directory),
            directory.machine.record.generation,
        )
        return record.applied_index if state == (record.log, record.fingerprint, record.generation) else None

    def discard_record(self) -> None:
        """Call this when the member starts, which has voided the tokens."""
        if self._record:
            self._record, self.is_redeemable = None, False
            with suppress(OSError):  # A remaining file only delays `cluster resume`.
                remove_durably(get_stop_record_path(self._data_directory))


def hold_token(evidence: DiskEvidence, request: HoldRequest) -> str:
    """Return a token that ends with ``evidence``."""
    token = HeldToken(uuid.uuid4().hex, _read_uptime() + request.lifetime_seconds)
    evidence.held_tokens[request.owner_name] = token
    return token.value


async def redeem_held_token(evidence: DiskEvidence, data_directory: Path, request: RedeemRequest) -> None:
    """Raise ``RefusedError`` unless the token shows that its owner has not started since it left it."""

    def get_token() -> HeldToken:
        token = evidence.held_tokens.get(request.owner_name)
        if not token or token.value != request.token or token.redeemer_id not in (None, request.redeemer_id):
            raise RefusedError(f"{request.member_name} does not hold this restart token of {request.owner_name}")
        if _read_uptime() > token.expiry_time:
            raise RefusedError(f"the restart token of {request.owner_name} has expired")
        return token

    get_token()
    barrier_key = format_barrier_key(request.owner_name).encode()
    if await asyncio.to_thread(may_have_entry, data_directory, request.commit_index + 1, barrier_key):
        evidence.held_tokens.pop(request.owner_name, None)
        raise RefusedError(f"{request.owner_name} may have rejoined since it left its restart token")
    if not evidence.is_segment_in_place():
        raise RefusedError(f"the log of {request.member_name} has been replaced")
    get_token().redeemer_id = request.redeemer_id


def get_stop_record_path(data_directory: Path) -> Path:
    return data_directory.with_name("restart-tokens.json")


def _read_uptime() -> float:
    """Unlike the monotonic clock, this one advances during a suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
