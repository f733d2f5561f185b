"""Which hosts are slow, as pure functions of measured durations.

Each etcd member's host is an *observer*, which samples every host and votes. A host is slow only beside hosts that are
fast at the same time, and only by the votes of a majority of the observers.
journal/decisions/slow-hosts.md explains the thresholds.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple

from msgspec import Struct

from tdopf.cluster.config.schema import compute_majority


class Cause(StrEnum):
    LINK = "link"  # A sample is the time that an echo of ``ECHO_BYTES`` adds to the round trips.
    DISK = "disk"  # A sample is an fsync of the supervisor.
    ETCD_LOG = "etcd_log"  # A sample is an fsync of the etcd member.


class SlowRun(NamedTuple):
    """Evidence of slowness: ``sample_count`` consecutive samples of over ``seconds`` each."""

    sample_count: int
    seconds: float


ECHO_BYTES = 256 << 10
MAX_SAMPLE_COUNT = 8
# The slower a host is, the fewer samples show it. The last run of each cause has the lowest duration.
_DISK_RUNS = (SlowRun(3, 0.2), SlowRun(MAX_SAMPLE_COUNT, 0.05))
_SLOW_RUNS = {
    Cause.LINK: (SlowRun(2, 0.5), SlowRun(3, 0.1), SlowRun(MAX_SAMPLE_COUNT, 0.015)),
    Cause.DISK: _DISK_RUNS,
    Cause.ETCD_LOG: _DISK_RUNS,
}
_MIN_SLOWDOWN = 4.0
_REFERENCE_SAMPLE_COUNT = 3
# A vote outlasts its evidence by this long, which bounds how often leaders and feeders move.
HOLD_SECONDS = 20.0
_INITIAL_WINDOW_BYTES = 14_480  # Of TCP, which doubles it in each round trip.

RESOURCES = ("disk", "link")  # The values of ``SlowHost.resource``.

Samples = Mapping[Cause, Sequence[float]]  # Of one host, in seconds, oldest first.


class Observation(NamedTuple):
    samples: Samples
    start_time: float  # Of the last sampling that has ended.
    suspicion_times: Mapping[Cause, float]  # Since when the last sample of each cause has been slow.


class SlowHost(Struct, frozen=True, order=True):
    name: str
    cause: Cause
    seconds: float  # The shortest sample of the evidence.

    @property
    def resource(self) -> str:
        return "link" if self.cause is Cause.LINK else "disk"

    def describe_fault(self) -> str:
        if self.cause is Cause.LINK:
            return f"host {self.name} has a slow link: an echo of {ECHO_BYTES >> 10} KiB takes {self.seconds:.3g} s"
        subject = "an fsync of its etcd member" if self.cause is Cause.ETCD_LOG else "an fsync"
        return f"host {self.name} has a slow disk: {subject} takes at least {self.seconds:.3g} s"


def estimate_echo_seconds(size: int, delay_seconds: float, round_trip_seconds: float, bytes_per_second: float) -> float:
    """Return a link's sample, from an echo of ``size`` bytes that ended ``delay_seconds`` after a concurrent ping.

    The ping includes any stall of the two processes. Distance is no slowness, so the round trips of TCP's slow start do
    not count. Nor is load: a link that has just carried ``bytes_per_second`` is at least that fast.
    """
    round_trip_count = 2 * math.ceil(math.log2(size / _INITIAL_WINDOW_BYTES + 1))
    seconds = max(delay_seconds - round_trip_count * round_trip_seconds, 0.0) * ECHO_BYTES / size
    return min(seconds, ECHO_BYTES / bytes_per_second) if bytes_per_second > 0 else seconds


def update_observation(previous: Observation | None, samples: Samples, start_time: float, now: float) -> Observation:
    causes = [cause for cause, values in samples.items() if values and values[-1] > _SLOW_RUNS[cause][-1].seconds]
    earlier = previous.suspicion_times if previous else {}
    return Observation(samples, start_time, {cause: earlier.get(cause, now) for cause in causes})


def measure_slow_run(cause: Cause, samples: Sequence[float]) -> float:
    """Return the shortest sample of the slow run with which ``samples`` end; 0 without one."""
    minimums = ((min(samples[-count:]), seconds) for count, seconds in _SLOW_RUNS[cause] if len(samples) >= count)
    return max((minimum for minimum, seconds in minimums if minimum > seconds), default=0.0)


def needs_more_samples(observation: Observation) -> bool:
    """Return whether a cause has just become slow, or has no slow run yet."""
    return any(
        time >= observation.start_time or not measure_slow_run(cause, observation.samples[cause])
        for cause, time in observation.suspicion_times.items()
    )


def judge_host(name: str, observations: Mapping[str, Observation]) -> list[SlowHost]:
    """Return each slow run of ``name`` whose best sample is far above the worst recent one of a typical other host.

    All hosts may become slow, or recover, at the same time. So call this just after sampling ``name``, and half of the
    others must have been sampled since its run began.
    """
    votes, observation = [], observations[name]
    for cause, suspicion_time in observation.suspicion_times.items():
        others = [each for key, each in observations.items() if key != name and each.samples.get(cause)]
        references = [
            max(each.samples[cause][-_REFERENCE_SAMPLE_COUNT:]) for each in others if each.start_time >= suspicion_time
        ]
        seconds = measure_slow_run(cause, observation.samples[cause])
        if 2 * len(references) >= len(others) > 0 and seconds > _MIN_SLOWDOWN * statistics.median_low(references):
            votes.append(SlowHost(name, cause, seconds))
    return votes


def update_votes(votes: Mapping[SlowHost, float], found: Iterable[SlowHost], now: float) -> dict[SlowHost, float]:
    """Return an observer's ``votes``, each with its expiry time, after it has ``found`` these hosts slow."""
    renewed = dict.fromkeys(found, now + HOLD_SECONDS)
    keys = {(vote.name, vote.cause) for vote in renewed}
    return {vote: end for vote, end in votes.items() if end > now and (vote.name, vote.cause) not in keys} | renewed


def count_votes(ballots: Iterable[Iterable[SlowHost]], observer_count: int) -> list[SlowHost]:
    """Return the slow hosts by a majority of all observers. One bad path between two hosts so blames neither."""
    votes: dict[tuple[str, Cause], list[SlowHost]] = defaultdict(list)
    for ballot in ballots:
        for vote in ballot:
            votes[vote.name, vote.cause].append(vote)
    return sorted(min(each) for each in votes.values() if len(each) >= compute_majority(observer_count))
