"""The guarantees about the contents of published results, and about the replies that produced them."""

import json
import tempfile
from collections import defaultdict
from pathlib import Path

from tdopf.local.verify import verify_result_directory
from tdopf.model.errors import InputError
from testbed.history.events import RESULT_FILES, Operation, Phase, split_case_id

OBJECTIVE_TOLERANCE = 1e-6


def collect_result_infos(cases):
    return {key: event.body for key, case in cases.items() for event in case.select_successes(Operation.READ_INFO)}


def _list_file_names(case):
    infos = case.select_successes(Operation.READ_INFO)
    return infos[0].body["file_sizes"] if infos else [*RESULT_FILES, "initial_state.parquet"]


def check_verification(cases, history, grid):
    """Each downloaded result passes ``tdopf verify`` against the submitted table. Its digest covers all its files."""
    for case_id, case in cases.items():
        tables = case.select_successes(Operation.READ_MERGED_TABLE) or case.select_successes(Operation.READ_TABLE)
        was_read_whole = {event.file_name for event in case.successes} >= set(_list_file_names(case))
        if not case.is_published or not tables or (case.has_expired and not was_read_whole):
            continue
        files = {event.file_name: event.digest for event in case.select_successes(Operation.READ_FILE)}
        with tempfile.TemporaryDirectory() as directory:
            for file_name, digest in files.items():
                Path(directory, file_name).symlink_to(history.get_blob_path(digest).resolve())
            try:
                report = verify_result_directory(grid, Path(directory), history.get_blob_path(tables[0].digest))
            except InputError as error:
                yield f"{case_id}: {error}"
            else:
                yield from (f"{case_id}: {problem}" for problem in [*report.violations[:3], *report.warnings])


def check_summaries(cases, history):
    """``latest``, the result's information and ``summary.json`` give the same summary, which names its own case."""
    for case_id, case in cases.items():
        summaries = [event.body for event in case.select_successes(Operation.READ_LATEST)]
        summaries += [event.body["summary"] for event in case.select_successes(Operation.READ_INFO)]
        for digest in {event.digest for event in case.successes if event.file_name == "summary.json"}:
            stored = json.loads(history.get_blob_path(digest).read_bytes())
            fields = {name for summary in summaries for name in stored if summary.get(name) != stored[name]}
            if fields or stored["forecast_time"] != split_case_id(case_id)[0]:
                yield f"{case_id}: summary.json is of {stored['forecast_time']}; responses differ in {sorted(fields)}"


def compute_objective_errors(cases, reference_cases):
    """Return each result's relative distance from the fault-free objective of the same table."""
    summaries = {case_id: info["summary"] for case_id, info in collect_result_infos(cases).items()}
    expected = {
        info["summary"]["forecast_digest"]: info["summary"]["objective"]
        for case_id, info in collect_result_infos(reference_cases).items()
        if any(event.phase is Phase.REFERENCE for event in reference_cases[case_id].submissions)
    }
    return {
        case_id: abs(summary["objective"] / expected.get(summary["forecast_digest"], float("inf")) - 1)
        for case_id, summary in summaries.items()
    }


def check_objectives(cases, reference_cases):
    for case_id, error in compute_objective_errors(cases, reference_cases).items():
        if not error <= OBJECTIVE_TOLERANCE:
            yield f"the objective of {case_id} differs from the fault-free one by {error:.2e}"


def read_audit_rounds(paths, grid_name):
    """Return the grid's rounds. The log is not fsynced, so a line that a power loss truncated is skipped."""
    rounds = []
    for path in paths:
        for line in path.read_bytes().splitlines():
            try:
                rounds.append(json.loads(line.strip(b"\0")))
            except ValueError:
                continue
    return [entry for entry in rounds if entry["tag"]["grid"] == grid_name]


def check_tags(cases, rounds):
    """Each completed round used one reply per feeder with its own tag and computed at the tag's barrier, and each
    result has its rounds in the log."""
    attempts = defaultdict(dict)
    for entry in rounds:
        tag = entry["tag"]
        if entry["seconds"] is not None and entry["used"] != [{"tag": tag, "feeder_count": entry["feeder_count"]}]:
            yield f"the round {tag} of {entry['feeder_count']} feeders used {entry['used']}"
        expected = [{"barrier": tag["barrier"], "feeder_count": entry["feeder_count"]}]
        if (
            entry["seconds"] is not None
            and entry["operation"] in ("START", "ADVANCE")
            and entry["linearized"] != expected
        ):
            yield f"the round {tag} used replies that were computed at {entry['linearized']}"
        attempt = attempts[tag["case_id"], tag["epoch"], tag["attempt"]]
        if attempt.setdefault(tag["round_number"], entry)["tag"] != tag:
            yield f"the round {tag} shares its number with another round"
    for case_id, info in collect_result_infos(cases).items():
        attempt = attempts[case_id, info["counters"]["epoch"], info["counters"]["attempt"]]
        operations = {entry["operation"] for entry in attempt.values() if entry["seconds"] is not None}
        if not {"START", "FINALIZE"} <= operations or len(attempt) != max(attempt) - min(attempt) + 1:
            yield f"the audit logs have only the rounds {sorted(attempt)} of the attempt that published {case_id}"
