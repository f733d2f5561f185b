"""Replays of cases that never started or were never validated, and repeated requests for studies and replays."""

from tdopf.cluster.config.schema import Role
from testbed.cluster import wait_until
from testbed.service import (
    FEEDER_ROWS,
    encode_forecast,
    format_interval,
    publish_forecast,
    wait_for_result,
    write_grid,
)


def test_replay_of_a_forecast_that_never_started_has_ramp_limits(cluster, client, http, tmp_path):
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.2,2\n")
    client.add_grid(write_grid(tmp_path, "ramps", generator_ramps="ramps.csv"))
    publish_forecast(client, "ramps", 0)
    workers = cluster.get_node_names(Role.WORKER)
    for name in workers:
        cluster.pause_node(name)
    try:
        solving = client.submit_forecast("ramps", encode_forecast(), format_interval(1))
        wait_until(lambda: client.get_case("ramps", solving.case_id).status == "solving")
        queued = client.submit_forecast("ramps", encode_forecast(0.7), format_interval(2))
        assert client.withdraw_case("ramps", queued.case_id).status == "withdrawn"
    finally:
        for name in workers:
            cluster.resume_node(name)
    origin = wait_for_result(client, solving)
    assert "has not started" in http.get(f"/v1/grids/ramps/forecasts/{queued.case_id}/initial-state").text
    replay = client.replay_case("ramps", queued.case_id)
    result = wait_for_result(client, replay)
    before, after = (each.read_table("generators").p_mw[1] for each in (origin, result))
    assert 1.9 < before - after < 2 + 1e-4
    assert replay.kind == "replay" and "never started" in replay.warnings[0]


def test_replay_of_an_invalid_batch_study_fails_as_it_did(client, grid):
    tables = [
        b"feeder,element,ampacity_scale\nradial,line.nowhere,0.1\n",
        b"feeder,element,voltage_min_pu\nradial,bus.nowhere,0.9\n",
    ]
    batch = client.wait_for_batch(client.submit_batch(grid, tables))
    for study in client.get_batch_summary(grid, batch.batch_id):
        replay = client.wait_for_case(client.replay_case(grid, study.case_id))
        assert (replay.status, replay.reason) == ("failed", study.reason) and "nowhere" in replay.reason


def test_request_id_of_a_replay_stands_for_its_original(client, http, grid):
    def request_replay(name):
        return http.post(f"/v1/grids/{grid}/forecasts/{name}/replays", params={"request_id": "once"})

    publish_forecast(client, grid, 0)
    assert request_replay("latest").json()["replay_of"] == format_interval(0)
    publish_forecast(client, grid, 1, encode_forecast(0.9))
    publish_forecast(client, grid, 2)
    assert request_replay("latest").json()["replay_of"] == format_interval(0)
    assert request_replay(format_interval(0)).status_code == 202
    assert request_replay(format_interval(2)).status_code == 409
    study = http.post(f"/v1/grids/{grid}/studies", params={"request_id": "once"}, content=encode_forecast())
    assert study.status_code == 409


def test_repeated_study_is_not_validated_against_a_newer_model(client, http, grid, tmp_path):
    def request_study(table):
        return http.post(f"/v1/grids/{grid}/studies", params={"request_id": "once"}, content=table)

    table = b"feeder,element,scale\nregulators,load.*,0.9\n"
    assert request_study(table).status_code == 202
    client.add_grid(write_grid(tmp_path / "smaller", grid, FEEDER_ROWS[:1]))
    assert request_study(table).json()["model_number"] == 1
    assert request_study(encode_forecast()).status_code == 409
    assert http.post(f"/v1/grids/{grid}/forecasts/study-once/replays", params={"request_id": "once"}).status_code == 409
