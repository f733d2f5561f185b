"""Rotated tokens. A rotation overrides one token of ``tokens.json`` for as long as that file keeps the token."""

import asyncio
import hashlib
from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec import Struct, json
from msgspec.structs import asdict

from tdopf.cluster.catalog import keys
from tdopf.cluster.config.directory import Tokens, generate_tokens
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, EtcdError, Get, KeyValue, Put, get_prefix_end
from tdopf.cluster.etcd.recovery import READ_REPLICA, ReplicaRequest
from tdopf.cluster.runtime.context import ClusterContext

_READ_TIMEOUT_SECONDS = 1.0
_REPLICA_TIMEOUT_SECONDS = 3.0


class TokenRotation(Struct, frozen=True):
    generation: int  # The higher of two rotations is the newer, also after etcd has been restored from a backup.
    file_token_digest: str
    token: str
    expiry_times: dict[str, float] = {}  # By the digest of each earlier token.


Rotations = dict[str, TokenRotation]  # By scope: a field name of ``Tokens``.


def compute_token_digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="surrogateescape")).hexdigest()


def decode_rotations(items: Iterable[KeyValue]) -> Rotations:
    return {item.key.removeprefix(keys.TOKENS): json.decode(item.value, type=TokenRotation) for item in items}


def resolve_rotations(file_tokens: Tokens, rotations: Mapping[str, TokenRotation]) -> Rotations:
    """Return the state of every scope."""
    resolved = {}
    for scope, token in asdict(file_tokens).items():
        digest, rotation = compute_token_digest(token), rotations.get(scope)
        if rotation is None or rotation.file_token_digest != digest:
            rotation = TokenRotation(rotation.generation if rotation else 0, digest, token)
        resolved[scope] = rotation
    return resolved


def rotate_token(current: TokenRotation, token: str, overlap_seconds: float, now: float) -> TokenRotation:
    """Make ``token`` the current one. No earlier token stays valid for longer than ``overlap_seconds``."""
    earlier = current.expiry_times | {compute_token_digest(current.token): now + overlap_seconds}
    earlier.pop(compute_token_digest(token), None)
    expiry_times = {digest: min(time, now + overlap_seconds) for digest, time in earlier.items()}
    unexpired = {digest: time for digest, time in expiry_times.items() if time > now}
    return TokenRotation(current.generation + 1, current.file_token_digest, token, unexpired)


async def read_replica_rotations(context: ClusterContext) -> list[Rotations]:
    """Return the rotations that each reachable etcd member holds. This needs no quorum."""
    read = Get(keys.TOKENS, get_prefix_end(keys.TOKENS))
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
    return [decode_rotations(reply[0]) for reply in replies if not isinstance(reply, BaseException)]


async def read_current_tokens(context: ClusterContext) -> Tokens:
    """Return the tokens in effect or, while etcd is unavailable, those of ``tokens.json``."""
    rotations: Rotations = {}
    with suppress(EtcdError):
        rotations = decode_rotations((await context.etcd.get_prefix(keys.TOKENS, timeout=_READ_TIMEOUT_SECONDS)).items)
    return Tokens(**{scope: state.token for scope, state in resolve_rotations(context.tokens, rotations).items()})


async def read_revocations(etcd: EtcdClient) -> dict[str, float]:
    """Return when each replaced token of ``tokens.json`` expires, by its digest. This reveals no token."""
    rotations = decode_rotations((await etcd.get_prefix(keys.TOKENS)).items)
    return {
        rotation.file_token_digest: rotation.expiry_times.get(rotation.file_token_digest, 0.0)
        for rotation in rotations.values()
        if compute_token_digest(rotation.token) != rotation.file_token_digest
    }


async def apply_revocations(context: ClusterContext, revocations: Mapping[str, float]) -> tuple[str, ...]:
    """Replace each token of ``tokens.json`` that ``revocations`` lists, unless it is rotated; return their scopes."""
    scopes = []
    for scope, new_token in asdict(generate_tokens()).items():
        if (digest := compute_token_digest(getattr(context.tokens, scope))) in revocations:
            rotation = TokenRotation(1, digest, new_token, {digest: revocations[digest]})
            key = keys.TOKENS + scope
            await context.etcd.transact([Compare.create_revision(key, 0)], [Put(key, json.encode(rotation))])
            scopes.append(scope)
    return tuple(scopes)
