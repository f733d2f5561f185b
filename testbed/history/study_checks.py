"""The guarantees about studies and batches. Each check yields one message per violation."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from tdopf.model.grid import Grid
from testbed.history import client_checks, result_checks
from testbed.history.checker import collect_messages
from testbed.history.client_checks import CaseHistory
from testbed.history.events import Event, History, Operation


def check_batch_status(events: list[Event], studies: list[CaseHistory]) -> Iterator[str]:
    """An acknowledged batch exists, and ends once: after its studies, with their statuses, and accepting no more."""
    replies = [event for event in events if event.is_success]
    created_before = min((event.ended for event in replies), default=math.inf)
    finals = [event for event in replies if event.body["status"] != "running"]
    ended_before = min((event.ended for event in finals), default=math.inf)
    cancellations = [event for event in events if event.operation is Operation.CANCEL_BATCH]
    cancelled_after = min((event.started for event in cancellations), default=math.inf)
    expected_counts = Counter(status for study in studies for status in study.final_statuses)
    for event in events:
        description = f"batch {event.batch_id} on {event.url} at {event.started}"
        if event.status_code == 404 and event.started > created_before:
            yield f"{description} gave 404 after its creation"
        if event.is_success and event.started > ended_before and event.body["status"] == "running":
            yield f"{description} was running after its end"
        if event not in finals:
            continue
        if event.body["status"] != finals[0].body["status"] or event.body["status_counts"] != expected_counts:
            yield f"{description} was {event.body}; expected {finals[0].body['status']} with {dict(expected_counts)}"
        if event.body["status"] == "cancelled" and cancelled_after > event.ended:
            yield f"{description} was cancelled without a request"
        if event.body["status"] == "finished" and expected_counts.total() != event.body["study_count"]:
            yield f"{description} was finished with {expected_counts.total()} studies"
    for study in studies:
        if study.successes and study.final_after > ended_before:
            yield f"{study.events[0].case_id} was accepted or pending after its batch's end"
        if "withdrawn" in study.final_statuses and cancelled_after > study.final_before:
            yield f"{study.events[0].case_id} was withdrawn without its batch's cancellation"


def check_batch_results(studies: list[CaseHistory]) -> Iterator[str]:
    """Equal tables of one batch give identical tables of results."""
    digests = defaultdict(set)
    for study in studies:
        for event in study.select_successes(Operation.READ_FILE):
            if event.file_name.endswith(".parquet"):
                digests[study.submissions[0].digest, event.file_name].add(event.digest)
    for (_, file_name), seen in digests.items():
        if len(seen) > 1:
            yield f"equal tables in the batch of {studies[0].events[0].case_id} differ in {file_name}"


def iterate_study_checks(events: list[Event]) -> Iterator[tuple[str, Iterator[str]]]:
    """Yield the checks that need no result files."""
    cases = client_checks.group_cases(events)
    yield "status_codes", client_checks.check_status_codes(events)
    yield "durability", client_checks.check_durability(cases)
    yield "final_status", client_checks.check_final_status(cases)
    yield "withdrawals", client_checks.check_withdrawals({key: case for key, case in cases.items() if "." not in key})
    for case_id, case in cases.items():
        yield "acceptance", client_checks.check_acceptance({case_id: case})  # Studies have no order.
    for batch_id in sorted({event.batch_id for event in events} - {""}):
        studies = [case for case_id, case in cases.items() if case_id.startswith(f"study-{batch_id}.")]
        yield "batch_status", check_batch_status([event for event in events if event.batch_id == batch_id], studies)
        yield "batch_results", check_batch_results(studies)


def find_study_violations(history: History, grid: Grid) -> dict[str, list[str]]:
    events = history.read_events()
    verification = result_checks.check_verification(client_checks.group_cases(events), history, grid)
    return collect_messages([*iterate_study_checks(events), ("verification", verification)])
