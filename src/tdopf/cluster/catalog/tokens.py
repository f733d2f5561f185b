"""The token of each scope. Its record in etcd is the authority: ``tokens.json`` counts only with an unknown token."""

import asyncio
import hashlib
import logging
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from typing import TypeVar

from msgspec import DecodeError, Raw, Struct, json
from msgspec.structs import asdict, replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_prefix
from tdopf.cluster.catalog.checksums import create_record_put, is_damaged
from tdopf.cluster.catalog.evidence import advance_counter, format_token_counter, read_min_token_generations
from tdopf.cluster.config.directory import ClusterDirectory, Tokens, generate_tokens
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, EtcdUnavailableError, Get, KeyValue, get_prefix_end
from tdopf.cluster.etcd.recovery import READ_REPLICA, ReplicaRequest
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.clock_exchange import measure_timestamp
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.messages import QUERY_TIMEOUT_SECONDS, StorageUnavailableError
from tdopf.filesystem.durability import write_durably

logger = logging.getLogger(__name__)

T = TypeVar("T")

_REPLICA_TIMEOUT_SECONDS = 3.0


class TokenRotation(Struct, frozen=True):
    generation: int  # The higher of two rotations is the newer, also after etcd has been restored from a backup.
    file_token_digest: str
    token: str
    expiry_times: dict[str, float] = {}  # By the digest of each earlier token.
    # Of every earlier token, and of each outdated token of a ``tokens.json``. Directory version 3 did not record them.
    retired_digests: frozenset[str] = frozenset()
    # Of the earlier tokens that only a recovery has replaced. They grant no access, but their contributions stay valid.
    precautionary_digests: frozenset[str] = frozenset()

    @property
    def known_digests(self) -> frozenset[str]:
        return self.retired_digests | {self.file_token_digest, compute_token_digest(self.token), *self.expiry_times}

    @property
    def revoked_digests(self) -> frozenset[str]:
        """Those of the tokens that an administrator has replaced, including any with an overlap."""
        return self.known_digests - {compute_token_digest(self.token)} - self.precautionary_digests


Rotations = dict[str, TokenRotation]  # By scope: a field name of ``Tokens``.


def compute_token_digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="surrogateescape")).hexdigest()


def compute_next_generation(generation: int, now: float, counter: int = 0) -> int:
    """Return at least the time in milliseconds, which exceeds the generation of any rotation that etcd has lost.

    The storage nodes' ``counter`` also covers a lost generation that came from a clock that was ahead.
    """
    return int(max(generation + 1, counter + 1, 1000 * now))


def select_newer_rotation(known: TokenRotation, received: TokenRotation, *, is_from_etcd: bool) -> TokenRotation:
    """Return the rotation to follow, with the other one's digests retired.

    Generations come from clocks, so after a rebuild an earlier rotation can have the higher one. A rotation is
    therefore not followed if the other has retired its token. ``is_from_etcd`` means a linearizable read, which only a
    rotation that etcd has lost can outrank.
    """
    if known.generation > received.generation:
        is_known_newer = not (is_from_etcd and _has_replaced_token(received, known))
    else:
        is_descendant = compute_token_digest(known.token) in received.known_digests
        is_known_newer = not is_from_etcd and not is_descendant and _has_replaced_token(known, received)
    newer, older = (known, received) if is_known_newer else (received, known)
    # A gateway of directory version 3 drops the retired digests when it writes a record.
    merged = retire_digests(newer, older.known_digests)
    return _set_revoked_digests(merged, newer.revoked_digests | older.revoked_digests)


def _set_revoked_digests(rotation: TokenRotation, digests: Iterable[str]) -> TokenRotation:
    """Return ``rotation`` with every earlier token that is not among ``digests`` as precautionary."""
    earlier = rotation.known_digests - {compute_token_digest(rotation.token)}
    return replace(rotation, precautionary_digests=earlier.difference(digests))


def _has_replaced_token(rotation: TokenRotation, other: TokenRotation) -> bool:
    """Return whether ``rotation`` has retired the token of ``other``, and ``other`` is not its later reinstatement."""
    digest = compute_token_digest(other.token)
    is_reinstated = digest in other.retired_digests and compute_token_digest(rotation.token) in other.known_digests
    return other.token != rotation.token and digest in rotation.known_digests and not is_reinstated


def decode_token_record(item: KeyValue, record_type: type[T]) -> T:
    """Raise ``EtcdUnavailableError`` for a damaged record, of which another member may have an intact copy."""
    try:
        if is_damaged(item):
            raise DecodeError("its checksum is wrong")
        return json.decode(item.value, type=record_type)
    except (DecodeError, UnicodeDecodeError) as error:
        raise EtcdUnavailableError(f"the record {item.key} in etcd is damaged: {error}") from error


def decode_rotations(items: Iterable[KeyValue]) -> Rotations:
    return {item.key.removeprefix(keys.TOKENS): decode_token_record(item, TokenRotation) for item in items}


def encode_rotation_file(rotations: Rotations) -> bytes:
    return json.encode(
        {scope: Raw(create_record_put(keys.TOKENS + scope, each).value) for scope, each in rotations.items()}
    )


def decode_rotation_file(data: bytes) -> Rotations:
    """Raise ``EtcdUnavailableError`` if this copy of the records is damaged."""
    try:
        records = json.decode(data, type=dict[str, Raw])
    except (DecodeError, UnicodeDecodeError) as error:
        raise EtcdUnavailableError(f"the copy of the token rotations is damaged: {error}") from error
    return decode_rotations(KeyValue(keys.TOKENS + scope, bytes(value), 0, 0, 0, 0) for scope, value in records.items())


def resolve_rotations(file_tokens: Tokens, rotations: Mapping[str, TokenRotation]) -> Rotations:
    """Return the state of every scope. A file token that its record has never known is an edit, and replaces it.

    ``cluster init`` writes empty tokens, so that its directories cannot bring one back. Without a record, such a scope
    gets a random token. Nobody knows it until it is in etcd, where the first write wins.
    """
    resolved = {}
    for scope, token in asdict(file_tokens).items():
        digest, rotation = compute_token_digest(token), rotations.get(scope)
        if rotation is None:
            first_token = token or getattr(generate_tokens(), scope)
            rotation = TokenRotation(0, compute_token_digest(first_token), first_token)
        elif token and digest not in rotation.known_digests and not _is_damaged_token(token, rotation):
            generation = compute_next_generation(rotation.generation, CLUSTER_CLOCK.get_time())
            rotation = TokenRotation(
                generation, digest, token, {}, rotation.known_digests, rotation.precautionary_digests
            )
        resolved[scope] = rotation
    return resolved


def _is_damaged_token(token: str, rotation: TokenRotation) -> bool:
    """Return whether ``token`` differs in one bit from a token that ``rotation`` knows."""
    variants = (
        token[:index] + chr(ord(character) ^ (1 << bit)) + token[index + 1 :]
        for index, character in enumerate(token)
        for bit in range(7)
    )
    return not rotation.known_digests.isdisjoint(map(compute_token_digest, variants))


def retire_digests(rotation: TokenRotation, digests: Iterable[str]) -> TokenRotation:
    """Return ``rotation`` such that no ``tokens.json`` with one of ``digests`` counts as an edit."""
    return replace(rotation, retired_digests=rotation.retired_digests | (set(digests) - rotation.known_digests))


async def write_rotation(etcd: EtcdClient, scope: str, rotation: TokenRotation, mod_revision: int) -> bool:
    """Write the record of ``scope`` if it is still at ``mod_revision`` (0: absent)."""
    key = keys.TOKENS + scope
    return (
        await etcd.transact([Compare.mod_revision(key, mod_revision)], [create_record_put(key, rotation)])
    ).succeeded


def rotate_token(
    current: TokenRotation, token: str, overlap_seconds: float, now: float, counter: int = 0
) -> TokenRotation:
    """Make ``token`` the current one. No earlier token stays valid for longer than ``overlap_seconds``."""
    earlier = current.expiry_times | {compute_token_digest(current.token): now + overlap_seconds}
    earlier.pop(compute_token_digest(token), None)
    expiry_times = {digest: min(time, now + overlap_seconds) for digest, time in earlier.items()}
    unexpired = {digest: time for digest, time in expiry_times.items() if time > now}
    generation = compute_next_generation(current.generation, CLUSTER_CLOCK.get_time(), counter)
    # A record lists its own token as retired only if it has reinstated it.
    retired = current.retired_digests.union(current.expiry_times) if token == current.token else current.known_digests
    precautionary = current.precautionary_digests - {compute_token_digest(token)}
    return TokenRotation(generation, current.file_token_digest, token, unexpired, retired, precautionary)


async def read_replica_items(context: ClusterContext, read: Get) -> list[list[KeyValue]]:
    """Return what each reachable etcd member holds. This needs no quorum."""
    calls = [
        context.rpc.call(
            context.config.get_host(member.host).address,
            READ_REPLICA,
            ReplicaRequest(member.name, [read]),
            timeout=_REPLICA_TIMEOUT_SECONDS,
        )
        for member in context.config.get_nodes(Role.ETCD)
    ]
    replies = await asyncio.gather(*calls, return_exceptions=True)
    return [reply[0] for reply in replies if not isinstance(reply, BaseException)]


async def read_replica_rotations(context: ClusterContext) -> list[Rotations]:
    replicas = []
    for items in await read_replica_items(context, Get(keys.TOKENS, get_prefix_end(keys.TOKENS))):
        with suppress(EtcdUnavailableError):
            replicas.append(decode_rotations(items))
    return replicas


def save_missing_tokens(directory: ClusterDirectory, rotations: Mapping[str, TokenRotation]) -> None:
    """Fill in the empty tokens of ``tokens.json``, which a rebuild with ``--keep-tokens`` starts from."""
    with suppress(OSError, DecodeError):
        tokens = directory.read_tokens()
        if missing := {scope: each.token for scope, each in rotations.items() if not getattr(tokens, scope)}:
            write_durably(directory.tokens_path, json.encode(replace(tokens, **missing)))


async def read_revocations(etcd: EtcdClient) -> dict[str, float]:
    """Return when each replaced token expires, by its digest. This reveals no token."""
    rotations = decode_rotations(await read_checked_prefix(etcd, keys.TOKENS))
    # A restoration retires each digest in every scope, of which only one has its overlap.
    expiry_times = {digest: time for each in rotations.values() for digest, time in each.expiry_times.items()}
    return {
        digest: expiry_times.get(digest, 0.0)
        for rotation in rotations.values()
        for digest in rotation.known_digests - {compute_token_digest(rotation.token)}
    }


def merge_revocations(first: dict[str, float], second: dict[str, float]) -> dict[str, float]:
    """Keep the earlier expiry time, because a rebuilt cluster can give a revoked token a new overlap."""
    return first | {digest: min(time, first.get(digest, time)) for digest, time in second.items()}


async def apply_revocations(
    context: ClusterContext, revocations: Mapping[str, float], replaced_scopes: Collection[str] = ()
) -> tuple[str, ...]:
    """Replace each token in effect that ``revocations`` lists with a random one; return their scopes.

    One transaction changes every scope. A reinstated token is replaced too, because an old copy of etcd can lack its
    second revocation. All tokens of ``replaced_scopes`` end at once. No overlap outlasts its time in ``revocations``.
    With ``replaced_scopes``, the call is a recovery's, and every token that it retires is precautionary.
    """
    new_tokens = asdict(generate_tokens())
    now = await measure_timestamp(context)
    counters = await read_min_token_generations(context.blobs, QUERY_TIMEOUT_SECONDS) or {}
    while True:
        items = await read_checked_prefix(context.etcd, keys.TOKENS)
        rotations = resolve_rotations(context.tokens, {}) | decode_rotations(items)
        updated = {
            scope: _revoke_digests(
                rotations[scope], revocations, token, now, counters.get(scope, 0), scope in replaced_scopes
            )
            for scope, token in new_tokens.items()
        }
        for scope, rotation in rotations.items():
            revoked_digests = rotation.revoked_digests.union(() if replaced_scopes else revocations)
            updated[scope] = _set_revoked_digests(updated[scope], revoked_digests)
        writes = [
            create_record_put(keys.TOKENS + scope, each) for scope, each in updated.items() if each != rotations[scope]
        ]
        if not writes:
            break
        for scope, token in new_tokens.items():
            # A repetition of an interrupted call could not tell this replacement from an earlier rotation.
            if updated[scope].token == token != rotations[scope].token and scope not in replaced_scopes:
                logger.warning(
                    "replacing the revoked %s token; `tdopf cluster status --json` prints the new one", scope
                )
        revisions = {keys.TOKENS + scope: 0 for scope in new_tokens} | {item.key: item.mod_revision for item in items}
        await context.etcd.transact([Compare.mod_revision(*each) for each in revisions.items()], writes)
    scopes = tuple(scope for scope, token in new_tokens.items() if rotations[scope].token == token)
    overlap_scopes = tuple(
        scope for scope in new_tokens if scope not in scopes and rotations[scope].expiry_times.keys() & revocations
    )
    # The counters would confirm the earlier tokens to a gateway without etcd. The other gateways retry this.
    with suppress(StorageUnavailableError):
        for scope in scopes + overlap_scopes:
            await advance_counter(context.blobs, format_token_counter(scope), rotations[scope].generation)
    return scopes


def _revoke_digests(
    current: TokenRotation,
    revocations: Mapping[str, float],
    new_token: str,
    now: float,
    counter: int,
    is_replaced: bool,
) -> TokenRotation:
    rotation, digest = retire_digests(current, revocations), compute_token_digest(current.token)
    is_revoked = is_replaced or digest in revocations
    generation = compute_next_generation(current.generation, now, counter)
    if current.token == new_token or not is_revoked:
        expiry_times = {each: min(time, revocations.get(each, time)) for each, time in current.expiry_times.items()}
        is_unchanged = expiry_times == current.expiry_times
        return rotation if is_unchanged else replace(rotation, generation=generation, expiry_times=expiry_times)
    expiry_times = {} if is_replaced else {digest: revocations[digest]}
    return TokenRotation(generation, current.file_token_digest, new_token, expiry_times, rotation.known_digests)
