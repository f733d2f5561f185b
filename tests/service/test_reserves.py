"""A grid with feeders, a reserve zone and an interface on a running cluster."""

import pytest

from tdopf.formats.matpower.reader import parse_matpower
from testbed.cluster import wait_until
from testbed.service import (
    format_interval,
    publish_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
    write_group_tables,
)


def test_client_changes_limits_and_reads_awards_and_prices(cluster, client, http, tmp_path):
    directory = write_grid(tmp_path, "reserves", shortage={}, **write_group_tables(tmp_path))
    grid = client.add_grid(directory).grid.name

    first = publish_forecast(client, grid, 0)
    assert first.read_table("reserves").reserve_mw.sum() == pytest.approx(50, abs=1e-3)
    assert first.read_table("reserve_zones").price_per_mwh.tolist() == pytest.approx([2], abs=1e-3)
    limit_mw = 60
    assert first.read_table("interfaces").p_mw[0] > limit_mw

    forecast = f"element,requirement_mw,flow_max_mw\nreserve.system,400,\ninterface.export,,{limit_mw}\n".encode()
    result = publish_forecast(client, grid, 1, forecast)
    (zone,), (interface,) = result.list_rows("reserve_zones").rows, result.list_rows("interfaces").rows
    assert client.get_latest(grid).reserve_shortfall_mw == zone["shortfall_mw"] > 100
    assert zone["price_per_mwh"] == pytest.approx(850, rel=1e-4)
    assert interface["p_mw"] == pytest.approx(limit_mw, abs=1e-3) and interface["shadow_price"] > 1
    assert (
        f'tdopf_latest_reserve_shortfall_megawatts{{grid="{grid}"}} {zone["shortfall_mw"]}' in http.get("/metrics").text
    )
    wait_until(lambda: any(f"grid {grid}, reserve is" in warning for warning in client.get_health().warnings))
    assert "Reserve shortfall" in run_tdopf("latest", grid, "--url", cluster.urls[0], "--token", cluster.tokens.admin)
    assert parse_matpower(result.export_matpower(), "export").reserves.requirement_mw.tolist() == [400]
    assert max(abs(row.congestion_per_mwh) for row in result.list_bus_prices().buses) > 1
    assert {"reserves", "reserve_zones", "interfaces"} <= {each.table for each in result.compare_with(first).columns}

    (tmp_path / "forecast.csv").write_bytes(forecast)
    result.download_files(tmp_path / "downloaded")
    assert run_tdopf("verify", directory, tmp_path / "downloaded", "--forecast", tmp_path / "forecast.csv", "--json")[
        "passed"
    ]
    replay = wait_for_result(client, client.replay_case(grid, format_interval(1)))
    assert replay.summary.objective == pytest.approx(result.summary.objective, rel=1e-6)
    client.delete_grid(grid)


def test_transmission_battery_carries_its_energy(client, tmp_path):
    (tmp_path / "batteries.csv").write_text("element,capacity_kwh,stored_kwh\ngen.2,9000,1500\n")
    grid = client.add_grid(write_grid(tmp_path, "battery", batteries="batteries.csv")).grid.name
    forecast = b"feeder,element,p_mw,p_min_mw,discharge_cost_per_mwh\n,gen.2,12,-12,0\n"
    results = [publish_forecast(client, grid, index, forecast) for index in range(3)]
    assert [each.read_table("generators").p_mw[1] for each in results] == pytest.approx([12, 6, 0], abs=0.01)
    assert results[1].read_table("batteries").stored_kwh[0] == pytest.approx(500, abs=1)
    client.delete_grid(grid)
