"""Transmission features on a real cluster: ramp limits after failures, warnings, DC lines, RAW and CGMES."""

import pytest

from tdopf.formats.matpower.script import evaluate_case
from testbed.grids import RAW_TRANSMISSION, SMALL_TRANSMISSION, write_grid_directory
from testbed.service import (
    FEEDER_ROWS,
    encode_forecast,
    format_interval,
    publish_forecast,
    run_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
)


def get_generation_mw(result):
    return result.read_table("generators")["p_mw"].to_numpy()


def write_changed_grid(directory, name, *replacements):
    text = SMALL_TRANSMISSION.read_text()
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new, 1)
    (directory / "case.m").write_text(text)
    return write_grid_directory(directory, "case.m", name=name)


def test_failed_intervals_do_not_lock_a_ramp_limited_grid_out(client, tmp_path):
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.*,2\n")
    client.add_grid(write_grid(tmp_path, "lockout", generator_ramps="ramps.csv"))
    overload = b"radial,limits,,0.05\n"
    tables = [  # The load rises by 2.6 MW per interval.
        f"feeder,element,scale,ampacity_scale\n,bus.*,{1 + 0.02 * index},\n".encode() + overload * (1 <= index <= 4)
        for index in range(7)
    ]
    cases = [run_forecast(client, "lockout", index, table) for index, table in enumerate(tables)]
    assert [case.status for case in cases] == ["published"] + ["failed"] * 4 + ["published"] * 2
    assert not any("ramp" in case.reason for case in cases[1:5])

    first, recovered, last = (get_generation_mw(wait_for_result(client, cases[index])) for index in (0, 5, 6))
    assert 2 < abs(recovered - first).max() <= 10 + 1e-4
    assert abs(last - recovered).max() <= 2 + 1e-4
    replay = wait_for_result(client, client.replay_case("lockout", format_interval(5)))
    assert get_generation_mw(replay) == pytest.approx(recovered, abs=1e-2)

    failed = run_forecast(client, "lockout", 7, encode_forecast(0.8))
    assert failed.reason.startswith("infeasible: the generator ramp limits are the cause: they limit 2 generators")
    measured_mw = last - 21
    table = "element,scale,measured_p_mw\nbus.*,0.8,\ngen.1,,{}\ngen.2,,{}\n".format(*measured_mw)
    result = publish_forecast(client, "lockout", 8, table.encode())
    assert get_generation_mw(result) == pytest.approx(measured_mw, abs=2 + 1e-4)


def test_renamed_generators_need_one_forecast_with_measurements(client, tmp_path):
    def add_model(names):
        write_changed_grid(tmp_path, "renamed", ("mpc.gencost", f"mpc.gen_name = {{{names}}};\nmpc.gencost"))
        client.add_grid(write_grid_directory(tmp_path, "case.m", name="renamed", generator_ramps="ramps.csv"))

    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.*,2\n")
    add_model("'a';'b'")
    first_mw = get_generation_mw(publish_forecast(client, "renamed", 0, b"element,scale\nbus.*,1\n"))
    add_model("'c';'d'")
    failed = run_forecast(client, "renamed", 1, b"element,scale\nbus.*,1\n")
    assert failed.status == "failed" and failed.reason.startswith("the ramp origin of gen.1, gen.2 is unknown")
    publish_forecast(client, "renamed", 2, "element,measured_p_mw\ngen.c,{}\ngen.d,{}\n".format(*first_mw).encode())
    last_mw = get_generation_mw(publish_forecast(client, "renamed", 3, b"element,scale\nbus.*,1\n"))
    assert last_mw == pytest.approx(first_mw, abs=0.1)


def test_load_on_an_isolated_bus_gets_a_warning_everywhere(cluster, client, tmp_path):
    write_changed_grid(tmp_path, "isolated", ("  2  1 45", "  2  4 45"))
    warning = "45 MW and 12 Mvar of load are not served, at out-of-service bus 2"
    file_warning = f"{tmp_path}/case.m: {warning}"
    assert f"Warning: {file_warning}" in run_tdopf("grid", "add", tmp_path, cluster=cluster)
    assert run_tdopf("grid", "check", tmp_path, "--json")["warnings"] == [file_warning]
    assert run_tdopf("solve", tmp_path, "--output", tmp_path / "result", "--json")["warnings"] == [warning]
    assert publish_forecast(client, "isolated", 0, b"element,scale\nbus.*,1\n").summary.warnings == (warning,)
    assert publish_forecast(client, "isolated", 1, b"element,scale\nbus.2,0\n").summary.warnings == ()


def test_generator_whose_minimum_has_no_load_is_shut_down(client, tmp_path):
    client.add_grid(write_changed_grid(tmp_path, "tripped", ("1 120  0", "1 120  15")))
    table = b"element,scale,in_service\nbus.3,0,\nbranch.3,,false\nbranch.4,,false\n"
    result = publish_forecast(client, "tripped", 0, table)
    assert result.summary.warnings == ("gen.2 is shut down, because its island has no load",)
    assert get_generation_mw(result)[1] == 0


def test_dc_line_is_published_verified_and_exported(client, tmp_path):
    dc_line = "mpc.dcline = [1 10 1 0 0 0 0 1 1 20 30 -9 9 -9 9 1 0.01];\nmpc.gencost"
    client.add_grid(write_changed_grid(tmp_path, "direct", ("mpc.gencost", dc_line)))
    (tmp_path / "forecast.csv").write_text("element,scale\nbus.*,1.1\n")
    results = [publish_forecast(client, "direct", index, tmp_path / "forecast.csv") for index in range(2)]
    (row,) = results[1].read_table("dc_lines").itertuples()
    assert (row.dcline, row.from_bus, row.to_bus) == (1, 1, 10) and 20 <= row.p_from_mw <= 30
    assert row.p_to_mw == pytest.approx(0.99 * row.p_from_mw - 1)
    assert evaluate_case(results[1].export_matpower(), "export")["dcline"][0, 3:5].tolist() == list(row[4:6])

    results[1].download_files(tmp_path / "result")
    verify = ("verify", tmp_path, tmp_path / "result", "--forecast", tmp_path / "forecast.csv", "--json")
    assert run_tdopf(*verify)["passed"]
    (tmp_path / "result" / "dc_lines.parquet").unlink()
    assert run_tdopf(*verify, expected_status=1)["violations"][0]["element"] == "dc_lines.parquet"


def test_forecast_states_schedules_taps_and_shunts_for_one_interval(client, tmp_path):
    dc_line = "mpc.dcline = [1 10 1 0 0 0 0 1 1 0 30 -9 9 -9 9 0 0];\nmpc.gencost"
    client.add_grid(write_changed_grid(tmp_path, "live", ("mpc.gencost", dc_line)))
    table = b"element,p_mw,p_min_mw,setting,q_mvar\ndcline.1,7,,,\ngen.2,33,33,,\nbranch.1,,,1.01,\nshunt.2,,,,4\n"
    stated, own = (
        evaluate_case(publish_forecast(client, "live", index, rows).export_matpower(), "export")
        for index, rows in enumerate([table, b"element,scale\nbus.*,1\n"])
    )
    for matrix, index, value in (
        ("dcline", (0, 3), 7),
        ("gen", (1, 1), 33),
        ("branch", (0, 8), 1.01),
        ("bus", (1, 5), 4),
    ):
        assert stated[matrix][index] == pytest.approx(value) != own[matrix][index]


@pytest.mark.parametrize("suffix", ["raw", "zip"])
def test_raw_and_cgmes_models_are_added_and_solved_with_a_feeder(cluster, client, tmp_path, suffix):
    path, settings = RAW_TRANSMISSION, {}
    if suffix == "zip":
        pytest.importorskip("pypowsybl.network").load(RAW_TRANSMISSION).save(path := tmp_path / "model.zip", "CGMES")
        (tmp_path / "buses.csv").write_text("id,bus\nEAST,30\n")
        settings["bus_numbers"] = "buses.csv"
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,20\n")
    feeders = [FEEDER_ROWS[0] | {"bus": 30}]
    write_grid_directory(tmp_path, path, feeders, name=suffix, generator_costs="costs.csv", **settings)
    assert {"element": "bus.30", "id": "B30", "name": "EAST"} in run_tdopf("grid", "elements", tmp_path, "--json")
    run_tdopf("grid", "add", tmp_path, cluster=cluster)
    result = publish_forecast(client, suffix, 0, b"element,p_mw\nbus.30,60\n")
    demand_mw = 110 + result.read_table("boundaries")["p_mw"].sum()
    assert demand_mw < get_generation_mw(result).sum() < 1.03 * demand_mw
