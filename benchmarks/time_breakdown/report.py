"""The table of phases, as Markdown."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from benchmarks.measurement import summarize_values
from benchmarks.time_breakdown.phases import CAUSES, STATES, Segment

_COLUMNS = ("Phase", "Count", "50%", "90%", "Last", "States, %", "Why last, ms", "Request p50; p99, ms", "Core-s")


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
