import time
from functools import partial

import pytest

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor import operations
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment
from testbed.service import open_http


def rotate_read_token(cluster):
    with Client(cluster.urls, cluster.get_status().token) as client:
        return client.rotate_token("read", overlap_seconds=0)


def read_status(cluster, token):
    with open_http(cluster, token) as session:
        return session.get("/v1/grids").status_code


@pytest.fixture
def cluster(tmp_path):
    """Resumed from the log of host c, which lacks two rotations. Only host a, which is down, has ``lost_token``."""
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=(*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        cluster.get_host("c").stop()
        for _ in range(2):
            cluster.lost_token = rotate_read_token(cluster)
        for host_name in "ab":
            cluster.get_host(host_name).kill_all()
        for node in cluster.config.get_host_nodes("b"):
            cluster.get_host("b").erase_disk(node.name)
        for host_name in "bc":
            cluster.start_host(host_name)
        wait_until(lambda: cluster.get_status().resume_command)
        cluster.run(partial(operations.resume_cluster, assurance=Assurance.LOSS_IS_ACCEPTED))
        cluster.wait_until_ready("gateway-0")
        yield cluster


def test_returning_gateway_does_not_undo_a_revocation_that_followed_a_loss(cluster):
    new_token = rotate_read_token(cluster)
    cluster.start_host("a")
    cluster.wait_until_ready()
    time.sleep(3)  # A gateway stores its copy of the rotations every 0.5 s.
    assert (read_status(cluster, cluster.lost_token), read_status(cluster, new_token)) == (401, 200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no reachable disk records the revocation")
def test_token_stays_revoked_while_every_record_of_that_is_lost_or_unreachable(cluster):
    wait_until(lambda: read_status(cluster, cluster.get_status().token) == 200)
    assert read_status(cluster, cluster.tokens.read) == 401
