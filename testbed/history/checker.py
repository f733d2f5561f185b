"""Checks a history against every guarantee in docs/guarantees.md."""

from collections import Counter
from itertools import pairwise

from testbed.history import admin_checks, client_checks, operator_checks, result_checks
from testbed.history.events import Operation, Phase


def collect_messages(checks):
    """Return the messages of ``checks``, which are pairs of a guarantee's name and its messages, by name."""
    violations = {}
    for name, messages in checks:
        for message in messages:
            violations.setdefault(name, []).append(message)
    return violations


def iterate_request_checks(all_events, outages=(), clock_tolerance_seconds=2.0):
    """Yield the checks that need neither result files nor audit logs."""
    yield "status_codes", client_checks.check_status_codes(all_events)
    yield "tokens", admin_checks.check_tokens(all_events)
    yield "isolation", operator_checks.check_isolation(all_events)
    yield "delayed_writes", admin_checks.check_resent_writes(all_events)
    yield "deletion", admin_checks.check_deletions(all_events)
    for incarnation in admin_checks.split_incarnations(all_events):
        events, cases = incarnation.events, incarnation.cases
        yield "acceptance", client_checks.check_acceptance(cases)
        yield "addition", admin_checks.check_addition(events)
        yield "conflicts", client_checks.check_conflicts(cases)
        yield "contributions", operator_checks.check_contributions(events, cases)
        yield "deadlines", client_checks.check_deadlines(cases, clock_tolerance_seconds)
        yield "durability", client_checks.check_durability(cases)
        yield "final_status", client_checks.check_final_status(cases)
        yield "latest_order", client_checks.check_latest_order(events, cases)
        yield "majority", client_checks.check_outages(cases, outages)
        yield "retention", admin_checks.check_retention(events, cases, clock_tolerance_seconds)
        yield "revision_order", client_checks.check_revision_order(events, cases)
        yield "stale_flag", client_checks.check_stale_flag(events, cases, clock_tolerance_seconds)
        yield "withdrawals", client_checks.check_withdrawals(cases)


def find_violations(history, grid, rounds, outages=(), clock_tolerance_seconds=2.0):
    """Return the messages of each violated guarantee. ``rounds`` are the entries of all coordinators' audit logs."""
    events = history.read_events()
    checks = list(iterate_request_checks(events, outages, clock_tolerance_seconds))
    incarnations = admin_checks.split_incarnations(events)
    for incarnation in incarnations:
        if grid.header.settings.generator_ramp_mw is None:  # Otherwise the optimum depends on the previous result.
            checks.append(("objective", result_checks.check_objectives(incarnation.cases, incarnations[0].cases)))
        checks += [
            ("setpoints", operator_checks.check_setpoints(incarnation.cases, history)),
            ("summaries", result_checks.check_summaries(incarnation.cases, history)),
            ("tags", result_checks.check_tags(incarnation.cases, rounds)),
            ("verification", result_checks.check_verification(incarnation.cases, history, grid)),
        ]
    return collect_messages(checks)


def summarize_history(history, rounds):
    """Return the counts that show what the history of a grid without deletions exercised."""
    events = history.read_events()
    cases = client_checks.group_cases(events)
    latest_reads = [event for event in events if event.operation is Operation.READ_LATEST and event.is_success]
    load_start = min((event.started for event in events if event.phase is Phase.LOAD), default=0.0)
    times = sorted(case.final_before for case in cases.values() if case.is_published and case.final_before > load_start)
    records = [case.final_record for case in cases.values() if case.final_record]
    return {
        "requests": len(events),
        "status_codes": Counter(str(event.status_code) for event in events),
        "cases": client_checks.count_final_statuses(events),
        "failure_reasons": Counter(record["reason"][:40] for record in records if record["status"] == "failed"),
        "published_corrections": sum("-r" in case_id and case.is_published for case_id, case in cases.items()),
        "latest_reads": len(latest_reads),
        "stale_reads": sum(event.body["stale"] for event in latest_reads),
        "file_reads": sum(event.operation is Operation.READ_FILE and event.is_success for event in events),
        "rounds": len(rounds),
        "leader_epochs": len({entry["tag"]["epoch"] for entry in rounds}),
        "hedged_requests": sum(entry["hedged_request_count"] for entry in rounds),
        "discarded_replies": sum((Counter(entry["discarded"]) for entry in rounds), Counter()),
        "max_objective_error": max(result_checks.compute_objective_errors(cases, cases).values(), default=None),
        "publication_gaps_over_5_seconds": {
            round(start): round(end - start, 1) for start, end in pairwise(times) if end - start > 5
        },
    }
