import errno
from unittest import mock

import pytest
from msgspec.structs import replace

from tdopf.cluster.supervisor.config_changes import update_config
from tdopf.cluster.supervisor.config_exchange import adopt_newest_config
from tdopf.cluster.supervisor.config_voter import ConfigVoter, read_vote
from tdopf.cluster.supervisor.host import Supervisor
from tdopf.cluster.supervisor.messages import SET_CERTIFICATE, VoteRequest
from tdopf.filesystem.durability import write_durably
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster
from testbed.deployment import start_deployment


@pytest.mark.parametrize("is_reserve_usable", [False, True])
def test_host_with_a_full_disk_starts_after_it_missed_a_change(tmp_path, is_reserve_usable):
    def write_to_full_disk(path, data):
        if not is_reserve_usable or (host.path / "config-reserve").exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, data)

    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        (host := cluster.get_host("c")).stop()
        for _ in range(2):
            assert (host.path / "config-reserve").stat().st_blocks
            cluster.run(lambda context: update_config(context, replace))
            with mock.patch("tdopf.cluster.config.directory.write_durably", write_to_full_disk):
                host.run(adopt_newest_config)
            assert (host.directory.read_config() == cluster.config) == is_reserve_usable


@pytest.mark.parametrize("module_name", ["config_voter", "host"])
def test_host_with_a_full_disk_stores_a_vote_and_a_certificate(tmp_path, module_name):
    def write_to_full_disk(path, data):
        if cluster.directory.config_reserve_path.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, data)

    async def store_vote_and_certificate(context):
        await ConfigVoter(context).cast_vote(VoteRequest(context.config, ballot))
        Supervisor(context)._get_handlers()[SET_CERTIFICATE](pem)

    with start_cluster(tmp_path, roles=["storage"]) as cluster:
        cluster.stop()
        ballot = read_vote(cluster.directory).promised_ballot + 7
        pem = cluster.directory.certificate_path.read_bytes() + b"\n"
        with mock.patch(f"tdopf.cluster.supervisor.{module_name}.write_durably", write_to_full_disk):
            cluster.run(store_vote_and_certificate)
        assert read_vote(cluster.directory).promised_ballot == ballot
        assert cluster.directory.certificate_path.read_bytes() == pem
