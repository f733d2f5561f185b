"""A distribution operator's loop: its rows reach the forecast, never cost the interval, and it reads its setpoints."""

import io
import re
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import httpx
import numpy as np
import pyarrow.parquet as pq
import pytest

from tdopf.api.errors import AccessDeniedError, ConflictError, InvalidRequestError, NotFoundError, ServiceError
from tdopf.client import Client
from tdopf.cluster.collection.collector import collect_garbage
from testbed.service import (
    FEEDER_ROWS,
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    open_http,
    publish_forecast,
    run_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
)
from tests.support.switching_grid import read_switching_grid

FEEDERS = ("radial", "regulators")


def encode_rows(feeder, scale):
    return f"feeder,element,scale\n{feeder},load.*,{scale}\n".encode()


def list_statuses(client, grid, case_id):
    return [(each.feeder, each.status) for each in client.list_contributions(grid, case_id).contributions]


@pytest.fixture
def operators(cluster, client, grid):
    """A client for each feeder, whose token is named ``GRID-FEEDER``."""
    with ExitStack() as stack:
        tokens = [
            client.create_token(f"{grid}-{feeder}", ["read", "contribute"], grids=[grid], feeders=[feeder])
            for feeder in FEEDERS
        ]
        yield [stack.enter_context(Client(cluster.urls, token, timeout=60)) for token in tokens]


def test_merged_case_equals_one_table_and_verifies_and_replays(client, grid, operators, cluster, tmp_path):
    expected = wait_for_result(client, client.submit_study(grid, encode_forecast() + b"radial,load.*,0.5\n")).summary
    operators[0].contribute_rows(grid, encode_rows("radial", 0.7), format_interval(0))
    (reply,) = operators[0].contribute_rows(grid, encode_rows("radial", 0.5), "2025-06-21T12:00:00+02:00").contributions
    assert (reply.feeder, reply.status, reply.row_count, reply.submitted_by) == (
        "radial",
        "pending",
        1,
        f"{grid}-radial",
    )
    operators[1].contribute_rows(grid, encode_rows("regulators", 0.5), format_interval(0))
    operators[1].withdraw_contribution(grid, "Regulators", format_interval(0))
    operators[1].contribute_rows(grid, encode_rows("regulators", 0.5), format_interval(1))

    result = publish_forecast(client, grid, 0)
    assert result.summary.objective == pytest.approx(expected.objective, rel=1e-7)
    assert (result.case.contribution_count, result.case.excluded_contribution_count) == (1, 0)
    assert (
        list_statuses(client, grid, "latest") == list_statuses(operators[0], grid, "latest") == [("radial", "merged")]
    )
    assert list_statuses(operators[1], grid, "latest") == []
    assert [
        each.get_feeder_setpoints(grid, name).contribution for each, name in zip(operators, FEEDERS, strict=True)
    ] == ["merged", None]

    cluster.run(lambda context: collect_garbage(context, 0))
    assert client.submit_forecast(grid, encode_forecast(), format_interval(0)) == result.case
    assert client.read_forecast(grid, "latest", submitted=True) == encode_forecast()
    replay = wait_for_result(client, client.replay_case(grid, "latest")).summary
    assert replay.forecast_digest == result.summary.forecast_digest
    result.download_files(tmp_path / "result")
    (tmp_path / "table").write_bytes(client.read_forecast(grid, "latest"))
    run_tdopf("verify", tmp_path / "grid", tmp_path / "result", "--forecast", tmp_path / "table")
    publish_forecast(client, grid, 1)
    assert list_statuses(client, grid, "latest") == [("regulators", "merged")]
    assert list_statuses(client, grid, format_interval(0)) == [("radial", "merged")]


def test_late_rows_change_nothing_until_the_region_corrects_its_forecast(client, grid, operators):
    first = publish_forecast(client, grid, 1)
    with pytest.raises(ConflictError, match="too late"):
        operators[0].contribute_rows(grid, encode_rows("radial", 0.5), format_interval(0))
    reply = operators[0].contribute_rows(grid, encode_rows("radial", 0.5), format_interval(1))
    assert reply.contributions[0].status == "late" and "only its correction" in reply.warnings[0]
    assert client.list_cases(grid) == [first.case]
    assert list_statuses(client, grid, "latest") == [("radial", "late")]
    corrected = wait_for_result(client, client.correct_forecast(grid, encode_forecast(), format_interval(1)))
    assert corrected.case.contribution_count == 1 and corrected.summary.objective < first.summary.objective
    assert client.correct_forecast(grid, encode_forecast(), format_interval(1)).case_id == corrected.case.case_id


@pytest.mark.parametrize(
    ("delayed_scale", "later_scale"), [(0.7, 0.5), (None, 0.5), (0.7, None)], ids=["rows", "withdrawal", "withdrawn"]
)
def test_delayed_write_does_not_undo_a_later_one(
    cluster, client, grid, operators, monkeypatch, delayed_scale, later_scale
):
    def write_rows(writer, scale):
        if scale:
            writer.contribute_rows(grid, encode_rows("radial", scale), format_interval(0))
        else:
            writer.withdraw_contribution(grid, "radial", format_interval(0))

    def hold_write(transport, request):
        """A proxy answers with an error, and delivers the request later."""
        if request.method == "GET":
            return handle_request(transport, request)
        requests.append(request)
        return httpx.Response(400)

    requests, handle_request = [], httpx.HTTPTransport.handle_request
    with monkeypatch.context() as patch, pytest.raises(ServiceError):
        patch.setattr(httpx.HTTPTransport, "handle_request", hold_write)
        write_rows(operators[0], delayed_scale)
    write_rows(client, later_scale)
    expected = client.list_contributions(grid, format_interval(0))
    with open_http(cluster) as http:
        assert http.send(requests[0]).status_code == 412
    assert client.list_contributions(grid, format_interval(0)) == expected


def test_contribution_conflicts_only_with_its_own_feeders_and_the_grids_deletion(
    client, http, grid, operators, tmp_path
):
    def send_rows(etag):
        path = f"/v1/grids/{grid}/contributions/{format_interval(1)}"
        return http.put(path, content=encode_rows("radial", 0.5), headers={"If-Match": etag}).status_code

    etag = http.get(f"/v1/grids/{grid}/contributions/etag").headers["ETag"]
    operators[1].contribute_rows(grid, encode_rows("regulators", 0.5), format_interval(1))
    publish_forecast(client, grid, 0)
    assert [send_rows(each) for each in ('"other"', etag, etag)] == [412, 202, 412]
    etag = http.get(f"/v1/grids/{grid}/contributions/etag").headers["ETag"]
    client.delete_grid(grid)
    client.add_grid(tmp_path / "grid")
    assert send_rows(etag) == 412


def test_refused_rows_leave_the_earlier_ones(client, grid, operators):
    operators[0].contribute_rows(grid, encode_rows("radial", 0.5), format_interval(0))
    for table, message in (
        (encode_rows("regulators", 1), "feeder 'regulators'.*permits no such feeder"),
        (b"element,cost_per_mwh\ngen.1,1\n", "element 'gen.1'.*must be a feeder's name"),
        (b"feeder,element,in_service\nradial,line.absent,false\n", "element 'line.absent'"),
        (b"feeder,element,scale\n", "no rows"),
        (b"PAR1 damaged", "not a valid"),
    ):
        with pytest.raises(InvalidRequestError, match=message):
            operators[0].contribute_rows(grid, table, format_interval(0))
    with pytest.raises(InvalidRequestError, match="ahead"):
        operators[0].contribute_rows(grid, encode_rows("radial", 1), "2999-01-01T00:00:00Z")
    with pytest.raises(AccessDeniedError, match="tdopf contribute"):
        operators[0].submit_forecast(grid, encode_rows("radial", 1), format_interval(0))
    assert list_statuses(client, grid, format_interval(0)) == [("radial", "pending")]


@pytest.mark.parametrize(
    "table", [INFEASIBLE_FORECAST, b"feeder,element,p_mw\nradial,load.a,100000\n"], ids=["limit", "collapse"]
)
def test_rows_that_fail_the_case_are_excluded_and_the_others_stay(client, grid, operators, table):
    operators[0].contribute_rows(grid, table, format_interval(0))
    operators[1].contribute_rows(grid, encode_rows("regulators", 0.5), format_interval(0))
    result = publish_forecast(client, grid, 0)
    assert list_statuses(client, grid, "latest") == [("radial", "excluded"), ("regulators", "merged")]
    assert (result.case.contribution_count, result.case.excluded_contribution_count) == (1, 1)
    assert "radial" in client.list_contributions(grid, "latest").failures[0]
    assert operators[1].list_contributions(grid, "latest").failures == ()
    assert operators[0].get_feeder_setpoints(grid, "radial").contribution == "excluded"
    assert pq.read_table(io.BytesIO(client.read_forecast(grid, "latest")))["feeder"].to_pylist()[2:] == ["regulators"]
    assert (
        wait_for_result(client, client.replay_case(grid, "latest")).summary.forecast_digest
        == result.summary.forecast_digest
    )


REGION_TABLE = b"element,voltage_min_pu\nbus.2,1.0\n"


@pytest.fixture
def switching_grid(client, tmp_path):
    read_switching_grid(tmp_path / "switching", "New Load.z bus1=d kv=12.47 kw=2000 kvar=0 model=2")
    yield (grid := client.add_grid(tmp_path / "switching").grid.name)
    client.delete_grid(grid)


def get_tap(client, grid, case_id="latest"):
    return client.get_feeder_setpoints(grid, "f", case_id).devices[0].setting


@pytest.mark.parametrize(
    "rows",
    [
        b"feeder,element,setting,hold,voltage_max_pu\nf,transformer.reg,1.1,true,\nf,limits,,,1.2\n",
        b"feeder,element,setting,in_service\nf,transformer.reg,1.1,\nf,feeder,,false\n",
    ],
    ids=["wider limits", "out of service"],
)
@pytest.mark.parametrize("index", [0, 1])
def test_rows_of_one_interval_do_not_fail_the_next(client, switching_grid, rows, index):
    client.contribute_rows(switching_grid, rows, format_interval(index))
    assert [run_forecast(client, switching_grid, each, REGION_TABLE).reason for each in range(3)] == [None] * 3
    (entry,) = client.list_contributions(switching_grid, format_interval(index)).contributions
    assert entry.status == "excluded" and "move limits" in entry.reason


def test_tap_uses_wider_limits_only_as_far_as_it_can_return(client, switching_grid, tmp_path):
    """A lower voltage reduces the load, so the tap would follow the wider limit to its lowest position."""
    table = b"element,voltage_min_pu,voltage_max_pu\nbus.2,1.0,1.01\n"
    taps = []
    for index in range(9):
        if 3 <= index < 8:
            client.contribute_rows(
                switching_grid, b"feeder,element,voltage_min_pu\nf,limits,0.8\n", format_interval(index)
            )
        result = publish_forecast(client, switching_grid, index, table)
        assert (result.case.contribution_count, result.summary.warnings) == (3 <= index < 8, ())
        taps.append(get_tap(client, switching_grid))
    assert taps[7] < taps[2] - 0.01 and max(abs(np.diff(taps))) < 4.01 * 0.00625
    result = client.get_result(switching_grid, format_interval(7))
    replay = wait_for_result(client, client.replay_case(switching_grid, format_interval(7)))
    assert get_tap(client, switching_grid, replay.case.case_id) == taps[7]
    result.download_files(tmp_path / "result")
    (tmp_path / "table").write_bytes(client.read_forecast(switching_grid, format_interval(7)))
    run_tdopf("verify", tmp_path / "switching", tmp_path / "result", "--forecast", tmp_path / "table")


@pytest.mark.parametrize("voltage_max_pu", ["", "1.2"])
def test_stated_position_from_which_the_limits_are_in_reach_is_merged(client, switching_grid, voltage_max_pu):
    publish_forecast(client, switching_grid, 0, REGION_TABLE)
    setting = get_tap(client, switching_grid) - 3 * 0.00625
    rows = "feeder,element,setting,voltage_max_pu,voltage_min_pu\n"
    rows += f"f,transformer.reg,{setting},,\nf,limits,,{voltage_max_pu},0.95\n"
    client.contribute_rows(switching_grid, rows.encode(), format_interval(1))
    assert publish_forecast(client, switching_grid, 1, REGION_TABLE).case.contribution_count == 1
    publish_forecast(client, switching_grid, 2, REGION_TABLE)


def test_regions_own_errors_remain_its_own(client, grid, operators):
    operators[1].contribute_rows(grid, encode_rows("regulators", 0.5), format_interval(0))
    with pytest.raises(InvalidRequestError, match=r"data row 3 \(feeder 'radial', element 'load.absent'\)"):
        client.submit_forecast(grid, encode_forecast() + b"radial,load.absent,1\n", format_interval(0))
    case = run_forecast(client, grid, 0, INFEASIBLE_FORECAST)
    assert case.status == "failed" and "radial" in case.reason and case.violation_count
    assert client.read_forecast(grid, case.case_id) == INFEASIBLE_FORECAST


def test_rows_that_contradict_the_regions_are_excluded_at_its_submission(client, grid, operators):
    operators[0].contribute_rows(grid, b"feeder,element,voltage_max_pu\nradial,limits,0.96\n", format_interval(0))
    operators[1].contribute_rows(grid, encode_rows("regulators", 0.5), format_interval(0))
    case = client.submit_forecast(grid, b"feeder,element,voltage_min_pu\nradial,limits,0.97\n", format_interval(0))
    assert case.warnings == ("the contributions of 1 feeders are excluded: radial",)
    assert (case.contribution_count, case.excluded_contribution_count) == (1, 1)


def test_rows_of_a_revoked_token_or_of_a_removed_feeder_are_excluded(client, grid, operators, tmp_path):
    for operator, feeder in zip(operators, FEEDERS, strict=True):
        operator.contribute_rows(grid, encode_rows(feeder, 0.5), format_interval(0))
    client.revoke_tokens(f"{grid}-radial")
    client.create_token(f"{grid}-radial", ["contribute"])
    client.add_grid(write_grid(tmp_path / "smaller", grid, FEEDER_ROWS[:1]))
    publish_forecast(client, grid, 0)
    revoked, removed = client.list_contributions(grid, "latest").contributions
    assert "revoked" in revoked.reason and "present model" in removed.reason
    assert client.read_forecast(grid, "latest") == encode_forecast()


def test_long_poll_follows_publications_and_staleness(cluster, client, grid, operators):
    def wait_during(action, previous):
        with ThreadPoolExecutor(1) as executor:
            poll = executor.submit(operators[1].wait_for_feeder_setpoints, grid, "regulators", previous, timeout=300)
            action()
            return poll.result()

    assert operators[1].wait_for_feeder_setpoints(grid, "regulators", timeout=0) is None
    first = wait_during(lambda: publish_forecast(client, grid, 0), None)
    assert first == client.get_feeder_setpoints(grid, "regulators")
    assert (first.case_id, first.stale) == (format_interval(0), False)
    assert operators[1].wait_for_feeder_setpoints(grid, "regulators", first, timeout=0.2) is None
    stale = wait_during(lambda: run_forecast(client, grid, 1, INFEASIBLE_FORECAST), first)
    assert (stale.case_id, stale.stale_reason) == (first.case_id, f"the newer forecast for {format_interval(1)} failed")
    assert operators[1].wait_for_feeder_setpoints(grid, "regulators", stale, timeout=0.2) is None
    fresh = wait_during(lambda: publish_forecast(client, grid, 2), stale)
    assert (fresh.case_id, fresh.stale) == (format_interval(2), False)
    with pytest.raises(NotFoundError, match="absent"):
        client.wait_for_feeder_setpoints(grid, "absent")
    with pytest.raises(AccessDeniedError):
        wait_during(lambda: (client.revoke_tokens(f"{grid}-regulators"), publish_forecast(client, grid, 3)), fresh)


def test_long_poll_of_a_new_feeder_waits_for_its_first_result(cluster, client, tmp_path):
    grid = client.add_grid(write_grid(tmp_path / "old", f"grid-{uuid.uuid4().hex[:8]}", FEEDER_ROWS[:1])).grid.name
    publish_forecast(client, grid, 0)
    client.add_grid(write_grid(tmp_path / "new", grid))
    with open_http(cluster) as http, ThreadPoolExecutor(1) as executor:
        path = f"/v1/grids/{grid}/latest/feeders/regulators"
        assert http.get(path).json()["has_no_result"]
        poll = executor.submit(http.get, path, params={"wait": 100})
        publish_forecast(client, grid, 1)
        assert poll.result().json()["case_id"] == format_interval(1)


def test_commands_contribute_and_show_the_status(cluster, client, grid, tmp_path):
    token = client.create_token(grid, ["read", "contribute"], grids=[grid], feeders=["radial"])
    (tmp_path / "rows.csv").write_bytes(encode_rows("radial", 0.5))
    options = ("--time", format_interval(0), "--token", token)
    assert "pending" in run_tdopf("contribute", grid, tmp_path / "rows.csv", *options, cluster=cluster)
    publish_forecast(client, grid, 0)
    assert "merged" in run_tdopf("contribute", grid, "--withdraw", "radial", *options, cluster=cluster)
    assert re.search("Contribution +merged", run_tdopf("feeder", grid, "radial", "--token", token, cluster=cluster))
    assert "1 merged, 0 excluded" in run_tdopf("status", grid, "latest", cluster=cluster)
    assert grid in run_tdopf("contributions", grid, "latest", cluster=cluster)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="contributed loads are not checked against the next interval"
)
def test_contributed_loads_do_not_fail_a_later_interval(client, switching_grid):
    table = b"feeder,element,voltage_min_pu,voltage_max_pu\n,bus.2,1.0,1.001\nf,bus.d,0.99,1.0\n"
    for index, scale in enumerate((1, 2, 3, 4, 5)):
        client.contribute_rows(
            switching_grid, f"feeder,element,q_mvar\nf,load.c,{1.5 * scale}\n".encode(), format_interval(index)
        )
        if run_forecast(client, switching_grid, index, table).contribution_count != 1:
            pytest.fail("the rows are excluded")
    assert run_forecast(client, switching_grid, 5, table).reason is None
