"""Three hosts, of which one has a wrong date or some are lost. Host c leads the grid and serves the client."""

import time

import pytest

from tdopf.client import Client
from tdopf.cluster.catalog import keys
from testbed.clocks import enable_clock_faults, set_clock_error
from testbed.cluster import wait_until
from testbed.deployment import start_deployment
from testbed.service import encode_forecast, format_interval, open_http, publish_forecast, wait_for_result, write_grid

DAY = 86400.0
GRID = "hosts"
SETTINGS = {"coordinator": {"garbage_collection_interval_seconds": 0.2, "garbage_grace_seconds": 3.0}}


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with pytest.MonkeyPatch.context() as monkeypatch:
        enable_clock_faults(monkeypatch)
        with start_deployment(tmp_path_factory.mktemp("clocks"), settings=SETTINGS) as running:
            running.stop_node("coordinator-1")
            assert {running.config.get_node(name).host for name in ("coordinator-0", "gateway-0")} == {"c"}
            yield running


@pytest.fixture(scope="module")
def client(deployment, tmp_path_factory):
    with Client(deployment.urls[:1], deployment.tokens.admin, timeout=60) as connected:
        connected.add_grid(write_grid(tmp_path_factory.mktemp("grid"), GRID))
        connected.update_policy(GRID, result_retention_seconds=30 * DAY)
        publish_forecast(connected, GRID, 0)
        yield connected


def wait_for_collection(deployment):
    """Return once a whole collection has run."""

    def read_version():
        item = deployment.run(lambda context: context.etcd.get(keys.LAST_COLLECTION))
        return item.version if item else 0

    initial_version = read_version()
    wait_until(lambda: read_version() >= initial_version + 2)


def find_clock_problems(client):
    return [problem for problem in client.get_health().problems if "clock" in problem]


@pytest.mark.parametrize(("error_seconds", "direction"), [(365 * DAY, "ahead of"), (-60 * DAY, "behind")])
def test_wrong_clock_deletes_nothing_ends_nothing_and_is_reported(deployment, client, error_seconds, direction):
    index = len(client.list_cases(GRID))
    set_clock_error(deployment.get_host("c"), error_seconds)
    deployment.stop_node("coordinator-0")
    with Client(deployment.urls[1:], deployment.tokens.admin, timeout=60) as other_client:
        case = other_client.submit_forecast(GRID, encode_forecast(), format_interval(index))
    deployment.kill_node("gateway-0")
    deployment.start_node("coordinator-0")
    wait_for_result(client, case)
    case = publish_forecast(client, GRID, index + 1).case
    assert abs(case.received_at.timestamp() - time.time()) < 600 and case.latency_seconds < 90
    assert not client.get_latest(GRID).stale
    (problem,) = wait_until(lambda: find_clock_problems(client))
    assert "host c" in problem and direction in problem
    wait_for_collection(deployment)

    set_clock_error(deployment.get_host("c"), 0.0)
    wait_until(lambda: not find_clock_problems(client))
    assert not client.get_latest(GRID).stale
    publish_forecast(client, GRID, index + 2)
    wait_for_collection(deployment)
    for case in client.list_cases(GRID):
        assert client.get_result(GRID, case.case_id).read_file("nodes.parquet")


def test_saved_results_stay_readable_by_time_from_a_majority_of_restarted_hosts(deployment, client):
    publish_forecast(client, GRID, len(client.list_cases(GRID)))
    wait_for_result(client, client.submit_study(GRID, encode_forecast()))
    case_ids = [case.case_id for studies in (False, True) for case in client.list_cases(GRID, studies=studies)]

    def read_results(reader):
        return [reader.get_result(GRID, case_id).read_file("nodes.parquet") for case_id in case_ids]

    expected = read_results(client)
    wait_for_collection(deployment)  # By now, every replica has the last result.
    for name in "abc":
        deployment.get_host(name).kill_all()
    deployment.start_host("a")
    deployment.wait_until_ready("gateway-2", timeout=900)
    with open_http(deployment, gateway_index=2) as http:  # The other two may have deleted the grid since.
        assert http.get(f"/v1/grids/{GRID}/results/{case_ids[0]}").status_code == 503
    deployment.start_host("b")
    deployment.wait_until_ready("gateway-1", "storage-0", "storage-1", timeout=900)
    with Client(deployment.urls, deployment.tokens.read, timeout=60) as reader:
        assert read_results(reader) == expected
    with open_http(deployment, gateway_index=2) as http:
        assert http.get(f"/v1/grids/{GRID}/results/{case_ids[0]}/feeders/radial").status_code == 200
        for path in ("latest", f"results/{format_interval(1000)}"):
            assert http.get(f"/v1/grids/{GRID}/{path}").status_code == 503
