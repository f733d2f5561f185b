"""A timeout of the peers' status requests is no defect of the member's own log."""

from contextlib import aclosing

import pytest

from tdopf.cluster.catalog.checksums import is_damaged
from tdopf.cluster.etcd.evidence import DiskEvidence, read_log_fingerprint
from tdopf.cluster.etcd.member import EtcdMember
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.process import get_data_directory
from tdopf.cluster.etcd.rejoin import prepare_rejoin
from tdopf.cluster.runtime.process import ProcessState
from testbed.cluster import start_cluster


def test_rejoin_keeps_the_log_after_one_round_of_status_requests_times_out(tmp_path, monkeypatch):
    async def omit_statuses_once(*_):
        monkeypatch.undo()
        return {}

    async def rejoin_twice(context):
        config, directory = context.config, get_data_directory(context.directory, "etcd-2")
        fingerprint = read_log_fingerprint(directory)
        arguments = (config.get_node("etcd-2"), ProcessState("etcd-2"), DiskEvidence(directory), is_damaged)
        await context.etcd.put("key", b"saved", timeout=60)
        async with aclosing(EtcdMember(context, *arguments)) as member:
            monkeypatch.setattr(member.client, "read_statuses", omit_statuses_once)
            with pytest.raises(EtcdError, match="no peer of etcd-2 reports its status"):
                await prepare_rejoin(member, config, context.rpc)
            await prepare_rejoin(member, config, context.rpc)
        assert fingerprint and read_log_fingerprint(directory) == fingerprint

    with start_cluster(tmp_path, roles=["etcd"]) as cluster:
        cluster.stop_node("etcd-2")
        cluster.run(rejoin_twice)
