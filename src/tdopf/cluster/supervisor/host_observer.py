"""Samples the link and the disk of every host, and votes on which are slow. See journal/decisions/slow-hosts.md."""

import asyncio
import math
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec import Struct

from tdopf.cluster.config.schema import HostConfig, is_loopback
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.slow_host_votes import list_observers
from tdopf.cluster.runtime.slow_hosts import (
    ECHO_BYTES,
    MAX_SAMPLE_COUNT,
    Cause,
    Observation,
    SlowHost,
    estimate_echo_seconds,
    judge_host,
    needs_more_samples,
    update_observation,
    update_votes,
)
from tdopf.cluster.transport.method import Method, RpcError
from tdopf.cluster.transport.tasks import cancel_tasks, wait_for_event

IDLE_INTERVAL_SECONDS = 5.0
_URGENT_INTERVAL_SECONDS = 0.5
_SUSPICION_INTERVAL_SECONDS = 0.1
_MIN_INTERVAL_SECONDS_PER_HOST = 0.02  # Bounds an observer's traffic in a large cluster.
_URGENCY_SECONDS = 1.0
_SAMPLE_LIFETIME_SECONDS = 3 * IDLE_INTERVAL_SECONDS
_PING_TIMEOUT_SECONDS = 2.0
# On a very slow link, the small echo is a sample by itself.
_ECHO_SIZES, _MAX_SMALL_ECHO_SAMPLE_SECONDS = (ECHO_BYTES // 8, ECHO_BYTES), 0.25
_ECHO_WAIT_SECONDS, _ECHO_WAIT_ROUND_TRIPS = 0.25, 10
_ECHO_CHANNEL = "echo"


class PingReply(Struct, frozen=True):
    disk_samples: dict[Cause, list[float]]
    received_bytes: int  # By the host's network interfaces, since its boot.
    sent_bytes: int


# The request is the caller's interval in seconds, at which the host then samples its disk.
PING_HOST = Method("supervisor.ping_host", float, PingReply)
ECHO_DATA = Method("supervisor.echo_data", memoryview, memoryview)


@dataclass
class _ObservedHost:
    reply: PingReply | None = None
    reply_time: float = -math.inf
    round_trip_samples: deque[float] = field(default_factory=lambda: deque(maxlen=MAX_SAMPLE_COUNT))
    link_samples: deque[float] = field(default_factory=lambda: deque(maxlen=MAX_SAMPLE_COUNT))
    observation: Observation | None = None

    def finish_sampling(self, start_time: float, now: float) -> Observation:
        samples = {Cause.LINK: list(self.link_samples), **(self.reply.disk_samples if self.reply else {})}
        self.observation = update_observation(self.observation, samples, start_time, now)
        return self.observation

    def record_reply(self, reply: PingReply, start_time: float, now: float) -> float:
        """Return the bytes per second of the link's busier direction since the previous reply."""
        previous, elapsed_seconds = self.reply or reply, now - self.reply_time
        self.reply, self.reply_time = reply, now
        self.round_trip_samples.append(now - start_time)
        return (
            max(reply.received_bytes - previous.received_bytes, reply.sent_bytes - previous.sent_bytes)
            / elapsed_seconds
        )


class HostObserver:
    def __init__(self, context: ClusterContext, host_name: str) -> None:
        self._context = context
        self._host_name = host_name
        self._loop = asyncio.get_running_loop()
        self._hosts: dict[HostConfig, _ObservedHost] = {}
        self._votes: dict[SlowHost, float] = {}
        self._urgent_until = self._suspicious_until = -math.inf
        self._is_hurried = asyncio.Event()
        self._has_votes = asyncio.Event()

    def get_votes(self, is_urgent: bool) -> list[SlowHost]:
        if is_urgent:
            self._urgent_until = self._loop.time() + _URGENCY_SECONDS
            self._wake_probes()
        return list(update_votes(self._votes, (), self._loop.time()))

    async def wait_for_vote(self) -> None:
        await self._has_votes.wait()

    async def observe_hosts(self) -> None:
        """Run until cancelled, with one task per host, so that none waits for a slow one."""
        tasks: dict[HostConfig, asyncio.Task[None]] = {}
        try:
            while True:
                config = self._context.config
                is_observer = any(host.name == self._host_name for host in list_observers(config))
                self._hosts = {host: self._hosts.get(host, _ObservedHost()) for host in config.hosts if is_observer}
                await cancel_tasks([tasks.pop(host) for host in tasks.keys() - self._hosts.keys()])
                for host in self._hosts.keys() - tasks.keys():
                    tasks[host] = asyncio.create_task(self._observe_host(host, self._hosts[host]))
                await asyncio.sleep(IDLE_INTERVAL_SECONDS)
                for task in filter(asyncio.Task.done, tasks.values()):
                    task.result()
        finally:
            await cancel_tasks(tasks.values())

    async def _observe_host(self, host: HostConfig, observed: _ObservedHost) -> None:
        while True:
            start_time, votes = self._loop.time(), []
            with suppress(RpcError):  # A host that does not answer is down, not slow.
                await self._sample_host(host, observed)
                observation = observed.finish_sampling(start_time, self._loop.time())
                votes = judge_host(host.name, self._collect_observations() | {host.name: observation})
                if host.name == self._context.config.witness_name:  # It leads and solves nothing.
                    votes = [vote for vote in votes if vote.cause is not Cause.LINK]
                if needs_more_samples(observation):
                    self._suspicious_until = self._loop.time() + _URGENCY_SECONDS  # The comparison needs every host.
                    self._wake_probes()
            end_time = self._loop.time()
            self._votes = update_votes(self._votes, votes, end_time)
            (self._has_votes.set if self._votes else self._has_votes.clear)()
            while (remaining_seconds := end_time + self._get_interval(host) - self._loop.time()) > 0:
                await wait_for_event(self._is_hurried, remaining_seconds)

    def _wake_probes(self) -> None:
        self._is_hurried.set()
        self._is_hurried.clear()

    def _get_interval(self, host: HostConfig) -> float:
        now, seconds = self._loop.time(), IDLE_INTERVAL_SECONDS
        if now < self._suspicious_until:
            seconds = _SUSPICION_INTERVAL_SECONDS
        elif now < self._urgent_until and not any(vote.name == host.name for vote in self._votes):
            seconds = _URGENT_INTERVAL_SECONDS
        return max(seconds, _MIN_INTERVAL_SECONDS_PER_HOST * len(self._hosts))

    def _collect_observations(self) -> dict[str, Observation]:
        oldest_time = self._loop.time() - _SAMPLE_LIFETIME_SECONDS
        return {
            host.name: each.observation
            for host, each in self._hosts.items()
            if each.observation and each.observation.start_time > oldest_time
        }

    async def _sample_host(self, host: HostConfig, observed: _ObservedHost) -> None:
        rpc, bytes_per_second = self._context.rpc, 0.0
        has_link = host.name != self._host_name and not is_loopback(host.hostname)
        for size in _ECHO_SIZES:
            start_time = self._loop.time()
            ping = rpc.call(host.address, PING_HOST, self._get_interval(host), timeout=_PING_TIMEOUT_SECONDS)
            if not has_link:
                observed.record_reply(await ping, start_time, self._loop.time())
                return
            data = memoryview(bytes(size))
            echo = rpc.call(host.address, ECHO_DATA, data, timeout=IDLE_INTERVAL_SECONDS, channel=_ECHO_CHANNEL)
            try:
                rate = observed.record_reply(await ping, start_time, self._loop.time())
                bytes_per_second = bytes_per_second or rate  # The second ping follows too soon for a mean.
                round_trip_seconds = min(observed.round_trip_samples)
                await asyncio.wait([echo], timeout=_ECHO_WAIT_SECONDS + _ECHO_WAIT_ROUND_TRIPS * round_trip_seconds)
                if echo.done():
                    echo.result()
            finally:
                echo.cancel()
            delay_seconds = self._loop.time() - observed.reply_time
            sample = estimate_echo_seconds(size, delay_seconds, round_trip_seconds, 0.0)
            if sample > _MAX_SMALL_ECHO_SAMPLE_SECONDS:
                break
        observed.link_samples.append(estimate_echo_seconds(size, delay_seconds, round_trip_seconds, bytes_per_second))
