"""Screens a shard of outages. Rounds of feeders interrupt it between two steps."""

import time
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import repeat

from async_lru import alru_cache

from tdopf.cluster.protocol.screening import (
    MissingPartError,
    ScreeningError,
    ScreeningReply,
    ScreeningRequest,
    compute_part_digest,
    decode_point,
)
from tdopf.cluster.transport.background_gate import BackgroundGate
from tdopf.cluster.transport.trace import record_span
from tdopf.cluster.worker.scheduler import Priority, Scheduler, get_request_priority
from tdopf.results.screening import PointScreener

_CACHED_PART_COUNT = 16
_CACHED_POINT_COUNT = 4
_CACHE_SECONDS = 10.0
_BACKGROUND_STEP_COUNT = 16  # Between two checks of the gate; about 15 ms at 10,000 buses.


class ScreeningHandler:
    def __init__(self, scheduler: Scheduler, gate: BackgroundGate) -> None:
        self._scheduler, self._gate = scheduler, gate
        self._parts = OrderedDict[str, bytes]()  # By digest, from the least recently used.
        self._load_screener = alru_cache(_CACHED_POINT_COUNT, ttl=_CACHE_SECONDS)(self._create_screener)

    async def screen_outages(self, request: ScreeningRequest) -> ScreeningReply:
        parts, work_class = self._collect_parts(request), request.work_class
        # With the priority of a hedge, a shard that its coordinator no longer awaits cannot delay the next round.
        priority = get_request_priority(work_class, is_hedge=True) if work_class else Priority.BACKGROUND
        started_at = time.monotonic()
        with _report_errors():
            await self._wait_for_gate(priority)
            steps = (await self._load_screener(parts, priority)).iterate_screening(request.query, request.is_checked)
            while True:
                await self._wait_for_gate(priority)
                iterators = repeat(steps) if work_class else repeat(steps, _BACKGROUND_STEP_COUNT)
                if screening := (await self._scheduler.map_items(priority, next, iterators))[-1]:
                    record_span("shard", started_at, outage_count=len(request.query.outages))
                    return ScreeningReply(request.digests, screening)

    def _collect_parts(self, request: ScreeningRequest) -> tuple[bytes, ...]:
        self._parts.update((compute_part_digest(part), part) for part in request.parts)
        for digest in request.digests:
            if digest not in self._parts:
                raise MissingPartError(f"part {digest} of the operating point is not cached")
            self._parts.move_to_end(digest)
        while len(self._parts) > _CACHED_PART_COUNT:
            self._parts.popitem(last=False)
        return tuple(self._parts[digest] for digest in request.digests)

    async def _wait_for_gate(self, priority: Priority) -> None:
        if priority is Priority.BACKGROUND:
            await self._gate.wait_until_open()

    async def _create_screener(self, parts: tuple[bytes, ...], priority: Priority) -> PointScreener:
        return (await self._scheduler.map_items(priority, lambda each: PointScreener(decode_point(each)), [parts]))[0]


@contextmanager
def _report_errors() -> Iterator[None]:
    try:
        yield
    except (MemoryError, OSError):  # Another worker need not raise these.
        raise
    except Exception as error:
        raise ScreeningError(f"the screening raised {error!r}") from error
