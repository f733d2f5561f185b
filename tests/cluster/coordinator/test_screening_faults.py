"""A worker or the leader that is lost during a case's screening changes nothing in its result. On real processes."""

import signal

import pytest

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.cluster import start_cluster, wait_until
from testbed.patching import patch_nodes
from testbed.service import publish_forecast
from testbed.solving_cluster import wait_until_replicated
from tests.support.screening_faults import OWN_PROCESS, SWITCH_NAME, install_screening_faults
from tests.support.secure_grids import OVERLOADED, write_secure_grid

TABLE_NAMES = ("buses", "generators", "security_outages", "security_violations", "security_limits")


@pytest.fixture(scope="module")
def switch_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switches")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, switch_directory):
    with (
        patch_nodes(switch_directory, install_screening_faults),
        start_cluster(tmp_path_factory.mktemp("faults"), worker_count=3) as running,
    ):
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with Client(cluster.urls, cluster.tokens.admin, timeout=120) as connected:
        yield connected


def read_tables(result):
    return {name: result.read_file(f"{name}.parquet") for name in TABLE_NAMES}


@pytest.fixture(scope="module")
def expected_tables(client, tmp_path_factory):
    client.add_grid(write_secure_grid(tmp_path_factory.mktemp("grid"), "intact"))
    result = publish_forecast(client, "intact", 0, OVERLOADED)
    assert result.summary.security == "overloaded"
    return read_tables(result)


@pytest.mark.parametrize(
    ("role", "signal_number"),
    [(Role.WORKER, signal.SIGSTOP), (Role.WORKER, signal.SIGKILL), (Role.COORDINATOR, signal.SIGKILL)],
)
def test_result_is_the_same_after_a_loss(
    cluster, client, switch_directory, expected_tables, tmp_path, role, signal_number
):
    cluster.wait_until_ready()
    grid = client.add_grid(write_secure_grid(tmp_path / "grid", f"{role}-{signal_number}")).grid.name
    leader = wait_until_replicated(cluster, grid).leader
    names_by_pid = {cluster.get_pid(name): name for name in [leader, *cluster.get_node_names(Role.WORKER)]}
    target_pid = OWN_PROCESS if role is Role.WORKER else cluster.get_pid(leader)
    (tmp_path / SWITCH_NAME).write_text(f"{signal_number} {target_pid}")
    (tmp_path / SWITCH_NAME).rename(switch_directory / SWITCH_NAME)

    result = publish_forecast(client, grid, 0, OVERLOADED)

    (record,) = switch_directory.glob("sent by *")
    record.unlink()
    target_pid = target_pid or int(record.name.split()[-1])
    if signal_number == signal.SIGSTOP:
        cluster.resume_node(names_by_pid[target_pid])
    else:
        wait_until(lambda: cluster.get_process_state(names_by_pid[target_pid]).pid not in (None, target_pid))
    assert read_tables(result) == expected_tables
    assert result.case.latency_seconds < result.case.deadline_seconds
