"""Hosts move one at a time to a copy of the source that has another protocol version and other numerics."""

import os
import re
import shutil
from pathlib import Path
from unittest import mock

import pytest

import tdopf
from tdopf.client import Client
from tdopf.cluster.supervisor.operations import add_host
from tdopf.cluster.transport.versions import BUILD_ID
from testbed.cluster import wait_until
from testbed.deployment import create_loopback_host, start_deployment
from testbed.service import publish_forecast, write_grid
from testbed.solving_cluster import get_leader

# The next version reverses each reply row on the wire, so a solve that mixed builds would fail.
FORECAST = b"feeder,element,stored_kwh\nradial,storage.battery,400\n"  # Every interval has the same optimum.
NEXT_VERSION_EDITS = (
    ("cluster/transport/versions.py", r"(?m)^PROTOCOL_VERSION = ", "PROTOCOL_VERSION = 1 + "),
    ("cluster/worker/session.py", r"np\.array\(rows\)", "np.array(rows)[:, ::-1]"),
    ("cluster/coordinator/rounds/attempt.py", r"reply\.rows\[is_used\]", "reply.rows[is_used][:, ::-1]"),
    ("cluster/coordinator/cases/inputs.py", r'tag="warm-state/', 'tag="next-warm-state/'),
)


@pytest.fixture
def next_version(tmp_path):
    """The directory of the changed package. It includes the compiled kernels, which the edits do not affect."""
    package = shutil.copytree(Path(tdopf.__file__).parent, tmp_path / "next" / "tdopf")
    for name, pattern, replacement in NEXT_VERSION_EDITS:
        source, count = re.subn(pattern, replacement, (package / name).read_text())
        assert count == 1, name
        (package / name).write_text(source)
    return package.parent


def test_every_forecast_is_published_while_hosts_are_upgraded_in_turn(tmp_path, request):
    with start_deployment(tmp_path, "abc") as cluster:
        next_version = request.getfixturevalue("next_version")  # After the first start has compiled the kernels.
        ca_file = cluster.directory.authority_certificate_path
        with Client(cluster.urls, cluster.tokens.admin, ca_file=ca_file, timeout=60) as client:
            client.add_grid(write_grid(tmp_path / "grid", "grid"))
            results = [publish_forecast(client, "grid", 0, FORECAST)]

            def get_leader_build():
                leader = cluster.config.get_node(get_leader(cluster, "grid"))
                status = cluster.run(lambda context: context.get_node_statuses([leader]))[leader.name]
                return status and status.build

            for host in "cab":
                cluster.get_host(host).stop()
                results.append(publish_forecast(client, "grid", len(results), FORECAST))
                with mock.patch.dict(os.environ, PYTHONPATH=str(next_version)):
                    cluster.start_host(host)
                cluster.wait_until_ready(timeout=600)
                if host == "a":  # Most workers now run the next version, and so does the coordinator on c.
                    wait_until(lambda: get_leader_build() not in (None, BUILD_ID))
                    wait_until(lambda: "2 builds" in str(client.get_health().warnings))
                results.append(publish_forecast(client, "grid", len(results), FORECAST))

    objectives = [result.summary.objective for result in results]
    assert objectives == pytest.approx([objectives[0]] * 7, rel=1e-4)
    assert not results[4].summary.warm_started and results[5].summary.warm_started


def test_forecast_is_published_after_the_hosts_without_workers_are_upgraded_first(tmp_path, request):
    with start_deployment(tmp_path, "abc", workers_per_host=0) as cluster:
        cluster.run(lambda context: add_host(context, create_loopback_host("d"), 1))
        cluster.start_host("d")
        cluster.wait_until_ready(timeout=600)
        next_version = request.getfixturevalue("next_version")
        ca_file = cluster.directory.authority_certificate_path
        with Client(cluster.urls, cluster.tokens.admin, ca_file=ca_file, timeout=60) as client:
            client.add_grid(write_grid(tmp_path / "grid", "grid"))
            for host in "bc":  # Those of the initial coordinators.
                cluster.get_host(host).stop()
                with mock.patch.dict(os.environ, PYTHONPATH=str(next_version)):
                    cluster.start_host(host)
                cluster.wait_until_ready(timeout=600)
            publish_forecast(client, "grid", 0, FORECAST)
        assert cluster.config.get_node(get_leader(cluster, "grid")).host == "d"
