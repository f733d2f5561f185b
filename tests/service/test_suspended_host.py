"""A suspended host holds a request, and its monotonic clock does not show for how long."""

from functools import partial

import psutil

from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.clocks import enable_clock_faults, suspend_host
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until_async
from testbed.deployment import start_deployment
from testbed.service import open_http, read_if_match, write_grid
from tests.cluster.catalog.test_catalog import GridDriver
from tests.cluster.catalog.test_metadata_loss import advance_marks, read_values, roll_back_etcd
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
        with open_http(cluster) as http:
            headers = read_if_match(http, "main")
        with suspend_host(cluster.get_host(host_name)):
            request = send_head(cluster, "DELETE", "grids/main", headers=headers)
            client.delete_grid("main")
            client.add_grid(grid_directory)
        with request as connection:
            assert connection.getresponse().status in (412, 503)  # 503 until it has reached etcd again.
        assert client.get_grid("main").name == "main"


def test_gateway_that_was_suspended_while_etcd_lost_a_publication_answers_503(tmp_path, monkeypatch):
    async def lose_publication(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        await grid.publish_case(await grid.submit_case(0))
        values = await read_values(grid)
        with send_head(cluster, "GET", f"grids/{grid.name}") as connection:
            assert connection.getresponse().status == 200
        members = [psutil.Process(cluster.get_pid(name)) for name in cluster.get_node_names(Role.ETCD)]
        with suspend_host(cluster.get_host(cluster.config.get_node("gateway-0").host)):
            await grid.publish_case(await grid.submit_case(5))
            await advance_marks(grid)
            await roll_back_etcd(grid, values)
            for member in members:  # As in every recovery that loses writes.
                member.kill()
            await context.etcd.put("unrelated", b"", timeout=120)
            for address in context.etcd.endpoints.get_addresses():
                await wait_until_async(partial(context.etcd.is_member_serving, address, timeout=5))
            return send_head(cluster, "GET", f"grids/{grid.name}")

    enable_clock_faults(monkeypatch)
    with (
        start_deployment(tmp_path, "abcd", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster,
        cluster.run(lose_publication) as connection,
    ):
        assert connection.getresponse().status == 503
