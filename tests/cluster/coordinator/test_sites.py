"""Two sites and a witness, in network namespaces."""

import os
import shutil
from contextlib import ExitStack

import pytest

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from testbed.cluster import transfer_etcd_leadership, wait_until
from testbed.service import encode_forecast, format_interval, publish_forecast, run_tdopf, wait_for_result, write_grid
from testbed.sites import SITES, WITNESS_NAME, count_witness_blobs, isolate_site, list_site_urls, start_sites
from testbed.solving_cluster import get_leader, suspend_nodes, wait_until_replicated

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("ip"), reason="requires root and iproute2")

GRID = "example"


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    directory, settings = tmp_path_factory.mktemp("sites"), {"storage": {"repair_interval_seconds": 1.0}}
    with start_sites(directory, round_trip_seconds=0.01, settings=settings) as deployment:
        with connect(deployment, "east") as client:
            client.add_grid(write_grid(directory / "grid", GRID))
        yield deployment


def connect(deployment, site):
    ca_file = deployment.directory.authority_certificate_path
    return Client(list_site_urls(deployment, site), deployment.tokens.admin, ca_file=ca_file, timeout=120)


def read_files(result):
    return {name: result.read_file(name) for name in result.info.file_sizes}


def test_site_is_changed_while_serving_and_health_names_the_risk(deployment):
    with connect(deployment, "east") as client:
        assert {node.site for node in client.get_health().nodes} == {*SITES, WITNESS_NAME}
        assert not [warning for warning in client.get_health().warnings if "site" in warning]
        run_tdopf("cluster", "set-site", "east", "c", "--data-dir", deployment.path)
        wait_until(lambda: "site east would leave etcd without a majority" in " ".join(client.get_health().warnings))
        run_tdopf("cluster", "set-site", "west", "c", "--data-dir", deployment.path)
        wait_until(lambda: not [warning for warning in client.get_health().warnings if "site" in warning])
    assert f"{WITNESS_NAME} (witness)" in run_tdopf("cluster", "status", "--data-dir", deployment.path)


def test_witness_gives_up_the_leadership_of_etcd(deployment):
    (witness,) = [node for node in deployment.config.get_nodes(Role.ETCD) if node.host == WITNESS_NAME]
    transfer_etcd_leadership(deployment, witness)

    def is_led_elsewhere():
        try:
            status = deployment.run(
                lambda context: context.etcd.endpoints.post_to_member(witness.address, "maintenance/status", {})
            )
        except EtcdUnavailableError:  # No member leads during the transfer.
            return False
        return status.get("leader") not in (None, status["header"]["member_id"])

    wait_until(is_led_elsewhere)


def test_no_result_or_warm_start_is_lost_when_each_site_fails_in_turn(deployment):
    """The second site fails before the first has copied anything, so only the witness can hand its results over."""
    config = deployment.config
    first_site = config.get_site(config.get_node(get_leader(deployment, GRID)))
    (second_site,) = SITES.keys() - {first_site}
    leader_workers = [node.name for node in config.get_nodes(Role.WORKER) if config.get_site(node) == first_site]
    with connect(deployment, second_site) as client, ExitStack() as first_fault:
        results = [publish_forecast(client, GRID, 0)]
        health = wait_until_replicated(deployment, GRID)
        assert health.replicated_feeder_count == health.feeder_count > 0
        with suspend_nodes(deployment, leader_workers):
            case = client.submit_forecast(GRID, encode_forecast(1.01), format_interval(1))
            first_fault.enter_context(isolate_site(deployment, first_site))
        results += [wait_for_result(client, case), publish_forecast(client, GRID, 2)]
        assert [result.info.counters["cold_feeders"] for result in results[1:]] == [0, 0]
        expected_files = list(map(read_files, results))
        assert count_witness_blobs(deployment) > 0
        first_fault.callback(lambda: [deployment.get_host(name).kill_all() for name in SITES[second_site]])

    with connect(deployment, first_site) as client:
        assert client.get_latest(GRID).forecast_time == results[2].info.case.forecast_time
        assert [read_files(client.get_result(GRID, format_interval(index))) for index in range(3)] == expected_files
        assert publish_forecast(client, GRID, 3).info.counters["cold_feeders"] == 0

    for name in SITES[second_site]:
        deployment.start_host(name)
    deployment.wait_until_ready()
    wait_until(lambda: count_witness_blobs(deployment) == 0)
