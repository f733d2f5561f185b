"""Reads the spans that nodes log at level DEBUG; see ``tdopf.cluster.transport.trace``."""

import json
import os
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from tdopf.cluster.transport import trace


@dataclass(frozen=True)
class Span:
    kind: str
    process: str
    start: float  # Unix time.
    end: float
    fields: dict[str, Any]

    @property
    def seconds(self) -> float:
        return self.end - self.start

    def measure_overlap(self, start: float, end: float) -> float:
        return max(min(self.end, end) - max(self.start, start), 0.0)


def read_spans(paths: Iterable[Path]) -> list[Span]:
    spans = []
    for path in paths:
        for line in path.read_text(errors="replace").splitlines():
            if f'"logger":"{trace.__name__}"' in line and line.startswith("{") and line.endswith("}"):
                fields = json.loads(line)
                end = datetime.fromisoformat(fields["time"]).timestamp()
                spans.append(Span(fields["message"], fields["process"], end - fields["seconds"], end, fields))
    return spans


def truncate_logs(paths: Iterable[Path]) -> None:
    """Keep the supervisor from rotating a log during the next forecast."""
    for path in paths:
        os.truncate(path, 0)


def merge_intervals(intervals: Iterable[tuple[float, float]], gap_seconds: float = 0.0) -> list[tuple[float, float]]:
    """Return the sorted union of ``intervals``, joining those at most ``gap_seconds`` apart."""
    merged: list[tuple[float, float]] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1] + gap_seconds:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((start, end))
    return merged


def measure_union(spans: Iterable[Span], start: float, end: float) -> float:
    """Return for how long, between ``start`` and ``end``, at least one of ``spans`` was in progress."""
    intervals = [(max(span.start, start), min(span.end, end)) for span in spans if span.measure_overlap(start, end)]
    return sum(high - low for low, high in merge_intervals(intervals))
