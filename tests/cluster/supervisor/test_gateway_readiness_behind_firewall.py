import os
import shutil
import subprocess

import pytest

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.cluster import wait_until
from testbed.deployment import start_deployment
from testbed.network import create_network

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("iptables"), reason="requires root and iptables")


def test_gateway_that_reaches_one_etcd_member_is_a_health_problem(tmp_path):
    roles = (Role.ETCD, Role.STORAGE, Role.GATEWAY)
    with create_network("abc") as network, start_deployment(tmp_path, "abc", 0, roles, network=network) as cluster:
        with network.enter_namespace("c"):
            rule = ["OUTPUT", "-o", "eth0", "-p", "tcp", "--dport", str(cluster.config.get_node("etcd-0").port)]
            subprocess.run(["iptables", "-A", *rule, "-j", "DROP"], check=True)
        gateways = {node.host: node for node in cluster.config.get_nodes(Role.GATEWAY)}
        url = cluster.config.get_gateway_url(gateways["a"])
        with Client(url, cluster.tokens.read, ca_file=cluster.directory.authority_certificate_path) as client:
            wait_until(lambda: f"{gateways['c'].name} is not ready" in str(client.get_health().problems))
