"""A gateway's host is down while `cluster resume` starts an empty etcd and is interrupted."""

from unittest.mock import patch

import httpx
import pytest

from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.restore import restore_backup
from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor import operations
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment
from testbed.service import open_http, run_tdopf
from tests.cluster.backup.test_backup_outages import rebuild_hosts


def test_gateway_that_missed_an_interrupted_resume_admits_no_saved_token(tmp_path):
    def read_status_code(token):
        try:
            with open_http(cluster, token) as session:
                return session.get("/v1/grids").status_code
        except httpx.TransportError:
            return None

    with start_deployment(tmp_path, "abcd", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        assert cluster.config.get_node("gateway-0").host == "d"
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
        rebuild_hosts(cluster, "abc")
        wait_until(lambda: cluster.get_status().resume_command)
        interruption = patch.object(operations, "_replace_saved_tokens", side_effect=InterruptedError)
        with interruption, pytest.raises(InterruptedError):
            cluster.run(lambda context: operations.resume_cluster(context, Assurance.LOSS_IS_ACCEPTED))
        cluster.start_host("d")
        assert wait_until(lambda: read_status_code(cluster.tokens.admin)) == 503
        with pytest.raises(ConflictError, match="tdopf cluster resume"):
            cluster.run(lambda context: restore_backup(context, BackupDirectory(tmp_path / "backup"), None, print))

        run_tdopf("cluster", "resume", "--data-dir", cluster.path)
        wait_until(lambda: read_status_code(cluster.get_status().token) == 200)
        assert read_status_code(cluster.tokens.admin) == 401
