"""The guarantees that the requests alone decide. Each check yields one message per violation."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from datetime import datetime
from itertools import accumulate

from testbed.history.events import FINAL_STATUSES, RESULT_FILES, Operation, Phase, join_case_id, split_case_id

_STALE_AFTER_SECONDS = 600.0  # Two default intervals.
_LATEST_READS = (Operation.READ_LATEST, Operation.READ_SETPOINTS)
_EMPTY_REPLIES = (Operation.DELETE_GRID, Operation.ROTATE_TOKEN, Operation.CREATE_TOKEN, Operation.REVOKE_TOKEN)


class CaseHistory:
    """The events of one case, and the bounds that they put on the times of its transitions."""

    def __init__(self, events):
        self.events = events
        self.successes = [event for event in events if event.is_success]
        self.submissions = [event for event in events if event.operation is Operation.SUBMIT]
        finals = [event for event in events if event.case_status in FINAL_STATUSES]
        pending = [event for event in events if event.case_status in ("queued", "solving")]
        self.final_statuses = {event.case_status for event in finals}
        self.is_published = "published" in self.final_statuses
        self.submitted_after = min((event.started for event in self.submissions), default=math.inf)
        self.accepted_before = min((event.ended for event in self.successes), default=math.inf)
        self.final_after = max((event.started for event in pending), default=self.submitted_after)
        self.final_before = min((event.ended for event in finals), default=math.inf)
        withdrawals = [event for event in events if event.operation is Operation.WITHDRAW]
        # A request without a response may still be applied, at any later time.
        self.withdrawn_after = min(
            (event.started for event in withdrawals if event.status_code not in (404, 409)), default=math.inf
        )
        self.withdrawn_before = min((event.ended for event in withdrawals if event.is_success), default=math.inf)
        self.has_expired = any(event.status_code == 410 for event in events)
        self.final_record = next((event.body for event in finals if "deadline_seconds" in event.body), None)

    def select_successes(self, operation):
        return [event for event in self.successes if event.operation is operation]


def group_cases(events):
    groups = defaultdict(list)
    for event in events:
        groups[event.case_id].append(event)
    return {case_id: CaseHistory(groups[case_id]) for case_id in sorted(groups) if case_id}


def count_final_statuses(events):
    return Counter(status for case in group_cases(events).values() for status in case.final_statuses)


def index_newest_case(times_by_case):
    """Return a function from a time to the newest case whose entry in ``times_by_case`` is earlier, or to ""."""
    ordered = sorted((time, case_id) for case_id, time in times_by_case.items())
    newest = list(accumulate((case_id for _, case_id in ordered), max, initial=""))
    return lambda time: newest[bisect_left(ordered, (time, ""))]


def check_latest_order(events, cases):
    """``latest`` is linearizable: no older than any publication that any client had seen when the read started."""
    get_newest = index_newest_case({case_id: case.final_before for case_id, case in cases.items() if case.is_published})
    for event in events:
        is_answer = event.operation in _LATEST_READS and event.status_code in (200, 304, 404)
        if is_answer and event.case_id < (newest := get_newest(event.started)):
            yield f"{event.url} returned latest={event.case_id or None} at {event.started} after {newest} was seen"
    for case_id, case in cases.items():
        if case.is_published and case_id < (newest := get_newest(case.final_after)):
            yield f"{case_id} was published after the newer {newest}"


def check_revision_order(events, cases):
    """A read by forecast time returns no older revision than one that any client had seen published."""
    published = defaultdict(list)
    for case_id, case in cases.items():
        if case.is_published:
            published[split_case_id(case_id)[0]].append((case_id, case.final_before))
    for event in events:
        if event.operation is Operation.READ_BY_TIME and event.status_code in (200, 404):
            for case_id, seen_at in published[split_case_id(event.case_id)[0]]:
                if seen_at < event.started and (event.status_code == 404 or event.case_id < case_id):
                    yield f"{event.url} gave {event.status_code} for {event.case_id} at {event.started} after {case_id}"


def check_acceptance(cases):
    """A time has one table, which was submitted and not refused, and times are accepted in order unless withdrawn."""
    blocking = {case_id: case for case_id, case in cases.items() if case.withdrawn_after == math.inf}
    get_newest = index_newest_case({case_id: case.accepted_before for case_id, case in blocking.items()})
    for case_id, case in cases.items():
        stored = {event.digest for event in case.successes if event.digest and not event.file_name}
        candidates = {event.digest for event in case.submissions if event.status_code not in (409, 422)}
        is_replay = candidates == {""}  # It sends no table, and the verifier compares its own with its result.
        if len(stored) > 1 or (stored - candidates and not is_replay):
            yield f"{case_id} has the tables {sorted(stored)}; submitted and not refused: {sorted(candidates)}"
        if case.successes and case_id < (newest := get_newest(case.submitted_after)):
            yield f"{case_id} was accepted after the newer {newest}"


def check_final_status(cases):
    """A final status never changes; in particular, a case that ended unpublished is never published."""
    for case_id, case in cases.items():
        if len(case.final_statuses) > 1:
            yield f"{case_id} has several final statuses: {sorted(case.final_statuses)}"
        if case.is_published and case.withdrawn_before < math.inf:
            yield f"{case_id} was published although its withdrawal was acknowledged"
        if case.submissions and case.final_after > case.final_before:
            yield f"{case_id} was pending at {case.final_after} after it was final at {case.final_before}"


def check_withdrawals(cases):
    """Only a request withdraws a case. It is refused only for a published case, or for a corrected bare time."""
    for case_id, case in cases.items():
        if "withdrawn" in case.final_statuses and case.withdrawn_after > case.final_before:
            yield f"{case_id} was withdrawn at {case.final_before} without a request"
        for event in case.events:
            if event.operation is not Operation.WITHDRAW:
                continue
            if event.is_success and event.case_status not in FINAL_STATUSES:
                yield f"the withdrawal of {case_id} at {event.started} left it {event.case_status}"
            correction = cases.get(f"{case_id}-r1")
            may_be_corrected = correction and correction.submitted_after < event.ended
            if event.status_code == 409 and not case.is_published and not may_be_corrected:
                yield f"the withdrawal of the unpublished {case_id} at {event.started} was refused: {event.body}"


def check_conflicts(cases):
    """A correction follows the previous revision. A first revision is refused only for another table of its time, or
    for a newer case that is not withdrawn."""
    for case_id, case in cases.items():
        time, revision = split_case_id(case_id)
        if revision:
            previous = cases.get(join_case_id(time, revision - 1))
            if case.successes and not (previous and previous.submitted_after < case.accepted_before):
                yield f"{case_id} was accepted before revision {revision - 1} was submitted"
            continue
        for event in case.submissions:
            if event.status_code != 409:
                continue
            has_other_table = any(
                other.started < event.ended and other.digest != event.digest for other in case.submissions
            )
            has_newer_case = any(
                other_id > case_id and other.submitted_after < event.ended and event.started < other.withdrawn_before
                for other_id, other in cases.items()
            )
            if not has_other_table and not has_newer_case:
                yield f"{case_id} was refused at {event.started} without a conflict: {event.body}"


def check_durability(cases):
    """Whatever was acknowledged or published stays readable, with the same bytes, to the end of the history.

    ``check_retention`` decides whether a 410 is permitted.
    """
    for case_id, case in cases.items():
        digests = defaultdict(set)
        for event in case.select_successes(Operation.READ_FILE):
            digests[event.file_name].add(event.digest)
        yield from (f"{case_id}/{name} has {len(seen)} contents" for name, seen in digests.items() if len(seen) > 1)

        published_before = case.final_before if case.is_published else math.inf
        for event in case.events:
            if event.operation is Operation.READ_BY_TIME:
                continue
            is_result = event.operation in (Operation.READ_FILE, Operation.READ_INFO, Operation.READ_REPORT)
            saved_before = published_before if is_result else case.accepted_before
            if event.status_code == 404 and event.started > saved_before:
                yield f"{event.operation} of {case_id} gave {event.status_code} at {event.started}, after it was saved"

        answers = [event for event in case.events if event.is_success or event.status_code == 410]
        read_back = [event for event in answers if event.phase is Phase.READ_BACK]
        expected = {Operation.READ_STATUS, Operation.READ_TABLE, *(RESULT_FILES if case.is_published else ())}
        missing = expected - {event.file_name or event.operation for event in read_back}
        if case.successes and missing:
            yield f"{case_id} was acknowledged, but the read-back lacks {', '.join(sorted(missing))}"
        elif case.successes and not case.final_statuses:
            yield f"{case_id} was acknowledged, but has no final status"


def check_stale_flag(events, cases, clock_tolerance_seconds):
    """``latest`` is stale exactly if a newer case has failed or passed its deadline, or two intervals have passed."""
    case_ids = list(cases)
    get_newest_submitted = index_newest_case({case_id: case.submitted_after for case_id, case in cases.items()})
    for event in events:
        if event.operation not in _LATEST_READS or not event.is_success:
            continue
        start, stop = (bisect_right(case_ids, key) for key in (event.case_id, get_newest_submitted(event.ended)))
        newer = (cases[case_id] for case_id in case_ids[start:stop])
        failures = [case for case in newer if case.final_statuses & {"failed", "missed_deadline"}]
        result = cases[event.case_id]
        if event.body["stale"]:
            may_be_old = event.ended - result.submitted_after > _STALE_AFTER_SECONDS - clock_tolerance_seconds
            if not may_be_old and not any(
                case.final_after < event.ended and event.started < case.withdrawn_before for case in failures
            ):
                yield f"latest={event.case_id} was stale at {event.started} with no cause: {event.body['stale_reason']}"
        else:
            failures = [case for case in failures if case.withdrawn_after > event.ended]
            expiries = [case.accepted_before + case.final_record["deadline_seconds"] for case in failures]
            expiry = min([*expiries, result.final_before + _STALE_AFTER_SECONDS]) + clock_tolerance_seconds
            if event.started > min([expiry, *(case.final_before for case in failures)]):
                yield f"latest={event.case_id} was not stale at {event.started}, after a failure or an expiry"


def check_deadlines(cases, clock_tolerance_seconds):
    """A case is neither reported pending after its deadline nor ``missed_deadline`` before it."""
    for case_id, case in cases.items():
        if case.final_record:
            deadline = case.final_record["deadline_seconds"]
            if (age := case.final_after - case.accepted_before) > deadline + clock_tolerance_seconds:
                yield f"{case_id} with deadline={deadline} s was pending after {age:.1f} s"
            age = case.final_before - case.submitted_after
            if "missed_deadline" in case.final_statuses and age < deadline - clock_tolerance_seconds:
                yield f"{case_id} with deadline={deadline} s was missed_deadline after {age:.1f} s"


def check_outages(cases, outages):
    """Nothing is accepted or published within ``outages``: (start, end) Unix times without a majority."""
    for case_id, case in cases.items():
        intervals = [("accepted", case.submitted_after, case.accepted_before)]
        if case.is_published:
            intervals.append(("published", case.final_after, case.final_before))
        if case.is_published and (record := case.final_record):
            # Clients cannot observe a publication while etcd is down, so the cluster's own timestamp is checked too.
            time = datetime.fromisoformat(record["received_at"]).timestamp() + record["latency_seconds"]
            intervals.append(("published by its own timestamp", time, time))
        for action, earliest, latest in intervals:
            if any(start < earliest and latest < end for start, end in outages):
                yield f"{case_id} was {action} between {earliest} and {latest}, without a majority"


def check_status_codes(events):
    """``check_tokens`` decides whether a 401 is permitted, ``check_isolation`` a 403, and ``check_retention`` a 410."""
    for event in events:
        success_codes = (204,) if event.operation in _EMPTY_REPLIES else (200, 202)
        refusals = (401, 404, 409, 410, 429, 503, *([412] if event.etag else []), *([304, 403] if event.feeder else []))
        if event.status_code not in (None, *success_codes, *refusals):
            yield f"{event.operation} of {event.case_id} at {event.started} gave {event.status_code}: {event.body}"
