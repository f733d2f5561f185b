"""A backlog of readers' range reads does not refuse a priority forecast."""

import asyncio
from functools import partial
from unittest.mock import patch

from tdopf.cluster.catalog.priority import WorkClass, enter_work_class
from tdopf.cluster.etcd.admission import MAX_QUEUE_LENGTH, TrafficClass
from tdopf.cluster.transport.tasks import cancel_tasks
from tests.cluster.catalog.test_catalog import run_with_grid


@run_with_grid
async def plan_correction_beside_readers(grid):
    async def occupy_queue():
        async with grid.etcd.endpoints.admit_request("kv/txn", 1.0, 60.0, TrafficClass.RANGE_READ):
            await asyncio.sleep(60)

    case = await grid.submit_case(0)
    record = await grid.catalog.get_grid(grid.name)
    readers = [asyncio.create_task(occupy_queue()) for _ in range(MAX_QUEUE_LENGTH)]
    await asyncio.sleep(0)
    try:
        with enter_work_class(WorkClass.PRIORITY):
            assert (await grid.catalog.plan_submission(record, case.forecast_time, 1)).new_revision == 1
    finally:
        await cancel_tasks(readers)


def test_priority_correction_is_planned_while_the_queue_of_range_reads_is_full(cluster):
    plan_correction_beside_readers(cluster)


@run_with_grid
async def read_correction_concurrently(grid):
    case = await grid.publish_case(await grid.submit_case(0))
    await grid.publish_case(await grid.submit_case(0, accept=partial(grid.catalog.accept_forecast, revision=1)))
    with patch.object(grid.blobs, "advance_mark", wraps=grid.blobs.advance_mark) as advance_mark:
        await asyncio.gather(*(grid.catalog.get_grid(case.grid) for _ in range(1000)))
    assert 0 < advance_mark.call_count < 100


def test_readers_of_a_new_correction_share_the_write_of_its_mark(cluster):
    read_correction_concurrently(cluster)
