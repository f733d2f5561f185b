"""Replies about contributions and corrections state what the case really has."""

import io
import uuid

import pyarrow.parquet as pq
import pytest

from tdopf.api.errors import InvalidRequestError, NotFoundError
from tdopf.client import Client
from testbed.service import (
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    open_http,
    publish_forecast,
    run_forecast,
    run_tdopf,
    wait_for_result,
)

ROWS = b"feeder,element,scale\nradial,load.*,0.5\n"
OTHER_ROWS = b"feeder,element,scale\nregulators,load.*,0.5\n"


def list_entries(client, grid, case_id="latest"):
    return [(each.feeder, each.status, each.reason) for each in client.list_contributions(grid, case_id).contributions]


def test_token_without_read_learns_no_cause_of_a_failure(cluster, client, grid):
    publish_forecast(client, grid, 0)
    run_forecast(client, grid, 1, INFEASIBLE_FORECAST)
    assert "radial" in client.list_contributions(grid, "latest").stale_reason
    with open_http(cluster, client.create_token(grid, ["contribute"], grids=[grid])) as http:
        response = http.get(f"/v1/grids/{grid}/contributions/latest")
        assert response.json()["stale"] and "radial" not in response.text + response.headers["Tdopf-Stale-Reason"]
        assert 429 in [http.delete(f"/v1/requests/{uuid.uuid4().hex}").status_code for _ in range(100)]


def test_repeated_request_reports_its_first_attempt(client, http, grid):
    def send_rows(request_id):
        path = f"/v1/grids/{grid}/contributions/{format_interval(0)}"
        response = http.put(path, content=ROWS, headers={"If-Match": etag, "Tdopf-Request-Id": request_id})
        return response.json()["contributions"][0]["status"] if response.is_success else response.status_code

    etag = http.get(f"/v1/grids/{grid}/contributions/etag").headers["ETag"]
    assert [send_rows(each) for each in (grid, grid, f"{grid}-other")] == ["pending", "pending", 412]
    for index in range(2):
        publish_forecast(client, grid, index)
        assert send_rows(grid) == "merged"
    assert list_entries(client, grid, format_interval(0)) == [("radial", "merged", None)]


def test_unchanged_correction_is_solved_whenever_the_contributions_have_changed(client, grid):
    def correct_forecast():
        case = wait_for_result(client, client.correct_forecast(grid, encode_forecast(), format_interval(0))).case
        return case.revision, case.contribution_count

    publish_forecast(client, grid, 0)
    client.contribute_rows(grid, ROWS, format_interval(0))
    assert correct_forecast() == (1, 1)
    client.contribute_rows(grid, OTHER_ROWS, format_interval(0))
    assert correct_forecast() == (2, 2)
    assert client.contribute_rows(grid, ROWS, format_interval(0)).contributions[0].status == "merged"
    assert correct_forecast() == (2, 2)
    client.withdraw_contribution(grid, "radial", format_interval(0))
    assert correct_forecast() == (3, 1)
    client.contribute_rows(grid, ROWS, format_interval(0))
    publish_forecast(client, grid, 1)
    assert correct_forecast() == (3, 1)


def test_regions_invalid_cell_is_refused_although_a_contribution_replaces_it(client, grid):
    client.contribute_rows(grid, ROWS, format_interval(0))
    with pytest.raises(InvalidRequestError, match="scale is -1"):
        client.submit_forecast(grid, ROWS.replace(b"0.5", b"-1"), format_interval(0))


def test_result_keeps_the_warnings_about_the_regions_table(client, grid):
    client.contribute_rows(grid, ROWS, format_interval(0))
    case = client.submit_forecast(grid, b"element,scale,comment\nbus.*,0.9,calm\n", format_interval(0))
    expected = ("forecast: unknown columns are ignored: ['comment']",)
    assert (case.warnings, wait_for_result(client, case).summary.warnings) == (expected, expected)


def test_rows_with_an_offset_that_the_forecast_lacks_are_reported(client, grid):
    rows = (
        b"offset_minutes,feeder,element,scale\n10,radial,load.*,0.5\n10,regulators,load.*,0.5\n,regulators,load.*,0.9\n"
    )
    client.contribute_rows(grid, rows, format_interval(0))
    publish_forecast(client, grid, 0)
    assert list_entries(client, grid) == [
        ("radial", "excluded", "the forecast has no offset_minutes of these rows"),
        ("regulators", "merged", "1 of these rows are ignored, because the forecast lacks their offset_minutes"),
    ]


@pytest.mark.parametrize("fraction", ["250", "250123"])
def test_fractional_times_are_compared_exactly(client, http, grid, fraction):
    time, earlier_time = f"2025-06-21T10:00:00.{fraction}Z", "2025-06-21T10:00:00Z"
    wait_for_result(client, client.submit_forecast(grid, encode_forecast(), time))
    wait_for_result(client, client.correct_forecast(grid, encode_forecast(), time))
    assert client.contribute_rows(grid, ROWS, time).contributions[0].status == "late"
    assert client.list_contributions(grid, time).needs_correction
    assert http.put(f"/v1/grids/{grid}/contributions/{earlier_time}", content=ROWS).status_code == 409
    assert [len(client.get_series(grid, "bus.1", earlier_time, end).rows) for end in (earlier_time, time)] == [0, 1]


def test_eviction_of_pending_rows_is_reported(client, grid):
    replies = [client.contribute_rows(grid, ROWS, format_interval(index)) for index in range(13)]
    assert [len(reply.warnings) for reply in replies] == [0] * 12 + [1]
    assert format_interval(0) in replies[-1].warnings[0]


@pytest.mark.parametrize(("overlap_seconds", "expected"), [(3600, "merged"), (0, "excluded")])
def test_rows_end_with_the_clusters_token_that_sent_them(cluster, client, grid, overlap_seconds, expected):
    with Client(cluster.urls, client.rotate_token("submit"), timeout=60) as sender:
        sender.contribute_rows(grid, ROWS, format_interval(0))
    with Client(cluster.urls, client.rotate_token("submit", overlap_seconds=overlap_seconds), timeout=60) as sender:
        sender.contribute_rows(grid, OTHER_ROWS, format_interval(0))
    publish_forecast(client, grid, 0)
    assert [status for _, status, _ in list_entries(client, grid)] == [expected, "merged"]


def test_exports_of_a_bare_time_follow_corrections(cluster, client, grid, tmp_path):
    def export_file(kind, time):
        output = run_tdopf("export", kind, grid, "--time", time, "--output", tmp_path / "file", cluster=cluster)
        return output, (tmp_path / "file").read_bytes()

    run_forecast(client, grid, 0, INFEASIBLE_FORECAST)
    wait_for_result(client, client.correct_forecast(grid, encode_forecast(), format_interval(0)))
    output, table = export_file("forecast", format_interval(0))
    assert table == encode_forecast() and f"{format_interval(0)}-r1" in output
    assert len(pq.read_table(io.BytesIO(export_file("violations", format_interval(0))[1]))) == 0
    assert len(pq.read_table(io.BytesIO(export_file("violations", f"{format_interval(0)}-r0")[1]))) > 0


def test_stale_result_is_marked_for_a_case_a_link_and_a_feeder_token(cluster, client, grid, tmp_path):
    publish_forecast(client, grid, 0)
    run_forecast(client, grid, 1, INFEASIBLE_FORECAST)
    result = client.get_result(grid, client.get_case(grid, "latest"))
    assert result.stale
    (tmp_path / "link").symlink_to(tmp_path / "target")
    run_tdopf("export", "forecast", grid, "--output", tmp_path / "link", cluster=cluster)
    assert (tmp_path / "link.stale.json").exists()
    token = client.create_token(grid, ["read"], grids=[grid], feeders=["radial"])
    run_tdopf("export", "opendss", grid, "--feeder", "radial", "--output", tmp_path, "--token", token, cluster=cluster)
    assert (tmp_path / "stale-opendss.json").exists()
    assert (tmp_path / "radial.dss").read_text().splitlines()[1:] == result.export_opendss("radial").splitlines()[1:]
    assert (tmp_path / "radial.dss").read_text().startswith("! stale: true")


def test_etags_tell_equal_corrections_and_repeated_case_ids_apart(client, http, grid, tmp_path):
    def get_status(path, etag):
        return http.get(f"/v1/grids/{grid}/{path}", headers={"If-None-Match": etag}).status_code

    first = publish_forecast(client, grid, 0)
    setpoints = client.get_feeder_setpoints(grid, "radial")
    client.delete_grid(grid)
    client.add_grid(tmp_path / "grid")
    publish_forecast(client, grid, 0, encode_forecast(0.9))
    assert client.wait_for_feeder_setpoints(grid, "radial", setpoints, timeout=0).p_mw < setpoints.p_mw
    with pytest.raises(NotFoundError, match="deleted"):
        client.get_result(grid, first.case)

    wait_for_result(client, client.correct_forecast(grid, encode_forecast(0.9), format_interval(0)))
    etag = http.get(f"/v1/grids/{grid}/latest").headers["ETag"]
    equal_result_etag, earlier_release_etag = etag.replace('_1"', '_0"'), etag.replace('_1"', '"')
    assert [get_status("latest", each) for each in (etag, equal_result_etag, earlier_release_etag)] == [304, 200, 304]
    assert client.wait_for_latest(grid, client.get_latest(grid), timeout=0) is None
