from types import SimpleNamespace

import pytest

from tdopf.cluster.catalog.deadlines import DeadlineTracker
from tdopf.cluster.runtime.clock import UNBOUNDED_SECONDS

TIMING = {"case_id": "case", "received_at": 5000.0, "accepted_at": 5002.0, "deadline_seconds": 90.0}
CASE = SimpleNamespace(**TIMING, received_before=None)
EMPTY, PENDING = SimpleNamespace(pending=()), SimpleNamespace(pending=(CASE,))


@pytest.mark.parametrize("skew_seconds", [-3600, 0, 3600])
def test_clock_skew_moves_a_deadline_by_at_most_the_read_interval(skew_seconds):
    tracker = DeadlineTracker()
    tracker.observe_grid(EMPTY, read_started=9.5, now=9.5, earliest_time=5001.5 + skew_seconds)
    tracker.observe_grid(PENDING, read_started=10.5, now=10.5, earliest_time=5002.5 + skew_seconds)
    assert tracker.find_overdue_cases(PENDING, now=97.0) == []
    assert tracker.find_overdue_cases(PENDING, now=99.0) == [CASE]


@pytest.mark.parametrize(("received_before", "expiry"), [(5000.0, 70.0), (UNBOUNDED_SECONDS, 97.0)])
def test_delay_of_the_commit_counts_unless_the_clocks_disagreed_at_the_arrival(received_before, expiry):
    grid, tracker = (
        SimpleNamespace(pending=(SimpleNamespace(**TIMING, received_before=received_before),)),
        DeadlineTracker(),
    )
    tracker.observe_grid(EMPTY, read_started=9.0, now=9.0, earliest_time=5029.0)
    tracker.observe_grid(grid, read_started=10.0, now=10.0, earliest_time=5030.0)
    assert tracker.find_overdue_cases(grid, now=expiry - 0.1) == []
    assert tracker.find_overdue_cases(grid, now=expiry) == list(grid.pending)


def test_deadline_passes_while_the_monotonic_clock_stops_in_a_suspension():
    tracker, grid = DeadlineTracker(), SimpleNamespace(pending=(SimpleNamespace(**TIMING, received_before=5000.0),))
    tracker.observe_grid(grid, read_started=10.0, now=10.0, earliest_time=5002.0)
    tracker.observe_grid(grid, read_started=11.0, now=11.0, earliest_time=8603.0)
    assert tracker.find_overdue_cases(grid, now=11.0) == list(grid.pending)


def test_restarted_process_uses_cluster_time():
    tracker = DeadlineTracker()
    tracker.observe_grid(PENDING, read_started=1.0, now=1.0, earliest_time=5091.0)
    assert tracker.find_overdue_cases(PENDING, now=1.0) == [CASE]


def test_older_read_that_finishes_late_does_not_restart_a_deadline():
    tracker = DeadlineTracker()
    tracker.observe_grid(PENDING, read_started=10.0, now=10.0, earliest_time=5002.0)
    tracker.observe_grid(PENDING, read_started=14.0, now=14.0, earliest_time=5006.0)
    tracker.observe_grid(EMPTY, read_started=9.0, now=14.0, earliest_time=5006.0)
    tracker.observe_grid(PENDING, read_started=14.0, now=14.0, earliest_time=5006.0)
    assert tracker.find_overdue_cases(PENDING, now=98.0) == [CASE]
