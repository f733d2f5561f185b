from concurrent.futures import ThreadPoolExecutor

from testbed.cluster import RunningCluster, wait_until
from testbed.patching import activate_switch, patch_nodes
from tests.support.slow_compilation import SWITCH_NAME, delay_compilation


def test_storage_serves_while_the_solver_compiles(tmp_path):
    cluster = RunningCluster(tmp_path / "cluster")

    def get_states():
        return {node.name: node.state for node in cluster.get_status().nodes}

    expected = {"storage-0": "ready", "storage-1": "ready", "storage-2": "ready", "worker-0": "down"}
    with patch_nodes(tmp_path, delay_compilation), ThreadPoolExecutor(1) as executor:
        try:
            with activate_switch(tmp_path, SWITCH_NAME):
                start = executor.submit(cluster.start, worker_count=1, roles=["storage", "worker"])
                wait_until(lambda: cluster.directory.lock_path.exists() and get_states() == expected)
                ref = cluster.run(lambda context: context.blobs.put(b"stored"))
                assert cluster.run(lambda context: context.blobs.get(ref)) == b"stored"
            assert start.result().ready
        finally:
            cluster.destroy()
