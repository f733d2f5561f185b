"""Decides which requests a gateway serves, and in which order. A priority grid's forecast is the last to be refused."""

import time
from collections import defaultdict
from contextlib import suppress
from functools import partial

from tdopf.cluster.catalog.priority import WorkClass, get_work_class
from tdopf.service.errors import HttpError
from tdopf.service.limits import GatewaySettings, RateLimiter
from tdopf.service.scheduler import RequestScheduler

MAX_QUEUED_REQUESTS = 4096  # About a second of work.
_RESERVED_FORECASTS_PER_SECOND = 1.0
_FEEDER_CANCELLATIONS_PER_SECOND = 0.5


class AdmissionControl:
    def __init__(self, settings: GatewaySettings) -> None:
        self.scheduler = RequestScheduler()
        # By token name.
        self._read_rates: dict[str, RateLimiter] = defaultdict(
            partial(RateLimiter, "reads_per_second", settings.reads_per_second)
        )
        self._write_rates: dict[str, RateLimiter] = defaultdict(
            partial(RateLimiter, "writes_per_second", settings.writes_per_second)
        )
        self._cancellation_rates: dict[str, RateLimiter] = defaultdict(
            partial(RateLimiter, "cancellations per second", _FEEDER_CANCELLATIONS_PER_SECOND)
        )
        self._reserved_rates: dict[tuple[str, bool], RateLimiter] = defaultdict(
            partial(RateLimiter, "reserved forecasts per second", _RESERVED_FORECASTS_PER_SECOND)
        )

    def admit_cancellation(self, token_name: str) -> None:
        """etcd keeps each cancellation for a week, so a token that is limited to feeders gets few of them."""
        self._cancellation_rates[token_name].admit_request(time.monotonic())

    async def admit_request(self, token_name: str, grid: str = "", *, is_read: bool) -> None:
        """Return when the request may run, or raise 429. ``grid`` is the one in its path, if any."""
        now, queue_name = time.monotonic(), (token_name, is_read)
        if get_work_class() is WorkClass.PRIORITY:
            with suppress(HttpError):
                self._reserved_rates[grid, is_read].admit_request(now)
                return
        if self.scheduler.get_queue_length(queue_name) >= MAX_QUEUED_REQUESTS:
            raise HttpError(429, f"{MAX_QUEUED_REQUESTS} requests of the token are already waiting in this gateway")
        (self._read_rates if is_read else self._write_rates)[token_name].admit_request(now)
        await self.scheduler.wait_for_turn(queue_name)
