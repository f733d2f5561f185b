"""The nodes of a host that is cut off from the etcd leader get answers from one member only."""

import os
import shutil

import pytest

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.cluster import find_etcd_leader, wait_until
from testbed.deployment import start_deployment
from testbed.network import create_network
from testbed.service import encode_forecast, format_interval, write_grid

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("ip"), reason="requires root and iproute2")


def test_coordinator_and_gateway_that_reach_one_etcd_member_publish(tmp_path):
    with create_network("abc") as network, start_deployment(tmp_path, network=network) as deployment:
        config, ca_file = deployment.config, deployment.directory.authority_certificate_path
        with Client(deployment.urls, deployment.tokens.admin, ca_file=ca_file) as client:
            client.add_grid(write_grid(tmp_path / "grid", "example"))
            client.update_policy("example", is_priority=False)  # No other coordinator preempts its leader.
        etcd_host = config.get_node(deployment.run(find_etcd_leader)).host
        affected, other = sorted(config.get_nodes(Role.COORDINATOR), key=lambda node: node.host == etcd_host)
        urls = [url for url in deployment.urls if f"//{affected.hostname}:" in url]

        with (
            network.cut_links([(affected.host, etcd_host)]),
            Client(urls, deployment.tokens.admin, ca_file=ca_file) as client,
        ):
            deployment.stop_node(other.name)

            def is_published():
                return client.get_case("example", case.case_id).status == "published"

            case = client.submit_forecast("example", encode_forecast(), format_interval(0), deadline=600)
            wait_until(is_published, timeout=120)
