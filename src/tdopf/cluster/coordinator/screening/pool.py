"""The cluster's ``ScreeningPool``, for the passes of a case and for the screening of a published result."""

import asyncio
import concurrent.futures
import random

import numpy as np
from msgspec.structs import replace

from tdopf.cluster.catalog.priority import WorkClass
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.rounds.worker_errors import WorkersUnavailableError
from tdopf.cluster.coordinator.screening.dispatch import HedgingRules, ShardDispatcher
from tdopf.cluster.protocol.screening import (
    SCREEN_OUTAGES,
    MissingPartError,
    ScreeningRequest,
    compute_part_digest,
    encode_point,
)
from tdopf.cluster.transport.method import RemoteError, UnavailableError, is_remote_error
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningQuery
from tdopf.results.screening import Screening, merge_screenings

_CALL_TIMEOUT_SECONDS = 60.0
# Each worker factors the operating point. A batch needs throughput, so few workers share each of its studies.
_MAX_WORKER_COUNT = 64
_MAX_BATCH_WORKER_COUNT = 4
_FORECAST_RULES = HedgingRules(slack_seconds=0.2, first_reply_seconds=1.5)
_QUEUED_RULES = HedgingRules(10.0, 10.0)  # Other work queues and pauses, so a delay says little about the worker.
_POLL_SECONDS = 0.2


class ClusterScreeningPool:
    """Create and close it on the event loop. ``work_class`` is None for background work."""

    def __init__(self, membership: Membership, work_class: WorkClass | None) -> None:
        self._membership, self._work_class, self._loop = membership, work_class, asyncio.get_running_loop()
        self._slow_workers: set[str] = set()
        self._worker_offset = random.randrange(max(len(membership.workers), 1))  # Spreads concurrent cases.
        self._is_closed = False
        self.hedge_count = 0

    def close(self) -> None:
        self._is_closed = True

    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, is_checked: bool) -> Screening:
        """Block a thread other than the event loop's. Raise ``CancelledError`` once the pool is closed."""
        parts, bus_count = encode_point(point), len(point.network.buses.number)
        worker_count = min(len(self._membership.reachable_workers), self._get_worker_limit())
        digests = tuple(map(compute_part_digest, parts))
        shards = query.list_shards(bus_count, max(worker_count, 1))
        requests = [ScreeningRequest(digests, [], shard, is_checked, self._work_class) for shard in shards]
        future = asyncio.run_coroutine_threadsafe(self._dispatch_requests(requests, parts), self._loop)
        # Waking up also uses the CPU time by which ``run_computation`` recognizes a live thread.
        while not concurrent.futures.wait([future], _POLL_SECONDS).done:
            if self._is_closed or self._loop.is_closed():
                future.cancel()
                raise asyncio.CancelledError
        return merge_screenings(query, future.result())

    def _get_worker_limit(self) -> int:
        return _MAX_BATCH_WORKER_COUNT if self._work_class is WorkClass.BATCH else _MAX_WORKER_COUNT

    def _list_workers(self) -> list[str]:
        membership = self._membership
        workers = membership.reachable_workers - membership.silent_workers or membership.reachable_workers
        avoided = membership.get_demoted_workers() | self._slow_workers
        names = sorted(workers - avoided or workers)
        offset = self._worker_offset % (len(names) or 1)
        return (names[offset:] + names[:offset])[: self._get_worker_limit()]

    async def _dispatch_requests(self, requests: list[ScreeningRequest], parts: list[bytes]) -> list[Screening]:
        supplied_workers: set[str] = set()

        async def screen_shard(worker: str, index: int) -> Screening:
            request = requests[index] if worker in supplied_workers else replace(requests[index], parts=parts[-1:])
            supplied_workers.add(worker)
            try:
                return await self._call_worker(worker, request)
            except RemoteError as error:
                if not is_remote_error(error, MissingPartError):
                    raise
            return await self._call_worker(worker, replace(request, parts=parts))

        rules = _FORECAST_RULES if self._work_class is WorkClass.PRIORITY else _QUEUED_RULES
        dispatcher = ShardDispatcher(len(requests), self._list_workers, screen_shard, rules)
        try:
            return await dispatcher.collect_results()
        except UnavailableError as error:
            raise WorkersUnavailableError(str(error)) from error
        finally:
            self._slow_workers |= dispatcher.slow_workers
            self.hedge_count += dispatcher.hedge_count

    async def _call_worker(self, worker: str, request: ScreeningRequest) -> Screening:
        reply = await self._membership.call_node(worker, SCREEN_OUTAGES, request, _CALL_TIMEOUT_SECONDS)
        is_complete = np.array_equal(reply.screening.findings.outages.outage, np.sort(request.query.outages))
        if reply.digests != request.digests or not is_complete:
            raise UnavailableError(f"{worker} replied for another operating point or other outages")
        return reply.screening
