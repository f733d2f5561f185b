"""A host that answers the other supervisors, but cannot connect to them."""

import os
import shutil
import subprocess

import pytest

from testbed.deployment import start_deployment
from testbed.network import create_network
from tests.cluster.etcd.test_etcd_availability import get_value, put_value

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("iptables"), reason="requires root and iptables")


def test_four_of_five_hosts_recover_beside_a_host_without_outgoing_connections(tmp_path):
    settings = {"etcd": {"absent_member_timeout_seconds": 15.0}}
    with (
        create_network("abcde") as network,
        start_deployment(tmp_path, "abcde", 0, ["etcd"], settings, network) as cluster,
    ):
        put_value(cluster, b"saved")
        for name in "abcde":
            cluster.get_host(name).kill_all()
        with network.enter_namespace("e"):
            subprocess.run(["iptables", "-A", "OUTPUT", "-o", "eth0", "-p", "tcp", "--syn", "-j", "DROP"], check=True)
        for name in "eabcd":
            cluster.start_host(name)
        cluster.wait_until_ready("etcd-0", "etcd-1", "etcd-2", "etcd-3", timeout=60)
        assert get_value(cluster) == b"saved"
