"""Cluster time and retention under wrong clocks, as a seeded simulation of hosts."""

import itertools
import random
from datetime import UTC, datetime
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.batches import is_past_deadline
from tdopf.cluster.catalog.case_sweep import expire_case
from tdopf.cluster.catalog.catalog import apply_current_retention
from tdopf.cluster.catalog.records import BatchRecord, CaseRecord, GridPolicy, GridRecord
from tdopf.cluster.catalog.study_queue import is_overdue
from tdopf.cluster.catalog.transitions import Change, apply_retention, get_stale_reason, record_finish_bound
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime.clock import (
    CLUSTER_CLOCK,
    UNBOUNDED_RANGE,
    ClockSample,
    ClockState,
    ClusterClock,
    TimeRange,
    compute_bounds,
    undo_monotonic_jump,
    update_clock_state,
)
from tdopf.cluster.runtime.clock_history import ClockHistory, count_gap_seconds
from tdopf.model.case_status import CaseKind, CaseStatus
from tests.support.known_failures import mark_known_failure

DAY = 86400.0
START = 1.8e9
ERRORS = (-365 * DAY, -60 * DAY, -3600.0, 3600.0, 365 * DAY)
GRID = GridRecord("grid", None, GridPolicy(result_retention_seconds=30 * DAY))


def create_reading(seconds):
    return TimeRange(seconds, seconds)


def create_finished_case(finished_at, forecast_time=0.0):
    identity = ("grid", "case", CaseKind.FORECAST, datetime.fromtimestamp(forecast_time, UTC), None, None)
    return CaseRecord(*identity, finished_at, finished_at, 90.0, CaseStatus.FAILED, finished_at=finished_at)


@pytest.mark.parametrize("host_count", range(1, 7))
def test_bounds_hold_the_true_time_for_every_wrong_minority_and_every_outage(host_count):
    for errors in itertools.product((None, 0.0, -DAY, DAY), repeat=host_count):
        if 2 * sum(map(bool, errors)) < host_count:
            bounds = compute_bounds([create_reading(error) for error in errors if error is not None], host_count)
            assert bounds.earliest <= 0 <= bounds.latest
            if 2 * errors.count(0.0) > host_count:
                assert bounds == (0, 0)


def exchange_clocks(states, errors):
    """Update the state of each running host; ``errors`` has one entry per host, and the true offset is 0."""
    for name in states:
        samples = {
            other: ClockSample(create_reading(errors[other]), state.offset if state and state.is_confirmed else None)
            for other, state in states.items()
        }
        states[name] = update_clock_state(states[name], samples, len(errors))


@pytest.mark.parametrize("error", ERRORS)
def test_time_stays_right_with_one_host_down_and_a_wrong_host_restarting(error):
    states = dict.fromkeys("abc")
    errors = {"a": error, "b": 0.0, "c": 0.0}
    exchange_clocks(states, errors)
    assert [len(state.find_problems()) for state in states.values()] == [1, 1, 1]
    states = {"a": None, "b": states["b"]}
    exchange_clocks(states, errors)
    for state in states.values():
        assert state.offset == 0
        wrong_clock, no_agreement = state.find_problems()
        assert "host a" in wrong_clock and ("ahead" in wrong_clock) == (error > 0) and "no majority" in no_agreement


def get_cluster_time(state):
    clock = ClusterClock()
    clock.state = state
    with patch("time.monotonic", return_value=0.0):
        return clock.get_time()


def get_cluster_bounds(state):
    """Return the bounds that a process with ``state`` gets, as offsets."""
    clock = ClusterClock()
    clock.state = state
    with patch("time.monotonic", return_value=0.0):
        return clock.get_bounds()


@pytest.mark.parametrize("error", [0.0, *ERRORS])
def test_lower_bound_survives_the_loss_of_the_majority(error):
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    states = {"a": states["a"]}
    exchange_clocks(states, {"a": error, "b": 0.0, "c": 0.0})
    assert get_cluster_bounds(states["a"]).earliest == 0


@pytest.mark.parametrize(
    "error",
    [
        pytest.param(
            error, marks=pytest.mark.xfail(error > 0, strict=True, reason="the fast clock may be the right one")
        )
        for error in ERRORS
    ],
)
def test_upper_bound_stays_close_with_one_host_down_and_another_wrong(error):
    states, errors = dict.fromkeys("abc"), {"a": error, "b": 0.0, "c": 0.0}
    exchange_clocks(states, errors)
    states = {"a": None, "b": states["b"]}
    exchange_clocks(states, errors)
    assert all(0 <= get_cluster_bounds(state).latest <= 2 for state in states.values())


@pytest.mark.parametrize("error", ERRORS)
def test_lower_bound_keeps_up_with_one_host_down_and_another_wrong(error):
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    states = {"a": None, "b": states["b"]}
    exchange_clocks(states, {"a": error, "b": 0.0, "c": 0.0})
    assert all(-2 <= get_cluster_bounds(state).earliest <= 0 for state in states.values())


@pytest.mark.parametrize("error", [-DAY, -35.0, -4.0, 4.0])
def test_two_of_three_hosts_keep_one_time_after_both_clocks_of_one_have_stopped_or_drifted(error):
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    states = {"a": states["a"], "b": replace(states["b"], offset=error)}
    exchange_clocks(states, {"a": 0.0, "b": error, "c": 0.0})
    assert list(map(get_cluster_time, states.values())) == [max(error, 0.0)] * 2
    states["c"] = None
    exchange_clocks(states, {"a": 0.0, "b": error, "c": 0.0})
    assert list(map(get_cluster_time, states.values())) == [0.0] * 3
    assert all(get_cluster_bounds(state) == (0.0, 0.0) for state in states.values())


def advance_both_clocks_of_a_peer(seconds):
    """Return the state of a healthy host, of whose two peers one is down and the other has jumped ahead."""
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    states = {"a": states["a"], "b": replace(states["b"], offset=seconds)}
    for _ in range(3):
        exchange_clocks(states, {"a": 0.0, "b": seconds, "c": 0.0})
    return states["a"]


def test_jump_of_both_clocks_of_a_peer_ends_nothing_early_and_names_that_peer():
    state = advance_both_clocks_of_a_peer(DAY)
    assert get_cluster_bounds(state).earliest == 0.0
    assert "host b" in state.find_problems()[0]


@pytest.mark.parametrize("is_batch", [False, True])
@pytest.mark.parametrize("dating_offset", [0.0, DAY], ids=["before the peer's jump", "after a suspension"])
def test_deadline_ends_on_time_while_a_peers_time_is_ahead(is_batch, dating_offset):
    start_time = START + is_batch
    case = replace(create_finished_case(start_time + dating_offset), status=CaseStatus.QUEUED)
    batch = BatchRecord("batch", 1, None, case.received_at, case.deadline_seconds, stores_nodes=False)
    with patch.object(CLUSTER_CLOCK, "state", advance_both_clocks_of_a_peer(DAY)):
        for elapsed_seconds, expected in ((0, False), (89, False), (90, True)):
            with patch("tdopf.cluster.runtime.clock.time") as clocks:
                clocks.monotonic.return_value = start_time + elapsed_seconds
                assert (is_past_deadline(batch) if is_batch else is_overdue(case)) == expected


def compare_after_step(errors, elapsed_seconds):
    """Return the times of hosts a and b once both clocks of each have ``errors``, ``elapsed_seconds`` later for b."""
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    states = {name: replace(states[name], offset=error) for name, error in errors.items()}
    peer_samples = {"a": ClockSample(create_reading(errors["a"]), errors["a"])}
    states["b"] = undo_monotonic_jump(states["b"], peer_samples, elapsed_seconds)
    exchange_clocks(states, errors | {"c": 0.0})
    return list(map(get_cluster_time, states.values()))


def test_jump_of_both_clocks_of_a_peer_makes_no_result_stale():
    for error in compare_after_step({"a": 0.0, "b": DAY}, DAY + 2):
        assert get_stale_reason(GRID, create_finished_case(START), START + error) is None


@pytest.mark.parametrize(
    "pause_seconds",
    [0, DAY / 2, 2 * DAY, pytest.param(DAY, marks=mark_known_failure("all readings equal those after a jump of b"))],
)
def test_paused_host_keeps_its_time_beside_a_suspended_one(pause_seconds):
    assert compare_after_step({"a": -DAY, "b": 0.0}, pause_seconds + 2) == [0, 0]


@pytest.mark.parametrize(
    ("errors", "publication_index"),
    [([-60], 0), ([-60, -35], 0), ([-60, -35], 1), ([-35, -60], 1), ([-60, 0, -60], 0), ([0, -60], 0)],
)
def test_retention_period_of_a_single_clock_excludes_its_corrections(errors, publication_index):
    """``errors`` has the days by which the clock is wrong in each hour. Then it is right."""
    history = ClockHistory(START)
    for hour, error in enumerate([*errors, 0]):
        wall_time = START + hour * 3600 + error * DAY
        history = history.add_reading(wall_time, 0.0).add_reading(wall_time + 3600, 3600.0)
    case = create_finished_case(START + publication_index * 3600 + errors[publication_index] * DAY + 1800)
    for age_days in (29, 31):
        assert apply_retention(GRID, case, START + age_days * DAY, history.gaps).result_expired == (age_days > 30)


def test_resumed_host_without_a_majority_has_no_upper_bound_in_the_past():
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    states = {"a": states["a"]}
    exchange_clocks(states, dict.fromkeys("abc", DAY))  # Its monotonic clock stood still for a day.
    assert get_cluster_bounds(states["a"]).latest >= DAY


@pytest.mark.parametrize(
    ("readings", "expected_gap_seconds"),
    [([10, 20, 30], 0), ([10, 1020, 1030], 1000), ([10, 1020, 30, 40], 10), ([10, -980, 30, 40], 30)],
    ids=["steady", "ahead", "ahead and corrected", "behind and corrected"],
)
def test_wall_time_that_no_monotonic_clock_measured_is_a_gap(readings, expected_gap_seconds):
    history = ClockHistory(0.0)
    for wall_time in readings:
        history = history.add_reading(wall_time, 10.0)
    assert count_gap_seconds(history.gaps, 0.0, readings[-1]) == expected_gap_seconds


def test_time_follows_a_majority_that_is_corrected():
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", DAY))
    exchange_clocks(states, {"a": DAY, "b": 0.0, "c": 0.0})
    assert [state.offset for state in states.values()] == [0, 0, 0]
    assert all(get_cluster_bounds(state) == (0, 0) for state in states.values())


@pytest.mark.parametrize("host_count", [3, 4, 5])
@pytest.mark.parametrize("seed", range(5))
def test_no_minority_of_clocks_expires_a_case_early_or_keeps_it_for_ever(host_count, seed):
    """Every day another minority is wrong, and any hosts are down or have just started."""
    generator, states, cases = random.Random(seed), {}, {}
    for day in range(140):
        now, is_faulty = START + day * DAY, day < 100
        wrong = generator.sample(range(host_count), (host_count - 1) // 2 * is_faulty)
        errors = {name: generator.choice(ERRORS) if name in wrong else 0.0 for name in range(host_count)}
        running = generator.sample(range(host_count), generator.randint(1, host_count) if is_faulty else host_count)
        states = {name: generator.choice([states.get(name), None]) for name in running}
        exchange_clocks(states, errors)
        writer, collector = (states[generator.choice(running)] for _ in range(2))
        if is_faulty:
            change = Change(GRID, (create_finished_case(now + writer.offset),))
            (cases[now],) = record_finish_bound(change, now + writer.known_bounds.latest).cases
        bounds = TimeRange(now + collector.bounds.earliest, now + collector.bounds.latest)
        cases = {true_time: expire_case(GRID, case, bounds) for true_time, case in cases.items()}
        assert all(now - true_time > 30 * DAY for true_time, case in cases.items() if case.result_expired)
    assert all(case.result_expired for case in cases.values())


def test_record_of_directory_version_1_expires_only_if_all_its_clocks_agree():
    now = create_reading(START)
    old = create_finished_case(START - 60 * DAY, forecast_time=START - 60 * DAY)
    assert expire_case(GRID, old, now).result_expired
    for case in (replace(old, received_at=START), create_finished_case(old.finished_at, forecast_time=START)):
        assert expire_case(GRID, case, now) == case


def test_upper_bound_of_a_resumed_host_whose_clocks_both_stopped_follows_a_later_confirmed_time():
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    samples = {"a": ClockSample(create_reading(0.0), 0.0), "b": ClockSample(create_reading(DAY), DAY)}
    assert get_cluster_bounds(update_clock_state(states["a"], samples, 3)).latest >= DAY


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="after a reboot of every remaining host, nothing tells which clock is right",
)
def test_new_result_is_fresh_after_the_remaining_hosts_rebooted_without_an_agreement():
    states, errors = dict.fromkeys("ab"), {"a": DAY, "b": 0.0, "c": 0.0}
    exchange_clocks(states, errors)
    case = create_finished_case(START + states["b"].offset)
    states["c"] = None
    exchange_clocks(states, errors)
    assert get_stale_reason(GRID, case, START + states["b"].offset) is None


def test_upper_bound_of_a_resumed_host_holds_while_the_only_other_host_remembers_no_time():
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    samples = {"a": ClockSample(create_reading(0.0), 0.0), "b": ClockSample(create_reading(DAY), None)}
    assert get_cluster_bounds(update_clock_state(states["a"], samples, 3)).latest >= DAY


def test_resumed_host_beside_a_dead_one_serves_no_expired_result():
    states = dict.fromkeys("abc")
    exchange_clocks(states, dict.fromkeys("abc", 0.0))
    case = expire_case(GRID, create_finished_case(START - 29.5 * DAY), create_reading(START - 29.5 * DAY))
    states = {"a": states["a"], "b": replace(states["b"], offset=DAY)}
    exchange_clocks(states, {"a": 0.0, "b": DAY, "c": DAY})  # Both clocks of host a stood still for a day.
    if not apply_retention(GRID, case, START + DAY).result_expired:
        pytest.fail("the result must have expired at the true time")
    with patch.object(CLUSTER_CLOCK, "state", states["a"]), patch("time.monotonic", return_value=START):
        with pytest.raises(EtcdUnavailableError, match="retention period"):
            apply_current_retention(GRID, case)
        for age_days, is_expired in ((28, False), (31, True)):
            case = create_finished_case(START - age_days * DAY)
            assert apply_current_retention(GRID, case).result_expired == is_expired


def test_batch_deadline_ends_after_a_reboot_without_half_of_the_hosts():
    samples = dict.fromkeys("abc", ClockSample(create_reading(0.0), None))
    batch = BatchRecord("batch", 1, None, START + 7, 90.0, stores_nodes=False)
    with patch.object(CLUSTER_CLOCK, "state", update_clock_state(None, samples, host_count=6)):
        for elapsed_seconds, expected in ((0, False), (DAY, True)):
            with patch("tdopf.cluster.runtime.clock.time") as clocks:
                clocks.monotonic.return_value = batch.created_at + elapsed_seconds
                assert is_past_deadline(batch) == expected


@pytest.mark.parametrize(("has_etcd_majority", "expected"), [(True, 0.0), (False, UNBOUNDED_RANGE.earliest)])
def test_rebooted_minority_of_hosts_has_a_lower_bound_only_if_it_can_serve(has_etcd_majority, expected):
    samples = {name: ClockSample(create_reading(error), None) for name, error in {"a": 0.0, "b": DAY, "c": DAY}.items()}
    state = update_clock_state(None, samples, 7, has_etcd_majority=has_etcd_majority)
    assert get_cluster_bounds(state).earliest == expected


def test_fast_minority_that_boots_first_does_not_raise_the_lower_bound():
    state, errors = None, {"a": DAY, "b": DAY, "c": 0.0}
    for names in ("ab", "abc"):
        samples = {name: ClockSample(create_reading(errors[name]), None) for name in names}
        state = update_clock_state(state, samples, 5, has_etcd_majority=True)
    assert get_cluster_bounds(state).earliest <= 0


@mark_known_failure("after a reboot, the lower bound is the earliest answering clock, although all may be ahead")
def test_fast_minority_that_serves_alone_after_a_reboot_ends_no_batch_early():
    samples = dict.fromkeys("abc", ClockSample(create_reading(DAY), None))
    state = update_clock_state(None, samples, host_count=7, has_etcd_majority=True)
    batch = BatchRecord("batch", 1, None, START + 11, 90.0, stores_nodes=False)
    with patch.object(CLUSTER_CLOCK, "state", state), patch("time.monotonic", return_value=batch.created_at):
        assert not is_past_deadline(batch)


def test_peer_lead_outlasts_a_missed_comparison():
    own, peer = (ClockSample(reading := create_reading(error), reading.earliest) for error in (-DAY, 0))
    state = ClockState(own.confirmed_offset, own.wall_offset, is_confirmed=True)
    for samples in ({"a": peer, "b": own}, {"a": peer._replace(confirmed_offset=None), "b": own}, {"b": own}):
        state = update_clock_state(state, samples, 3, has_etcd_majority=True)
        assert state.peer_lead_seconds > DAY - 1, samples
    assert update_clock_state(state, {"a": own, "b": own}, 3).peer_lead_seconds < 1
    storage_sample = own._replace(confirmed_offset=None)
    assert update_clock_state(state, {"b": own, "c": storage_sample}, 3).peer_lead_seconds < 1
