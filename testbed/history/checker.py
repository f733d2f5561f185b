"""Checks a history against every guarantee in docs/guarantees.md."""

from collections import Counter
from itertools import pairwise

from testbed.history import client_checks, result_checks
from testbed.history.events import Operation, Phase


def find_violations(history, grid, rounds, outages=(), clock_tolerance_seconds=2.0):
    """Return the messages of each violated guarantee. ``rounds`` are the entries of all coordinators' audit logs."""
    events = history.read_events()
    cases = client_checks.group_cases(events)
    checks = {
        "acceptance": client_checks.check_acceptance(cases),
        "deadlines": client_checks.check_deadlines(cases, clock_tolerance_seconds),
        "durability": client_checks.check_durability(cases),
        "final_status": client_checks.check_final_status(cases),
        "latest_order": client_checks.check_latest_order(events, cases),
        "revision_order": client_checks.check_revision_order(events, cases),
        "majority": client_checks.check_outages(cases, outages),
        "stale_flag": client_checks.check_stale_flag(events, cases, clock_tolerance_seconds),
        "status_codes": client_checks.check_status_codes(events),
        "objective": result_checks.check_objectives(cases),
        "summaries": result_checks.check_summaries(cases, history),
        "tags": result_checks.check_tags(cases, rounds),
        "verification": result_checks.check_verification(cases, history, grid),
    }
    return {name: messages for name, check in checks.items() if (messages := list(check))}


def summarize_history(history, rounds):
    """Return the counts that show what a history exercised."""
    events = history.read_events()
    cases = client_checks.group_cases(events)
    latest_reads = [event for event in events if event.operation is Operation.READ_LATEST and event.is_success]
    load_start = min((event.started for event in events if event.phase is Phase.LOAD), default=0.0)
    times = sorted(case.final_before for case in cases.values() if case.is_published and case.final_before > load_start)
    records = [case.final_record for case in cases.values() if case.final_record]
    return {
        "requests": len(events),
        "status_codes": Counter(str(event.status_code) for event in events),
        "cases": Counter(status for case in cases.values() for status in case.final_statuses),
        "failure_reasons": Counter(record["reason"][:40] for record in records if record["status"] == "failed"),
        "published_corrections": sum("-r" in case_id and case.is_published for case_id, case in cases.items()),
        "latest_reads": len(latest_reads),
        "stale_reads": sum(event.body["stale"] for event in latest_reads),
        "file_reads": sum(event.operation is Operation.READ_FILE and event.is_success for event in events),
        "rounds": len(rounds),
        "leader_epochs": len({entry["tag"]["epoch"] for entry in rounds}),
        "hedged_requests": sum(entry["hedged_request_count"] for entry in rounds),
        "discarded_replies": sum((Counter(entry["discarded"]) for entry in rounds), Counter()),
        "max_objective_error": max(result_checks.compute_objective_errors(cases).values(), default=None),
        "publication_gaps_over_5_seconds": {
            round(start): round(end - start, 1) for start, end in pairwise(times) if end - start > 5
        },
    }
