"""Two machines have the files and the address of host c, and each reaches itself at that address."""

import os
import shutil
import signal
from contextlib import aclosing, contextmanager, suppress

import psutil
import pytest

from tdopf.cluster.catalog.checksums import is_damaged
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.evidence import DiskEvidence
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.membership import find_voter_id, list_members
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError
from tdopf.cluster.etcd.process import get_data_directory
from tdopf.cluster.etcd.rejoin import prepare_rejoin
from tdopf.cluster.runtime.process import ProcessState
from tdopf.cluster.storage.messages import READ_VERIFIED_MARKS, StorageUnavailableError
from tdopf.filesystem.volatile_record import VolatileRecord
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
            network.run_ip(name, f"address add 10.42.0.{100 + index}/24 dev eth0")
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


@contextmanager
def suspend_processes(processes):
    for process in processes:
        process.suspend()
    try:
        yield
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()


def list_voter_ids(cluster):
    async def list_ids(context):
        members = await list_members(context.etcd)
        return [find_voter_id(members, node) for node in context.config.get_nodes(Role.ETCD)], len(members)

    voter_ids, member_count = cluster.run(list_ids)
    assert member_count == len(voter_ids)
    return voter_ids


def wait_until_retired(cluster, machine_name="c"):
    """etcd also exits by itself, when a peer reports that its identity was removed."""
    wait_until(lambda: "this machine is retired as" in cluster.get_host(machine_name).read_log("supervisor"))
    assert not has_member_process(cluster, machine_name)


def start_successor(cluster):
    route_address(cluster.network, "d")
    cluster.start_host("d")
    wait_until(lambda: has_member_process(cluster, "d"))
    cluster.wait_until_ready()


@pytest.mark.parametrize("fault", ["partition", "pause"])
def test_former_machine_completes_no_majority_with_the_only_host_that_it_reaches(cluster, fault):
    """Its supervisor is paused, so only the other hosts can exclude it."""
    network, voter_ids = cluster.network, list_voter_ids(cluster)
    supervisor, *nodes = cluster.get_host("c").list_processes()
    with suspend_processes([supervisor]):
        with network.cut_links([("c", "a"), ("c", "b")]) if fault == "partition" else suspend_processes(nodes):
            start_successor(cluster)
            put_value(cluster, b"saved")
        assert [old == new for old, new in zip(voter_ids, list_voter_ids(cluster), strict=True)] == [True, True, False]
        for name in "bd":
            cluster.get_host(name).kill_all()
        route_address(network, "c")
        with pytest.raises(StorageUnavailableError, match="is retired"):
            cluster.run(lambda context: context.blobs.put(b"data"))
        with pytest.raises(StorageUnavailableError, match="is retired"):
            cluster.run(lambda context: context.blobs.read_marks_of_every_group())
        with pytest.raises(EtcdUnavailableError):
            cluster.run(lambda context: context.etcd.put("other", b"value"))
    wait_until_retired(cluster)


def test_partitioned_former_machine_stops_when_it_reconnects(cluster):
    with cluster.network.cut_links([("c", "a"), ("c", "b")]):
        start_successor(cluster)
    route_address(cluster.network, "d")
    wait_until_retired(cluster)
    cluster.get_host("a").kill_all()
    put_value(cluster, b"saved")


def test_member_of_a_former_machine_does_not_take_its_successors_identity_after_a_failure(cluster):
    former_host, member = cluster.get_host("c"), psutil.Process(cluster.get_pid("etcd-2"))
    with suspend_processes(former_host.list_processes()[:1]):
        member.send_signal(signal.SIGQUIT)  # Exits with status 2, like a panic.
        start_successor(cluster)
        log_length, voter_ids = len(former_host.read_log("supervisor")), list_voter_ids(cluster)

        async def rejoin_as_former_machine(context):
            node = context.config.get_node("etcd-2")
            evidence = DiskEvidence(get_data_directory(context.directory, node.name))
            async with aclosing(EtcdMember(context, node, ProcessState(node.name), evidence, is_damaged)) as member:
                await prepare_rejoin(member, context.config, context.rpc)

        with pytest.raises(EtcdError, match="a later machine of host c runs etcd-2"):
            former_host.run(rejoin_as_former_machine)
    wait_until_retired(cluster)
    assert "etcd member rejoined" not in former_host.read_log("supervisor")[log_length:]
    assert list_voter_ids(cluster) == voter_ids


def test_former_machine_that_regains_the_address_does_not_resume_its_old_log(cluster):
    start_successor(cluster)
    wait_until_retired(cluster)
    cluster.stop_node("etcd-1")
    put_value(cluster, b"saved")
    for name in "ad":
        cluster.get_host(name).kill_all()
    route_address(cluster.network, "c")
    cluster.start_node("etcd-1", wait=False)
    wait_until(lambda: "is retired" in cluster.get_process_state("etcd-2").problem)
    assert cluster.get_process_state("etcd-2").pid is None
    cluster.start_host("a")
    cluster.wait_until_ready()
    assert get_value(cluster) == b"saved"


@pytest.mark.parametrize("is_running", [True, False])
def test_former_machine_that_regains_the_address_confirms_no_outdated_marks(cluster, is_running):
    def read_verified_marks():
        return cluster.run(lambda context: context.blobs.read_marks_of_every_group(READ_VERIFIED_MARKS))

    def has_verified_marks(node_name):
        addresses = [cluster.config.get_node(node_name).address]
        return cluster.run(lambda context: context.rpc.gather_replies(addresses, READ_VERIFIED_MARKS, None, 5))

    wait_until(lambda: has_verified_marks("storage-1") and has_verified_marks("storage-2"))
    if not is_running:
        cluster.get_host("c").kill_all()
    start_successor(cluster)
    for name in ("etcd-1", "storage-1"):
        cluster.stop_node(name)
    cluster.run(lambda context: context.blobs.advance_mark("main", 1))
    for name in "ad":
        cluster.get_host(name).kill_all()
    route_address(cluster.network, "c")
    if not is_running:
        cluster.start_host("c")
    for name in ("etcd-1", "storage-1"):
        cluster.start_node(name, wait=False)
    wait_until_retired(cluster)
    with pytest.raises(StorageUnavailableError):
        read_verified_marks()
    assert not list(VolatileRecord(cluster.get_host("c").path / "nodes/storage-2/marks-v1").directory.glob("*"))
    cluster.start_host("a")
    cluster.wait_until_ready()
    wait_until(lambda: has_verified_marks("storage-1") and has_verified_marks("storage-2"))
    assert read_verified_marks() == {"main": 1}


def test_successor_counts_only_once_both_other_hosts_reach_it(cluster):
    network, successor = cluster.network, cluster.get_host("d")
    route_address(network, "d")
    # Host a keeps its route to the former machine.
    network.run_ip(
        "a", f"neighbour replace {network.addresses['c']} dev eth0 lladdr {MAC_ADDRESSES['c']} nud permanent"
    )
    cluster.start_host("d")
    wait_until(lambda: "another machine answers at" in successor.read_log("supervisor"))
    assert not successor.directory.nodes_directory.exists()
    assert "retired" not in cluster.get_host("c").read_log("supervisor")
    route_address(network, "d")
    wait_until(lambda: has_member_process(cluster, "d"))
    wait_until_retired(cluster)
    cluster.wait_until_ready()
