"""Bearer tokens and the requests that each one permits."""

import asyncio
import hmac
import math
import time
from contextlib import suppress
from enum import IntEnum

from msgspec import DecodeError, json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.tokens import (
    Rotations,
    compute_token_digest,
    decode_rotations,
    read_replica_rotations,
    resolve_rotations,
    rotate_token,
)
from tdopf.cluster.config.schema import Role, compute_majority
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT
from tdopf.cluster.etcd.messages import Compare, EtcdError, Put
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import NodeContext
from tdopf.filesystem.durability import write_durably
from tdopf.service.errors import HttpError

_REFRESH_TIMEOUT_SECONDS = 1.0
_REFRESH_INTERVAL_SECONDS = 0.5
# A gateway that reaches etcd checks no token against rotations that it read longer ago than this.
_PROPAGATION_SECONDS = 3 * _REFRESH_INTERVAL_SECONDS
_POLL_INTERVAL_SECONDS = 1.0


class Access(IntEnum):
    """Each level includes the lower ones."""

    PUBLIC = 0
    READ = 1
    SUBMIT = 2
    ADMIN = 3


class AccessControl:
    """Follows the rotations in etcd, and keeps a copy on disk for a start while etcd has no quorum.

    ``tokens.json`` alone may hold a revoked token, so a gateway accepts no token until it knows the rotations.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._etcd = context.etcd
        self._file_tokens = context.tokens
        self._copy_path = context.data_directory / "token-rotations.json"
        self._copy: Rotations | None = None
        with suppress(OSError, UnicodeDecodeError, DecodeError):
            self._copy = json.decode(self._copy_path.read_bytes(), type=Rotations)
        self._copy_lock = asyncio.Lock()
        self._needs_members, self._has_polled_members = asyncio.Event(), asyncio.Event()
        self._has_read_majority = False
        self._refreshed_at = -math.inf  # The monotonic time at which the newest successful refresh began.
        self._is_etcd_unreachable = False
        self._refresh_lock = asyncio.Lock()
        self._stored = self._copy or {}
        self._rotations = resolve_rotations(self._file_tokens, self._stored)

    async def follow_rotations(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._poll_members())
            while True:  # Linearizable reads, because the delay of a watch has no bound.
                await self.refresh_rotations(timeout=None)
                await asyncio.gather(self._write_copy(), asyncio.sleep(_REFRESH_INTERVAL_SECONDS))

    async def refresh_rotations(self, timeout: float | None = _REFRESH_TIMEOUT_SECONDS) -> bool:
        """Return whether etcd answered."""
        started_at = time.monotonic()
        with suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(timeout):
                items = await asyncio.gather(*(self._etcd.get(keys.TOKENS + scope) for scope in self._rotations))
            self._adopt_rotations(decode_rotations(filter(None, items)))
            self._has_read_majority, self._is_etcd_unreachable = True, False
            self._refreshed_at = max(self._refreshed_at, started_at)
            return True
        return False

    async def authorize_request(self, authorization: str, required: Access) -> Access:
        """Return the level of the token in the ``authorization`` header, if it is at least ``required``."""
        scheme, _, token = authorization.partition(" ")
        if scheme.lower() != "bearer":
            raise HttpError(401, "the header 'Authorization: Bearer TOKEN' is required")
        if not self._has_read_majority:
            self._needs_members.set()
            await self._has_polled_members.wait()
        elif self._needs_refresh:
            async with self._refresh_lock:
                if self._needs_refresh:
                    self._is_etcd_unreachable = not await self.refresh_rotations(DEFAULT_TIMEOUT)
        if not (level := self._find_level(token.strip())) or not self._knows_rotations:
            is_current = await self.refresh_rotations()  # Another gateway may have just accepted the token.
            level = self._find_level(token.strip())
            if not (level or is_current or self._is_file_token(token.strip())):
                raise HttpError(503, "this gateway cannot check a token that it does not know until it reaches etcd")
        if not self._knows_rotations:
            raise HttpError(503, "this gateway cannot check any token until it reaches a majority of the etcd members")
        if not level:
            raise HttpError(401, "the token is not valid for this cluster")
        if level < required:
            raise HttpError(
                403, f"this request needs the {required.name.lower()} token, not the {level.name.lower()} token"
            )
        return level

    async def rotate_token(self, scope: str, token: str, overlap_seconds: float) -> None:
        """Return once no gateway that reaches etcd can accept an earlier token beyond ``overlap_seconds``."""
        key = keys.TOKENS + scope
        while True:
            item = await self._etcd.get(key)
            self._adopt_rotations(decode_rotations([item] if item else []))
            if self._find_level(token) not in (Access.PUBLIC, Access[scope.upper()]):
                raise HttpError(409, f"the new {scope} token is already the token of another scope")
            rotation = rotate_token(self._rotations[scope], token, overlap_seconds, CLUSTER_CLOCK.get_time())
            is_unchanged = Compare.mod_revision(key, item.mod_revision if item else 0)
            if (await self._etcd.transact([is_unchanged], [Put(key, json.encode(rotation))])).succeeded:
                self._adopt_rotations({scope: rotation})
                break
        await self._write_copy()
        if overlap_seconds < _PROPAGATION_SECONDS:
            await asyncio.sleep(_PROPAGATION_SECONDS)

    @property
    def _knows_rotations(self) -> bool:
        return self._has_read_majority or self._copy is not None

    @property
    def _needs_refresh(self) -> bool:
        """Whether a revocation may have returned since the last refresh, as after a pause of this process."""
        return time.monotonic() - self._refreshed_at > _PROPAGATION_SECONDS and not self._is_etcd_unreachable

    async def _poll_members(self) -> None:
        """Learn, without a quorum, what was rotated while this gateway was down.

        A member that has not served answers from a copy of its directory, so an ordinary start does not ask.
        """
        await self._needs_members.wait()
        while not (self._has_read_majority and self._has_polled_members.is_set()):
            replicas = await read_replica_rotations(self._context)
            for rotations in replicas:
                self._adopt_rotations(rotations)
            self._has_read_majority |= len(replicas) >= compute_majority(len(self._context.config.get_nodes(Role.ETCD)))
            self._has_polled_members.set()
            await self._write_copy()
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _write_copy(self) -> None:
        async with self._copy_lock:
            if self._knows_rotations and (rotations := self._stored) != self._copy:
                try:
                    await asyncio.to_thread(write_durably, self._copy_path, json.encode(rotations))
                    self._copy = rotations
                except OSError:  # A full disk must neither stop the gateway nor leave it an outdated copy.
                    with suppress(OSError):
                        self._copy_path.unlink()

    def _adopt_rotations(self, rotations: Rotations) -> None:
        self._stored = self._stored | {
            scope: rotation
            for scope, rotation in rotations.items()
            if rotation.generation > self._rotations[scope].generation
        }
        self._rotations = resolve_rotations(self._file_tokens, self._stored)

    def _is_file_token(self, token: str) -> bool:
        """Such a token is invalid only because of a known rotation, so etcd need not confirm that."""
        return compute_token_digest(token) in {rotation.file_token_digest for rotation in self._rotations.values()}

    def _find_level(self, token: str) -> Access:
        presented = token.encode(errors="surrogateescape")
        for level in (Access.ADMIN, Access.SUBMIT, Access.READ):
            rotation = self._rotations[level.name.lower()]
            if presented and hmac.compare_digest(presented, rotation.token.encode()):
                return level
            if rotation.expiry_times and CLUSTER_CLOCK.get_time() < rotation.expiry_times.get(
                compute_token_digest(token), 0
            ):
                return level
        return Access.PUBLIC
