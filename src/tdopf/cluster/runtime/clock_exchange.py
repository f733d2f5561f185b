"""The messages by which supervisors compare their clocks, and pass cluster time to their nodes."""

import asyncio
import time
from contextlib import suppress
from types import NoneType

import msgspec

from tdopf.cluster.config.schema import HostConfig
from tdopf.cluster.runtime.clock import (
    CLUSTER_CLOCK,
    ClockSample,
    ClockState,
    TimeRange,
    compute_bounds,
    update_clock_state,
)
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.method import Method, RpcError

_INTERVAL_SECONDS = 2.0
_RETRY_SECONDS = 0.25
_TIMEOUT_SECONDS = 1.0


class ClockReading(msgspec.Struct, frozen=True):
    wall_time: float
    confirmed_time: float | None  # Cluster time, if a majority of clocks has ever confirmed it.


READ_CLOCKS = Method("supervisor.read_clocks", NoneType, ClockReading)
GET_CLOCK_STATE = Method("supervisor.get_clock_state", NoneType, ClockState)


class ClockKeeper:
    """A supervisor's cluster time, which outlives the restarts of its nodes."""

    def __init__(self, context: ClusterContext, host_name: str) -> None:
        self._context = context
        self._host_name = host_name
        self._state: ClockState | None = None
        self._has_state = asyncio.Event()

    def read_clocks(self) -> ClockReading:
        state = self._state
        return ClockReading(time.time(), time.monotonic() + state.offset if state and state.is_confirmed else None)

    async def get_state(self) -> ClockState:
        await self._has_state.wait()
        assert self._state is not None
        return self._state

    async def compare_clocks_periodically(self) -> None:
        while True:
            hosts = [host for host in self._context.config.hosts if host.name != self._host_name]
            samples = await _sample_clocks(self._context, hosts)
            samples[self._host_name] = _create_sample(time.monotonic(), self.read_clocks())
            self._state = update_clock_state(self._state, samples, len(hosts) + 1)
            self._has_state.set()
            await asyncio.sleep(_get_interval(self._state))


async def fetch_clock_state(context: ClusterContext) -> None:
    """Set ``CLUSTER_CLOCK`` from this host's supervisor, waiting until it answers."""
    while True:
        with suppress(RpcError):
            host = context.config.get_host(context.directory.read_host_name())
            call = context.rpc.call(host.address, GET_CLOCK_STATE, None, timeout=2 * _TIMEOUT_SECONDS)
            CLUSTER_CLOCK.state = await call
            return
        await asyncio.sleep(_RETRY_SECONDS)


async def follow_clock_state(context: ClusterContext) -> None:
    while True:
        await asyncio.sleep(_get_interval(CLUSTER_CLOCK.state))
        await fetch_clock_state(context)


async def measure_time_bounds(context: ClusterContext) -> TimeRange:
    """Return bounds from the hosts' own readings, with no local clock involved.

    ``earliest`` has passed when this call returns, and ``latest`` had not passed when it began.
    """
    hosts = context.config.hosts
    calls = [context.rpc.call(host.address, READ_CLOCKS, None, timeout=_TIMEOUT_SECONDS) for host in hosts]
    replies = await asyncio.gather(*calls, return_exceptions=True)
    times = [reply.wall_time for reply in replies if isinstance(reply, ClockReading)]
    return compute_bounds([TimeRange(seconds, seconds) for seconds in times], len(hosts))


async def _sample_clocks(context: ClusterContext, hosts: list[HostConfig]) -> dict[str, ClockSample]:
    samples = {}

    async def sample_clock(host: HostConfig) -> None:
        with suppress(RpcError):
            start_time = time.monotonic()
            reading = await context.rpc.call(host.address, READ_CLOCKS, None, timeout=_TIMEOUT_SECONDS)
            samples[host.name] = _create_sample(start_time, reading)

    await asyncio.gather(*map(sample_clock, hosts))
    return samples


def _create_sample(start_time: float, reading: ClockReading) -> ClockSample:
    """Convert a ``reading`` that was taken between the monotonic ``start_time`` and now."""
    end_time = time.monotonic()
    confirmed_offset = None if reading.confirmed_time is None else reading.confirmed_time - end_time
    return ClockSample(TimeRange(reading.wall_time - end_time, reading.wall_time - start_time), confirmed_offset)


def _get_interval(state: ClockState | None) -> float:
    return _INTERVAL_SECONDS if state and state.has_agreement else _RETRY_SECONDS
