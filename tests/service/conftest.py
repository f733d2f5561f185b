import uuid

import pytest

from tdopf.client import Client
from testbed.cluster import start_cluster
from testbed.service import open_http, write_grid


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("service")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client(cluster.urls, cluster.tokens.admin, timeout=60) as connected_client:
        yield connected_client


@pytest.fixture
def http(cluster):
    with open_http(cluster) as session:
        yield session


@pytest.fixture
def grid(client, tmp_path):
    """The name of a new grid with no cases, whose directory is ``tmp_path / "grid"``."""
    return client.add_grid(write_grid(tmp_path / "grid", f"grid-{uuid.uuid4().hex[:8]}")).grid.name
