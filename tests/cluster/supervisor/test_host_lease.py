"""Two machines have the files and the address of host c, and each reaches itself at that address."""

import os
import shutil

import pytest

from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment
from testbed.network import create_network
from tests.cluster.etcd.test_etcd_availability import get_value, put_value

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("ip"), reason="requires root and iproute2")

MAC_ADDRESSES = {"c": "02:00:00:00:01:03", "d": "02:00:00:00:01:04"}


def route_address(network, machine_name):
    """Deliver the other machines' packets for the address of host c to ``machine_name``."""
    for name, device in (("a", "eth0"), ("b", "eth0"), ("bridge", "br0")):
        entry = f"{network.addresses['c']} dev {device} lladdr {MAC_ADDRESSES[machine_name]} nud permanent"
        network.run_ip(name, f"neighbour replace {entry}")


@pytest.fixture
def cluster(tmp_path):
    """As behind NAT, machines c and d connect from addresses of their own, whichever has the host's."""
    with create_network("abcd") as network:
        for index, (name, mac_address) in enumerate(MAC_ADDRESSES.items()):
            network.run_ip(name, f"link set eth0 address {mac_address}")
            network.run_ip(name, "address flush dev eth0")
            network.run_ip(name, f"address add 10.77.0.{100 + index}/24 dev eth0")
            network.run_ip(name, f"address add {network.addresses['c']}/32 dev lo")
        route_address(network, "c")
        with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES, network=network) as deployment:
            ignore = shutil.ignore_patterns("nodes", "logs", "*.tmp", "clock*")
            shutil.copytree(deployment.get_host("c").path, deployment.get_host("d").path, ignore=ignore)
            yield deployment


def start_successor(cluster):
    former_pid = cluster.get_pid("etcd-2")
    route_address(cluster.network, "d")
    cluster.start_host("d")
    assert cluster.get_pid("etcd-2") != former_pid
    assert former_pid not in [process.pid for process in cluster.get_host("c").list_processes()]
    cluster.wait_until_ready()


def test_member_of_a_partitioned_former_machine_stops_before_its_successor_starts(cluster):
    with cluster.network.cut_links([("c", "a"), ("c", "b")]):
        start_successor(cluster)
    route_address(cluster.network, "d")
    wait_until(lambda: "does not answer at" in cluster.get_host("c").read_log("supervisor"))
    cluster.get_host("a").kill_all()
    put_value(cluster, b"saved")


def test_former_machine_that_regains_the_address_does_not_resume_its_old_log(cluster):
    start_successor(cluster)
    cluster.stop_node("etcd-1")
    put_value(cluster, b"saved")
    for name in "ad":
        cluster.get_host(name).kill_all()
    route_address(cluster.network, "c")
    cluster.start_node("etcd-1", wait=False)
    wait_until(lambda: (state := cluster.get_process_state("etcd-2")).pid or "recovery is blocked" in state.problem)
    assert cluster.get_process_state("etcd-2").pid is None
    cluster.start_host("a")
    cluster.wait_until_ready()
    assert get_value(cluster) == b"saved"


def test_members_resume_without_an_operator_after_every_lease_has_ended(cluster):
    put_value(cluster, b"saved")
    cluster.get_host("c").kill_all()
    with cluster.network.cut_links([("a", "b")]):
        for name in ("etcd-0", "etcd-1"):
            wait_until(lambda name=name: "no majority" in cluster.get_process_state(name).problem)
    cluster.wait_until_ready("etcd-0", "etcd-1")
    assert get_value(cluster) == b"saved"
