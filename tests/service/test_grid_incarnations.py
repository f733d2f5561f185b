"""What clients see of a name that is used again, and of a grid that etcd has lost data of."""

from concurrent.futures import ThreadPoolExecutor, wait

from testbed.cluster import wait_until
from testbed.service import FEEDER_ROWS, encode_forecast, format_interval, publish_forecast, run_tdopf, write_grid


def test_restored_grid_solves_on_its_own_model_after_another_grid_had_its_name(cluster, client, grid, tmp_path):
    options = (tmp_path / "backup", "--data-dir", cluster.path)
    expected = publish_forecast(client, grid, 0).summary
    run_tdopf("cluster", "backup", *options)
    client.delete_grid(grid)
    client.add_grid(write_grid(tmp_path / "successor", grid, FEEDER_ROWS[:1]))
    assert publish_forecast(client, grid, 5).summary.model_digest != expected.model_digest
    client.delete_grid(grid)
    run_tdopf("cluster", "restore", *options, "--grid", grid)
    assert client.get_latest(grid).digest == expected.digest
    assert publish_forecast(client, grid, 1).summary.model_digest == expected.model_digest


def test_upload_that_spans_a_deletion_is_refused(client, http, grid, tmp_path):
    def iterate_body():
        yield encode_forecast()
        yield b"\n" * (32 << 20)  # More than the sockets buffer, so the handler has read the grid when this is sent.
        client.delete_grid(grid)
        with ThreadPoolExecutor(1) as executor:
            addition = executor.submit(client.add_grid, write_grid(tmp_path / "successor", grid, FEEDER_ROWS[:1]))
            while wait([addition], timeout=1).not_done:
                yield b"\n"  # A slow import must not exceed the gateway's idle timeout for a body.
        addition.result()

    reply = http.put(f"/v1/grids/{grid}/forecasts/{format_interval(0)}", content=iterate_body())
    assert reply.status_code == 404 and "was deleted" in reply.text
    assert client.list_cases(grid) == []


def test_grid_that_is_behind_its_mark_fails_neither_the_list_nor_monitoring(cluster, client, http, grid, tmp_path):
    client.add_grid(write_grid(tmp_path / "behind", "behind"))
    cluster.run(lambda context: context.blobs.advance_mark("behind", 10**16))
    errors = wait_until(lambda: {info.name: info.error for info in client.list_grids() if info.error})
    assert errors.keys() == {"behind"}
    wait_until(lambda: errors["behind"] in client.get_health().problems)
    metrics = http.get("/metrics").text
    assert 'tdopf_latest_stale{grid="behind"} 1.0' in metrics and f'tdopf_pending_cases{{grid="{grid}"}}' in metrics
    client.delete_grid("behind")


def test_list_of_grids_shows_a_grid_that_etcd_has_lost(cluster, client, http):
    cluster.run(lambda context: context.blobs.advance_mark("missing", 10**16))
    try:
        wait_until(lambda: http.get("/v1/grids/missing").status_code == 503)
        assert "missing" in http.get("/v1/grids").text
    finally:
        client.delete_grid("missing")
