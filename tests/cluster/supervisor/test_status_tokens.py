"""The tokens that ``cluster status`` prints."""

from unittest.mock import patch

from tdopf.cluster.catalog import tokens
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.supervisor.status import get_cluster_status
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import start_deployment


def test_status_gives_no_revoked_token_during_an_election(tmp_path):
    with start_deployment(tmp_path, "abc", workers_per_host=0, roles=INFRASTRUCTURE_ROLES) as cluster:
        revoked_token = cluster.directory.read_tokens().admin
        revocations = {tokens.compute_token_digest(revoked_token): 0.0}
        cluster.run(lambda context: tokens.apply_revocations(context, revocations))
        with patch.object(tokens, "read_checked_prefix", side_effect=EtcdUnavailableError("no leader")):
            assert cluster.run(get_cluster_status).token != revoked_token
