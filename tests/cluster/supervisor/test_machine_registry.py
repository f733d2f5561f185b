import asyncio
import copy
import shutil
import socket

import pytest

from tdopf.cluster.config.machines import UNTAGGED
from tdopf.cluster.etcd.recovery import survey_members
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor import hardware
from tdopf.cluster.supervisor.operations import resume_cluster
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.filesystem.durability import create_directory
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until, wait_until_async
from testbed.deployment import start_deployment
from tests.cluster.etcd.test_etcd_availability import get_value, put_value
from tests.support.scripted_hosts import run_scripted_cluster

pytestmark = pytest.mark.anyio


@pytest.fixture
async def cluster(tmp_path):
    async with run_scripted_cluster(tmp_path / "cluster") as hosts:
        yield hosts


def list_runnable_roles(host):
    nodes = host.context.config.get_host_nodes(host.record.host_name)
    return {node.role for node in nodes if not host.registry.find_problem(node)}


def set_adapters(path, monkeypatch, addresses):
    shutil.rmtree(path, ignore_errors=True)
    for index, address in enumerate(addresses):
        create_directory(path / f"eth{index}" / "device")
        (path / f"eth{index}" / "address").write_text(address + "\n")
    monkeypatch.setattr(hardware, "NETWORK_DEVICE_DIRECTORY", path)


async def test_registered_machine_needs_no_other_host_after_a_reboot(cluster):
    generation = cluster["c"].record.generation
    for name in "ab":
        await cluster[name].disconnect()
    await cluster["c"].reboot()
    await cluster["c"].register()
    assert cluster["c"].record.generation == generation
    assert list_runnable_roles(cluster["c"]) >= set(INFRASTRUCTURE_ROLES)


@pytest.mark.parametrize(("host_names", "absent_names"), [("abc", "b"), ("abcde", "de")])
async def test_successor_runs_no_replica_until_every_majority_knows_it(tmp_path, host_names, absent_names):
    async with run_scripted_cluster(tmp_path, host_names) as cluster:
        for name in "a" + absent_names:
            await cluster[name].disconnect()
        successor = await cluster.start_machine("successor", "a")
        await successor.register()
        assert list_runnable_roles(successor) == {
            node.role for node in successor.context.config.get_host_nodes("a")
        } - {*INFRASTRUCTURE_ROLES}
        await cluster[absent_names[0]].connect()
        await successor.register()
        assert list_runnable_roles(successor) >= set(INFRASTRUCTURE_ROLES)

        await cluster["c"].reboot()
        for _ in range(2):  # The other hosts do not reach the former machine, so it does not register again.
            await cluster["a"].register()
            assert list_runnable_roles(cluster["a"]) == set()
        await successor.register()
        assert successor.registry.is_complete


async def test_disk_image_on_other_adapters_is_another_machine(tmp_path, monkeypatch):
    set_adapters(tmp_path / "net", monkeypatch, ["02:00:00:00:00:01", "02:00:00:00:00:02"])
    async with run_scripted_cluster(tmp_path / "cluster") as cluster:
        for addresses, is_registered in ((["02:00:00:00:00:02"], True), (["02:00:00:00:00:03"], False)):
            set_adapters(tmp_path / "net", monkeypatch, addresses)
            await cluster["c"].reboot()
            assert cluster["c"].record.is_registered == is_registered


@pytest.mark.parametrize("has_restarted", [False, True])
async def test_machine_that_is_rolled_back_with_its_memory_gives_up_its_identity(cluster, has_restarted):
    host, registry = cluster["c"], cluster["c"].registry
    record, memory = host.record, {name: copy.copy(vars(registry)[name]) for name in ("_states", "_exchange_count")}
    if has_restarted:
        await host.reboot()
    await cluster["b"].disconnect()
    for _ in range(2):
        await host.register()
    vars(registry).update(memory)
    registry._store.record = record
    await cluster["a"].disconnect()
    for _ in range(3):
        await registry.exchange_states()
    await cluster["a"].connect()
    await registry.exchange_states()
    assert registry.needs_reset.is_set() and "retired" in registry.find_problem()


async def test_retired_machine_votes_only_after_it_has_registered_and_caught_up_again(cluster):
    host, generation = cluster["c"], cluster["c"].record.generation
    host.registry.retire_machine("it was rolled back")
    await host.registry.register_machine()  # Its supervisor has not yet voided the evidence.
    assert not host.record.generation and not await host.voter.catch_up()
    await host.register()
    assert host.record.generation > generation and host.record.voter_tag is None
    assert not host.voter.is_current() and await host.voter.catch_up()


async def test_voter_that_a_machine_has_inherited_is_foreign_to_its_copy(cluster):
    cluster["c"].context.directory.machine.update_record(has_inherited_voter=True)
    await cluster["c"].reboot()
    assert not cluster["c"].record.has_foreign_voter
    await cluster["c"].disconnect()
    assert (await cluster.start_machine("successor", "c")).record.has_foreign_voter


async def test_only_the_kernels_event_of_a_new_vm_generation_is_reported(monkeypatch):
    sender, receiver = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    monkeypatch.setattr(hardware, "open_kernel_events", lambda: receiver)
    reports = []
    task = asyncio.create_task(hardware.watch_vm_generation(lambda: reports.append(None)))
    with sender:
        sender.send(b"add@/devices/virtual/net/veth0\0ACTION=add\0SUBSYSTEM=net\0")
        sender.send(b"change@/devices/platform/QEMUVGID:00\0ACTION=change\0NEW_VMGENID=1\0DRIVER=vmgenid\0")
        await wait_until_async(lambda: reports)
    await cancel_tasks([task])
    assert len(reports) == 1


@pytest.mark.parametrize("has_successor", [False, True])
async def test_upgraded_machine_keeps_its_replicas_unless_the_host_has_a_registered_one(tmp_path, has_successor):
    async with run_scripted_cluster(tmp_path) as cluster:
        for host in cluster.values():
            await host.disconnect()
        for name in "c" if has_successor else "abc":
            shutil.rmtree(cluster[name].path / "machine")
            create_directory(cluster[name].path / "nodes" / f"etcd-{'abc'.index(name)}" / "data")
            (cluster[name].path / "common-format-version").write_text("4\n")
        await cluster["c"].start()
        assert list_runnable_roles(cluster["c"]) >= set(INFRASTRUCTURE_ROLES)
        for name in "ab":
            await cluster[name].start()
        await cluster["c"].registry.exchange_states()
        await cluster["c"].registry.register_machine()
        assert cluster["c"].registry.is_complete == (not has_successor)
        assert cluster["c"].record.voter_tag == (None if has_successor else UNTAGGED)


def test_copied_host_beside_a_dead_one_counts_on_the_operators_statement(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        put_value(cluster, b"saved")
        for name in "bc":
            cluster.get_host(name).stop()
        shutil.copytree(cluster.get_host("c").path, cluster.get_host("successor").path)
        cluster.start_host("successor")
        wait_until(lambda: "to register this machine" in cluster.get_process_state("etcd-2").problem)
        cluster.run(lambda context: resume_cluster(context, Assurance.DISKS_ARE_CURRENT))
        assert get_value(cluster) == b"saved"
        cluster.wait_until_ready("storage-2")
        cluster.run(lambda context: context.blobs.put(b"data"))


def test_cluster_whose_hosts_were_all_copied_waits_for_the_operator_and_replaces_its_voters(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=["etcd"]) as cluster:
        put_value(cluster, b"saved")
        for name in "abc":
            cluster.get_host(name).stop()
        for name in "abc":
            shutil.copytree(cluster.get_host(name).path, cluster.get_host(f"new-{name}").path)
            cluster.start_host(f"new-{name}")
        wait_until(lambda: "may still vote with it" in cluster.get_process_state("etcd-0").problem)
        wait_until(lambda: not cluster.run(lambda context: survey_members(context.config, context.rpc)).errors)
        cluster.run(lambda context: resume_cluster(context, Assurance.DISKS_ARE_CURRENT))
        # A later recovery must not count these logs as copies.
        survey = cluster.run(lambda context: survey_members(context.config, context.rpc))
        assert survey.probes and not any(probe.disk.has_foreign_voter for probe in survey.probes.values())
        for name in "abc":
            cluster.get_host(f"new-{name}").stop()
            cluster.start_host(f"new-{name}")
            cluster.wait_until_ready()
        for name in "abc":
            cluster.get_host(f"new-{name}").kill_all()
            assert "etcd member has a new identity" in cluster.get_host(f"new-{name}").read_log("supervisor")
        for name in "abc":
            cluster.start_host(f"new-{name}")
        cluster.wait_until_ready()
        assert get_value(cluster) == b"saved"
