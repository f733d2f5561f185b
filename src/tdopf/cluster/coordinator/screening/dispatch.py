"""Hands shards of outages to whichever workers are free, and repeats a late shard on an idle worker."""

import asyncio
import statistics
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Generic, NamedTuple, TypeVar

from tdopf.cluster.protocol.screening import ScreeningError
from tdopf.cluster.transport.method import RpcError, UnavailableError, is_remote_error
from tdopf.cluster.transport.tasks import cancel_tasks

Result = TypeVar("Result")

_FAILURES_PER_WORKER = 2  # A worker that has failed is used again only if no other remains.
_ERRORS_BEFORE_FAILURE = 2  # Of one shard; the first may be the worker's fault.
_LATE_FACTOR = 2.0  # Times the median duration of the finished shards.
_POLL_SECONDS = 0.05


class HedgingRules(NamedTuple):
    slack_seconds: float  # Added to the duration after which a shard is late.
    first_reply_seconds: float  # That duration, until a shard has finished.


class _Call(NamedTuple):
    shard: int
    worker: str
    start_time: float


class ShardDispatcher(Generic[Result]):
    """``list_workers`` returns those that seem alive, in the order of preference. Each has one call at a time."""

    def __init__(
        self,
        shard_count: int,
        list_workers: Callable[[], list[str]],
        screen_shard: Callable[[str, int], Awaitable[Result]],
        rules: HedgingRules,
    ) -> None:
        self._list_workers, self._screen_shard, self._rules = list_workers, screen_shard, rules
        self._unfinished, self._results = list(range(shard_count)), dict[int, Result]()
        self._calls: dict[asyncio.Future[Result], _Call] = {}
        self._durations: list[float] = []
        self._failure_counts, self._error_counts = Counter[str](), Counter[int]()
        self.slow_workers: set[str] = set()  # A later call for the same shard has overtaken theirs.
        self.hedge_count = 0

    async def collect_results(self) -> list[Result]:
        """Raise ``UnavailableError`` if no worker remains, and ``ScreeningError`` if a shard raises repeatedly."""
        loop = asyncio.get_running_loop()
        try:
            while self._unfinished:
                self._start_calls(loop.time())
                if not self._calls:
                    raise UnavailableError(f"none of {len(self._list_workers())} workers screened its outages")
                await asyncio.wait(self._calls, timeout=_POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED)
                for future in [future for future in self._calls if future.done()]:
                    self._finish_call(future, loop.time())
        finally:
            await cancel_tasks(self._calls)
        return [result for _, result in sorted(self._results.items())]

    def _start_calls(self, now: float) -> None:
        workers, failures = self._list_workers(), self._failure_counts
        busy_workers = {call.worker for call in self._calls.values()}
        usable = [worker for worker in workers if not failures[worker]]
        usable = usable or [worker for worker in workers if failures[worker] < _FAILURES_PER_WORKER]
        if not (idle_workers := [worker for worker in usable if worker not in busy_workers]):
            return
        start_times: dict[int, list[float]] = {shard: [] for shard in self._unfinished}
        for call in self._calls.values():
            if call.shard in start_times and call.worker in workers:
                start_times[call.shard].append(call.start_time)
        late_seconds = self._rules.first_reply_seconds
        if self._durations:
            late_seconds = _LATE_FACTOR * statistics.median(self._durations) + self._rules.slack_seconds
        # A shard can be slow on every worker, so each further hedge waits longer.
        due = [
            shard
            for shard, times in start_times.items()
            if now - max(times, default=now) >= late_seconds * len(times) ** 2
        ]
        for shard, worker in zip(sorted(due, key=lambda shard: len(start_times[shard])), idle_workers, strict=False):
            self.hedge_count += any(call.shard == shard for call in self._calls.values())
            self._calls[asyncio.ensure_future(self._screen_shard(worker, shard))] = _Call(shard, worker, now)

    def _finish_call(self, future: asyncio.Future[Result], now: float) -> None:
        shard, worker, start_time = self._calls.pop(future)
        try:
            result = future.result()
        except RpcError as error:
            self._failure_counts[worker] += 1
            self._error_counts[shard] += is_remote_error(error, ScreeningError)
            if self._error_counts[shard] >= _ERRORS_BEFORE_FAILURE and shard in self._unfinished:
                raise ScreeningError(str(error).removeprefix(f"{ScreeningError.__name__}: ")) from error
            return
        if shard in self._unfinished:
            self._unfinished.remove(shard)
            self._results[shard] = result
            self._durations.append(now - start_time)
            others = [call for call in self._calls.values() if call.shard == shard]
            self.slow_workers |= {call.worker for call in others if call.start_time < start_time}
