import json
import logging
import signal
import socket
import subprocess
import sys

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from tdopf.cluster.runtime.logs import JsonFormatter, rotate_logs
from tdopf.cluster.runtime.process import RestartBackoff
from tdopf.cluster.supervisor import ports
from tdopf.cluster.supervisor.daemon import get_supervisor_pid, run_supervisor
from tdopf.cluster.supervisor.messages import GET_CONFIG
from tdopf.cluster.supervisor.status import ClusterError
from tdopf.model.errors import InputError
from testbed.cluster import RunningCluster, has_exited, start_cluster, wait_until
from testbed.service import run_tdopf


def get_pids(status):
    return {node.name: node.pid for node in status.nodes}


def test_only_the_killed_node_is_restarted(cluster):
    before, restart_count = get_pids(cluster.get_status()), cluster.get_process_state("storage-1").restart_count
    cluster.kill_node("storage-1")
    cluster.wait_until_ready()
    assert [name for name, pid in get_pids(cluster.get_status()).items() if pid != before[name]] == ["storage-1"]
    assert cluster.get_process_state("storage-1").restart_count == restart_count + 1


def test_node_starts_from_the_configuration_on_disk(cluster):
    cluster.stop_node("storage-1")
    config = replace(cluster.config, revision=cluster.config.revision + 1)
    cluster.directory.write_config(config)
    cluster.start_node("storage-1", wait=False)
    address = config.hosts[0].address
    assert cluster.run(lambda context: context.rpc.call(address, GET_CONFIG, None, timeout=60)) == config
    cluster.wait_until_ready()


def test_nodes_return_after_the_fork_server_is_killed(cluster):
    node = psutil.Process(cluster.get_pid("storage-0"))
    node.parent().kill()
    wait_until(lambda: has_exited(node))
    cluster.wait_until_ready()
    assert cluster.get_pid("storage-0") != node.pid


def test_acknowledged_data_survives_killing_the_supervisor_which_leaves_no_orphan(cluster):
    ref = cluster.run(lambda context: context.blobs.put(b"durable"))
    cluster.run(lambda context: context.etcd.put("durable", b"1"))
    supervisor, *descendants = cluster.list_processes()
    supervisor.kill()
    wait_until(lambda: all(map(has_exited, [supervisor, *descendants])))
    assert {node.state for node in cluster.get_status().nodes} == {"down"}
    cluster.start()
    assert cluster.run(lambda context: context.blobs.get(ref)) == b"durable"
    assert cluster.run(lambda context: context.etcd.get("durable")).value == b"1"


def test_stop_ends_every_process_even_if_paused(cluster):
    cluster.pause_node("storage-0")
    cluster.pause_node("etcd-0")
    _, *descendants = cluster.list_processes()
    cluster.stop()
    assert all(map(has_exited, descendants))
    cluster.start()


def test_starting_a_running_cluster_changes_nothing(cluster):
    before = get_pids(cluster.get_status())
    assert get_pids(cluster.start()) == before
    with pytest.raises(InputError, match="already running"):
        run_supervisor(cluster.directory)


def test_edit_takes_effect_only_once_it_is_validated(tmp_path):
    def read_running_settings():
        address = cluster.config.hosts[0].address
        cluster.start_node("storage-0")  # The supervisor drops its cached configuration.
        return cluster.run(lambda context: context.rpc.call(address, GET_CONFIG, None, timeout=60)).settings

    def edit_config(old, new):
        cluster.directory.config_path.write_text(cluster.directory.config_path.read_text().replace(old, new))

    with start_cluster(tmp_path, roles=["storage"], settings={"storage": {"min_free_bytes": 1}}) as cluster:
        edit_config("min_free_bytes", "min_free_byte")
        for command in ("apply", "up"):
            assert "min_free_byte" in run_tdopf("cluster", command, "--data-dir", cluster.path, expected_status=2)
            assert read_running_settings() == {"storage": {"min_free_bytes": 1}}
        edit_config("min_free_byte = 1", "min_free_bytes = 2")
        run_tdopf("cluster", "apply", "--data-dir", cluster.path)
        assert read_running_settings() == {"storage": {"min_free_bytes": 2}}

        for value, applies in ((3, False), (4, True)):
            cluster.stop()
            edit_config(f"min_free_bytes = {value - 1}", f"min_free_bytes = {value}")
            if applies:
                run_tdopf("cluster", "apply", "--data-dir", cluster.path)
            cluster.start()
            assert read_running_settings() == {"storage": {"min_free_bytes": value}}


def test_refused_option_leaves_a_running_cluster_alone(cluster):
    before = get_pids(cluster.get_status())
    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(InputError, match="is not available"):
        cluster.start(port=listener.getsockname()[1], settings={"storage": {"min_free_bytes": 1}})
    with pytest.raises(InputError, match=r"--replicas is 5, but .* was created with 3"):
        cluster.start(replica_count=5)
    assert get_pids(cluster.get_status()) == before


def test_starting_a_running_cluster_does_not_wait_for_a_stopped_node(cluster):
    cluster.stop_node("storage-1")
    assert [node.name for node in cluster.start(timeout=20).nodes if node.state == "down"] == ["storage-1"]
    cluster.start_node("storage-1")


def test_node_that_cannot_start_is_reported_with_its_log(tmp_path):
    cluster = RunningCluster(tmp_path)
    cluster.start(roles=["storage"])
    cluster.stop()
    with (
        socket.create_server(cluster.config.get_node("storage-2").address),
        pytest.raises(ClusterError, match=r"(?s)storage-2 fails to start.*Address already in use"),
    ):
        cluster.start()
    assert get_supervisor_pid(cluster.directory) is None


def test_logs_are_json_lines(cluster):
    for name in ("supervisor", "storage-0"):
        records = [json.loads(line) for line in cluster.read_log(name).splitlines()]
        assert {record["process"] for record in records} == {name}


def test_log_record_holds_extra_fields_and_the_exception_on_one_line():
    try:
        raise ValueError("first\nsecond")
    except ValueError:
        record = logging.makeLogRecord(
            {"msg": "failed", "count": np.int64(3), "exc_info": sys.exc_info(), "levelname": "ERROR"}
        )
    [line] = JsonFormatter("worker-1").format(record).splitlines()
    fields = json.loads(line)
    assert (fields["message"], fields["count"], fields["level"]) == ("failed", 3, "error")
    assert fields["exception"].endswith("first\nsecond")


def test_rotation_truncates_a_log_under_its_writer(tmp_path):
    with (tmp_path / "node.log").open("ab", buffering=0) as log_file:
        log_file.write(b"old record\n")
        rotate_logs(tmp_path, max_bytes=5)
        log_file.write(b"new\n")
        rotate_logs(tmp_path, max_bytes=5)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {
        "node.log": "new\n",
        "node.log.1": "old record\n",
    }


def test_restart_delay_doubles_up_to_a_limit_and_resets_after_a_stable_run():
    backoff = RestartBackoff()
    assert [backoff.compute_delay(run_seconds=0.5) for _ in range(8)] == [0.1, 0.2, 0.4, 0.8, 1.6, 3.2, 5.0, 5.0]
    assert backoff.compute_delay(run_seconds=60) == 0.1


def test_reserved_port_is_not_given_to_another_cluster():
    port, lock = ports.reserve_gateway_port(ports.sample_gateway_ports())
    with lock, pytest.raises(InputError, match=f"port {port} is not available"):
        ports.reserve_gateway_port([port])


def test_cluster_stops_with_a_caller_that_is_killed(tmp_path):
    script = f"""
import os, pathlib, signal
from tdopf.cluster.supervisor.local_cluster import start_local_cluster
start_local_cluster(pathlib.Path({str(tmp_path)!r}), roles=["storage"], stop_with_caller=True)
os.kill(os.getpid(), signal.SIGKILL)
"""
    cluster = RunningCluster(tmp_path)
    try:
        assert subprocess.run([sys.executable, "-c", script]).returncode == -signal.SIGKILL
        wait_until(lambda: get_supervisor_pid(cluster.directory) is None)
    finally:
        cluster.stop()
