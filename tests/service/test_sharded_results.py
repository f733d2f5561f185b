"""Storage groups as an operator and a client see them."""

from tdopf.client import Client
from tdopf.cluster.collection.collector import collect_garbage
from testbed.cluster import start_cluster, wait_until
from testbed.service import encode_forecast, publish_forecast, run_tdopf, write_grid
from tests.support.stored_directory import GRID_NAME, read_contents


def list_used_groups(cluster):
    return {node.storage_group for node in cluster.get_status().nodes if node.details.get("blob_count")}


def test_groups_are_added_lost_collected_and_restored_while_results_stay_identical(tmp_path):
    with (
        start_cluster(tmp_path / "source") as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):

        def publish_next():
            index = len(client.list_cases(GRID_NAME))
            return publish_forecast(client, GRID_NAME, index, encode_forecast(0.8 + index / 1000))

        client.add_grid(write_grid(tmp_path / "grid", GRID_NAME))
        publish_next()
        for _ in range(2):
            run_tdopf("cluster", "add-storage-group", "--data-dir", cluster.path)
        wait_until(lambda: publish_next() and list_used_groups(cluster) == {0, 1, 2})

        for name in ("storage-3", "storage-4"):
            cluster.stop_node(name)
        publish_next()
        wait_until(lambda: "storage group 1 (storage-3, storage-4, storage-5)" in str(client.get_health().problems))
        expected = read_contents(client)
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)

        cluster.restart()
        assert not cluster.run(lambda context: collect_garbage(context, 0)).lost_blob_counts
        assert read_contents(client) == expected

    with (
        start_cluster(tmp_path / "target") as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):
        run_tdopf("cluster", "add-storage-group", "--data-dir", cluster.path)
        run_tdopf("cluster", "restore", tmp_path / "backup", "--data-dir", cluster.path)
        assert list_used_groups(cluster) == {0, 1}
        assert read_contents(client) == expected
        for node in cluster.config.storage_groups[1]:
            cluster.stop_node(node.name)
        publish_next()
