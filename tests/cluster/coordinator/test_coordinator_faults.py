"""A fault of one coordinator process fails no case, and a long computation ends no term. On real processes."""

import itertools
import socket

import psutil
import pytest

from tdopf.client import Client
from tdopf.cluster.inputs.parser_pool import ParseJob, _Partition
from testbed.cluster import start_cluster, wait_until
from testbed.patching import patch_nodes
from testbed.service import run_forecast, write_grid
from testbed.solving_cluster import wait_until_replicated
from tests.support.coordinator_faults import EVERY_PROCESS, install_coordinator_faults

INTERVAL_INDICES = itertools.count()


@pytest.fixture(scope="module")
def switch_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("switches")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, switch_directory):
    with (
        patch_nodes(switch_directory, install_coordinator_faults),
        start_cluster(tmp_path_factory.mktemp("faults")) as running,
    ):
        yield running


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    with Client(cluster.urls, cluster.tokens.admin, timeout=120) as connected:
        connected.add_grid(write_grid(tmp_path_factory.mktemp("grid"), "grid"))
        yield connected


@pytest.fixture
def leader(cluster, client):
    cluster.wait_until_ready()
    return wait_until_replicated(cluster, "grid").leader


@pytest.fixture
def run_with_fault(client, switch_directory):
    def run_case(fault, process, deadline=60):
        (switch_directory / fault).write_text(str(process))
        try:
            return run_forecast(client, "grid", next(INTERVAL_INDICES), deadline=deadline)
        finally:
            (switch_directory / fault).unlink()

    return run_case


@pytest.mark.parametrize("fault", ["memory", "thread", "hang"])
def test_leader_without_resources_is_restarted_and_its_case_is_published(cluster, leader, run_with_fault, fault):
    pid = cluster.get_pid(leader)
    case = run_with_fault(fault, pid)
    assert case.status == "published", case.reason
    wait_until(lambda: cluster.get_process_state(leader).pid not in (None, pid))


def test_unexpected_error_of_one_leader_leaves_the_case_to_another(cluster, leader, run_with_fault):
    case = run_with_fault("corrupt", cluster.get_pid(leader))
    assert case.status == "published", case.reason


def test_unexpected_error_of_every_leader_fails_the_case(leader, run_with_fault):
    case = run_with_fault("corrupt", EVERY_PROCESS)
    assert (case.status, case.reason) == ("failed", "internal error: ValueError: corrupt")


def test_step_on_the_event_loop_that_outlasts_the_lease_ends_no_term(leader, run_with_fault):
    case = run_with_fault("long step", EVERY_PROCESS)
    assert case.status == "published", case.reason


def test_leader_whose_event_loop_is_blocked_is_replaced(cluster, leader, run_with_fault):
    case = run_with_fault("blocked loop", cluster.get_pid(leader))
    cluster.kill_node(leader)
    assert case.status == "published", case.reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the thread that renews the lease needs the GIL")
def test_native_call_that_holds_the_gil_beyond_the_lease_ends_no_term(leader, run_with_fault):
    case = run_with_fault("native call", EVERY_PROCESS, deadline=15)
    assert case.status == "published", case.reason


def test_parser_pool_does_not_blame_a_table_for_the_exit_of_its_launcher():
    node_end, launcher_end = socket.socketpair()
    launcher_end.close()
    job = ParseJob(b"feeder,element\n", "forecast", None, "key", returns_forecast=False)
    with node_end, pytest.raises(ChildProcessError):
        _Partition(node_end, niceness=0)._run_job(job)


def test_paused_parser_costs_no_forecast(cluster, client, leader, run_with_fault):
    assert run_with_fault("no fault", EVERY_PROCESS).status == "published"
    _launcher, *parsers = psutil.Process(cluster.get_pid(leader)).children(recursive=True)
    for parser in parsers:
        parser.suspend()
    case = run_forecast(client, "grid", next(INTERVAL_INDICES), b"feeder,element,scale\n,bus.*,0.987\n", deadline=90)
    assert case.status == "published", case.reason
