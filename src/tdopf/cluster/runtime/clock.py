"""Cluster time: Unix time as a majority of the hosts' wall clocks give it. See journal/decisions/cluster-time.md.

Each supervisor compares the clocks of all hosts. Its gateways and coordinators fetch the result in the background and
advance it with the host's monotonic clock, so reading the time never blocks.
"""

import asyncio
import math
import statistics
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple, TypeVar

import msgspec

from tdopf.cluster.config.schema import compute_majority

T = TypeVar("T")

# A clock that is further than this from cluster time is wrong; bounds that are further apart are no agreement.
CLOCK_TOLERANCE_SECONDS = 2.0
# The magnitude of a bound that too few clocks support. It is finite because JSON has no infinity.
UNBOUNDED_SECONDS = 1e11
# The longest time from the start of a running supervisor's comparison of the clocks to the end of its next one.
MAX_COMPARISON_INTERVAL_SECONDS = 5.0


class TimeRange(NamedTuple):
    earliest: float
    latest: float

    def clamp_time(self, seconds: float) -> float:
        return min(max(seconds, self.earliest), self.latest)


UNBOUNDED_RANGE = TimeRange(-UNBOUNDED_SECONDS, UNBOUNDED_SECONDS)


class ClockSample(NamedTuple):
    """One host's clocks, as offsets from the sampling host's monotonic clock."""

    wall_offset: TimeRange  # As wide as the round trip.
    confirmed_offset: float | None  # Its cluster time, if a majority of clocks has ever confirmed that.


class ClockState(msgspec.Struct, frozen=True):
    """Cluster time as an offset from the monotonic clock, which all processes of a host share."""

    offset: float
    bounds: TimeRange  # Holds the true offset if at most a minority of all hosts has a wrong clock.
    is_confirmed: bool  # A majority has agreed on ``offset``, now or earlier.
    host_errors: dict[str, float] = {}  # The least distance of each answering host's clock; positive if it is ahead.
    known_bounds: TimeRange = UNBOUNDED_RANGE  # ``bounds``, with the lower bound of earlier majorities.
    peer_lead_seconds: float = 0.0  # How far the peers' latest time was ahead of ``offset``, when any last answered.
    sent_at: float | None = None  # On the sender's monotonic clock.
    compared_at: float | None = None  # Likewise: when the comparison of the clocks began.
    gaps: tuple[TimeRange, ...] = ()  # As in ``ClockHistory``, if this is the cluster's only host.

    @property
    def has_agreement(self) -> bool:
        return self.bounds.latest - self.bounds.earliest <= CLOCK_TOLERANCE_SECONDS

    def is_older_than(self, seconds: float) -> bool:
        return self.compared_at is not None and time.monotonic() - self.compared_at > seconds

    def find_problems(self) -> list[str]:
        problems = [
            f"the clock of host {name} is {abs(error):.1f} s {'ahead of' if error > 0 else 'behind'} cluster time"
            for name, error in self.host_errors.items()
            if self.is_confirmed and abs(error) > CLOCK_TOLERANCE_SECONDS
        ]
        if not self.has_agreement:
            problems.append("no majority of the hosts agrees on the time, so expired results are not deleted")
        return problems


def compute_bounds(readings: Sequence[TimeRange], host_count: int) -> TimeRange:
    """Return the latest time that a majority of all hosts has reached, and the earliest that a majority has not passed.

    Each of those majorities includes a correct clock.
    """
    majority = compute_majority(host_count)
    lower = sorted((reading.earliest for reading in readings), reverse=True)
    upper = sorted(reading.latest for reading in readings)
    if len(readings) < majority:
        return UNBOUNDED_RANGE
    return TimeRange(lower[majority - 1], upper[majority - 1])


def undo_monotonic_jump(
    previous: ClockState, peer_samples: Mapping[str, ClockSample], elapsed_seconds: float
) -> ClockState:
    """Return ``previous`` with the peers' time, if this host's monotonic clock has jumped since that comparison.

    It has if this host gained on every peer what it did not see elapse. After a pause of this host alone it has gained
    nothing, and during a peer's suspension its comparisons continue, so that ``elapsed_seconds`` is small.
    """
    leads = {
        name: previous.offset - sample.confirmed_offset
        for name, sample in peer_samples.items()
        if sample.confirmed_offset is not None
    }
    min_jump_seconds = max(elapsed_seconds - MAX_COMPARISON_INTERVAL_SECONDS, MAX_COMPARISON_INTERVAL_SECONDS)
    if not (
        previous.is_confirmed
        and any(abs(previous.host_errors.get(name, math.inf)) <= CLOCK_TOLERANCE_SECONDS for name in leads)
        and all(min_jump_seconds < lead <= elapsed_seconds + CLOCK_TOLERANCE_SECONDS for lead in leads.values())
    ):
        return previous
    return ClockState(previous.offset - min(leads.values()), UNBOUNDED_RANGE, is_confirmed=True)


def update_clock_state(
    previous: ClockState | None, samples: Mapping[str, ClockSample], host_count: int, *, has_etcd_majority: bool = False
) -> ClockState:
    """Move the previous cluster time as little as the new bounds require.

    So it stays right while the answering hosts disagree. A host that starts in that state takes over the time of a
    host that remembers an agreement. If none does, it takes the upper bound, which makes no later event look old.
    The known lower bound decreases only if a majority of clocks contradicts it. It ignores a peer's later time, which
    may come from a jump of that peer's clocks as well as from this host's suspension.

    With ``has_etcd_majority``, the hosts of ``samples`` can serve although they may be no majority of all hosts. If
    they remember no agreement, the lower bound is the time that all of them have reached.
    """
    readings = [sample.wall_offset for sample in samples.values()]
    bounds = compute_bounds(readings, host_count)
    confirmed_offsets = [sample.confirmed_offset for sample in samples.values() if sample.confirmed_offset is not None]
    remembered = [previous.offset] if previous and previous.is_confirmed else confirmed_offsets
    offset = bounds.clamp_time(statistics.median_high(remembered) if remembered else max(readings).latest)
    errors = {name: sample.wall_offset.clamp_time(offset) - offset for name, sample in samples.items()}
    earliest = -UNBOUNDED_SECONDS
    if previous:  # The known bound of an unconfirmed state may come from a minority of clocks.
        earliest = (previous.known_bounds if previous.is_confirmed else previous.bounds).earliest
    if remembered and min(map(abs, errors.values())) <= CLOCK_TOLERANCE_SECONDS:
        earliest = max(earliest, offset - CLOCK_TOLERANCE_SECONDS)
    elif not remembered and has_etcd_majority:
        earliest = max(earliest, min(readings).earliest)
    # Both clocks of a suspended host can stop, so a remembered time is never an upper bound.
    known_bounds = TimeRange(bounds.clamp_time(earliest), bounds.latest)
    latest_offset = max([offset, *confirmed_offsets])
    if previous and previous.is_confirmed and len(confirmed_offsets) <= 1:  # No peer has given its time.
        latest_offset = max(latest_offset, previous.offset + previous.peer_lead_seconds)
    peer_lead_seconds = bounds.clamp_time(latest_offset) - offset
    state = ClockState(offset, bounds, bool(remembered), errors, known_bounds, peer_lead_seconds)
    return msgspec.structs.replace(state, is_confirmed=True) if state.has_agreement else state


class ClusterClock:
    """A process that no supervisor started has no ``state``, and reads its host's wall clock."""

    def __init__(self) -> None:
        self.state: ClockState | None = None
        self.confirm_state: Callable[[], Awaitable[None]] | None = None  # Set while ``state`` is kept current.
        self.refresh_state: Callable[[], Awaitable[bool]] | None = None  # Likewise. True if a majority answered.
        self._wall_offset = math.inf  # Of this host's wall clock from its monotonic clock, when last read.
        self._wall_jump_time = -math.inf  # Monotonic.
        self._get_first_seen_time = lru_cache(maxsize=4096)(lambda _timestamp: time.monotonic())

    async def confirm_time(self) -> float:
        """Return the time of this call, as a majority has confirmed it since, or raise ``EtcdUnavailableError``.

        ``get_time`` is wrong for some seconds after this host was suspended, or started cut off with a wrong clock.
        """
        start_time = time.monotonic()
        if self.confirm_state:
            await self.confirm_state()
        return self.get_time() - (time.monotonic() - start_time)

    async def confirm_initial_time(self) -> None:
        """Call ``confirm_time`` if no majority has agreed on this host's time since it booted."""
        if self.is_unconfirmed():
            await self.confirm_time()

    async def refresh_time(self) -> None:
        """Call ``confirm_time`` if the hosts that answer are ahead, as after a suspension that stopped both clocks."""
        if self.refresh_state:
            await self.refresh_state()

    async def refresh_time_during(self, read: Awaitable[T]) -> T:
        """Return the result of ``read``, with a concurrent ``refresh_time``.

        One that reached no majority is repeated afterwards, because ``read`` has then shown that one is reachable.
        """
        if self.refresh_state is None:
            return await read
        result, has_majority = await asyncio.gather(read, self.refresh_state())
        if not has_majority:
            await self.refresh_time()
        return result

    async def confirm_time_after_jump(self) -> None:
        """Call ``confirm_time`` if ``is_outdated``. Otherwise this sends no request."""
        if self.is_outdated():
            await self.confirm_time()

    def is_outdated(self) -> bool:
        """Return whether the wall clock has jumped ahead since ``state`` was measured, as it does in a suspension."""
        previous_offset, self._wall_offset = self._wall_offset, time.time() - time.monotonic()
        if self._wall_offset > previous_offset + CLOCK_TOLERANCE_SECONDS:
            self._wall_jump_time = time.monotonic()
        compared_at = self.state.compared_at if self.state else None
        return compared_at is not None and compared_at < self._wall_jump_time

    def is_unconfirmed(self) -> bool:
        return self.state is not None and not self.state.is_confirmed

    def get_time(self) -> float:
        """Return the best estimate, for timestamps and ages. Hosts that reach each other have the same."""
        return time.monotonic() + self.state.offset + self.state.peer_lead_seconds if self.state else time.time()

    def get_bounds(self) -> TimeRange:
        """Return the range of the true time, for decisions that cannot be undone."""
        now = time.monotonic() if self.state else time.time()
        earliest, latest = self.state.known_bounds if self.state else (0.0, 0.0)
        return TimeRange(now + earliest, now + latest)

    def get_gaps(self) -> tuple[TimeRange, ...]:
        return self.state.gaps if self.state else ()

    def get_min_age(self, timestamp: float) -> float:
        """Return a lower bound of the seconds since the past event that has ``timestamp``.

        A timestamp may include a peer's lead, which the bounds omit. As much of that lead counts as has elapsed since
        the first call with ``timestamp``. The lead of an unconfirmed time is unknown.
        """
        age_seconds = self.get_bounds().earliest - timestamp
        observed_seconds = time.monotonic() - self._get_first_seen_time(timestamp)
        lead_seconds = self.state.peer_lead_seconds if self.state else 0.0
        if self.is_unconfirmed():
            lead_seconds = math.inf
        return max(age_seconds, min(observed_seconds, age_seconds + lead_seconds), 0.0)

    def find_problems(self) -> list[str]:
        return self.state.find_problems() if self.state else []


CLUSTER_CLOCK = ClusterClock()
