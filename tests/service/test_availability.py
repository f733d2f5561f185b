"""Gateways and the client when nodes fail, when requests come too fast, and over HTTPS."""

import pytest

from tdopf.api.errors import UnavailableError
from tdopf.client import Client
from testbed.cluster import wait_until
from testbed.service import (
    encode_forecast,
    format_interval,
    open_http,
    publish_forecast,
    reconfigure_gateway,
    use_https,
)


@pytest.mark.parametrize(("fault", "recovery"), [("stop_node", "start_node"), ("pause_node", "resume_node")])
def test_client_fails_over_to_the_other_gateway(cluster, grid, fault, recovery):
    with Client(cluster.urls, cluster.tokens.submit, timeout=3) as client:
        before = publish_forecast(client, grid, 0)
        expected_bytes = before.read_file("nodes.parquet")
        getattr(cluster, fault)("gateway-0")
        try:
            assert publish_forecast(client, grid, 1).summary.digest == client.get_latest(grid).digest
            assert before.read_file("nodes.parquet") == expected_bytes
            assert "gateway-0 is not serving" in client.get_health().problems
        finally:
            getattr(cluster, recovery)("gateway-0")


def test_gateway_without_an_etcd_majority_refuses_instead_of_repeating_latest(cluster, client, http, grid):
    digest = publish_forecast(client, grid, 0).summary.digest
    etag = http.get(f"/v1/grids/{grid}/latest").headers["ETag"]
    members = ("etcd-0", "etcd-1")
    for name in members:
        cluster.pause_node(name)
    try:
        assert http.get(f"/v1/grids/{grid}/latest", headers={"If-None-Match": etag}).status_code == 503
        assert http.get("/readyz").status_code == 503
        assert http.get("/healthz").status_code == 200
        assert "tdopf_catalog_up 0.0" in http.get("/metrics").text
    finally:
        for name in members:
            cluster.resume_node(name)
    wait_until(lambda: http.get("/readyz").status_code == 200)
    assert client.get_latest(grid).digest == digest


def test_reader_over_its_rate_does_not_block_the_submitter(cluster, grid):
    with (
        reconfigure_gateway(cluster, settings={"gateway": {"reads_per_second": 0.001}}),
        open_http(cluster, cluster.tokens.read, gateway_index=1) as reader,
        open_http(cluster, cluster.tokens.submit, gateway_index=1) as writer,
    ):
        first, second = (reader.get("/v1/grids") for _ in range(2))
        assert (first.status_code, second.status_code, second.headers["Retry-After"]) == (200, 429, "1")
        path = f"/v1/grids/{grid}/forecasts/{format_interval(0)}"
        assert writer.put(path, content=encode_forecast()).status_code == 202
        assert writer.get(path).status_code == 200


def test_https_gateway_is_trusted_only_with_the_cluster_authority(cluster, grid):
    with use_https(cluster):
        url, token = cluster.urls[1], cluster.tokens.read
        with Client(url, token, ca_file=cluster.directory.authority_certificate_path) as client:
            assert client.get_grid(grid).name == grid
        with Client(url, token) as client, pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            client.get_grid(grid)
        with Client(url.replace("https:", "http:"), token) as client, pytest.raises(UnavailableError):
            client.get_grid(grid)
