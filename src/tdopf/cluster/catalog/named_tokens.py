"""The named tokens. One record holds them all, and has a generation and a counter like the rotation of a scope.

The record is too large to read for every request, so a second key repeats its generation.
See journal/decisions/named-tokens.md.
"""

from collections.abc import Callable, Collection, Mapping
from contextlib import suppress

from msgspec import Struct, json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.errors import ConflictError, NotFoundError
from tdopf.cluster.catalog.evidence import (
    NAMED_SCOPE,
    advance_counter,
    format_token_counter,
    read_min_token_generations,
)
from tdopf.cluster.catalog.tokens import (
    compute_next_generation,
    decode_token_record,
    measure_generation_time,
    read_replica_items,
)
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, EtcdUnavailableError, Get, Put
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.messages import QUERY_TIMEOUT_SECONDS, StorageUnavailableError

MAX_RECORD_BYTES = 4 << 20  # Half of etcd's largest request, which leaves space to revoke every token.


class NamedToken(Struct, frozen=True, array_like=True):
    name: str
    actions: tuple[str, ...]
    grids: tuple[str, ...]  # Empty for every grid.
    feeders: tuple[str, ...]  # Empty for the whole of each grid.
    created_at: float
    created_by: str

    def has_same_grant(self, other: "NamedToken") -> bool:
        return replace(other, created_at=self.created_at, created_by=self.created_by) == self


class NamedTokens(Struct, frozen=True):
    generation: int = 0  # As in ``TokenRotation``; 0 before the first write.
    tokens: dict[str, NamedToken] = {}  # By digest. The tokens themselves are stored nowhere.
    revoked_digests: frozenset[str] = frozenset()
    revoked_names: frozenset[str] = frozenset()  # So that a revocation can be repeated.

    def has_digest(self, digest: str) -> bool:
        return digest in self.tokens or digest in self.revoked_digests


def add_tokens(record: NamedTokens, new_tokens: Mapping[str, NamedToken]) -> NamedTokens:
    """Add ``new_tokens``, which are by digest. A repetition changes nothing, and never undoes a revocation."""
    tokens, names = dict(record.tokens), {token.name for token in record.tokens.values()}
    for digest, token in new_tokens.items():
        if digest in tokens and tokens[digest].has_same_grant(token):
            continue
        if record.has_digest(digest):
            raise ConflictError(f"the value of token {token.name!r} is that of another token, or of a revoked one")
        if token.name in names:
            raise ConflictError(f"a token is already named {token.name!r}; revoke it, or choose another name")
        tokens[digest] = token
        names.add(token.name)
    updated = replace(record, tokens=tokens)
    if tokens != record.tokens and (size := len(json.encode(updated))) > MAX_RECORD_BYTES:
        raise ConflictError(f"the named tokens would take {size} bytes, which exceeds the limit of {MAX_RECORD_BYTES}")
    return updated


def revoke_names(record: NamedTokens, names: Collection[str]) -> NamedTokens:
    digests = {token.name: digest for digest, token in record.tokens.items()}
    if unknown := sorted(set(names) - digests.keys() - record.revoked_names):
        raise NotFoundError(f"nothing was revoked, because no token is named {unknown[0]!r}")
    return revoke_digests(record, {digests[name] for name in names if name in digests})


def revoke_digests(record: NamedTokens, digests: Collection[str]) -> NamedTokens:
    revoked = record.revoked_digests.union(digests)
    names = record.revoked_names.union(token.name for digest, token in record.tokens.items() if digest in revoked)
    tokens = {digest: token for digest, token in record.tokens.items() if digest not in revoked}
    return NamedTokens(record.generation, tokens, revoked, names)


def restore_tokens(record: NamedTokens, saved: NamedTokens, *, keeps_tokens: bool) -> NamedTokens:
    """Apply the revocations of a backup. With ``keeps_tokens``, also add its tokens whose names are free."""
    record = revoke_digests(record, saved.revoked_digests)
    names = {token.name for token in record.tokens.values()}
    absent = {digest: token for digest, token in saved.tokens.items() if not record.has_digest(digest)}
    return add_tokens(record, {key: each for key, each in absent.items() if keeps_tokens and each.name not in names})


def encode_generation(generation: int) -> bytes:
    """Return the value of ``keys.NAMED_TOKEN_GENERATION``, which is absent for generation 0."""
    return b"%d" % generation if generation else b""


async def read_named_tokens(etcd: EtcdClient) -> tuple[NamedTokens, int]:
    """Return the record, and the revision for ``write_named_tokens``."""
    items, generations = (await etcd.transact([], [Get(keys.NAMED_TOKENS), Get(keys.NAMED_TOKEN_GENERATION)])).reads
    record = decode_token_record(items[0], NamedTokens) if items else NamedTokens()
    return record, generations[0].mod_revision if generations else 0


async def read_current_named_tokens(context: ClusterContext) -> NamedTokens:
    """Return the record; without its tokens, if the storage nodes show that etcd has lost a later generation."""
    counter = await _read_counter(context)
    record, _ = await read_named_tokens(context.etcd)
    return record if record.generation >= counter else revoke_digests(record, record.tokens)


async def write_named_tokens(etcd: EtcdClient, record: NamedTokens, mod_revision: int) -> bool:
    generation = Put(keys.NAMED_TOKEN_GENERATION, encode_generation(record.generation))
    writes = [create_record_put(keys.NAMED_TOKENS, record), generation]
    return (await etcd.transact([Compare.mod_revision(generation.key, mod_revision)], writes)).succeeded


async def read_replica_named_tokens(context: ClusterContext) -> list[NamedTokens]:
    """Return the record of each reachable etcd member that has an intact one. This needs no quorum."""
    records = []
    for items in await read_replica_items(context, Get(keys.NAMED_TOKENS)):
        with suppress(EtcdUnavailableError):
            records += [decode_token_record(item, NamedTokens) for item in items]
    return records


async def recover_named_tokens(
    context: ClusterContext, min_generation: float = 0, transition: Callable[[NamedTokens], NamedTokens] | None = None
) -> bool:
    """Revoke every token if etcd may have lost a revocation, then apply ``transition``. Return whether any ended.

    A loss is possible if the generation is below ``min_generation`` or a storage node's counter. Even an empty
    record is then written, so that it outranks what a surviving gateway remembers.
    """
    now = await measure_generation_time(context)
    counter = await _read_counter(context)
    has_revoked, written = False, None
    while True:
        current, mod_revision = await read_named_tokens(context.etcd)
        if current == written:
            break
        is_outdated = current.generation < max(min_generation, counter)
        updated = revoke_digests(current, current.tokens) if is_outdated else current
        updated = transition(updated) if transition else updated
        if updated == current and not is_outdated:
            return has_revoked
        has_revoked |= is_outdated and (bool(current.tokens) or current.generation < counter)
        written = replace(updated, generation=compute_next_generation(current.generation, now, counter))
        await write_named_tokens(context.etcd, written, mod_revision)
    with suppress(StorageUnavailableError):  # The gateways retry this.
        await advance_counter(context.blobs, format_token_counter(NAMED_SCOPE), current.generation)
    return has_revoked


async def _read_counter(context: ClusterContext) -> int:
    return (await read_min_token_generations(context.blobs, QUERY_TIMEOUT_SECONDS) or {}).get(NAMED_SCOPE, 0)
