"""Writes that a host of an earlier release could miss or undo are refused until every host is upgraded."""

from functools import partial

import httpx
import pytest

from tdopf.api.errors import ConflictError, InvalidRequestError, NotFoundError
from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import start_deployment
from testbed.service import encode_forecast, format_interval, publish_forecast, write_grid

REFUSED_WRITES = (
    lambda client: client.rotate_token("read"),
    lambda client: client.rotate_token("submit", overlap_seconds=0),
    lambda client: client.withdraw_case("main", format_interval(0)),
    lambda client: client.update_policy("main", result_retention_seconds=None),
    lambda client: client.update_policy("main", nodes_retention_seconds=60),
    lambda client: client.delete_grid("main"),
)


def check_refusals(client):
    for write in REFUSED_WRITES:
        with pytest.raises(ConflictError, match="until every host is upgraded"):
            write(client)


def test_gateway_refuses_until_the_last_host_reports_this_release(tmp_path):
    with (
        start_deployment(tmp_path, "abcd", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster,
        Client(cluster.urls[0], cluster.tokens.admin, timeout=60) as client,
    ):
        client.add_grid(write_grid(tmp_path / "grid", "main"))
        gateway_host_name = cluster.config.get_node("gateway-0").host
        cluster.get_host("c").stop()
        for name in "abd":
            cluster.get_host(name).directory.common_format_version_path.write_text("4\n")
        assert gateway_host_name == "d"
        cluster.stop_node("gateway-0")
        cluster.start_node("gateway-0")

        client.submit_forecast("main", encode_forecast(), format_interval(0), deadline=3600)
        check_refusals(client)
        assert client.update_policy("main", interval_seconds=60).policy.interval_seconds == 60
        assert client.get_case("main", format_interval(0)).status == "queued"

        cluster.start_host("c")
        cluster.wait_for_supervisors()
        for write in REFUSED_WRITES:
            write(client)
        with pytest.raises(NotFoundError):
            client.get_grid("main")


def test_writes_of_directory_version_5_are_accepted_during_the_next_upgrade(tmp_path):
    with (
        start_deployment(tmp_path, "abcd", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster,
        Client(cluster.urls[0], cluster.tokens.admin, timeout=60) as client,
    ):
        client.add_grid(write_grid(tmp_path / "grid", "main"))
        cluster.get_host("c").stop()
        for name in "abd":
            cluster.get_host(name).directory.common_format_version_path.write_text("5\n")
        cluster.stop_node("gateway-0")
        cluster.start_node("gateway-0")

        client.submit_forecast("main", encode_forecast(), format_interval(0), deadline=3600)
        for write in REFUSED_WRITES:
            write(client)
        assert client.list_grids() == []
        assert not cluster.get_host("d").directory.are_hosts_upgraded()


def test_result_states_stored_energy_only_once_every_host_is_upgraded(tmp_path):
    """An earlier release would copy the column into an initial state, and solve the case without it."""
    with (
        start_deployment(tmp_path, "abc") as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):
        client.add_grid(write_grid(tmp_path / "grid", "main"))
        # The supervisors have read version 5 at their start, and so do not write the file again.
        directories = [cluster.get_host(name).directory for name in "abc"]
        for directory in directories:
            directory.common_format_version_path.write_text("4\n")
        for name in cluster.get_node_names(Role.COORDINATOR):
            cluster.stop_node(name)
            cluster.start_node(name)
        assert "stored_kwh" not in publish_forecast(client, "main", 0).read_table("ders")

        for directory in directories:
            directory.record_hosts_upgraded()
        assert publish_forecast(client, "main", 1).read_table("ders")["stored_kwh"].max() == 400


def test_table_with_new_columns_is_refused_by_a_gateway_that_would_store_an_earlier_version(tmp_path):
    """The leader, which validates priority forecasts, already knows that every host is upgraded."""
    table = b"offset_minutes,element,scale\n,bus.*,1\n5,bus.2,1.3\n"
    with (
        start_deployment(tmp_path, "abc") as cluster,
        Client(cluster.urls[0], cluster.tokens.admin, timeout=60) as client,
    ):
        client.add_grid(write_grid(tmp_path / "grid", "main"))
        publish_forecast(client, "main", 0)
        directory = cluster.get_host(cluster.config.get_node("gateway-0").host).directory
        directory.common_format_version_path.write_text("4\n")
        cluster.stop_node("gateway-0")
        cluster.start_node("gateway-0")

        refusal = partial(pytest.raises, InvalidRequestError, match="offset_minutes only once every host is upgraded")
        with refusal():
            client.submit_batch("main", [table])
        for _ in range(5):  # A slow leader's verdict would go unnoticed.
            with refusal():
                client.submit_forecast("main", table, format_interval(1))
        batch = client.wait_for_batch(client.submit_batch("main", [encode_forecast(), b"element,scale\nbus.99,1\n"]))
        assert [each.status for each in client.get_batch_summary("main", batch.batch_id)] == ["published", "failed"]

        directory.record_hosts_upgraded()
        assert publish_forecast(client, "main", 1, table).summary.look_ahead_minutes == 10


def test_client_sends_none_of_them_to_a_gateway_of_an_earlier_release(monkeypatch):
    def respond(_, request):
        methods.add(request.method)
        status_code = 405 if "tokens" in request.url.path else 404
        return httpx.Response(status_code, json={"type": "error", "status_code": status_code, "error": "no route"})

    methods = set()
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", respond)
    with Client("http://127.0.0.1:8000", "secret") as client:
        check_refusals(client)
    assert methods == {"GET"}
