"""A table's contributions are stored for all of its feeders, or for none."""

import math

import pytest
from msgspec.structs import replace

from tdopf.client import Client
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.contributions import (
    MAX_FEEDERS_PER_TABLE,
    OutdatedRevisionError,
    read_contributions,
    store_contributions,
)
from tdopf.cluster.catalog.records import Contribution
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import parse_time
from testbed.cluster import start_cluster
from testbed.service import format_interval, write_grid


def test_largest_table_is_stored_or_refused_as_a_whole(tmp_path):
    time = parse_time(format_interval(0))
    first = Contribution("f0", time, compute_blob_ref(b"rows"), 1, "submit", 0.0, 1.0)
    table = [replace(first, feeder=f"f{index:04d}") for index in range(MAX_FEEDERS_PER_TABLE)]

    async def store_tables(context):
        etcd, grid = context.etcd, (await Catalog(context.etcd, context.blobs).get_grid("grid")).id
        revision = (await etcd.transact([], [])).revision
        await store_contributions(etcd, grid, [replace(table[-1], received_at=0.0)], math.inf)
        with pytest.raises(OutdatedRevisionError):
            await store_contributions(etcd, grid, table, revision)
        with pytest.raises(InputError, match="4001 feeders"):
            await store_contributions(etcd, grid, [*table, first], math.inf)
        with pytest.raises(InputError, match="bytes"):
            await store_contributions(etcd, grid, [replace(each, submitted_by="x" * 2000) for each in table], math.inf)
        assert len(await read_contributions(etcd, "grid", time)) == 1
        largest = [replace(each, submitted_by="x" * 1550) for each in table]
        await store_contributions(etcd, grid, largest, math.inf)
        assert await read_contributions(etcd, "grid", time) == largest

    with start_cluster(tmp_path / "cluster") as cluster, Client(cluster.urls, cluster.tokens.admin) as client:
        client.add_grid(write_grid(tmp_path / "grid", "grid"))
        cluster.run(store_tables)
