"""Decides which requests a gateway serves, and in which order. A priority grid's forecast is the last to be refused."""

import time
from collections import defaultdict
from contextlib import suppress
from contextvars import ContextVar
from functools import partial

from tdopf.cluster.catalog.priority import WorkClass, get_work_class
from tdopf.service.access import Access
from tdopf.service.errors import HttpError
from tdopf.service.limits import GatewaySettings, RateLimiter
from tdopf.service.scheduler import RequestScheduler

MAX_QUEUED_REQUESTS = 4096  # About a second of work.
_RESERVED_FORECASTS_PER_SECOND = 1.0

# The level of the token of the request that the current task serves.
REQUEST_ACCESS: ContextVar[Access] = ContextVar("request_access")


class AdmissionControl:
    def __init__(self, settings: GatewaySettings) -> None:
        self.scheduler = RequestScheduler()
        self._read_rates = {level: RateLimiter("reads_per_second", settings.reads_per_second) for level in Access}
        self._write_rates = {level: RateLimiter("writes_per_second", settings.writes_per_second) for level in Access}
        self._reserved_rates: dict[tuple[str, bool], RateLimiter] = defaultdict(
            partial(RateLimiter, "reserved forecasts per second", _RESERVED_FORECASTS_PER_SECOND)
        )

    async def admit_request(self, level: Access, grid: str = "", *, is_read: bool) -> None:
        """Return when the request may run, or raise 429. ``grid`` is the one in its path, if any."""
        now, queue_name = time.monotonic(), (level, is_read)
        if get_work_class() is WorkClass.PRIORITY:
            with suppress(HttpError):
                self._reserved_rates[grid, is_read].admit_request(now)
                return
        if self.scheduler.get_queue_length(queue_name) >= MAX_QUEUED_REQUESTS:
            raise HttpError(429, f"{MAX_QUEUED_REQUESTS} requests of the token are already waiting in this gateway")
        (self._read_rates if is_read else self._write_rates)[level].admit_request(now)
        await self.scheduler.wait_for_turn(queue_name)
