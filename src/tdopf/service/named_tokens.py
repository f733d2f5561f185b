"""A gateway's copy of the named tokens. ``AccessControl`` decides when it has evidence that the copy is current."""

from collections.abc import Callable

from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.evidence import (
    NAMED_SCOPE,
    advance_counter,
    format_token_counter,
    read_min_token_generations,
)
from tdopf.cluster.catalog.named_tokens import (
    NamedTokens,
    StoredNamedTokens,
    encode_generation,
    read_named_tokens,
    read_replica_named_tokens,
    revoke_digests,
    write_named_tokens,
)
from tdopf.cluster.catalog.tokens import compute_next_generation, compute_token_digest
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT
from tdopf.cluster.etcd.messages import Compare, KeyValue
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.runtime.token_replacement import TOKEN_REPLACEMENT_PROBLEM
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.service.errors import HttpError
from tdopf.service.permissions import Principal, create_principal


class NamedTokenCopy:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.record = NamedTokens()  # The newest that this gateway has seen.
        self.min_generation = 0  # The highest counter that it has seen on the storage nodes.
        self._principals: dict[str, Principal] = {}  # By digest, for those of ``record`` that have been presented.
        self._etcd_generation = self._mod_revision = 0  # As of the newest read of etcd.
        self._stored: StoredNamedTokens | None = None  # Any earlier read, whose unchanged buckets the next one reuses.

    def find_principal(self, token: str) -> Principal | None:
        digest = compute_token_digest(token)
        if digest not in self._principals and (found := self.record.tokens.get(digest)):
            self._principals[digest] = create_principal(
                found.name, found.actions, found.grids, found.feeders, found.created_at
            )
        return self._principals.get(digest)

    def require_unchanged_tokens(self) -> Compare:
        return Compare.mod_revision(keys.NAMED_TOKEN_GENERATION, self._mod_revision)

    def observe_counter(self, generation: int) -> None:
        self.min_generation = max(self.min_generation, generation)

    async def follow_etcd(self, generation_item: KeyValue | None) -> None:
        """Take a linearizable read of ``keys.NAMED_TOKEN_GENERATION``, and read the record if that has changed."""
        value, mod_revision = (generation_item.value, generation_item.mod_revision) if generation_item else (b"", 0)
        if value != encode_generation(self._etcd_generation):
            stored = await self._read_record()
            self._adopt_record(stored.record)
            self._etcd_generation, mod_revision = stored.record.generation, stored.mod_revision
        self._mod_revision = mod_revision

    async def follow_replicas(self, counter: int | None) -> None:
        """Take the verified counter of the storage nodes, and look for a record of that generation."""
        if counter is None and self.record.generation:
            raise StorageUnavailableError("the storage nodes lack the generation of the named tokens")
        self.observe_counter(counter or 0)
        if self.record.generation < self.min_generation:
            for record in await read_replica_named_tokens(self._context):
                self._adopt_record(record)

    async def store_missing_state(self, counter: int) -> int:
        """Give etcd a record that it has lost, raise the storage nodes' ``counter`` to etcd's, and return it."""
        if self._etcd_generation < self.record.generation:
            stored = await self._read_record()
            self._adopt_record(stored.record)
            if stored.record.generation < self.record.generation:
                await write_named_tokens(self._context, self.record, stored)
        if counter < (generation := self._etcd_generation):
            await advance_counter(self._context.blobs, format_token_counter(NAMED_SCOPE), generation)
        return max(counter, generation)

    async def update_record(self, transition: Callable[[NamedTokens], NamedTokens]) -> None:
        """Return once etcd and the storage nodes record the effect of ``transition``, which must be idempotent."""
        blobs = self._context.blobs
        if (counters := await read_min_token_generations(blobs, DEFAULT_TIMEOUT)) is None:
            raise StorageUnavailableError("no majority of the storage nodes confirms that the named tokens are current")
        min_generation = max(counters.get(NAMED_SCOPE, 0), self.min_generation, self.record.generation)
        while True:
            stored = await self._read_record()
            record = stored.record
            if record.generation < min_generation:  # A newer generation would hide the loss of a revocation.
                raise HttpError(503, TOKEN_REPLACEMENT_PROBLEM)
            if (updated := transition(record)) == record:
                break
            record = replace(updated, generation=compute_next_generation(record.generation, CLUSTER_CLOCK.get_time()))
            try:
                if await write_named_tokens(self._context, record, stored):
                    break
            except HttpError:  # A retransmission finds the request's token revoked by the first transmission.
                if self.record != record:
                    raise
                break
        self._adopt_record(record)
        await advance_counter(blobs, format_token_counter(NAMED_SCOPE), record.generation)

    async def _read_record(self) -> StoredNamedTokens:
        self._stored = await read_named_tokens(self._context.etcd, self._stored)
        return self._stored

    def _adopt_record(self, record: NamedTokens) -> None:
        """After a rebuild, a later record can have the lower generation, so the revocations of any record apply."""
        if record.generation > self.record.generation:
            self.record, self._principals = record, {}
        elif not record.revoked_digests <= self.record.revoked_digests:
            self.record, self._principals = revoke_digests(self.record, record.revoked_digests), {}
