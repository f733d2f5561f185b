"""Directory version 5 stored each emergency feeder's name in its case's record."""

import json

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.catalog.emergency_feeders import list_new_emergency_feeders
from tdopf.cluster.catalog.records import Publication
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.etcd.messages import Put, batch_puts
from tests.cluster.backup.test_backup_outages import create_grid
from tests.cluster.backup.test_damaged_backup import back_up, delete_and_restore
from tests.cluster.catalog.test_catalog import list_all_cases

FEEDER_NAMES = [f"{index:0100d}" for index in range(2400)]


@pytest.mark.anyio
async def test_records_that_exceed_one_request_together_are_restored_and_collected(context, tmp_path):
    grid = await create_grid(context)
    for minute in range(40):
        await grid.publish_case(await grid.submit_case(minute))
    prefix = keys.format_list_prefix(grid.name, studies=False)
    for item in (await context.etcd.get_prefix(prefix)).items:
        fields = {name: value for name, value in json.loads(item.value).items() if not name.endswith("crc32")}
        await context.etcd.transact([], [create_record_put(item.key, fields | {"emergency_feeders": FEEDER_NAMES})])
    assert sum(len(item.value) for item in (await context.etcd.get_prefix(prefix)).items) > 8 << 20
    expected = await list_all_cases(grid, studies=False)

    await back_up(grid, tmp_path)
    await delete_and_restore(grid, tmp_path)
    assert await list_all_cases(grid, studies=False) == expected

    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    await collect_garbage(context, 3600.0)
    assert sum(case.result_expired for case in await list_all_cases(grid, studies=False)) == 39


@pytest.mark.anyio
async def test_publication_counts_the_new_emergency_feeders_and_stores_few_names(context):
    grid = await create_grid(context)
    previous = await grid.prepare_publication(await grid.submit_case(0))
    manifest = await context.blobs.put(json.dumps({"summary": {"emergency_feeders": FEEDER_NAMES[:400]}}).encode())
    publication = Publication(replace(previous.keywords["case"], result=manifest), 1, manifest)
    names = await list_new_emergency_feeders(context.blobs, FEEDER_NAMES, publication)
    await grid.apply_transition(previous, publication=replace(publication, new_emergency_feeders=tuple(names)))
    latest = (await grid.catalog.get_grid(grid.name)).latest
    assert (latest.new_emergency_feeders, latest.new_emergency_feeder_count) == (tuple(FEEDER_NAMES[400:410]), 2000)
    assert len((await context.etcd.get(keys.GRIDS + grid.name)).value) < 4000
    await grid.catalog.store.delete_grid(grid.name)


def test_batches_are_bounded_in_bytes_and_count_and_keep_each_group():
    groups = [[Put(f"{index}-{part}", bytes(size)) for part in "abc"] for index, size in enumerate([200_000, 1] * 4)]
    groups += [[Put(f"small-{index}", b"")] for index in range(1200)]
    batches = batch_puts(groups)
    assert [put for batch in batches for put in batch] == [put for group in groups for put in group]
    assert all(len(batch) <= 500 and sum(len(put.value) for put in batch) <= 1 << 20 for batch in batches)
    assert all(any(set(group) <= set(batch) for batch in batches) for group in groups[:8])
