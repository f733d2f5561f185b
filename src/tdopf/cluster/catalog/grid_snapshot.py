"""The catalog at one etcd revision."""

from collections.abc import Container

from msgspec import Struct

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.checked_reads import read_checked_range
from tdopf.cluster.catalog.grid_store import decode_grid
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Get

_PAGE_SIZE = 1000
_PAGE_TIMEOUT_SECONDS = 60.0  # A case record of directory version 5 can have hundreds of kilobytes.


class GridSnapshot(Struct, frozen=True):
    record: GridRecord
    values: dict[str, str]  # By key: the JSON in each of ``keys.list_grid_ranges``, as stored.

    def select_values(self, *prefixes: str) -> list[str]:
        return [value for key, value in self.values.items() if key.startswith(prefixes)]


async def read_grid_snapshots(etcd: EtcdClient, omitted_names: Container[str] = ()) -> tuple[GridSnapshot, ...]:
    """Return every grid as of the revision of the first read, whatever is written meanwhile.

    Raises ``DamagedRecordError`` if a record has a wrong checksum.
    """
    first, grids = await etcd.get_prefix(keys.GRIDS), []
    for item in first.items:
        if item.key.removeprefix(keys.GRIDS) in omitted_names:
            continue
        record, values = decode_grid(item), dict[str, str]()
        for start, end in keys.list_grid_ranges(record.name):
            while items := await read_checked_range(
                etcd, Get(start, end, _PAGE_SIZE, first.revision), timeout=_PAGE_TIMEOUT_SECONDS
            ):
                values |= {item.key: item.value.decode() for item in items}
                start = items[-1].key + "\0"
        grids.append(GridSnapshot(record, values))
    return tuple(grids)
