"""Batches and concurrent studies on a real cluster, with the loss of study coordinators."""

import csv
import io
from contextlib import suppress

import psutil
import pytest
from msgspec import json
from msgspec.structs import replace

from tdopf.api.errors import ConflictError, ExpiredError, InvalidRequestError, NotFoundError
from tdopf.client import Client
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.records import BatchRecord
from tdopf.cluster.catalog.study_keys import StudyName, format_batch_key
from tdopf.cluster.config.schema import Role
from tdopf.cluster.runtime.roles import STUDY_COORDINATOR_PREFIX
from testbed.cluster import wait_until
from testbed.service import (
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    publish_forecast,
    run_tdopf,
    wait_for_result,
)


def list_study_coordinators(cluster):
    processes = []
    for process in cluster.list_processes():
        with suppress(psutil.NoSuchProcess):
            processes += [process] if process.name().startswith(STUDY_COORDINATOR_PREFIX) else []
    return processes


def list_tables(count):
    return [encode_forecast(0.7 + index / 100) for index in range(count)]


def test_batch_and_single_studies_that_start_cold_give_identical_results(client, grid):
    tables = [encode_forecast(0.7), encode_forecast(0.9)]
    batch = client.wait_for_batch(client.submit_batch(grid, tables))
    for row, table in zip(client.get_batch_summary(grid, batch.batch_id), tables, strict=True):
        single = wait_for_result(client, client.submit_study(grid, table))
        assert row.objective == single.summary.objective
        assert client.get_result(grid, row.case_id).read_file("ders.parquet") == single.read_file("ders.parquet")


def test_batch_gives_the_results_of_single_studies_and_one_row_for_each_table(client, grid):
    latest = publish_forecast(client, grid, 0)
    tables = {
        "low": encode_forecast(0.7),
        "=high": encode_forecast(0.9),
        "infeasible": INFEASIBLE_FORECAST,
        "unknown feeder": b"feeder,element,scale\nnowhere,load.*,1\n",
        "unknown line": b"feeder,element,ampacity_scale\nradial,line.nowhere,1\n",
    }
    batch = client.wait_for_batch(client.submit_batch(grid, tables))
    assert (batch.status, batch.status_counts) == ("finished", {"published": 2, "failed": 3})
    rows = client.get_batch_summary(grid, batch.batch_id)
    assert [(row.index, row.label) for row in rows] == list(enumerate(tables))
    for row in rows[:2]:
        single = wait_for_result(client, client.submit_study(grid, tables[row.label]))
        result = client.get_result(grid, row.case_id)
        assert row.objective == pytest.approx(single.summary.objective, rel=1e-6)
        assert single.summary.warm_started and not result.summary.warm_started
    with pytest.raises(ExpiredError, match="not stored by its batch"):
        result.read_file("nodes.parquet")
    assert wait_for_result(client, client.replay_case(grid, rows[1].case_id)).read_file("nodes.parquet")
    assert rows[2].violation_count and "nowhere" in rows[3].reason and "nowhere" in rows[4].reason
    csv_rows = list(csv.DictReader(io.StringIO(client.read_batch_summary(grid, batch.batch_id).decode())))
    assert (csv_rows[1]["label"], float(csv_rows[1]["objective"])) == ("'=high", rows[1].objective)
    assert client.list_batches(grid) == [batch] == [client.cancel_batch(grid, batch.batch_id)]
    assert client.get_latest(grid).digest == latest.summary.digest

    publish_forecast(client, grid, 1, encode_forecast(0.5))
    replay = wait_for_result(client, client.replay_case(grid, rows[1].case_id))
    assert replay.summary.objective == rows[1].objective
    assert replay.read_file("ders.parquet") == result.read_file("ders.parquet")


def test_interrupted_upload_is_completed_and_contradictions_are_refused(client, http, grid):
    path, tables = f"/v1/grids/{grid}/batches/N-1", list_tables(2)
    assert http.put(path, json={"study_count": 2, "stores_nodes": True}).status_code == 202
    assert http.get(f"{path}/summary.csv").text.startswith("index,label,case_id,status,")
    assert http.put(f"{path}/studies/1", content=tables[1]).json()["case_id"] == "study-N-1.0001"
    assert http.put(f"{path}/studies/1", content=tables[0]).status_code == 409
    assert http.put(f"{path}/studies/2", content=tables[0]).status_code == 422
    batch = client.wait_for_batch(client.submit_batch(grid, tables, batch_id="N-1", stores_nodes=True))
    assert batch.status_counts == {"published": 2}
    assert client.get_result(grid, "study-N-1.0000").read_file("nodes.parquet")
    wait_until(lambda: client.get_progress(grid).phase == "finished")
    with pytest.raises(ConflictError, match="different batch N-1"):
        client.submit_batch(grid, tables[:1], batch_id="N-1")
    with pytest.raises(InvalidRequestError, match="study_count"):
        client.submit_batch(grid, [])
    with pytest.raises(NotFoundError, match="no batch other"):
        client.get_batch(grid, "other")


def test_no_study_is_lost_or_finished_twice_when_one_coordinator_dies_and_one_is_paused(cluster, client, grid):
    publish_forecast(client, grid, 0)
    batch = client.submit_batch(grid, list_tables(24))
    wait_until(lambda: client.get_batch(grid, batch.batch_id).status_counts.get("solving") == 2)
    killed, paused = list_study_coordinators(cluster)
    killed.kill()
    paused.suspend()
    try:
        publish_forecast(client, grid, 1, encode_forecast(0.9))
        assert client.wait_for_batch(batch).status_counts == {"published": 24}
        cases = client.list_cases(grid, studies=True)
    finally:
        paused.resume()
    client.wait_for_batch(client.submit_batch(grid, list_tables(4)))
    assert client.list_cases(grid, studies=True)[4:] == cases
    objectives = [case.objective for case in cases]
    assert objectives == sorted(set(objectives))


def test_cancellation_withdraws_running_and_queued_studies(cluster, client, grid):
    publish_forecast(client, grid, 0)
    workers = [name for name in cluster.get_node_names() if name.startswith("worker")]
    for name in workers:
        cluster.pause_node(name)
    try:
        batch = client.submit_batch(grid, list_tables(6))
        assert client.get_grid(grid).pending_case_count == 6
        batch = client.cancel_batch(grid, batch.batch_id)
    finally:
        for name in workers:
            cluster.resume_node(name)
    assert (batch.status, batch.status_counts) == ("cancelled", {"withdrawn": 6})
    wait_for_result(client, client.submit_study(grid, encode_forecast()))
    assert client.get_batch(grid, batch.batch_id) == batch
    assert client.get_grid(grid).pending_case_count == 0


def test_coordinators_release_withdrawn_studies_and_claim_again_without_a_reply_from_the_workers(cluster, client, grid):
    def list_claimed_batches():
        claims = cluster.run(lambda context: context.etcd.get_prefix(keys.STUDY_CLAIMS))
        return [StudyName.from_key(item.key).batch_id for item in claims.items]

    client.wait_for_batch(client.submit_batch(grid, list_tables(4)))
    workers = cluster.get_node_names(Role.WORKER)
    for name in workers:
        cluster.pause_node(name)
    try:
        client.submit_batch(grid, list_tables(2), batch_id="first")
        wait_until(lambda: "first" in list_claimed_batches())
        client.cancel_batch(grid, "first")
        second = client.submit_batch(grid, list_tables(2), batch_id="second")
        wait_until(lambda: list_claimed_batches() == ["second"] * 2)
    finally:
        for name in workers:
            cluster.resume_node(name)
    assert client.wait_for_batch(second).status_counts == {"published": 2}


def test_upload_outlasts_a_slow_priority_forecast(cluster, client, grid):
    workers = cluster.get_node_names(Role.WORKER)
    for name in workers:
        cluster.pause_node(name)
    try:
        forecast = client.submit_forecast(grid, encode_forecast(), format_interval(0), deadline=600)
        with Client(cluster.urls, cluster.tokens.admin) as default_client:
            batch = default_client.submit_batch(grid, list_tables(2))
        assert not client.get_case(grid, forecast.case_id).status.is_final
    finally:
        for name in workers:
            cluster.resume_node(name)
    assert client.wait_for_batch(batch).status_counts == {"published": 2}


def test_finished_batch_stays_finished_after_an_upload_past_its_deadline(cluster, client, grid):
    async def move_deadline_into_the_past(context):
        key = format_batch_key(grid, "b")
        record = json.decode((await context.etcd.get(key)).value, type=BatchRecord)
        await context.etcd.transact([], [create_record_put(key, replace(record, created_at=record.created_at - 1e6))])

    client.wait_for_batch(client.submit_batch(grid, list_tables(1), batch_id="b"))
    cluster.run(move_deadline_into_the_past)
    with pytest.raises(ConflictError, match="past its deadline"):
        client.submit_batch(grid, list_tables(1), batch_id="b")
    assert client.get_batch(grid, "b").status == "finished"


def test_command_solves_a_directory(cluster, grid, tmp_path):
    directory = tmp_path / "tables"
    directory.mkdir()
    assert "has no .csv" in run_tdopf("batch", "submit", grid, directory, cluster=cluster, expected_status=2)
    for name, table in {"a.CSV": encode_forecast(), "b.csv": INFEASIBLE_FORECAST, "notes.txt": b""}.items():
        (directory / name).write_bytes(table)
    output = run_tdopf("batch", "submit", grid, directory, "--id", "b", "--wait", cluster=cluster, expected_status=1)
    assert "1 published, 1 failed" in output and "a.CSV  study-b.0000  published" in output
