"""The checker reports bugs planted in a real cluster, and each kind of corruption of a real history."""

import shutil
import time

import pytest
from msgspec.structs import replace

from tdopf.cluster.config.schema import Role
from testbed.cluster import start_cluster
from testbed.history.checker import find_violations
from testbed.history.events import History, Operation
from testbed.history.local_audit import LocalAudit
from testbed.history.planted_bugs import plant_bugs
from testbed.history.recorder import INFEASIBLE_TABLE
from testbed.patching import activate_switch, patch_nodes


@pytest.fixture(scope="module")
def switch_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switches")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, switch_directory):
    with patch_nodes(switch_directory, plant_bugs), start_cluster(tmp_path_factory.mktemp("planted")) as running:
        yield running


@pytest.fixture
def audit(cluster, tmp_path):
    return LocalAudit(cluster, tmp_path).prepare_grid()


@pytest.mark.parametrize("bug", ["stale_reply", "old_linearization"])
def test_planted_stale_reply_is_reported(audit, switch_directory, bug):
    with activate_switch(switch_directory, bug):
        audit.solve_table(audit.tables[0])
    audit.record_read_back()
    assert "tags" in audit.find_violations()


def test_planted_latest_cache_is_reported(audit, switch_directory):
    first_url, second_url = audit.urls
    with activate_switch(switch_directory, "cached_latest"):
        audit.retry_request(Operation.READ_LATEST, urls=[first_url])
        audit.solve_table(audit.tables[0])
        for url in (second_url, first_url):
            audit.retry_request(Operation.READ_LATEST, urls=[url])
    audit.record_read_back()
    assert set(audit.find_violations()) == {"latest_order"}


def test_planted_acknowledgement_before_majority_fsync_is_reported(audit, cluster, switch_directory):
    stopped_names = cluster.get_node_names(Role.STORAGE)[1:]
    for name in stopped_names:
        cluster.stop_node(name)
    outage_start = time.time()
    refusal = audit.send_request(audit.urls[0], Operation.SUBMIT, audit.allocate_case_id(), table=INFEASIBLE_TABLE)
    with activate_switch(switch_directory, "minority_acknowledgement"):
        case_id = audit.solve_table(audit.tables[0]).case_id
    outage = (outage_start, time.time())
    for name in stopped_names:
        cluster.start_node(name, wait=False)
    cluster.wait_until_ready()
    audit.record_read_back()

    violations = audit.find_violations([outage])
    assert not refusal.is_success
    assert set(violations) == {"majority"}
    assert all(message.startswith(case_id) for message in violations["majority"])


def test_changed_file_that_is_read_only_once_is_reported(audit, tmp_path):
    case_id = audit.solve_table(audit.tables[0]).case_id
    audit.record_read_back()
    events = audit.history.read_events()
    reads = {(event.case_id, event.file_name): event for event in events}
    other_id = sorted(audit.published_ids)[-2]
    for file_name in ("summary.json", "buses.parquet", "generators.parquet", "boundaries.parquet", "nodes.parquet"):
        history = History(tmp_path / file_name)
        shutil.copytree(audit.history.directory / "blobs", history.directory / "blobs", dirs_exist_ok=True)
        for event in events:
            is_changed = event is reads[case_id, file_name]
            history.append_event(replace(event, digest=reads[other_id, file_name].digest) if is_changed else event)
        violations = find_violations(history, audit.grid, audit.read_rounds())
        assert "verification" in violations and "durability" not in violations, file_name


def test_each_corruption_of_a_correct_history_is_reported(audit, tmp_path):
    corrected_id = audit.solve_table(audit.tables[1]).case_id
    published_id = audit.solve_table(audit.tables[0], is_correction=True).case_id
    by_time = audit.retry_request(Operation.READ_BY_TIME, corrected_id)
    assert by_time.case_id == published_id == f"{corrected_id}-r1"
    failed_id = audit.solve_table(INFEASIBLE_TABLE).case_id
    audit.record_read_back()
    assert audit.find_violations() == {}

    events = audit.history.read_events()
    newest = {(event.case_id, event.file_name or event.operation): event for event in events}
    older_id = sorted(audit.published_ids)[-2]
    latest, info = newest[published_id, Operation.READ_LATEST], newest[published_id, Operation.READ_INFO]
    failure = newest[failed_id, Operation.READ_STATUS]
    older_file = replace(newest[older_id, "ders.parquet"], case_id=published_id)
    summary = info.body["summary"] | {"objective": latest.body["objective"] * (1 + 3e-6)}
    corruptions = [
        ("acceptance", replace(newest[failed_id, Operation.READ_TABLE], case_id=published_id)),
        ("durability", replace(failure, status_code=404)),
        ("durability", older_file),
        ("verification", older_file),
        ("final_status", replace(failure, body=failure.body | {"status": "published"})),
        ("final_status", replace(failure, body=failure.body | {"status": "solving"})),
        ("deadlines", replace(failure, body=failure.body | {"status": "solving"})),
        ("latest_order", replace(latest, case_id=older_id)),
        ("latest_order", replace(latest, case_id="", status_code=404)),
        ("revision_order", replace(by_time, case_id=corrected_id)),
        ("final_status", replace(newest[published_id, Operation.READ_STATUS], operation=Operation.WITHDRAW)),
        ("stale_flag", replace(latest, body=latest.body | {"stale": False})),
        ("status_codes", replace(failure, status_code=500)),
        ("summaries", replace(latest, body=latest.body | summary)),
        ("objective", replace(info, body=info.body | {"summary": summary})),
    ]
    for index, (expected_check, event) in enumerate(corruptions):
        history = History(shutil.copytree(audit.history.directory, tmp_path / f"corrupted-{index}"))
        started = time.time() + (1000 if expected_check == "deadlines" else 0)
        history.append_event(replace(event, started=started, ended=started + 1))
        assert expected_check in find_violations(history, audit.grid, audit.read_rounds()), event
