"""The messages by which supervisors compare their clocks, and pass cluster time to their nodes."""

import asyncio
import math
import time
from contextlib import suppress
from functools import lru_cache, partial
from types import NoneType

import msgspec

from tdopf.cluster.config.schema import Address, HostConfig, Role, compute_majority
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.etcd.read_batcher import ReadBatcher
from tdopf.cluster.runtime.clock import (
    CLOCK_TOLERANCE_SECONDS,
    CLUSTER_CLOCK,
    MAX_COMPARISON_INTERVAL_SECONDS,
    UNBOUNDED_RANGE,
    ClockSample,
    ClockState,
    TimeRange,
    compute_bounds,
    undo_monotonic_jump,
    update_clock_state,
)
from tdopf.cluster.runtime.clock_history import ClockHistory, read_clock_history, write_clock_history
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.method import Method, RpcError
from tdopf.cluster.transport.tasks import AttemptsFailedError, BackgroundTasks, gather_quorum

_INTERVAL_SECONDS = 2.0
_MAX_STATE_AGE_SECONDS = MAX_COMPARISON_INTERVAL_SECONDS + _INTERVAL_SECONDS  # In a node that runs without a pause.
_RETRY_SECONDS = 0.25
_TIMEOUT_SECONDS = 1.0
_CONFIRMATION_TIMEOUT_SECONDS = 5.0
_REFRESH_TIMEOUT_SECONDS = 0.5
_HISTORY_WRITE_INTERVAL_SECONDS = 60.0
_HISTORY_TIMEOUT_SECONDS = 30.0


class ClockReading(msgspec.Struct, frozen=True):
    wall_time: float
    confirmed_time: float | None  # Cluster time, if a majority of clocks has ever confirmed it.
    gaps: tuple[TimeRange, ...] = ()  # As in ``ClockHistory``, if this is the cluster's only host.


READ_CLOCKS = Method("supervisor.read_clocks", NoneType, ClockReading)
GET_CLOCK_STATE = Method("supervisor.get_clock_state", NoneType, ClockState)


class ClockKeeper:
    """A supervisor's cluster time, which outlives the restarts of its nodes."""

    def __init__(self, context: ClusterContext, host_name: str) -> None:
        self._context = context
        self._host_name = host_name
        self._history_path = context.directory.path / "clock-state"
        self._history = read_clock_history(self._history_path, time.time())
        self._reading_time = time.monotonic()  # Of ``_history.wall_time``.
        offset = self._history.confirmed_offset
        self._state = None if offset is None else ClockState(offset, UNBOUNDED_RANGE, is_confirmed=True)
        self._has_state = asyncio.Event()
        self._has_new_state = asyncio.Event()

    async def read_clocks(self) -> ClockReading:
        """After a gap in the comparisons, wait for the next one, which undoes a jump of the monotonic clock."""
        if self._state and self._state.is_older_than(MAX_COMPARISON_INTERVAL_SECONDS):
            await self._has_new_state.wait()
        return self._take_reading()

    def _take_reading(self) -> ClockReading:
        wall_time, now, state = time.time(), time.monotonic(), self._state
        offset = state.offset if state and state.is_confirmed else None
        history = self._history.add_reading(wall_time, now - self._reading_time)
        self._history, self._reading_time = msgspec.structs.replace(history, confirmed_offset=offset), now
        gaps = history.gaps if len(self._context.config.hosts) == 1 else ()
        return ClockReading(wall_time, None if offset is None else now + offset, gaps)

    async def get_state(self) -> ClockState:
        await self._has_state.wait()
        gaps = (await self.read_clocks()).gaps
        assert self._state is not None
        return msgspec.structs.replace(self._state, sent_at=time.monotonic(), gaps=gaps)

    async def compare_clocks_periodically(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._write_history_periodically())
            await self._update_state_periodically()

    async def _write_history_periodically(self) -> None:
        write_time, written_offset = -math.inf, 0.0
        await self._has_state.wait()
        while True:
            self._take_reading()
            offset = self._history.confirmed_offset or 0.0
            is_outdated = time.monotonic() - write_time > _HISTORY_WRITE_INTERVAL_SECONDS
            if is_outdated or abs(offset - written_offset) > CLOCK_TOLERANCE_SECONDS / 2:
                write_time, written_offset = time.monotonic(), offset
                await asyncio.to_thread(write_clock_history, self._history_path, self._history)
            await asyncio.sleep(_get_interval(self._state))

    async def _update_state_periodically(self) -> None:
        start_time = time.monotonic()
        while True:
            hosts = [host for host in self._context.config.hosts if host.name != self._host_name]
            previous_start_time, start_time = start_time, time.monotonic()
            samples = await _sample_clocks(self._context, hosts)
            if time.monotonic() - start_time > MAX_COMPARISON_INTERVAL_SECONDS:  # A sample may precede a jump.
                start_time, samples = time.monotonic(), await _sample_clocks(self._context, hosts)
            if self._state:
                self._state = undo_monotonic_jump(self._state, samples, time.monotonic() - previous_start_time)
            samples[self._host_name] = _create_sample(time.monotonic(), self._take_reading())
            members = self._context.config.get_nodes(Role.ETCD)
            has_majority = sum(member.host in samples for member in members) >= compute_majority(len(members))
            state = update_clock_state(self._state, samples, len(hosts) + 1, has_etcd_majority=has_majority)
            self._state = msgspec.structs.replace(state, compared_at=start_time)
            self._has_state.set()
            self._has_new_state.set()
            self._has_new_state.clear()
            await asyncio.sleep(_get_interval(self._state))


async def fetch_clock_state(context: ClusterContext) -> None:
    """Set ``CLUSTER_CLOCK`` from this host's supervisor, waiting until it answers."""
    while not await _request_clock_state(context):
        await asyncio.sleep(_RETRY_SECONDS)


async def _request_clock_state(context: ClusterContext) -> bool:
    """The state is relative to the monotonic clock, so that of another machine at this host's address is ignored."""
    with suppress(RpcError):
        host = context.config.get_host(context.directory.read_host_name())
        start_time = time.monotonic()
        state = await context.rpc.call(host.address, GET_CLOCK_STATE, None, timeout=2 * _TIMEOUT_SECONDS)
        if state.sent_at is not None and start_time <= state.sent_at <= time.monotonic():
            CLUSTER_CLOCK.state = state
            return True
    return False


async def follow_clock_state(context: ClusterContext) -> None:
    @lru_cache(maxsize=1)  # A supervisor that does not answer delays the reads only once.
    def request_newer_state(_compared_at: float | None) -> asyncio.Future[bool]:
        return requests.start(_request_clock_state(context))

    async def refresh_state(_: list[None]) -> list[bool]:
        # The monotonic clock may have jumped since, which only the supervisor can tell.
        if CLUSTER_CLOCK.state and CLUSTER_CLOCK.state.is_older_than(_MAX_STATE_AGE_SECONDS):
            await asyncio.shield(request_newer_state(CLUSTER_CLOCK.state.compared_at))
        return await _refresh_clock_state(context)

    CLUSTER_CLOCK.confirm_state = partial(_confirm_clock_state, context)
    requests, refreshes = BackgroundTasks(), ReadBatcher[None, bool](refresh_state)
    CLUSTER_CLOCK.refresh_state = partial(refreshes.read, None)
    try:
        while True:
            await asyncio.sleep(_RETRY_SECONDS if CLUSTER_CLOCK.is_outdated() else _get_interval(CLUSTER_CLOCK.state))
            await fetch_clock_state(context)
    finally:
        CLUSTER_CLOCK.refresh_state = None
        await refreshes.close()
        await requests.cancel_all()


async def measure_time_bounds(context: ClusterContext) -> tuple[TimeRange, tuple[TimeRange, ...]]:
    """Return bounds from the hosts' own readings, with no local clock involved, and the gaps of a single host's clock.

    ``earliest`` has passed when this call returns, and ``latest`` had not passed when it began.
    """
    readings = await _read_host_clocks(context)
    bounds = compute_bounds([TimeRange(each.wall_time, each.wall_time) for each in readings], len(context.config.hosts))
    return bounds, tuple(gap for reading in readings for gap in reading.gaps)


async def measure_timestamp(context: ClusterContext) -> float:
    """Return the time for a command's record that must sort after every earlier one. A bound may be unknown; this not.

    It is the time that a majority of all hosts has reached. Without such a majority it is the latest answering clock,
    this machine's included.
    """
    times = [reading.wall_time for reading in await _read_host_clocks(context)]
    bounds = compute_bounds([TimeRange(each, each) for each in times], len(context.config.hosts))
    return max([*times, CLUSTER_CLOCK.get_time()]) if bounds == UNBOUNDED_RANGE else bounds.earliest


async def _read_host_clocks(context: ClusterContext) -> list[ClockReading]:
    addresses = [host.address for host in context.config.hosts]
    return list((await context.rpc.gather_replies(addresses, READ_CLOCKS, None, _TIMEOUT_SECONDS)).values())


async def fetch_single_clock_history(context: ClusterContext) -> ClockHistory | None:
    """Return None if the cluster has several hosts. Raises ``RpcError``."""
    if len(context.config.hosts) > 1:
        return None
    address = context.config.hosts[0].address
    reading = await context.rpc.call(address, READ_CLOCKS, None, timeout=_HISTORY_TIMEOUT_SECONDS)
    return ClockHistory(reading.wall_time, reading.gaps)


async def measure_current_time(context: ClusterContext) -> float:
    """Return the latest cluster time on this host and a majority of the etcd members' hosts; infinity without one.

    Unlike this host's clocks, it has advanced while this host was suspended.
    """
    if len(context.config.hosts) == 1:
        return CLUSTER_CLOCK.get_time()
    calls = _request_member_clocks(context)
    try:
        readings = await gather_quorum(calls, compute_majority(len(calls)))
    except AttemptsFailedError:
        return math.inf
    return max(CLUSTER_CLOCK.get_time(), *(reading.confirmed_time or -math.inf for reading in readings))


def _request_member_clocks(context: ClusterContext) -> list[asyncio.Future[ClockReading]]:
    hosts = [context.config.get_host(member.host) for member in context.config.get_nodes(Role.ETCD)]
    return [context.rpc.call(host.address, READ_CLOCKS, None, timeout=2 * _TIMEOUT_SECONDS) for host in hosts]


async def _refresh_clock_state(context: ClusterContext) -> list[bool]:
    """Reads need no supervisor. Without a majority of them, the storage nodes' clocks show a time that has passed."""
    current_time = math.inf
    with suppress(TimeoutError):
        async with asyncio.timeout(_REFRESH_TIMEOUT_SECONDS):
            current_time = await measure_current_time(context)
    if current_time == math.inf:
        return [await _catch_up_with_storage_clocks(context)]
    if CLUSTER_CLOCK.get_time() + CLOCK_TOLERANCE_SECONDS < current_time:
        await _confirm_clock_state(context)
    return [True]


async def _catch_up_with_storage_clocks(context: ClusterContext) -> bool:
    """Wait until this process has the time that a majority of the storage nodes' hosts has reached.

    Return whether such a majority has not passed this process's time. Raises ``EtcdUnavailableError``.
    """
    addresses = list({node.host: node.address for node in context.config.get_nodes(Role.STORAGE)}.values())
    replies = await context.rpc.gather_replies(addresses, READ_CLOCKS, None, _REFRESH_TIMEOUT_SECONDS)
    bounds = compute_bounds([TimeRange(each.wall_time, each.wall_time) for each in replies.values()], len(addresses))
    try:
        async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
            while CLUSTER_CLOCK.get_time() + CLOCK_TOLERANCE_SECONDS < bounds.earliest:
                await asyncio.sleep(_RETRY_SECONDS)
                await fetch_clock_state(context)
    except TimeoutError:
        raise EtcdUnavailableError("this host's time is behind that of a majority of the storage nodes") from None
    return CLUSTER_CLOCK.get_time() + CLOCK_TOLERANCE_SECONDS >= bounds.latest


async def _confirm_clock_state(context: ClusterContext) -> None:
    try:
        async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
            while CLUSTER_CLOCK.is_outdated() or (
                len(context.config.hosts) > 1 and not await _is_time_confirmed(context)
            ):
                await asyncio.sleep(_RETRY_SECONDS)
                await fetch_clock_state(context)
    except TimeoutError:
        raise EtcdUnavailableError("no majority of the etcd members' hosts confirms this host's time") from None


async def _is_time_confirmed(context: ClusterContext) -> bool:
    """Ask the hosts of the etcd members, whose majority every write needs anyway.

    A time that was once confirmed can only have fallen behind. If that majority remembers no agreement, its answers
    confirm the best estimate, which is the latest clock.
    """
    start_time, calls = time.monotonic(), _request_member_clocks(context)
    majority = compute_majority(len(calls))
    readings, match_count = list[ClockReading](), 0
    for call in asyncio.as_completed(calls):
        with suppress(RpcError):
            readings.append(reading := await call)
            lead_seconds = CLUSTER_CLOCK.get_time() - (reading.confirmed_time or reading.wall_time)
            max_lead_seconds = time.monotonic() - start_time if CLUSTER_CLOCK.is_unconfirmed() else math.inf
            match_count += -CLOCK_TOLERANCE_SECONDS <= lead_seconds <= max_lead_seconds + CLOCK_TOLERANCE_SECONDS
            if match_count >= majority:
                return True
    if len(readings) < majority or any(reading.confirmed_time for reading in readings):
        return False
    return CLUSTER_CLOCK.get_time() >= max(reading.wall_time for reading in readings) - CLOCK_TOLERANCE_SECONDS


async def _sample_clocks(context: ClusterContext, hosts: list[HostConfig]) -> dict[str, ClockSample]:
    """One of a host's storage nodes gives its wall clock if its supervisor does not answer."""

    async def sample_clock(address: Address) -> ClockSample | None:
        with suppress(RpcError):
            start_time = time.monotonic()
            reading = await context.rpc.call(address, READ_CLOCKS, None, timeout=_TIMEOUT_SECONDS)
            return _create_sample(start_time, reading)
        return None

    supervisors = {host.name: host.address for host in hosts}
    nodes = {node.host: node.address for node in context.config.get_nodes(Role.STORAGE) if node.host in supervisors}
    samples = await asyncio.gather(*map(sample_clock, (*nodes.values(), *supervisors.values())))
    return {name: sample for name, sample in zip((*nodes, *supervisors), samples, strict=True) if sample}


def _create_sample(start_time: float, reading: ClockReading) -> ClockSample:
    """Convert a ``reading`` that was taken between the monotonic ``start_time`` and now."""
    end_time = time.monotonic()
    confirmed_offset = None if reading.confirmed_time is None else reading.confirmed_time - end_time
    return ClockSample(TimeRange(reading.wall_time - end_time, reading.wall_time - start_time), confirmed_offset)


def _get_interval(state: ClockState | None) -> float:
    return _INTERVAL_SECONDS if state and state.has_agreement else _RETRY_SECONDS
