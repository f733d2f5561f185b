"""The accounting of ``benchmarks.time_breakdown``, on spans whose answers are known."""

import logging
import time
from dataclasses import replace

import pytest

from benchmarks.time_breakdown.phases import Timeline
from benchmarks.time_breakdown.spans import Span, measure_clock_offsets, read_spans, shift_span
from benchmarks.time_breakdown.stages import format_stage, list_stages
from tdopf.cluster.runtime.logs import JsonFormatter
from tdopf.cluster.transport import trace

WORKERS = {"host:0": "worker-0", "host:1": "worker-1"}


def create_request(index, end, item_seconds):
    """The call begins at 1 s, and takes 0.1 s in each direction."""
    call = {"method": "worker.execute_work", "address": ["host", index], "call_id": 7}
    return [
        Span("call", "coordinator-0", 1.0, end, call),
        Span("serve", f"worker-{index}", 1.1, end - 0.1, {"call_id": 7}),
        Span("compute", f"worker-{index}", 1.1, end - 0.1, {"item_seconds": item_seconds}),
    ]


SPANS = [
    Span("phase", "coordinator-0", 0.5, 5.0, {"phase": "solve"}),
    Span("round", "coordinator-0", 1.0, 4.0, {"operation": "STEP", "factorized_nodes": 30.0}),
    *create_request(0, 2.0, [0.4, 0.4]),
    *create_request(1, 4.0, [0.6, 1.7]),
    Span("write", "storage-0", 5.25, 5.5, {}),
]


def test_segments_account_for_the_whole_latency():
    segments = Timeline(SPANS, WORKERS, 0.0, 6.0).list_segments()
    expected = [("ingest", 0.5), ("master", 0.5), ("steps", 3.0), ("master", 1.0), ("publish", 1.0)]
    assert [(segment.phase, segment.seconds) for segment in segments] == expected
    steps, publication = segments[2], segments[4]
    assert (steps.half_seconds, steps.most_seconds, steps.last_worker) == (1.0, 3.0, "worker-1")
    assert steps.state_seconds == pytest.approx({"compute": 1.55, "core": 0.25, "send": 0.2, "workers": 1.0})
    assert steps.cause_seconds == pytest.approx({"work": 0.2, "item": 1.3, "core": 0.5, "late": 0.0})
    assert +publication.state_seconds == pytest.approx({"disk": 0.25, "serial": 0.75})


def test_relayed_request_lasts_from_the_coordinator_and_back():
    relayed = [replace(span, process="relay-0") if span.kind == "call" else span for span in SPANS]
    relayed = [shift_span(span, 0.25) if span.kind in ("call", "serve", "compute") else span for span in relayed]
    relayed += [
        Span("call", "coordinator-0", 1.0, 4.5, {"method": "relay.relay_work", "address": ["host", 2], "call_id": 3}),
        Span("serve", "relay-0", 1.25, 4.25, {"call_id": 3}),
    ]
    steps = Timeline(relayed, WORKERS | {"host:2": "relay-0"}, 0.0, 6.0).list_segments()[2]
    assert steps.request_seconds == [1.5, 3.5]


def test_calls_reveal_the_offset_of_a_clock():
    spans = [shift_span(span, 0.03 * (span.process == "worker-1")) for span in SPANS]
    offsets = measure_clock_offsets(spans, WORKERS, {"worker-0": "a", "worker-1": "b"})
    assert offsets == pytest.approx({"a": 0.0, "b": 0.03})


@pytest.mark.parametrize(("level", "count"), [(logging.INFO, 0), (logging.DEBUG, 1)])
def test_spans_are_logged_only_at_level_debug(tmp_path, caplog, level, count):
    with caplog.at_level(level, trace.__name__):
        trace.record_span("write", time.monotonic() - 2.0, byte_count=5)
    (path := tmp_path / "node.log").write_text("\n".join(map(JsonFormatter("storage-0").format, caplog.records)))
    spans = [(span.kind, span.process, span.fields["byte_count"], span.seconds > 1.9) for span in read_spans([path])]
    assert spans == [("write", "storage-0", 5, True)] * count


def test_stages_separate_the_solves_and_the_plan():
    phases = [("route", 0.5, 0.6), ("solve", 0.6, 4.25), ("plan", 4.25, 4.5), ("plan", 4.5, 5.0), ("route", 5.0, 5.25)]
    spans = [Span("phase", "coordinator-0", start, end, {"phase": phase}) for phase, start, end in phases]
    timeline = Timeline([*spans, *SPANS[1:]], WORKERS, 0.0, 6.0)
    lines = [format_stage(stage, 1) for stage in list_stages(timeline, timeline.list_segments())]
    assert lines == ["input 0.5", "solve 3.8 c0.7 f1/3.0", "plan 0.8 c0.8", "solve 1.0"]
