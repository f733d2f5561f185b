"""Corrections and forecasts get the origins of their own model's ramp and move limits, or fail with the remedy."""

import uuid

import pandas as pd
import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.transitions import Change
from tdopf.cluster.storage.digest import compute_blob_ref
from testbed.cluster import wait_until
from testbed.service import (
    FEEDER_ROWS,
    format_interval,
    publish_forecast,
    run_forecast,
    wait_for_result,
    write_grid,
)

RAMP_MW = 2.0
CHEAP_GENERATOR = b"feeder,element,cost_per_mwh\n,gen.2,1\n"


@pytest.fixture
def add_model(client, tmp_path):
    """Add a version of one new grid, and return the grid's name."""
    name = f"grid-{uuid.uuid4().hex[:8]}"

    def add_version(has_ramps=False, **settings):
        settings |= {"generator_ramps": "ramps.csv"} if has_ramps else {}
        directory = write_grid(tmp_path / uuid.uuid4().hex, name, **settings)
        (directory / "ramps.csv").write_text(f"element,ramp_mw\ngen.*,{RAMP_MW}\n")
        return client.add_grid(directory).grid.name

    return add_version


def get_outputs_mw(result):
    return result.read_table("generators")["p_mw"].to_numpy()


def correct_forecast(client, grid, interval_index, table=CHEAP_GENERATOR):
    return client.wait_for_case(client.correct_forecast(grid, table, format_interval(interval_index)))


def lose_result(cluster, grid, interval_index):
    """Point a published case at a manifest that no storage node holds."""

    async def replace_manifest(context):
        catalog, is_committed = Catalog(context.etcd, context.blobs), False
        while not is_committed:
            current = await catalog.store.read_grid(grid)
            record, case = current.record, await catalog.get_case(grid, format_interval(interval_index))
            case = replace(case, result=compute_blob_ref(uuid.uuid4().bytes))
            if record.latest.case.case_id == case.case_id:
                record = replace(record, latest=replace(record.latest, case=case))
            is_committed = await catalog.store.commit_change(current.revision, Change(record, (case,)))

    cluster.run(replace_manifest)


@pytest.mark.parametrize(("secondary_cost_scale", "interval_count"), [(0, 1), (1, 3)])
def test_correction_keeps_ramp_limits_that_its_model_adds(client, add_model, secondary_cost_scale, interval_count):
    grid = add_model(secondary_cost_scale=secondary_cost_scale)
    origin_mw = get_outputs_mw(publish_forecast(client, grid, 0))
    assert run_forecast(client, grid, 0.5, b"feeder,element,ampacity_scale\nradial,limits,0.05\n").status == "failed"
    publish_forecast(client, grid, interval_count, CHEAP_GENERATOR)
    add_model(has_ramps=True, secondary_cost_scale=secondary_cost_scale)
    for _ in range(2):
        result = wait_for_result(client, correct_forecast(client, grid, interval_count))
        assert abs(get_outputs_mw(result) - origin_mw).max() == pytest.approx(RAMP_MW * interval_count, abs=1e-3)


def test_correction_counts_ramp_intervals_by_the_present_policy(client, add_model):
    grid = add_model(has_ramps=True)
    origin_mw = get_outputs_mw(publish_forecast(client, grid, 0))
    publish_forecast(client, grid, 2)
    client.update_policy(grid, interval_seconds=600)
    result = wait_for_result(client, correct_forecast(client, grid, 2))
    assert abs(get_outputs_mw(result) - origin_mw).max() == pytest.approx(RAMP_MW, abs=1e-3)


def test_correction_counts_tap_moves_from_the_preceding_result_once_they_are_optimized(client, add_model):
    grid = add_model()
    publish_forecast(client, grid, 0, b"feeder,element,setting\nregulators,transformer.reg1,1.0125\n")
    publish_forecast(client, grid, 1)
    add_model(optimize_discrete_controls=True)
    held = b"feeder,element,hold\nregulators,transformer.reg1,true\n"
    devices = wait_for_result(client, correct_forecast(client, grid, 1, held)).read_table("devices")
    assert devices.set_index("element")["setting"]["transformer.reg1"] == pytest.approx(1.0125)


@pytest.mark.parametrize("secondary_cost_scale", [0, 1])
def test_correction_after_the_loss_of_its_origin_keeps_ramp_limits_or_fails(
    cluster, client, add_model, secondary_cost_scale
):
    grid = add_model(secondary_cost_scale=secondary_cost_scale)
    origin_mw = get_outputs_mw(publish_forecast(client, grid, 0))
    publish_forecast(client, grid, 3)
    lose_result(cluster, grid, 0)
    add_model(has_ramps=True, secondary_cost_scale=secondary_cost_scale)
    case = correct_forecast(client, grid, 3)
    if secondary_cost_scale:  # The replaced result's initial state has the generators, for their movement costs.
        move_mw = abs(get_outputs_mw(wait_for_result(client, case)) - origin_mw).max()
        assert move_mw == pytest.approx(3 * RAMP_MW, abs=1e-3)
    else:
        assert case.status == "failed" and "measured_p_mw" in case.reason


def test_lost_latest_result_does_not_stop_a_grid_without_storage_or_ramp_or_move_limits(cluster, client, add_model):
    grid = add_model(feeder_rows=[row for row in FEEDER_ROWS if row["feeder"] == "regulators"])
    publish_forecast(client, grid, 0)
    lose_result(cluster, grid, 0)
    publish_forecast(client, grid, 1)


def test_stated_energy_replaces_a_lost_latest_result_without_ramp_or_move_limits(cluster, client, add_model):
    grid = add_model()
    publish_forecast(client, grid, 0)
    lose_result(cluster, grid, 0)
    case = run_forecast(client, grid, 1)
    assert case.status == "failed" and "stored_kwh" in case.reason
    publish_forecast(client, grid, 2, b"feeder,element,stored_kwh\n*,storage.*,50\n")


def test_measured_outputs_replace_a_lost_latest_result(cluster, client, add_model):
    grid = add_model(has_ramps=True)
    origin_mw = get_outputs_mw(publish_forecast(client, grid, 0))
    lose_result(cluster, grid, 0)
    header = "feeder,element,measured_p_mw,stored_kwh\nradial,storage.battery,,400\n"
    rows = [f",gen.{row},{mw},\n" for row, mw in enumerate(origin_mw, 1)]
    case = run_forecast(client, grid, 1, (header + rows[0]).encode())
    assert case.status == "failed" and "measured_p_mw" in case.reason
    publish_forecast(client, grid, 2, (header + "".join(rows)).encode())
    assert abs(get_outputs_mw(publish_forecast(client, grid, 3, CHEAP_GENERATOR)) - origin_mw).max() < RAMP_MW + 0.01


def test_stated_settings_replace_a_lost_latest_result(cluster, client, add_model):
    grid = add_model(optimize_discrete_controls=True)
    devices = publish_forecast(client, grid, 0).read_table("devices")[["feeder", "element", "setting"]]
    devices = pd.concat([devices, pd.DataFrame([{"feeder": "*", "element": "storage.*", "stored_kwh": 50}])])
    lose_result(cluster, grid, 0)
    case = run_forecast(client, grid, 1, devices[1:].to_csv(index=False).encode())
    assert case.status == "failed" and "setting" in case.reason
    wait_until(lambda: f"grid {grid} has published nothing" in str(client.get_health().problems))
    publish_forecast(client, grid, 2, devices.to_csv(index=False).encode())


def test_stored_energy_follows_published_results_through_a_gap_and_a_correction(client, add_model):
    def get_battery(result):
        return result.read_table("ders").set_index("element").loc["storage.battery"]

    grid, table = add_model(secondary_cost_scale=0), b"feeder,element,cost_per_mwh\nradial,storage.battery,0\n"
    first = get_battery(publish_forecast(client, grid, 0, table))
    step_kwh = (first.p_kw + 4) / 0.9 / 12  # With the idling loss and the efficiency of the engine's defaults.
    assert first.stored_kwh == 400 and first.p_kw > 300
    assert get_battery(publish_forecast(client, grid, 2, table)).stored_kwh == pytest.approx(400 - 2 * step_kwh)
    corrected = get_battery(wait_for_result(client, correct_forecast(client, grid, 2, table)))
    assert corrected.stored_kwh == pytest.approx(400 - 2 * step_kwh)
