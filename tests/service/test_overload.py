"""Crowds of readers and of grids on a running cluster. benchmarks/overload measures their latency."""

import asyncio
import http.client
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import aiohttp

from tdopf.cluster.catalog.keys import LEADERS
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import Delete
from testbed.service import FEEDER_ROWS, format_interval, publish_forecast, run_forecast, run_tdopf, write_grid
from testbed.solving_cluster import get_leader, register_grid_copies


def test_crowd_of_readers_is_served_by_forecast_time(cluster, client, grid):
    publish_forecast(client, grid, 0)

    async def read_feeder(session, url):
        async with session.get(f"{url}/v1/grids/{grid}/results/{format_interval(0)}/feeders/radial") as response:
            return response.status, (await response.json()).get("feeder")

    async def run_readers():
        headers = {"Authorization": f"Bearer {cluster.tokens.read}"}
        async with aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=500)) as session:
            return await asyncio.gather(*(read_feeder(session, url) for url in cluster.urls * 500))

    assert set(asyncio.run(run_readers())) == {(200, "radial")}


def test_many_grids_publish_at_once_under_one_lease_per_coordinator(cluster, client, grid):
    names = [f"{grid}-{index}" for index in range(60)]
    register_grid_copies(cluster, grid, names)
    with ThreadPoolExecutor(len(names)) as executor:
        assert {case.status for case in executor.map(lambda name: run_forecast(client, name, 0), names)} == {
            "published"
        }
    leaders = cluster.run(lambda context: context.etcd.get_prefix(LEADERS)).items
    assert len({item.lease for item in leaders}) <= len(cluster.get_node_names(Role.COORDINATOR))


def test_coordinator_leads_again_after_its_leader_key_is_deleted(cluster, client, grid):
    first_epoch = publish_forecast(client, grid, 0).info.counters["epoch"]
    get_leader(cluster, grid)
    cluster.run(lambda context: context.etcd.transact([], [Delete(LEADERS + grid)]))
    assert publish_forecast(client, grid, 1).info.counters["epoch"] > first_epoch


def test_slow_uploads_hold_no_import_slot(cluster, client, tmp_path):
    with ExitStack() as uploads:
        for url in cluster.urls * 5:
            connection = uploads.enter_context(closing(http.client.HTTPConnection(url.removeprefix("http://"))))
            headers = {"Authorization": f"Bearer {cluster.tokens.admin}", "Content-Length": "1000"}
            connection.request("PUT", "/v1/grids/slow", b"x", headers)
        assert client.add_grid(write_grid(tmp_path, "beside-slow-uploads")).imported_feeder_count == 2


def test_probes_answer_head(http):
    assert [http.head(path).status_code for path in ("/healthz", "/readyz")] == [200, 200]


def test_feeder_name_may_contain_url_syntax(cluster, client, tmp_path):
    name = "a{b}%2f?x#y"
    client.add_grid(write_grid(tmp_path / "grid", "url-syntax", [FEEDER_ROWS[0] | {"feeder": name}]))
    assert publish_forecast(client, "url-syntax", 0).get_feeder_setpoints(name).feeder == name
    run_tdopf("export", "opendss", "url-syntax", "--output", tmp_path / "scripts", cluster=cluster)
    assert len(list((tmp_path / "scripts").glob("*.dss"))) == 1
