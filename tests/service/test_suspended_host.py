"""A suspended host holds a write, and its monotonic clock does not show for how long."""

import time

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.clocks import enable_clock_faults, suspend_host
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import start_deployment
from testbed.service import write_grid
from tests.service.test_delayed_requests import send_head


def test_deletion_that_a_suspended_host_holds_keeps_the_next_grid_of_that_name(tmp_path, monkeypatch):
    enable_clock_faults(monkeypatch)
    grid_directory = write_grid(tmp_path / "grid", "main")
    with (
        start_deployment(tmp_path, "abcd", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster,
        Client(cluster.urls[1:], cluster.tokens.admin, timeout=60) as client,
    ):
        host_name = cluster.config.get_node("gateway-0").host
        assert host_name not in [member.host for member in cluster.config.get_nodes(Role.ETCD)]
        client.add_grid(grid_directory)
        with suspend_host(cluster.get_host(host_name)):
            request = send_head(cluster, "DELETE", "grids/main")
            time.sleep(0.5)  # The timeout of its client.
            client.delete_grid("main")
            client.add_grid(grid_directory)
        with request as connection:
            assert connection.getresponse().status == 503
        assert client.get_grid("main").name == "main"
