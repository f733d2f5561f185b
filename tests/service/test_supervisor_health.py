"""Health and readiness while supervisors are paused and their nodes run."""

import httpx
import psutil

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from tdopf.cluster.supervisor.daemon import get_supervisor_pid
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
from testbed.deployment import start_deployment


def test_health_reports_a_supervisor_that_does_not_answer(tmp_path):
    with (
        start_deployment(tmp_path, "abc", workers_per_host=0, roles=(*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster,
        Client(cluster.urls, cluster.tokens.read) as client,
    ):
        wait_until(lambda: not client.get_health().problems)
        supervisors = [psutil.Process(get_supervisor_pid(cluster.get_host(name).directory)) for name in "ab"]
        try:
            supervisors[0].suspend()
            wait_until(lambda: "the supervisor of host a does not answer" in client.get_health().problems)
            wait_until(lambda: httpx.get(f"{cluster.urls[-1]}/readyz", timeout=60).is_success)
            assert not cluster.get_status().ready
            supervisors[1].suspend()
            wait_until(lambda: "confirms this host's time" in httpx.get(f"{cluster.urls[-1]}/readyz", timeout=60).text)
        finally:
            for supervisor in supervisors:
                supervisor.resume()
