"""Damage to an etcd record, on one member or on all, is never served, spread or acted upon."""

from dataclasses import replace

import pytest

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import ArchiveRoot
from tdopf.cluster.catalog.checksums import create_record_put, has_valid_checksum, is_damaged
from tdopf.cluster.catalog.errors import DamagedRecordError
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.etcd.messages import KeyValue
from tests.cluster.catalog.test_catalog import publish_history, use_small_archive_pages
from tests.cluster.collection.test_collector import damage_member, wait_for_copies

pytestmark = pytest.mark.anyio


def get_preferred_member(cluster, etcd):
    members = map(cluster.config.get_node, cluster.get_node_names("etcd"))
    return next(member for member in members if member.address == etcd.endpoints.get_addresses()[0])


def iterate_bit_flips(data):
    for index in range(8 * len(data)):
        yield (int.from_bytes(data) ^ 1 << index).to_bytes(len(data))


def test_every_flipped_bit_of_a_key_or_value_is_detected():
    put = create_record_put("archives/main", ArchiveRoot(None, "write"))
    item = KeyValue(put.key, put.value, 1, 1, 1, 0)
    assert has_valid_checksum(item) and not is_damaged(item)
    assert all(is_damaged(replace(item, value=value)) for value in iterate_bit_flips(item.value))
    assert all(is_damaged(replace(item, key=key.decode("latin-1"))) for key in iterate_bit_flips(item.key.encode()))


@pytest.mark.parametrize("is_on_every_member", [False, True])
async def test_damaged_tombstone_does_not_disable_the_next_grid(cluster, grid, monkeypatch, is_on_every_member):
    await grid.catalog.store.delete_grid(grid.name)
    await grid.register_model()
    key = keys.TOMBSTONES + grid.name
    with monkeypatch.context() as patch:
        if is_on_every_member:
            await grid.etcd.put(key, b"3")
        else:
            member = get_preferred_member(cluster, grid.etcd)
            damage_member(patch, member, lambda item: b"3" if item.key == key else item.value)
        await grid.catalog.store.advance_deletion_marks()
    assert (await grid.create_catalog().get_grid(grid.name)).id == grid.id


async def test_one_member_hides_neither_a_case_nor_a_grid_nor_an_archive(cluster, grid, monkeypatch):
    cases = await publish_history(grid, range(4))
    with use_small_archive_pages():
        await collect_garbage(grid.context, 0.0)

    def hide_record(item):
        return item.value.replace(b'"index"', b'"indey"') if item.key.startswith(keys.ARCHIVES) else None

    with monkeypatch.context() as patch:
        damage_member(patch, get_preferred_member(cluster, grid.etcd), hide_record)
        assert [await grid.reload_case(case) for case in cases] == cases


async def test_record_that_is_damaged_on_every_member_is_not_served_and_stops_deletion(cluster, grid):
    case, *_ = await publish_history(grid, range(2))
    copies, key = await wait_for_copies(cluster, case.tables), keys.format_list_key(case)
    await grid.etcd.put(key, (await grid.etcd.get(key)).value.replace(case.tables.digest.encode(), b"0" * 64))
    with pytest.raises(DamagedRecordError, match=key):
        await grid.reload_case(case)
    with pytest.raises(DamagedRecordError, match=key):
        await collect_garbage(grid.context, 0.0)
    assert all(copy.exists() for copy in copies)
