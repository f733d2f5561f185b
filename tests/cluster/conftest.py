import pytest

from tdopf.cluster.config import layout
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.provisioning import initialize_single_host
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster

FREQUENT_REPAIR = {"storage": {"repair_interval_seconds": 0.5, "scrub_interval_seconds": 1.0}}


@pytest.fixture
def anyio_backend():
    return "asyncio"


@pytest.fixture
def create_identity(tmp_path):
    """Return a function that creates the directory of a new, unrelated cluster without starting it."""

    def create_directory(name):
        directory = ClusterDirectory(tmp_path / name)
        initialize_single_host(directory, layout.create_config([layout.parse_host("127.0.0.1")]))
        return directory

    return create_directory


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with start_cluster(
        tmp_path_factory.mktemp("shared"), roles=INFRASTRUCTURE_ROLES, settings=FREQUENT_REPAIR
    ) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    """Three etcd members and three storage nodes, shared by a module and brought back to health after each test."""
    yield shared_cluster
    for name in shared_cluster.get_node_names():
        shared_cluster.start_node(name, wait=False)
    for name in shared_cluster.get_node_names():
        shared_cluster.resume_node(name)
    shared_cluster.wait_until_ready()


@pytest.fixture
async def context(cluster):
    async with cluster.connect() as context:
        yield context
