"""A batch changes between the read of its record and the count of its studies."""

from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from tdopf.cluster.catalog import batches
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.service.handlers.batches import cancel_batch, get_batch_summary, list_batches
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster
from tests.cluster.catalog.test_catalog import run_with_grid
from tests.cluster.catalog.test_study_queue import submit_batch


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("batch-reads"), roles=INFRASTRUCTURE_ROLES) as running_cluster:
        yield running_cluster


@contextmanager
def run_before_first_count(grid, operation):
    """Yield a gateway for the handlers."""
    count_statuses, pending = grid.catalog.batches.count_statuses, [operation]

    async def count_after_operation(*arguments):
        if pending:
            await pending.pop()()
        return await count_statuses(*arguments)

    with (
        patch.object(batches, "MAX_BATCHES", 1),
        patch.object(grid.catalog.batches, "count_statuses", count_after_operation),
    ):
        yield SimpleNamespace(catalog=grid.catalog)


@run_with_grid
async def test_cancelled_batch_is_not_listed_as_finished(grid):
    batch, _ = await submit_batch(grid, study_count=0)
    await grid.catalog.batches.accept_study(grid.id, batch, 0, "last", await grid.put_text(0))
    with run_before_first_count(grid, lambda: cancel_batch(gateway, grid.name, batch.batch_id)) as gateway:
        assert [each.status for each in await list_batches(gateway, grid.name)] == ["cancelled"]


@run_with_grid
async def test_list_omits_an_evicted_batch(grid):
    await submit_batch(grid, deadline_seconds=1e-9)
    with run_before_first_count(grid, lambda: submit_batch(grid, "next")) as gateway:
        assert await list_batches(gateway, grid.name) == []


@run_with_grid
async def test_evicted_batch_has_no_empty_summary(grid):
    batch, _ = await submit_batch(grid, deadline_seconds=1e-9)
    with run_before_first_count(grid, lambda: submit_batch(grid, "next")) as gateway, pytest.raises(NotFoundError):
        await get_batch_summary(gateway, grid.name, batch.batch_id)


@run_with_grid
async def test_deleted_grid_lists_no_running_batch(grid):
    await submit_batch(grid)
    with (
        run_before_first_count(grid, lambda: grid.catalog.store.delete_grid(grid.name)) as gateway,
        pytest.raises(NotFoundError),
    ):
        await list_batches(gateway, grid.name)
