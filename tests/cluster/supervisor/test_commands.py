import json
import shlex
import socket
import ssl
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import httpx
import psutil
import pytest
from click.testing import CliRunner

from tdopf.cli.main import command
from tdopf.cluster.supervisor.messages import ClusterError
from tdopf.cluster.supervisor.ports import choose_loopback_hostname
from testbed.cluster import RunningCluster, has_exited, start_cluster, wait_until
from testbed.deployment import RunningDeployment
from testbed.service import run_tdopf


@pytest.fixture
def run_command(tmp_path):
    """Return a function that runs a ``tdopf cluster`` command on one data directory and parses its output."""

    def invoke_command(*arguments, exit_status=0):
        arguments = ["cluster", *map(str, arguments), "--data-dir", str(tmp_path), "--json"]
        result = CliRunner().invoke(command, arguments, catch_exceptions=False)
        assert result.exit_code == exit_status, result.output
        return json.loads(result.stdout)

    yield invoke_command
    RunningCluster(tmp_path).destroy()


def count_roles(status):
    return Counter(node["role"] for node in status["nodes"])


def test_cluster_starts_scales_stops_and_restarts(run_command):
    started = run_command("up", "--workers", 2, "--failure-domains", 4)
    assert started["ready"]
    assert count_roles(started) == {"etcd": 3, "storage": 3, "coordinator": 2, "gateway": 2, "worker": 2}
    assert len({node["failure_domain"] for node in started["nodes"]}) == 4
    assert all(Path(node["data_dir"]).is_dir() for node in started["nodes"])
    processes = {node["name"]: psutil.Process(node["pid"]) for node in started["nodes"]}
    assert len(set(processes.values())) == 12

    scaled = run_command("scale", "--workers", 4)
    assert scaled["ready"]
    assert len({node["failure_domain"] for node in scaled["nodes"] if node["role"] == "worker"}) == 4
    assert count_roles(run_command("scale", "--workers", 1))["worker"] == 1
    wait_until(lambda: [name for name, process in processes.items() if has_exited(process)] == ["worker-1"])

    degraded = run_command("stop-node", "storage-2")
    assert [node["name"] for node in degraded["nodes"] if node["state"] == "down"] == ["storage-2"]
    run_command("start-node", "storage-2")
    wait_until(lambda: run_command("status")["ready"])

    assert run_command("down") == {"stopped": True}
    assert all(map(has_exited, processes.values()))
    assert run_command("down") == {"stopped": False}
    assert not run_command("status")["ready"]

    restarted = run_command("up")
    assert (restarted["urls"], restarted["token"]) == (started["urls"], started["token"])
    assert count_roles(restarted)["worker"] == 1


def test_port_in_use_is_bad_input(run_command):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        assert f"port {port} is not available" in run_command("up", "--port", port, exit_status=2)["error"]


def test_invalid_settings_are_refused_before_anything_is_written(run_command, tmp_path):
    settings = ("--set", "storage.min_free_bytes=many", "--set", "etcd.typo=1", "--set", "gatway.x=1")
    error = run_command("up", *settings, exit_status=2)["error"]
    assert all(text in error for text in ("min_free_bytes", "typo", "gatway"))
    assert not (tmp_path / "cluster.toml").exists()


@pytest.mark.parametrize("name", ["status", "down", "apply"])
def test_directory_without_a_cluster_is_bad_input(run_command, tmp_path, name):
    assert str(tmp_path) in run_command(name, exit_status=2)["error"]


def test_initialized_hosts_serve_https_and_receive_an_edited_configuration(run_command, tmp_path):
    hosts = [f"{name}={choose_loopback_hostname()}:9100" for name in "abc"]
    directories = run_command("init", *hosts, "--workers", 1, "--port", 9099)["host_directories"]
    deployment = RunningDeployment(tmp_path)
    with ExitStack() as stack:
        stack.callback(deployment.destroy)
        for path in directories.values():
            arguments = [sys.executable, "-c", "from tdopf.cli.main import main; main()", "node", "--data-dir", path]
            supervisor = stack.enter_context(subprocess.Popen(arguments))
            stack.callback(supervisor.terminate)
        deployment.wait_until_ready(timeout=900)
        assert {node["failure_domain"] for node in run_command("status")["nodes"]} == set("abc")

        config_path = deployment.directory.config_path
        config_path.write_text(config_path.read_text().replace("port = 9099", "port = 9098\nhttps = true"))
        assert run_command("apply") == {"unreached_hosts": []}
        deployment.wait_until_ready()
        status = run_command("status")
        tls_context = ssl.create_default_context(cafile=status["ca_file"])
        tls_context.verify_flags |= ssl.VERIFY_X509_STRICT
        with httpx.Client(verify=tls_context, trust_env=False, timeout=60) as client:
            for url in status["urls"]:
                assert url.startswith("https://") and url.endswith(":9098")
                assert client.get(f"{url}/v1/grids", headers={"Authorization": f"Bearer {status['token']}"}).is_success
    assert supervisor.returncode == 0


def test_cluster_without_etcd_logs_names_the_command_that_resumes_it(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        cluster.destroy()
        with pytest.raises(ClusterError, match="tdopf cluster resume --accept-data-loss") as error:
            cluster.start(timeout=60)
        run_tdopf(*shlex.split(str(error.value).splitlines()[-1])[1:])
        assert cluster.start().ready
