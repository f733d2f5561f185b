"""The tokens that ``cluster init`` writes, and that ``cluster status`` prints."""

from unittest.mock import patch

from msgspec.structs import astuple

from tdopf.client import Client
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.supervisor import status_tokens
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment
from testbed.service import run_tdopf


def test_directories_of_init_hold_no_token(tmp_path):
    run_tdopf("cluster", "init", *(f"127.0.0.{index}" for index in (1, 2, 3)), "--workers", 1, "--data-dir", tmp_path)
    directories = [ClusterDirectory(path.parent.parent) for path in tmp_path.rglob("tokens.json")]
    assert [astuple(directory.read_tokens()) for directory in directories] == [("", "", "")] * 4


def test_status_prints_only_the_tokens_that_a_majority_confirms(tmp_path):
    with start_deployment(tmp_path, "abc", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        assert len(set(astuple(cluster.tokens)) - {""}) == 3
        cluster.get_host("c").stop()
        with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
            token = client.rotate_token("admin", overlap_seconds=0)
        with patch.object(status_tokens, "read_checked_prefix", side_effect=EtcdUnavailableError("no leader")):
            assert wait_until(lambda: cluster.run(status_tokens.read_current_tokens)).admin == token

        for name in "ab":
            cluster.get_host(name).kill_all()
        cluster.start_host("c")  # Its etcd member has missed the revocation.
        wait_until(lambda: any(node.pid for node in cluster.get_status().nodes))
        status = run_tdopf("cluster", "status", "--json", "--data-dir", cluster.path)
        assert (status["token"], status["tokens"]) == (None, None)
        assert "TDOPF_TOKEN" not in run_tdopf("cluster", "status", "--data-dir", cluster.path)
