"""The table of phases, as Markdown."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from statistics import mean
from typing import NamedTuple, Self

from benchmarks.measurement import summarize_values
from benchmarks.real_day.outcome import Outcome
from benchmarks.time_breakdown.limit import Hardware
from benchmarks.time_breakdown.phases import CAUSES, STATES, Segment, Timeline
from benchmarks.time_breakdown.stages import format_stage, list_stages

_COLUMNS = ("Phase", "Count", "50%", "90%", "Last", "States, %", "Why last, ms", "Request p50; p99, ms", "Core-s")


class Window(NamedTuple):
    """One published forecast, in the client's Unix time."""

    start: float
    end: float
    plan_iteration_count: int
    outage_count: int  # Of one complete screening.

    @classmethod
    def from_outcome(cls, outcome: Outcome) -> Self:
        summary = json.loads(outcome.files["summary.json"])
        stages = (stage.split(":") for stage in summary["solve_path"] if stage.startswith("plan_"))
        plan_iteration_count = sum(int(count) for name, _, count in stages if name != "plan_calibration")
        outage_count = (summary.get("security_details") or {}).get("outage_count", 0)
        return cls(outcome.started_at, outcome.started_at + outcome.elapsed_seconds, plan_iteration_count, outage_count)


class Breakdown:
    """The first forecast is cold, and is not in the table."""

    def __init__(self, hardware: Hardware, bus_count: int) -> None:
        self._hardware, self._bus_count = hardware, bus_count
        self._segments: list[list[Segment]] = []
        self._limits: list[dict[str, float]] = []

    def add_forecast(self, timeline: Timeline, window: Window) -> None:
        """Also print the forecast's stages."""
        segments, outage_count = (
            timeline.list_segments(),
            sum(s.fields["outage_count"] for s in timeline.spans["shard"]),
        )
        round_count = sum(segment.phase == "steps" for segment in segments)
        work = timeline.count_factorized_nodes(), self._bus_count, round_count, window.plan_iteration_count
        self._segments.append(segments)
        self._limits.append(self._hardware.compute_limits(*work, outage_count))
        print(" | ".join(format_stage(stage, window.outage_count) for stage in list_stages(timeline, segments)))

    def print_report(self, latencies: Sequence[float]) -> None:
        warm, limits, hardware = self._segments[1:], self._limits[1:], self._hardware
        if not warm:
            return
        print(format_table(warm))
        parts = {part: mean(each[part] for each in limits) for part in limits[0]}
        count, p50, _, largest = summarize_values(latencies[1:]).values()
        print(f"Cold {latencies[0]:.2f} s; {count} warm: p50 {p50:.2f} s, max {largest:.2f} s")
        print(f"Limit {sum(parts.values()):.2f} s:", ", ".join(f"{part} {value:.2f}" for part, value in parts.items()))
        for name, rates in (("1 core", hardware.alone), (f"each of {hardware.core_count}", hardware.loaded)):
            print(f"{name}: {rates.flops / 1e9:.0f} Gflop/s, {rates.byte_count / 1e9:.1f} GB/s")
        if last_counts := Counter(segment.last_worker for each in warm for segment in each if segment.last_worker):
            print(f"One worker was last in at most {max(last_counts.values())} of {last_counts.total()} rounds")


def format_table(forecasts: Sequence[Sequence[Segment]]) -> str:
    """Return a row per phase, with the mean over ``forecasts`` of the sum over the phase's segments."""
    segments, by_phase = [segment for each in forecasts for segment in each], defaultdict(list)
    for segment in segments:
        by_phase[segment.phase].append(segment)
    rows = [_format_row(phase, group, len(forecasts)) for phase, group in (*by_phase.items(), ("all", segments))]
    return "\n".join("|" + "|".join(row) + "|" for row in (_COLUMNS, ["-"] * len(_COLUMNS), *rows))


def _sum_counters(counters: Iterable[Counter[str]]) -> Counter[str]:
    total: Counter[str] = Counter()
    for counter in counters:
        total.update(counter)  # Unlike addition, this keeps negative values.
    return total


def _format_row(phase: str, segments: Sequence[Segment], forecast_count: int) -> list[str]:
    half, most, last, cpu = (
        sum(getattr(segment, name) for segment in segments) / forecast_count
        for name in ("half_seconds", "most_seconds", "seconds", "cpu_seconds")
    )
    states = _sum_counters(segment.state_seconds for segment in segments)
    causes = _sum_counters(segment.cause_seconds for segment in segments)
    requests = summarize_values(1e3 * seconds for segment in segments for seconds in segment.request_seconds)
    is_parallel = bool(causes)
    return [
        phase,
        f"{sum(bool(segment.cause_seconds) for segment in segments) / forecast_count:.1f}" if is_parallel else "",
        *(f"{seconds:.2f}" if is_parallel else "" for seconds in (half, most)),
        f"{last:.2f}",
        " ".join(str(round(100 * states[state] / states.total())) for state in STATES),
        " ".join(str(round(1e3 * causes[cause] / forecast_count)) for cause in CAUSES) if is_parallel else "",
        f"{requests['p50']:.0f}; {requests['p99']:.0f}" if requests["count"] else "",
        f"{cpu:.1f}",
    ]
