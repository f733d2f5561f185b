"""Linearizable reads that return no damaged record.

The client has each answer confirmed by its ``ConfirmationPolicy``. A record without a valid checksum is read again, and
a checksum that is still wrong raises ``DamagedRecordError``.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace

from tdopf.cluster.catalog.checksums import has_valid_checksum, is_damaged
from tdopf.cluster.catalog.errors import DamagedRecordError
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT, EtcdClient
from tdopf.cluster.etcd.messages import Get, KeyValue, get_prefix_end


async def read_checked_key(etcd: EtcdClient, key: str) -> KeyValue | None:
    item = await etcd.get(key)
    if item is None or (item.key == key and has_valid_checksum(item)):
        return item
    [items] = await read_from_majority(etcd, [Get(key)])
    return next(iter(require_intact(items)), None)


async def read_checked_prefix(etcd: EtcdClient, prefix: str, *, timeout: float = DEFAULT_TIMEOUT) -> list[KeyValue]:
    return await read_checked_range(etcd, Get(prefix, get_prefix_end(prefix)), timeout=timeout)


async def read_checked_range(etcd: EtcdClient, request: Get, *, timeout: float = DEFAULT_TIMEOUT) -> list[KeyValue]:
    result = await etcd.get_range(request, timeout=timeout)
    [items] = await confirm_reads(etcd, [request], [result.items], result.revision)
    return require_intact(items)


async def read_checked_keys(etcd: EtcdClient, keys: Sequence[str]) -> list[KeyValue | None]:
    """Return the record of each of ``keys``, all at one revision."""
    requests = list(map(Get, keys))
    result = await etcd.transact([], requests)
    reads = await confirm_reads(etcd, requests, result.reads, result.revision)
    return [next(iter(require_intact(items)), None) for items in reads]


async def confirm_reads(
    etcd: EtcdClient, requests: Sequence[Get], reads: list[list[KeyValue]], revision: int
) -> list[list[KeyValue]]:
    """Return one member's ``reads`` if every checksum is valid, or else the majority's, which may be damaged."""
    if all(has_valid_checksum(item) for items in reads for item in items):
        return reads
    return await read_from_majority(etcd, requests, revision)


async def read_from_majority(
    etcd: EtcdClient, requests: Sequence[Get], revision: int = 0, traffic_class: TrafficClass = TrafficClass.RANGE_READ
) -> list[list[KeyValue]]:
    """Return what a majority of the members holds at ``revision`` (0: the current one). This checks no checksum."""
    gets = [replace(each, revision=each.revision or revision) for each in requests]
    return (await etcd.transact([], gets, traffic_class=traffic_class)).reads


def require_intact(items: Iterable[KeyValue]) -> list[KeyValue]:
    """Return ``items``, or raise ``DamagedRecordError`` if one has a wrong checksum."""
    items = list(items)
    if damaged := next(filter(is_damaged, items), None):
        raise DamagedRecordError(f"the record {damaged.key!r} in etcd is damaged: its checksum is wrong")
    return items
