"""The guarantees to a distribution operator. Each check yields one message per violation."""

from collections.abc import Iterator

import pyarrow.parquet as pq

from testbed.history.client_checks import CaseHistory
from testbed.history.events import Event, History, Operation, split_case_id


def _select_setpoint_reads(events: list[Event]) -> list[Event]:
    return [event for event in events if event.operation is Operation.READ_SETPOINTS]


def check_isolation(events: list[Event]) -> Iterator[str]:
    """A token is refused for every feeder but its own, and for no other reason. A reply is of the feeder requested."""
    creations = (event for event in events if event.operation is Operation.CREATE_TOKEN)
    feeders = {each["token"]: each["feeders"] for event in creations for each in event.request["tokens"]}
    for event in events:
        is_permitted = event.token not in feeders or event.feeder in feeders[event.token]
        if event.status_code == 403 if is_permitted else event.status_code not in (None, 401, 403, 429, 503):
            yield f"{event.url} gave {event.status_code} for {event.operation} of {event.feeder!r} at {event.started}"
    for event in _select_setpoint_reads(events):
        if event.is_success and event.body["feeder"] != event.feeder:
            yield f"{event.url} returned feeder {event.body['feeder']!r} for {event.feeder!r} at {event.started}"


def check_contributions(events: list[Event], cases: dict[str, CaseHistory]) -> Iterator[str]:
    """Rows that were acknowledged before the forecast's submission have their expected status. Others have none."""
    contributions: dict[tuple[str, str], list[Event]] = {}
    for event in events:
        if event.operation is Operation.CONTRIBUTE and event.status_code not in (401, 403):
            contributions.setdefault((event.forecast_time, event.feeder), []).append(event)
    for read in _select_setpoint_reads(events):
        if read.is_success:
            sent, submitted_after = (
                contributions.get((split_case_id(read.case_id)[0], read.feeder), []),
                cases[read.case_id].submitted_after,
            )
            is_certain = any(each.is_success and each.ended < submitted_after for each in sent)
            expected = {each.expected_status for each in sent} | (set() if is_certain else {None})
            if (status := read.body["contribution"]) not in expected:
                yield f"the rows of {read.feeder} are {status} in {read.case_id}; expected one of {expected}"


def check_setpoints(cases: dict[str, CaseHistory], history: History) -> Iterator[str]:
    """An operator reads the setpoints that the verified result has."""
    for case_id, case in cases.items():
        for digest in {event.digest for event in case.successes if event.file_name == "ders.parquet"}:
            rows = pq.read_table(history.get_blob_path(digest)).to_pylist()
            for read in case.select_successes(Operation.READ_SETPOINTS):
                own_rows = [row for row in rows if row["feeder"] == read.feeder]
                actual, expected = (
                    [(der["element"], der["p_kw"], der["q_kvar"]) for der in ders]
                    for ders in (read.body["ders"], own_rows)
                )
                if actual != expected:
                    yield f"{read.url} returned setpoints for {read.feeder} that {case_id} does not have"
