"""The catalog at one etcd revision."""

from msgspec import Struct, json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Get

_PAGE_SIZE = 1000


class GridSnapshot(Struct, frozen=True):
    record: GridRecord
    values: dict[str, str]  # By key: the JSON in each of ``keys.list_grid_ranges``, as stored.

    def select_values(self, *prefixes: str) -> list[str]:
        return [value for key, value in self.values.items() if key.startswith(prefixes)]


async def read_grid_snapshots(etcd: EtcdClient) -> tuple[GridSnapshot, ...]:
    """Return every grid as of the revision of the first read, whatever is written meanwhile."""
    first, grids = await etcd.get_prefix(keys.GRIDS), []
    for item in first.items:
        record, values = json.decode(item.value, type=GridRecord), dict[str, str]()
        for start, end in keys.list_grid_ranges(record.name):
            while items := (await etcd.get_range(Get(start, end, _PAGE_SIZE, first.revision))).items:
                values |= {item.key: item.value.decode() for item in items}
                start = items[-1].key + "\0"
        grids.append(GridSnapshot(record, values))
    return tuple(grids)
