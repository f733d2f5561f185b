import re
import shutil
import time
from functools import partial
from unittest.mock import patch

import pytest
from msgspec import json

from tdopf.client import Client
from tdopf.cluster.catalog.evidence import read_current_marks
from tdopf.cluster.config.directory import generate_tokens
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.runtime.token_replacement import SET_TOKEN_REPLACEMENT
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.supervisor import operations
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import RunningDeployment, start_deployment
from testbed.service import open_http, run_tdopf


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


def test_token_stays_revoked_while_every_record_of_that_is_lost_or_unreachable(cluster):
    wait_until(lambda: read_status(cluster, cluster.get_status().token) == 200)
    assert read_status(cluster, cluster.tokens.read) == 401


@pytest.fixture
def deployment(tmp_path):
    with start_deployment(tmp_path, "abc", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        wait_until(lambda: len(cluster.run(lambda context: context.blobs.read_marks())) == 3)
        yield cluster


def lose_rotation(cluster, erased_roles):
    """Revoke the read token while host c is down, and restart all hosts without the other two's ``erased_roles``."""
    cluster.get_host("c").stop()
    rotate_read_token(cluster)
    for host_name in "ab":
        cluster.get_host(host_name).kill_all()
        for node in cluster.config.get_host_nodes(host_name):
            if node.role in erased_roles:
                cluster.get_host(host_name).erase_disk(node.name)
    for host_name in "abc":
        cluster.start_host(host_name)
    cluster.wait_until_ready("storage-0", "storage-1", "storage-2", "gateway-0")
    wait_until(lambda: cluster.get_status().resume_command)


def list_saved_token_statuses(cluster):
    return [read_status(cluster, token) for token in (cluster.tokens.read, cluster.tokens.submit)]


@pytest.mark.parametrize("options", [[], ["--keep-tokens"]])
def test_resume_keeps_the_tokens_that_the_storage_nodes_confirm(deployment, options):
    lose_rotation(deployment, (Role.ETCD, Role.GATEWAY))
    run_tdopf("cluster", "resume", "--accept-data-loss", *options, "--data-dir", deployment.path)
    assert list_saved_token_statuses(deployment) == [401, 200]


def test_gateway_refuses_a_token_that_is_behind_the_storage_counter(deployment):
    lose_rotation(deployment, (Role.ETCD, Role.GATEWAY))
    with patch.object(operations, "_replace_saved_tokens"):
        deployment.run(partial(operations.resume_cluster, assurance=Assurance.LOSS_IS_ACCEPTED, keeps_tokens=True))
    wait_until(lambda: list_saved_token_statuses(deployment) == [503, 200])
    run_tdopf("cluster", "resume", "--data-dir", deployment.path)
    assert list_saved_token_statuses(deployment) == [401, 200]


def test_majority_of_empty_storage_nodes_confirms_no_token_before_or_during_a_resume(deployment):
    lose_rotation(deployment, (Role.ETCD, Role.GATEWAY, Role.STORAGE))
    assert list_saved_token_statuses(deployment) == [503, 503]
    interruption = patch.object(operations, "_replace_saved_tokens", side_effect=InterruptedError)
    with interruption, pytest.raises(InterruptedError):
        deployment.run(partial(operations.resume_cluster, assurance=Assurance.LOSS_IS_ACCEPTED))
    assert list_saved_token_statuses(deployment) == [503, 503]
    time.sleep(2)  # A storage node looks for an etcd quorum every 0.1 s.
    with pytest.raises(StorageUnavailableError):
        deployment.run(read_current_marks)
    run_tdopf("cluster", "resume", "--data-dir", deployment.path)
    assert list_saved_token_statuses(deployment) == [401, 401]


def test_resume_replaces_the_initial_tokens_of_a_cluster_without_grids(deployment):
    run_tdopf("cluster", "resume", "--accept-data-loss", "--data-dir", deployment.path)
    wait_until(lambda: list_saved_token_statuses(deployment) == [401, 401])


def test_gateway_that_missed_the_end_of_a_resume_is_unready_and_recovers(deployment):
    host = deployment.get_host(deployment.config.get_node("gateway-0").host)
    deployment.run(
        lambda context: context.rpc.call(
            context.config.get_host(host.directory.read_host_name()).address, SET_TOKEN_REPLACEMENT, True, timeout=30
        )
    )
    with open_http(deployment, deployment.tokens.read) as session:
        assert session.get("/readyz").status_code == session.get("/v1/grids").status_code == 503
    wait_until(lambda: list_saved_token_statuses(deployment) == [200, 200], timeout=180)


def test_empty_storage_nodes_that_missed_an_interrupted_resume_confirm_no_token(tmp_path):
    with start_deployment(tmp_path, "abcde", 0, INFRASTRUCTURE_ROLES, replica_count=3) as cluster:
        for name, host_name in (("storage-0", "d"), ("storage-1", "e")):
            run_tdopf("cluster", "move-node", name, host_name, "--data-dir", cluster.path)
        for host_name in "abc":
            cluster.get_host(host_name).directory.token_replacement_path.touch()
        nodes = cluster.config.get_nodes(Role.STORAGE)
        cluster.wait_until_ready()
        for node in nodes:
            cluster.stop_node(node.name)
            cluster.get_host(node.host).erase_disk(node.name)
        for node in nodes:
            cluster.start_node(node.name, wait=False)
        cluster.wait_until_ready()
        time.sleep(2)  # A storage node looks for an etcd quorum every 0.1 s.
        with pytest.raises(StorageUnavailableError):
            cluster.run(read_current_marks)


def test_initial_token_stays_revoked_after_a_rebuild_from_the_directories_of_init(tmp_path):
    def copy_and_start_host(cluster, name):
        shutil.copytree(cluster.get_host(name).path, tmp_path / name)
        start_host(cluster, name)

    start_host = RunningDeployment.start_host
    with (
        patch.object(RunningDeployment, "start_host", copy_and_start_host),
        start_deployment(tmp_path, "abc", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster,
    ):
        rotate_read_token(cluster)
        cluster.destroy()
        for name in "abc":
            shutil.rmtree(cluster.get_host(name).path)
            shutil.copytree(tmp_path / name, cluster.get_host(name).path)
            start_host(cluster, name)
        cluster.wait_until_ready()
        wait_until(lambda: read_status(cluster, cluster.get_status().token) == 200)
        assert read_status(cluster, cluster.tokens.read) == 401


def test_tokens_that_an_earlier_release_wrote_with_init_are_not_used(tmp_path):
    def downgrade_and_start_host(cluster, name):
        directory = cluster.get_host(name).directory
        directory.tokens_path.write_bytes(json.encode(tokens))
        for path in (directory.config_path, directory.adopted_config_path):
            path.write_text(re.sub(r"format_version = \d+", "format_version = 4", path.read_text()))
        start_host(cluster, name)

    start_host, tokens = RunningDeployment.start_host, generate_tokens()
    with (
        patch.object(RunningDeployment, "start_host", downgrade_and_start_host),
        start_deployment(tmp_path, "abcd", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster,
    ):
        assert [read_status(cluster, token) for token in (tokens.admin, cluster.tokens.admin)] == [401, 200]
