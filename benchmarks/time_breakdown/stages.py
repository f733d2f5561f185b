"""Divides one forecast into its solves and plans, in the order in which the coordinator has begun them."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, field

from benchmarks.time_breakdown.phases import Segment, Timeline

_STAGE_NAMES = {"route": "solve", "plan": "plan"}  # By the coordinator's phase that begins a stage.


@dataclass
class Stage:
    name: str
    start: float
    segments: list[Segment] = field(default_factory=list)
    screened_count: int = 0  # Of outages, with repetitions.


def list_stages(timeline: Timeline, segments: Sequence[Segment]) -> list[Stage]:
    """The first stage ends where the first solve or plan begins, and the last one includes the publication."""
    stages = [Stage("input", segments[0].start)]
    for span in timeline.spans["phase"]:
        name = _STAGE_NAMES.get(span.fields["phase"])
        if name and (name, stages[-1].name) != ("plan", "plan"):
            stages.append(Stage(name, span.start))

    def find_stage(time: float) -> Stage:
        return stages[max(bisect_right(stages, time, key=lambda stage: stage.start) - 1, 0)]

    for segment in segments:
        find_stage(segment.start + segment.seconds / 2).segments.append(segment)
    for span in timeline.spans["shard"]:
        find_stage(span.start).screened_count += span.fields["outage_count"]
    return stages


def format_stage(stage: Stage, outage_count: int) -> str:
    """``outage_count`` is that of one complete screening. The module ``__main__`` explains the letters."""

    def sum_seconds(*phases: str) -> float:
        return sum(segment.seconds for segment in stage.segments if segment.phase in phases)

    def count_segments(phase: str) -> int:
        return sum(segment.phase == phase for segment in stage.segments)

    parts = (
        ("c", "", sum_seconds("master", "plan")),
        ("f", f"{count_segments('steps')}/", sum_seconds("start", "steps", "rounding", "reduce", "other rounds")),
        ("s", f"{stage.screened_count / max(outage_count, 1):.1f}/", sum_seconds("screening")),
        ("v", f"{count_segments('verify')}/", sum_seconds("verify", "store", "assemble")),
    )
    details = "".join(f" {letter}{count}{seconds:.1f}" for letter, count, seconds in parts if seconds >= 0.05)
    return f"{stage.name} {sum(segment.seconds for segment in stage.segments):.1f}{details}"
