"""Two machines have the files and the address of host c, and each reaches itself at that address."""

import os
import shutil
import signal
import time
from contextlib import suppress

import psutil
import pytest

from tdopf.cluster.storage.messages import READ_VERIFIED_MARKS
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS
from tdopf.cluster.transport.method import RemoteError, RpcError
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment
from testbed.network import create_network
from tests.cluster.etcd.test_etcd_availability import get_value, put_value
from tests.support.known_failures import mark_known_failure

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


def has_member_process(cluster, machine_name):
    with suppress(psutil.NoSuchProcess):
        return any(process.name().startswith("etcd") for process in cluster.get_host(machine_name).list_processes())
    return has_member_process(cluster, machine_name)


def wait_until_replaced(cluster):
    """etcd can also exit by itself, when the leader commits an entry that only the successor has acknowledged."""
    wait_until(lambda: "does not answer at" in cluster.get_host("c").read_log("supervisor"))
    assert not has_member_process(cluster, "c")


def start_successor(cluster):
    route_address(cluster.network, "d")
    cluster.start_host("d")
    wait_until(lambda: has_member_process(cluster, "d"))
    cluster.wait_until_ready()


@mark_known_failure("a former machine stops only after a probe has reached its successor")
def test_member_of_a_partitioned_former_machine_stops_before_its_successor_starts(cluster):
    with cluster.network.cut_links([("c", "a"), ("c", "b")]):
        start_successor(cluster)
        assert not has_member_process(cluster, "c")


def test_member_of_a_partitioned_former_machine_stops_when_it_reconnects(cluster):
    with cluster.network.cut_links([("c", "a"), ("c", "b")]):
        start_successor(cluster)
    route_address(cluster.network, "d")
    wait_until_replaced(cluster)
    cluster.get_host("a").kill_all()
    put_value(cluster, b"saved")


def test_member_of_a_former_machine_is_not_restarted_after_a_failure(cluster):
    former_host, member = cluster.get_host("c"), psutil.Process(cluster.get_pid("etcd-2"))
    supervisor = former_host.list_processes()[0]
    supervisor.suspend()  # Its periodic probes must not detect the successor before the exit.
    try:
        member.send_signal(signal.SIGQUIT)  # Exits with status 2, like a panic.
        start_successor(cluster)
        log_length = len(former_host.read_log("supervisor"))
    finally:
        supervisor.resume()
    wait_until_replaced(cluster)
    assert "etcd member rejoined" not in former_host.read_log("supervisor")[log_length:]


def test_former_machine_that_regains_the_address_does_not_resume_its_old_log(cluster):
    start_successor(cluster)
    wait_until_replaced(cluster)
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


@pytest.mark.parametrize(
    "is_detected", [True, pytest.param(False, marks=mark_known_failure("it looks like any restart of a supervisor"))]
)
def test_former_machine_that_regains_the_address_confirms_no_outdated_marks(cluster, is_detected):
    def get_mark_state(node_name):
        """Return "verified" for verified marks, and None if the node does not answer."""
        address = cluster.config.get_node(node_name).address
        try:
            cluster.run(lambda context: context.rpc.call(address, READ_VERIFIED_MARKS, None, timeout=5))
        except RpcError as error:
            return str(error) if isinstance(error, RemoteError) else None
        return "verified"

    wait_until(lambda: get_mark_state("storage-2") == "verified")
    if not is_detected:
        cluster.get_host("c").kill_all()
    start_successor(cluster)
    if is_detected:
        wait_until_replaced(cluster)
    for name in ("etcd-1", "storage-1"):
        cluster.stop_node(name)
    cluster.run(lambda context: context.blobs.advance_mark("main", 1))
    for name in "ad":
        cluster.get_host(name).kill_all()
    route_address(cluster.network, "c")
    if not is_detected:
        cluster.start_host("c")
    for name in ("etcd-1", "storage-1"):
        cluster.start_node(name, wait=False)
    wait_until(lambda: get_mark_state("storage-1") == "verified")  # It has read the marks of storage-2.
    for _ in range(20):  # storage-2 needs one exchange to become current.
        assert "may be an old copy" in wait_until(lambda: get_mark_state("storage-2"))
        time.sleep(0.5)


@mark_known_failure("the only host that the former machine reaches still routes the address to it")
def test_one_of_two_machines_that_different_hosts_reach_stops_its_nodes(cluster):
    network, address = cluster.network, cluster.network.addresses["c"]
    for name in "ab":
        network.run_ip("c", f"route add blackhole {network.addresses[name]}")
    time.sleep(2 * PROBE_TIMEOUT_SECONDS)  # A blackhole route does not drop the reply to a pending request.
    route_address(network, "d")
    # Host a keeps its route to the former machine, and therefore never reaches the successor.
    network.run_ip("a", f"neighbour replace {address} dev eth0 lladdr {MAC_ADDRESSES['c']} nud permanent")
    cluster.start_host("d")
    cluster.wait_until_ready("etcd-2")
    network.run_ip("d", f"route add blackhole {network.addresses['a']}")
    time.sleep(2 * PROBE_TIMEOUT_SECONDS)
    with network.cut_links([("a", "b")]):
        network.run_ip("c", f"route delete blackhole {network.addresses['a']}")
        time.sleep(15)
        assert any("does not answer at" in cluster.get_host(name).read_log("supervisor") for name in "cd")
