"""The state machine of a grid's cases, as pure functions of its record.

    queued --> solving --> published | failed | missed_deadline | withdrawn
       '-----> superseded | missed_deadline | withdrawn

Only a forecast in ``GridRecord.pending`` can change status, and a final status removes it from there. Since each
change is committed by compare-and-swap on the grid record, it reaches exactly one final status. ``study_queue``
applies the ``mark_`` functions to studies.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta

from msgspec.structs import replace

from tdopf.cluster.catalog.errors import CaseEndedError, ConflictError, NoResultError
from tdopf.cluster.catalog.marks import Mark, compute_mark
from tdopf.cluster.catalog.records import (
    MAX_LISTED_FEEDERS,
    CaseRecord,
    GridRecord,
    ModelVersion,
    Publication,
    SequenceRange,
)
from tdopf.cluster.runtime.clock import TimeRange
from tdopf.cluster.runtime.clock_history import count_gap_seconds, merge_gaps
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.case_status import CaseKind, CaseStatus
from tdopf.model.forecast_time import format_time
from tdopf.results.warm_starts import COLD_START

_MAX_REASON_LENGTH = 4000
_REVISION_COUNT = 1000  # The sequence times of one forecast: a revision has three digits.


@dataclass(frozen=True, slots=True)
class Change:
    """A grid's new record, and the case records to write in the same transaction."""

    grid: GridRecord
    cases: tuple[CaseRecord, ...] = ()
    has_new_model: bool = False


def set_model(grid: GridRecord, model: ModelVersion) -> Change:
    """Make ``model`` the next version unless it equals the current one. Pending cases keep their own version."""
    if model.manifest == grid.model.manifest:
        return Change(grid)
    if model.model_digest == grid.model.model_digest:
        # Only the source digests differ, as after an edit of a comment.
        return Change(replace(grid, model=replace(grid.model, manifest=model.manifest)), has_new_model=True)
    return Change(replace(grid, model=replace(model, number=grid.model.number + 1)), has_new_model=True)


def mark_restored(grid: GridRecord, incarnation: int) -> GridRecord:
    """Return an earlier state of a grid under a new ID. Its ``latest`` is stale until a newer forecast is published."""
    times = (grid.newest_accepted_time, grid.latest.case.sequence_time if grid.latest else None)
    # A solve ID labels the warm starts that workers hold under the earlier ID.
    latest = replace(_limit_feeder_names(grid.latest), solve_id=COLD_START) if grid.latest else None
    restored_until = max(filter(None, times), default=Mark().sequence_time)
    return replace(grid, incarnation=incarnation, latest=latest, restored_until=restored_until, incumbent=None)


def remove_retention(grid: GridRecord) -> GridRecord:
    return replace(grid, policy=replace(grid.policy, result_retention_seconds=None, nodes_retention_seconds=None))


def is_unused_time(grid: GridRecord, sequence_time: datetime) -> bool:
    """Return whether the record alone shows that no forecast has ``sequence_time`` or a later one."""
    return all(time < sequence_time for time in (grid.newest_accepted_time, *grid.withdrawn_times) if time)


def accept_forecast(grid: GridRecord, case: CaseRecord) -> Change:
    """Queue a forecast that has no record yet, superseding an older one that is still queued."""
    if grid.newest_accepted_time is not None and case.sequence_time <= grid.newest_accepted_time:
        raise ConflictError(
            f"forecast time {case.case_id} is not after the newest accepted forecast of grid {grid.name!r}, "
            f"{format_time(grid.newest_accepted_time)}"
        )
    reason = f"superseded by the forecast for {case.case_id}"
    superseded = [
        replace(older, status=CaseStatus.SUPERSEDED, reason=reason, finished_at=case.received_at)
        for older in grid.pending
        if older.kind is CaseKind.FORECAST and older.status is CaseStatus.QUEUED
    ]
    return write_cases(replace(grid, newest_accepted_time=case.sequence_time), [case, *superseded])


def select_next_case(grid: GridRecord) -> CaseRecord | None:
    """Return the oldest pending forecast."""
    return next((case for case in grid.pending if case.kind is CaseKind.FORECAST), None)


def list_pending_studies(grid: GridRecord) -> list[CaseRecord]:
    """Return the studies that were accepted under directory version 1 or 2, and are not in the study queue yet."""
    return [case for case in grid.pending if case.kind is not CaseKind.FORECAST]


def mark_solving(case: CaseRecord, initial_state: BlobRef | None) -> CaseRecord:
    """Start ``case``, and record the ``initial_state`` that its ramp and device limits apply from."""
    return replace(case, status=CaseStatus.SOLVING, start_count=case.start_count + 1, initial_state=initial_state)


def mark_restarted(case: CaseRecord, now: float | None) -> CaseRecord:
    """Record that the started ``case`` has a new table. Its earlier starts count as one, which is no interruption."""
    return replace(case, restarted_at=now, start_count=min(case.start_count, 1))


def count_interruptions(case: CaseRecord) -> int:
    """Return how many starts of the present table of ``case`` have not ended it."""
    return max(case.start_count - (case.restarted_at is not None), 0)


def mark_failed(
    case: CaseRecord, reason: str, now: float, violations: BlobRef | None = None, violation_count: int = 0
) -> CaseRecord:
    case = replace(case, violations=violations, violation_count=violation_count)
    return replace(case, status=CaseStatus.FAILED, reason=reason[:_MAX_REASON_LENGTH], finished_at=now)


def mark_missed(case: CaseRecord, now: float) -> CaseRecord:
    reason = f"still {case.status} at its deadline of {case.deadline_seconds:g} s"
    return replace(case, status=CaseStatus.MISSED_DEADLINE, reason=reason, finished_at=now)


def mark_withdrawn(case: CaseRecord, now: float) -> CaseRecord:
    return replace(case, status=CaseStatus.WITHDRAWN, finished_at=now)


def start_case(grid: GridRecord, case_id: str, initial_state: BlobRef | None) -> Change:
    return write_cases(grid, [mark_solving(get_pending_case(grid, case_id), initial_state)])


def record_incumbent(grid: GridRecord, case_id: str, incumbent: BlobRef) -> Change:
    get_pending_case(grid, case_id)
    return Change(replace(grid, incumbent=incumbent))


def publish_case(grid: GridRecord, case: CaseRecord, publication: Publication) -> Change:
    """Record the published forecast ``case``, whose ``publication`` becomes ``latest``."""
    get_pending_case(grid, case.case_id)
    if grid.latest is not None and case.sequence_time <= grid.latest.case.sequence_time:
        raise ConflictError(f"case {case.case_id} is not newer than the latest result, {grid.latest.case.case_id}")
    withdrawn_times = tuple(time for time in grid.withdrawn_times if time > case.sequence_time)
    return write_cases(replace(grid, latest=_limit_feeder_names(publication), withdrawn_times=withdrawn_times), [case])


def _limit_feeder_names(publication: Publication) -> Publication:
    names = publication.new_emergency_feeders[:MAX_LISTED_FEEDERS]
    unlisted_count = publication.new_emergency_feeder_count - len(names)
    return replace(publication, new_emergency_feeders=names, unlisted_emergency_feeder_count=unlisted_count)


def select_case_to_screen(grid: GridRecord) -> CaseRecord | None:
    """A result with ``[security]`` has its own report."""
    case = grid.latest.case if grid.latest and grid.policy.screens_contingencies else None
    return case if case and not (case.contingencies or case.security) else None


def attach_contingencies(grid: GridRecord, case_id: str, report: BlobRef) -> Change:
    """Give the latest case its first ``report``. Any other case is left alone, since it may be archived or expired."""
    if grid.latest is None or grid.latest.case.case_id != case_id or grid.latest.case.contingencies:
        return Change(grid)
    case = replace(grid.latest.case, contingencies=report)
    return Change(replace(grid, latest=replace(grid.latest, case=case)), (case,))


def miss_deadlines(grid: GridRecord, overdue: Iterable[CaseRecord], now: float) -> Change:
    return write_cases(grid, [mark_missed(case, now) for case in overdue])


def mark_publications_lost(
    grid: GridRecord, lost_until: datetime, correction_time: datetime | None = None
) -> GridRecord:
    """Return ``grid`` without its ``latest``. ``correction_time`` is that of the newest published correction."""
    ranges, published_until = _list_lost_correction_ranges(grid), compute_mark(grid).sequence_time
    if correction_time and published_until < correction_time:
        ranges += (SequenceRange(published_until, min(correction_time, lost_until)),)
    grid = replace(grid, newest_accepted_time=max(grid.newest_accepted_time or lost_until, lost_until))
    return replace(grid, latest=None, lost_until=lost_until, lost_correction_ranges=ranges)


def check_correction_not_lost(grid: GridRecord, case: CaseRecord) -> None:
    """Raise if ``case`` may be the current revision of its forecast only because etcd has lost a published one."""
    if any(each.start <= case.sequence_time < each.end for each in _list_lost_correction_ranges(grid)):
        raise NoResultError(
            f"etcd has lost a correction that may have replaced case {case.case_id} of grid {grid.name!r}; "
            f"to read that case anyway, append -r{case.revision} to the forecast time"
        )


def _list_lost_correction_ranges(grid: GridRecord) -> tuple[SequenceRange, ...]:
    """Directory version 3 stores no correction counter, so a revision in ``lost_until`` is evidence too."""
    if (end := grid.lost_until) and (revision := end.microsecond % _REVISION_COUNT):
        return (*grid.lost_correction_ranges, SequenceRange(end - timedelta(microseconds=revision), end))
    return grid.lost_correction_ranges


def withdraw_case(grid: GridRecord, case: CaseRecord, newest_forecasts: Sequence[CaseRecord], now: float) -> Change:
    """End ``case`` if it is pending, and undo its effect on the order of forecasts and on the stale flag.

    A case that has already ended unpublished keeps its status.
    """
    if case.status is CaseStatus.PUBLISHED:
        raise ConflictError(f"case {case.case_id} of grid {grid.name!r} is published; it can only be corrected")
    ended = [] if case.status.is_final else [mark_withdrawn(case, now)]
    published_until = grid.latest.case.sequence_time if grid.latest else grid.lost_until
    if case.kind is CaseKind.FORECAST and (published_until is None or case.sequence_time > published_until):
        withdrawn_times = tuple(sorted({*grid.withdrawn_times, case.sequence_time}))
        remaining = [
            other
            for other in (*grid.pending, *newest_forecasts)
            if other.kind is CaseKind.FORECAST and other.sequence_time not in withdrawn_times
        ]
        times = [time for time in (published_until, *(other.sequence_time for other in remaining)) if time]
        grid = replace(
            grid,
            withdrawn_times=withdrawn_times,
            newest_accepted_time=max(times, default=None),
            last_failure=_find_last_failure(remaining),
        )
    return write_cases(grid, ended)


def get_current_failure(grid: GridRecord) -> CaseRecord | None:
    """Return ``grid.last_failure`` unless a newer forecast has been published."""
    failure = grid.last_failure
    return None if failure and grid.latest and failure.sequence_time <= grid.latest.case.sequence_time else failure


def is_restored(grid: GridRecord, case: CaseRecord) -> bool:
    return grid.restored_until is not None and case.sequence_time <= grid.restored_until


def get_stale_reason(grid: GridRecord, latest: CaseRecord, now: float) -> str | None:
    """Return why the grid's ``latest`` case is stale, or None if it is fresh."""
    if failure := get_current_failure(grid):
        outcome = "failed" if failure.status is CaseStatus.FAILED else "missed its deadline"
        return f"the newer forecast for {failure.case_id} {outcome}: {failure.reason}"
    if is_restored(grid, latest):
        return "the grid was restored from a backup or a single host, which may lack newer results"
    # A publication that is dated far in the future was written while no majority of clocks agreed.
    if latest.finished_at is not None and abs(now - latest.finished_at) > 2 * grid.policy.interval_seconds:
        return f"nothing has been published for two intervals of {grid.policy.interval_seconds:g} s"
    return None


def record_finish_bound(change: Change, finished_before: float) -> Change:
    """Give each case that ``change`` ends the upper bound from which its retention period runs."""
    ended = {
        case: replace(case, finished_before=finished_before)
        for case in change.cases
        if case.status.is_final and case.finished_before is None
    }
    grid = change.grid
    if grid.latest and grid.latest.case in ended:
        grid = replace(grid, latest=replace(grid.latest, case=ended[grid.latest.case]))
    return Change(grid, tuple(ended.get(case, case) for case in change.cases), change.has_new_model)


def get_retention_start(case: CaseRecord) -> float:
    """Return a time by which the finished ``case`` had ended.

    A record of directory version 1 has only single clocks' readings: the leader's, the gateway's and the client's.
    """
    return case.finished_before or max(case.finished_at or 0.0, case.received_at, case.forecast_time.timestamp())


def record_clock_gaps(grid: GridRecord, clock_gaps: Iterable[TimeRange]) -> GridRecord:
    """Return ``grid`` for use without the single clock that has ``clock_gaps``. A repetition changes nothing."""
    return replace(grid, clock_gap=merge_gaps(_list_clock_gaps(grid, clock_gaps)))


def _list_clock_gaps(grid: GridRecord, clock_gaps: Iterable[TimeRange]) -> list[TimeRange]:
    if not (recorded := grid.clock_gap):
        return list(clock_gaps)
    later = [TimeRange(max(start, recorded.latest), end) for start, end in clock_gaps if end > recorded.latest]
    return [recorded, *later]


def apply_retention(
    grid: GridRecord, case: CaseRecord, earliest_now: float, clock_gaps: Iterable[TimeRange] = ()
) -> CaseRecord:
    """Return ``case`` with the expiry flags that the grid's policy implies. The latest result never expires.

    Its age excludes ``clock_gaps`` and the grid's own, in which a single clock may have been corrected.
    """
    if case.finished_at is None or (grid.latest and grid.latest.case.case_id == case.case_id):
        return case
    start, clock_gaps = get_retention_start(case), _list_clock_gaps(grid, clock_gaps)
    age, policy = earliest_now - start - count_gap_seconds(clock_gaps, start, earliest_now), grid.policy
    is_result_old, are_nodes_old = (
        period is not None and age > period
        for period in (policy.result_retention_seconds, policy.nodes_retention_seconds)
    )
    result_expired = case.result_expired or is_result_old
    return replace(
        case, result_expired=result_expired, nodes_expired=case.nodes_expired or are_nodes_old or result_expired
    )


def get_pending_case(grid: GridRecord, case_id: str) -> CaseRecord:
    for case in grid.pending:
        if case.case_id == case_id:
            return case
    raise CaseEndedError(f"case {case_id} of grid {grid.name!r} is not pending")


def _find_last_failure(cases: Iterable[CaseRecord | None]) -> CaseRecord | None:
    failures = [
        case
        for case in cases
        if case and case.kind is CaseKind.FORECAST and case.status in (CaseStatus.FAILED, CaseStatus.MISSED_DEADLINE)
    ]
    return max(failures, key=lambda case: case.sequence_time, default=None)


def write_cases(grid: GridRecord, cases: list[CaseRecord]) -> Change:
    pending = {case.case_id: case for case in (*grid.pending, *cases)}
    grid = replace(
        grid,
        pending=tuple(case for case in pending.values() if not case.status.is_final),
        last_failure=_find_last_failure([grid.last_failure, *cases]),
        incumbent=grid.incumbent if any(case.status is CaseStatus.SOLVING for case in pending.values()) else None,
    )
    return Change(grid, tuple(cases))
