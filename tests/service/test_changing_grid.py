"""Outages, offers, model versions, ramp limits, studies, replays and discrete controls, on a real cluster."""

import asyncio
import re
from contextlib import closing

import numpy as np
import pytest

from tdopf.api.errors import NotFoundError
from tdopf.client import Client
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.inputs.parser_pool import ParserPool
from tdopf.service.inputs import InputCache
from testbed.service import (
    FEEDER_ROWS,
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    publish_forecast,
    run_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
)
from tests.support.opendss import write_storage_grid

TAP_STEPS = {"transformer.substation": 0.01} | {f"transformer.reg{phase}": 0.00625 for phase in (1, 2, 3)}


@pytest.fixture(scope="module")
def base(client, tmp_path_factory):
    """The only forecast result of the grid named "base"."""
    client.add_grid(write_grid(tmp_path_factory.mktemp("grid"), "base"))
    return publish_forecast(client, "base", 0)


@pytest.fixture
def run_study(client, base):
    return lambda table: wait_for_result(client, client.submit_study("base", table))


def get_generation_mw(result):
    return result.read_table("generators").set_index("gen")["p_mw"].reindex([1, 2], fill_value=0).to_numpy()


def get_der_kw(result, element):
    return next(der.p_kw for der in result.get_feeder_setpoints("radial").ders if der.element == element)


def get_settings(result):
    return {device.element: device.setting for device in result.get_feeder_setpoints("regulators").devices}


def test_generator_outage_moves_its_output_to_the_other_generator(base, run_study):
    outage = run_study(b"feeder,element,in_service\n,gen.2,false\n")
    assert get_generation_mw(base)[1] > 10
    assert get_generation_mw(outage) == pytest.approx([get_generation_mw(base).sum(), 0], rel=0.02)


def test_branch_outage_widens_the_angle_across_it(base, run_study):
    outage = run_study(b"feeder,element,in_service\n,branch.1,false\n")
    before, after = (result.read_table("buses").set_index("bus")["va_deg"][2] for result in (base, outage))
    assert after < 2 * before < 0


def test_offers_replace_generator_and_der_costs(base, run_study):
    result = run_study(b"feeder,element,cost_per_mwh\n,gen.2,500\nradial,generator.diesel,500\n")
    assert get_der_kw(base, "generator.diesel") == pytest.approx(600, abs=0.1)
    assert get_der_kw(result, "generator.diesel") == pytest.approx(0, abs=0.1)
    assert get_generation_mw(result)[1] == pytest.approx(0, abs=1e-3)


def test_storage_at_its_reserve_does_not_discharge(base, run_study):
    result = run_study(b"feeder,element,stored_kwh\nradial,storage.battery,160\n")
    assert get_der_kw(base, "storage.battery") > 300
    assert get_der_kw(result, "storage.battery") == pytest.approx(-4, abs=0.1)  # Its idling loss.


def test_observed_tap_and_feeder_limits_apply_to_one_case(base, run_study):
    tap = get_settings(base)["transformer.reg1"] - 0.00625
    rows = f"regulators,transformer.reg1,{tap},\nregulators,limits,,0.98\n"
    result = run_study(f"feeder,element,setting,voltage_min_pu\n{rows}".encode())
    assert get_settings(result) == pytest.approx(get_settings(base) | {"transformer.reg1": tap})
    profile = result.get_voltage_profile("regulators")
    assert profile.voltage_min_pu == 0.98
    assert min(node.vm_pu for node in profile.nodes) == pytest.approx(0.98, abs=1e-5)


def test_study_affects_neither_latest_nor_staleness(client, base):
    study = wait_for_result(client, client.submit_study("base", encode_forecast(0.8), format_interval(9)))
    failed = client.wait_for_case(client.submit_study("base", INFEASIBLE_FORECAST, format_interval(10)))
    assert study.summary.objective < base.summary.objective
    assert failed.status == "failed"
    latest = client.get_latest("base")
    assert (latest.digest, latest.stale) == (base.summary.digest, False)
    assert client.list_cases("base", studies=True, limit=2) == [failed, study.case]
    assert client.list_cases("base") == [base.case]


def test_repeated_study_request_gives_the_same_case(http, base):
    first, second = (http.post("/v1/grids/base/studies?request_id=a-1", content=encode_forecast()) for _ in range(2))
    assert first.json()["case_id"] == second.json()["case_id"] == "study-a-1"
    assert first.json()["received_at"] == second.json()["received_at"]


def test_new_model_version_imports_only_changes_and_replay_keeps_the_old_one(client, grid, tmp_path):
    original = publish_forecast(client, grid, 1)
    unchanged = client.add_grid(tmp_path / "grid")
    assert (unchanged.grid.model.number, unchanged.imported_feeder_count) == (1, 0)

    progress = []
    write_grid(tmp_path / "grid", grid, [FEEDER_ROWS[0] | {"feeder": "added", "bus": 10}, *FEEDER_ROWS])
    changed = client.add_grid(tmp_path / "grid", report_progress=lambda *counts: progress.append(counts))
    assert (changed.grid.model.number, changed.imported_feeder_count, progress[-1]) == (2, 1, (3, 3))
    assert client.get_latest(grid).digest == original.summary.digest

    result = publish_forecast(client, grid, 2)
    assert result.summary.model_digest == changed.grid.model.model_digest != original.summary.model_digest
    assert result.read_table("boundaries")["feeder"].tolist() == ["added", "radial", "regulators"]
    assert result.summary.warm_started

    replay = wait_for_result(client, client.replay_case(grid, format_interval(1)))
    assert (replay.case.replay_of, replay.case.model_number) == (format_interval(1), 1)
    assert [feeder.name for feeder in replay.list_feeders()] == ["radial", "regulators"]
    assert replay.summary.objective == pytest.approx(original.summary.objective, rel=1e-6)
    assert client.get_latest(grid).digest == result.summary.digest


def test_repeated_bundle_restores_its_model_without_an_import(cluster, client, grid, tmp_path):
    original = client.get_grid(grid).model
    changed_directory = write_grid(tmp_path / "changed", grid, FEEDER_ROWS[:1])
    with Client(cluster.urls[1], cluster.tokens.admin, timeout=60) as other_client:
        assert other_client.add_grid(changed_directory).grid.model.feeder_count == 1
    restored = client.add_grid(tmp_path / "grid")
    assert (restored.grid.model.number, restored.imported_feeder_count) == (3, 0)
    assert publish_forecast(client, grid, 1).summary.model_digest == original.model_digest


def test_ramp_limit_applies_from_the_last_result_and_in_its_replay(client, tmp_path):
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.2,2\n")
    client.add_grid(write_grid(tmp_path, "ramps", generator_ramps="ramps.csv"))
    scales = (1.0, 0.8, 0.8)
    results = [publish_forecast(client, "ramps", index, encode_forecast(scale)) for index, scale in enumerate(scales)]
    assert np.diff([get_generation_mw(result)[1] for result in results]) == pytest.approx([-2, -2], abs=1e-3)
    replay = wait_for_result(client, client.replay_case("ramps", format_interval(1)))
    assert get_generation_mw(replay) == pytest.approx(get_generation_mw(results[1]), abs=1e-3)


def test_exported_inputs_reproduce_a_failure_that_the_ramp_limit_causes(cluster, client, tmp_path):
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.1,1\ngen.2,1\n")
    client.add_grid(write_grid(tmp_path, "steep", generator_ramps="ramps.csv"))
    first = publish_forecast(client, "steep", 0)
    failed = run_forecast(client, "steep", 1, encode_forecast(1.1))
    assert failed.reason.startswith("infeasible:")
    with pytest.raises(NotFoundError, match="has taken over no state"):
        client.read_initial_state("steep", first.case.case_id)

    for name in ("forecast", "initial-state"):
        run_tdopf("export", name, "steep", "--time", failed.case_id, "--output", tmp_path / name, cluster=cluster)
    first.download_files(tmp_path / "first")
    solve = ("solve", tmp_path, "--forecast", tmp_path / "forecast", "--output", tmp_path / "result", "--json")
    assert run_tdopf(*solve)["status"] == "published"
    for state in ("initial-state", "first"):
        assert run_tdopf(*solve, "--initial-state", tmp_path / state, expected_status=1)["reason"] == failed.reason


def test_storage_follows_the_interval_of_its_case(client, tmp_path):
    def get_storage_kw(result):
        return result.get_feeder_setpoints("f").ders[-1].p_kw

    (tmp_path / "forecast.csv").write_bytes(table := b"feeder,element,stored_kwh\nf,storage.s,40\n")
    client.add_grid(write_storage_grid(tmp_path, name="storage"))
    client.update_policy("storage", interval_seconds=120)
    first = publish_forecast(client, "storage", 0, table)
    client.update_policy("storage", interval_seconds=900)
    second = publish_forecast(client, "storage", 3, table)
    replay = wait_for_result(client, client.replay_case("storage", format_interval(0)))
    assert list(map(get_storage_kw, (first, second, replay))) == pytest.approx([600, 80, 600], abs=0.01)
    exported_kw = re.search(r"kwhstored=\S+ kw=(\S+)", first.export_opendss("f"))[1]
    assert float(exported_kw) == pytest.approx(600, abs=0.01)
    first.download_files(tmp_path / "first")
    run_tdopf("verify", tmp_path, tmp_path / "first", "--forecast", tmp_path / "forecast.csv")


def test_exported_script_has_the_carried_energy(client, tmp_path):
    client.add_grid(write_storage_grid(tmp_path, name="carried"))
    publish_forecast(client, "carried", 0, b"feeder,element,stored_kwh\nf,storage.s,70\n")
    second = publish_forecast(client, "carried", 1)
    exported_kwh = float(re.search(r"kwhstored=(\S+)", second.export_opendss("f"))[1])
    assert exported_kwh == pytest.approx(second.read_table("ders").stored_kwh.iloc[-1]) and exported_kwh < 70


def test_exported_loads_have_the_load_scale_of_the_result(cluster, client, base):
    async def load_conditions(context):
        catalog = Catalog(context.etcd, context.blobs)
        stored_case, inputs = await catalog.get_case("base", case.case_id), InputCache(catalog, context.blobs, parsers)
        index = await inputs.find_feeder_index(stored_case, "radial")
        return [(await inputs.load_feeder(stored_case, index, asyncio.to_thread, scale))[1] for scale in (None, 0.5)]

    measured_mw = 0.5 * base.get_feeder_setpoints("radial").p_mw
    case = client.submit_study("base", f"feeder,element,measured_p_mw\nradial,feeder,{measured_mw}\n".encode())
    result = wait_for_result(client, case)
    load_scale = result.get_feeder_setpoints("radial").load_scale
    with closing(ParserPool()) as parsers:
        unscaled, scaled = cluster.run(load_conditions)
    assert scaled.load_kw == pytest.approx(0.5 * unscaled.load_kw)
    base_kw, exported_kw = (
        np.array(re.findall(r"(?im)^edit load\..* kw=(\S+)", each.export_opendss("radial")), float)
        for each in (base, result)
    )
    assert unscaled.load_kw.sum() == pytest.approx(base_kw.sum())
    assert exported_kw == pytest.approx(load_scale * base_kw)


def test_discrete_controls_move_by_whole_limited_steps_unless_held(client, base, tmp_path):
    client.add_grid(write_grid(tmp_path, "discrete", optimize_discrete_controls=True, max_tap_moves=1))
    first, second = (publish_forecast(client, "discrete", index) for index in range(2))
    held = publish_forecast(client, "discrete", 2, b"feeder,element,hold\n*,transformer.*,true\n*,capacitor.*,true\n")
    for before, after in ((get_settings(base), get_settings(first)), (get_settings(first), get_settings(second))):
        moves = np.array([(after[name] - before[name]) / TAP_STEPS.get(name, 1) for name in before])
        assert moves == pytest.approx(moves.round(), abs=1e-9)
        assert np.abs(moves.round()).max() == 1
    assert first.summary.objective < base.summary.objective
    assert get_settings(held) == get_settings(second)
