"""Each rule about requests accepts a correct synthetic history, and reports a violation that is planted in it."""

import dataclasses
import random

import pytest
from msgspec.structs import replace

from testbed.history.backups import Backup, check_restoration
from testbed.history.checker import collect_messages, iterate_request_checks
from testbed.history.events import RESULT_FILES, Event, Operation, Phase
from testbed.history.faults import MAJORITY_FAULTS, Scenario
from testbed.history.study_checks import iterate_study_checks

FIRST, SECOND, THIRD = (f"2025-01-01T00:{minute}:00Z" for minute in (10, 15, 20))


class HistoryBuilder:
    """Each request takes 1 ms of a simulated clock."""

    def __init__(self):
        self.events, self.time = [], 0.0
        self.add_event(Operation.ADD_GRID, 200)

    def add_event(self, operation, status_code, case_id="", **fields):
        self.time += 0.002
        self.events.append(Event(operation, self.time - 0.001, self.time, status_code, case_id, **fields))

    def add_record(self, operation, case_id, status, **fields):
        body = {"status": status, "deadline_seconds": 90.0, "received_at": case_id[:20], "latency_seconds": 1.0}
        self.add_event(operation, 200, case_id, body=body, **fields)

    def submit_case(self, case_id, **fields):
        self.add_record(Operation.SUBMIT, case_id, "queued", digest=case_id, **fields)

    def read_file(self, case_id, status_code=200, file_name="nodes.parquet", **fields):
        digest = f"{case_id}/{file_name}" if status_code == 200 else ""
        self.add_event(Operation.READ_FILE, status_code, case_id, file_name=file_name, digest=digest, **fields)

    def read_back_case(self, case_id, status="published"):
        self.add_record(Operation.READ_STATUS, case_id, status, phase=Phase.READ_BACK)
        self.add_event(Operation.READ_TABLE, 200, case_id, digest=case_id, phase=Phase.READ_BACK)
        for file_name in RESULT_FILES if status == "published" else ():
            self.read_file(case_id, file_name=file_name, phase=Phase.READ_BACK)

    def publish_case(self, case_id, **fields):
        self.submit_case(case_id, **fields)
        self.read_back_case(case_id)

    def rotate_token(self, token, overlap_seconds=0, status_code=204, scope="submit"):
        request = {"token": token, "overlap_seconds": overlap_seconds}
        self.add_event(Operation.ROTATE_TOKEN, status_code, scope=scope, request=request)

    def set_periods(self, result_seconds, nodes_seconds, status_code=200):
        request = {"result_retention_seconds": result_seconds, "nodes_retention_seconds": nodes_seconds}
        self.add_event(Operation.SET_POLICY, status_code, request=request)

    def delete_grid(self):
        self.add_event(Operation.DELETE_GRID, 204, phase=Phase.DELETION)

    def find_violated_rules(self):
        return set(collect_messages(iterate_request_checks(self.events)))


@pytest.fixture
def history():
    builder = HistoryBuilder()
    builder.publish_case(FIRST)
    builder.publish_case(SECOND)
    return builder


@pytest.mark.parametrize(("status_code", "expected"), [(401, set()), (503, set()), (200, {"tokens"})])
def test_revoked_token_reads_nothing(history, status_code, expected):
    history.rotate_token("new")
    history.read_file(FIRST, token="new", scope="submit")
    history.read_file(FIRST, status_code, token="old", scope="submit")
    assert history.find_violated_rules() == expected


@pytest.mark.parametrize(("status_code", "expected"), [(412, set()), (503, set()), (200, {"delayed_writes"})])
def test_write_with_an_outdated_etag_is_refused(history, status_code, expected):
    history.add_event(Operation.RESEND, status_code, etag='"old"')
    assert history.find_violated_rules() == expected


def test_rotated_token_is_revoked_by_the_next_rotation(history):
    history.rotate_token("second")
    history.rotate_token("third")
    history.read_file(FIRST, token="second", scope="submit")
    assert history.find_violated_rules() == {"tokens"}


@pytest.mark.parametrize("status_code", [200, 401])
def test_unanswered_revocation_may_have_taken_effect(history, status_code):
    history.rotate_token("new", status_code=None)
    history.read_file(FIRST, status_code, token="old", scope="submit")
    assert history.find_violated_rules() == set()


@pytest.mark.parametrize(
    ("token", "rotation"), [("new", {}), ("old", {"overlap_seconds": 86_400}), ("old", {"scope": "read"}), ("", {})]
)
def test_refusal_of_a_valid_token_is_reported(history, token, rotation):
    history.rotate_token("new", **rotation)
    history.read_file(FIRST, 401, token=token, scope="submit")
    assert history.find_violated_rules() == {"tokens"}


def test_submission_with_a_revoked_token_changes_nothing(history):
    history.rotate_token("new")
    history.add_event(Operation.SUBMIT, 503, THIRD, digest=THIRD, token="old", scope="submit")
    assert history.find_violated_rules() == set()
    history.read_back_case(THIRD)
    assert "tokens" in history.find_violated_rules()


@pytest.mark.parametrize(("token", "expected"), [("new", set()), ("old", {"withdrawals"})])
def test_only_a_request_with_a_valid_token_withdraws_a_case(history, token, expected):
    history.rotate_token("new")
    history.submit_case(THIRD)
    history.add_event(Operation.WITHDRAW, None, THIRD, token=token, scope="submit")
    history.read_back_case(THIRD, "withdrawn")
    assert history.find_violated_rules() == expected


def test_withdrawal_that_leaves_a_case_pending_is_reported(history):
    history.submit_case(THIRD)
    history.add_record(Operation.WITHDRAW, THIRD, "solving")
    history.read_back_case(THIRD, "failed")
    assert history.find_violated_rules() == {"withdrawals"}


@pytest.mark.parametrize(("is_corrected", "expected"), [(True, set()), (False, {"withdrawals"})])
def test_withdrawal_is_refused_only_if_published_or_corrected(history, is_corrected, expected):
    history.add_event(Operation.WITHDRAW, 409, SECOND)
    history.submit_case(THIRD)
    history.read_back_case(THIRD, "failed")
    if is_corrected:
        history.publish_case(f"{THIRD}-r1")
    history.add_event(Operation.WITHDRAW, 409, THIRD)
    assert history.find_violated_rules() == expected


@pytest.mark.parametrize(("revision", "expected"), [(1, set()), (2, {"conflicts"})])
def test_correction_follows_the_previous_revision(history, revision, expected):
    history.publish_case(f"{SECOND}-r{revision}")
    assert history.find_violated_rules() == expected


@pytest.mark.parametrize(("digest", "expected"), [("other", set()), (SECOND, {"conflicts"})])
def test_repeated_submission_is_not_refused(history, digest, expected):
    history.add_event(Operation.SUBMIT, 409, SECOND, digest=digest)
    assert history.find_violated_rules() == expected


@pytest.mark.parametrize(("is_withdrawn", "expected"), [(False, set()), (True, {"conflicts"})])
def test_withdrawn_case_blocks_no_earlier_time(history, is_withdrawn, expected):
    newer_id = "2025-01-01T01:00:00Z"
    history.submit_case(newer_id)
    history.read_back_case(newer_id, "failed")
    if is_withdrawn:
        history.add_record(Operation.WITHDRAW, newer_id, "failed")
    history.add_event(Operation.SUBMIT, 409, THIRD, digest=THIRD)
    assert history.find_violated_rules() == expected


@pytest.mark.parametrize("is_added_again", [False, True])
def test_case_of_a_deleted_grid_is_not_served(history, is_added_again):
    history.delete_grid()
    if is_added_again:
        history.add_event(Operation.ADD_GRID, 200)
        history.add_event(Operation.READ_LATEST, 404)
        history.publish_case(FIRST)
    history.read_file(SECOND, 404)
    assert history.find_violated_rules() == set()
    history.read_file(SECOND)
    assert "deletion" in history.find_violated_rules()


@pytest.mark.parametrize(
    ("operation", "status_code", "case_id", "expected"),
    [
        (Operation.SUBMIT, 404, SECOND, "addition"),
        (Operation.SUBMIT, 409, SECOND, "conflicts"),
        (Operation.READ_STATUS, 404, FIRST, "durability"),
    ],
)
def test_earlier_grid_does_not_affect_the_next_one(history, operation, status_code, case_id, expected):
    history.delete_grid()
    history.add_event(Operation.ADD_GRID, 200)
    history.publish_case(FIRST)
    history.add_event(operation, status_code, case_id)
    assert history.find_violated_rules() == {expected}


@pytest.mark.parametrize(
    ("periods", "age", "case_id", "file_name", "status_code", "is_violation"),
    [
        ((None, None), 100, FIRST, "nodes.parquet", 410, True),
        ((60, 20), 10, FIRST, "nodes.parquet", 200, False),
        ((60, 20), 10, FIRST, "nodes.parquet", 410, True),
        ((60, 20), 30, FIRST, "nodes.parquet", 410, False),
        ((60, 20), 30, FIRST, "nodes.parquet", 200, True),
        ((60, 20), 30, FIRST, "ders.parquet", 200, False),
        ((60, 20), 30, FIRST, "ders.parquet", 410, True),
        ((60, None), 70, FIRST, "nodes.parquet", 410, False),
        ((60, None), 70, FIRST, "ders.parquet", 200, True),
        ((60, 20), 70, SECOND, "ders.parquet", 200, False),
        ((60, 20), 70, SECOND, "ders.parquet", 410, True),
    ],
)
def test_file_expires_at_its_period(history, periods, age, case_id, file_name, status_code, is_violation):
    history.set_periods(*periods)
    history.time += age
    history.read_file(case_id, status_code, file_name)
    assert history.find_violated_rules() == ({"retention"} if is_violation else set())


@pytest.mark.parametrize(("removal_age", "expected"), [(30, set()), (10, {"retention"})])
def test_removed_period_expires_nothing_further(history, removal_age, expected):
    history.set_periods(20, None)
    history.time += removal_age
    history.set_periods(None, None)
    history.time += 100
    history.read_file(FIRST, 410)
    assert history.find_violated_rules() == expected


def test_result_that_was_latest_until_the_period_was_removed_does_not_expire(history):
    history.set_periods(20, None)
    history.time += 30
    history.set_periods(None, None)
    history.publish_case(THIRD)
    history.read_file(SECOND, 410)
    assert history.find_violated_rules() == {"retention"}


def test_status_never_expires(history):
    history.set_periods(20, None)
    history.time += 30
    history.add_event(Operation.READ_STATUS, 410, FIRST)
    assert history.find_violated_rules() == {"retention"}


def is_restored_file(event):
    return (event.case_id, event.file_name) == (FIRST, "ders.parquet")


def is_restored_status(event):
    return (event.case_id, event.operation) == (FIRST, Operation.READ_STATUS)


def is_restored_latest(event):
    return event.operation is Operation.READ_LATEST


@pytest.mark.parametrize(
    ("is_selected", "changes", "expected"),
    [
        (is_restored_file, {"digest": "other"}, "other bytes"),
        (is_restored_file, {"status_code": 503}, "missing from the restoration"),
        (is_restored_file, {"status_code": 410}, "missing from the restoration"),
        (is_restored_file, {"case_id": THIRD}, "not submitted before"),
        (is_restored_status, {"status_code": 404}, "missing or pending"),
        (is_restored_status, {"body": {"status": "failed", "deadline_seconds": 90.0}}, "was restored as"),
        (is_restored_latest, {"case_id": FIRST}, "expected at least"),
        (is_restored_latest, {"body": {"stale": False}}, "not stale"),
    ],
)
def test_restoration_that_differs_is_reported(history, is_selected, changes, expected):
    backup = Backup(1, history.time + 1, history.time + 2)
    history.time += 3
    history.publish_case(THIRD)
    restored = HistoryBuilder()
    restored.read_back_case(FIRST)
    restored.read_back_case(SECOND)
    restored.add_event(Operation.READ_LATEST, 200, SECOND, body={"stale": True})
    assert list(check_restoration(history.events, restored.events, backup)) == []

    corrupted = [replace(event, **changes) if is_selected(event) else event for event in restored.events]
    assert any(expected in message for message in check_restoration(history.events, corrupted, backup))


def add_batch_reply(builder, status, status_counts, operation=Operation.READ_BATCH):
    body = {"status": status, "status_counts": status_counts, "study_count": 2}
    builder.add_event(operation, 200, batch_id="b", body=body)


def build_batch_history(second_digest="other"):
    builder = HistoryBuilder()
    add_batch_reply(builder, "running", {}, Operation.CREATE_BATCH)
    builder.publish_case("study-b.0000")
    builder.publish_case("study-b.0001")
    for event in builder.events:
        event.digest = second_digest if event.digest == "study-b.0001" else event.digest
    return builder


def find_violated_study_rules(builder):
    return set(collect_messages(iterate_study_checks(builder.events)))


@pytest.mark.parametrize(
    ("replies", "is_violation"),
    [
        ([("finished", {"published": 2})], False),
        ([("finished", {"published": 1, "failed": 1})], True),
        ([("cancelled", {"published": 2})], True),
        ([("finished", {"published": 2}), ("running", {"published": 2})], True),
        ([("finished", {"published": 2}), ("cancelled", {"published": 2}, Operation.CANCEL_BATCH)], True),
    ],
)
def test_batch_ends_once_with_the_statuses_of_its_studies(replies, is_violation):
    builder = build_batch_history()
    for reply in replies:
        add_batch_reply(builder, *reply)
    assert find_violated_study_rules(builder) == ({"batch_status"} if is_violation else set())


def test_acknowledged_batch_exists():
    builder = build_batch_history()
    builder.add_event(Operation.READ_BATCH, 404, batch_id="b")
    assert find_violated_study_rules(builder) == {"batch_status"}


def test_cancelled_batch_accepts_no_study():
    builder = HistoryBuilder()
    add_batch_reply(builder, "cancelled", {"published": 1}, Operation.CANCEL_BATCH)
    builder.publish_case("study-b.0000")
    assert find_violated_study_rules(builder) == {"batch_status"}


def test_equal_tables_of_a_batch_give_equal_results():
    assert find_violated_study_rules(build_batch_history(second_digest="study-b.0000")) == {"batch_results"}


@pytest.mark.parametrize("scenario", [Scenario(), Scenario(host_count=5, has_sites=True)])
def test_parts_of_a_campaign_inject_each_fault_after_an_erasure_and_each_has_an_outage(scenario):
    parts = [dataclasses.replace(scenario, part_index=index, part_count=2) for index in range(2)]
    first, second = ([name for name, _ in part.order_faults(random.Random(1))] for part in parts)
    assert first[0] == second[0] and first[0].startswith("erase_")
    assert sorted(first + second[1:]) == sorted(scenario.select_faults())
    assert all(MAJORITY_FAULTS.keys() & names for names in (first, second))


OPERATOR = {"token": "secret", "scope": "north", "feeder": "f1"}


@pytest.fixture
def operator_history(history):
    request = {"tokens": [{"name": "north", "token": "secret", "feeders": ["f1"]}]}
    history.add_event(Operation.CREATE_TOKEN, 204, request=request)
    return history


def read_setpoints(history, status_code, case_id=SECOND, contribution=None, **fields):
    body = {"feeder": "f1", "stale": False, "contribution": contribution}
    case_id = case_id if status_code in (200, 304) else ""
    history.add_event(Operation.READ_SETPOINTS, status_code, case_id, body=body, **OPERATOR | fields)


@pytest.mark.parametrize(
    ("revoked_name", "status_code", "expected"),
    [("north", 401, set()), ("north", 200, {"tokens"}), ("south", 200, set()), ("south", 401, {"tokens"})],
)
def test_revocation_ends_only_its_named_token(operator_history, revoked_name, status_code, expected):
    operator_history.add_event(Operation.REVOKE_TOKEN, 204, scope=revoked_name)
    read_setpoints(operator_history, status_code)
    assert operator_history.find_violated_rules() == expected


@pytest.mark.parametrize(
    ("feeder", "status_code", "is_violation"), [("f2", 403, False), ("f2", 200, True), ("f1", 403, True)]
)
def test_operator_reads_only_its_own_feeder(operator_history, feeder, status_code, is_violation):
    read_setpoints(operator_history, status_code, feeder=feeder)
    assert operator_history.find_violated_rules() == ({"isolation"} if is_violation else set())


@pytest.mark.parametrize("status_code", [200, 304])
def test_operator_reads_no_outdated_setpoints(operator_history, status_code):
    read_setpoints(operator_history, status_code, FIRST)
    assert operator_history.find_violated_rules() == {"latest_order"}


@pytest.mark.parametrize(
    ("status_code", "status", "is_violation"),
    [(202, "merged", False), (202, None, True), (202, "excluded", True), (503, None, False), (403, "merged", True)],
)
def test_acknowledged_rows_are_merged(operator_history, status_code, status, is_violation):
    operator_history.add_event(
        Operation.CONTRIBUTE, status_code, forecast_time=THIRD, expected_status="merged", **OPERATOR
    )
    operator_history.publish_case(THIRD)
    read_setpoints(operator_history, 200, THIRD, status)
    assert ("contributions" in operator_history.find_violated_rules()) == is_violation
