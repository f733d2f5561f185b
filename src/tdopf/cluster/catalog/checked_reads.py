"""Linearizable reads that raise ``DamagedRecordError`` if the members agree on a record with a wrong checksum."""

from collections.abc import Iterable, Sequence

from tdopf.cluster.catalog.checksums import is_damaged
from tdopf.cluster.catalog.errors import DamagedRecordError
from tdopf.cluster.etcd.client import DEFAULT_TIMEOUT, EtcdClient
from tdopf.cluster.etcd.messages import Get, KeyValue, get_prefix_end


async def read_checked_key(etcd: EtcdClient, key: str) -> KeyValue | None:
    item = await etcd.get(key)
    return require_intact([item])[0] if item else None


async def read_checked_prefix(etcd: EtcdClient, prefix: str, *, timeout: float = DEFAULT_TIMEOUT) -> list[KeyValue]:
    return await read_checked_range(etcd, Get(prefix, get_prefix_end(prefix)), timeout=timeout)


async def read_checked_range(etcd: EtcdClient, request: Get, *, timeout: float = DEFAULT_TIMEOUT) -> list[KeyValue]:
    return require_intact((await etcd.get_range(request, timeout=timeout)).items)


async def read_checked_keys(etcd: EtcdClient, keys: Sequence[str]) -> list[KeyValue | None]:
    """Return the record of each of ``keys``, all at one revision."""
    reads = (await etcd.transact([], list(map(Get, keys)))).reads
    return [next(iter(require_intact(items)), None) for items in reads]


def require_intact(items: Iterable[KeyValue]) -> list[KeyValue]:
    """Return ``items``, or raise ``DamagedRecordError`` if one has a wrong checksum."""
    items = list(items)
    if damaged := next(filter(is_damaged, items), None):
        raise DamagedRecordError(f"the record {damaged.key!r} in etcd is damaged: its checksum is wrong")
    return items
