"""The operator's command after etcd has lost a grid's deletion."""

from types import SimpleNamespace

from tdopf.cluster.catalog.catalog import Catalog
from testbed.service import run_tdopf
from tests.cluster.catalog.test_grid_identity import delete_and_roll_back_etcd


def test_acknowledging_a_lost_deletion_reports_it_and_succeeds(cluster, client, grid):
    def lose_deletion(context):
        driver = SimpleNamespace(
            name=grid, etcd=context.etcd, create_catalog=lambda: Catalog(context.etcd, context.blobs)
        )
        return delete_and_roll_back_etcd(driver)

    cluster.run(lose_deletion)
    assert f"Deleted grid {grid}." in run_tdopf("grid", "acknowledge-loss", grid, cluster=cluster)
    assert grid not in [each.name for each in client.list_grids()]
