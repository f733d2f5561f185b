"""Decides whether a pending request is repeated on another gateway. See journal/decisions/client-failover.md."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, as_completed, wait
from contextlib import suppress
from enum import IntEnum
from typing import TypeVar

import httpx

T = TypeVar("T")

_READINESS_SECONDS = 0.25  # A gateway that has not confirmed its quorums by then answers 503.
_HEAD_START_SECONDS = 0.3  # Of the probe of the current gateway, before the others are probed too.
_COMPARISON_SECONDS = 0.5
_PROBE_TIMEOUT_SECONDS = 2.0


class _Readiness(IntEnum):
    UNREACHABLE = 0
    NOT_READY = 1
    READY = 2


def call_directly(function: Callable[[], T], future: Future[T] | None = None) -> Future[T]:
    """Return ``future``, by default a new one, with the outcome of ``function``."""
    future = future or Future()
    try:
        future.set_result(function())
    except Exception as error:
        future.set_exception(error)
    return future


def start_thread(function: Callable[[], T]) -> Future[T]:
    """Use a daemon thread, because a blocking request cannot be cancelled, and must not delay the program's exit."""
    future: Future[T] = Future()
    threading.Thread(target=call_directly, args=(function, future), daemon=True).start()
    return future


class GatewayProbes:
    """All threads of a client share at most one pending probe of each gateway."""

    def __init__(self, session: httpx.Client) -> None:
        self._session = session
        self._probes: dict[str, Future[_Readiness]] = {}
        self._lock = threading.Lock()

    def find_better_gateway(self, url: str, other_urls: Sequence[str]) -> str | None:
        """Return one of ``other_urls`` that is more ready than ``url``, or None.

        An overload or an outage that affects all gateways alike therefore repeats no request.
        """
        current = self._start_probe(url)
        wait([current], _HEAD_START_SECONDS)
        if _get_readiness(current) is _Readiness.READY:
            return None
        probes = {url: current} | {other: self._start_probe(other) for other in other_urls}
        with suppress(TimeoutError):
            for probe in as_completed(probes.values(), _COMPARISON_SECONDS):
                if probe.result() is _Readiness.READY:
                    break
        best_url = max(probes, key=lambda each: _get_readiness(probes[each]))
        return None if best_url == url else best_url

    def _start_probe(self, url: str) -> Future[_Readiness]:
        with self._lock:
            if url not in self._probes or self._probes[url].done():
                self._probes[url] = start_thread(lambda: self._probe_gateway(url))
            return self._probes[url]

    def _probe_gateway(self, url: str) -> _Readiness:
        try:
            response = self._session.head(f"{url}/readyz?wait={_READINESS_SECONDS}", timeout=_PROBE_TIMEOUT_SECONDS)
        except httpx.TransportError:
            return _Readiness.UNREACHABLE
        return (
            _Readiness.NOT_READY if response.is_server_error or 300 <= response.status_code < 400 else _Readiness.READY
        )


def _get_readiness(probe: Future[_Readiness]) -> _Readiness:
    return probe.result() if probe.done() else _Readiness.UNREACHABLE
