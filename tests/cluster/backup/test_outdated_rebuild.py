"""Hosts that were rebuilt from an earlier ``cluster.toml`` than the administrator's."""

from functools import partial

import pytest
from msgspec.structs import replace

from tdopf.cluster.config import layout
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor.operations import resume_cluster
from tdopf.model.errors import InputError
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import start_deployment
from tests.cluster.supervisor.test_config_changes import read_host_configs


def test_resume_updates_hosts_with_an_earlier_revision_unless_that_moves_a_replica(tmp_path):
    resume = partial(resume_cluster, assurance=Assurance.LOSS_IS_ACCEPTED)
    with start_deployment(tmp_path, "abcd", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        newest = replace(cluster.config, revision=cluster.config.revision + 2)
        cluster.directory.write_config(layout.move_node(newest, "storage-0", "d"))
        with pytest.raises(InputError, match="storage-0 at other addresses"):
            cluster.run(resume)
        cluster.directory.write_config(newest)
        cluster.run(resume)
        assert all(config == newest for config in read_host_configs(cluster))
