"""Rotated tokens. A rotation overrides one token of ``tokens.json`` for as long as that file keeps the token."""

import hashlib
from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec import Struct, json
from msgspec.structs import asdict

from tdopf.cluster.catalog import keys
from tdopf.cluster.config.directory import Tokens
from tdopf.cluster.etcd.messages import EtcdError, KeyValue
from tdopf.cluster.runtime.context import ClusterContext

_READ_TIMEOUT_SECONDS = 1.0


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


async def read_current_tokens(context: ClusterContext) -> Tokens:
    """Return the tokens in effect or, while etcd is unavailable, those of ``tokens.json``."""
    rotations: Rotations = {}
    with suppress(EtcdError):
        rotations = decode_rotations((await context.etcd.get_prefix(keys.TOKENS, timeout=_READ_TIMEOUT_SECONDS)).items)
    return Tokens(**{scope: state.token for scope, state in resolve_rotations(context.tokens, rotations).items()})
