"""Whose a bearer token is, on evidence that it is not revoked. ``permissions`` decides what it permits."""

import asyncio
import hmac
import math
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from contextvars import ContextVar
from functools import partial

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checksums import has_valid_checksum
from tdopf.cluster.catalog.evidence import (
    NAMED_SCOPE,
    advance_counter,
    format_token_counter,
    get_token_generations,
    read_current_marks,
    read_min_token_generations,
)
from tdopf.cluster.catalog.named_tokens import NamedToken, add_tokens, revoke_names
from tdopf.cluster.catalog.tokens import (
    Rotations,
    compute_token_digest,
    decode_rotation_file,
    decode_rotations,
    encode_rotation_file,
    read_replica_rotations,
    resolve_rotations,
    retire_digests,
    rotate_token,
    save_missing_tokens,
    select_newer_rotation,
    write_rotation,
)
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT
from tdopf.cluster.etcd.messages import Compare, EtcdError, EtcdUnavailableError, Get
from tdopf.cluster.etcd.read_batcher import ReadBatcher
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.runtime.token_replacement import TOKEN_REPLACEMENT_PROBLEM, is_etcd_awaiting_token_replacement
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.tasks import AttemptsFailedError, run_hedged
from tdopf.filesystem.durability import write_durably
from tdopf.service.errors import UNAVAILABLE_ERRORS, HttpError
from tdopf.service.named_tokens import NamedTokenCopy
from tdopf.service.permissions import SCOPE_PRINCIPALS, Principal

_REFRESH_INTERVAL_SECONDS, _STORE_INTERVAL_SECONDS = 1.0, 0.5
# A gateway checks no token against rotations that it last confirmed longer ago than this.
_PROPAGATION_SECONDS = 1.5
_COUNTER_TIMEOUT_SECONDS, _COUNTER_INTERVAL_SECONDS = 0.5, 10.0
_STORAGE_HEDGE_SECONDS, _MIN_HEDGE_SECONDS = 0.3, 0.02
_MAX_BATCH_DELAY_SECONDS = 0.25

# ``authorize_request`` for the request that the current task serves.
REAUTHORIZE: ContextVar[Callable[..., Awaitable[object]]] = ContextVar("reauthorize")


async def reauthorize_request(*, needs_new_evidence: bool = False, has_new_evidence: bool = False) -> None:
    """Raise ``HttpError`` if the current request's token has been revoked since the request began."""
    if reauthorize := REAUTHORIZE.get(None):
        await reauthorize(needs_new_evidence=needs_new_evidence, has_new_evidence=has_new_evidence)


class AccessControl:
    """Follows the rotations in etcd, and keeps a copy on disk for a start while etcd has no quorum.

    A token is accepted only on recent evidence that the known rotations are the newest: a linearizable read of etcd, or
    the generations on the storage nodes. A revocation records both, and returns once all earlier evidence has expired.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._etcd = context.etcd
        self._file_tokens = context.tokens
        self._copy_path = context.data_directory / "token-rotations.json"
        self._is_first_start = not self._copy_path.exists()
        self._copy: Rotations = {}
        with suppress(OSError, EtcdError):
            self._copy = decode_rotation_file(self._copy_path.read_bytes())
        self._copy_lock = asyncio.Lock()
        self._stored = self._copy
        self._rotations = resolve_rotations(self._file_tokens, self._stored)
        self.named_tokens = NamedTokenCopy(context)
        self._confirmed_at = -math.inf  # The monotonic time at which the newest successful confirmation began.
        self._refreshed_at = -math.inf  # The monotonic time of the newest answer from etcd.
        self._read_revision = 0  # Of the newest answer from etcd.
        self._confirmations: ReadBatcher[None, bool] = ReadBatcher(self._confirm_rotations, _MAX_BATCH_DELAY_SECONDS)
        self._refreshes: ReadBatcher[None, None] = ReadBatcher(self._read_rotations)
        self._time_confirmations = ReadBatcher(_confirm_time)
        self._has_read_etcd = False
        # As of the newest read of etcd: each scope's record, and its revision.
        self._etcd_rotations: Rotations = {}
        self._mod_revisions: dict[str, int] = {}
        self._keys_without_checksum: set[str] = set()
        self._marked_generations: dict[str, int] = {}  # As last read from the storage nodes.
        self._counters_read_at = -math.inf  # The monotonic time of that read, unless an outage has followed it.
        self._is_replacement_pending = False  # Until a read of etcd that began after the replacement.

    async def follow_rotations(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._store_rotations_periodically())
            while True:  # Not a watch, whose delay has no bound.
                await self._confirmations.read(None)
                await asyncio.sleep(_REFRESH_INTERVAL_SECONDS)

    async def refresh_rotations(self) -> None:
        """Read the rotations from etcd, or raise one of ``UNAVAILABLE_ERRORS``."""
        await self._refreshes.read(None)

    async def authorize_request(
        self, authorization: str, *, needs_new_evidence: bool = False, has_new_evidence: bool = False
    ) -> Principal:
        """Return the holder of the token in the ``authorization`` header.

        Only ``needs_new_evidence`` is independent of the monotonic clock, which stops while a host is suspended.
        With ``has_new_evidence``, the caller has gathered it through ``confirm_rotations``.
        """
        scheme, _, token = authorization.partition(" ")
        if scheme.lower() != "bearer":
            raise HttpError(401, "the header 'Authorization: Bearer TOKEN' is required")
        token, is_outdated = token.strip(), time.monotonic() - self._confirmed_at > _PROPAGATION_SECONDS
        if self._has_replacement_record():
            raise HttpError(503, TOKEN_REPLACEMENT_PROBLEM)
        is_outdated |= needs_new_evidence and not has_new_evidence
        if is_outdated and not await self._confirmations.read(None):
            raise HttpError(
                503, "this gateway cannot check any token until it reaches a majority of etcd or of the storage nodes"
            )
        if self._is_replacement_pending or self._is_behind_counter(token):
            await self._require_current_rotation(token)
        if not self._find_principal(token):
            try:  # Another gateway may have just accepted the token.
                await self.refresh_rotations()
            except UNAVAILABLE_ERRORS as error:
                if not self._is_known_digest(compute_token_digest(token)):
                    message = "this gateway cannot check a token that it does not know until it reaches etcd"
                    raise HttpError(503, message) from error
        if (needs_new_evidence or not self._find_principal(token)) and self._has_overlap(token):
            await self._time_confirmations.read(None)
        if self.named_tokens.find_principal(token):
            await self._require_current_named_tokens()
        if not (principal := self._find_principal(token)):
            raise HttpError(401, "the token is not valid for this cluster")
        return principal

    async def confirm_rotations(self) -> int:
        """Gather new evidence. Return an etcd revision up to which every rotation is known; 0 without evidence."""
        return self._read_revision if await self._confirmations.read(None) else 0

    def require_unchanged_tokens(self, principal: Principal) -> list[Compare]:
        """Return the conditions that etcd has no revocation of ``principal`` that this gateway does not know."""
        if principal.is_named:
            return [self.named_tokens.require_unchanged_tokens()]
        return [Compare.mod_revision(keys.TOKENS + each, self._mod_revisions.get(each, 0)) for each in self._rotations]

    async def rotate_token(self, scope: str, token: str, overlap_seconds: float) -> None:
        """Return once no gateway can accept an earlier token beyond ``overlap_seconds``."""
        now = await CLUSTER_CLOCK.confirm_time() if overlap_seconds else 0.0
        while True:
            await self.refresh_rotations()
            if self._find_scope(token) not in (None, scope):
                raise HttpError(409, f"the new {scope} token is already the token of another scope")
            if self.named_tokens.record.has_digest(compute_token_digest(token)):
                raise HttpError(409, f"the new {scope} token is, or was, a named token")
            counter = self._marked_generations.get(scope, 0)
            rotation = rotate_token(self._rotations[scope], token, overlap_seconds, now, counter)
            try:
                if await write_rotation(self._etcd, scope, rotation, self._mod_revisions.get(scope, 0)):
                    break
            except HttpError:  # A retransmission finds the request's token revoked by the first transmission.
                if self._etcd_rotations.get(scope) != rotation:
                    raise
                break
        self._adopt_rotations({scope: rotation}, is_from_etcd=True)
        await self._write_copy()
        await advance_counter(self._context.blobs, format_token_counter(scope), rotation.generation)
        await asyncio.sleep(max(_PROPAGATION_SECONDS - overlap_seconds, 0.0))

    def list_expired_digests(self) -> set[str]:
        """Return the digests of the cluster's tokens that an administrator has replaced, whose overlap has ended."""
        rotations, now = self._rotations.values(), CLUSTER_CLOCK.get_time()
        valid = {compute_token_digest(each.token) for each in rotations}
        valid |= {digest for each in rotations for digest, time in each.expiry_times.items() if now < time}
        return {digest for each in rotations for digest in each.revoked_digests} - valid

    async def list_named_tokens(self) -> list[NamedToken]:
        await self.refresh_rotations()
        await self._require_current_named_tokens()
        return list(self.named_tokens.record.tokens.values())

    async def add_named_tokens(self, tokens: Mapping[str, NamedToken]) -> None:
        """``tokens`` are by digest. Every gateway accepts them at once, because it looks an unknown token up."""
        await self.refresh_rotations()
        for rotation in self._rotations.values():
            for digest in rotation.known_digests & tokens.keys():
                raise HttpError(409, f"the value of token {tokens[digest].name!r} is, or was, a token of the cluster")
        await self.named_tokens.update_record(partial(add_tokens, new_tokens=tokens))

    async def revoke_named_tokens(self, names: Collection[str]) -> None:
        """Return once no gateway can accept any of them."""
        await self.named_tokens.update_record(partial(revoke_names, names=names))
        await asyncio.sleep(_PROPAGATION_SECONDS)

    async def store_missing_rotations(self) -> None:
        """Give etcd a first token, an edit of the file or a rotation that it has lost."""
        for scope in self._rotations if self._has_read_etcd else ():
            rotation, in_etcd = self._rotations[scope], self._etcd_rotations.get(scope)
            if (
                not in_etcd
                or in_etcd.generation < rotation.generation
                or keys.TOKENS + scope in self._keys_without_checksum
            ):
                await write_rotation(self._etcd, scope, rotation, self._mod_revisions.get(scope, 0))
                await self.refresh_rotations()

    def _has_replacement_record(self) -> bool:
        has_record = self._context.directory.has_token_replacement_record()
        self._is_replacement_pending |= has_record
        return has_record

    def _is_behind_counter(self, token: str) -> bool:
        """Return whether ``token`` is valid by a rotation whose successor the storage nodes record."""
        scope = self._find_scope(token)
        return scope is not None and self._rotations[scope].generation < self._marked_generations.get(scope, 0)

    async def _require_current_rotation(self, token: str) -> None:
        await self.refresh_rotations()
        if self._is_replacement_pending or self._is_behind_counter(token):
            raise HttpError(503, TOKEN_REPLACEMENT_PROBLEM)

    async def _require_current_named_tokens(self) -> None:
        """A counter follows its commit, so a later read of etcd is below it only after a loss."""
        if self.named_tokens.record.generation < (min_generation := self.named_tokens.min_generation):
            await self.refresh_rotations()
            if self.named_tokens.record.generation < min_generation:
                raise HttpError(503, TOKEN_REPLACEMENT_PROBLEM)

    async def _refresh_counters(self, timeout: float) -> None:
        if (generations := await read_min_token_generations(self._context.blobs, timeout)) is not None:
            self._marked_generations, self._counters_read_at = generations, time.monotonic()
            self.named_tokens.observe_counter(generations.get(NAMED_SCOPE, 0))

    async def _check_for_lost_rotations(self, is_new_etcd: bool) -> None:
        """Ask the other hosts after an outage, because this one may have been unreachable during a ``resume``."""
        self._counters_read_at = -math.inf
        await self._refresh_counters(_COUNTER_TIMEOUT_SECONDS)
        try:
            is_pending = await is_etcd_awaiting_token_replacement(self._context)
        except EtcdUnavailableError:
            if is_new_etcd or self._is_replacement_pending:
                raise
            return
        if is_pending:
            self._is_replacement_pending = True
            raise EtcdUnavailableError(TOKEN_REPLACEMENT_PROBLEM)

    async def _read_rotations(self, _: list[None]) -> list[None]:
        started_at, gets = time.monotonic(), [Get(keys.TOKENS + scope) for scope in self._rotations]
        if self._has_replacement_record():
            raise EtcdUnavailableError(TOKEN_REPLACEMENT_PROBLEM)
        gets.append(Get(keys.NAMED_TOKEN_GENERATION))
        result = await self._etcd.transact([], gets, traffic_class=TrafficClass.READ_BATCH)
        items = [item for items in result.reads[:-1] for item in items]
        is_new_etcd = not self._has_read_etcd or len(items) < len(self._etcd_rotations)
        if is_new_etcd or time.monotonic() - self._refreshed_at > _PROPAGATION_SECONDS:
            await self._check_for_lost_rotations(is_new_etcd)
        await self.named_tokens.follow_etcd(next(iter(result.reads[-1]), None))
        self._etcd_rotations = decode_rotations(items)
        self._mod_revisions = {item.key.removeprefix(keys.TOKENS): item.mod_revision for item in items}
        self._keys_without_checksum = {item.key for item in items if not has_valid_checksum(item)}
        self._has_read_etcd, self._read_revision = True, result.revision
        self._adopt_rotations(self._etcd_rotations, is_from_etcd=True)
        self._is_replacement_pending = False
        self._confirmed_at, self._refreshed_at = max(self._confirmed_at, started_at), time.monotonic()
        return [None]

    async def _confirm_rotations(self, _: list[None]) -> list[bool]:
        is_etcd_silent = time.monotonic() - self._refreshed_at > _PROPAGATION_SECONDS
        attempts = (self.refresh_rotations, self._confirm_with_storage_nodes)
        try:
            await run_hedged(
                attempts, _MIN_HEDGE_SECONDS if is_etcd_silent else _STORAGE_HEDGE_SECONDS, UNAVAILABLE_ERRORS
            )
        except AttemptsFailedError:
            return [False]
        return [True]

    async def _confirm_with_storage_nodes(self) -> None:
        """The storage nodes give the newest generations. Any one etcd member's copy of those is right."""
        started_at = time.monotonic()
        generations = get_token_generations(await read_current_marks(self._context))

        def is_current(scope: str) -> bool:
            return scope in self._stored and self._stored[scope].generation >= generations.get(scope, math.inf)

        if not all(map(is_current, self._rotations)):
            for rotations in await read_replica_rotations(self._context):
                self._adopt_rotations(rotations, is_from_etcd=False)
        if not all(map(is_current, self._rotations)):
            raise StorageUnavailableError("no reachable etcd member has the newest token rotations")
        await self.named_tokens.follow_replicas(generations.get(NAMED_SCOPE))
        self._confirmed_at = max(self._confirmed_at, started_at)

    async def _store_rotations_periodically(self) -> None:
        while True:
            await self._write_copy()
            with suppress(TimeoutError, *UNAVAILABLE_ERRORS):
                async with asyncio.timeout(DEFAULT_TIMEOUT):
                    await self._store_rotations()
            await asyncio.sleep(_STORE_INTERVAL_SECONDS)

    async def _store_rotations(self) -> None:
        """Also give the storage nodes the generations that etcd has."""
        await self.store_missing_rotations()
        if time.monotonic() - self._counters_read_at > _COUNTER_INTERVAL_SECONDS:
            await self._refresh_counters(DEFAULT_TIMEOUT)
        for scope, rotation in self._etcd_rotations.items():
            if rotation.generation > self._marked_generations.get(scope, -1):
                await advance_counter(self._context.blobs, format_token_counter(scope), rotation.generation)
                self._marked_generations[scope] = rotation.generation
        counter = self._marked_generations.get(NAMED_SCOPE, 0)
        self._marked_generations[NAMED_SCOPE] = await self.named_tokens.store_missing_state(counter)

    async def _write_copy(self) -> None:
        """An outdated copy, as after a failure here, only delays a start without a quorum."""
        async with self._copy_lock:
            if (rotations := self._stored) != self._copy:
                await asyncio.to_thread(save_missing_tokens, self._context.directory, rotations)
                with suppress(OSError):
                    await asyncio.to_thread(write_durably, self._copy_path, encode_rotation_file(rotations))
                    self._copy = rotations

    def _adopt_rotations(self, rotations: Rotations, *, is_from_etcd: bool) -> None:
        for scope, rotation in rotations.items():
            if known := self._stored.get(scope):
                rotation = select_newer_rotation(known, rotation, is_from_etcd=is_from_etcd)
            elif self._is_first_start:  # A new gateway's file is not an edit, and may be older than the record.
                rotation = retire_digests(rotation, [compute_token_digest(getattr(self._file_tokens, scope))])
            self._stored = self._stored | {scope: rotation}
        self._rotations = resolve_rotations(self._file_tokens, self._stored)

    def _has_overlap(self, token: str) -> bool:
        return any(
            each.expiry_times and compute_token_digest(token) in each.expiry_times for each in self._rotations.values()
        )

    def _is_known_digest(self, digest: str) -> bool:
        is_named = self.named_tokens.record.has_digest(digest)
        return is_named or any(digest in each.known_digests for each in self._rotations.values())

    def _find_principal(self, token: str) -> Principal | None:
        return (
            SCOPE_PRINCIPALS[scope] if (scope := self._find_scope(token)) else self.named_tokens.find_principal(token)
        )

    def _find_scope(self, token: str) -> str | None:
        presented = token.encode(errors="surrogateescape")
        for scope in ("admin", "submit", "read"):
            rotation = self._rotations[scope]
            if presented and hmac.compare_digest(presented, rotation.token.encode()):
                return scope
            expiry_time = rotation.expiry_times and rotation.expiry_times.get(compute_token_digest(token))
            if expiry_time and CLUSTER_CLOCK.get_time() < expiry_time:
                return scope
        return None


async def _confirm_time(_: list[None]) -> list[float]:
    return [await CLUSTER_CLOCK.confirm_time()]
