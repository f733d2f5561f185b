"""Reads the spans that nodes log at level DEBUG; see ``tdopf.cluster.transport.trace``."""

import gzip
import json
import os
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path
from statistics import median
from typing import Any

from tdopf.cluster.config.schema import Role
from tdopf.cluster.transport import trace

_MAX_CLOCK_OFFSET_SECONDS = 1.0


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

    def get_address(self) -> str:
        return "{}:{}".format(*self.fields["address"])

    def measure_overlap(self, start: float, end: float) -> float:
        return max(min(self.end, end) - max(self.start, start), 0.0)


def read_spans(paths: Iterable[Path]) -> list[Span]:
    spans = []
    for path in paths:
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        for line in data.decode(errors="replace").splitlines():
            if f'"logger":"{trace.__name__}"' in line and line.startswith("{") and line.endswith("}"):
                fields = json.loads(line)
                end = datetime.fromisoformat(fields["time"]).timestamp()
                spans.append(Span(fields["message"], fields["process"], end - fields["seconds"], end, fields))
    return spans


def measure_clock_offsets(
    spans: Sequence[Span], nodes: Mapping[str, str], hosts: Mapping[str, str]
) -> dict[str, float]:
    """Return by how much each host's clock is ahead of the coordinator's, if a call takes as long in each direction.

    ``nodes`` maps addresses to names, and ``hosts`` maps the names of nodes to those of their hosts.
    """
    served = {(span.process, span.fields["call_id"]): span for span in spans if span.kind == "serve"}
    samples = defaultdict(list)
    for call in (span for span in spans if span.kind == "call" and not span.process.startswith(Role.RELAY)):
        if span := served.get((nodes[call.get_address()], call.fields["call_id"])):
            offset = (span.start - call.start + span.end - call.end) / 2
            if abs(offset) < _MAX_CLOCK_OFFSET_SECONDS:  # Otherwise the call was on another connection.
                samples[hosts[span.process]].append(offset)
    return {host: median(offsets) for host, offsets in samples.items()}


def shift_span(span: Span, seconds: float) -> Span:
    return replace(span, start=span.start + seconds, end=span.end + seconds)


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
