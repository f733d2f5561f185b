"""A call to every replica of a storage group, in which a moved node or a retired machine does not count.

The caller's configuration may be outdated. Replicas move one at a time, and a successor is ready only once its peers
list it, so each majority of an earlier configuration includes a node that knows a later one. Likewise, each
majority with a retired machine includes a node that knows its successor.
"""

import asyncio
from collections.abc import Mapping, Sequence
from typing import Any, Generic

from tdopf.cluster.config.machines import select_retired
from tdopf.cluster.config.schema import Address, compute_majority
from tdopf.cluster.storage.messages import LOCATE_BLOBS, LocateReply, StorageUnavailableError
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import Method, Reply
from tdopf.cluster.transport.tasks import AttemptsFailedError


async def gather_unretired_replies(
    rpc: RpcClient, addresses: Sequence[Address], method: Method[None, Reply], timeout: float
) -> dict[Address, Reply]:
    """Like ``RpcClient.gather_replies``, without the reply of any machine that another node knows to be retired."""
    replies, views = await asyncio.gather(
        rpc.gather_replies(addresses, method, None, timeout), rpc.gather_replies(addresses, LOCATE_BLOBS, [], timeout)
    )
    counted = views.keys() - select_retired({address: view.machine for address, view in views.items()})
    return {address: reply for address, reply in replies.items() if address in counted}


class GroupCall(Generic[Reply]):
    """``queries`` has each replica's own view of the group, requested no earlier than its entry of ``calls``.

    ``omitted_count`` replicas were not called, and only count towards the size of a majority.
    """

    def __init__(
        self,
        config_revision: int,
        calls: Mapping[Address, asyncio.Future[Reply]],
        queries: Mapping[Address, asyncio.Future[LocateReply]],
        omitted_count: int = 0,
    ) -> None:
        self._omitted_count = omitted_count
        self._config_revision = config_revision
        self.calls = calls
        self._queries = queries

    def list_futures(self) -> list[asyncio.Future[Any]]:
        return [*self.calls.values(), *self._queries.values()]

    def list_valid_replies(self) -> list[Reply]:
        """Return the replies so far of the nodes that are replicas in the newest known configuration."""
        return [self.calls[address].result() for address in self._list_candidates() if self._is_answered(address)]

    async def gather_majority(self) -> list[Reply]:
        """Return as soon as a majority has a valid reply. The other calls continue."""
        while len(replies := self.list_valid_replies()) < (majority := self._compute_majority()):
            if len(self._list_candidates()) < majority:
                errors = [*filter(None, map(self._get_error, self.calls))]
                if moved := [str(address) for address in self.calls if address not in self._list_current_replicas()]:
                    description = f"revision {self._config_revision} of the configuration is outdated"
                    errors.append(StorageUnavailableError(f"{description}: no replica is at {', '.join(moved)}"))
                errors += [
                    StorageUnavailableError(f"the machine at {each} is retired") for each in self._list_retired()
                ]
                raise StorageUnavailableError(
                    f"fewer than {majority} of {len(self.calls)} storage nodes succeeded: {AttemptsFailedError(errors)}"
                )
            pending = [future for future in self.list_futures() if not future.done()]
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        return replies

    def _compute_majority(self) -> int:
        return compute_majority(max(len(self.calls) + self._omitted_count, len(self._list_current_replicas())))

    def _get_views(self) -> dict[Address, LocateReply]:
        return {each: query.result() for each, query in self._queries.items() if query.done() and not query.exception()}

    def _list_retired(self) -> set[Address]:
        return select_retired({address: view.machine for address, view in self._get_views().items()})

    def _list_current_replicas(self) -> list[Address]:
        newest = max(self._get_views().values(), key=lambda view: view.config_revision, default=None)
        return list(newest.replicas if newest and newest.config_revision > self._config_revision else self.calls)

    def _list_candidates(self) -> list[Address]:
        """Return the replicas whose reply counts, or still may."""
        addresses = self.calls.keys() - self._list_retired()
        return [each for each in self._list_current_replicas() if each in addresses and not self._get_error(each)]

    def _is_answered(self, address: Address) -> bool:
        return self.calls[address].done() and self._queries[address].done()

    def _get_error(self, address: Address) -> BaseException | None:
        futures: list[asyncio.Future[Any]] = [self.calls[address], self._queries[address]]
        return next((future.exception() for future in futures if future.done() and future.exception()), None)
