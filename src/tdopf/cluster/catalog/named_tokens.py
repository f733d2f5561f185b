"""The named tokens. They form one record, which has a generation and a counter like the rotation of a scope.

The record is too large to read for every request, so a second key repeats its generation. It is also too large to write
for every change, so it is stored in hash buckets, and a transaction writes only those that change. An index
of their digests lets a gateway read only those.
See journal/decisions/named-tokens.md.
"""

import hashlib
import logging
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple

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
    read_replica_items,
)
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import (
    Compare,
    Delete,
    EtcdUnavailableError,
    Get,
    KeyValue,
    Operation,
    Put,
    get_prefix_end,
)
from tdopf.cluster.runtime.clock_exchange import measure_timestamp
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.storage.messages import QUERY_TIMEOUT_SECONDS, StorageUnavailableError

logger = logging.getLogger(__name__)

MAX_RECORD_BYTES = 4 << 20  # Half of etcd's largest request, which leaves space to revoke every token.
_BUCKET_COUNT = 256  # Each change writes the index of 26 bytes for each, and a bucket of up to 16 KiB.
_RECORD_READ = Get(keys.NAMED_TOKEN_ROOT, get_prefix_end(keys.NAMED_TOKEN_ROOT))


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
    # By digest: the senders of restored contributions, which are neither valid nor known to be revoked.
    omitted_tokens: dict[str, NamedToken] = {}

    def has_digest(self, digest: str) -> bool:
        return digest in self.tokens or digest in self.revoked_digests

    @property
    def unrevoked_tokens(self) -> dict[str, NamedToken]:
        return self.omitted_tokens | self.tokens


class _BucketIndex(Struct):
    digests: dict[str, str]


class StoredNamedTokens(NamedTuple):
    record: NamedTokens
    parts: dict[str, NamedTokens]  # By key.
    digests: dict[str, str]  # Of each stored bucket, by the end of its key.
    mod_revision: int  # Of ``keys.NAMED_TOKEN_GENERATION``; 0 if it is absent.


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
    requested, tokens = set(names), record.unrevoked_tokens
    if unknown := sorted(requested - {token.name for token in tokens.values()} - record.revoked_names):
        raise NotFoundError(f"nothing was revoked, because no token is named {unknown[0]!r}")
    return revoke_digests(record, {digest for digest, token in tokens.items() if token.name in requested})


def revoke_digests(record: NamedTokens, digests: Collection[str]) -> NamedTokens:
    revoked = record.revoked_digests.union(digests)
    names = {token.name for digest, token in record.unrevoked_tokens.items() if digest in revoked}
    tokens, omitted_tokens = (
        {digest: token for digest, token in each.items() if digest not in revoked}
        for each in (record.tokens, record.omitted_tokens)
    )
    return NamedTokens(record.generation, tokens, revoked, record.revoked_names | names, omitted_tokens)


def restore_tokens(record: NamedTokens, saved: NamedTokens, *, keeps_tokens: bool) -> NamedTokens:
    """Apply the revocations of a backup. With ``keeps_tokens``, also add its tokens whose names are free."""
    record = revoke_digests(record, saved.revoked_digests)
    names = {token.name for token in record.tokens.values()}
    absent = {digest: token for digest, token in saved.tokens.items() if not record.has_digest(digest)}
    return add_tokens(record, {key: each for key, each in absent.items() if keeps_tokens and each.name not in names})


def record_omitted_tokens(record: NamedTokens, senders: Mapping[str, NamedToken]) -> NamedTokens:
    """Record those ``senders`` of restored contributions that ``record`` neither has nor has revoked."""
    absent = {digest: token for digest, token in senders.items() if not record.has_digest(digest)}
    return replace(record, omitted_tokens=record.omitted_tokens | absent)


def encode_generation(generation: int) -> bytes:
    """Return the value of ``keys.NAMED_TOKEN_GENERATION``, which is absent for generation 0."""
    return b"%d" % generation if generation else b""


async def read_named_tokens(etcd: EtcdClient, known: StoredNamedTokens | None = None) -> StoredNamedTokens:
    """With the result of an earlier call as ``known``, read only the buckets that have changed since."""
    if known and known.digests and (index_item := await etcd.get(keys.NAMED_TOKEN_INDEX)):
        digests = decode_token_record(index_item, _BucketIndex).digests
        kept = {name: digest for name, digest in digests.items() if known.digests.get(name) == digest}
        read_keys = [keys.NAMED_TOKEN_BUCKETS + name for name in digests.keys() - kept.keys()]
        read_keys += [keys.NAMED_TOKENS, keys.NAMED_TOKEN_GENERATION, keys.NAMED_TOKEN_INDEX]
        items = [item for items in (await etcd.transact([], list(map(Get, read_keys)))).reads for item in items]
        if index_item in items:  # Otherwise a write has come between the two reads.
            return _decode_parts(
                items, {name: (known.parts[keys.NAMED_TOKEN_BUCKETS + name], kept[name]) for name in kept}
            )
    return _decode_parts((await etcd.transact([], [_RECORD_READ])).reads[0], {})


def _compute_bucket_digests(values: Iterable[KeyValue | Put]) -> dict[str, str]:
    return {
        each.key.removeprefix(keys.NAMED_TOKEN_BUCKETS): hashlib.blake2b(each.value, digest_size=8).hexdigest()
        for each in values
        if each.key.startswith(keys.NAMED_TOKEN_BUCKETS)
    }


def _decode_parts(items: Iterable[KeyValue], kept_buckets: Mapping[str, tuple[NamedTokens, str]]) -> StoredNamedTokens:
    items_by_key = {item.key: item for item in items if item.key != keys.NAMED_TOKEN_INDEX}
    generation_item = items_by_key.pop(keys.NAMED_TOKEN_GENERATION, None)
    parts = {key: decode_token_record(item, NamedTokens) for key, item in items_by_key.items()}
    digests = _compute_bucket_digests(items_by_key.values())
    for name, (part, digest) in kept_buckets.items():
        parts[keys.NAMED_TOKEN_BUCKETS + name], digests[name] = part, digest
    record = NamedTokens(
        parts[keys.NAMED_TOKENS].generation if keys.NAMED_TOKENS in parts else 0,
        {digest: token for part in parts.values() for digest, token in part.tokens.items()},
        frozenset(digest for part in parts.values() for digest in part.revoked_digests),
        frozenset(name for part in parts.values() for name in part.revoked_names),
        {digest: token for part in parts.values() for digest, token in part.omitted_tokens.items()},
    )
    return StoredNamedTokens(record, parts, digests, generation_item.mod_revision if generation_item else 0)


def _split_record(record: NamedTokens) -> dict[str, NamedTokens]:
    def group_by_bucket(texts: Iterable[str]) -> defaultdict[int, list[str]]:
        groups = defaultdict[int, list[str]](list)
        for text in texts:
            groups[zlib.crc32(text.encode()) % _BUCKET_COUNT].append(text)
        return groups

    fields = record.tokens, record.revoked_digests, record.revoked_names, record.omitted_tokens
    valid, revoked, names, omitted = map(group_by_bucket, fields)
    return {keys.NAMED_TOKENS: NamedTokens(record.generation)} | {
        f"{keys.NAMED_TOKEN_BUCKETS}{index:03d}": NamedTokens(
            tokens={digest: record.tokens[digest] for digest in valid[index]},
            revoked_digests=frozenset(revoked[index]),
            revoked_names=frozenset(names[index]),
            omitted_tokens={digest: record.omitted_tokens[digest] for digest in omitted[index]},
        )
        for index in {*valid, *revoked, *names, *omitted}
    }


async def read_current_named_tokens(context: ClusterContext) -> NamedTokens:
    """Return the record; without its tokens, if the storage nodes show that etcd has lost a later generation."""
    counter = await _read_counter(context)
    record = (await read_named_tokens(context.etcd)).record
    return record if record.generation >= counter else revoke_digests(record, record.unrevoked_tokens)


async def write_named_tokens(context: ClusterContext, record: NamedTokens, stored: StoredNamedTokens) -> bool:
    """Replace ``stored`` with ``record`` if it is still current. A host of directory version 5 reads no bucket."""
    parts = _split_record(record) if context.directory.have_hosts_reached(6) else {keys.NAMED_TOKENS: record}
    writes: list[Operation] = [Put(keys.NAMED_TOKEN_GENERATION, encode_generation(record.generation))]
    puts = [create_record_put(key, part) for key, part in parts.items() if part != stored.parts.get(key)]
    digests = {name: digest for name, digest in stored.digests.items() if keys.NAMED_TOKEN_BUCKETS + name in parts}
    index = _BucketIndex(digests | _compute_bucket_digests(puts))
    writes += [
        *puts,
        create_record_put(keys.NAMED_TOKEN_INDEX, index),
        *map(Delete, stored.parts.keys() - parts.keys()),
    ]
    condition = Compare.mod_revision(keys.NAMED_TOKEN_GENERATION, stored.mod_revision)
    return (await context.etcd.transact([condition], writes)).succeeded


async def read_replica_named_tokens(context: ClusterContext) -> list[NamedTokens]:
    """Return the record of each reachable etcd member that has an intact one. This needs no quorum."""
    records = []
    for items in await read_replica_items(context, _RECORD_READ):
        with suppress(EtcdUnavailableError):
            records.append(_decode_parts(items, {}).record)
    return records


async def recover_named_tokens(
    context: ClusterContext, min_generation: float = 0, transition: Callable[[NamedTokens], NamedTokens] | None = None
) -> bool:
    """Revoke every token if etcd may have lost a revocation, then apply ``transition``. Return whether any ended.

    A loss is possible if the generation is below ``min_generation`` or a storage node's counter. Even an empty
    record is then written, so that it outranks what a surviving gateway remembers.
    """
    now = await measure_timestamp(context)
    counter = await _read_counter(context)
    has_revoked, written = False, None
    while True:
        stored = await read_named_tokens(context.etcd)
        if (current := stored.record) == written:
            break
        is_outdated = current.generation < max(min_generation, counter)
        updated = revoke_digests(current, current.unrevoked_tokens) if is_outdated else current
        updated = transition(updated) if transition else updated
        if updated == current and not is_outdated:
            return has_revoked
        if is_outdated and (current.tokens or current.generation < counter) and not has_revoked:
            has_revoked = True  # The warning precedes the write, which a repetition would not notice.
            logger.warning("every named token was revoked, because etcd may have lost a revocation; create them again")
        written = replace(updated, generation=compute_next_generation(current.generation, now, counter))
        await write_named_tokens(context, written, stored)
    with suppress(StorageUnavailableError):  # The gateways retry this.
        await advance_counter(context.blobs, format_token_counter(NAMED_SCOPE), current.generation)
    return has_revoked


async def _read_counter(context: ClusterContext) -> int:
    return (await read_min_token_generations(context.blobs, QUERY_TIMEOUT_SECONDS) or {}).get(NAMED_SCOPE, 0)
