"""Checks that a campaign exercised each kind of request and fault, so that its lack of violations means something."""

from collections.abc import Iterator

from testbed.history.admin_checks import partition_by_revocation
from testbed.history.campaign import CampaignReport
from testbed.history.events import Event, Operation, split_case_id
from testbed.history.faults import MAJORITY_FAULTS, SITE_FAULTS, SLOW_HOST_OUTCOMES, Fault

_OUTCOMES_IN_EACH_MINORITY_FAULT = {
    "forecasts": {"status published"},
    "corrections": {"withdraw 409", "read_by_time 200", "published correction"},
    "retention": {"set_policy 200", "read_file 410", "read_file 200"},
    "deletion": {"delete_grid 204", "read_file 404", "add_grid 200", "status published"},
    "tokens": {"rotate_token 204", "read_latest 401", "read_latest 200", "submit 202"},
    "operators": {"create_token 204", "contribute 202", "revoke_token 204"}
    | {f"read_setpoints {each}" for each in (200, 401, 403)},
    "studies": {"create_batch 202", "cancel_batch 200", "submit 409", "withdraw 200", "status published"},
}
_OUTCOMES_IN_CAMPAIGN = {
    "corrections": {"withdraw 200", "status withdrawn"},
    "studies": {"status withdrawn"},
    **{name: {"resend 412"} for name in ("retention", "deletion", "tokens", "operators")},
}
_SECURE_OUTCOMES_IN_EACH_MINORITY_FAULT = {"forecasts": {"status published", "read_report 200", "read_setpoints 200"}}
_SECURE_OUTCOMES_IN_CAMPAIGN = {
    "forecasts": {"plan", "published correction", "contribution merged", "contribution excluded"}
    | {"read_series 200", "read_setpoints 304", "read_setpoints 401"},
    "studies": {"create_batch 202", "status published"},
}
_REVOKED_OPERATIONS = (Operation.READ_FILE, Operation.SUBMIT, Operation.WITHDRAW)
_REVOKED_OPERATIONS += (Operation.READ_SETPOINTS, Operation.CONTRIBUTE)


def _collect_outcomes(events: list[Event]) -> set[str]:
    outcomes = {f"{event.operation} {event.status_code}" for event in events}
    outcomes |= {f"status {event.case_status}" for event in events}
    outcomes |= {f"contribution {event.body.get('contribution')}" for event in events}
    outcomes |= {"plan" for event in events if event.is_success and event.file_name == "plan.parquet"}
    if any(event.case_status == "published" and split_case_id(event.case_id)[1] for event in events):
        outcomes.add("published correction")
    return outcomes


def _find_missing_outcomes(events: dict[str, list[Event]], expected: dict[str, set[str]]) -> Iterator[str]:
    for name, outcomes in expected.items():
        yield from (f"{name} has no {outcome}" for outcome in sorted(outcomes - _collect_outcomes(events[name])))


def _find_fault_gaps(report: CampaignReport, fault: Fault) -> Iterator[str]:
    events = {
        name: [event for event in history if fault.started < event.started and event.ended < fault.ended]
        for name, history in report.events.items()
    }
    if fault.name in MAJORITY_FAULTS:
        for operation in (Operation.READ_LATEST, Operation.SUBMIT):
            failures = [event for event in events["forecasts"] if event.status_code in (None, 503)]
            if len({event.url for event in failures if event.operation is operation}) < len(report.urls):
                yield f"{operation} did not fail on every gateway"
        return
    expected = (
        _SECURE_OUTCOMES_IN_EACH_MINORITY_FAULT if report.scenario.is_secure else _OUTCOMES_IN_EACH_MINORITY_FAULT
    )
    yield from _find_missing_outcomes(events, expected)
    for outcome in sorted(SLOW_HOST_OUTCOMES - fault.slow_host_outcomes) if fault.slow_resource else ():
        yield f"the host with a slow {fault.slow_resource} lacks the outcome {outcome!r}"
    if fault.name in SITE_FAULTS and not fault.witness_blob_count:
        yield "the witness held no blob"
    if not any(fault.started < backup.started and backup.ended < fault.ended for backup in report.backups):
        yield "no backup succeeded"
    failures = [event for history in events.values() for event in history if event.status_code in (None, 503)]
    # These leave every host with a majority, so they need not fail any request.
    is_harmless = fault.name in ("cut_link", "fast_clock", "slow_clock", "disturb_nodes")
    if not is_harmless and fault.url not in {event.url for event in failures}:
        yield f"no request to {fault.url} failed"


def find_coverage_gaps(report: CampaignReport) -> Iterator[str]:
    missing_faults = report.scenario.select_faults().keys() - {fault.name for fault in report.faults}
    yield from (f"{name} was not injected" for name in sorted(missing_faults))
    for fault in report.faults:
        yield from (f"during {fault.name} at {fault.started}: {gap}" for gap in _find_fault_gaps(report, fault))
    if report.scenario.slow_resource:  # The remaining outcomes are rare, and need the duration of all faults.
        return
    expected = _SECURE_OUTCOMES_IN_CAMPAIGN if report.scenario.is_secure else _OUTCOMES_IN_CAMPAIGN
    yield from _find_missing_outcomes(report.events, expected)
    # The grid of the deletion workload may be absent from the snapshot.
    for name in sorted(report.events.keys() - {"deletion"}):
        if "read_file 200" not in _collect_outcomes(report.restored_events[name]):
            yield f"no restored file of {name} was read"
    if report.scenario.is_secure:
        return

    revoked = [event for name in ("tokens", "operators") for event in partition_by_revocation(report.events[name])[0]]
    refusals = {(event.url, event.operation) for event in revoked if event.status_code == 401}
    for url in report.urls:
        for operation in _REVOKED_OPERATIONS:
            if (url, operation) not in refusals:
                yield f"{url} never refused {operation} with a revoked token"
