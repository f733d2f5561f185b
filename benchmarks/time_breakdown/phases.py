"""Divides one forecast's latency into consecutive segments, and accounts for each worker's time in each."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import pairwise

from benchmarks.time_breakdown.spans import Span, measure_union, merge_intervals
from tdopf.cluster.config.schema import Role

STATES = ("compute", "core", "send", "disk", "workers", "serial")
CAUSES = ("work", "item", "core", "late")
_WORK_METHOD, _SCREENING_METHOD = "worker.execute_work", "worker.screen_outages"
_SHARD_GAP_SECONDS = 0.01  # A worker's next shard follows its reply sooner than the next screening does.
_ROUND_PHASES = {
    "REDUCEFEEDERS": "reduce",
    "START": "start",
    "RESTART": "start",
    "STEP": "steps",
    "RETRY": "steps",
    "ROUND": "rounding",
    "FINALIZE": "verify",
    "CONFIRMSTORAGE": "store",
}
# The coordinator's phases, where no round or screening is in progress.
_SERIAL_PHASES = {"load": "load", "route": "load", "solve": "master", "verify": "assemble"}


@dataclass
class Segment:
    phase: str
    start: float
    seconds: float
    # From the segment's start until the replies of half, and of 90%, of the workers. Both are ``seconds`` if serial.
    half_seconds: float
    most_seconds: float
    state_seconds: Counter[str] = field(default_factory=Counter)  # By STATES: the mean worker's, until most_seconds.
    cause_seconds: Counter[str] = field(default_factory=Counter)  # By CAUSES: the last worker's, above the median's.
    request_seconds: list[float] = field(default_factory=list)
    cpu_seconds: float = 0.0  # Of all workers.
    last_worker: str = ""


class Timeline:
    """``nodes`` maps addresses, as in the spans of calls, to names."""

    def __init__(self, spans: Sequence[Span], nodes: Mapping[str, str], start: float, end: float) -> None:
        self._start, self._end = start, end
        self.spans: dict[str, list[Span]] = defaultdict(list)
        self._calls: dict[str, list[Span]] = defaultdict(list)
        self._runs: dict[str, list[Span]] = defaultdict(list)
        for span in sorted(spans, key=lambda span: span.start):
            if span.measure_overlap(start, end):
                self.spans[span.kind].append(span)
        self._relayed: dict[str, list[Span]] = defaultdict(list)  # By node: the calls to it, as sent and as served.
        for span in self.spans["call"] + self.spans["serve"]:
            self._relayed[nodes[span.get_address()] if span.kind == "call" else span.process].append(span)
        for span in self.spans["call"]:
            if (node := nodes[span.get_address()]).startswith(Role.WORKER):
                self._calls[node].append(self._add_relay_time(span))
        for span in self.spans["compute"]:
            self._runs[span.process].append(span)
        self._workers = list(self._calls)

    def list_segments(self) -> list[Segment]:
        """Return segments whose ``seconds`` sum to the latency. Where two overlap, the earlier one gets the time."""
        calls = [span for spans in self._calls.values() for span in spans]
        shards = [(span.start, span.end) for span in calls if span.fields["method"].startswith(_SCREENING_METHOD)]
        parallel = [(start, end, "screening") for start, end in merge_intervals(shards, _SHARD_GAP_SECONDS)]
        parallel += [
            (span.start, span.end, _ROUND_PHASES.get(span.fields["operation"], "other rounds"))
            for span in self.spans["round"]
        ]
        segments, now = [], self._start
        for start, end, phase in [*sorted(parallel), (self._end, self._end, "")]:
            start, end = min(max(start, now), self._end), min(end, self._end)
            segments += self._divide_serial_time(now, start)
            if end > start:
                segments.append(self._measure_parallel(phase, start, end))
            now = max(start, end)
        return segments

    def count_factorized_nodes(self) -> float:
        total = last = 0.0
        for span in self.spans["round"]:
            if (count := span.fields["factorized_nodes"]) is not None:
                total += count if span.fields["operation"] in ("START", "RESTART") else max(count - last, 0.0)
                last = count
        return total

    def _add_relay_time(self, call: Span) -> Span:
        """Extend a relay's call to a worker by the time from the coordinator to that relay, and back."""
        if not call.process.startswith(Role.RELAY):
            return call
        served = [span for span in self._relayed[call.process] if span.kind == "serve" and span.start <= call.start]
        for outer in self._relayed[call.process] if served else ():
            if outer.kind == "call" and outer.fields["call_id"] == served[-1].fields["call_id"]:
                return replace(call, start=outer.start, end=call.end + outer.end - served[-1].end)
        return call

    def _divide_serial_time(self, start: float, end: float) -> list[Segment]:
        phases = self.spans["phase"]
        cuts = {time for span in phases for time in (span.end, phases[0].start) if start < time < end}
        segments = []
        for low, high in pairwise(sorted({start, *cuts, end})):
            name = next((span.fields["phase"] for span in phases if high <= span.end), "publish")
            name = "ingest" if high <= phases[0].start else _SERIAL_PHASES.get(name, name)
            segments.append(segment := Segment(name, low, high - low, high - low, high - low))
            self._account_states(segment, low, "serial")
        return segments

    def _measure_parallel(self, phase: str, start: float, end: float) -> Segment:
        method = _SCREENING_METHOD if phase == "screening" else _WORK_METHOD
        finishes, request_seconds = {}, []
        for worker, calls in self._calls.items():
            overlapping = [
                span for span in calls if span.fields["method"].startswith(method) and span.measure_overlap(start, end)
            ]
            request_seconds += [span.seconds for span in overlapping if span.start >= start]
            if overlapping:
                finishes[worker] = min(max(span.end for span in overlapping), end) - start
        order = sorted(finishes, key=finishes.__getitem__)
        median, most, last = (order[math.ceil(rank * len(order)) - 1] for rank in (0.5, 0.9, 1.0))
        segment = Segment(phase, start, end - start, finishes[median], finishes[most], request_seconds=request_seconds)
        self._account_states(segment, start, "workers")
        (cpu, wall), (median_cpu, median_wall) = (self._sum_runs(each, start, end) for each in (last, median))
        longest, median_longest = (self._find_longest_item(each, start, end) for each in (last, median))
        item = min(max(longest - median_longest, 0.0), max(cpu - median_cpu, 0.0))
        causes = {"work": cpu - median_cpu - item, "item": item, "core": (wall - cpu) - (median_wall - median_cpu)}
        segment.cause_seconds.update(causes | {"late": end - start - finishes[median] - sum(causes.values())})
        segment.last_worker = last
        return segment

    def _account_states(self, segment: Segment, start: float, idle_state: str) -> None:
        end = start + segment.most_seconds
        disk_seconds = measure_union(self.spans["write"], start, end)
        for worker in self._workers:
            cpu, wall = self._sum_runs(worker, start, end)
            in_call = measure_union([*self._calls[worker], *self._list_runs(worker, start, end)], start, end) - wall
            states = Counter({"compute": cpu, "core": wall - cpu, "send": in_call, idle_state: end - start - wall})
            states[idle_state] -= in_call
            if segment.phase in ("ingest", "store", "publish"):  # Only these wait for the storage nodes.
                states["disk"] = min(disk_seconds, end - start - wall)
                states["send"] -= (in_call_on_disk := min(states["disk"], in_call))
                states[idle_state] -= states["disk"] - in_call_on_disk
            segment.state_seconds.update({state: seconds / len(self._workers) for state, seconds in states.items()})
            segment.cpu_seconds += self._sum_runs(worker, start, start + segment.seconds)[0]

    def _list_runs(self, worker: str, start: float, end: float) -> list[Span]:
        runs = self._runs[worker]  # They are consecutive, because a worker computes on one thread.
        first = bisect_left(runs, start, key=lambda span: span.end)
        return runs[first : bisect_left(runs, end, key=lambda span: span.start)]

    def _sum_runs(self, worker: str, start: float, end: float) -> tuple[float, float]:
        """Return the CPU time and the elapsed time of the worker's computation."""
        cpu = wall = 0.0
        for span in self._list_runs(worker, start, end):
            if overlap := span.measure_overlap(start, end):
                cpu, wall = cpu + overlap * min(sum(span.fields["item_seconds"]) / span.seconds, 1.0), wall + overlap
        return cpu, wall

    def _find_longest_item(self, worker: str, start: float, end: float) -> float:
        runs = self._list_runs(worker, start, end)
        return max((seconds for span in runs for seconds in span.fields["item_seconds"]), default=0.0)
