"""A grid with [shortage] on a running cluster."""

import pandas
import pytest

from tdopf.formats.matpower.reader import parse_matpower
from testbed.cluster import wait_until
from testbed.service import encode_forecast, format_interval, publish_forecast, run_tdopf, wait_for_result, write_grid
from tests.service.test_contributions import list_statuses

SHORTAGE = b"feeder,element,scale\n,bus.*,2.5\n"  # 325 MW at the buses, for generators of 300 MW.


@pytest.fixture
def grid_directory(tmp_path):
    return write_grid(tmp_path / "grid", tmp_path.name[-40:], shortage={"branch_overload_price_per_mvah": 5000})


@pytest.fixture
def grid(client, grid_directory):
    return client.add_grid(grid_directory).grid.name


def test_shortage_is_published_and_flagged_until_it_ends(cluster, client, http, grid, grid_directory, tmp_path):
    def read_gauge(name):
        prefix = f'tdopf_latest_{name}{{grid="{grid}"}} '
        return next(
            float(line.split()[1]) for line in http.get("/metrics").text.splitlines() if line.startswith(prefix)
        )

    def list_warnings():
        return [warning for warning in client.get_health().warnings if f"grid {grid}, " in warning]

    client.update_policy(grid, screens_contingencies=True)
    result = publish_forecast(client, grid, 0, SHORTAGE)
    latest, shedding = client.get_latest(grid), result.read_table("shedding")
    assert (latest.degraded, latest.stale, latest.violation_count) == (True, False, 0)
    assert 25 < latest.unserved_mw == result.case.unserved_mw == pytest.approx(shedding.p_mw.sum())
    assert latest.penalty_cost == result.case.penalty_cost == pytest.approx(10_000 * latest.unserved_mw)
    assert latest.unserved_mw_by_cause == {"capacity": pytest.approx(latest.unserved_mw)}
    assert client.list_violations(grid, format_interval(0)).total_count == len(result.read_table("violations")) == 0
    assert (read_gauge("degraded"), read_gauge("unserved_megawatts")) == (1, latest.unserved_mw)
    assert f"(cause: capacity): {shedding.p_mw[0]:.4g} MW at bus {shedding.bus[0]}" in wait_until(list_warnings)[0]

    connection = "--url", cluster.urls[0], "--token", cluster.tokens.admin
    assert f"{latest.unserved_mw:.3f} MW (capacity)" in run_tdopf("latest", grid, *connection)
    assert "shedding.csv" in {path.name for path in result.export_csv(tmp_path / "csv")}
    assert pandas.read_csv(tmp_path / "csv" / "shedding.csv").p_mw.tolist() == pytest.approx(shedding.p_mw.tolist())
    load_mw = parse_matpower(result.export_matpower(), "export").buses.load_mw.sum()
    assert load_mw + result.list_branch_flows().loss_mw == pytest.approx(300, abs=1e-3)
    assert result.get_contingencies(wait=120).status == "completed"

    (tmp_path / "forecast.csv").write_bytes(SHORTAGE)
    options = ("--forecast", tmp_path / "forecast.csv", "--json")
    result.download_files(tmp_path / "downloaded")
    assert run_tdopf("verify", grid_directory, tmp_path / "downloaded", *options)["passed"]
    local = run_tdopf("solve", grid_directory, "--output", tmp_path / "local", *options)
    assert local["unserved_mw"] == pytest.approx(latest.unserved_mw, rel=1e-5)

    ordinary = publish_forecast(client, grid, 1)
    assert not ordinary.summary.degraded and ordinary.read_table("shedding").empty
    assert ordinary.compare_with(result).unserved_mw_change == -latest.unserved_mw
    assert (read_gauge("degraded"), read_gauge("unserved_megawatts")) == (0, 0)
    wait_until(lambda: not list_warnings())
    replay = wait_for_result(client, client.replay_case(grid, format_interval(0)))
    assert replay.summary.unserved_mw == pytest.approx(latest.unserved_mw, rel=1e-5)


def test_studies_and_batches_report_their_shed_load(client, http, grid):
    study = wait_for_result(client, client.submit_study(grid, SHORTAGE))
    batch = client.wait_for_batch(client.submit_batch(grid, [encode_forecast(), SHORTAGE]))
    rows = client.get_batch_summary(grid, batch.batch_id)
    assert [row.unserved_mw for row in rows] == pytest.approx([0, study.summary.unserved_mw], rel=1e-5)
    assert [row.penalty_cost for row in rows] == pytest.approx([0, study.summary.penalty_cost], rel=1e-5)
    header = http.get(f"/v1/grids/{grid}/batches/{batch.batch_id}/summary.csv").text.splitlines()[0]
    assert header.endswith(",reason,unserved_mw,penalty_cost,security")


def test_feeder_that_sheds_a_part_of_its_load_is_reported(cluster, client, grid):
    result = publish_forecast(client, grid, 0, b"feeder,element,ampacity_scale\nradial,limits,0.1\n")
    setpoints, (row,) = result.get_feeder_setpoints("radial"), result.list_rows("shedding").rows
    assert 0.05 < setpoints.shed_fraction < 0.95
    assert (row["feeder"], row["fraction"], row["cause"]) == ("radial", setpoints.shed_fraction, "feeder_limits")
    assert client.get_latest(grid).unserved_mw == pytest.approx(setpoints.shed_mw)
    assert result.summary.penalty_cost == pytest.approx(10_000 * setpoints.shed_mw)
    connection = "--url", cluster.urls[0], "--token", cluster.tokens.admin
    assert f"{setpoints.shed_fraction:.2%} of every load" in run_tdopf("feeder", grid, "radial", *connection)
    assert f"{setpoints.shed_mw:.3f} MW (feeder limits)" in run_tdopf("latest", grid, *connection)
    assert publish_forecast(client, grid, 1).get_feeder_setpoints("radial").shed_fraction == 0


def test_outages_that_island_a_feeder_shed_its_load(cluster, client, grid):
    result = publish_forecast(client, grid, 0, b"feeder,element,in_service\n,branch.1,false\n,branch.3,false\n")
    setpoints = result.get_feeder_setpoints("radial")
    assert (setpoints.p_mw, setpoints.shed_fraction, setpoints.shedding_cause) == (0, 1, "islanded")
    assert result.summary.unserved_mw_by_cause == {"islanded": pytest.approx(45 + setpoints.shed_mw)}
    assert result.get_feeder_setpoints("regulators").shed_fraction == 0
    assert [row["p_mw"] for row in result.list_rows("shedding", feeder="radial").rows] == [setpoints.shed_mw]
    assert parse_matpower(result.export_matpower(), "export").buses.load_mw[1] == 0
    assert result.list_bus_prices().total_count == 4 and result.export_opendss("radial")
    connection = "--url", cluster.urls[0], "--token", cluster.tokens.admin
    assert "100.00% of every load" in run_tdopf("feeder", grid, "radial", *connection)
    assert publish_forecast(client, grid, 1).get_feeder_setpoints("radial").p_mw > 0


@pytest.mark.parametrize(
    ("p_min_mw", "rows", "expected_mw"),
    [
        (28.5, "f1,load.*,0.001", 0),
        (40, "f1,load.*,0.001", 29),
        (29.5, "f1,limits,,1.08,1.1\nf2,load.*,1.5", 0),
    ],
    ids=["load", "unbalanced", "needed neighbour"],
)
def test_island_is_de_energised_only_if_it_cannot_balance_without_contributions(
    client, tmp_path, p_min_mw, rows, expected_mw
):
    (tmp_path / "case.m").write_text(
        f"""mpc.version = '2'; mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.05 0.95; 2 1 100 20 0 0 1 1 0 115 1 1.05 0.95;
            3 1 25 5 0 0 1 1 0 115 1 1.05 0.95];
        mpc.gen = [1 0 0 200 -200 1 100 1 300 0; 3 0 0 30 -30 1 100 1 60 {p_min_mw}];
        mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 40 0];
        mpc.branch = [1 2 0.005 0.05 0.02 0 0 0 0 0 1; 2 3 0.01 0.08 0.02 0 0 0 0 0 1];"""
    )
    (tmp_path / "f.dss").write_text(
        "New Circuit.f basekv=12.47 bus1=head\nNew Line.trunk bus1=head bus2=a length=0.1\n"
        "New Load.a bus1=a kv=12.47 kw=2000 kvar=300\nSet VoltageBases=[12.47]\nCalcV\n"
    )
    (tmp_path / "feeders.csv").write_text("feeder,bus,model\nf1,3,f.dss\nf2,3,f.dss\nmain,2,f.dss\n")
    (tmp_path / "grid.toml").write_text(
        f'name = "island-{p_min_mw:.0f}-{len(rows)}"\ntransmission = "case.m"\nfeeders = "feeders.csv"\n[shortage]\n'
    )
    grid = client.add_grid(tmp_path).grid.name
    table = f"feeder,element,scale,voltage_min_pu,voltage_max_pu\n{rows}\nmain,load.*,0.9\n"
    client.contribute_rows(grid, table.encode(), format_interval(0))
    result = publish_forecast(client, grid, 0, b"element,in_service\nbranch.2,false\n")
    assert result.summary.unserved_mw == pytest.approx(expected_mw, abs=1e-3)
    assert [feeder for feeder, status in list_statuses(client, grid, "latest") if status != "merged"] == ["f1"]
