"""The conditions on every etcd write of a request: its token is valid, it is not cancelled, and its If-Match holds."""

import asyncio
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.changes import ChangeRecord, create_change_put
from tdopf.cluster.etcd.client import EtcdClient, Transact
from tdopf.cluster.etcd.messages import Compare, Delete, Get, Operation, Put, TransactionResult, WriteCancelledError
from tdopf.service.access import AccessControl, reauthorize_request
from tdopf.service.errors import HttpError
from tdopf.service.permissions import PRINCIPAL
from tdopf.service.preconditions import ConflictKeys, Items, index_items, read_conflict_items


async def record_write(etcd: EtcdClient, conditions: Sequence[Compare] = ()) -> None:
    """Outdate the tags of the writes that conflict with the current request, even if that changes nothing."""
    await etcd.transact(conditions, [Delete(keys.WRITES)])  # No key has this name; the fence adds the request's own.


@dataclass
class WriteFence:
    """The fence of one request, for ``fence_writes``."""

    access: AccessControl
    request_id: str | None
    conflict_keys: ConflictKeys | None
    if_match: str | None
    change: ChangeRecord | None = None  # Is written with each of the request's transactions.

    def __post_init__(self) -> None:
        self.has_written = False
        self._writer_id = (self.request_id or uuid.uuid4().hex).encode()
        self._revision: int | None = None  # With a precondition: every write up to this one is accounted for.

    async def check_request(self, etcd: EtcdClient) -> None:
        """Raise before the body is read if the token is revoked, or if ``if_match`` is already outdated."""
        await asyncio.gather(self._check_token(), self._check_etag(etcd))

    async def run_transaction(
        self,
        transact: Transact,
        comparisons: Sequence[Compare],
        success: Sequence[Operation],
        failure: Sequence[Operation],
    ) -> TransactionResult:
        cancellations = [keys.CANCELLED_REQUESTS + self.request_id] if self.request_id else []
        puts = [Put(key, self._writer_id) for key in self.conflict_keys.written] if self.conflict_keys else []
        puts += [create_change_put(self.change)] if self.change else []
        while True:
            await reauthorize_request()
            token_conditions, revision = self.access.require_unchanged_tokens(PRINCIPAL.get()), self._revision
            conditions = [*token_conditions, *(Compare.create_revision(key, 0) for key in cancellations)]
            gets = [Get(condition.key) for condition in conditions]
            if self.conflict_keys and revision is not None:
                conditions += self.conflict_keys.list_conditions(revision)
                gets += self.conflict_keys.list_gets()
            result = await transact([*comparisons, *conditions], [*success, *puts], [*failure, *gets])
            if result.succeeded:
                self.has_written = True
                self._revision = None if self._revision is None else max(self._revision, result.revision)
                return result
            items = index_items(result.reads[-len(gets) :])
            if not items.keys().isdisjoint(cancellations):
                raise WriteCancelledError("the request was cancelled")
            if any(
                each.operand != (items[each.key].mod_revision if each.key in items else 0) for each in token_conditions
            ):
                await self.access.refresh_rotations()
            elif (
                self.conflict_keys
                and revision is not None
                and self.conflict_keys.find_conflict_revision(items) > revision
            ):
                self._check_conflicts(self.conflict_keys, self._revision, items)
            else:
                return replace(result, reads=result.reads[: -len(gets)], counts=result.counts[: -len(gets)])

    async def _check_token(self) -> None:
        await self.access.refresh_rotations()
        await reauthorize_request(needs_new_evidence=True, has_new_evidence=True)

    async def _check_etag(self, etcd: EtcdClient) -> None:
        if self.conflict_keys and self.if_match is not None:
            items = await read_conflict_items(etcd, self.conflict_keys)
            self._check_conflicts(self.conflict_keys, self.conflict_keys.parse_etags(self.if_match, items), items)

    def _check_conflicts(self, conflict_keys: ConflictKeys, revision: int | None, items: Items) -> None:
        """Raise 412 if a conflicting write has followed both ``revision`` and this request's own newest write.

        That is the write of a retransmitted transaction, or of an earlier attempt whose response was lost.
        """
        resource = f"/v1/{conflict_keys.resource}"
        if revision is None:
            raise HttpError(412, f"If-Match {self.if_match!r} is no ETag of {resource}; use that of GET {resource}")
        own_items = [items[key] for key in conflict_keys.written if key in items]
        self._revision = max([revision, *(item.mod_revision for item in own_items if item.value == self._writer_id)])
        if conflict_keys.find_conflict_revision(items) > self._revision:
            raise HttpError(
                412,
                f"a conflicting write to {resource} has followed the ETag {self.if_match} in If-Match; check its "
                "present state, and repeat this write with the new ETag only if it is still intended",
            )
