"""N-1 screening on a real cluster, from Python, HTTP and the command line."""

import pandas
import pytest

from tdopf.api.errors import NotFoundError
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.references import ReferenceWalker
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.config.schema import Role
from tdopf.cluster.transport.background_gate import PAUSE_BACKGROUND_WORK
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.result.decoding import decode_transmission_tables
from tdopf.model.contingency import OperatingPoint, Outage
from tdopf.model.result import build_transmission_solution
from testbed.oracle.outages import solve_outage
from testbed.service import encode_forecast, format_interval, publish_forecast, run_tdopf, wait_for_result, write_grid

DERATED = b"element,rating_mva\nbranch.*,75\n"


def pause_workers(cluster, seconds):
    async def send_pauses(context):
        for node in context.config.get_nodes(Role.WORKER):
            await context.rpc.call(node.address, PAUSE_BACKGROUND_WORK, seconds, timeout=10)

    cluster.run(send_pauses)


def test_screening_is_off_by_default(cluster, client, grid):
    result = publish_forecast(client, grid, 0)
    assert result.get_contingencies(wait=30).status == "disabled"
    assert "--contingencies" in run_tdopf("contingencies", grid, cluster=cluster, expected_status=1)
    with pytest.raises(NotFoundError, match="screening is off"):
        result.read_contingency_table("outages")


def test_violations_are_stored_and_shown(cluster, client, http, grid, tmp_path):
    policy = run_tdopf("grid", "policy", grid, "--contingencies", "--json", cluster=cluster)["policy"]
    assert policy["screens_contingencies"]
    result = publish_forecast(client, grid, 0, DERATED)
    screening = result.get_contingencies(wait=60)
    network = parse_matpower(result.export_matpower(), "export")  # Has the feeders' draws.
    assert screening.status == "completed"
    assert screening.summary.outage_count == len(network.branches.in_service) + len(network.generators.in_service)

    files = {f"{name}.parquet": result.read_file(f"{name}.parquet") for name in ("buses", "generators", "boundaries")}
    point = OperatingPoint(network, build_transmission_solution(decode_transmission_tables(files)))
    overloads = [violation for violation in screening.violations if violation.unit == "MVA"]
    assert overloads and overloads == sorted(overloads, key=lambda violation: -violation.value)
    for violation in overloads:
        (kind, number), row = violation.outage.split("."), int(violation.element.split(".")[1]) - 1
        flow_mva = solve_outage(point, Outage(kind == "gen", int(number) - 1))[1][row]
        assert (violation.value, violation.bound) == (pytest.approx(flow_mva, abs=0.1), 75)

    outages = result.read_contingency_table("outages")
    assert len(outages) == screening.summary.outage_count
    assert [row.outage for row in screening.outages] == list(outages["outage"][outages["status"] != "solved"])
    reply = http.get(f"/v1/grids/{grid}/results/latest/contingencies", params={"limit": 1}).json()
    assert reply == run_tdopf("contingencies", grid, "--limit", 1, "--json", cluster=cluster)
    assert len(reply["violations"]) == 1
    assert overloads[0].element in run_tdopf("contingencies", grid, "--output", tmp_path / "n1", cluster=cluster)
    assert len(pandas.read_parquet(tmp_path / "n1" / "violations.parquet")) == screening.summary.violation_count


def test_forecasts_do_not_wait_for_a_screening(cluster, client, grid):
    client.update_policy(grid, is_priority=False, screens_contingencies=True)
    publish_forecast(client, grid, 0).get_contingencies(wait=60)
    pause_workers(cluster, 300.0)
    try:
        first = publish_forecast(client, grid, 1)
        assert first.get_contingencies(wait=0.5).status == "pending"
        second = publish_forecast(client, grid, 2)
    finally:
        pause_workers(cluster, 0.0)
    assert second.get_contingencies(wait=60).status == "completed"
    assert first.get_contingencies().status == "skipped"


def test_studies_are_screened_while_the_policy_is_on(client, grid):
    unscreened = wait_for_result(client, client.submit_study(grid, encode_forecast()))
    client.update_policy(grid, screens_contingencies=True)
    assert unscreened.get_contingencies().status == "skipped"
    expected = publish_forecast(client, grid, 0, DERATED).get_contingencies(wait=60)
    batch = client.wait_for_batch(client.submit_batch(grid, [DERATED]))
    for result in (
        wait_for_result(client, client.submit_study(grid, DERATED)),
        wait_for_result(client, client.replay_case(grid, format_interval(0))),
        client.get_result(grid, client.get_batch_summary(grid, batch.batch_id)[0].case_id),
    ):
        values = [violation.value for violation in result.get_contingencies().violations]
        assert values and values == pytest.approx([violation.value for violation in expected.violations], rel=1e-2)


def test_solve_writes_the_report_of_its_own_result(tmp_path):
    (tmp_path / "forecast.csv").write_bytes(DERATED)
    arguments = "solve", write_grid(tmp_path / "grid", "screened"), "--output", tmp_path / "result"
    output = run_tdopf(*arguments, "--forecast", tmp_path / "forecast.csv", "--contingencies")
    violations = pandas.read_parquet(tmp_path / "result" / "contingencies" / "violations.parquet")
    assert f"{violations['outage'].nunique()} with violations" in output and 75 in violations["bound"].tolist()
    run_tdopf(*arguments)
    assert not list((tmp_path / "result" / "contingencies").glob("*.parquet"))


def test_report_outlives_its_leader_a_worker_and_a_collection(cluster, client, grid):
    result = publish_forecast(client, grid, 0, DERATED)
    pause_workers(cluster, 300.0)
    client.update_policy(grid, screens_contingencies=True)
    assert result.get_contingencies(wait=0.5).status == "pending"
    cluster.kill_node(client.get_health().grids[grid].leader, *cluster.get_node_names(Role.WORKER))
    screening = result.get_contingencies(wait=120)
    assert screening.status == "completed" and screening.violations
    publish_forecast(client, grid, 1).get_contingencies(wait=60)

    async def collect_and_read(context):
        catalog = Catalog(context.etcd, context.blobs)
        await collect_garbage(context, 0)
        case = await catalog.get_case(grid, result.case.case_id)
        assert case.contingencies in await ReferenceWalker(context.blobs.get).list_case_blobs(case)
        return await catalog.read_contingency_report(case)

    assert result.read_contingency_file("violations") in cluster.run(collect_and_read)
