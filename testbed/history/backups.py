"""Takes backups with the command line, and compares a restoration with the history of the original grid."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from testbed.cluster import RunningCluster
from testbed.history.admin_checks import split_incarnations
from testbed.history.client_checks import CaseHistory, group_cases
from testbed.history.events import RESULT_FILES, Event, Operation


@dataclass
class Backup:
    """A run of `tdopf cluster backup` that exited with 0. ``started`` and ``ended`` are Unix times."""

    snapshot: int
    started: float
    ended: float


def try_backup(cluster: RunningCluster, backup_directory: Path) -> Backup | None:
    """Return None if the command reports a failure, as it may during a fault."""
    started = time.time()
    arguments = ["cluster", "backup", str(backup_directory), "--data-dir", str(cluster.path), "--json"]
    process = subprocess.run([sys.executable, "-m", "tdopf", *arguments], capture_output=True, text=True)
    if process.returncode not in (0, 1) or "Traceback" in process.stderr:
        raise RuntimeError(f"the backup exited with status {process.returncode}: {process.stderr}")
    return None if process.returncode else Backup(json.loads(process.stdout)["snapshot"], started, time.time())


def _collect_digests(case: CaseHistory) -> dict[str, str]:
    reads = [*case.select_successes(Operation.READ_TABLE), *case.select_successes(Operation.READ_FILE)]
    return {event.file_name or "table": event.digest for event in reads}


def check_restoration(events: list[Event], restored_events: list[Event], backup: Backup) -> Iterator[str]:
    """The restored grid has whatever was acknowledged before ``backup`` started, with the same records and bytes, and
    nothing that was submitted after it ended. A grid that was being deleted or added meanwhile is not compared."""
    for incarnation in split_incarnations(events):
        if incarnation.added_before < backup.started and backup.ended < incarnation.deleted_after:
            has_retention = any(event.operation is Operation.SET_POLICY for event in incarnation.events)
            yield from _compare_cases(incarnation.cases, group_cases(restored_events), backup, has_retention)
            yield from _check_restored_latest(incarnation.cases, restored_events, backup)


def _compare_cases(
    cases: dict[str, CaseHistory], restored_cases: dict[str, CaseHistory], backup: Backup, has_retention: bool
) -> Iterator[str]:
    for case_id, restored in restored_cases.items():
        if restored.successes and not (case_id in cases and cases[case_id].submitted_after < backup.ended):
            yield f"{case_id} was restored, but not submitted before snapshot {backup.snapshot}"
    for case_id, case in cases.items():
        if case.accepted_before > backup.started:
            continue
        restored = restored_cases.get(case_id, CaseHistory([]))
        if not (record := restored.final_record):
            yield f"{case_id} was accepted before snapshot {backup.snapshot}, but is missing or pending"
            continue
        expected, digests = _collect_digests(case), _collect_digests(restored)
        names = {"table"}
        if case.final_before < backup.started:
            names |= {*expected, *(RESULT_FILES if case.is_published else ())}
            # Only the reply to a submission has warnings.
            if record | {"warnings": []} != (case.final_record or {}) | {"warnings": []}:
                yield f"{case_id} was restored as {record}, expected {case.final_record}"
        for name in sorted(names):
            if name not in digests and not (has_retention and restored.has_expired):
                yield f"{case_id}/{name} is missing from the restoration"
            elif name in digests and digests[name] != expected.get(name, digests[name]):
                yield f"{case_id}/{name} was restored with other bytes"


def _check_restored_latest(
    cases: dict[str, CaseHistory], restored_events: list[Event], backup: Backup
) -> Iterator[str]:
    published = [key for key, case in cases.items() if case.is_published and case.final_before < backup.started]
    # The restored cluster may have solved a case that was pending in the snapshot.
    for event in restored_events:
        if event.operation is Operation.READ_LATEST and event.status_code in (200, 404):
            if event.case_id < max(published, default=""):
                yield f"the restored latest is {event.case_id or None}, expected at least {max(published)}"
            elif event.case_id in published and not event.body["stale"]:
                yield f"the restored latest {event.case_id} is not stale"
