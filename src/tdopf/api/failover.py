"""The attempts of one request on successive gateways."""

import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from typing import Any, Generic, TypeVar

import httpx

from tdopf.api.errors import UnavailableError
from tdopf.api.probes import GatewayProbes, call_directly, start_thread

T = TypeVar("T")

PROBE_INTERVAL_SECONDS = 0.4  # While a response is pending.
# The delay before each pass over all the gateways.
_RETRY_DELAYS_SECONDS = (0.0, 0.25, 1.0)


class Failover(Generic[T]):
    """The next attempt starts when the newest one fails, or when probes find a better gateway. Any attempt may win."""

    def __init__(
        self, urls: list[str], probes: GatewayProbes, send_attempt: Callable[[str], T], probe_seconds: float
    ) -> None:
        self._probe_seconds = probe_seconds
        self._urls = urls
        self._probes = probes
        self._send_attempt = send_attempt
        self._attempt_counts: Counter[str] = Counter()
        self._running: dict[str, Future[T]] = {}
        self._failures: dict[str, str] = {}
        self._status_codes: dict[str, int | None] = {}  # By URL, in the order of each one's newest refusal.
        self._has_abandoned_attempt = False

    @property
    def has_unanswered_attempt(self) -> bool:
        """Whether a gateway may still execute an attempt."""
        return self._has_abandoned_attempt or bool(self._running)

    def run_attempts(self, *, may_overlap: bool) -> tuple[str, Future[T]]:
        """Return the first attempt that neither fails in transport nor is refused as unavailable, after its URL."""
        url = self._urls[0]
        start_attempt = start_thread if may_overlap and len(self._urls) > 1 else call_directly
        if not may_overlap and len(self._urls) > 1:
            url = self._probes.find_better_gateway(url, self._urls[1:]) or url
        while True:
            self._attempt_counts[url] += 1
            self._running[url] = start_attempt(partial(self._send_attempt, url))
            next_url = None
            while next_url is None:
                next_url = self._wait_for_attempt_or_better_gateway(url)
                if winner := self._collect_attempts():
                    return winner, self._running.pop(winner)
                if url not in self._running:
                    next_url = self._wait_for_next_gateway()
            url = next_url

    def _wait_for_attempt_or_better_gateway(self, url: str) -> str | None:
        """Return a gateway to use instead of ``url``, or None when any attempt has ended."""
        attempts: list[Future[Any]] = list(self._running.values())
        while not wait(attempts, self._probe_seconds, FIRST_COMPLETED).done:
            if other_urls := self._list_idle_urls():
                comparison = start_thread(partial(self._probes.find_better_gateway, url, other_urls))
                wait([*attempts, comparison], return_when=FIRST_COMPLETED)
                if comparison.done() and comparison.result():
                    return comparison.result()
        return None

    def _collect_attempts(self) -> str | None:
        """Record the attempts that have failed, and return the URL of one that has not, if it has ended."""
        for url in [url for url, attempt in self._running.items() if attempt.done()]:
            error = self._running[url].exception()
            if isinstance(error, UnavailableError):
                self._status_codes.pop(url, None)
                self._status_codes[url] = error.status_code
                # After a 503, etcd may still receive the write; after a proxy's 502 or 504, the gateway may.
                self._has_abandoned_attempt |= error.status_code != 429
            elif isinstance(error, httpx.TransportError):
                self._has_abandoned_attempt |= not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
            else:
                return url
            self._failures[url] = str(error) or type(error).__name__
            del self._running[url]
        return None

    def _wait_for_next_gateway(self) -> str | None:
        """Return None if only the running attempts remain."""
        if url := min(self._list_idle_urls(), key=self._attempt_counts.__getitem__, default=None):
            if self._attempt_counts[url] == max(self._attempt_counts.values()):
                time.sleep(_RETRY_DELAYS_SECONDS[self._attempt_counts[url]])
        elif not self._running:
            details = "; ".join(f"{url}: {failure}" for url, failure in self._failures.items())
            codes = [None, *self._status_codes.values()]  # A gateway that answers 429 works, so waiting can help.
            raise UnavailableError(f"no gateway completed the request ({details})", 429 if 429 in codes else codes[-1])
        return url

    def _list_idle_urls(self) -> list[str]:
        urls = [url for url in self._urls if self._attempt_counts[url] < len(_RETRY_DELAYS_SECONDS)]
        return [url for url in urls if url not in self._running]
