from tdopf.client import Client
from tdopf.cluster.config.schema import Role
from testbed.cluster import wait_until
from testbed.deployment import start_deployment
from testbed.service import open_http


def test_client_leaves_an_isolated_gateway_before_that_refuses_the_request(tmp_path):
    with (
        start_deployment(tmp_path, "abcd", roles=[Role.ETCD, Role.STORAGE, Role.GATEWAY]) as cluster,
        Client(cluster.urls, cluster.tokens.read, timeout=60) as client,
        open_http(cluster) as http,
        cluster.isolate_host(cluster.config.get_node("gateway-0").host),
    ):
        wait_until(lambda: "have not answered within 0.5 s" in http.get("/readyz?wait=0.5").text)
        responses = []
        client._gateways._session.event_hooks["response"].append(responses.append)
        assert client.list_grids() == []
        assert [each.status_code for each in responses if each.request.method == "GET"] == [200]
