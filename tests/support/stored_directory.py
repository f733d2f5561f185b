"""Archives of stopped clusters' data directories, which every later release must open.

``python -m tests.support.stored_directory`` writes the archive of the current format version. An archive holds
``cluster/``, without secrets or logs, and ``expected.json``, the record of what that cluster served.
"""

import fcntl
import hashlib
import json
import tarfile
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import msgspec

from tdopf.client import Client
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION, ClusterDirectory
from tdopf.cluster.config.provisioning import initialize_single_host
from tdopf.cluster.supervisor.operations import add_storage_group
from tdopf.cluster.supervisor.ports import reserve_gateway_port, sample_gateway_ports
from testbed.cluster import RunningCluster, start_cluster
from testbed.service import (
    INFEASIBLE_FORECAST,
    encode_forecast,
    publish_forecast,
    run_forecast,
    wait_for_result,
    write_grid,
)

ARCHIVE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "data_directories"
GRID_NAME = "stored"


def read_contents(client):
    """Return the grid's stored records as JSON values, with the SHA-256 digest of each stored file."""
    cases = client.list_cases(GRID_NAME) + client.list_cases(GRID_NAME, studies=True)
    files = {f"{case.case_id}/table": client.read_forecast(GRID_NAME, case.case_id) for case in cases}
    results = [client.get_result(GRID_NAME, case.case_id) for case in cases if case.status == "published"]
    for result in results:
        files |= {f"{result.case.case_id}/{name}": result.read_file(name) for name in result.info.file_sizes}
    contents = {
        "policy": client.get_grid(GRID_NAME).policy,
        "models": client.list_model_versions(GRID_NAME),
        "cases": cases,
        "batches": {batch.batch_id: batch.finished_count for batch in client.list_batches(GRID_NAME)},
        "latest_digest": client.get_latest(GRID_NAME).digest,
        "file_digests": {name: hashlib.sha256(data).hexdigest() for name, data in files.items()},
    }
    return json.loads(msgspec.json.encode(contents))


@contextmanager
def start_archived_cluster(archive_path, output_directory):
    """Extract an archive into ``output_directory``, generate new secrets for it, and run its cluster."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(output_directory, filter="data")
    cluster = RunningCluster(output_directory / "cluster")
    authority = ClusterDirectory(output_directory / "authority")
    initialize_single_host(authority, cluster.config)
    authority.secrets_directory.rename(cluster.directory.secrets_directory)
    # etcd's log fixes the cluster's loopback address, so concurrent test runs on one machine must be serialised.
    with Path(tempfile.gettempdir(), f"tdopf-{cluster.config.cluster_id}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        port, port_lock = reserve_gateway_port(sample_gateway_ports())
        port_lock.close()
        try:
            cluster.start(port=port)
            yield cluster
        finally:
            cluster.destroy()


def _store_cases(cluster, client, grid_directory):
    # A ramp limit makes each result store its initial state. This one never binds.
    write_grid(grid_directory, GRID_NAME, generator_ramps="ramps.csv")
    (grid_directory / "ramps.csv").write_text("element,ramp_mw\ngen.*,1000\n")
    client.add_grid(grid_directory)
    client.update_policy(GRID_NAME, is_priority=False)
    publish_forecast(client, GRID_NAME, 0, encode_forecast(0.9))
    assert run_forecast(client, GRID_NAME, 1, INFEASIBLE_FORECAST).status == "failed"
    cluster.run(add_storage_group)
    time.sleep(2.0)  # Workers read the configuration once a second.
    publish_forecast(client, GRID_NAME, 2, encode_forecast(1.0))
    wait_for_result(client, client.submit_study(GRID_NAME, encode_forecast(0.8)))
    client.wait_for_batch(client.submit_batch(GRID_NAME, [encode_forecast(0.85)]))


def _normalize_member(member):
    """Drop the owner, the modification time, and etcd's spare log segment and replaced directories."""
    if member.name.endswith((".tmp", "/replaced")):
        return None
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def write_archive(archive_path):
    """Run a new cluster and archive its directory. An existing archive is never overwritten."""
    with tempfile.TemporaryDirectory() as name, start_cluster(Path(name).resolve()) as cluster:
        directory, root = cluster.directory, cluster.path.parent
        expected_path = root / "expected.json"
        with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
            _store_cases(cluster, client, root / "grid")
            expected_path.write_text(json.dumps(read_contents(client), indent=2))
        cluster.stop()
        with tarfile.open(archive_path, "x:xz") as archive:
            for path in (expected_path, directory.config_path, directory.host_name_path, directory.nodes_directory):
                archive.add(path, path.relative_to(root), filter=_normalize_member)


if __name__ == "__main__":
    write_archive(ARCHIVE_DIRECTORY / f"version-{DIRECTORY_FORMAT_VERSION}.tar.xz")
