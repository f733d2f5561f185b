"""A member that starts while the others serve keeps its vote, and its directory unless that is unusable."""

import asyncio
import socket
import threading
from contextlib import contextmanager, suppress

import httpx
import pytest

from tdopf.cluster.etcd.membership import get_peer_url
from tdopf.cluster.etcd.messages import EtcdError, Put, encode_transaction
from tdopf.filesystem.origin import mark_as_original
from testbed.cluster import find_etcd_leader, start_cluster, wait_until
from testbed.deployment import start_deployment
from testbed.service import run_tdopf
from tests.cluster.etcd.test_etcd_availability import get_value, install_wrapper, put_value, read_replica
from tests.cluster.etcd.test_etcd_repair import wait_until_marked


def list_voter_ids(cluster):
    response, _ = cluster.run(
        lambda context: context.etcd.endpoints.post("cluster/member/list", {}, hedge_delay=1, timeout=60)
    )
    return sorted(member["ID"] for member in response["members"] if not member.get("isLearner"))


def list_kept_directories(cluster):
    # A recursive pattern would enter the directories, which the supervisor may be deleting.
    patterns = [f"{prefix}nodes/*/{name}/*" for prefix in ("", "hosts/*/") for name in ("replaced", "diverged")]
    paths = [path for pattern in patterns for path in cluster.path.glob(pattern)]
    return sorted(str(path.relative_to(path.parents[2])) for path in paths)


def test_restarted_hosts_keep_their_directories_and_identities(tmp_path):
    with start_deployment(tmp_path, "abc", roles=["etcd"]) as cluster:
        voter_ids = list_voter_ids(cluster)
        for name in "abca":
            put_value(cluster, b"before")
            cluster.get_host(name).kill_all()
            put_value(cluster, name.encode())
            cluster.start_host(name)
            cluster.wait_until_ready()
        assert (list_voter_ids(cluster), list_kept_directories(cluster)) == (voter_ids, [])
        assert [read_replica(cluster, name) for name in cluster.get_node_names("etcd")] == [b"a"] * 3


def test_leader_that_is_killed_with_an_uncommitted_entry_keeps_its_directory(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"], settings={"etcd": {"election_timeout_ms": 2000}}) as cluster:
        put_value(cluster, b"saved")
        leader = cluster.config.get_node(cluster.run(find_etcd_leader))
        followers = [name for name in cluster.get_node_names("etcd") if name != leader.name]
        wait_until_marked(cluster)
        for name in followers:
            cluster.stop_node(name)
        body = encode_transaction([], [Put("key", b"uncommitted")], [])
        with pytest.raises((EtcdError, TimeoutError)):
            cluster.run(
                lambda context: asyncio.wait_for(
                    context.etcd.endpoints.post_to_member(leader.address, "kv/txn", body), 1
                )
            )
        cluster.stop_node(leader.name)
        for name in followers:
            cluster.start_node(name, wait=False)
        assert get_value(cluster) == b"saved"
        cluster.start_node(leader.name)
        assert (read_replica(cluster, leader.name), list_kept_directories(cluster)) == (b"saved", [])


def test_member_with_an_empty_disk_completes_a_quorum_if_another_is_lost_during_its_start(tmp_path, monkeypatch):
    hook_path, started_path = install_wrapper(tmp_path, monkeypatch), tmp_path / "started"
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        cluster.stop_node("etcd-0")
        cluster.erase_disk("etcd-0")
        put_value(cluster, b"saved")
        wait_loop = f": > {started_path}; while [ -e {started_path} ]; do /bin/sleep 0.05; done"
        hook_path.write_text(f'[ "$1" != --name=etcd-0 ] || {{ {wait_loop}; }}\n')
        cluster.start_node("etcd-0", wait=False)
        wait_until(started_path.exists)
        cluster.stop_node("etcd-2")
        hook_path.write_text("")
        # Its supervisor then has no evidence, and its directory has no log.
        cluster.stop_node("etcd-0")
        cluster.start_node("etcd-0", wait=False)
        assert "--accept-data-loss" not in wait_until(lambda: cluster.get_status().resume_command)
        run_tdopf("cluster", "resume", "--data-dir", cluster.path)
        assert get_value(cluster) == b"saved"


def test_interrupted_starts_of_two_members_leave_a_quorum_of_three_of_five(tmp_path, monkeypatch):
    hook_path = install_wrapper(tmp_path, monkeypatch)
    with start_cluster(tmp_path, roles=["etcd"], replica_count=5) as cluster:
        voter_ids = list_voter_ids(cluster)
        hook_path.write_text(f'case "$1" in --name=etcd-*) : > {tmp_path}/"$1"; exec /bin/sleep 600;; esac\n')
        for name in ("etcd-0", "etcd-1"):
            cluster.stop_node(name)
            cluster.erase_disk(name)
            cluster.start_node(name, wait=False)
            wait_until((tmp_path / f"--name={name}").exists)
            cluster.stop_node(name)
        assert list_voter_ids(cluster) == voter_ids


def test_text_in_the_log_file_and_a_used_port_replace_no_directory(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        put_value(cluster, b"saved")
        wait_until_marked(cluster)
        names = cluster.get_node_names("etcd")
        for name in names:
            with cluster.directory.get_log_path(name).open("a") as log_file:
                log_file.write('{"msg":"apply request took too long","key":"grids/permanently removed"}\n')
        cluster.kill_node(*names)
        assert get_value(cluster) == b"saved"

        cluster.wait_until_ready()
        cluster.stop_node("etcd-0")
        with socket.create_server(cluster.config.get_node("etcd-0").address):
            cluster.start_node("etcd-0", wait=False)
            wait_until(lambda: cluster.get_process_state("etcd-0").failure_count >= 3)
        cluster.stop_node("etcd-0")
        cluster.start_node("etcd-0")
        assert list_kept_directories(cluster) == []


def test_unrecognized_old_disk_catches_up_under_a_leader_that_knew_its_newer_log(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        for name in cluster.get_node_names("etcd")[:2]:  # At least one of the two is a follower.
            old_copy = cluster.copy_disk(name)
            put_value(cluster, name.encode())
            wait_until(lambda name=name: read_replica(cluster, name) == name.encode())
            cluster.stop_node(name)
            cluster.restore_disk(name, old_copy)
            mark_as_original(cluster.directory.get_node_directory(name) / "data")  # As in a disk image.
            cluster.start_node(name, wait=False)
            wait_until(lambda: cluster.get_status().ready)
            assert read_replica(cluster, name) == name.encode()


def encode_varint(value):
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7) if value > 0x7F else bytes([value])


@contextmanager
def repeat_heartbeat(cluster, follower):
    """Keep delivering the leader's present heartbeat to ``follower``, as the leader's queue does after slow dials."""
    status = cluster.run(lambda each: each.etcd.endpoints.post_to_member(follower.address, "maintenance/status", {}))
    header = status["header"]
    # The fields of raftpb.Message: the type (MsgHeartbeat), the recipient, the sender, the term and the commit index.
    fields = {1: 8, 2: header["member_id"], 3: status["leader"], 4: status["raftTerm"], 8: status["raftAppliedIndex"]}
    message = b"".join(bytes([number << 3]) + encode_varint(int(value)) for number, value in fields.items())
    headers = {"X-Etcd-Cluster-ID": f"{int(header['cluster_id']):x}", "X-Server-Version": status["version"]}
    is_stopped, status_codes = threading.Event(), []

    def send_heartbeats():
        with httpx.Client(verify=cluster.directory.create_tls_context(server_side=False), trust_env=False) as client:
            while not is_stopped.wait(0.005):
                with suppress(httpx.HTTPError):
                    response = client.post(f"{get_peer_url(follower)}/raft", content=message, headers=headers)
                    status_codes.append(response.status_code)

    (thread := threading.Thread(target=send_heartbeats)).start()
    try:
        yield status_codes
    finally:
        is_stopped.set()
        thread.join()


@pytest.mark.parametrize("needs_snapshot", [False, True])
def test_emptied_member_ignores_delayed_heartbeats_of_a_former_leader(tmp_path, needs_snapshot):
    async def write_entries(context):
        for _ in range(51):  # A leader keeps 5,000 entries.
            await asyncio.gather(*(context.etcd.put("other", b"", timeout=60) for _ in range(101)))

    with start_cluster(tmp_path, roles=["etcd"], settings={"etcd": {"snapshot_count": 50}}) as cluster:
        put_value(cluster, b"saved")
        if needs_snapshot:
            cluster.run(write_entries)
        leader_name = cluster.run(find_etcd_leader)
        follower = next(node for node in cluster.config.nodes if node.name != leader_name)
        with repeat_heartbeat(cluster, follower) as status_codes:
            cluster.stop_node(follower.name)
            cluster.erase_disk(follower.name)
            status_codes.clear()
            cluster.start_node(follower.name)
            wait_until(lambda: 204 in status_codes)
        assert "tocommit" not in cluster.read_log(follower.name)
        assert read_replica(cluster, follower.name) == b"saved"
