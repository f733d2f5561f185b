"""Disk faults under which etcd, restarted without the gate, loses acknowledged writes or never starts."""

import uuid

import pytest

from tdopf.cluster.etcd.membership import find_voter_id, get_peer_url, list_members
from tdopf.cluster.etcd.messages import EtcdError, EtcdUnavailableError, encode_key_range
from tdopf.cluster.etcd.recovery import START_MEMBER, GateRequest, StartMode
from tdopf.cluster.transport.method import RemoteError
from tdopf.cluster.transport.tasks import map_concurrently
from testbed.cluster import start_cluster, wait_until, wait_until_async

pytestmark = pytest.mark.anyio

MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


async def write_keys(etcd, count=50):
    prefix = f"{uuid.uuid4()}/"
    await map_concurrently(lambda index: etcd.put(f"{prefix}{index}", b"value", timeout=60), range(count), 32)
    return prefix


async def assert_keys_survive(cluster, etcd, prefix, count=50):
    cluster.wait_until_ready()
    assert len((await etcd.get_prefix(prefix, timeout=60)).items) == count
    response, _ = await etcd.endpoints.post("cluster/member/list", {}, hedge_delay=1, timeout=60)
    assert len(response["members"]) == len(cluster.get_node_names("etcd"))
    assert not any(member.get("isLearner") for member in response["members"])


async def interrupt_learner_rejoin(cluster, etcd, name):
    """Leave the stopped member as directory version 3 does if it is interrupted in a rejoin."""
    member = cluster.config.get_node(name)
    (cluster.directory.get_node_directory(name) / "rejoining").touch()
    removal = {"ID": str(find_voter_id(await list_members(etcd), member))}
    for operation, body in (("remove", removal), ("add", {"peerURLs": [get_peer_url(member)], "isLearner": True})):
        await etcd.endpoints.post(f"cluster/member/{operation}", body, hedge_delay=60, timeout=60)


def damage_disk(cluster, name, fault, old_copy):
    if fault == "old":
        cluster.restore_disk(name, old_copy)
    else:
        cluster.erase_disk(name)


@pytest.mark.parametrize("fault", ["old", "empty"])
async def test_member_with_a_damaged_disk_rejoins_a_serving_cluster(cluster, context, fault):
    old_copy = cluster.copy_disk("etcd-0")
    prefix = await write_keys(context.etcd)
    cluster.stop_node("etcd-0")
    damage_disk(cluster, "etcd-0", fault, old_copy)
    cluster.start_node("etcd-0")
    await assert_keys_survive(cluster, context.etcd, prefix)


@pytest.mark.parametrize(("fault", "order"), [("old", MEMBERS), ("old", MEMBERS[::-1]), ("empty", MEMBERS[::-1])])
async def test_damaged_and_lagging_members_form_no_quorum_without_the_only_intact_copy(cluster, context, fault, order):
    intact, damaged, lagging = order
    old_copy = cluster.copy_disk(damaged)
    cluster.stop_node(lagging)
    prefix = await write_keys(context.etcd)
    cluster.stop_node(intact)
    cluster.stop_node(damaged)
    damage_disk(cluster, damaged, fault, old_copy)

    cluster.start_node(damaged, wait=False)
    cluster.start_node(lagging, wait=False)
    wait_until(lambda: f"{intact} is not enabled" in cluster.get_process_state(damaged).problem)
    with pytest.raises(EtcdUnavailableError):
        await context.etcd.get_prefix(prefix, timeout=2)

    cluster.start_node(intact)
    await assert_keys_survive(cluster, context.etcd, prefix)


@pytest.mark.parametrize("fault", ["old", "empty"])
async def test_disk_damaged_during_the_rejoin_of_another_member(cluster, context, fault):
    old_copy = cluster.copy_disk("etcd-1")
    cluster.stop_node("etcd-1")
    await interrupt_learner_rejoin(cluster, context.etcd, "etcd-1")
    cluster.start_node("etcd-1")  # The copy now holds a removed identity.
    cluster.stop_node("etcd-0")
    await interrupt_learner_rejoin(cluster, context.etcd, "etcd-0")
    prefix = await write_keys(context.etcd)
    cluster.stop_node("etcd-1")
    damage_disk(cluster, "etcd-1", fault, old_copy)
    cluster.start_node("etcd-0", wait=False)
    cluster.start_node("etcd-1", wait=False)
    await assert_keys_survive(cluster, context.etcd, prefix)


async def test_loss_of_two_disks_blocks_recovery_until_the_operator_accepts_it(cluster, context):
    cluster.stop_node("etcd-0")
    prefix = await write_keys(context.etcd)
    cluster.stop_node("etcd-1")
    for name in MEMBERS[:2]:
        cluster.erase_disk(name)
        cluster.start_node(name, wait=False)
    wait_until(lambda: "only 1 of 3 etcd members have a log" in cluster.get_process_state("etcd-0").problem)
    (cluster.directory.get_node_directory("etcd-0") / "rejoining").touch()
    await assert_keys_survive(cluster, context.etcd, prefix)


@pytest.mark.parametrize("names", [MEMBERS[:1], MEMBERS[1:], MEMBERS], ids=["one", "majority", "all"])
async def test_killed_members_recover(cluster, context, names):
    prefix = await write_keys(context.etcd)
    cluster.kill_node(*names)
    await assert_keys_survive(cluster, context.etcd, prefix)


async def test_start_command_of_a_superseded_recovery_is_refused(cluster, context):
    request = GateRequest("etcd-1", "an earlier recovery", StartMode.BOOTSTRAP)
    with pytest.raises(RemoteError, match="superseded"):
        await context.rpc.call(cluster.config.hosts[0].address, START_MEMBER, request, timeout=60)


async def test_cluster_that_lost_every_disk_does_not_start_empty(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        wait_until(lambda: not any(cluster.directory.get_bootstrap_marker_path(name).exists() for name in MEMBERS))
        for name in MEMBERS:
            cluster.stop_node(name)
            cluster.erase_disk(name)
        for name in MEMBERS:
            cluster.start_node(name, wait=False)
        wait_until(lambda: "only 0 of 3 etcd members have a log" in cluster.get_process_state("etcd-1").problem)
        assert [node.pid for node in cluster.get_status().nodes] == [None] * 3


async def test_two_of_five_members_rejoin_from_a_snapshot_and_history_is_compacted(tmp_path):
    settings = {"etcd": {"snapshot_count": 100, "history_retention": "1s"}}
    with start_cluster(tmp_path, roles=["etcd"], replica_count=5, settings=settings) as cluster:
        async with cluster.connect() as context:
            # etcd keeps 5,000 entries behind a snapshot; a member that is further behind receives the snapshot.
            prefix = await write_keys(context.etcd, count=5300)
            cluster.kill_node("etcd-1", "etcd-3")
            await assert_keys_survive(cluster, context.etcd, prefix, count=5300)
            cluster.kill_all()
            cluster.start()
            await assert_keys_survive(cluster, context.etcd, prefix, count=5300)

            async def is_compacted():
                body = encode_key_range(prefix, None) | {"revision": 2}
                try:
                    await context.etcd.endpoints.post("kv/range", body, hedge_delay=1, timeout=60)
                except EtcdError as error:
                    return "compacted" in str(error)

            await wait_until_async(is_compacted)
