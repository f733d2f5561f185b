"""A recovery or a rejoin succeeds on logs that are slow to read, or of which one has a damaged record."""

from types import SimpleNamespace

import pytest

from tdopf.cluster.config import layout
from tdopf.cluster.etcd.recovery import fetch_entry_digests
from tdopf.cluster.etcd.wal import read_entry_digests, read_log_state
from tdopf.cluster.transport.method import RemoteError, UnavailableError
from testbed.cluster import start_cluster, wait_until
from testbed.deployment import create_loopback_host, start_deployment
from tests.cluster.etcd.test_etcd_availability import get_value, put_value, read_replica
from tests.cluster.etcd.test_etcd_recovery_plan import encode_commit, encode_entries
from tests.cluster.etcd.test_etcd_rejoin import list_kept_directories
from tests.cluster.etcd.test_etcd_repair import wait_until_marked
from tests.support.etcd_log import flip_entry_bit, pad_log


def get_data_directory(cluster, name):
    return cluster.directory.get_node_directory(name) / "data"


def test_hosts_with_long_logs_recover_from_a_power_loss(tmp_path):
    with start_deployment(tmp_path, "abc", roles=["etcd"]) as cluster:
        put_value(cluster, b"saved")
        for name in "abc":
            cluster.get_host(name).kill_all()
        # The first host is the preferred coordinator, and the last to finish reading its log.
        for index, (name, record_count) in enumerate(zip("abc", (300_000, 225_000, 225_000), strict=True)):
            pad_log(get_data_directory(cluster.get_host(name), f"etcd-{index}"), record_count)
        for name in "abc":
            cluster.start_host(name)
        cluster.wait_until_ready(timeout=300)
        assert (get_value(cluster), list_kept_directories(cluster)) == (b"saved", [])
        # Two hosts may start a recovery at the same instant.
        assert sum(cluster.get_host(name).read_log("supervisor").count("has been superseded") for name in "abc") <= 2


def test_flipped_bit_in_the_last_committed_entry_does_not_block_a_recovery(tmp_path):
    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        wait_until_marked(cluster)
        cluster.stop_node("etcd-2")  # It cannot outvote the damaged log, because it lacks the entry.
        put_value(cluster, b"saved value")
        put_value(cluster, b"later value")
        cluster.kill_all()
        directories = [get_data_directory(cluster, name) for name in ("etcd-0", "etcd-1")]
        commit_index = min(read_log_state(directory).commit_index for directory in directories)
        flip_entry_bit(directories[0], commit_index)
        cluster.start(timeout=120)
        wait_until(
            lambda: [read_replica(cluster, name) for name in cluster.get_node_names("etcd")] == [b"later value"] * 3
        )
        assert list_kept_directories(cluster) == ["etcd-0/replaced/1"]


@pytest.mark.parametrize("commit_index", [9, 10])
def test_flipped_bit_in_a_commit_record_commits_no_further_entry(tmp_path, commit_index):
    damaged_record = encode_commit(commit_index).replace(bytes([0x18, commit_index]), bytes([0x18, 11]))
    (tmp_path / "member" / "wal").mkdir(parents=True)
    (tmp_path / "member" / "wal" / "0-0.wal").write_bytes(encode_entries(2, 2, 2) + encode_commit(9) + damaged_record)
    assert read_log_state(tmp_path).commit_index == 9
    assert len(read_entry_digests(tmp_path, 9, 11, committed_only=True)) == 1


@pytest.mark.anyio
async def test_timeout_is_not_reported_as_an_absent_entry():
    config = layout.plan_deployment([create_loopback_host(name) for name in "abc"], 1, gateway_port=7380)

    async def fetch_digests(error):
        async def fail_call(*_, **__):
            raise error

        return await fetch_entry_digests(config, SimpleNamespace(call=fail_call), ["etcd-0", "etcd-1"], 9, 9, 30)

    assert await fetch_digests(RemoteError("RefusedError", "no committed entry 9")) == []
    with pytest.raises(UnavailableError):
        await fetch_digests(UnavailableError("no reply within 30 s"))
