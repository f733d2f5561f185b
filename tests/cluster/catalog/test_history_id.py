import asyncio

import pytest

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.history_id import establish_history_id, read_history_id
from tdopf.cluster.etcd.messages import Delete, get_prefix_end

pytestmark = pytest.mark.anyio

DELETE_CATALOG = Delete(keys.ROOT, get_prefix_end(keys.ROOT))


async def test_each_empty_etcd_gets_one_new_id(context):
    history_ids = set()
    for expected_count in (1, 2):
        await context.etcd.transact([], [DELETE_CATALOG])
        assert await read_history_id(context.etcd) is None
        history_ids.update(await asyncio.gather(*(establish_history_id(context.etcd) for _ in range(4))))
        assert len(history_ids) == expected_count


@pytest.mark.parametrize("prefix", [keys.GRIDS, keys.TOMBSTONES])
async def test_log_from_before_an_upgrade_has_the_id_of_the_upgraded_cluster(context, prefix):
    await context.etcd.transact([], [DELETE_CATALOG])
    await context.etcd.put(prefix + "main", b"1")
    upgraded_id = await establish_history_id(context.etcd)
    await context.etcd.transact([], [DELETE_CATALOG])
    await context.etcd.put(keys.GRIDS + "main", b"1")
    assert await read_history_id(context.etcd) == upgraded_id
