from tdopf.client import Client
from tdopf.cluster.catalog import keys
from tdopf.cluster.etcd.messages import Delete, get_prefix_end
from testbed.cluster import start_cluster, wait_until
from testbed.service import open_http, run_tdopf


def test_restoration_with_the_saved_secrets_keeps_a_token_revoked(tmp_path):
    def read_status(token):
        with open_http(cluster, token) as session:
            return session.get("/v1/grids").status_code

    with start_cluster(tmp_path, worker_count=1) as cluster, Client(cluster.urls, cluster.tokens.admin) as client:
        arguments = (tmp_path / "backup", "--data-dir", cluster.path)
        run_tdopf("cluster", "backup", *arguments)
        client.rotate_token("read", overlap_seconds=0)
        run_tdopf("cluster", "backup", *arguments)

        # As in a new cluster with the same tokens.json.
        for name in ("gateway-0", "gateway-1"):
            cluster.stop_node(name)
            cluster.erase_disk(name)
        cluster.run(lambda context: context.etcd.transact([], [Delete(keys.TOKENS, get_prefix_end(keys.TOKENS))]))
        cluster.start_node("gateway-0")
        assert read_status(cluster.tokens.submit) == 200
        wait_until(lambda: read_status(cluster.tokens.read) == 503)  # The storage nodes still record its revocation.

        assert run_tdopf("cluster", "restore", *arguments, "--snapshot", 1, "--json")["revoked_token_scopes"] == [
            "read"
        ]
        wait_until(lambda: read_status(cluster.tokens.read) == 401)
        assert read_status(cluster.get_status().tokens.read) == read_status(cluster.tokens.submit) == 200
