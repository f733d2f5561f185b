"""The guarantees about token rotation, grid deletion and retention. Each check yields one message per violation.

One client at a time makes these writes to a grid, and repeats each until it has a definite response.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from testbed.history.client_checks import CaseHistory, group_cases, index_newest_case
from testbed.history.events import Event, Operation, Phase, split_case_id

_EXPIRING_READS = (Operation.READ_TABLE, Operation.READ_INFO, Operation.READ_BY_TIME, Operation.READ_FILE)


@dataclass
class Incarnation:
    """The requests that lie wholly between a grid's addition and the start of its deletion, with a valid token."""

    added_before: float
    deleted_after: float
    events: list[Event]
    cases: dict[str, CaseHistory]


@dataclass
class _Policy:
    request: dict[str, float | None]
    applied_after: float
    replaced_before: float = math.inf

    def get_period(self, file_name: str) -> float:
        names = ["result_retention_seconds", *(["nodes_retention_seconds"] if file_name == "nodes.parquet" else [])]
        return min(self.request.get(name) or math.inf for name in names)


def _select_events(events: list[Event], operation: Operation) -> list[Event]:
    return [event for event in events if event.operation is operation]


def _list_revocations(events: list[Event]) -> dict[str, list[Event]]:
    """Return, for each token that was used, the rotations without an overlap to a later token of its scope.

    A named token has its revocations instead. A history uses no name twice.
    """
    rotations = _select_events(events, Operation.ROTATE_TOKEN)
    issued_after = {rotation.request["token"]: rotation.started for rotation in reversed(rotations)}
    revocations = _select_events(events, Operation.REVOKE_TOKEN)
    return {
        token: [
            rotation
            for rotation in rotations
            if rotation.scope == scope
            and rotation.request["overlap_seconds"] == 0
            and issued_after[rotation.request["token"]] > issued_after.get(token, -math.inf)
        ]
        + [event for event in revocations if event.scope == scope]
        for token, scope in {(event.token, event.scope) for event in events if event.token}
    }


def partition_by_revocation(events: list[Event]) -> tuple[list[Event], list[Event]]:
    """Return the requests that started after their token's revocation had returned, and the others."""
    revoked_before = {
        token: min((rotation.ended for rotation in rotations if rotation.is_success), default=math.inf)
        for token, rotations in _list_revocations(events).items()
    }
    revoked: list[Event] = []
    others: list[Event] = []
    for event in events:
        (revoked if event.started > revoked_before.get(event.token, math.inf) else others).append(event)
    return revoked, others


def check_tokens(events: list[Event]) -> Iterator[str]:
    """A revoked token reads and changes nothing, and no other token is refused.

    The other checks do not see the requests with a revoked token, so any effect of one is a violation there too.
    """
    revoked, others = partition_by_revocation(events)
    for event in revoked:
        if event.status_code not in (None, 401, 429, 503):
            yield f"{event.url} gave {event.status_code} for {event.operation} with a revoked token at {event.started}"
    submitted_ids = {event.case_id for event in _select_events(others, Operation.SUBMIT)}
    refused_ids = {event.case_id for event in _select_events(revoked, Operation.SUBMIT)} - submitted_ids
    for case_id in sorted(refused_ids & {event.case_id for event in others if event.is_success}):
        yield f"{case_id} exists, but was submitted only with a revoked token"
    revocations = _list_revocations(events)
    for event in others:
        if event.status_code == 401 and all(each.started > event.ended for each in revocations.get(event.token, ())):
            yield f"{event.url} refused a valid token for {event.operation} at {event.started}"


def split_incarnations(events: list[Event]) -> list[Incarnation]:
    _, events = partition_by_revocation(events)
    writes = [event for event in events if event.operation in (Operation.SUBMIT, Operation.DELETE_GRID)]
    deletion_times = [event.started for event in writes if event.phase is Phase.DELETION]
    incarnations = []
    for start in [event.ended for event in _select_events(events, Operation.ADD_GRID)] or [-math.inf]:
        end = min((time for time in deletion_times if time > start), default=math.inf)
        selected = [event for event in events if start < event.started and event.ended < end]
        incarnations.append(Incarnation(start, end, selected, group_cases(selected)))
    return incarnations


def check_deletions(events: list[Event]) -> Iterator[str]:
    """Once a deletion has returned, a case is visible only if it has been submitted since."""
    deletions = [event for event in _select_events(events, Operation.DELETE_GRID) if event.status_code in (204, 404)]
    for case_id, case in group_cases(events).items():
        for event in case.successes:
            deleted_before = max((each.ended for each in deletions if each.ended < event.started), default=None)
            if deleted_before and not any(deleted_before < each.started <= event.ended for each in case.submissions):
                yield f"{event.url} served {case_id} at {event.started}, after its grid's deletion at {deleted_before}"


def check_resent_writes(events: list[Event]) -> Iterator[str]:
    for event in _select_events(events, Operation.RESEND):
        if event.status_code not in (None, 412, 429, 503):
            yield f"{event.url} gave {event.status_code} at {event.started} for a write with the old ETag {event.etag}"


def check_addition(events: list[Event]) -> Iterator[str]:
    """A grid exists from its addition to its deletion."""
    for event in events:
        if event.operation in (Operation.SUBMIT, Operation.SET_POLICY) and event.status_code == 404:
            yield f"{event.url} gave 404 for {event.operation} at {event.started}: {event.body}"


def _list_policies(events: list[Event]) -> list[_Policy]:
    """Return each policy with the longest interval in which it may have been in effect."""
    policies = [_Policy({}, -math.inf)]
    for event in _select_events(events, Operation.SET_POLICY):
        if event.is_success:
            for policy in policies:
                policy.replaced_before = min(policy.replaced_before, event.ended)
        policies.append(_Policy(event.request, event.started))
    return policies


def check_retention(
    events: list[Event], cases: dict[str, CaseHistory], clock_tolerance_seconds: float
) -> Iterator[str]:
    """A file gives 410 only after it has outlived a period that was in effect, and is not served while it is past the
    current one. The latest result never expires."""
    policies = _list_policies(events)
    published = {case_id: case for case_id, case in cases.items() if case.is_published}
    get_possible_latest = index_newest_case({case_id: case.final_after for case_id, case in published.items()})
    get_certain_latest = index_newest_case({case_id: case.final_before for case_id, case in published.items()})

    def may_have_expired(case_id: str, read: Event, policy: _Policy) -> bool:
        time = min(read.ended, policy.replaced_before)
        return (
            case_id in cases
            and policy.applied_after < read.ended
            and time - cases[case_id].final_after > policy.get_period(read.file_name) - clock_tolerance_seconds
            and (case_id not in published or case_id < get_possible_latest(time))
        )

    for event in events:
        description = f"{event.operation} of {event.case_id}/{event.file_name} at {event.started} on {event.url}"
        if event.status_code == 410:
            if event.operation not in _EXPIRING_READS:
                yield f"{description} gave 410, but does not expire"
                continue
            # A refused read by time does not name its revision; the first one is the oldest.
            case_id = split_case_id(event.case_id)[0] if event.operation is Operation.READ_BY_TIME else event.case_id
            if not any(may_have_expired(case_id, event, policy) for policy in policies):
                yield f"{description} gave 410 for the latest result, or within its retention period"
        elif (
            event.is_success
            and event.operation in (Operation.READ_TABLE, Operation.READ_FILE)
            and event.case_id < get_certain_latest(event.started)
        ):
            period = max(
                policy.get_period(event.file_name)
                for policy in policies
                if policy.applied_after < event.ended and event.started < policy.replaced_before
            )
            if (age := event.started - cases[event.case_id].final_before) > period + clock_tolerance_seconds:
                yield f"{description} succeeded at the age of {age:.1f} s, with a retention period of {period} s"
